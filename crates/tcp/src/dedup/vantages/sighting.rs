//! A sighting, with the facts about it that the rules for copies go by.

use crosstap_packet::Segment;

use super::parallel::ParallelSighting;
use crate::dedup::same_tap::Fingerprint;
use crate::seq::SeqNumber;
use crate::sequence::SeqCoverage;

/// A segment, and its place among all that the direction's vantages have shown.
#[derive(Clone, Copy)]
pub(super) struct PlacedSighting<'a> {
    pub(super) segment: &'a Segment,
    pub(super) fingerprint: Fingerprint,
    /// The index of its vantage.
    pub(super) at: usize,
    /// Its vantage has shown nothing before.
    pub(super) joins: bool,
    /// Its vantage had not shown the direction's latest packets.
    pub(super) was_behind: bool,
    /// Its own vantage has shown nothing that follows it in sequence.
    pub(super) in_order_on_vantage: bool,
    /// Its own tap has shown nothing that follows it in sequence.
    pub(super) in_order_here: bool,
    /// It comes soon enough after the latest packet to be a copy.
    pub(super) timely: bool,
    /// Its acknowledgement or timestamp is beyond all that was seen.
    pub(super) has_newer_numbers: bool,
    /// The receiver's acknowledgement, if it is seen not to cover the segment.
    pub(super) awaited: Option<SeqNumber>,
    /// The silence before it was as long as a retransmission timer.
    pub(super) ends_timeout: bool,
    /// It is a copy, although a gateway has given it higher numbers.
    pub(super) is_renumbered: bool,
    /// Its IP ID is not newer than another tap's latest, but its timestamp is. So a device between the two shifts those.
    pub(super) is_restamped: bool,
    /// Its place in the union of the vantages.
    pub(super) coverage: SeqCoverage,
}

impl PlacedSighting<'_> {
    /// Whether the packet was sent after everything seen so far.
    pub(super) fn is_newest(&self) -> bool {
        self.has_newer_numbers || self.coverage.ahead > 0 || self.coverage.jumped
    }

    pub(super) fn is_new(&self) -> bool {
        self.is_newest() || self.coverage.has_new_bytes()
    }

    pub(super) fn in_parallel(&self) -> ParallelSighting<'_> {
        let PlacedSighting { segment, coverage, in_order_here, timely, .. } = *self;
        ParallelSighting { segment, coverage, in_order_here, timely, is_newest: self.is_newest() }
    }
}
