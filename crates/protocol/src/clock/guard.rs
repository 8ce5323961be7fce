//! Keeps a live feed's watermark on the cluster's time when the clock that stamps its frames is wrong.

use std::num::NonZeroU16;
use std::ops::Range;

use crosstap_packet::Frame;
use crosstap_slice::{Batch, Feed, Grid, ParseCounters, ParsedAhead, Sharding, StepRoom};

use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SignedMicros, SteadyTime};

use super::{CLOCK_JUMP_US, Reading};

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
    step_us: Micros,
    room: StepRoom,
    sealing_threads: usize,
    max_skew_us: Micros,
    feed: Feed,
    /// Takes the frames whose times cannot be trusted. It is replaced at every delivery.
    strays: Feed,
    /// Those of the feeds that have been replaced.
    earlier_counters: ParseCounters,
    delivered_at: SteadyTime,
    clocks: Reading,
    /// How far the host's clock is from the cluster's, while that is too far.
    skew_us: Option<SignedMicros>,
    /// No frame from before this time is expected any more.
    watermark_us: CaptureTime,
    /// The same, not rounded down to the grid.
    reached_us: CaptureTime,
    newest_us: CaptureTime,
    is_dark: bool,
}

impl ClockGuard {
    /// Nothing is known of the time before `began_us`.
    pub fn new(
        sharding: Sharding,
        step_us: Micros,
        max_skew_us: Micros,
        clocks: Reading,
        began_us: CaptureTime,
    ) -> ClockGuard {
        let mut guard = ClockGuard {
            feed: Feed::new(sharding.clone(), step_us),
            strays: Feed::new(sharding.clone(), step_us),
            sharding,
            step_us,
            room: StepRoom::DEFAULT,
            sealing_threads: 0,
            max_skew_us,
            earlier_counters: ParseCounters::default(),
            delivered_at: clocks.steady,
            clocks,
            skew_us: None,
            watermark_us: CaptureTime::ZERO,
            reached_us: CaptureTime::ZERO,
            newest_us: CaptureTime::ZERO,
            is_dark: false,
        };
        // Frames that were captured before the guard started may have been stamped before the clock stepped.
        guard.declare_gap(if clocks.has_stepped { CaptureTime::MAX } else { began_us });
        guard.handle_clocks(clocks);
        guard
    }

    /// Says that the capture leaves out what its own host sends, so that any frame shows the mirror to work.
    pub fn trust_all_frames(&mut self) {
        self.feed.may_have_hosts_frames = false;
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

    pub fn skew_us(&self) -> Option<SignedMicros> {
        self.skew_us
    }

    /// How far the capture has come, by a clock that is trusted.
    pub fn reached_us(&self) -> CaptureTime {
        self.reached_us
    }

    /// Whether the tap was busy, and has shown no frame for seconds.
    pub fn is_dark(&self) -> bool {
        self.is_dark
    }

    /// See [`Feed::set_was_busy`].
    pub fn set_was_busy(&mut self, was_busy: bool) {
        self.feed.set_was_busy(was_busy);
    }

    /// See [`Feed::is_busy`].
    pub fn is_busy(&mut self) -> bool {
        self.feed.is_busy()
    }

    /// See [`Feed::first_frame_us`].
    pub fn first_frame_us(&self) -> Option<CaptureTime> {
        self.feed.first_frame_us()
    }

    /// See [`Feed::last_frame_us`].
    pub fn last_frame_us(&self) -> CaptureTime {
        self.feed.last_frame_us()
    }

    pub fn handle_clocks(&mut self, clocks: Reading) {
        let expected_us = self.clocks.wall_us + (clocks.steady - self.clocks.steady);
        let (stepped, was_skewed) =
            (clocks.wall_us.abs_diff(expected_us) > CLOCK_JUMP_US, self.skew_us.is_some());
        self.clocks = clocks;
        // If the cluster's clock has been set back, frames would pile up in one step until it reached the watermark.
        let allowance_us = clocks.latest_us(self.max_skew_us) - clocks.cluster_us() + self.step_us;
        let cluster_us = clocks.cluster_us().max(self.watermark_us.saturating_sub(allowance_us));
        let trusted_us = cluster_us.saturating_sub(self.max_skew_us)..=self.latest_us();
        let stamp_us = clocks.wall_us.as_capture();
        self.skew_us = (!trusted_us.contains(&stamp_us)).then(|| stamp_us.signed_since(cluster_us));
        if stepped || was_skewed || self.skew_us.is_some() {
            self.declare_gap(CaptureTime::MAX);
        }
        if self.skew_us.is_some() {
            self.move_watermark(clocks.cluster_us());
            self.feed.flush();
            self.feed.batcher.advance(clocks.cluster_us());
        }
    }

    /// Whether a frame with this stamp would come from the future.
    #[inline]
    pub fn is_ahead(&self, time_us: CaptureTime) -> bool {
        time_us > self.latest_us()
    }

    #[inline]
    pub fn push(&mut self, frame: &Frame, restamped: bool) {
        self.feed_for(frame.time_us).push(frame, restamped);
    }

    fn push_merged(&mut self, frame: &Frame, restamped: bool, segment_len: NonZeroU16) {
        self.feed_for(frame.time_us).push_merged(frame, restamped, segment_len);
    }

    /// Takes frames, each with whether it is restamped, and the length of its segments if it is merged.
    #[inline]
    pub fn push_all<'f>(&mut self, mut frames: impl Iterator<Item = (Frame<'f>, bool, Option<NonZeroU16>)>) {
        loop {
            let (trusted_us, mut newest_us, mut other) = (self.trusted_us(), self.newest_us, None);
            self.feed.push_all(frames.by_ref().map_while(|(frame, restamped, segment_len)| {
                if restamped || segment_len.is_some() || !trusted_us.contains(&frame.time_us) {
                    other = Some((frame, restamped, segment_len));
                    return None;
                }
                newest_us = newest_us.max(frame.time_us);
                Some(frame)
            }));
            self.newest_us = newest_us;
            match other {
                Some((frame, restamped, Some(len))) => self.push_merged(&frame, restamped, len),
                Some((frame, restamped, None)) => self.push(&frame, restamped),
                None => return,
            }
        }
    }

    /// Like `push_all(frames(0..count))`, for frames that have been `parsed`, apart from restamped and merged ones.
    pub fn push_parsed<'f, I: Iterator<Item = (Frame<'f>, bool, Option<NonZeroU16>)>>(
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
            let (trusted_us, (first_us, last_us)) = (self.trusted_us(), stretch.span_us.clone().into_inner());
            next = stretch.frames.start;
            if trusted_us.contains(&first_us)
                && trusted_us.contains(&last_us)
                && self.feed.push_stretch(parsed, stretch)
            {
                (self.newest_us, next) = (self.newest_us.max(last_us), stretch.frames.end);
            }
        }
        self.push_all(frames(next..count));
    }

    /// The timestamps that show no gap.
    fn trusted_us(&self) -> Range<CaptureTime> {
        let end_us = if self.skew_us.is_some() {
            CaptureTime::ZERO
        } else {
            self.latest_us().saturating_add(MICROSECOND)
        };
        self.watermark_us.saturating_sub(self.max_skew_us)..end_us
    }

    /// Where a frame with this timestamp goes, once any gap that it shows has been declared.
    #[inline]
    fn feed_for(&mut self, time_us: CaptureTime) -> &mut Feed {
        if self.skew_us.is_some() || self.is_ahead(time_us) {
            self.declare_gap(self.clocks.cluster_us());
            return &mut self.strays;
        }
        if time_us + self.max_skew_us < self.watermark_us {
            // The frame is counted, but the watermark has already passed its time, so the open step is marked
            // as a gap.
            self.feed.batcher.declare_gap(CaptureTime::ZERO);
        }
        self.newest_us = self.newest_us.max(time_us);
        &mut self.feed
    }

    /// Frames may be missing from the watermark up to `until_us`, or to the present if that is earlier.
    pub fn declare_gap(&mut self, until_us: CaptureTime) {
        self.feed.batcher.declare_gap(until_us.min(self.latest_us()));
    }

    /// The capture has reported a loss late, which may lie in any batch that has yet to be delivered.
    pub fn handle_late_loss(&mut self) {
        self.feed.batcher.doubt_uncollected();
    }

    /// The capture has shown every frame that it stamped before `time_us`.
    pub fn advance(&mut self, time_us: CaptureTime) {
        if self.skew_us.is_none() && !self.is_ahead(time_us) {
            self.move_watermark(time_us);
            self.is_dark = self.feed.advance(time_us);
        }
    }

    /// Seals the open step, the rest of which nobody will capture.
    pub fn close(&mut self) -> Guarded {
        let end_us = self.newest_us.max(self.watermark_us);
        self.feed.flush();
        self.feed.batcher.declare_gap(end_us + MICROSECOND);
        self.feed.batcher.advance(end_us + self.step_us);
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
    pub fn start_over(&mut self, clocks: Reading) -> Guarded {
        let Guarded { batches, mut strays, counters } = self.close();
        strays.extend(batches);
        let (room, may_have_hosts_frames) = (self.room, self.feed.may_have_hosts_frames);
        let sealing_threads = self.sealing_threads;
        *self =
            ClockGuard::new(self.sharding.clone(), self.step_us, self.max_skew_us, clocks, CaptureTime::MAX);
        self.set_room(room);
        self.set_sealing_threads(sealing_threads);
        self.feed.may_have_hosts_frames = may_have_hosts_frames;
        self.earlier_counters = counters.clone();
        Guarded { batches: Vec::new(), strays, counters }
    }

    /// A large batch takes several calls. Strays come even while no batch does, as after all clocks were set back.
    pub fn poll_delivery(&mut self) -> Option<Guarded> {
        let batches: Vec<_> =
            std::iter::from_fn(|| self.feed.batcher.poll_batch_within(ROUND_ITEMS)).collect();
        let has_old_strays =
            self.strays.counters().read() > 0 && self.clocks.steady > self.delivered_at + 2 * self.step_us;
        (!batches.is_empty() || has_old_strays).then(|| self.delivery(batches))
    }

    fn delivery(&mut self, batches: Vec<Batch>) -> Guarded {
        self.strays.flush();
        self.strays.batcher.finish();
        let strays = std::iter::from_fn(|| self.strays.batcher.poll_batch()).collect();
        let mut fresh = Feed::new(self.sharding.clone(), self.step_us);
        fresh.batcher.set_room(self.room);
        self.delivered_at = self.clocks.steady;
        self.earlier_counters.merge(std::mem::replace(&mut self.strays, fresh).counters());
        let mut counters = self.feed.counters().clone();
        counters.merge(&self.earlier_counters);
        Guarded { batches, strays, counters }
    }

    fn move_watermark(&mut self, time_us: CaptureTime) {
        self.reached_us = self.reached_us.max(time_us);
        self.watermark_us = self.watermark_us.max(Grid::new(self.step_us).floor(time_us));
    }

    #[inline]
    pub fn latest_us(&self) -> CaptureTime {
        self.clocks.latest_us(self.max_skew_us)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_packet::link_type;

    use super::*;
    use crate::clock::Estimate;
    use crosstap_timing::{MILLISECOND, SECOND, WallTime};

    const EPOCH_US: CaptureTime = CaptureTime::from_secs(1_800_000_000);
    const ROUND_US: Micros = Micros::from_millis(50);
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
        (0..seconds * SECOND / ROUND_US).map(|round| round * ROUND_US)
    }

    fn guard(clocks: Reading) -> ClockGuard {
        ClockGuard::new(
            Sharding::new([0; 16], 4),
            250 * MILLISECOND,
            250 * MILLISECOND,
            clocks,
            clocks.wall_us.as_capture(),
        )
    }

    /// Ten seconds with a frame in every round. The closures give the errors of the host's clock and of
    /// the stamps, in milliseconds, by the second.
    fn run(host_ms: impl Fn(u64) -> i64, stamp_ms: impl Fn(u64) -> i64) -> Run {
        let off = |steady_us: Micros, error_ms: i64| {
            (EPOCH_US + steady_us).saturating_add_signed(SignedMicros::from_millis(error_ms))
        };
        let cluster = Estimate { offset_us: EPOCH_US.since_zero().signed(), transit_us: MILLISECOND };
        let clocks = |steady_us: Micros| Reading {
            steady: SteadyTime::ZERO + steady_us,
            wall_us: off(steady_us, host_ms(steady_us / SECOND)).as_wall(),
            has_stepped: false,
            cluster,
        };
        let (mut guard, mut deliveries) = (guard(clocks(Micros::ZERO)), Vec::new());
        for steady_us in rounds(10) {
            guard.handle_clocks(clocks(steady_us));
            let time_us = off(steady_us, stamp_ms(steady_us / SECOND));
            let frame = Frame { time_us, link_type: link_type::RAW, wire_len: 40, data: &SYN };
            guard.push_all([(frame, false, None)].into_iter());
            guard.advance(clocks(steady_us).wall_us.as_capture());
            deliveries.extend(guard.poll_delivery());
            let watermark_us = deliveries
                .last()
                .map_or(CaptureTime::ZERO, |delivery| delivery.batches.last().unwrap().to_us);
            assert!(watermark_us.abs_diff(EPOCH_US + steady_us) <= 500 * MILLISECOND, "at {steady_us:?}");
        }
        deliveries.push(guard.close());
        assert_eq!(deliveries.last().unwrap().counters.read(), 200);

        let mut run = Run::default();
        for delivery in deliveries {
            run.strays += delivery.strays.iter().map(Batch::packets).sum::<u64>();
            for batch in delivery.batches {
                run.sent += batch.packets();
                let [from_ms, to_ms] =
                    [batch.from_us, batch.to_us].map(|us| us.saturating_since(EPOCH_US).as_millis());
                match run.gaps_ms.last_mut() {
                    Some(gap) if batch.lossy && gap.1 == from_ms => gap.1 = to_ms,
                    _ if batch.lossy => run.gaps_ms.push((from_ms, to_ms)),
                    _ => {}
                }
            }
        }
        run
    }

    #[test]
    fn lldp_shows_that_a_mirror_works_only_if_it_cannot_be_the_hosts_own() {
        let cluster = Estimate { offset_us: EPOCH_US.since_zero().signed(), transit_us: MILLISECOND };
        let clocks = |us: Micros| Reading {
            steady: SteadyTime::ZERO + us,
            wall_us: EPOCH_US.as_wall() + us,
            has_stepped: false,
            cluster,
        };
        let lldp = [&[2; 12][..], &[0x88, 0xcc], &[0; 26]].concat();
        for trusts in [false, true] {
            let mut guard = guard(clocks(Micros::ZERO));
            trusts.then(|| guard.trust_all_frames());
            for (port, us) in (0..).zip(rounds(12)) {
                let mut syn = SYN;
                syn[21] = port;
                let (link_type, data) = if us < 6 * SECOND {
                    (link_type::RAW, &syn[..])
                } else {
                    (link_type::ETHERNET, &lldp[..])
                };
                guard.handle_clocks(clocks(us));
                if us < 6 * SECOND || us % SECOND == Micros::ZERO {
                    guard.push(&Frame { time_us: EPOCH_US + us, link_type, wire_len: 40, data }, false);
                }
                guard.advance(EPOCH_US + us);
            }
            assert_eq!(guard.is_dark(), !trusts);
        }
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
        let at = |wall_us: WallTime| Reading {
            steady: SteadyTime::ZERO,
            wall_us,
            has_stepped: false,
            cluster: Estimate { offset_us: wall_us.since_zero().signed(), transit_us: Micros::ZERO },
        };
        let mut guard = guard(at(EPOCH_US.as_wall()));
        guard.advance(EPOCH_US);
        let time_us = EPOCH_US - 3600 * SECOND;
        guard.handle_clocks(at(time_us.as_wall()));
        let frame = Frame { time_us, link_type: link_type::RAW, wire_len: 40, data: &SYN };
        guard.push_all([(frame, false, None)].into_iter());
        let Guarded { batches, strays, .. } = guard.close();
        assert_eq!([batches, strays].map(|all| all.iter().map(Batch::packets).sum::<u64>()), [0, 1]);
    }

    fn agreeing(steady_us: Micros, time_us: CaptureTime) -> Reading {
        let wall_us = time_us.as_wall();
        let steady = SteadyTime::ZERO + steady_us;
        let cluster = Estimate { offset_us: steady.offset_to(wall_us), transit_us: Micros::ZERO };
        Reading { steady, wall_us, has_stepped: false, cluster }
    }

    #[test]
    fn strays_are_delivered_although_the_watermark_stands_still() {
        let mut guard = guard(agreeing(Micros::ZERO, EPOCH_US));
        guard.advance(EPOCH_US);
        let mut delivered = 0;
        for round in 0..200 {
            let time_us = EPOCH_US - 3600 * SECOND + round * ROUND_US;
            guard.handle_clocks(agreeing(round * ROUND_US, time_us));
            guard.push(&Frame { time_us, link_type: link_type::RAW, wire_len: 40, data: &SYN }, false);
            guard.advance(time_us);
            if let Some(Guarded { strays, counters, .. }) = guard.poll_delivery() {
                delivered += strays.iter().map(Batch::packets).sum::<u64>();
                assert_eq!(counters.packets, delivered);
            }
            assert!(round < delivered + 12, "{delivered} of {round} were delivered");
        }
    }

    #[test]
    fn a_guard_that_starts_over_keeps_its_books_and_leaves_its_watermark_behind() {
        let syn = |time_us| Frame { time_us, link_type: link_type::RAW, wire_len: 40, data: &SYN };
        let wrong_us = EPOCH_US + 3600 * SECOND;
        let mut guard = guard(agreeing(Micros::ZERO, wrong_us));
        guard.push(&syn(wrong_us), false);
        let Guarded { batches, strays, .. } = guard.start_over(agreeing(Micros::ZERO, EPOCH_US));
        assert_eq!((batches.len(), strays.iter().map(Batch::packets).sum::<u64>()), (0, 1));
        guard.push(&syn(EPOCH_US), false);
        let Guarded { batches, counters, .. } = guard.close();
        assert_eq!((batches.iter().map(Batch::packets).sum::<u64>(), counters.packets), (1, 2));
        assert!(
            batches[0].from_us == CaptureTime::ZERO
                && batches.iter().all(|batch| batch.lossy && batch.to_us < wrong_us)
        );
    }

    #[test]
    fn frames_from_the_future_are_dropped_and_late_ones_counted_and_both_leave_a_gap() {
        let (ahead, late) = (run(|_| 0, during(3..4, 60_000)), run(|_| 0, during(3..4, -2000)));
        assert_eq!((ahead.sent, ahead.strays, ahead.gaps_ms[1]), (180, 20, (2750, 4000)));
        assert_eq!((late.sent, late.strays, late.gaps_ms[1]), (200, 0, (2750, 4000)));
    }
}
