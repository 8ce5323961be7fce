//! Keeps a live feed's watermark on the cluster's time when the clock that stamps its frames is wrong.

use std::collections::BTreeSet;
use std::ops::Range;

use crosstap_clocks::Correction;
use crosstap_packet::{Frame, FrameNotes, LiveFrame, TrafficSource};
use crosstap_protocol::clock::{CLOCK_JUMP, ClockReading};
use crosstap_slice::{Batch, Cutter, Grid, Sharding, StepRoom};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SignedMicros, SteadyTime};

use crate::{FeedBuilder, ParseCounters, ParsedAhead};

/// So many items are written in 10 to 20 ms. A full tap's rings hold 200 ms, and its batch has fifteen times as many.
const ROUND_ITEMS: usize = 250_000;

/// What a live feed has produced since it was last asked.
pub struct Guarded {
    pub batches: Vec<Batch>,
    /// Batches on a wrong clock, or without room, which go to the spool and not to the cluster.
    pub strays: Vec<Batch>,
    /// Totals since the feed began.
    pub counters: ParseCounters,
}

/// A live feed. Call [`handle_clocks`](Self::handle_clocks) every few milliseconds, and after capturing
/// any frame that [`is_ahead`](Self::is_ahead), before pushing it.
pub struct ClockGuard {
    sharding: Sharding,
    step: Micros,
    room: StepRoom,
    sealing_threads: usize,
    max_skew: Micros,
    feed: FeedBuilder,
    /// Takes the frames whose times cannot be trusted. It is replaced at every delivery.
    strays: FeedBuilder,
    /// Those of the feeds that have been replaced.
    earlier_counters: ParseCounters,
    delivered_at: SteadyTime,
    clocks: ClockReading,
    /// How far the host's clock is from the cluster's, while that is too far.
    skew: Option<SignedMicros>,
    /// No frame from before this time is expected any more.
    watermark: CaptureTime,
    /// The same, not rounded down to the grid.
    reached: CaptureTime,
    newest: CaptureTime,
    began: CaptureTime,
    is_dark: bool,
    trusts_all_frames: bool,
    /// The most by which their correction puts stamps forward.
    forward: Micros,
}

impl ClockGuard {
    /// Nothing is known of the time before `began`.
    pub fn new(
        sharding: Sharding,
        step: Micros,
        max_skew: Micros,
        clocks: ClockReading,
        began: CaptureTime,
    ) -> ClockGuard {
        let mut guard = ClockGuard {
            feed: FeedBuilder::new(sharding.clone(), step),
            strays: FeedBuilder::new(sharding.clone(), step),
            sharding,
            step,
            room: StepRoom::DEFAULT,
            sealing_threads: 0,
            max_skew,
            earlier_counters: ParseCounters::default(),
            delivered_at: clocks.steady,
            clocks,
            skew: None,
            watermark: CaptureTime::ZERO,
            reached: CaptureTime::ZERO,
            newest: CaptureTime::ZERO,
            began: began.min(clocks.cluster()),
            is_dark: false,
            trusts_all_frames: false,
            forward: Micros::ZERO,
        };
        // Frames that were captured before the guard started may have been stamped before the clock stepped.
        guard.declare_gap(if clocks.has_stepped { CaptureTime::MAX } else { began });
        guard.handle_clocks(clocks);
        guard
    }

    /// See [`FeedBuilder::trust_all_frames`].
    pub fn trust_all_frames(&mut self) {
        self.trusts_all_frames = true;
        self.feed.trust_all_frames();
    }

    pub fn set_room(&mut self, room: StepRoom) {
        self.room = room;
        self.feed.batcher.set_room(room);
        self.strays.batcher.set_room(room);
    }

    /// See [`Batcher::set_sealing_threads`](crosstap_slice::Batcher::set_sealing_threads).
    pub fn set_sealing_threads(&mut self, threads: usize) {
        self.sealing_threads = threads;
        self.feed.batcher.set_sealing_threads(threads);
    }

    /// Says that the times which it is given have had this taken off.
    pub fn allow_for(&mut self, correction: Correction) {
        self.forward = (-correction.before.min(correction.target)).positive_part();
    }

    pub fn skew(&self) -> Option<SignedMicros> {
        self.skew
    }

    /// How far the capture has come, by a clock that is trusted.
    pub fn reached(&self) -> CaptureTime {
        self.reached
    }

    /// Whether a source that was busy has fallen silent, and its TCP is not back.
    pub fn is_dark(&self) -> bool {
        self.is_dark
    }

    /// See [`FeedBuilder::inherit_sources`].
    pub fn inherit_sources(&mut self, sources: &BTreeSet<TrafficSource>) {
        self.feed.inherit_sources(sources, self.began);
    }

    /// See [`FeedBuilder::owing_sources`].
    pub fn owing_sources(&mut self) -> BTreeSet<TrafficSource> {
        self.feed.owing_sources(self.reached)
    }

    /// See [`FeedBuilder::is_owing`].
    pub fn is_owing(&mut self) -> bool {
        self.feed.is_owing(self.reached)
    }

    /// See [`FeedBuilder::is_one_sided`].
    pub fn is_one_sided(&self) -> bool {
        self.feed.is_one_sided()
    }

    /// See [`FeedBuilder::forget_dark_sources`].
    pub fn forget_dark_sources(&mut self) {
        self.feed.forget_dark_sources(self.reached);
    }

    /// See [`FeedBuilder::first_frames`].
    pub fn first_frames(&self) -> impl Iterator<Item = (TrafficSource, CaptureTime)> {
        self.feed.first_frames()
    }

    /// See [`FeedBuilder::last_frame`].
    pub fn last_frame(&self) -> CaptureTime {
        self.feed.last_frame()
    }

    pub fn handle_clocks(&mut self, clocks: ClockReading) {
        let expected = self.clocks.wall + (clocks.steady - self.clocks.steady);
        let (stepped, was_skewed) = (clocks.wall.abs_diff(expected) > CLOCK_JUMP, self.skew.is_some());
        self.clocks = clocks;
        // If the cluster's clock has been set back, frames would pile up in one step until it reached the watermark.
        let allowance = self.latest() - clocks.cluster() + self.step;
        let cluster = clocks.cluster().max(self.watermark.saturating_sub(allowance));
        let trusted = cluster.saturating_sub(self.max_skew)..=clocks.latest(self.max_skew);
        let stamp = clocks.wall.as_capture();
        self.skew = (!trusted.contains(&stamp)).then(|| stamp.signed_since(cluster));
        if stepped || was_skewed || self.skew.is_some() {
            self.declare_gap(CaptureTime::MAX);
        }
        if self.skew.is_some() {
            self.move_watermark(clocks.cluster());
            self.feed.flush();
            self.feed.batcher.advance(clocks.cluster());
        }
    }

    /// Whether a frame with this stamp would come from the future.
    #[inline]
    pub fn is_ahead(&self, time: CaptureTime) -> bool {
        time > self.latest()
    }

    #[inline]
    pub fn push(&mut self, frame: &Frame, restamped: bool) {
        self.feed_for(frame.time).push(frame, restamped);
    }

    /// See [`FeedBuilder::push_from`].
    pub fn push_from(&mut self, frame: &Frame, notes: FrameNotes, interface: Option<u32>) {
        self.feed_for(frame.time).push_from(frame, notes, interface);
    }

    #[inline]
    pub fn push_all<'f>(&mut self, mut frames: impl Iterator<Item = LiveFrame<'f>>) {
        loop {
            let (trusted, mut newest, mut other) = (self.trusted(), self.newest, None);
            self.feed.push_all(frames.by_ref().map_while(|(frame, notes)| {
                if notes != FrameNotes::default() || !trusted.contains(&frame.time) {
                    other = Some((frame, notes));
                    return None;
                }
                newest = newest.max(frame.time);
                Some(frame)
            }));
            self.newest = newest;
            match other {
                Some((frame, notes)) => self.feed_for(frame.time).push_noted(&frame, notes),
                None => return,
            }
        }
    }

    /// Like `push_all(frames(0..count))`, for frames that have been `parsed`, apart from restamped and merged ones.
    pub fn push_parsed<'f, I: Iterator<Item = LiveFrame<'f>>>(
        &mut self,
        parsed: &ParsedAhead,
        count: usize,
        frames: impl Fn(Range<usize>) -> I,
    ) {
        let mut next = 0;
        for stretch in parsed.stretches() {
            if next < stretch.frames.start {
                self.push_all(frames(next..stretch.frames.start));
            }
            let (trusted, (first, last)) = (self.trusted(), stretch.span.clone().into_inner());
            next = stretch.frames.start;
            if trusted.contains(&first) && trusted.contains(&last) && self.feed.push_stretch(parsed, stretch)
            {
                (self.newest, next) = (self.newest.max(last), stretch.frames.end);
            }
        }
        self.push_all(frames(next..count));
    }

    /// The timestamps that show no gap.
    fn trusted(&self) -> Range<CaptureTime> {
        let end =
            if self.skew.is_some() { CaptureTime::ZERO } else { self.latest().saturating_add(MICROSECOND) };
        self.watermark.saturating_sub(self.max_skew)..end
    }

    /// Where a frame with this timestamp goes, once any gap that it shows has been declared.
    #[inline]
    fn feed_for(&mut self, time: CaptureTime) -> &mut FeedBuilder {
        if self.skew.is_some() || self.is_ahead(time) {
            self.declare_gap(self.clocks.cluster());
            return &mut self.strays;
        }
        self.handle_moved_frame(self.watermark.saturating_since(time));
        self.newest = self.newest.max(time);
        &mut self.feed
    }

    /// A frame counts at the watermark, which is so far from its timestamp. Beyond `max-skew` the open step is a gap.
    #[inline]
    pub fn handle_moved_frame(&mut self, moved: Micros) {
        if moved > self.max_skew {
            self.feed.batcher.declare_gap(self.reached.saturating_add(MICROSECOND));
        }
    }

    /// Frames may be missing from the watermark up to `until`, or to the present if that is earlier.
    pub fn declare_gap(&mut self, until: CaptureTime) {
        self.feed.batcher.declare_gap(until.min(self.latest()));
    }

    /// The capture has reported a loss late, which may lie in any batch that has yet to be delivered.
    pub fn handle_late_loss(&mut self) {
        self.feed.batcher.doubt_uncollected();
    }

    /// The same, if it may also lie in delivered ones, from `since` on.
    pub fn handle_loss_since(&mut self, since: CaptureTime) {
        self.feed.batcher.add_gap(since.min(self.reached)..self.reached);
    }

    /// The capture has shown every frame that it stamped before `time`.
    pub fn advance(&mut self, time: CaptureTime) {
        if self.skew.is_none() && !self.is_ahead(time) {
            self.move_watermark(time);
            self.is_dark = self.feed.advance(time);
        }
    }

    /// Seals the open step, the rest of which nobody will capture.
    pub fn close(&mut self) -> Guarded {
        let end = self.newest.max(self.watermark);
        self.feed.flush();
        self.feed.batcher.declare_gap(end + MICROSECOND);
        self.feed.batcher.advance(end + self.step);
        let batches = std::iter::from_fn(|| self.feed.batcher.poll_batch()).collect();
        self.delivery(batches)
    }

    /// A delivery although no batch is ready.
    pub fn deliver_counters(&mut self) -> Guarded {
        self.delivery(Vec::new())
    }

    /// Gives up what has been coded of the open batch beyond `room_bytes`, if anything has.
    pub fn shed(&mut self, room_bytes: u64) -> Option<Guarded> {
        let shed = self.feed.batcher.shed_parts(room_bytes);
        (!shed.is_empty()).then(|| {
            let mut guarded = self.deliver_counters();
            guarded.strays.extend(shed);
            guarded
        })
    }

    /// Begins anew from time zero, because the clock that it went by was wrong. All that it held are strays.
    pub fn start_over(&mut self, clocks: ClockReading) -> Guarded {
        let Guarded { batches, mut strays, counters } = self.close();
        strays.extend(batches);
        let (room, trusts_all_frames) = (self.room, self.trusts_all_frames);
        let sealing_threads = self.sealing_threads;
        *self = ClockGuard::new(self.sharding.clone(), self.step, self.max_skew, clocks, CaptureTime::MAX);
        self.set_room(room);
        self.set_sealing_threads(sealing_threads);
        if trusts_all_frames {
            self.trust_all_frames();
        }
        self.earlier_counters = counters.clone();
        Guarded { batches: Vec::new(), strays, counters }
    }

    /// A large batch takes several calls. Strays come even while no batch does, as after all clocks were set back.
    pub fn poll_delivery(&mut self) -> Option<Guarded> {
        let batches: Vec<_> =
            std::iter::from_fn(|| self.feed.batcher.poll_batch_within(ROUND_ITEMS)).collect();
        let has_old_strays =
            self.strays.counters().read() > 0 && self.clocks.steady > self.delivered_at + 2 * self.step;
        (!batches.is_empty() || has_old_strays).then(|| self.delivery(batches))
    }

    fn delivery(&mut self, batches: Vec<Batch>) -> Guarded {
        self.strays.flush();
        self.strays.batcher.finish();
        let strays = std::iter::from_fn(|| self.strays.batcher.poll_batch()).collect();
        let mut fresh = FeedBuilder::new(self.sharding.clone(), self.step);
        fresh.batcher.set_room(self.room);
        self.delivered_at = self.clocks.steady;
        self.earlier_counters.merge(std::mem::replace(&mut self.strays, fresh).counters());
        let mut counters = self.feed.counters().clone();
        counters.merge(&self.earlier_counters);
        Guarded { batches, strays, counters }
    }

    fn move_watermark(&mut self, time: CaptureTime) {
        self.reached = self.reached.max(time);
        self.watermark = self.watermark.max(Grid::new(self.step).floor(time));
    }

    #[inline]
    pub fn latest(&self) -> CaptureTime {
        self.clocks.latest(self.max_skew).saturating_add(self.forward)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_packet::link_type;

    use super::*;
    use crosstap_protocol::clock::Estimate;
    use crosstap_timing::{MILLISECOND, SECOND, WallTime};

    const EPOCH: CaptureTime = CaptureTime::from_secs(1_800_000_000);
    const ROUND: Micros = Micros::from_millis(50);
    const SYN: [u8; 40] = [
        0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2, //
        4, 0, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0,
    ];

    /// What became of a run, with times in milliseconds of the cluster's clock.
    #[derive(Debug, Default, PartialEq)]
    struct Run {
        sent: u64,
        strays: u64,
        gaps_ms: Vec<(u64, u64)>,
    }

    /// When each round begins.
    fn rounds(seconds: u64) -> impl Iterator<Item = Micros> {
        (0..seconds * SECOND / ROUND).map(|round| round * ROUND)
    }

    fn guard(clocks: ClockReading) -> ClockGuard {
        ClockGuard::new(
            Sharding::new([0; 16], 4),
            250 * MILLISECOND,
            250 * MILLISECOND,
            clocks,
            clocks.wall.as_capture(),
        )
    }

    /// Ten seconds with a frame in every round. The closures give the errors of the host's clock and of
    /// the stamps, in milliseconds, by the second.
    fn run(host_ms: impl Fn(u64) -> i64, stamp_ms: impl Fn(u64) -> i64) -> Run {
        let off = |steady: Micros, error_ms: i64| {
            (EPOCH + steady).saturating_add_signed(SignedMicros::from_millis(error_ms))
        };
        let cluster = Estimate { offset: EPOCH.since_zero().signed(), transit: MILLISECOND };
        let clocks = |steady: Micros| ClockReading {
            steady: SteadyTime::ZERO + steady,
            wall: off(steady, host_ms(steady / SECOND)).as_wall(),
            has_stepped: false,
            cluster,
        };
        let (mut guard, mut deliveries) = (guard(clocks(Micros::ZERO)), Vec::new());
        for steady in rounds(10) {
            guard.handle_clocks(clocks(steady));
            let time = off(steady, stamp_ms(steady / SECOND));
            let frame = Frame { time, link_type: link_type::RAW, wire_len: 40, data: &SYN };
            guard.push_all([(frame, FrameNotes::default())].into_iter());
            guard.advance(clocks(steady).wall.as_capture());
            deliveries.extend(guard.poll_delivery());
            let watermark =
                deliveries.last().map_or(CaptureTime::ZERO, |delivery| delivery.batches.last().unwrap().to);
            assert!(watermark.abs_diff(EPOCH + steady) <= 500 * MILLISECOND, "at {steady:?}");
        }
        deliveries.push(guard.close());
        assert_eq!(deliveries.last().unwrap().counters.read(), 200);

        let mut run = Run::default();
        for delivery in deliveries {
            run.strays += delivery.strays.iter().map(Batch::packets).sum::<u64>();
            for batch in delivery.batches {
                run.sent += batch.packets();
                let [from_ms, to_ms] =
                    [batch.from, batch.to].map(|instant| instant.saturating_since(EPOCH).as_millis());
                match run.gaps_ms.last_mut() {
                    Some(gap) if batch.lossy && gap.1 == from_ms => gap.1 = to_ms,
                    _ if batch.lossy => run.gaps_ms.push((from_ms, to_ms)),
                    _ => {}
                }
            }
        }
        run
    }

    fn during(seconds: std::ops::Range<u64>, error_ms: i64) -> impl Fn(u64) -> i64 + Clone {
        move |second| if seconds.contains(&second) { error_ms } else { 0 }
    }

    #[test]
    fn a_true_clock_leaves_gaps_only_before_the_start_and_at_the_stop() {
        let run = run(|_| 0, |_| 0);
        assert_eq!(run, Run { sent: 200, strays: 0, gaps_ms: vec![(0, 0), (9750, 10_000)] });
    }

    #[test]
    fn a_clock_that_steps_away_and_back_costs_that_time_and_no_more() {
        for error_ms in [3_600_000, -3_600_000, 400, -400] {
            let run = run(during(3..6, error_ms), during(3..6, error_ms));
            assert_eq!(
                run,
                Run { sent: 140, strays: 60, gaps_ms: vec![(0, 0), (2750, 6500), (9750, 10_000)] }
            );
        }
    }

    #[test]
    fn a_clock_that_is_wrong_from_the_start_never_sets_the_watermark() {
        for error_ms in [3_600_000, -3_600_000] {
            let run = run(during(0..4, error_ms), during(0..4, error_ms));
            assert_eq!(run, Run { sent: 120, strays: 80, gaps_ms: vec![(0, 4500), (9750, 10_000)] });
        }
    }

    #[test]
    fn a_step_within_the_allowed_skew_is_a_short_gap_and_drops_nothing() {
        let run = run(during(3..10, -100), during(3..10, -100));
        assert_eq!(run, Run { sent: 200, strays: 0, gaps_ms: vec![(0, 0), (2750, 3500), (9750, 10_000)] });
    }

    #[test]
    fn frames_do_not_pile_up_behind_the_watermark_when_every_clock_is_set_back() {
        let at = |wall: WallTime| ClockReading {
            steady: SteadyTime::ZERO,
            wall,
            has_stepped: false,
            cluster: Estimate { offset: wall.since_zero().signed(), transit: Micros::ZERO },
        };
        let mut guard = guard(at(EPOCH.as_wall()));
        guard.advance(EPOCH);
        let time = EPOCH - 3600 * SECOND;
        guard.handle_clocks(at(time.as_wall()));
        let frame = Frame { time, link_type: link_type::RAW, wire_len: 40, data: &SYN };
        guard.push_all([(frame, FrameNotes::default())].into_iter());
        let Guarded { batches, strays, .. } = guard.close();
        assert_eq!([batches, strays].map(|all| all.iter().map(Batch::packets).sum::<u64>()), [0, 1]);
    }

    fn agreeing(steady_for: Micros, time: CaptureTime) -> ClockReading {
        let wall = time.as_wall();
        let steady = SteadyTime::ZERO + steady_for;
        let cluster = Estimate { offset: steady.offset_to(wall), transit: Micros::ZERO };
        ClockReading { steady, wall, has_stepped: false, cluster }
    }

    #[test]
    fn strays_are_delivered_although_the_watermark_stands_still() {
        let mut guard = guard(agreeing(Micros::ZERO, EPOCH));
        guard.advance(EPOCH);
        let mut delivered = 0;
        for round in 0..200 {
            let time = EPOCH - 3600 * SECOND + round * ROUND;
            guard.handle_clocks(agreeing(round * ROUND, time));
            guard.push(&Frame { time, link_type: link_type::RAW, wire_len: 40, data: &SYN }, false);
            guard.advance(time);
            if let Some(Guarded { strays, counters, .. }) = guard.poll_delivery() {
                delivered += strays.iter().map(Batch::packets).sum::<u64>();
                assert_eq!(counters.packets, delivered);
            }
            assert!(round < delivered + 12, "{delivered} of {round} were delivered");
        }
    }

    #[test]
    fn a_guard_that_starts_over_keeps_its_books_and_leaves_its_watermark_behind() {
        let syn = |time| Frame { time, link_type: link_type::RAW, wire_len: 40, data: &SYN };
        let wrong = EPOCH + 3600 * SECOND;
        let mut guard = guard(agreeing(Micros::ZERO, wrong));
        guard.push(&syn(wrong), false);
        let Guarded { batches, strays, .. } = guard.start_over(agreeing(Micros::ZERO, EPOCH));
        assert_eq!((batches.len(), strays.iter().map(Batch::packets).sum::<u64>()), (0, 1));
        guard.push(&syn(EPOCH), false);
        let Guarded { batches, counters, .. } = guard.close();
        assert_eq!((batches.iter().map(Batch::packets).sum::<u64>(), counters.packets), (1, 2));
        assert!(
            batches[0].from == CaptureTime::ZERO
                && batches.iter().all(|batch| batch.lossy && batch.to < wrong)
        );
    }

    #[test]
    fn frames_from_the_future_are_dropped_and_late_ones_counted_and_both_leave_a_gap() {
        let (ahead, late) = (run(|_| 0, during(3..4, 60_000)), run(|_| 0, during(3..4, -2000)));
        assert_eq!((ahead.sent, ahead.strays, ahead.gaps_ms[1]), (180, 20, (2750, 4000)));
        assert_eq!((late.sent, late.strays, late.gaps_ms[1]), (200, 0, (2750, 4000)));
    }
}
