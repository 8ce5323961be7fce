//! Stops a shard whose batch has made two nodes hang. The taps would send the same batch to every further owner.

use std::collections::BTreeMap;

use crosstap_protocol::ids::{NodeId, ShardId};
use crosstap_protocol::messages::LongStep;

use crate::state::{ClusterState, Command, ShardFailure, ShardMode};

#[derive(Default)]
pub struct HungShards(BTreeMap<ShardId, Hang>);

struct Hang {
    step: LongStep,
    first: NodeId,
    is_repeated: bool,
}

impl HungShards {
    pub fn handle_hang(&mut self, node: NodeId, step: &LongStep) {
        let new = || Hang { step: step.clone(), first: node, is_repeated: false };
        let hang = self.0.entry(step.shard).or_insert_with(new);
        if step.start > hang.step.start {
            *hang = new();
        }
        hang.is_repeated |= step.start == hang.step.start && node != hang.first;
    }

    /// Forgets the batches that their shards have passed or will refuse. Returns the command that stops the shards
    /// which are still due.
    pub fn review(&mut self, cluster: &ClusterState) -> Option<Command> {
        self.0.retain(|&shard, hang| {
            let is_ahead = cluster.shards.get(shard.index()).is_some_and(|it| it.position <= hang.step.start);
            is_ahead && cluster.mode(shard) == ShardMode::Running
        });
        let failure = |Hang { step, .. }: &Hang| ShardFailure {
            shard: step.shard,
            assigned_version: cluster.shard(step.shard).assigned_version,
            reason: format!(
                "two nodes hung on a batch of {} packets, the most between {}",
                step.packets, step.key
            ),
        };
        let failures = Vec::from_iter(self.0.values().filter(|hang| hang.is_repeated).map(failure));
        (!failures.is_empty()).then_some(Command::Stop(failures))
    }
}
