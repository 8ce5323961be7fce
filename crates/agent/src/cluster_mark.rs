//! A file that tells a tap's next agent on this host which cluster to follow, even if only a stranger answers at first.

use std::path::Path;

use crosstap_host::state_file::{StateFile, Stored};
use crosstap_protocol::tap_buffer::Followed;

pub struct ClusterMark {
    file: StateFile,
    /// What was read, or last given to [`write`](Self::write).
    pub followed: Option<Followed>,
}

impl ClusterMark {
    /// The file is hidden, so `analyze` ignores it, and it stays when the spools are moved away.
    pub fn open(spool_dir: &Path, tap: &str) -> ClusterMark {
        let file = StateFile::at(spool_dir.join(format!(".{tap}.cluster")));
        let followed = match file.read(|bytes| serde_json::from_slice(bytes).ok()) {
            Stored::Present(followed) => Some(followed),
            Stored::Absent => None,
            Stored::Damaged(cause) => {
                tracing::warn!(tap, "{cause}; this agent chooses its cluster afresh");
                None
            }
        };
        ClusterMark { file, followed }
    }

    /// Trouble is logged, and never stops the tap.
    pub fn write(&mut self, followed: Followed) {
        if self.followed.as_ref() != Some(&followed) {
            if let Err(error) = self.file.write(&serde_json::to_vec(&followed).expect("it has no maps")) {
                tracing::warn!("{error}; the tap's next agent will not know which cluster this one follows");
            }
            self.followed = Some(followed);
        }
    }
}
