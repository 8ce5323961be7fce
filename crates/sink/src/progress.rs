//! The file in which a cluster's leader states what the sink has, and what is yet to come.
//!
//! Listings show that a file has gone, but not that one has never arrived. Only the writer knows that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use crosstap_host::sealed::{seal, unseal};
use crosstap_timing::CaptureTime;
use crosstap_timing::spans::Spans;
use serde::{Deserialize, Serialize};

use crate::{FileKind, Sink, SinkError};

/// How far a writer has come.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub pace: Pace,
    /// All that happened before this time has been written, except what is late.
    pub open_from: CaptureTime,
    /// A running cluster has written the taps' gaps up to here. Those wait for no idle timeout.
    #[serde(default)]
    pub gaps_before: CaptureTime,
    /// The times of the record files that are overdue.
    pub late_records: Spans,
    pub late_summaries: Spans,
    /// The times of the record files that a shipper can no longer deliver.
    #[serde(default)]
    pub lost_records: Spans,
    /// The last record file of each of the nodes' latest epochs. No later file names it.
    pub last_files: Vec<String>,
    /// When a writer that had finished was last heard of, if it has fallen silent. It may have got more input since.
    #[serde(default)]
    pub last_heard: Option<SystemTime>,
    /// The taps that the cluster has gone on without, and whose packets from these times on may yet come.
    #[serde(default)]
    pub owing_taps: BTreeMap<String, CaptureTime>,
    /// The latest gap of each tap that has had one. A sink's summaries have them all, but a table has no summaries.
    #[serde(default)]
    pub latest_gaps: BTreeMap<String, Range<CaptureTime>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pace {
    /// Its input has ended, and it has written everything.
    #[default]
    Finished,
    OnTime,
    Behind,
}

/// What a reader finds of a writer's [`Progress`].
#[derive(Clone, Debug)]
pub enum Stated {
    /// As in a sink of `analyze`, or of a release before 0.8.0.
    Nothing,
    Damaged,
    Progress {
        progress: Progress,
        age: Duration,
    },
}

impl Progress {
    pub const PATH: &str = "nodes/progress";
    /// A cluster repeats its statement this often.
    pub const INTERVAL: Duration = Duration::from_secs(2);

    pub fn late(&self, kind: FileKind) -> &Spans {
        match kind {
            FileKind::Records => &self.late_records,
            FileKind::Summaries => &self.late_summaries,
        }
    }

    fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it has no map, and no number that JSON lacks")
    }

    pub async fn write(&self, sink: &Sink) -> Result<(), SinkError> {
        sink.try_put(Progress::PATH, seal(self.to_json().as_bytes()).into(), Duration::ZERO).await
    }
}

impl Stated {
    fn of_json(json: &[u8], age: Duration) -> Stated {
        serde_json::from_slice(json).map_or(Stated::Damaged, |progress| Stated::Progress { progress, age })
    }

    pub async fn read(sink: &Sink) -> Result<Stated, SinkError> {
        // In this order, a statement can only seem older than it is.
        let read = async {
            let asked = SystemTime::now();
            let age = asked.duration_since(sink.modified(Progress::PATH).await?).unwrap_or_default();
            Ok(Stated::of_json(unseal(&sink.get(Progress::PATH).await?).unwrap_or_default(), age))
        };
        read.await
            .or_else(|error: SinkError| if error.is_not_found() { Ok(Stated::Nothing) } else { Err(error) })
    }
}
