//! The history file: one JSON line for each thing that a tap pushed or was told, for fault tests to check.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use crosstap_host::clock::wall_time;
use crosstap_protocol::messages::{Hello, TapCounters};
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_slice::Batch;
use crosstap_timing::{CaptureTime, WallTime};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryLine {
    pub tap: String,
    #[serde(flatten)]
    pub event: HistoryEvent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum HistoryEvent {
    /// An agent began. The tap's lines up to its next `Start` are that agent's.
    Start {
        version: u32,
        feed: u64,
        live: bool,
        #[serde(rename = "wall_us")]
        wall: WallTime,
    },
    /// Written before any node can see the batch. `slices` holds pairs of shard and packets.
    Pushed {
        #[serde(rename = "from_us")]
        from: CaptureTime,
        #[serde(rename = "to_us")]
        to: CaptureTime,
        lossy: bool,
        slices: Vec<(u16, u32)>,
        #[serde(rename = "wall_us")]
        wall: WallTime,
    },
    /// Written a moment after `wall`, so an agent that is killed may leave its last acks out. The slice may be
    /// one that an earlier agent has pushed, and left on the disk.
    #[serde(rename = "answer")]
    Ack {
        shard: u16,
        #[serde(rename = "step_us")]
        step: CaptureTime,
        packets: u32,
        #[serde(rename = "verdict", with = "AckStatusName")]
        status: AckStatus,
        #[serde(rename = "wall_us")]
        wall: WallTime,
    },
    End {
        #[serde(rename = "books")]
        counters: TapCounters,
        /// The packets in the books that earlier agents have pushed.
        #[serde(default)]
        inherited: u64,
        #[serde(rename = "wall_us")]
        wall: WallTime,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "AckStatus", rename_all = "snake_case")]
enum AckStatusName {
    Counted,
    Refused,
    Dropped,
    Overlap,
}

impl HistoryEvent {
    pub(crate) fn pushed(batch: &Batch) -> HistoryEvent {
        let slices = batch.slices.iter().map(|slice| (slice.shard, slice.packets)).collect();
        HistoryEvent::Pushed { from: batch.from, to: batch.to, lossy: batch.lossy, slices, wall: wall_time() }
    }
}

/// Every whole line of a history file.
pub fn read(path: &Path) -> anyhow::Result<Vec<HistoryLine>> {
    let parse = |text: &str| {
        let line: HistoryLine = serde_json::from_str(text)?;
        if let HistoryEvent::Start { version, .. } = line.event {
            anyhow::ensure!(version == VERSION, "format version {version} is not version {VERSION}");
        }
        Ok(line)
    };
    let lines =
        |text: String| text.split_inclusive('\n').filter(|line| line.ends_with('\n')).map(parse).collect();
    std::fs::read_to_string(path)
        .map_err(Into::into)
        .and_then(lines)
        .with_context(|| path.display().to_string())
}

/// One tap's handle on a history file, which other taps may append to as well.
pub(crate) struct History {
    tap: String,
    path: PathBuf,
    file: File,
    failure: Mutex<Option<io::Error>>,
}

impl History {
    pub fn open(path: &Path, tap: &str, hello: Hello) -> anyhow::Result<History> {
        let file = OpenOptions::new().create(true).append(true).open(path);
        let file = file.with_context(|| format!("history {}", path.display()))?;
        let history = History { tap: tap.into(), path: path.into(), file, failure: Mutex::new(None) };
        history.append([HistoryEvent::Start {
            version: VERSION,
            feed: hello.feed,
            live: hello.live,
            wall: wall_time(),
        }]);
        history.check().map(|()| history)
    }

    /// Appends with one write, so that lines never mix. A failure does not stop the tap: see [`Self::check`].
    pub fn append(&self, events: impl IntoIterator<Item = HistoryEvent>) {
        let mut text = Vec::new();
        for event in events {
            serde_json::to_writer(&mut text, &HistoryLine { tap: self.tap.clone(), event })
                .expect("lines are plain data");
            text.push(b'\n');
        }
        if let Err(error) = (&self.file).write_all(&text) {
            *self.failure.lock() = Some(error);
        }
    }

    pub fn check(&self) -> anyhow::Result<()> {
        self.failure
            .lock()
            .take()
            .map_or(Ok(()), Err)
            .with_context(|| format!("history {}", self.path.display()))
    }
}
