//! Keeps the taps' refusals and drops on a node's own disk while the sink is away, and writes them once it is back.
//!
//! The leader has them only in memory, and agents do not repeat them for ever. Readers take the highest count, so it does no
//! harm that every node writes its own.

use std::path::PathBuf;

use crosstap_cluster::node::DropsByMinute;
use crosstap_export::layout::minute_of;
use crosstap_host::state_file::{StateFile, Stored};
use crosstap_protocol::messages::{decode, encode};
use crosstap_sink::off_thread;
use crosstap_timing::CaptureTime;
use tokio::time::{sleep, timeout};

use super::drops::UnwrittenDrops;
use super::samples::SampledTaps;
use super::{RepeatedTask, UPKEEP_INTERVAL, health, record_drops};
use crate::handle::Handle;
use crate::sink::NodeSink;

const FILE_NAME: &str = "unwritten-drops";
/// In each of the leader's intervals.
const LOOKS: u32 = 5;

/// Runs until the node stops. It stays off the upkeep's threads, which a dead mount can keep.
pub async fn keep_drops(sink: NodeSink, node: Handle, data_dir: PathBuf) -> Option<()> {
    let file = StateFile::at(data_dir.join(FILE_NAME));
    let mut stored = load(file.clone()).await;
    let mut drops = UnwrittenDrops::default();
    drops.note(stored.clone());
    let (mut storing, mut writing) =
        (RepeatedTask::new("keep the taps' drops"), RepeatedTask::new("record the taps' earlier drops"));
    let mut calm_looks = 0;
    loop {
        sleep(UPKEEP_INTERVAL / LOOKS).await;
        let status = node.status().await?;
        if sink.is_up() && status.outcomes.outbox_wait.is_none() {
            calm_looks += 1;
        } else {
            let present = minute_of(status.committed);
            drops.note_losses(node.ask(move |node| node.losses().drops(present)).await?);
            calm_looks = 0;
        }
        // A leader that has yet to write its first sample would take these files for an earlier cluster's.
        if calm_looks > 2 * LOOKS && !drops.is_empty() && status.committed > CaptureTime::ZERO {
            let (sample, files) = (SampledTaps::before(status.committed, health(&status)), sink.files());
            let outcome =
                timeout(UPKEEP_INTERVAL, record_drops(&files, &status.node, &sample, &mut drops)).await;
            _ = outcome.map(|outcome| writing.note(outcome));
        }
        if *drops.unwritten() != stored {
            let (file, bytes) = (file.clone(), (!drops.is_empty()).then(|| encode(drops.unwritten())));
            let store = off_thread(move || bytes.map_or_else(|| file.remove(), |bytes| file.write(&bytes)));
            if storing.note(store.await).is_some() {
                stored = drops.unwritten().clone();
            }
        }
    }
}

async fn load(file: StateFile) -> DropsByMinute {
    match off_thread(move || file.read(|bytes| decode(bytes).ok())).await {
        Stored::Present(drops) => drops,
        Stored::Absent => DropsByMinute::new(),
        Stored::Damaged(cause) => {
            tracing::warn!(
                "{cause}. Unless another node has them, `report taps` lacks drops from a sink outage"
            );
            DropsByMinute::new()
        }
    }
}
