//! What the delays between two taps say about their clocks.

use crosstap_timing::SignedMicros;

/// Traffic that goes one way only shows an offset if it has so many prompt answers, and all take longer
/// than any path does.
const SLOW_ANSWERS: usize = 8;
const SLOW_US: SignedMicros = SignedMicros::from_secs(3);
/// The quickest answers take no longer than this, so the offset lies this close to a bound that it breaks.
pub const QUICK_US: SignedMicros = SignedMicros::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    /// The second clock is `ahead_us` ahead of the first, give or take, and that is tolerable.
    Close { ahead_us: SignedMicros, error_us: SignedMicros },
    /// Likewise, but it is too much. It `is_proved` by answers that precede their questions.
    Offset { ahead_us: SignedMicros, error_us: SignedMicros, is_proved: bool },
    /// No one offset fits.
    Conflict,
}

/// The times from packets at one tap to their answers or copies at another.
#[derive(Default)]
pub struct Delays {
    pub all_us: Vec<SignedMicros>,
    /// How many of them are prompt replies, whose delay cannot include an idle period.
    pub prompt: usize,
}

/// The delays in one direction. The lowest tenth is ignored: the packet answered may be a retransmission
/// whose original no tap saw, which makes the delay too short.
struct OneWayDelays {
    bound_us: SignedMicros,
    samples: usize,
    prompt: usize,
    /// How many are too far below zero, unless they are few enough to be outliers.
    impossible: usize,
}

impl OneWayDelays {
    fn new(
        Delays { all_us: mut delays_us, prompt }: Delays,
        tolerance_us: SignedMicros,
    ) -> Option<OneWayDelays> {
        delays_us.sort_unstable();
        let (samples, ignored) = (delays_us.len(), delays_us.len() / 10);
        let impossible = delays_us.partition_point(|&delay_us| delay_us < -tolerance_us);
        let (lowest, impossible) =
            if impossible > ignored.max(1) { (ignored, impossible) } else { (ignored.max(impossible), 0) };
        Some(OneWayDelays { bound_us: *delays_us.get(lowest)?, samples, prompt, impossible })
    }
}

/// Takes the delays from the first tap to the second, and back. `None` if they are too few to tell.
pub fn compare(delays: [Delays; 2], tolerance_us: SignedMicros) -> Option<Comparison> {
    let (way, sign) = match delays.map(|delays| OneWayDelays::new(delays, tolerance_us)) {
        [Some(forth), Some(back)] => return both_ways(forth, back, tolerance_us),
        [Some(forth), None] => (forth, 1),
        [None, back] => (back?, -1),
    };
    let is_proved = way.impossible > 2;
    if is_proved || (way.prompt >= SLOW_ANSWERS && way.bound_us > SLOW_US + tolerance_us) {
        return Some(Comparison::Offset { ahead_us: way.bound_us * sign, error_us: QUICK_US, is_proved });
    }
    let is_close = way.samples > 1 && way.bound_us.abs() <= tolerance_us;
    is_close.then_some(Comparison::Close { ahead_us: SignedMicros::ZERO, error_us: tolerance_us })
}

/// As in NTP, the estimate is the middle of the two bounds (RFC 5905 section 8).
fn both_ways(forth: OneWayDelays, back: OneWayDelays, tolerance_us: SignedMicros) -> Option<Comparison> {
    let (round_trip_us, impossible) = (forth.bound_us + back.bound_us, forth.impossible + back.impossible);
    let error_us = (round_trip_us / 2).min(QUICK_US);
    if impossible == 0 {
        let ahead_us = ((forth.bound_us - back.bound_us) / 2).clamp(-tolerance_us, tolerance_us);
        return Some(Comparison::Close { ahead_us, error_us: round_trip_us.abs() / 2 });
    }
    if round_trip_us < -tolerance_us.max(QUICK_US) {
        return (impossible > 2).then_some(Comparison::Conflict);
    }
    let ahead_us = if forth.impossible > 0 { forth.bound_us - error_us } else { error_us - back.bound_us };
    Some(Comparison::Offset { ahead_us, error_us: error_us.abs(), is_proved: true })
}
