//! How shards are served under lasting overload. Without it, all are [prompt](Tier::Prompt).

use serde::{Deserialize, Serialize};

use crate::ids::ShardId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tier {
    #[default]
    Prompt,
    /// Its slices wait at the taps while any other shard's can be sent or analysed.
    Deferred,
    /// It is still sent every part, but without the slice.
    Paused,
}

/// Taps, turns and workers go by this, and then serve the oldest step first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Precedence {
    #[default]
    First,
    Second,
}

/// Where the higher tiers begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tiers {
    pub first_deferred: ShardId,
    pub first_paused: ShardId,
}

impl Tier {
    /// A paused shard costs next to nothing, and the taps hold its slices until it has refused them.
    pub fn precedence(self) -> Precedence {
        if self == Tier::Deferred { Precedence::Second } else { Precedence::First }
    }
}

impl Precedence {
    pub const BOTH: [Precedence; 2] = [Precedence::First, Precedence::Second];
}

impl Tiers {
    pub fn of(self, shard: ShardId) -> Tier {
        if shard >= self.first_paused {
            Tier::Paused
        } else if shard >= self.first_deferred {
            Tier::Deferred
        } else {
            Tier::Prompt
        }
    }

    pub fn precedence(self, shard: ShardId) -> Precedence {
        self.of(shard).precedence()
    }
}

impl Default for Tiers {
    fn default() -> Tiers {
        Tiers { first_deferred: ShardId(u16::MAX), first_paused: ShardId(u16::MAX) }
    }
}
