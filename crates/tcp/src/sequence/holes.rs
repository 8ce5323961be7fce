//! The sequence ranges that a sender has passed and that have not been seen.

use std::collections::VecDeque;

use crosstap_packet::{Flags, Marks, Segment};
use crosstap_timing::ShortMicros;

use crate::ageing::Ageing;
use crate::seq::{MAX_WINDOW, SegmentExt, SeqNumber, ShortTime, Timestamp};
use crate::spare::Spares;
use crate::stored::{StateReader, Stored, stored_struct};
use crate::work;

/// Enough for 1% loss at 40 Gb/s over a 100 ms round trip.
const MAX_HOLES: usize = 4096;

/// Unacknowledged holes are given up after this long, when no sender is still trying.
const MAX_AGE: ShortMicros = ShortMicros::from_secs(120);

/// The holes that a new list has room for.
const FIRST_ROOM: usize = 4;

thread_local!(static SPARE_LISTS: Spares<VecDeque<Hole>> = const { Spares::new() });

/// Holes in sequence order. The list exists only while it has something to remember.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holes {
    list: VecDeque<Hole>,
    /// The sum of their lengths.
    bytes: u64,
    /// The end of the last hole that was given up because the list was full.
    forgotten: Option<SeqNumber>,
    /// A segment far from the stream, as start and end, waiting for a second one to confirm the jump.
    pub(super) outlier: Option<(SeqNumber, SeqNumber)>,
    /// This side's latest acknowledgement far from the other's stream, waiting for a segment near it.
    pub(super) outlier_ack: Option<SeqNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hole {
    pub start: SeqNumber,
    pub end: SeqNumber,
    opener: HoleOpener,
    /// When the hole was first found acknowledged.
    acked: Option<ShortTime>,
    /// It lies below the first segment seen, so it may have been sent before the capture began.
    pub predates_capture: bool,
}

/// The segment that revealed a hole by skipping it. The hole's bytes were first sent before this segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HoleOpener {
    pub time: ShortTime,
    pub ts_val: Option<Timestamp>,
    /// Its acknowledgement and its TSecr.
    pub answers: Option<(SeqNumber, Timestamp)>,
    pub ip_id: u16,
    /// How far the IP ID rose across the hole; zero if the sender's IDs do not count up.
    pub ip_id_step: u8,
}

/// Sequence ranges that no tap saw, and that nothing will fill any more. The record calls them gaps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CaptureLoss {
    pub count: u32,
    pub bytes: u64,
    /// The end of the last one that had been acknowledged for longer than clocks explain.
    pub(super) acked_end: Option<SeqNumber>,
}

impl Stored for Holes {
    fn put(&self, out: &mut Vec<u8>) {
        self.list.put(out);
        self.forgotten.put(out);
        (self.outlier, self.outlier_ack).put(out);
    }

    fn get(input: &mut StateReader) -> Option<Holes> {
        let list: VecDeque<Hole> = Stored::get(input)?;
        let bytes = list.iter().map(Hole::bytes).sum();
        let (forgotten, outlier) = Stored::get(input)?;
        Some(Holes { list, bytes, forgotten, outlier, outlier_ack: input.since(2)? })
    }
}

stored_struct!(Hole { start, end, opener, acked, predates_capture });
stored_struct!(HoleOpener { time, ts_val, ip_id, ip_id_step, answers @ 4 });
stored_struct!(CaptureLoss { count, bytes, acked_end @ 4 });

impl HoleOpener {
    pub(super) fn of(segment: &Segment, previous_ip_id: u16) -> HoleOpener {
        let step = u8::try_from(segment.ip_id.wrapping_sub(previous_ip_id)).unwrap_or(0);
        HoleOpener {
            time: segment.short_time(),
            ts_val: segment.marks.any(Marks::TIMESTAMPS).then_some(segment.ts_val()),
            answers: segment.flags.any(Flags::ACK).then(|| (segment.ack(), segment.ts_ecr())),
            ip_id: segment.ip_id,
            ip_id_step: if previous_ip_id == 0 { 0 } else { step },
        }
    }
}

impl Hole {
    pub(super) fn new(start: SeqNumber, end: SeqNumber, opener: HoleOpener) -> Hole {
        Hole { start, end, opener, acked: None, predates_capture: false }
    }

    fn bytes(&self) -> u64 {
        (self.end - self.start).into()
    }
}

impl CaptureLoss {
    pub fn add(&mut self, bytes: u32) {
        self.count = self.count.saturating_add(u32::from(bytes > 0));
        self.bytes = self.bytes.saturating_add(bytes.into());
    }

    fn add_hole(&mut self, hole: &Hole) {
        if !hole.predates_capture {
            self.add(hole.end - hole.start);
        }
    }
}

impl Holes {
    pub(super) fn iter(&self) -> impl DoubleEndedIterator<Item = &Hole> {
        self.list.iter()
    }

    pub(super) fn len(&self) -> usize {
        self.list.len()
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes
    }

    fn remove(&mut self, at: usize) -> Option<Hole> {
        work::count_steps(at.min(self.list.len() - at));
        self.list.remove(at).inspect(|hole| self.bytes -= hole.bytes())
    }

    pub(super) fn first_in(&self, start: SeqNumber, end: SeqNumber) -> Option<SeqNumber> {
        self.list
            .get(self.first_ending_after(start))
            .map(|hole| hole.start)
            .filter(|&first| end.is_after(first))
    }

    pub(super) fn end_of(&self, start: SeqNumber) -> Option<SeqNumber> {
        self.list.get(self.first_ending_after(start)).filter(|hole| hole.start == start).map(|hole| hole.end)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.list.is_empty()
            && self.forgotten.is_none()
            && self.outlier.is_none()
            && self.outlier_ack.is_none()
    }

    /// The list is empty. A larger one is not reused, since memory counts towards eviction and must not depend on the thread.
    pub(super) fn free_list(&mut self) {
        let list = std::mem::take(&mut self.list);
        if list.capacity() == FIRST_ROOM {
            SPARE_LISTS.with(|spares| spares.keep(list));
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.list.capacity() * size_of::<Hole>()
    }

    /// Whether `seq` may lie in a hole that the list had no room for.
    pub(super) fn may_have_forgotten(&self, seq: SeqNumber) -> bool {
        self.forgotten.is_some_and(|end| end.is_after(seq))
    }

    pub(super) fn insert(&mut self, hole: Hole, capture_loss: &mut CaptureLoss) {
        if self.list.capacity() == 0 {
            self.list = SPARE_LISTS.with(Spares::take).unwrap_or_else(|| VecDeque::with_capacity(FIRST_ROOM));
        }
        let at = self.first_ending_after(hole.start);
        work::count_steps(at.min(self.list.len() - at));
        self.list.insert(at, hole);
        self.bytes += hole.bytes();
        if self.list.len() > MAX_HOLES
            && let Some(oldest) = self.remove(0)
        {
            capture_loss.add_hole(&oldest);
            self.forgotten = Some(oldest.end);
        }
    }

    /// Takes `start..end` out of the holes. Returns how much of it they held, and the first one's opener.
    pub(super) fn fill(
        &mut self,
        start: SeqNumber,
        end: SeqNumber,
        capture_loss: &mut CaptureLoss,
    ) -> (u32, Option<HoleOpener>) {
        let (mut filled, mut opener) = (0u32, None);
        let mut at = self.first_ending_after(start);
        while let Some(hole) = self.list.get_mut(at).filter(|hole| end.is_after(hole.start)) {
            opener = opener.or(Some(hole.opener));
            filled = filled.wrapping_add(end.earlier(hole.end) - start.later(hole.start));
            let (whole, keeps_upper) = (*hole, hole.end.is_after(end));
            match (start.is_after(hole.start), keeps_upper) {
                (false, false) => {
                    self.remove(at);
                    continue;
                }
                (false, true) => hole.start = end,
                (true, _) => hole.end = start,
            }
            self.bytes = self.bytes - whole.bytes() + hole.bytes();
            if start.is_after(whole.start) && keeps_upper {
                self.insert(Hole { start: end, ..whole }, capture_loss);
            }
            if keeps_upper {
                break;
            }
            at += 1;
        }
        (filled, opener)
    }

    /// Turns the holes that nothing can fill any more into capture loss. An acknowledged hole waits `lag`,
    /// since the acknowledgement may have been stamped before its data.
    pub(super) fn sweep(
        &mut self,
        next: SeqNumber,
        ack: Option<SeqNumber>,
        now: ShortTime,
        lag: ShortMicros,
        capture_loss: &mut CaptureLoss,
    ) {
        let is_stale = |seq: SeqNumber| next - seq > MAX_WINDOW + MAX_WINDOW / 2;
        if let Some(ack) = ack {
            let acked = self.first_ending_after(ack);
            for hole in self.list.range_mut(..acked).rev().take_while(|hole| hole.acked.is_none()) {
                hole.acked = Some(now);
            }
        }
        while let Some(hole) = self.list.front() {
            let settled = match hole.acked {
                Some(acked_at) => now - acked_at > lag,
                None => now - hole.opener.time > MAX_AGE,
            };
            if !settled && !is_stale(hole.end) {
                break;
            }
            capture_loss.add_hole(hole);
            if settled && hole.acked.is_some() && !hole.predates_capture {
                capture_loss.acked_end = Some(hole.end);
            }
            self.remove(0);
        }
        self.forgotten = self.forgotten.filter(|&end| !is_stale(end));
    }

    pub(super) fn age(&mut self, ageing: Ageing) {
        for hole in &mut self.list {
            ageing.limit(&mut hole.opener.time);
            hole.acked.iter_mut().for_each(|acked| ageing.limit(acked));
        }
    }

    /// Turns every hole into capture loss.
    pub(super) fn give_up(&mut self, capture_loss: &mut CaptureLoss) {
        self.list.iter().for_each(|hole| capture_loss.add_hole(hole));
        *self = Holes::default();
    }

    /// Wild sequence numbers can leave the list out of order. `partition_point` would then answer by how the
    /// deque lies in memory, which differs after a restore.
    fn first_ending_after(&self, seq: SeqNumber) -> usize {
        let (mut low, mut high) = (0, self.list.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.list[middle].end.is_after(seq) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        low
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn filling_agrees_with_a_bitmap_across_the_wrap() {
        let mut rng = StdRng::seed_from_u64(1);
        let base = SeqNumber(u32::MAX - 300);
        for _ in 0..200 {
            let (mut holes, mut capture_loss) = (Holes::default(), CaptureLoss::default());
            holes.insert(Hole::new(base, base + 600, HoleOpener::default()), &mut capture_loss);
            let mut missing = [true; 600];
            for _ in 0..60 {
                let start = rng.random_range(0..570);
                let end = start + rng.random_range(1..30);
                let expected = missing[start..end].iter().filter(|&&missing| missing).count();
                missing[start..end].fill(false);
                let (filled, opener) = holes.fill(base + start as u32, base + end as u32, &mut capture_loss);
                assert_eq!((filled as usize, opener.is_some()), (expected, expected > 0));
                assert_eq!(holes.bytes() as usize, missing.iter().filter(|&&missing| missing).count());
            }
            holes.give_up(&mut capture_loss);
            assert_eq!(capture_loss.bytes as usize, missing.iter().filter(|&&missing| missing).count());
        }
    }
}
