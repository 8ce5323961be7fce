//! One interface to the two forms in which a connection is given its packets: a list of sightings, or a batch's lanes.

use crosstap_packet::batch::KeyLanes;
use crosstap_packet::{Segment, TapId};
use crosstap_timing::CaptureTime;

use crate::Sighting;

/// One key's packets, which are taken from the front in (time, tap, position) order.
pub trait Packets {
    fn left(&self) -> usize;

    /// `None` if no packet is left within `bound`'s time.
    fn next_time(&self, bound: Bound) -> Option<CaptureTime>;

    /// Shows `take` the next packet, if there is one, and drops it if that returns true.
    fn offer(&mut self, take: impl FnOnce(TapId, &Segment) -> bool) -> bool;

    /// Lets `take` take several packets at once if they lie in lanes, and returns what it returns.
    #[inline(always)]
    fn offer_lanes(&mut self, _take: impl FnOnce(&mut KeyLanes) -> usize) -> usize {
        0
    }

    #[inline(always)]
    fn pop(&mut self, bound: Bound) -> Option<(TapId, Segment)> {
        let mut next = None;
        self.offer(|tap, segment| bound.is_timely(segment) && next.replace((tap, *segment)).is_none());
        next
    }

    #[inline(always)]
    fn next_is(&mut self, test: impl FnOnce(&Segment) -> bool) -> bool {
        self.peek(test) == Some(true)
    }

    /// Shows `read` the next packet, and keeps it.
    #[inline(always)]
    fn peek<T>(&mut self, read: impl FnOnce(&Segment) -> T) -> Option<T> {
        let mut result = None;
        self.offer(
            #[inline(always)]
            |_, segment| {
                result = Some(read(segment));
                false
            },
        );
        result
    }

    /// Offers the packets within `bound` until one is refused. Returns how many were taken.
    #[inline(always)]
    fn offer_each(&mut self, bound: Bound, mut take: impl FnMut(TapId, &Segment) -> bool) -> usize {
        let mut taken = 0;
        while taken < bound.packets
            && self.offer(|tap, segment| bound.is_timely(segment) && take(tap, segment))
        {
            taken += 1;
        }
        taken
    }
}

/// How far one call may go in its [`Packets`].
#[derive(Clone, Copy, Debug)]
pub struct Bound {
    /// The latest time that it takes.
    pub last: CaptureTime,
    pub packets: usize,
    /// Whether to stop at a packet that a dormant connection may have a better claim to.
    pub heeds_dormant: bool,
}

impl Bound {
    pub const NONE: Bound = Bound { last: CaptureTime::MAX, packets: usize::MAX, heeds_dormant: false };

    #[inline(always)]
    pub fn is_timely(self, segment: &Segment) -> bool {
        segment.time <= self.last
    }
}

impl Packets for &[Sighting<'_>] {
    #[inline(always)]
    fn left(&self) -> usize {
        self.len()
    }

    #[inline(always)]
    fn next_time(&self, bound: Bound) -> Option<CaptureTime> {
        self.first().map(|(_, segment)| segment.time).filter(|&time| time <= bound.last)
    }

    #[inline(always)]
    fn offer(&mut self, take: impl FnOnce(TapId, &Segment) -> bool) -> bool {
        let is_taken = self.first().is_some_and(|&(tap, segment)| take(tap, segment));
        if is_taken {
            *self = &self[1..];
        }
        is_taken
    }
}

impl Packets for KeyLanes<'_> {
    #[inline(always)]
    fn left(&self) -> usize {
        KeyLanes::left(self)
    }

    #[inline(always)]
    fn next_time(&self, bound: Bound) -> Option<CaptureTime> {
        self.next_lane().map(|lane| self.front(lane).1.time).filter(|&time| time <= bound.last)
    }

    #[inline(always)]
    fn offer(&mut self, take: impl FnOnce(TapId, &Segment) -> bool) -> bool {
        let Some(lane) = self.next_lane() else { return false };
        let (tap, segment) = self.front(lane);
        let is_taken = take(tap, &segment);
        if is_taken {
            self.drop_front(lane);
        }
        is_taken
    }

    #[inline(always)]
    fn offer_lanes(&mut self, take: impl FnOnce(&mut KeyLanes) -> usize) -> usize {
        take(self)
    }
}
