//! Which batches a gap marks, and when they leave.

use crosstap_feed::{LiveFeed, LiveSettings, Loss};
use crosstap_protocol::clock::{ClockReading, Estimate};
use crosstap_slice::StepRoom;
use crosstap_timing::{SECOND, SignedMicros, SteadyTime};

use super::*;

fn instant(micros: u64) -> CaptureTime {
    CaptureTime::from_micros(micros)
}

fn feed() -> FeedBuilder {
    FeedBuilder::new(Sharding::new([0; 16], 4), Micros::from_micros(100))
}

fn frame(micros: u64, data: &[u8]) -> Frame<'_> {
    Frame { time: instant(micros), link_type: link_type::ETHERNET, wire_len: 54, data }
}

fn push(feed: &mut FeedBuilder, micros: u64, port: u8) {
    feed.handle_round(Round::single(&frame(micros, &segment(ROUTER, port)), false));
}

fn outline(batches: &[Batch]) -> Vec<(u64, u64, bool, u64)> {
    let outline =
        |batch: &Batch| (batch.from.as_micros(), batch.to.as_micros(), batch.lossy, batch.packets());
    batches.iter().map(outline).collect()
}

#[test]
fn a_gap_marks_only_the_steps_that_it_touches() {
    let mut feed = feed();
    push(&mut feed, 50, 1);
    feed.handle_round(Round::losing(Loss::Before(instant(230))));
    feed.handle_round(Round::losing(Loss::During(instant(420)..instant(480))));
    push(&mut feed, 710, 1);
    let (lossy, whole) = (|from, to| (from, to, true, 0), |from, to| (from, to, false, 0));
    assert_eq!(
        outline(&feed.finish()),
        [
            (0, 100, true, 1),
            lossy(100, 300),
            whole(300, 400),
            lossy(400, 500),
            whole(500, 700),
            (700, 711, false, 1)
        ]
    );
}

#[test]
fn a_gap_after_the_last_packet_is_reported() {
    let mut feed = feed();
    push(&mut feed, 50, 1);
    feed.handle_round(Round::losing(Loss::Before(instant(230))));
    assert_eq!(outline(&feed.finish()), [(0, 100, true, 1), (100, 300, true, 0)]);
}

#[test]
fn a_late_loss_marks_the_batch_that_is_being_written() {
    let mut feed = feed();
    (0..40).for_each(|port| push(&mut feed, 50, port));
    push(&mut feed, 150, 1);
    assert_eq!(feed.poll_batch_within(1), None);
    feed.handle_round(Round::losing(Loss::During(instant(60)..instant(70))));
    assert_eq!(outline(&feed.finish()), [(0, 100, true, 40), (100, 151, false, 1)]);
}

#[test]
fn a_batch_waits_until_the_capture_vouches_for_its_end_and_a_later_loss_goes_with_the_next() {
    let mut feed = feed();
    let mut poll = |reached: u64, loss| {
        let vouched = Some(instant(reached - 150));
        feed.handle_round(Round { loss, vouched, ..Round::reaching(instant(reached)) });
        Vec::from_iter(std::iter::from_fn(|| feed.poll_batch()))
    };
    assert_eq!([poll(200, None), poll(349, None)], [[], []]);
    assert_eq!(outline(&poll(350, None)), [(0, 200, false, 0)]);
    assert_eq!(
        outline(&poll(400, Some(Loss::Before(instant(400))))),
        [(200, 300, true, 0), (300, 400, true, 0)]
    );
    let next = poll(650, Some(Loss::During(instant(20)..instant(30))));
    assert!(next.is_empty() && poll(750, None)[0].earlier_gap == Some(instant(20)..instant(30)));
}

fn live(room: StepRoom) -> LiveFeed {
    let (wall, cluster) = (
        instant(9_000_000).as_wall(),
        Estimate { offset: SignedMicros::from_secs(9), transit: Micros::ZERO },
    );
    let clocks = ClockReading { steady: SteadyTime::ZERO, wall, has_stepped: false, cluster };
    let settings = LiveSettings { room, ..LiveSettings::new(Sharding::new([0; 16], 4), 2 * SECOND, STEP) };
    LiveFeed::new(settings, clocks, CaptureTime::ZERO)
}

#[test]
fn a_live_feed_that_closes_loses_what_its_capture_has_not_vouched_for() {
    let mut live = live(StepRoom::DEFAULT);
    for seconds in [2, 4, 6] {
        live.handle_round(Round {
            vouched: Some(instant(4_500_000)),
            ..Round::reaching(CaptureTime::from_secs(seconds))
        });
    }
    assert_eq!(
        Vec::from_iter(live.close().batches.iter().map(|batch| batch.lossy)),
        [true, false, true, true]
    );
}

#[test]
fn parts_of_a_step_that_are_shed_leave_a_gap() {
    for (room_bytes, is_shed) in [(0, true), (u64::MAX, false)] {
        let mut live = live(StepRoom { enough_bytes: 1, ..StepRoom::DEFAULT });
        for number in 0..200 {
            live.handle_round(Round::single(&frame(2_000_000 + 10_000 * number, &segment(ROUTER, 1)), false));
        }
        assert_eq!(!live.poll_output(room_bytes).unwrap().strays.is_empty(), is_shed);
        live.handle_round(Round::reaching(instant(4_000_000)));
        assert_eq!(live.poll_output(u64::MAX).unwrap().batches[0].lossy, is_shed);
    }
}

#[test]
fn a_feed_is_lossy_where_it_was_dark_and_where_a_frame_was_truncated() {
    let mut feed = FeedBuilder::new(Sharding::new([0; 16], 4), SECOND);
    for tick in (1000..1500).chain(2250..2600u64) {
        let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
        let tcp = [4, tick as u8, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0];
        let data = &[ip, tcp].concat()[..if tick == 2450 { 30 } else { 40 }];
        feed.handle_round(Round::single(
            &Frame {
                time: CaptureTime::from_millis(10 * tick),
                link_type: link_type::RAW,
                wire_len: 40,
                data,
            },
            false,
        ));
    }
    let seconds =
        outline(&feed.finish()).into_iter().map(|(from_us, _, lossy, n)| (from_us / 1_000_000, lossy, n));
    let (whole, lossy) = (|second| (second, false, 100), |second, packets| (second, true, packets));
    let expected =
        [whole(13), lossy(14, 100), lossy(15, 0), lossy(22, 50), whole(23), lossy(24, 99), whole(25)];
    assert_eq!(seconds.skip(4).collect::<Vec<_>>(), expected);
}

/// A tunnel that has ended looks like one that brought the mirror and has failed.
#[test]
fn a_busy_tunnel_that_ends_for_good_keeps_its_tap_dark_until_it_is_forgotten() {
    let mut feed = FeedBuilder::new(Sharding::new([0; 16], 4), SECOND);
    name_ends();
    let (tunnelled_ms, plain_ms) = (10_000..15_000u64, 15_000..3_600_000);
    for ms in tunnelled_ms.clone().step_by(10).chain(plain_ms.clone().step_by(1000)) {
        let outer = [0x45, 0, 0, 60, 0, 0, 0, 0, 64, 4, 0, 0, 192, 0, 2, 1, 192, 0, 2, 2];
        let ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 1, 10, 0, 0, 2];
        let tcp = [4, ms as u8, 0, 80, 0, 0, 0, 1, 0, 0, 0, 0, 0x50, 2, 1, 0, 0, 0, 0, 0];
        let data = &[outer, ip, tcp].concat()[if tunnelled_ms.contains(&ms) { 0 } else { outer.len() }..];
        let (time, wire_len) = (CaptureTime::from_millis(ms), data.len() as u32);
        feed.handle_round(Round::single(&Frame { time, link_type: link_type::RAW, wire_len, data }, false));
    }
    assert_eq!(feed.counters().skipped.total(), 0);
    let end = CaptureTime::from_millis(plain_ms.end);
    assert!(advance(&mut feed, end));
    feed.forget_dark_sources(end);
    assert!(!advance(&mut feed, end), "the tap is still dark");
}
