//! The file in which a successor agent reports which packets it has buffered. During an upgrade it cannot report that to
//! the nodes, which speak another release's protocol.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::bail;
use crosstap_protocol::messages::{FeedSettings, Hello};
use crosstap_protocol::tap_buffer::TapBuffer;
use crosstap_timing::{CaptureTime, Micros};
use serde::{Deserialize, Serialize};

/// The content of `.TAP.hold` in the spool directory, in JSON. It is hidden, so `analyze` passes it over.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldNote {
    pub tap: String,
    pub feed: u64,
    /// The successor has every packet from this capture time on. `None` unless its latest batch is whole, and once it no
    /// longer holds.
    #[serde(rename = "from_us")]
    pub from: Option<CaptureTime>,
    /// The end of its latest batch.
    #[serde(rename = "until_us")]
    pub until: CaptureTime,
    /// For how long its buffer can hold traffic like the present. `None` if there is none.
    #[serde(rename = "lasts_us")]
    pub lasts: Option<Micros>,
    /// The nodes that answered its latest call.
    #[serde(default)]
    pub reaches: Vec<String>,
    /// `None` in the notes that earlier releases have left.
    pub settings: Option<FeedSettings>,
}

impl HoldNote {
    pub(crate) fn of(tap: &str, hello: Hello, buffer: &TapBuffer, answering: &BTreeSet<usize>) -> HoldNote {
        let (from, until, lasts) = (buffer.holds_from(), buffer.captured(), buffer.can_hold());
        let reaches = answering.iter().map(|&node| buffer.nodes()[node].name.clone()).collect();
        HoldNote {
            tap: tap.into(),
            feed: hello.feed,
            from,
            until,
            lasts,
            reaches,
            settings: Some(hello.settings()),
        }
    }
}

/// The note's file. It is locked while the agent holds, which keeps a second successor from waiting beside the first.
pub(crate) struct HoldFile {
    path: PathBuf,
    file: File,
    written: HoldNote,
    has_failed: bool,
}

impl HoldFile {
    /// `None` if the disk cannot take it. That is logged, and does not keep the successor from its tap.
    pub fn create(spool_dir: &Path, note: HoldNote) -> anyhow::Result<Option<HoldFile>> {
        let path = spool_dir.join(format!(".{}.hold", note.tap));
        let create = || {
            let file = File::options().write(true).create(true).truncate(false).open(&path);
            let file = file.map_err(TryLockError::Error)?;
            file.try_lock()?;
            write(&file, &note).map(|()| file).map_err(TryLockError::Error)
        };
        match create() {
            Ok(file) => Ok(Some(HoldFile { path, file, written: note, has_failed: false })),
            Err(TryLockError::WouldBlock) => {
                bail!("another agent is already waiting to take over tap {}", note.tap)
            }
            Err(TryLockError::Error(error)) => {
                tracing::warn!("{}: {error}; `check-upgrade` will not find this agent", path.display());
                Ok(None)
            }
        }
    }

    /// Trouble is logged once, and never stops the tap. A check then finds the note out of date.
    pub fn update(&mut self, note: HoldNote) {
        if note != self.written
            && let Err(error) = write(&self.file, &note)
            && !std::mem::replace(&mut self.has_failed, true)
        {
            tracing::warn!("{}: {error}", self.path.display());
        }
        self.written = note;
    }
}

impl Drop for HoldFile {
    fn drop(&mut self) {
        self.update(HoldNote { from: None, ..self.written.clone() });
    }
}

/// The note is padded, so that one write replaces the whole of the one before.
fn write(file: &File, note: &HoldNote) -> io::Result<()> {
    let mut line = serde_json::to_vec(note)?;
    line.resize(line.len().max(file.metadata()?.len().saturating_sub(1) as usize), b' ');
    line.push(b'\n');
    file.write_all_at(&line, 0)
}
