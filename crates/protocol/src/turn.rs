//! Turns: a tap sends slices only when the node has given it one. `docs/protocol.md` describes the exchange.
//!
//! A tap asks for a turn for each large step. Small ones go in its *standing* turn, which the node renews unasked.

use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

use crate::ids::ShardId;
use crate::messages::{Data, Part};

/// What keeping a slice costs beyond its bytes.
pub const SLICE_OVERHEAD_BYTES: u64 = 96;
/// A part without a slice is not kept. It still costs something, so that a turn can end exactly with a step.
pub(crate) const QUIET_PART_BYTES: u64 = 1;
/// A turn is for at most this many data messages, however small they are. Each costs the node work.
pub const MESSAGES_PER_TURN: u32 = 48;

/// The start of a step, and a shard. Within a [precedence](crate::tier::Precedence), taps send their slices
/// in this order, and nodes analyse them in it.
pub type Place = (CaptureTime, ShardId);

/// A tap's request for a turn. It replaces any earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    /// The first slice that the node lacks.
    pub from: Place,
    /// The [cost](Data::cost_bytes) of that slice and of the rest of its step.
    pub step_bytes: u64,
    /// Whether the tap has later steps too.
    pub has_more: bool,
}

/// What a tap may still send. Both ends count it down alike, so the end of a turn needs no message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Turn {
    bytes: u64,
    messages: u32,
}

impl Turn {
    /// The slice that reaches `bytes` is the last, so any turn but an empty one lets a slice through.
    pub fn new(bytes: u64) -> Turn {
        Turn { bytes, messages: MESSAGES_PER_TURN }
    }

    pub fn left_bytes(self) -> u64 {
        self.bytes
    }

    pub fn is_over(self) -> bool {
        self.bytes == 0 || self.messages == 0
    }

    pub fn covers(self, bytes: u64) -> bool {
        !self.is_over() && bytes <= self.bytes
    }

    /// What is left after `data`.
    pub fn after(self, data: &Data) -> Turn {
        Turn {
            bytes: self.bytes.saturating_sub(data.cost_bytes()),
            messages: self.messages.saturating_sub(1),
        }
    }

    /// What would make this a whole turn of `bytes` again, once half of that is used up.
    pub fn renewal(self, bytes: u64) -> Option<Turn> {
        let used =
            Turn { bytes: bytes.saturating_sub(self.bytes), messages: MESSAGES_PER_TURN - self.messages };
        (used.bytes > self.bytes || used.messages > self.messages).then_some(used)
    }

    pub fn extend(&mut self, more: Turn) {
        (self.bytes, self.messages) =
            (self.bytes.saturating_add(more.bytes), self.messages.saturating_add(more.messages));
    }
}

impl Data {
    /// How much of a turn it uses up.
    pub fn cost_bytes(&self) -> u64 {
        self.parts.iter().map(Part::cost_bytes).sum()
    }
}

impl Part {
    pub(crate) fn cost_bytes(&self) -> u64 {
        if self.slice.is_empty() { QUIET_PART_BYTES } else { self.slice.len() as u64 + SLICE_OVERHEAD_BYTES }
    }
}
