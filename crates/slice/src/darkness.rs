//! Tells a mirror that has gone dark from a link that has fallen quiet, by the frames of that one tap.
//!
//! Many connections do not all fall silent at once, in mid-flight. A link that is drained goes on carrying
//! control frames, and on one that is merely quiet the traffic has pauses, or its connections end.

use std::ops::Range;

use crosstap_timing::{CaptureTime, Micros, SECOND};

use crate::activity::Activity;

/// Traffic is steady once it has gone on for `STEADY_US` with no pause longer than `PAUSE_US`.
const PAUSE_US: Micros = Micros::from_millis(300);
const STEADY_US: Micros = Micros::from_secs(3);
/// After darkness or a flap this much will do, since a mirror may fail again at once. A flap is an unusual silence that is
/// too short to be darkness. If steady TCP goes on after either, it keeps that name for `STEADY_US` in any case.
const STEADY_AGAIN_US: Micros = SECOND;
/// Steady traffic is busy if so many connections had a packet in so much time before its last frame.
const BUSY: [(usize, Micros); 2] = [(5, PAUSE_US), (8, SECOND)];
/// One of them must be open, or else the traffic may simply be over. But short connections are often all closed. So it is
/// enough that this many began in the last second, if the traffic has been steady for longer than a burst.
const ARRIVALS: usize = 16;
const LASTING_US: Micros = Micros::from_secs(20);
/// A busy tap is dark if it shows no frame for this long. Its watermark waits for the answer, so this is
/// as long as a drained link's control frames can be waited for.
const DARK_US: Micros = Micros::from_secs(3);
/// A shorter silence is darkness if TCP goes on after it, and it is `UNUSUAL` times as long as any pause.
const SHORTEST_DARK_US: Micros = SECOND;
const UNUSUAL: u64 = 10;

const _: () = {
    assert!(!PAUSE_US.times(UNUSUAL).exceeds(DARK_US), "darkness is unusual on every steady tap");
    assert!(
        SHORTEST_DARK_US.exceeds(PAUSE_US.times(3)),
        "connections that all wait for one timeout are not dark"
    );
};

/// Takes every frame of a tap in time order, and names the times in which it was dark.
pub(crate) struct Darkness {
    pub first_frame_us: Option<CaptureTime>,
    pub last_frame_us: CaptureTime,
    /// Whether the tap was busy before these frames began, so that they are steady until their first pause.
    pub was_busy: bool,
    /// From when the traffic counts as steady, unless it pauses first.
    steady_from_us: CaptureTime,
    /// Likewise, as lasting.
    lasting_from_us: CaptureTime,
    longest_pause_us: Micros,
    /// Until when the traffic counts as steady because it was so before a dropout.
    grace_until_us: CaptureTime,
    suspect: Option<Suspect>,
}

/// A silence that was darkness or a flap if TCP follows it at once.
struct Suspect {
    span_us: Range<CaptureTime>,
    /// Whether the traffic before it was steady without grace.
    was_steady: bool,
    lasting_from_us: CaptureTime,
}

impl Darkness {
    pub fn new() -> Darkness {
        Darkness {
            first_frame_us: None,
            last_frame_us: CaptureTime::ZERO,
            was_busy: false,
            steady_from_us: CaptureTime::MAX,
            lasting_from_us: CaptureTime::MAX,
            longest_pause_us: Micros::ZERO,
            grace_until_us: CaptureTime::ZERO,
            suspect: None,
        }
    }

    /// The last frame's time, and the longest silence that is not worth judging, unless any is.
    #[inline(always)]
    pub fn routine(&self) -> Option<(CaptureTime, Micros)> {
        self.suspect.is_none().then_some((self.last_frame_us, self.longest_pause_us))
    }

    /// Takes frames up to this time, which all kept to the [`routine`](Self::routine).
    #[inline(always)]
    pub fn pass_frames(&mut self, last_us: CaptureTime) {
        self.last_frame_us = last_us;
    }

    /// Takes a frame if it ends no silence worth judging, as nearly all do. Otherwise call `handle_frame`.
    #[inline(always)]
    pub fn pass_frame(&mut self, time_us: CaptureTime) -> bool {
        let passes =
            time_us <= self.last_frame_us.wrapping_add(self.longest_pause_us) && self.suspect.is_none();
        if passes {
            self.last_frame_us = self.last_frame_us.max(time_us);
        }
        passes
    }

    /// Returns the darkness that this frame proves. No packet lies between its start and this frame.
    /// `activity` holds the packets before it.
    #[inline(always)]
    pub fn handle_frame(
        &mut self,
        time_us: CaptureTime,
        is_packet: bool,
        activity: &Activity,
    ) -> Option<Range<CaptureTime>> {
        if self.pass_frame(time_us) {
            return None;
        }
        let dark_us = self.judge_silence(time_us, is_packet, activity);
        self.last_frame_us = self.last_frame_us.max(time_us);
        dark_us
    }

    /// Says what is known once every frame before `now_us` is in: the time before which no darkness will
    /// turn out to have begun, and the darkness that goes on at that time. `is_busy` is [`Self::is_busy`].
    pub fn at(
        &self,
        now_us: CaptureTime,
        is_busy: impl FnOnce() -> bool,
    ) -> (CaptureTime, Option<Range<CaptureTime>>) {
        if let Some(Suspect { span_us, .. }) = &self.suspect
            && now_us <= span_us.end + PAUSE_US
        {
            return (span_us.start.min(now_us), None);
        }
        match now_us.saturating_since(self.last_frame_us) {
            _ if !is_busy() => (now_us, None),
            silence_us if silence_us < DARK_US => (self.last_frame_us.min(now_us), None),
            _ => (now_us, Some(self.last_frame_us..now_us)),
        }
    }

    /// False if [`at`](Self::at) would surely find no darkness.
    #[inline(always)]
    pub fn may_be_dark(&self, now_us: CaptureTime) -> bool {
        now_us.saturating_since(self.last_frame_us) >= DARK_US
    }

    #[cold]
    fn judge_silence(
        &mut self,
        time_us: CaptureTime,
        is_packet: bool,
        activity: &Activity,
    ) -> Option<Range<CaptureTime>> {
        self.first_frame_us.get_or_insert(time_us);
        let silence_us = time_us.saturating_since(self.last_frame_us);
        if silence_us <= PAUSE_US {
            self.longest_pause_us = self.longest_pause_us.max(silence_us);
        } else {
            let is_unusual = silence_us >= UNUSUAL * self.longest_pause_us;
            self.suspect = (is_unusual && self.is_busy(activity)).then(|| Suspect {
                span_us: self.last_frame_us..time_us,
                was_steady: self.has_gone_on(self.steady_from_us),
                lasting_from_us: self.lasting_from_us,
            });
            (self.steady_from_us, self.longest_pause_us) = (time_us.saturating_add(STEADY_US), Micros::ZERO);
            self.lasting_from_us = time_us.saturating_add(LASTING_US);
        }
        self.suspect.take_if(|suspect| time_us > suspect.span_us.end.saturating_add(PAUSE_US));
        let Suspect { span_us, was_steady, lasting_from_us } = self
            .suspect
            .take_if(|Suspect { span_us, .. }| is_packet || span_us.end - span_us.start >= DARK_US)?;
        self.steady_from_us = time_us.saturating_add(STEADY_AGAIN_US);
        if was_steady && is_packet {
            self.grace_until_us = time_us.saturating_add(STEADY_US);
        }
        let is_dark = span_us.end - span_us.start >= SHORTEST_DARK_US;
        self.lasting_from_us =
            if is_dark { lasting_from_us.min(self.steady_from_us) } else { lasting_from_us };
        is_dark.then_some(span_us)
    }

    fn has_gone_on(&self, from_us: CaptureTime) -> bool {
        let never_paused =
            self.first_frame_us.is_some_and(|us| us.saturating_add(STEADY_US) == self.steady_from_us);
        from_us <= self.last_frame_us || (self.was_busy && never_paused)
    }

    /// Whether steady traffic of many connections was in mid-flight at the last frame, or new ones kept coming.
    pub fn is_busy(&self, activity: &Activity) -> bool {
        let within = |span_us: Micros| {
            activity
                .connections()
                .filter(move |(last_us, _)| last_us.saturating_add(span_us) >= self.last_frame_us)
        };
        let arrivals = || activity.starts_us().filter(|us| us.saturating_add(SECOND) >= self.last_frame_us);
        (self.has_gone_on(self.steady_from_us) || self.last_frame_us < self.grace_until_us)
            && BUSY.into_iter().any(|(connections, span_us)| within(span_us).count() >= connections)
            && (within(PAUSE_US).any(|(_, is_closed)| !is_closed)
                || (self.has_gone_on(self.lasting_from_us) && arrivals().count() >= ARRIVALS))
    }
}

#[cfg(test)]
mod tests {
    use crosstap_packet::{Flags, FlowKey, Packet, Parsed, Segment};
    use crosstap_timing::MILLISECOND;

    use super::*;

    /// A tap, with times in milliseconds.
    struct Tap {
        darkness: Darkness,
        activity: Activity,
        dark_ms: Vec<(u64, u64)>,
    }

    const START_US: CaptureTime = CaptureTime::from_secs(1_800_000_000);

    fn ms(time_us: CaptureTime) -> u64 {
        (time_us - START_US) / MILLISECOND
    }

    impl Tap {
        /// A packet every 10 ms up to 5,000, of each of the connections in turn.
        fn after_traffic_of(connections: u16) -> Tap {
            let mut tap =
                Tap { darkness: Darkness::new(), activity: Activity::default(), dark_ms: Vec::new() };
            tap.traffic(0..5001, connections);
            tap
        }

        fn traffic(&mut self, span_ms: Range<u64>, connections: u16) {
            let ports = (0..connections).cycle();
            span_ms.step_by(10).zip(ports).for_each(|(ms, port)| self.frame(ms, Some((port, Flags::ACK))));
        }

        fn frame(&mut self, time_ms: u64, tcp: Option<(u16, Flags)>) {
            let time_us = START_US + time_ms * MILLISECOND;
            let dark_us = self.darkness.handle_frame(time_us, tcp.is_some(), &self.activity);
            if let Some((port, flags)) = tcp {
                let key = FlowKey::of(([10, 0, 0, 1], port).into(), ([10, 0, 0, 2], 80).into()).unwrap().0;
                let packet = Packet { key, segment: Segment { flags, ..Segment::default() } };
                self.activity.handle_packet(&Parsed::from(&packet), time_us);
            }
            self.dark_ms.extend(dark_us.map(|us| (ms(us.start), ms(us.end))));
        }

        /// The watermark, and since when the tap is dark.
        fn at(&self, now_ms: u64) -> (u64, Option<u64>) {
            let (watermark_us, dark_us) =
                self.darkness.at(START_US + now_ms * MILLISECOND, || self.darkness.is_busy(&self.activity));
            (ms(watermark_us), dark_us.map(|us| ms(us.start)))
        }
    }

    #[test]
    fn a_busy_tap_holds_its_watermark_until_it_knows_that_it_is_dark() {
        let mut tap = Tap::after_traffic_of(8);
        assert_eq!([5100, 7999].map(|ms| tap.at(ms)), [(5000, None); 2]);
        assert_eq!([8000, 60_000].map(|ms| tap.at(ms)), [(8000, Some(5000)), (60_000, Some(5000))]);
        tap.frame(61_000, None);
        assert_eq!((tap.at(99_000), &tap.dark_ms[..]), ((99_000, None), &[(5000, 61_000)][..]));
    }

    #[test]
    fn a_short_silence_is_darkness_if_the_traffic_goes_on_after_it() {
        let mut tap = Tap::after_traffic_of(8);
        tap.frame(6500, None);
        assert_eq!(tap.at(6505), (5000, None));
        tap.traffic(6510..8001, 8);
        tap.traffic(9500..14_001, 8);
        tap.traffic(14_900..15_000, 8);
        assert_eq!(tap.dark_ms, [(5000, 6500), (8000, 9500)]);
    }

    #[test]
    fn a_drained_link_with_control_frames_is_not_dark() {
        for every_ms in [50, 1000, 2500] {
            let mut tap = Tap::after_traffic_of(8);
            (5000 + every_ms..20_000).step_by(every_ms as usize).for_each(|ms| tap.frame(ms, None));
            assert_eq!(tap.at(30_000), (30_000, None));
            tap.traffic(30_000..31_000, 8);
            assert_eq!(tap.dark_ms, []);
        }
    }

    #[test]
    fn a_tap_with_few_connections_or_with_pauses_is_quiet() {
        let mut bursty = Tap::after_traffic_of(8);
        bursty.traffic(5100..5200, 8);
        bursty.traffic(5700..8000, 8);
        for mut tap in [Tap::after_traffic_of(4), bursty] {
            assert_eq!(tap.at(9000), (9000, None));
            tap.traffic(30_000..31_000, 8);
            assert_eq!(tap.dark_ms, []);
        }
    }

    #[test]
    fn a_mirror_that_flaps_and_then_fails_is_dark() {
        for (down_ms, up_ms, flaps) in [(500, 2000, 1), (500, 100, 4), (900, 1100, 20), (1500, 200, 1)] {
            let (mut tap, mut end_ms) = (Tap::after_traffic_of(8), 5000);
            for _ in 0..flaps {
                tap.frame(end_ms + down_ms, None);
                tap.traffic(end_ms + down_ms..end_ms + down_ms + up_ms + 1, 8);
                end_ms += down_ms + up_ms;
            }
            assert_eq!(tap.at(90_000), (90_000, Some(end_ms)), "down for {down_ms}, up for {up_ms}");
            assert_eq!(tap.dark_ms.is_empty(), down_ms < 1000);
        }
        let mut tap = Tap::after_traffic_of(8);
        short_connections(&mut tap, 5010..25_000);
        short_connections(&mut tap, 25_500..26_000);
        assert_eq!(tap.at(30_000), (30_000, Some(25_991)));
    }

    #[test]
    fn a_busy_tap_that_goes_over_to_bursts_or_is_drained_is_quiet() {
        let mut polled = Tap::after_traffic_of(8);
        (5500..10_000).step_by(500).for_each(|ms| polled.traffic(ms..ms + 80, 8));
        let mut drained = Tap::after_traffic_of(8);
        short_connections(&mut drained, 5010..25_000);
        drained.frame(25_400, None);
        for tap in [polled, drained] {
            assert_eq!((tap.at(30_000), tap.dark_ms.len()), ((30_000, None), 0));
        }
    }

    #[test]
    fn a_tap_whose_connections_have_all_ended_is_quiet() {
        let mut tap = Tap::after_traffic_of(8);
        for flags in [Flags::FIN, Flags::ACK] {
            (0..8).for_each(|port| tap.frame(5010, Some((port, flags))));
        }
        assert_eq!(tap.at(9000), (9000, None));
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
    fn a_lasting_stream_of_short_connections_is_busy_though_none_is_open() {
        let mut tap = Tap::after_traffic_of(8);
        short_connections(&mut tap, 5010..25_000);
        assert_eq!(tap.at(30_000), (30_000, Some(24_991)));
        short_connections(&mut tap, 40_000..42_000);
        assert_eq!(tap.at(50_000), (50_000, Some(41_991)), "it fails again");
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
    fn a_tap_that_was_busy_before_is_busy_at_once_unless_it_pauses() {
        for was_busy in [false, true] {
            let darkness = Darkness { was_busy, ..Darkness::new() };
            let mut tap = Tap { darkness, activity: Activity::default(), dark_ms: Vec::new() };
            tap.traffic(0..200, 20);
            let dark_us = tap.darkness.at(START_US + 4 * SECOND, || tap.darkness.is_busy(&tap.activity)).1;
            assert_eq!(dark_us.map(|us| ms(us.start)), was_busy.then_some(190));
            tap.traffic(300..400, 20);
            tap.traffic(900..1100, 20);
            assert!(!tap.darkness.is_busy(&tap.activity));
        }
    }
}
