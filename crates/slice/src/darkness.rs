//! Tells a mirror that has gone dark from a link that has fallen quiet, by the frames of that one source.
//!
//! Many connections do not all fall silent at once, in mid-flight. A link that is drained goes on carrying
//! control frames, and on one that is merely quiet the traffic has pauses, or its connections end.

use std::ops::Range;

use crosstap_timing::{CaptureTime, Micros, SECOND};

use crate::activity::Activity;

/// Traffic is steady once it has gone on for `STEADY` with no pause longer than `PAUSE`.
pub(crate) const PAUSE: Micros = Micros::from_millis(300);
const STEADY: Micros = Micros::from_secs(3);
/// After darkness or a flap this much will do, since a mirror may fail again at once. A flap is any other pause of a
/// busy source. If steady TCP goes on after either, it keeps that name for `STEADY` in any case.
const STEADY_AGAIN: Micros = SECOND;
/// Steady traffic is busy if so many connections had a packet in so much time before its last frame.
const BUSY: [(usize, Micros); 2] = [(5, PAUSE), (8, SECOND)];
/// One of them must be open, or else the traffic may simply be over. But short connections are often all closed. So it is
/// enough that this many began in the last second, if the traffic has been steady for longer than a burst.
const ARRIVALS: usize = 16;
const LASTING: Micros = Micros::from_secs(20);
/// A busy tap is dark if it shows no frame for this long. Its watermark waits for the answer, so this is
/// as long as a drained link's control frames can be waited for.
pub(crate) const DARK: Micros = Micros::from_secs(3);
/// A shorter silence is darkness if TCP goes on after it, and it is `UNUSUAL` times as long as any pause.
const SHORTEST_DARK: Micros = SECOND;
const UNUSUAL: u64 = 10;

const _: () = {
    assert!(!PAUSE.times(UNUSUAL).exceeds(DARK), "darkness is unusual on every steady tap");
    assert!(SHORTEST_DARK.exceeds(PAUSE.times(3)), "connections that all wait for one timeout are not dark");
};

/// Takes every frame of a source in time order, and names the times in which it was dark.
pub(crate) struct Darkness {
    pub first_frame: Option<CaptureTime>,
    pub last_frame: CaptureTime,
    /// Whether the tap was busy before these frames began, so that they are steady until their first pause.
    pub was_busy: bool,
    /// From when the traffic counts as steady, unless it pauses first.
    steady_from: CaptureTime,
    /// Likewise, as lasting.
    lasting_from: CaptureTime,
    longest_pause: Micros,
    /// Until when the traffic counts as steady because it was so before a dropout.
    grace_until: CaptureTime,
    /// Until when it does so only after a pause that was not unusual. A short silence then proves nothing.
    uneven_until: CaptureTime,
    suspect: Option<Suspect>,
}

/// A silence that was darkness or a flap if TCP follows it at once.
struct Suspect {
    span: Range<CaptureTime>,
    /// Whether the traffic before it was steady without grace.
    was_steady: bool,
    /// Otherwise it is at most a flap.
    is_unusual: bool,
    lasting_from: CaptureTime,
}

impl Darkness {
    pub fn new() -> Darkness {
        Darkness {
            first_frame: None,
            last_frame: CaptureTime::ZERO,
            was_busy: false,
            steady_from: CaptureTime::MAX,
            lasting_from: CaptureTime::MAX,
            longest_pause: Micros::ZERO,
            grace_until: CaptureTime::ZERO,
            uneven_until: CaptureTime::ZERO,
            suspect: None,
        }
    }

    /// The last frame's time, and the longest silence that is not worth judging, unless any is.
    #[inline(always)]
    pub fn routine(&self) -> Option<(CaptureTime, Micros)> {
        self.suspect.is_none().then_some((self.last_frame, self.longest_pause))
    }

    /// Takes frames up to this time, which all kept to the [`routine`](Self::routine).
    #[inline(always)]
    pub fn pass_frames(&mut self, last: CaptureTime) {
        self.last_frame = last;
    }

    /// Takes a frame if it ends no silence worth judging, as nearly all do. Otherwise call `handle_frame`.
    #[inline(always)]
    pub fn pass_frame(&mut self, time: CaptureTime) -> bool {
        let passes = time <= self.last_frame.wrapping_add(self.longest_pause) && self.suspect.is_none();
        if passes {
            self.last_frame = self.last_frame.max(time);
        }
        passes
    }

    /// Returns the darkness that this frame proves. `is_busy` is [`Self::is_busy`], by the packets before it.
    #[inline(always)]
    pub fn handle_frame(
        &mut self,
        time: CaptureTime,
        is_packet: bool,
        is_busy: impl FnOnce(&Darkness) -> bool,
    ) -> Option<Range<CaptureTime>> {
        if self.pass_frame(time) {
            return None;
        }
        let dark = self.judge_silence(time, is_packet, is_busy);
        self.last_frame = self.last_frame.max(time);
        dark
    }

    /// Says what is known once every frame before `now` is in: the time before which no darkness will
    /// turn out to have begun, and the darkness that goes on at that time. `is_busy` is [`Self::is_busy`].
    pub fn at(
        &self,
        now: CaptureTime,
        is_busy: impl FnOnce() -> bool,
    ) -> (CaptureTime, Option<Range<CaptureTime>>) {
        if let Some(Suspect { span, .. }) = &self.suspect
            && now <= span.end + PAUSE
        {
            return (span.start.min(now), None);
        }
        match now.saturating_since(self.last_frame) {
            _ if !is_busy() => (now, None),
            silence if silence < DARK => (self.last_frame.min(now), None),
            _ => (now, Some(self.last_frame..now)),
        }
    }

    #[cold]
    fn judge_silence(
        &mut self,
        time: CaptureTime,
        is_packet: bool,
        is_busy: impl FnOnce(&Darkness) -> bool,
    ) -> Option<Range<CaptureTime>> {
        self.first_frame.get_or_insert(time);
        let silence = time.saturating_since(self.last_frame);
        if silence <= PAUSE {
            self.longest_pause = self.longest_pause.max(silence);
        } else {
            let usual = if self.last_frame < self.uneven_until { PAUSE } else { self.longest_pause };
            let is_unusual = silence >= UNUSUAL * usual;
            self.suspect = is_busy(self).then(|| Suspect {
                is_unusual,
                span: self.last_frame..time,
                was_steady: self.has_gone_on(self.steady_from),
                lasting_from: self.lasting_from,
            });
            (self.steady_from, self.longest_pause) = (time.saturating_add(STEADY), Micros::ZERO);
            self.lasting_from = time.saturating_add(LASTING);
        }
        self.suspect.take_if(|suspect| time > suspect.span.end.saturating_add(PAUSE));
        let Suspect { span, was_steady, is_unusual, lasting_from } =
            self.suspect.take_if(|Suspect { span, .. }| is_packet || span.end - span.start >= DARK)?;
        if was_steady && is_packet {
            self.grace_until = time.saturating_add(STEADY);
        }
        if !is_unusual {
            self.uneven_until = self.grace_until;
            return None;
        }
        self.steady_from = time.saturating_add(STEADY_AGAIN);
        let is_dark = span.end - span.start >= SHORTEST_DARK;
        self.lasting_from = if is_dark { lasting_from.min(self.steady_from) } else { lasting_from };
        is_dark.then_some(span)
    }

    fn has_gone_on(&self, from: CaptureTime) -> bool {
        let never_paused =
            self.first_frame.is_some_and(|time| time.saturating_add(STEADY) == self.steady_from);
        from <= self.last_frame || (self.was_busy && never_paused)
    }

    /// Whether steady traffic of many connections was in mid-flight at the last frame, or new ones kept coming.
    pub fn is_busy(&self, activity: &Activity) -> bool {
        let within = |span: Micros| {
            activity.connections().filter(move |(last, _)| last.saturating_add(span) >= self.last_frame)
        };
        let arrivals = || activity.starts().filter(|time| time.saturating_add(SECOND) >= self.last_frame);
        (self.has_gone_on(self.steady_from) || self.last_frame < self.grace_until)
            && BUSY.into_iter().any(|(connections, span)| within(span).count() >= connections)
            && (within(PAUSE).any(|(_, is_closed)| !is_closed)
                || (self.has_gone_on(self.lasting_from) && arrivals().count() >= ARRIVALS))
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

    const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);

    fn ms(time: CaptureTime) -> u64 {
        (time - START) / MILLISECOND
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
            let time = START + time_ms * MILLISECOND;
            let dark =
                self.darkness.handle_frame(time, tcp.is_some(), |darkness| darkness.is_busy(&self.activity));
            if let Some((port, flags)) = tcp {
                let key = FlowKey::of(([10, 0, 0, 1], port).into(), ([10, 0, 0, 2], 80).into()).unwrap().0;
                let packet = Packet { key, segment: Segment { flags, ..Segment::default() } };
                self.activity.handle_packet(&Parsed::from(&packet), time);
            }
            self.dark_ms.extend(dark.map(|instant| (ms(instant.start), ms(instant.end))));
        }

        /// The watermark, and since when the tap is dark.
        fn at(&self, now_ms: u64) -> (u64, Option<u64>) {
            let (watermark, dark) =
                self.darkness.at(START + now_ms * MILLISECOND, || self.darkness.is_busy(&self.activity));
            (ms(watermark), dark.map(|time| ms(time.start)))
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
        bursty.traffic(8400..8800, 8);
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
    fn a_tap_that_was_busy_before_is_busy_at_once_unless_it_keeps_pausing() {
        for was_busy in [false, true] {
            let darkness = Darkness { was_busy, ..Darkness::new() };
            let mut tap = Tap { darkness, activity: Activity::default(), dark_ms: Vec::new() };
            tap.traffic(0..200, 20);
            let dark = tap.darkness.at(START + 4 * SECOND, || tap.darkness.is_busy(&tap.activity)).1;
            assert_eq!(dark.map(|time| ms(time.start)), was_busy.then_some(190));
            tap.traffic(300..400, 20);
            (900..4000).step_by(600).for_each(|ms| tap.traffic(ms..ms + 200, 20));
            assert!(!tap.darkness.is_busy(&tap.activity));
        }
    }
}
