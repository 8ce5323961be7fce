//! Keeps a live feed's watermark on the cluster's time when the clock that stamps its frames is wrong.

use std::num::NonZeroU16;

use crosstap_packet::Frame;
use crosstap_slice::{Batch, Feed, Grid, ParseCounters, Sharding};

use super::{CLOCK_JUMP_US, Reading};

/// What a live feed has produced since it was last asked.
pub struct Guarded {
    pub batches: Vec<Batch>,
    /// Batches on a wrong clock, which go to the spool and not to the cluster.
    pub strays: Vec<Batch>,
    /// Totals since the feed began.
    pub counters: ParseCounters,
}

/// A live feed. Call [`handle_clocks`](Self::handle_clocks) every few milliseconds, and after capturing
/// any frame that [`is_ahead`](Self::is_ahead), before pushing it.
pub struct ClockGuard {
    sharding: Sharding,
    step_us: u64,
    max_skew_us: u64,
    feed: Feed,
    /// Takes the frames whose times cannot be trusted. It is replaced at every delivery.
    strays: Feed,
    earlier_stray_counters: ParseCounters,
    clocks: Reading,
    /// How far the host's clock is from the cluster's, while that is too far.
    skew_us: Option<i64>,
    /// No frame from before this time is expected any more.
    watermark_us: u64,
    newest_us: u64,
}

impl ClockGuard {
    /// Nothing is known of the time before `began_us`.
    pub fn new(
        sharding: Sharding,
        step_us: u64,
        max_skew_us: u64,
        clocks: Reading,
        began_us: u64,
    ) -> ClockGuard {
        let mut guard = ClockGuard {
            feed: Feed::new(sharding.clone(), step_us),
            strays: Feed::new(sharding.clone(), step_us),
            sharding,
            step_us,
            max_skew_us,
            earlier_stray_counters: ParseCounters::default(),
            clocks,
            skew_us: None,
            watermark_us: 0,
            newest_us: 0,
        };
        // Frames that were captured before the guard started may have been stamped before the clock stepped.
        guard.declare_gap(if clocks.has_stepped { u64::MAX } else { began_us });
        guard.handle_clocks(clocks);
        guard
    }

    pub fn skew_us(&self) -> Option<i64> {
        self.skew_us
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
        self.skew_us =
            (!trusted_us.contains(&clocks.wall_us)).then(|| clocks.wall_us.wrapping_sub(cluster_us) as i64);
        if stepped || was_skewed || self.skew_us.is_some() {
            self.declare_gap(u64::MAX);
        }
        if self.skew_us.is_some() {
            self.move_watermark(clocks.cluster_us());
        }
    }

    /// Whether a frame with this stamp would come from the future.
    #[inline]
    pub fn is_ahead(&self, time_us: u64) -> bool {
        time_us > self.latest_us()
    }

    #[inline]
    pub fn push(&mut self, frame: &Frame, restamped: bool) {
        self.feed_for(frame.time_us).push(frame, restamped);
    }

    /// See [`Feed::push_merged`].
    pub fn push_merged(&mut self, frame: &Frame, restamped: bool, segment_len: NonZeroU16) {
        self.feed_for(frame.time_us).push_merged(frame, restamped, segment_len);
    }

    /// Where a frame with this timestamp goes, once any gap that it shows has been declared.
    #[inline]
    fn feed_for(&mut self, time_us: u64) -> &mut Feed {
        if self.skew_us.is_some() || self.is_ahead(time_us) {
            self.declare_gap(self.clocks.cluster_us());
            return &mut self.strays;
        }
        if time_us + self.max_skew_us < self.watermark_us {
            // The frame is counted, but the watermark has already passed its time, so the open step is marked
            // as a gap.
            self.feed.batcher.declare_gap(0);
        }
        self.newest_us = self.newest_us.max(time_us);
        &mut self.feed
    }

    /// Frames may be missing from the watermark up to `until_us`, or to the present if that is earlier.
    pub fn declare_gap(&mut self, until_us: u64) {
        self.feed.batcher.declare_gap(until_us.min(self.latest_us()));
    }

    /// The capture has shown every frame that it stamped before `time_us`.
    pub fn advance(&mut self, time_us: u64) {
        if self.skew_us.is_none() && !self.is_ahead(time_us) {
            self.move_watermark(time_us);
        }
    }

    /// Seals the open step, the rest of which nobody will capture.
    pub fn close(&mut self) -> Guarded {
        let end_us = self.newest_us.max(self.watermark_us);
        self.feed.batcher.declare_gap(end_us + 1);
        self.feed.batcher.advance(end_us + self.step_us);
        self.poll_delivery().unwrap_or_else(|| self.delivery(Vec::new()))
    }

    pub fn poll_delivery(&mut self) -> Option<Guarded> {
        let batches: Vec<_> = std::iter::from_fn(|| self.feed.batcher.poll_batch()).collect();
        (!batches.is_empty()).then(|| self.delivery(batches))
    }

    fn delivery(&mut self, batches: Vec<Batch>) -> Guarded {
        self.strays.batcher.finish();
        let strays = std::iter::from_fn(|| self.strays.batcher.poll_batch()).collect();
        let fresh = Feed::new(self.sharding.clone(), self.step_us);
        self.earlier_stray_counters.merge(std::mem::replace(&mut self.strays, fresh).counters());
        let mut counters = self.feed.counters().clone();
        counters.merge(&self.earlier_stray_counters);
        Guarded { batches, strays, counters }
    }

    fn move_watermark(&mut self, time_us: u64) {
        self.watermark_us = self.watermark_us.max(Grid::new(self.step_us).floor(time_us));
        self.feed.batcher.advance(time_us);
    }

    #[inline]
    fn latest_us(&self) -> u64 {
        self.clocks.latest_us(self.max_skew_us)
    }
}

#[cfg(test)]
mod tests {
    use crosstap_packet::link_type;

    use super::*;
    use crate::clock::Estimate;
    use crosstap_timing::{MILLISECOND, SECOND, SteadyTime};

    const EPOCH_US: u64 = 1_800_000_000 * SECOND;
    const ROUND_US: u64 = 50 * MILLISECOND;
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

    fn guard(clocks: Reading) -> ClockGuard {
        ClockGuard::new(Sharding::new([0; 16], 4), 250_000, 250_000, clocks, clocks.wall_us)
    }

    /// Ten seconds with a frame in every round. The closures give the errors of the host's clock and of
    /// the stamps, in milliseconds, by the second.
    fn run(host_ms: impl Fn(u64) -> i64, stamp_ms: impl Fn(u64) -> i64) -> Run {
        let off =
            |steady_us: u64, error_ms: i64| (EPOCH_US + steady_us).saturating_add_signed(error_ms * 1000);
        let cluster = Estimate { offset_us: EPOCH_US as i64, transit_us: 1000 };
        let clocks = |steady_us| Reading {
            steady: SteadyTime::from_micros(steady_us),
            wall_us: off(steady_us, host_ms(steady_us / SECOND)),
            has_stepped: false,
            cluster,
        };
        let (mut guard, mut deliveries) = (guard(clocks(0)), Vec::new());
        for steady_us in (0..10 * SECOND).step_by(ROUND_US as usize) {
            guard.handle_clocks(clocks(steady_us));
            let time_us = off(steady_us, stamp_ms(steady_us / SECOND));
            guard.push(&Frame { time_us, link_type: link_type::RAW, wire_len: 40, data: &SYN }, false);
            guard.advance(clocks(steady_us).wall_us);
            deliveries.extend(guard.poll_delivery());
            let watermark_us = deliveries.last().map_or(0, |delivery| delivery.batches.last().unwrap().to_us);
            assert!(watermark_us.abs_diff(EPOCH_US + steady_us) <= 500 * MILLISECOND, "at {steady_us} us");
        }
        deliveries.push(guard.close());
        assert_eq!(deliveries.last().unwrap().counters.read(), 200);

        let mut run = Run::default();
        for delivery in deliveries {
            run.strays += delivery.strays.iter().map(Batch::packets).sum::<u64>();
            for batch in delivery.batches {
                run.sent += batch.packets();
                let [from_ms, to_ms] =
                    [batch.from_us, batch.to_us].map(|us| us.saturating_sub(EPOCH_US) / 1000);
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
        let at = |wall_us: u64| Reading {
            steady: SteadyTime::ZERO,
            wall_us,
            has_stepped: false,
            cluster: Estimate { offset_us: wall_us as i64, transit_us: 0 },
        };
        let mut guard = guard(at(EPOCH_US));
        guard.advance(EPOCH_US);
        let time_us = EPOCH_US - 3600 * SECOND;
        guard.handle_clocks(at(time_us));
        guard.push(&Frame { time_us, link_type: link_type::RAW, wire_len: 40, data: &SYN }, false);
        let Guarded { batches, strays, .. } = guard.close();
        assert_eq!([batches, strays].map(|all| all.iter().map(Batch::packets).sum::<u64>()), [0, 1]);
    }

    #[test]
    fn frames_from_the_future_are_dropped_and_late_ones_counted_and_both_leave_a_gap() {
        let (ahead, late) = (run(|_| 0, during(3..4, 60_000)), run(|_| 0, during(3..4, -2000)));
        assert_eq!((ahead.sent, ahead.strays, ahead.gaps_ms[1]), (180, 20, (2750, 4000)));
        assert_eq!((late.sent, late.strays, late.gaps_ms[1]), (200, 0, (2750, 4000)));
    }
}
