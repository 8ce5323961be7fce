//! Reads from ERSPAN III's timestamps how long each frame was held up between the switch and the tap.
//!
//! The switch's clock has its own origin and wraps, so it gives no times, only delays: by how much a frame took longer
//! than the fastest recent one. The tap's clock, less that delay, is the frame's time.
//!
//! If the least delay leaps and stays there, either a clock has stepped or the mirror has taken another path. The headers
//! seldom tell which, so no round trip across that moment is known.

use crosstap_packet::Granularity;
use crosstap_protocol::clock::CLOCK_JUMP;
use crosstap_timing::{CaptureTime, MILLISECOND, Micros, SECOND, SignedMicros};

use crate::plateau::Plateau;

/// The two clocks' rates are compared over at least this long, so that usual delays do not matter.
const COMPARED: Micros = Micros::from_millis(50);
/// So many comparisons in a row overturn the verdict on a clock.
const MAX_SCORE: i8 = 8;
/// The clocks may drift apart by one part in so many. That is allowed for once the fastest frame is `FRESH` old.
const DRIFT: i64 = 5000;
const FRESH: SignedMicros = SECOND.signed();
/// The tap's clock is rounded to microseconds, at both ends of a span.
const ROUNDING_NS: i64 = 2000;
const SECOND_NS: i64 = 1_000_000_000;
const JUMP_NS: i64 = 1000 * CLOCK_JUMP.signed().as_micros();

/// One frame by both clocks.
#[derive(Clone, Copy)]
pub(super) struct FrameTimes {
    /// By the capture's own stamp, since a correction that changes would pass for delay.
    pub arrival: CaptureTime,
    pub ticks: u32,
}

pub(super) struct SwitchClock {
    pub granularity: Granularity,
    /// `None` while a configured unit has yet to show.
    tick_ns: Option<i64>,
    /// It wraps after so many ticks.
    period: i64,
    compared: FrameTimes,
    /// Switches that have no clock leave the field constant.
    has_moved: bool,
    /// Negative if it does not keep pace with the tap's.
    score: i8,
    fastest: Option<FrameTimes>,
    /// Until a frame is late by a whole tick, the tap's clock is as good, and may be finer.
    has_shown_delay: bool,
    /// The latest frame that has been looked at for a rise.
    latest: FrameTimes,
    /// The frame at which the delay leapt, and the delays since, while none has been small again.
    rise: Option<(FrameTimes, Plateau)>,
    /// The least delay has leapt. The caller takes it.
    pub leap: Option<Leap>,
}

#[derive(Clone, Copy)]
pub(super) enum Leap {
    /// Among the frames that are waiting.
    Down,
    /// By this much, at a frame that arrived then.
    Up { by: Micros, arrival: CaptureTime },
}

impl SwitchClock {
    pub fn new(granularity: Granularity, first: FrameTimes) -> SwitchClock {
        let (tick_ns, period) = match granularity {
            Granularity::HundredMicroseconds => (Some(100_000), 1 << 32),
            Granularity::HundredNanoseconds => (Some(100), 1 << 32),
            Granularity::Ieee1588 => (Some(1), SECOND_NS),
            Granularity::Configured => (None, 1 << 32),
        };
        SwitchClock {
            granularity,
            tick_ns,
            period,
            compared: first,
            has_moved: false,
            score: 1,
            fastest: None,
            has_shown_delay: false,
            latest: first,
            rise: None,
            leap: None,
        }
    }

    /// Takes every frame as it arrives.
    pub fn compare(&mut self, reading: FrameTimes) {
        // Some switches count nanoseconds through the whole field.
        if i64::from(reading.ticks) >= self.period {
            self.period = 1 << 32;
        }
        self.has_moved |= reading.ticks != self.compared.ticks;
        if reading.arrival.saturating_since(self.compared.arrival) < COMPARED {
            return;
        }
        let (span_ns, ticks) = self.between(self.compared, reading);
        self.compared = reading;
        let fits = |tick_ns: &i64| (ticks * tick_ns).abs_diff(span_ns) <= span_ns as u64 / 100;
        self.tick_ns = self.tick_ns.or_else(|| (0..=6).map(|power| 10_i64.pow(power)).find(fits));
        if let Some(tick_ns) = self.tick_ns.filter(|tick_ns| span_ns < self.period * tick_ns / 2) {
            let keeps_pace = (span_ns / 4..=span_ns * 4).contains(&(ticks * tick_ns));
            self.score = (self.score + if keeps_pace { 1 } else { -1 }).clamp(-MAX_SCORE, MAX_SCORE);
        }
    }

    /// Looks among the frames that are waiting for the one that came fastest. Returns `None` if the clock is not
    /// believed, or has shown no delay. If all seem delayed by over `most`, it has been set.
    pub fn calibrate(
        &mut self,
        readings: impl Iterator<Item = FrameTimes> + Clone,
        most: Micros,
    ) -> Option<CalibratedClock<'_>> {
        let tick_ns = self.tick_ns.filter(|_| self.has_moved && self.score >= 0)?;
        let first = readings.clone().next()?;
        let is_near = |fastest: &FrameTimes| {
            readings
                .clone()
                .any(|reading| self.delay_ns(tick_ns, *fastest, reading) <= 1000 * most.signed().as_micros())
        };
        let earlier = self.fastest.filter(is_near);
        let mut fastest = self.fastest_of(tick_ns, earlier.unwrap_or(first), readings.clone());
        // Beyond `most` no delay is taken off, so such a leap moves no frame.
        let leaps_ns = JUMP_NS + 1..=1000 * most.signed().as_micros();
        if earlier.is_some_and(|earlier| leaps_ns.contains(&self.gain_ns(tick_ns, earlier, fastest))) {
            (self.leap, self.rise) = (Some(Leap::Down), None);
        } else if earlier.is_none() {
            self.rise = None;
        }
        if let Some(leap) = self.find_rise(tick_ns, fastest, readings.clone()) {
            (self.leap, self.rise) = (Some(leap), None);
            fastest = self.fastest_of(tick_ns, first, readings.clone());
        }
        self.fastest = Some(fastest);
        let is_late = |reading| self.delay_ns(tick_ns, fastest, reading) >= tick_ns.max(ROUNDING_NS);
        self.has_shown_delay = self.has_shown_delay || readings.clone().any(is_late);
        self.has_shown_delay.then_some(CalibratedClock { clock: self, tick_ns, fastest })
    }

    fn fastest_of(
        &self,
        tick_ns: i64,
        first: FrameTimes,
        readings: impl Iterator<Item = FrameTimes>,
    ) -> FrameTimes {
        let faster =
            |fastest, reading| if self.delay_ns(tick_ns, fastest, reading) <= 0 { reading } else { fastest };
        readings.fold(first, faster)
    }

    /// Looks at the frames that are new. A queue builds up frame by frame, or varies, or drains within seconds.
    fn find_rise(
        &mut self,
        tick_ns: i64,
        fastest: FrameTimes,
        readings: impl Iterator<Item = FrameTimes>,
    ) -> Option<Leap> {
        let seen = self.latest.arrival;
        let mut found = None;
        for reading in readings.filter(|reading| reading.arrival > seen) {
            let previous = std::mem::replace(&mut self.latest, reading);
            let delay_ns = self.delay_ns(tick_ns, fastest, reading);
            if delay_ns <= JUMP_NS {
                (self.rise, found) = (None, None);
                continue;
            }
            if self.rise.is_none() && self.delay_ns(tick_ns, previous, reading) > JUMP_NS {
                self.rise = Some((reading, Plateau::new(2, MILLISECOND)));
            }
            if let Some((began, delays)) = &mut self.rise
                && let Some(level) = delays.add(SignedMicros::from_micros(delay_ns / 1000), reading.arrival)
            {
                found = Some(Leap::Up { by: level.positive_part(), arrival: began.arrival });
            }
        }
        found
    }

    /// By how much a frame has taken longer than the fastest at least.
    fn delay_ns(&self, tick_ns: i64, fastest: FrameTimes, reading: FrameTimes) -> i64 {
        let (excess_ns, drift_ns) = self.excess_ns(tick_ns, fastest, reading);
        excess_ns - drift_ns
    }

    /// By how much it has been faster at least.
    fn gain_ns(&self, tick_ns: i64, fastest: FrameTimes, reading: FrameTimes) -> i64 {
        let (excess_ns, drift_ns) = self.excess_ns(tick_ns, fastest, reading);
        -excess_ns - drift_ns
    }

    /// How much more time the tap's clock shows between two frames than the switch's, and how much drift could explain.
    fn excess_ns(&self, tick_ns: i64, from: FrameTimes, to: FrameTimes) -> (i64, i64) {
        let (span_ns, ticks) = self.between(from, to);
        let period_ns = self.period * tick_ns;
        let excess_ns = (span_ns - ticks * tick_ns + period_ns / 2).rem_euclid(period_ns) - period_ns / 2;
        (excess_ns, (span_ns - 1000 * FRESH.as_micros()).max(0) / DRIFT)
    }

    /// The time from one frame to another by the tap's clock, and the ticks.
    fn between(&self, from: FrameTimes, to: FrameTimes) -> (i64, i64) {
        const LONGEST_US: i64 = i64::MAX / 8000;
        let span_us = to.arrival.signed_since(from.arrival).as_micros().clamp(-LONGEST_US, LONGEST_US);
        let ticks = i64::from(to.ticks) - i64::from(from.ticks);
        (1000 * span_us, if ticks < 0 { ticks + self.period } else { ticks })
    }
}

/// A calibrated clock.
pub(super) struct CalibratedClock<'a> {
    clock: &'a SwitchClock,
    tick_ns: i64,
    fastest: FrameTimes,
}

impl CalibratedClock<'_> {
    /// A shorter delay may be rounding.
    pub fn precision(&self) -> Micros {
        Micros::from_micros(self.tick_ns.max(ROUNDING_NS) as u64 / 1000)
    }

    pub fn of(&self, reading: FrameTimes) -> Micros {
        Micros::from_micros(
            (self.clock.delay_ns(self.tick_ns, self.fastest, reading).max(0) as u64 + 500) / 1000,
        )
    }
}
