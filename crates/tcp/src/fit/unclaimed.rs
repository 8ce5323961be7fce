//! Finds the numbers that none of a connection's siblings would accept, so that they need not be asked about each segment.
//!
//! This is a filter for [`FullState::mismatch`], which refuses a segment if neither of its numbers is near. It may leave
//! out numbers that are free, but must never include one that a sibling could take.

use crosstap_packet::batch::KeyLanes;
use crosstap_packet::{Flags, Segment, Side, TapId};
use crosstap_timing::CaptureTime;

use super::{IN_SEQUENCE, reach};
use crate::connection::{FullState, SeenFlags};
use crate::seq::{MAX_WINDOW, SegmentExt, SeqNumber};
use crate::train::REACH;
use crate::{Bound, Connection, Packets, Rules};

/// For each [`Side`], a range of its sequence numbers.
#[derive(Clone, Copy, Debug)]
pub struct Unclaimed([Gap; 2]);

#[derive(Clone, Copy, Debug)]
struct Gap {
    middle: SeqNumber,
    below: u32,
    above: u32,
}

impl Unclaimed {
    /// Wide ranges around a segment's numbers. `None` for a segment that other rules place.
    #[inline]
    pub fn around(segment: &Segment) -> Option<Unclaimed> {
        let mut gaps = [segment.seq(), segment.ack()].map(|middle| Gap {
            middle,
            below: MAX_WINDOW,
            above: MAX_WINDOW / 2,
        });
        gaps.swap(0, segment.sender as usize);
        is_placed_by_numbers(segment).then_some(Unclaimed(gaps))
    }

    /// Narrows the ranges until `sibling` fits no segment within them from `now` on. False if that cannot be done.
    pub fn exclude(&mut self, sibling: &Connection, now: CaptureTime, rules: &Rules) -> bool {
        if rules.has_expired(sibling.last_seen(), now) {
            return true;
        }
        !sibling.is_intercepted()
            && !sibling.is_flooded()
            && sibling.skim(|full| {
                let seen = full.halves[0].seen | full.halves[1].seen;
                seen & (SeenFlags::POSITION | SeenFlags::RIVAL_ISNS) == SeenFlags::POSITION
                    && [Side::Low, Side::High]
                        .into_iter()
                        .all(|side| self.0[side as usize].exclude(full, side))
            })
    }

    #[inline(always)]
    pub fn holds(&self, segment: &Segment) -> bool {
        self.holds_with_room(segment, 0)
    }

    /// The leading `packets` that it holds.
    pub fn filter<P: Packets>(self, packets: &mut P) -> impl Packets {
        Filtered { packets, unclaimed: self }
    }

    #[inline(always)]
    fn holds_with_room(&self, segment: &Segment, room: u32) -> bool {
        is_placed_by_numbers(segment)
            && self.0[segment.sender as usize].holds(segment.seq(), room)
            && self.0[segment.sender.other() as usize].holds(segment.ack(), room)
    }
}

#[inline(always)]
fn is_placed_by_numbers(segment: &Segment) -> bool {
    segment.flags.any(Flags::ACK) && !segment.flags.any(Flags::SYN | Flags::RST)
}

impl Gap {
    #[inline(always)]
    fn holds(&self, number: SeqNumber, room: u32) -> bool {
        u64::from(number - (self.middle - self.below)) + u64::from(room) <= u64::from(self.below + self.above)
    }

    /// Leaves out all that is near the stream of a sibling's `side`, or near the acknowledgements of it.
    fn exclude(&mut self, sibling: &FullState, side: Side) -> bool {
        let (sender, receiver) = sibling.pair(side);
        let past_end = self.middle - (sender.stream.next + 1);
        if sender.seen.contains(SeenFlags::POSITION | SeenFlags::FIN) && past_end < MAX_WINDOW {
            // Hosts often start the next connection just here.
            self.below = self.below.min(past_end);
            return self.avoid(sender.stream.start + 1, 0);
        }
        (!sender.has(SeenFlags::POSITION) || self.avoid(sender.stream.next, reach(sender.sighted_bytes)))
            && (!sender.has(SeenFlags::ANY_SYN) || self.avoid(sender.stream.start + 1, IN_SEQUENCE))
            && receiver
                .highest_ack()
                .is_none_or(|ack| self.avoid(ack, reach((ack - receiver.first_ack).into())))
            && sender.vantage_positions().all(|(next, _)| self.avoid(next, 0))
            && receiver.vantage_positions().all(|(_, ack)| self.avoid(ack, IN_SEQUENCE))
    }

    /// Leaves out what is within `reach` of `edge`.
    #[inline(always)]
    fn avoid(&mut self, edge: SeqNumber, reach: u32) -> bool {
        let beyond = reach + 1;
        self.below = self.below.min((self.middle - edge).saturating_sub(beyond));
        self.above = self.above.min((edge - self.middle).saturating_sub(beyond));
        self.middle.distance_to(edge) >= beyond
    }
}

struct Filtered<'a, P> {
    packets: &'a mut P,
    unclaimed: Unclaimed,
}

impl<P: Packets> Packets for Filtered<'_, P> {
    #[inline(always)]
    fn left(&self) -> usize {
        self.packets.left()
    }

    #[inline(always)]
    fn next_time(&self, bound: Bound) -> Option<CaptureTime> {
        self.packets.next_time(bound)
    }

    #[inline(always)]
    fn offer(&mut self, take: impl FnOnce(TapId, &Segment) -> bool) -> bool {
        self.packets.offer(|tap, segment| self.unclaimed.holds(segment) && take(tap, segment))
    }

    #[inline(always)]
    fn offer_lanes(&mut self, take: impl FnOnce(&mut KeyLanes) -> usize) -> usize {
        self.packets.offer_lanes(|key| {
            // A train ends before a SYN or a reset anyway.
            let stays_inside = |first: &Segment| {
                !is_placed_by_numbers(first) || self.unclaimed.holds_with_room(first, REACH)
            };
            let is_free = (0..key.open_lanes().len())
                .all(|lane| key.open_lanes()[lane].is_empty() || stays_inside(&key.front(lane).1));
            if is_free { take(key) } else { 0 }
        })
    }
}
