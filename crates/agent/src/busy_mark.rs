//! A file that tells a tap's next agent on this host which sources were busy, even if the cluster could not note that.

use std::path::Path;
use std::time::{Duration, Instant};

use crosstap_host::state_file::{StateFile, Stored};
use crosstap_packet::TrafficSource;
use crosstap_protocol::tap_buffer::LeftSources;

/// A tap that is barely busy may change many times a second. Darkness takes longer than this to show.
const INTERVAL: Duration = Duration::from_secs(1);

pub struct BusyMark {
    file: StateFile,
    pub stored: LeftSources,
    tried_at: Instant,
    has_failed: bool,
}

impl BusyMark {
    /// The file is hidden, so `analyze` ignores it, and it stays when the spools are moved away.
    pub fn open(spool_dir: &Path, tap: &str) -> BusyMark {
        let file = StateFile::at(spool_dir.join(format!(".{tap}.busy")));
        let stored = match file.read(|bytes| serde_json::from_slice(bytes).ok()) {
            Stored::Present(stored) => stored,
            Stored::Absent => LeftSources::default(),
            // Releases up to 0.7.0 left an empty file.
            Stored::Damaged(_) => LeftSources { sources: [TrafficSource::Any].into(), revision: 0 },
        };
        BusyMark { file, stored, tried_at: Instant::now(), has_failed: false }
    }

    pub fn is_due(&self) -> bool {
        self.tried_at.elapsed() >= INTERVAL
    }

    /// Trouble is logged once, and never stops the tap.
    pub fn write(&mut self, left: LeftSources) {
        self.tried_at = Instant::now();
        let written = match () {
            _ if left == self.stored => return,
            _ if left.sources.is_empty() => self.file.remove(),
            _ => self.file.write(&serde_json::to_vec(&left).expect("it has no maps")),
        };
        match written {
            Ok(()) => self.stored = left,
            Err(error) if !std::mem::replace(&mut self.has_failed, true) => {
                tracing::warn!(
                    "{}: {error}; only the cluster notes which sources are busy",
                    self.file.path().display()
                );
            }
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_releases_empty_mark_is_read_and_replaced() {
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join(".a.busy"), "").unwrap();
        let mut mark = BusyMark::open(dir.path(), "a");
        assert_eq!(mark.stored.sources, [TrafficSource::Any].into());
        let mirror = TrafficSource::Mirror { sender: [192, 0, 2, 1].into(), session: 7 };
        for left in [
            LeftSources { sources: [TrafficSource::Port, mirror].into(), revision: 3 },
            LeftSources::default(),
        ] {
            mark.write(left.clone());
            assert_eq!(BusyMark::open(dir.path(), "a").stored, left);
        }
    }
}
