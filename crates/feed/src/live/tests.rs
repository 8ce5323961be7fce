use crosstap_packet::link_type;

use super::*;
use crosstap_protocol::clock::Estimate;
use crosstap_timing::{MILLISECOND, SECOND, SignedMicros, WallTime};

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

fn feed(clocks: ClockReading) -> LiveFeed {
    let settings = LiveSettings::new(Sharding::new([0; 16], 4), 250 * MILLISECOND, 250 * MILLISECOND);
    LiveFeed::new(settings, clocks, clocks.wall.as_capture())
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
    let (mut feed, mut deliveries) = (feed(clocks(Micros::ZERO)), Vec::new());
    for steady in rounds(10) {
        feed.handle_clocks(clocks(steady));
        let time = off(steady, stamp_ms(steady / SECOND));
        let frame = Frame { time, link_type: link_type::RAW, wire_len: 40, data: &SYN };
        feed.handle_round(Round::single(&frame, false));
        feed.handle_round(Round::reaching(clocks(steady).wall.as_capture()));
        deliveries.extend(feed.poll_output(u64::MAX));
        let watermark =
            deliveries.last().map_or(CaptureTime::ZERO, |delivery| delivery.batches.last().unwrap().to);
        assert!(watermark.abs_diff(EPOCH + steady) <= 500 * MILLISECOND, "at {steady:?}");
    }
    deliveries.push(feed.close());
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
        assert_eq!(run, Run { sent: 140, strays: 60, gaps_ms: vec![(0, 0), (2750, 6500), (9750, 10_000)] });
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
    let mut feed = feed(at(EPOCH.as_wall()));
    feed.handle_round(Round::reaching(EPOCH));
    let time = EPOCH - 3600 * SECOND;
    feed.handle_clocks(at(time.as_wall()));
    let frame = Frame { time, link_type: link_type::RAW, wire_len: 40, data: &SYN };
    feed.handle_round(Round::single(&frame, false));
    let LiveOutput { batches, strays, .. } = feed.close();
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
    let mut feed = feed(agreeing(Micros::ZERO, EPOCH));
    feed.handle_round(Round::reaching(EPOCH));
    let mut delivered = 0;
    for round in 0..200 {
        let time = EPOCH - 3600 * SECOND + round * ROUND;
        feed.handle_clocks(agreeing(round * ROUND, time));
        feed.handle_round(Round::single(
            &Frame { time, link_type: link_type::RAW, wire_len: 40, data: &SYN },
            false,
        ));
        feed.handle_round(Round::reaching(time));
        if let Some(LiveOutput { strays, counters, .. }) = feed.poll_output(u64::MAX) {
            delivered += strays.iter().map(Batch::packets).sum::<u64>();
            assert_eq!(counters.packets, delivered);
        }
        assert!(round < delivered + 12, "{delivered} of {round} were delivered");
    }
}

#[test]
fn a_feed_that_starts_over_keeps_its_books_and_leaves_its_watermark_behind() {
    let syn = |time| Frame { time, link_type: link_type::RAW, wire_len: 40, data: &SYN };
    let wrong = EPOCH + 3600 * SECOND;
    let mut feed = feed(agreeing(Micros::ZERO, wrong));
    feed.handle_round(Round::single(&syn(wrong), false));
    let LiveOutput { batches, strays, .. } = feed.start_over(agreeing(Micros::ZERO, EPOCH));
    assert_eq!((batches.len(), strays.iter().map(Batch::packets).sum::<u64>()), (0, 1));
    feed.handle_round(Round::single(&syn(EPOCH), false));
    let LiveOutput { batches, counters, .. } = feed.close();
    assert_eq!((batches.iter().map(Batch::packets).sum::<u64>(), counters.packets), (1, 2));
    assert!(
        batches[0].from == CaptureTime::ZERO && batches.iter().all(|batch| batch.lossy && batch.to < wrong)
    );
}

#[test]
fn frames_from_the_future_are_dropped_and_late_ones_counted_and_both_leave_a_gap() {
    let (ahead, late) = (run(|_| 0, during(3..4, 60_000)), run(|_| 0, during(3..4, -2000)));
    assert_eq!((ahead.sent, ahead.strays, ahead.gaps_ms[1]), (180, 20, (2750, 4000)));
    assert_eq!((late.sent, late.strays, late.gaps_ms[1]), (200, 0, (2750, 4000)));
}
