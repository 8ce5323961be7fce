//! Which of a segment's sequence numbers are new, fill a hole, or have been seen before.

use crosstap_packet::Segment;

use super::cause::Cause;
use super::holes::HoleOpener;
use crate::rtt::RttEstimate;

/// How a segment's sequence range relates to what had been seen.
#[derive(Clone, Copy, Debug, Default)]
pub struct SeqCoverage {
    /// Sequence numbers above everything seen.
    pub ahead: u32,
    /// Sequence numbers in holes or below the start.
    pub filled: u32,
    pub repeated: u32,
    /// Set if anything was filled.
    pub opener: Option<HoleOpener>,
    /// Its first byte was in a hole.
    pub(super) starts_in_hole: bool,
    /// The byte after its last is in a hole.
    pub(super) precedes_hole: bool,
    /// The segment skipped sequence numbers.
    pub jumped: bool,
    /// What is repeated is the byte of a keep-alive or window probe.
    pub(super) is_probe: bool,
    /// What seems to be repeated is likelier the first transmission of a hole that has been taken for a gap.
    pub(super) is_held_up: bool,
    /// The other fields may be wrong, because the segment may lie in a hole that has been given up.
    pub unsure: bool,
}

impl SeqCoverage {
    #[inline]
    pub fn is_old(&self) -> bool {
        self.repeated > 0 || self.filled > 0
    }

    /// Whether the segment is a repeat, or its headers show that it left after the one that opened its hole.
    pub fn shows_retransmission(&self, segment: &Segment) -> bool {
        let cause = self.opener.and_then(|opener| Cause::by_headers(segment, &opener));
        !(self.is_probe || self.unsure) && (self.repeated > 0 || cause == Some(Cause::Retransmitted))
    }

    /// Whether the segment fills a hole with its first transmission, which the next ones have overtaken.
    pub fn shows_original(&self, segment: &Segment, rtt: RttEstimate) -> bool {
        let cause = |opener| {
            Cause::by_headers(segment, opener).unwrap_or_else(|| Cause::by_age(segment, opener, rtt, false))
        };
        self.repeated == 0 && self.opener.as_ref().map(cause) == Some(Cause::Reordered)
    }

    #[inline]
    pub fn has_new_bytes(&self) -> bool {
        self.ahead > 0 || self.filled > 0
    }

    #[inline]
    pub fn repeated_bytes(&self, segment: &Segment) -> u32 {
        self.repeated.min(segment.len)
    }
}
