//! Shards that are stopped because their analysis panicked.
//!
//! The taps would resend the same slices to every later owner, so the stop is part of the cluster state. A
//! stopped shard keeps pace with the others and refuses all that it is sent, which the taps then spool.

use serde::{Deserialize, Serialize};

use super::ClusterState;
use crosstap_protocol::ids::ShardId;
use crosstap_timing::CaptureTime;

/// A panic, as the shard's owner reports it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardFailure {
    pub shard: ShardId,
    /// The shard's `assigned_version` when the node loaded it.
    pub assigned_version: u64,
    pub reason: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stop {
    /// The capture time from which its slices are refused.
    pub since: CaptureTime,
    /// The message of the latest panic.
    pub reason: String,
    /// Set once it is [`ShardMode::Frozen`]: how many deltas at the start of its chain hold its connections.
    pub(super) frozen_deltas: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardMode {
    Running,
    /// It refuses slices. Its open connections time out and are exported as partial.
    Stopped,
    /// It panicked again while stopped, so the fault is in its connections. They stay on disk, unread.
    Frozen,
}

impl ClusterState {
    pub fn mode(&self, shard: ShardId) -> ShardMode {
        match self.stopped.get(&shard) {
            None => ShardMode::Running,
            Some(Stop { frozen_deltas: None, .. }) => ShardMode::Stopped,
            Some(_) => ShardMode::Frozen,
        }
    }

    pub(super) fn stop_shard(&mut self, failure: &ShardFailure) {
        let shard = self.shard(failure.shard);
        if shard.assigned_version != failure.assigned_version {
            return;
        }
        let stop = match self.stopped.get(&failure.shard) {
            None => Stop { since: shard.position, reason: failure.reason.clone(), frozen_deltas: None },
            Some(stop) => Stop {
                since: stop.since,
                reason: failure.reason.clone(),
                frozen_deltas: stop.frozen_deltas.or(Some(shard.chain.len())),
            },
        };
        self.hand_over(failure.shard, shard.owner);
        self.stopped.insert(failure.shard, stop);
    }

    pub(super) fn resume_shards(&mut self) {
        for shard in std::mem::take(&mut self.stopped).into_keys() {
            self.hand_over(shard, self.shard(shard).owner);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::Command;
    use crosstap_protocol::admin::Admin;

    #[test]
    fn a_copy_of_a_failure_neither_freezes_the_shard_nor_undoes_its_resumption() {
        let mut cluster = ClusterState::sample(&[CaptureTime::ZERO, CaptureTime::ZERO]);
        let failure = |cluster: &ClusterState| {
            Command::Stop(vec![ShardFailure {
                shard: ShardId(1),
                assigned_version: cluster.shard(ShardId(1)).assigned_version,
                reason: "bug".into(),
            }])
        };
        let first = failure(&cluster);
        cluster.apply(&first);
        cluster.apply(&first);
        assert_eq!(
            [cluster.mode(ShardId(0)), cluster.mode(ShardId(1))],
            [ShardMode::Running, ShardMode::Stopped]
        );

        let second = failure(&cluster);
        cluster.apply(&second);
        assert_eq!(cluster.mode(ShardId(1)), ShardMode::Frozen);

        cluster.administer_now(Admin::ResumeShards);
        cluster.apply(&first);
        cluster.apply(&second);
        assert_eq!(cluster.mode(ShardId(1)), ShardMode::Running);
    }
}
