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
const NEWS_US: Micros = Micros::from_secs(2);

#[derive(Default)]
pub struct Pauses {
    /// Set by a test that overloads the nodes for long. Otherwise no shard may be paused.
    pub are_allowed: bool,
    of_shards: BTreeMap<ShardId, Vec<Spell>>,
}

/// Both reach to `CaptureTime::MAX` while the pause lasts.
struct Spell {
    may_refuse_us: Range<CaptureTime>,
    must_refuse_us: Range<CaptureTime>,
}

impl Pauses {
    pub fn touch(&self, shard: ShardId, window_us: &Range<CaptureTime>) -> bool {
        self.of(shard).any(|spell| overlap(&spell.may_refuse_us, window_us))
    }

    pub fn spans_us(&self) -> impl Iterator<Item = Range<CaptureTime>> {
        self.of_shards.values().flatten().map(|spell| spell.may_refuse_us.clone())
    }

    fn of(&self, shard: ShardId) -> impl Iterator<Item = &Spell> {
        self.of_shards.get(&shard).into_iter().flatten()
    }
}

impl World<'_> {
    /// Call it after each `Pause` command.
    pub fn note_pauses(&mut self) -> Result<(), Violation> {
        let (cluster, known_us) = (&self.raft.cluster, self.capture_time_us(self.now_us) + NEWS_US);
        for (id, shard) in cluster.shards() {
            let spells = self.pauses.of_shards.entry(id).or_default();
            match (
                spells.last_mut().filter(|spell| spell.may_refuse_us.end == CaptureTime::MAX),
                cluster.is_paused(id),
            ) {
                (None, true) => spells.push(Spell {
                    may_refuse_us: shard.position_us..CaptureTime::MAX,
                    must_refuse_us: known_us..CaptureTime::MAX,
                }),
                (Some(spell), false) => {
                    (spell.may_refuse_us.end, spell.must_refuse_us.end) = (known_us, shard.position_us)
                }
                _ => {}
            }
        }
        if cluster.pause.shards > 0 && !self.pauses.are_allowed {
            return Err(Violation::NeedlessPause(format!(
                "{:?} at {} s",
                cluster.pause,
                self.now_us.since_zero().as_secs()
            )));
        }
        Ok(())
    }

    pub fn paused_shards_acknowledge_nothing(&self) -> Result<(), Violation> {
        let counted =
            self.agents.iter().flat_map(|agent| &agent.acks).filter(|ack| ack.status == AckStatus::Counted);
        let mut counted = counted.map(|ack| (ShardId(ack.slice.shard), ack.step_start_us));
        match counted.find(|(shard, step_us)| {
            self.pauses.of(*shard).any(|spell| spell.must_refuse_us.contains(step_us))
        }) {
            Some(slice) => Err(Violation::Miscounted(format!("{slice:?} was acknowledged in a pause"))),
            None => Ok(()),
        }
    }
}
