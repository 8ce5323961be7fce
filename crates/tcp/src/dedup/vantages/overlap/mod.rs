//! Retransmissions that turn out to have been copies.
//!
//! A vantage that runs on in sequence over bytes which another has shown looks at first like a new route with a
//! retransmission. Until the score says otherwise, it counts as one, and what it has counted is kept here.

mod observe;

use crosstap_packet::Segment;

use crate::sequence::SequenceCounters;
use crate::stored::{Stored, stored_struct};

/// What one vantage has repeated of the others' bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct VantageOverlap {
    vantage: u8,
    /// One of the packets is that with which another vantage joined, and this one has skipped nothing since.
    pub(super) has_joining_packet: bool,
    packets: u32,
    bytes: u64,
    retransmissions: u32,
    repeats: u32,
    spurious: u32,
    retransmitted_bytes: u64,
}

stored_struct!(VantageOverlap {
    vantage,
    has_joining_packet,
    packets,
    bytes,
    retransmissions,
    repeats,
    spurious,
    retransmitted_bytes
});

impl VantageOverlap {
    /// Adds a segment that has raised the direction's counts from `before` to `after`.
    pub(super) fn add(&mut self, segment: &Segment, before: SequenceCounters, after: SequenceCounters) {
        self.packets = self.packets.saturating_add(1);
        self.bytes = self.bytes.saturating_add(segment.len.into());
        self.retransmissions =
            self.retransmissions.saturating_add(after.retransmissions.saturating_sub(before.retransmissions));
        self.repeats = self.repeats.saturating_add(after.repeats.saturating_sub(before.repeats));
        self.spurious = self.spurious.saturating_add(after.spurious.saturating_sub(before.spurious));
        self.retransmitted_bytes = self
            .retransmitted_bytes
            .saturating_add(after.retransmitted_bytes.saturating_sub(before.retransmitted_bytes));
    }
}
