//! Retransmissions that turn out to have been copies.
//!
//! A vantage that runs on in sequence over bytes which another has shown looks at first like a new route with a
//! retransmission. Until the score says otherwise, it counts as one, and what it has counted is kept here.

use crosstap_packet::Segment;

use crate::sequence::SequenceCounters;
use crate::stored::{Stored, stored_struct};

/// What one vantage has repeated of the others' bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Overlap {
    pub(super) vantage: u8,
    /// One of the packets is that with which another vantage joined, and this one has skipped nothing since.
    pub(super) has_joining_packet: bool,
    pub(super) packets: u32,
    pub(super) bytes: u64,
    retransmissions: u32,
    repeats: u32,
    spurious: u32,
    retransmitted_bytes: u64,
}

stored_struct!(Overlap {
    vantage,
    has_joining_packet,
    packets,
    bytes,
    retransmissions,
    repeats,
    spurious,
    retransmitted_bytes
});

impl Overlap {
    pub(super) fn at(vantage: usize) -> Overlap {
        Overlap { vantage: vantage as u8, ..Overlap::default() }
    }

    /// Adds a segment that has raised the direction's counts from `before` to `after`.
    pub(super) fn add(&mut self, segment: &Segment, before: SequenceCounters, after: SequenceCounters) {
        self.packets = self.packets.saturating_add(1);
        self.bytes = self.bytes.saturating_add(segment.len.into());
        self.retransmissions += after.retransmissions - before.retransmissions;
        self.repeats += after.repeats - before.repeats;
        self.spurious += after.spurious - before.spurious;
        self.retransmitted_bytes += after.retransmitted_bytes - before.retransmitted_bytes;
    }

    pub(super) fn take_back(&self, counters: &mut SequenceCounters) {
        counters.retransmissions = counters.retransmissions.saturating_sub(self.retransmissions);
        counters.repeats = counters.repeats.saturating_sub(self.repeats);
        counters.spurious = counters.spurious.saturating_sub(self.spurious);
        counters.retransmitted_bytes = counters.retransmitted_bytes.saturating_sub(self.retransmitted_bytes);
        counters.repeated_bytes = counters.repeated_bytes.saturating_sub(self.bytes);
    }
}
