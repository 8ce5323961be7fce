//! What a node does when a shard's analysis has panicked: it commits nothing more, proposes to stop the
//! shard, and then loads all its shards afresh. All must be reloaded because the uncommitted records of a
//! worker's shards cannot be separated.

use crosstap_slice::{Batch, SpoolWriter};

use super::io::{Context, Output};
use crate::state::{ClusterState, Command, ShardFailure};
use crate::worker::ShardPanic;
use crosstap_timing::{HEARTBEAT, RETRY, SteadyTime};

/// The cluster state keeps this much of a panic's message. The log has all of it.
const REASON_CHARS: usize = 300;

/// The panics since the node last started over.
#[derive(Default)]
pub(super) struct Failures {
    shards: Vec<ShardFailure>,
    due: SteadyTime,
}

impl Failures {
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    /// `assigned_version` is the shard's when it was loaded.
    pub fn add(
        &mut self,
        cx: &mut Context,
        ShardPanic { shard, reason, step_start, slices }: ShardPanic,
        assigned_version: u64,
    ) {
        tracing::error!("shard {shard} is being stopped, because its analysis panicked: {reason}");
        let length = cx.cluster.layout.step;
        for (tap, slice) in slices {
            let (from, to) = (step_start, step_start + length);
            let batch = Batch { from, to, lossy: true, slices: vec![slice], ..Batch::default() };
            let mut bytes = Vec::new();
            SpoolWriter::new(&mut bytes, length)
                .and_then(|mut spool| spool.append(&batch))
                .expect("a slice fits in a frame, and so in a spool");
            let tap = &cx.cluster.taps[usize::from(tap)].spec.name;
            cx.emit(Output::Keep {
                name: format!("{tap}.{}.shard{shard}.spool", step_start.as_micros()),
                bytes: bytes.into(),
            });
        }
        if self.is_empty() {
            // Waits a moment, so that shards which hit the same bug together cost only one reload.
            self.due = cx.now + HEARTBEAT;
        }
        self.shards.push(ShardFailure {
            shard,
            assigned_version,
            reason: reason.chars().take(REASON_CHARS).collect(),
        });
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if !self.is_empty() && cx.now >= self.due {
            self.due = cx.now + RETRY;
            cx.emit(Output::Propose(Command::Stop(self.shards.clone())));
        }
    }

    /// Whether the cluster state has stopped a failed shard, or taken it from this node.
    pub fn are_decided(&self, cluster: &ClusterState) -> bool {
        self.shards
            .iter()
            .any(|failure| cluster.shard(failure.shard).assigned_version != failure.assigned_version)
    }
}
