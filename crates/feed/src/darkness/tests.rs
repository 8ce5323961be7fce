use crosstap_packet::{Flags, FlowKey, Packet, Parsed, Segment};
use crosstap_timing::MILLISECOND;

use super::*;

/// A tap, with times in milliseconds.
struct Tap {
    darkness: Darkness,
    activity: Activity,
    dark_ms: Vec<(u64, u64)>,
}

const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);

fn ms(time: CaptureTime) -> u64 {
    (time - START) / MILLISECOND
}

impl Tap {
    /// A packet every 10 ms up to 5,000, of each of the connections in turn.
    fn after_traffic_of(connections: u16) -> Tap {
        let mut tap = Tap { darkness: Darkness::new(), activity: Activity::default(), dark_ms: Vec::new() };
        tap.traffic(0..5001, connections);
        tap
    }

    fn traffic(&mut self, span_ms: Range<u64>, connections: u16) {
        let ports = (0..connections).cycle();
        span_ms.step_by(10).zip(ports).for_each(|(ms, port)| self.frame(ms, Some((port, Flags::ACK))));
    }

    fn frame(&mut self, time_ms: u64, tcp: Option<(u16, Flags)>) {
        let time = START + time_ms * MILLISECOND;
        let dark = self.darkness.handle_frame(time, tcp.is_some(), || &self.activity);
        if let Some((port, flags)) = tcp {
            let key = FlowKey::of(([10, 0, 0, 1], port).into(), ([10, 0, 0, 2], 80).into()).unwrap().0;
            let packet = Packet { key, segment: Segment { flags, ..Segment::default() } };
            self.activity.handle_packet(&Parsed::from(&packet), time);
        }
        self.note(dark);
        self.at(time_ms);
    }

    fn note(&mut self, dark: Option<Range<CaptureTime>>) {
        let Some((from, to)) = dark.map(|dark| (ms(dark.start), ms(dark.end))) else { return };
        match self.dark_ms.last_mut().filter(|last| from <= last.1) {
            Some(last) => last.1 = to,
            None => self.dark_ms.push((from, to)),
        }
    }

    /// The watermark, and since when the tap is dark.
    fn at(&mut self, now_ms: u64) -> (u64, Option<u64>) {
        let (verdict, dark) = self.darkness.at(START + now_ms * MILLISECOND, || &self.activity);
        self.note(dark);
        (ms(verdict.settled), verdict.is_dark.then(|| self.dark_ms.last().map_or(0, |dark| dark.0)))
    }
}

/// A connection of a millisecond every 10 ms.
fn short_connections(tap: &mut Tap, span_ms: Range<u64>) {
    for ms in span_ms.step_by(10) {
        for (after_ms, flags) in [(0, Flags::SYN), (0, Flags::ACK), (1, Flags::FIN), (1, Flags::ACK)] {
            tap.frame(ms + after_ms, Some(((ms / 10) as u16, flags)));
        }
    }
}

#[test]
fn a_busy_tap_holds_its_watermark_until_it_knows_that_it_is_dark() {
    let mut tap = Tap::after_traffic_of(8);
    assert_eq!([5100, 7999].map(|ms| tap.at(ms)), [(5000, None); 2]);
    assert_eq!([8000, 60_000].map(|ms| tap.at(ms)), [(8000, Some(5000)), (60_000, Some(5000))]);
}

#[test]
fn darkness_ends_where_a_crowd_returns_that_stays() {
    let mut tap = Tap::after_traffic_of(8);
    tap.traffic(20_000..22_400, 8);
    assert_eq!(tap.at(22_400), (20_000, Some(5000)));
    tap.traffic(22_400..23_001, 8);
    assert_eq!((tap.at(23_000), &tap.dark_ms[..]), ((23_000, None), &[(5000, 20_000)][..]));
}

#[test]
fn no_other_frame_and_no_stray_tcp_ends_darkness() {
    for every_ms in [50, 400, 2000, 30_000] {
        let strays: [fn(u16) -> _; 3] = [
            |_| None,
            |number| Some((1, [Flags::ACK, Flags::PSH][usize::from(number % 2)])),
            |_| Some((2, Flags::RST)),
        ];
        for stray in strays {
            let mut tap = Tap::after_traffic_of(8);
            (9000..200_000).step_by(every_ms).zip(0..).for_each(|(ms, number)| tap.frame(ms, stray(number)));
            assert_eq!(tap.at(201_000), (201_000, Some(5000)), "a frame every {every_ms} ms");
        }
    }
}

#[test]
fn thin_traffic_ends_darkness_once_it_has_lasted() {
    let mut tap = Tap::after_traffic_of(8);
    (10_000..60_000).step_by(2000).for_each(|ms| short_connections(&mut tap, ms..ms + 1));
    assert_eq!((tap.at(99_000), &tap.dark_ms[..]), ((99_000, None), &[(5000, 32_000)][..]));
}

#[test]
fn a_short_silence_is_darkness_if_the_traffic_goes_on_after_it() {
    let mut tap = Tap::after_traffic_of(8);
    tap.frame(6500, None);
    assert_eq!(tap.at(6505), (5000, None));
    tap.traffic(6510..10_001, 8);
    tap.traffic(11_500..16_001, 8);
    tap.traffic(16_900..17_000, 8);
    assert_eq!(tap.dark_ms, [(5000, 6500), (10_000, 11_500)]);
}

#[test]
fn a_drained_link_is_not_dark_for_as_long_as_its_control_frames_come() {
    for every_ms in [50, 1000, 2500] {
        let mut tap = Tap::after_traffic_of(8);
        for ms in (5000 + every_ms..=100_000).step_by(every_ms as usize) {
            tap.frame(ms, None);
            // The routers' own session.
            (ms % 30_000 == 0).then(|| tap.frame(ms + 400.min(every_ms / 2), Some((179, Flags::ACK))));
        }
        assert_eq!(tap.dark_ms, [], "a frame every {every_ms} ms");
        assert_eq!(tap.at(110_000), (110_000, Some(100_000)));
    }
}

#[test]
fn a_tap_with_few_connections_or_that_was_never_steady_is_quiet() {
    let mut bursty = Tap::after_traffic_of(0);
    (0..8000).step_by(3000).for_each(|ms| bursty.traffic(ms..ms + 2500, 8));
    for mut tap in [Tap::after_traffic_of(4), bursty] {
        assert_eq!(tap.at(9000), (9000, None));
        tap.traffic(30_000..31_000, 8);
        assert_eq!(tap.dark_ms, []);
    }
}

#[test]
fn a_mirror_that_flaps_in_any_rhythm_and_then_fails_is_dark() {
    for down_ms in [400, 900, 1500, 3500, 30_000] {
        for (up_ms, flaps) in
            [10, 100, 500, 1100, 2000, 4000].into_iter().flat_map(|up| [(up, 1), (up, 2), (up, 60)])
        {
            let (mut tap, mut end_ms) = (Tap::after_traffic_of(8), 5000);
            for _ in 0..flaps {
                tap.frame(end_ms + down_ms, None);
                tap.traffic(end_ms + down_ms..end_ms + down_ms + up_ms + 1, 8);
                end_ms += down_ms + up_ms;
            }
            let since_ms = if down_ms > 1000 && up_ms < 2500 { 5000 } else { end_ms };
            assert_eq!(
                tap.at(end_ms + 9000).1,
                Some(since_ms),
                "{flaps} times down for {down_ms}, up for {up_ms}"
            );
        }
    }
    let mut tap = Tap::after_traffic_of(8);
    short_connections(&mut tap, 5010..25_000);
    short_connections(&mut tap, 25_500..26_000);
    assert_eq!(tap.at(30_000), (30_000, Some(25_991)));
}

#[test]
fn a_tap_whose_traffic_goes_on_after_a_pause_and_then_thins_out_is_quiet() {
    let mut tap = Tap::after_traffic_of(8);
    (5500..10_000).step_by(500).for_each(|ms| short_connections(&mut tap, ms..ms + 1));
    assert_eq!((tap.at(30_000), tap.dark_ms.len()), ((30_000, None), 0));
}

#[test]
fn a_tap_whose_connections_have_all_ended_is_quiet() {
    let mut tap = Tap::after_traffic_of(8);
    for flags in [Flags::FIN, Flags::ACK] {
        (0..8).for_each(|port| tap.frame(5010, Some((port, flags))));
    }
    assert_eq!(tap.at(9000), (9000, None));
}

#[test]
fn a_few_unanswered_syns_keep_no_traffic_in_flight_and_a_flood_of_them_does() {
    for (syns, dark_since) in [(2, None), (FEW as u16, Some(5001))] {
        let mut tap = Tap::after_traffic_of(8);
        (0..8).for_each(|port| tap.frame(5000, Some((port, Flags::FIN))));
        (100..100 + syns).for_each(|port| tap.frame(5001, Some((port, Flags::SYN))));
        assert_eq!(tap.at(60_000), (60_000, dark_since));
    }
}

#[test]
fn a_lasting_stream_of_short_connections_is_busy_though_none_is_open() {
    let mut tap = Tap::after_traffic_of(8);
    short_connections(&mut tap, 5010..25_000);
    assert_eq!(tap.at(30_000), (30_000, Some(24_991)));
    short_connections(&mut tap, 40_000..43_000);
    assert_eq!(tap.at(50_000), (50_000, Some(42_991)), "it fails again");
}

#[test]
fn a_burst_of_short_connections_ends_quietly_and_so_do_many_long_ones() {
    let mut tap = Tap::after_traffic_of(1);
    short_connections(&mut tap, 6000..20_000);
    assert_eq!(tap.at(30_000), (30_000, None));
    (0..100).for_each(|port| tap.frame(30_000, Some((port, Flags::SYN))));
    tap.traffic(30_010..90_000, 100);
    (0..100).for_each(|port| tap.frame(90_000, Some((port, Flags::FIN))));
    assert_eq!((tap.at(99_000), tap.dark_ms.len()), ((99_000, None), 0));
}

#[test]
fn a_new_agent_takes_a_busy_sources_first_frames_and_wants_more_of_a_dark_one() {
    for (was_dark, since_ms) in [(false, 190), (true, 0)] {
        for learns_late in [false, true] {
            let mut tap = Tap::after_traffic_of(0);
            (!learns_late).then(|| tap.darkness.inherit(START, was_dark));
            tap.traffic(0..200, 20);
            learns_late.then(|| tap.darkness.inherit(START, was_dark));
            assert_eq!(tap.at(4000), (4000, Some(since_ms)));
        }
    }
}

#[test]
fn a_new_agent_that_learns_late_of_a_busy_source_names_the_time_until_it_was_back() {
    let mut tap = Tap::after_traffic_of(0);
    tap.frame(100, None);
    tap.traffic(9000..20_000, 8);
    assert_eq!(tap.darkness.inherit(START, false), Some(START..START + 9 * SECOND));
    assert_eq!(Tap::after_traffic_of(8).darkness.inherit(START, false), None);
}

/// As at the end of a load test, whose last connections try again to reach a server that does not answer.
#[test]
fn uneven_traffic_that_peters_out_is_quiet_and_a_crowd_that_fails_after_its_usual_pause_is_dark() {
    let uneven = || {
        let mut tap = Tap::after_traffic_of(8);
        tap.traffic(5200..9000, 8);
        tap
    };
    let mut tap = uneven();
    for (ms, port) in [(9600, 1), (9760, 2), (10_800, 1), (11_800, 3), (15_000, 1)] {
        tap.frame(ms, Some((port, Flags::SYN)));
    }
    assert_eq!((tap.at(30_000), tap.dark_ms.len()), ((30_000, None), 0));

    let mut tap = uneven();
    (9500..20_000).step_by(1000).for_each(|ms| tap.traffic(ms..ms + 500, 8));
    assert_eq!(tap.at(30_000), (30_000, Some(19_990)));
}

#[test]
fn stray_packets_in_quick_succession_make_no_later_silence_usual() {
    let mut tap = Tap::after_traffic_of(8);
    for ms in (5500..60_000).step_by(2000).flat_map(|ms| [ms, ms + 290]) {
        tap.frame(ms, Some(((ms / 10) as u16, Flags::RST)));
    }
    assert_eq!(tap.at(61_000), (61_000, Some(5790)));
}
