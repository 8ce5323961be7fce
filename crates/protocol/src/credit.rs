//! What both ends of a link count against a tap's credit.

use crate::ids::ShardId;
use crate::messages::Part;

/// What keeping a slice costs beyond its bytes.
pub(crate) const SLICE_OVERHEAD_BYTES: u64 = 96;

impl Part {
    pub fn cost_bytes(&self) -> u64 {
        self.slice.len() as u64 + u64::from(self.packets > 0) * SLICE_OVERHEAD_BYTES
    }
}

/// The start of a step, and a shard. Taps send their slices in this order.
pub type Turn = (u64, ShardId);

/// Data messages that a node has been sent, and has not analysed.
#[derive(Default)]
pub struct Outstanding(Vec<Sent>);

struct Sent {
    /// That of its last slice.
    turn: Turn,
    bytes: u64,
}

impl Outstanding {
    pub fn push(&mut self, turn: Turn, bytes: u64) {
        self.0.push(Sent { turn, bytes });
    }

    pub fn forget_before(&mut self, turn: Turn) {
        self.0.retain(|sent| sent.turn >= turn);
    }

    pub fn messages(&self) -> usize {
        self.0.len()
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|sent| sent.bytes).sum()
    }

    pub fn bytes_before(&self, turn: Turn) -> u64 {
        self.0.iter().filter(|sent| sent.turn < turn).map(|sent| sent.bytes).sum()
    }
}
