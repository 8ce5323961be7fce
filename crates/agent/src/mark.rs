//! A file that tells a tap's next agent on this host something that it needs before a node answers.

use std::path::Path;

use crosstap_host::state_file::{StateFile, Stored};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub struct Mark<T> {
    file: StateFile,
    /// What the next agent will not know without it.
    subject: &'static str,
    /// What was read, or last given to [`write`](Self::write).
    pub value: Option<T>,
    is_failing: bool,
}

impl<T: Serialize + DeserializeOwned + PartialEq> Mark<T> {
    /// The file is hidden, so `analyze` ignores it, and it stays when the spools are moved away.
    pub fn open(spool_dir: &Path, tap: &str, extension: &str, subject: &'static str) -> Mark<T> {
        let file = StateFile::at(spool_dir.join(format!(".{tap}.{extension}")));
        let value = match file.read(|bytes| serde_json::from_slice(bytes).ok()) {
            Stored::Present(value) => Some(value),
            Stored::Absent => None,
            Stored::Damaged(cause) => {
                tracing::warn!(tap, "{cause}; this agent learns afresh {subject}");
                None
            }
        };
        Mark { file, subject, value, is_failing: false }
    }

    /// Trouble is logged when it begins, and never stops the tap.
    pub fn write(&mut self, value: T) {
        if self.value.as_ref() != Some(&value) {
            let written = self.file.write(&serde_json::to_vec(&value).expect("it has no maps"));
            if let (false, Err(error)) = (std::mem::replace(&mut self.is_failing, written.is_err()), written)
            {
                tracing::warn!("{error}; the tap's next agent will not know {}", self.subject);
            }
            self.value = Some(value);
        }
    }
}
