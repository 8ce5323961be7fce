//! Follows single retransmissions along a series.
//!
//! Each vantage counts what it shows, and a link's loss is the difference between two counts. So a retransmission that a
//! mirror drops would be missing from its vantage's count, and would cancel a loss on the link behind it. A tap further
//! on shows it all the same. The vantages that it must have passed are then *credited* with it. If one of them only had a
//! slow clock, and shows it after all, its own count replaces the credit.
//!
//! Retransmissions are matched by their bytes, since a device between two taps may merge segments or rewrite headers.

mod observe;

use crosstap_packet::{Marks, Segment};
use crosstap_timing::ShortMicros;

use super::set::VantageSet;
use super::vantage::Vantage;
use crate::ageing::Ageing;
use crate::seq::{MAX_WINDOW, SegmentExt, SeqNumber, ShortTime};
use crate::stored::{Stored, stored_struct};
use crate::work;

const MAX_OPEN: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Resends {
    /// Those that some vantage has yet to show, oldest first.
    open: Vec<Resend>,
    /// Retransmissions of earlier bytes may be missing from that list.
    known_from: Option<SeqNumber>,
}

stored_struct!(Resends { open, known_from });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Resend {
    start: SeqNumber,
    end: SeqNumber,
    bytes: u32,
    /// Some tap has shown its original.
    is_repeat: bool,
    /// Its timestamp, or else its IP ID.
    stamp: u32,
    time: ShortTime,
    shown_by: VantageSet,
    credited: VantageSet,
}

stored_struct!(Resend { start, end - start, bytes, is_repeat, stamp, time, shown_by, credited });

impl Resends {
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty() && self.known_from.is_none()
    }

    pub(super) fn heap_bytes(&self) -> usize {
        size_of::<Resends>() + self.open.capacity() * size_of::<Resend>()
    }

    pub(super) fn age(&mut self, ageing: Ageing) {
        self.open.iter_mut().for_each(|resend| ageing.limit(&mut resend.time));
    }

    /// Takes back all credits, and follows no retransmission of the bytes before `next`.
    pub(super) fn restart(&mut self, list: &mut [Vantage], next: SeqNumber) {
        std::mem::take(&mut self.open).into_iter().for_each(|resend| resend.withdraw_all(list));
        self.known_from = Some(next);
    }

    /// Makes the credits final that no clock's error explains any more.
    pub(super) fn expire(&mut self, next: SeqNumber, now: ShortTime, lag: ShortMicros) {
        while self.open.first().is_some_and(|oldest| now - oldest.time > lag) {
            self.forget_oldest();
        }
        self.known_from.take_if(|from| next - *from > MAX_WINDOW);
    }

    fn forget_oldest(&mut self) -> Resend {
        let oldest = self.open.remove(0);
        self.known_from = Some(self.known_from.map_or(oldest.end, |from| from.later(oldest.end)));
        oldest
    }

    /// Takes in old bytes at vantage `at`, before that counts them. Returns whether another has shown them resent.
    pub(super) fn follow(&mut self, list: &mut [Vantage], at: usize, segment: &Segment) -> bool {
        let mut unmatched = segment.seq();
        self.open.retain_mut(|resend| {
            if resend.shown_by.contains(at) || !resend.overlaps(unmatched, segment.end()) {
                return true;
            }
            unmatched = resend.end;
            resend.shown_by.insert(at);
            resend.withdraw(list, at);
            // If it has been cut otherwise, more parts may come.
            (resend.start, resend.end) != (segment.seq(), segment.end())
                || (0..list.len()).any(|other| list[other].active && !resend.shown_by.contains(other))
        });
        unmatched != segment.seq()
    }

    /// How many were sent after a `segment` of vantage `at`, which has yet to show them. With equal stamps, only those count
    /// that a vantage has shown which `is_sampled`.
    pub(super) fn sent_after(
        &self,
        segment: &Segment,
        at: usize,
        is_sampled: impl Fn(VantageSet) -> bool,
    ) -> u32 {
        let is_later = |own: &&Resend| match own.stamp.wrapping_sub(stamp(segment)).cast_signed() {
            0 => is_sampled(own.shown_by),
            lead => lead > 0,
        };
        work::count_steps(self.open.len());
        let is_awaited = |own: &&Resend| !own.shown_by.contains(at) && !own.credited.contains(at);
        self.open.iter().filter(is_awaited).filter(is_later).count() as u32
    }

    /// Whether a vantage with a slow clock may yet show what it is credited with, or its original. Only the general path looks for those.
    #[inline]
    pub(super) fn awaits_original(&self, list: &[Vantage]) -> bool {
        let trails = |resend: &Resend, at: usize| {
            resend.credited.contains(at) && resend.end.is_after(list[at].stream.next)
        };
        work::count_steps(self.open.len() * list.len());
        self.open.iter().any(|resend| (0..list.len()).any(|at| trails(resend, at)))
    }

    fn is_credited_repeat(&self, at: usize, segment: &Segment) -> bool {
        self.open.iter().any(|own| {
            (own.is_repeat && own.credited.contains(at) && own.stamp != 0)
                && (own.start, own.end, own.stamp) == (segment.seq(), segment.end(), stamp(segment))
        })
    }

    fn find_original(&mut self, list: &mut [Vantage], at: usize, segment: &Segment) -> bool {
        let is_its_resend = |resend: &&mut Resend| {
            (!resend.is_repeat && resend.credited.contains(at))
                && (resend.start, resend.end) == (segment.seq(), segment.end())
                && resend.stamp.wrapping_sub(stamp(segment)).cast_signed() > 0
        };
        let Some(resend) = self.open.iter_mut().find(is_its_resend) else { return false };
        resend.credit(list, -1);
        resend.is_repeat = true;
        resend.credit(list, 1);
        true
    }

    /// Adds one that vantage `at` is the first to show, and that has `passed` others. Returns those that are credited.
    pub(super) fn add(
        &mut self,
        list: &mut [Vantage],
        at: usize,
        segment: &Segment,
        is_repeat: bool,
        passed: VantageSet,
    ) -> VantageSet {
        let (start, end) = (segment.seq(), segment.end());
        let is_cut_otherwise =
            |other: &Resend| other.overlaps(start, end) && (other.start, other.end) != (start, end);
        let is_known = self.known_from.is_none_or(|from| !from.is_after(start))
            && !self.open.iter().any(is_cut_otherwise);
        let credited = if is_known { passed } else { VantageSet::default() };
        let (bytes, time) = (segment.len, segment.short_time());
        if self.open.len() >= MAX_OPEN {
            self.forget_oldest().withdraw_all(list);
        }
        let resend = Resend {
            start,
            end,
            bytes,
            is_repeat,
            stamp: stamp(segment),
            time,
            shown_by: VantageSet::from_iter([at]),
            credited,
        };
        resend.credit(list, 1);
        self.open.push(resend);
        credited
    }
}

impl Resend {
    fn overlaps(&self, start: SeqNumber, end: SeqNumber) -> bool {
        self.end.is_after(start) && end.is_after(self.start.later(start))
    }

    fn withdraw(&mut self, list: &mut [Vantage], at: usize) {
        if self.credited.remove(at) {
            list[at].pending_copies = list[at].pending_copies.saturating_add(1);
            list[at].stream.edit_counters(|counters| counters.add_unshown(-1, self.bytes, self.is_repeat));
        }
    }

    fn withdraw_all(mut self, list: &mut [Vantage]) {
        (0..list.len()).for_each(|at| self.withdraw(list, at));
    }

    fn credit(&self, list: &mut [Vantage], count: i32) {
        for (_, vantage) in list.iter_mut().enumerate().filter(|(at, _)| self.credited.contains(*at)) {
            vantage.stream.edit_counters(|counters| counters.add_unshown(count, self.bytes, self.is_repeat));
        }
    }
}

/// A number that rises with a sender's packets, and wraps.
fn stamp(segment: &Segment) -> u32 {
    if segment.marks.any(Marks::TIMESTAMPS) { segment.ts_val } else { u32::from(segment.ip_id) << u16::BITS }
}

/// The parts of a frame that another tap has merged have newer IP IDs than that frame, but skip none.
#[inline(always)]
pub(super) fn skips_id(earlier_id: u16, segment: &Segment) -> bool {
    segment.ip_id != 0 && segment.ip_id != earlier_id.wrapping_add(1)
}
