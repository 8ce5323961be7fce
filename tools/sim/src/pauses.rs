//! When shards were paused, and the checks that follow from that.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_protocol::ids::ShardId;
use crosstap_protocol::tap_buffer::AckStatus;
use crosstap_timing::{CaptureTime, Micros};

use crate::Violation;
use crate::gaps::overlap;
use crate::world::World;

/// How long owners and taps may take to learn that a pause has begun or ended.
const NEWS: Micros = Micros::from_secs(2);

#[derive(Default)]
pub struct Pauses {
    /// Set by a test that overloads the nodes for long. Otherwise no shard may be paused.
    pub are_allowed: bool,
    /// Set by a test that overloads them at all. Otherwise no shard may be deferred either.
    pub may_defer: bool,
    of_shards: BTreeMap<ShardId, Vec<Spell>>,
}

/// Both reach to `CaptureTime::MAX` while the pause lasts.
struct Spell {
    may_refuse: Range<CaptureTime>,
    must_refuse: Range<CaptureTime>,
}

impl Pauses {
    pub fn touch(&self, shard: ShardId, window: &Range<CaptureTime>) -> bool {
        self.of(shard).any(|spell| overlap(&spell.may_refuse, window))
    }

    pub fn spans(&self) -> impl Iterator<Item = Range<CaptureTime>> {
        self.of_shards.values().flatten().map(|spell| spell.may_refuse.clone())
    }

    fn of(&self, shard: ShardId) -> impl Iterator<Item = &Spell> {
        self.of_shards.get(&shard).into_iter().flatten()
    }
}

impl World<'_> {
    /// Call it after each `Pause` command.
    pub fn note_pauses(&mut self) -> Result<(), Violation> {
        let (cluster, known) = (&self.raft.cluster, self.capture_time(self.now) + NEWS);
        for (id, shard) in cluster.shards() {
            let spells = self.pauses.of_shards.entry(id).or_default();
            match (
                spells.last_mut().filter(|spell| spell.may_refuse.end == CaptureTime::MAX),
                cluster.is_paused(id),
            ) {
                (None, true) => spells.push(Spell {
                    may_refuse: shard.position..CaptureTime::MAX,
                    must_refuse: known..CaptureTime::MAX,
                }),
                (Some(spell), false) => {
                    (spell.may_refuse.end, spell.must_refuse.end) = (known, shard.position)
                }
                _ => {}
            }
        }
        let defers_needlessly = cluster.pause.defers && !self.pauses.may_defer;
        if (cluster.pause.shards > 0 || defers_needlessly) && !self.pauses.are_allowed {
            return Err(Violation::NeedlessPause(format!(
                "{:?} at {} s",
                cluster.pause,
                self.now.since_zero().as_secs()
            )));
        }
        Ok(())
    }

    pub fn paused_shards_acknowledge_nothing(&self) -> Result<(), Violation> {
        let counted =
            self.agents.iter().flat_map(|agent| &agent.acks).filter(|ack| ack.status == AckStatus::Counted);
        let mut counted = counted.map(|ack| (ShardId(ack.slice.shard), ack.step_start));
        match counted
            .find(|(shard, step)| self.pauses.of(*shard).any(|spell| spell.must_refuse.contains(step)))
        {
            Some(slice) => Err(Violation::Miscounted(format!("{slice:?} was acknowledged in a pause"))),
            None => Ok(()),
        }
    }
}
