//! The state that only some directions with vantages need. It is boxed, so that the others stay small.

use crosstap_packet::TapId;

use super::ack_evidence::AckEvidence;
use super::join::Join;
use super::overlap::VantageOverlap;
use super::repeat_tally::RepeatTally;
use crate::rtt::ParallelRtt;
use crate::seq::{SeqNumber, ShortTime};
use crate::stored::{StateReader, Stored, stored_struct};

/// What vantages need only after loss between them, or if they have not been in series from the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Extras {
    pub(super) links: Vec<LinkLoss>,
    /// By vantage.
    pub(super) repeats: Vec<RepeatTally>,
    pub(super) join: Option<Join>,
    /// Lost between taps, on no known link: before any packet had crossed one, or among taps whose order is unknown.
    pub(super) unplaced: u32,
    pub(super) acks: AckEvidence,
    /// It times both directions, and is kept by the first of the two that has vantages.
    pub(super) parallel_rtt: Option<Box<ParallelRtt>>,
    /// The TTLs that a tap's vantage had before its route changed. Packets on the old route may still come.
    pub(super) former_ttls: Box<[(TapId, u8)]>,
    pub(super) overlap: Option<Box<VantageOverlap>>,
}

// One established connection in seven has them, and the allocator rounds anything larger up by a quarter.
const _: () = assert!(size_of::<Extras>() <= 128);

impl Extras {
    /// A bit for each part that is not empty, in their stored order.
    ///
    /// To compare with the default would call `memcmp` on an empty list's dangling pointer, which is very slow.
    #[inline]
    pub(super) fn parts(&self) -> u32 {
        let Extras { links, repeats, join, unplaced, acks, parallel_rtt, former_ttls, overlap } = self;
        let are_present = [
            !links.is_empty(),
            *acks != AckEvidence::default(),
            parallel_rtt.is_some(),
            !repeats.is_empty(),
            join.is_some(),
            *unplaced != 0,
            !former_ttls.is_empty(),
            overlap.is_some(),
        ];
        are_present.iter().rev().fold(0, |bits, &is_present| bits << 1 | u32::from(is_present))
    }

    /// A link's entry, which is added if need be.
    pub(super) fn link(&mut self, link: Link) -> &mut LinkLoss {
        let at = self.links.iter().position(|entry| entry.link == link).unwrap_or_else(|| {
            self.links.reserve_exact(1);
            self.links.push(LinkLoss { link, is_only_booked: true, ..LinkLoss::default() });
            self.links.len() - 1
        });
        &mut self.links[at]
    }

    /// Leaves more of a vantage's repeats out of its links' loss.
    pub(super) fn leave_out(&mut self, at: usize, repeats: u32) {
        if repeats != 0 {
            let tally = self.tally(at);
            tally.left_out = tally.left_out.saturating_add(repeats);
        }
    }

    /// So many retries are no longer due at a vantage, since they count in another way.
    pub(super) fn drop_due(&mut self, at: usize, retries: u32) {
        self.repeats.get_mut(at).into_iter().for_each(|tally| tally.drop_due(retries));
    }

    /// Forgets the tallies, but for their share of a [held flight](super::flight) and of the [balance](super::balance).
    pub(super) fn clear_tallies(&mut self) {
        let holds_flight = self.links.iter().any(|entry| entry.holds_flight);
        self.repeats.iter_mut().for_each(|tally| *tally = tally.cleared(holds_flight));
        self.drop_empty_tallies();
    }

    /// Forgets what the [balance](super::balance) keeps, once all vantages' counts compare.
    pub(super) fn clear_balance(&mut self) {
        self.repeats.iter_mut().for_each(RepeatTally::clear_balance);
        self.drop_empty_tallies();
    }

    fn drop_empty_tallies(&mut self) {
        if self.repeats.iter().all(|tally| *tally == RepeatTally::default()) {
            self.repeats.clear();
        }
    }

    /// A vantage's tally, which is added if need be.
    pub(super) fn tally(&mut self, at: usize) -> &mut RepeatTally {
        let lacking = (at + 1).saturating_sub(self.repeats.len());
        self.repeats.reserve_exact(lacking);
        self.repeats.extend(std::iter::repeat_n(RepeatTally::default(), lacking));
        &mut self.repeats[at]
    }
}

/// The upstream and the downstream tap.
pub(super) type Link = (TapId, TapId);

/// What the vantages' counts do not say of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LinkLoss {
    pub(super) link: Link,
    /// Lost before the route last changed.
    pub(super) settled: u32,
    pub(super) booked: u32,
    /// Only a booking has made this entry, so the record must not depend on it.
    pub(super) is_only_booked: bool,
    /// The direction has been stopped here, so what is retransmitted from before `flight_end` was lost here.
    pub(super) holds_flight: bool,
    pub(super) flight_end: Option<SeqNumber>,
    /// The route has changed since the last booking.
    pub(super) may_be_left: bool,
    /// When the first packet then took another way.
    pub(super) left_at: Option<ShortTime>,
    /// See [`crosstap_record::Passage::stalled`].
    pub(super) stalled: Option<ShortTime>,
    /// See [`crosstap_record::Passage::ended_stall`].
    pub(super) ended_stall: Option<(ShortTime, ShortTime)>,
    /// The sums of [`crosstap_record::Passage::missed_bytes`] so far.
    pub(super) booked_missed: (u64, u64),
    /// Lost before the route last changed, among taps whose order is unknown, and so perhaps here.
    pub(super) maybe_settled: u32,
    pub(super) maybe_booked: u32,
    /// The held flight has stopped among such taps, and this link is one of theirs.
    pub(super) may_hold_flight: bool,
    /// See [`crosstap_record::Passage::unproven`].
    pub(super) unproven: u32,
    /// See [`super::unproven`].
    pub(super) is_blind: bool,
    /// [`super::route::Hop::may_hide_later_stop`] held when `ended_stall` ended.
    pub(super) may_hide_later_stop: bool,
}

stored_struct!(LinkLoss {
    link, settled, booked, is_only_booked @ 3, holds_flight @ 3, may_be_left @ 3, stalled @ 3,
    booked_missed @ 4,
    ended_stall @ 5,
    left_at @ 5,
    flight_end @ 5,
    maybe_settled @ 6, maybe_booked @ 6, may_hold_flight @ 6, unproven @ 6, is_blind @ 6, may_hide_later_stop @ 6
});

impl LinkLoss {
    /// Version 1 kept one sum for all links, with the worst link and its share.
    pub(super) fn get_v1(input: &mut StateReader) -> Option<LinkLoss> {
        let ((settled, link), _share): (_, u32) = Stored::get(input)?;
        Some(LinkLoss { link, settled, ..LinkLoss::default() })
    }
}
