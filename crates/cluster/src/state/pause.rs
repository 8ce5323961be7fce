//! Shards that are deferred or paused, because the nodes cannot carry all the traffic.
//!
//! They are always the highest, as are those that a tap's full buffer gives up. A paused shard keeps its owner and keeps pace
//! with the others, but refuses its packets. This state is apart from that of [stopped](super::Stop) shards, so the end of
//! a pause never resumes one of those.

use serde::{Deserialize, Serialize};

use super::ClusterState;
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::tier::Tiers;
use crosstap_timing::CaptureTime;

const MAJORITY_PERCENT: u32 = 51;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pause {
    pub shards: u16,
    /// The committed position when the first of them was paused.
    pub since: CaptureTime,
    /// Whether the shards that run beyond a bare majority are deferred.
    pub defers: bool,
    /// The state version at which this was last set.
    pub changed_version: u64,
}

impl ClusterState {
    /// The shards below this number are not paused. A pause ends with the last live feed, since recordings can wait.
    pub fn unpaused_shards(&self) -> u16 {
        let is_in_force = self.pause.shards > 0 && self.has_live_tap();
        self.layout.shards - if is_in_force { self.pause.shards } else { 0 }
    }

    pub fn is_paused(&self, shard: ShardId) -> bool {
        shard.0 >= self.unpaused_shards()
    }

    /// The fewest shards that have over half of all connections.
    pub fn majority_of_shards(&self) -> u16 {
        (u32::from(self.layout.shards) * MAJORITY_PERCENT).div_ceil(100) as u16
    }

    pub fn tiers(&self) -> Tiers {
        let running = self.unpaused_shards();
        let defers = self.pause.defers && self.has_live_tap();
        let prompt = if defers { running.min(self.majority_of_shards()) } else { running };
        Tiers { first_deferred: ShardId(prompt), first_paused: ShardId(running) }
    }

    pub(super) fn set_pause(&mut self, changed_version: u64, shards: u16, defers: bool) {
        if changed_version == self.pause.changed_version && shards < self.layout.shards {
            let since = if self.pause.shards > 0 { self.pause.since } else { self.lowest_position() };
            self.pause = Pause { shards, since, defers, changed_version: self.version };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::Command;

    #[test]
    fn a_late_copy_of_a_pause_does_not_undo_the_return() {
        let mut cluster = ClusterState::sample(&[CaptureTime::from_micros(7); 4]);
        let pause = Command::Pause { changed_version: 0, shards: 3, defers: true };
        cluster.apply(&pause);
        assert_eq!((cluster.unpaused_shards(), cluster.pause.since), (1, CaptureTime::from_micros(7)));
        cluster.apply(&Command::Pause {
            changed_version: cluster.pause.changed_version,
            shards: 0,
            defers: false,
        });
        cluster.apply(&pause);
        assert_eq!(cluster.unpaused_shards(), 4);
    }

    #[test]
    fn no_shard_is_paused_once_the_live_feeds_have_ended() {
        let mut cluster = ClusterState::sample(&[CaptureTime::from_micros(7); 4]);
        cluster.apply(&Command::Pause { changed_version: 0, shards: 3, defers: true });
        (0..cluster.taps.len() as u16)
            .for_each(|tap| cluster.tap_mut(tap).until = Some(CaptureTime::from_micros(9)));
        assert!(!cluster.is_paused(ShardId(3)));
    }
}
