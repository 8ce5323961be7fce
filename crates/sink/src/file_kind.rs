//! The two kinds of file that answers come from.

use crosstap_export::layout::{LONG_RECORDS, RECORDS, SUMMARIES};

/// The files from which an answer comes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FileKind {
    Records,
    Summaries,
}

impl FileKind {
    /// The folders that hold their minutes.
    pub(crate) fn roots(self) -> &'static [&'static str] {
        match self {
            FileKind::Records => &[RECORDS, LONG_RECORDS],
            FileKind::Summaries => &[SUMMARIES],
        }
    }
}
