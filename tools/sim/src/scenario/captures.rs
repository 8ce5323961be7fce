//! The eighth family of seeds: the taps' rings and pipes fail, while nodes die and links are cut.

use std::ops::Range;

use crosstap_timing::{MILLISECOND, Micros, SECOND, SteadyTime};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Kind, Scenario, clocks};
use crate::time::{RandomTimes, at};

/// A stalled tool's own buffer overflows this long after it has taken its first frame.
const BUFFERED: Micros = Micros::from_secs(3);

/// How one tap gets its frames.
#[derive(Clone, Debug, Default)]
pub struct Capture {
    pub way: CaptureWay,
    /// In time order.
    pub faults: Vec<(Range<SteadyTime>, CaptureFault)>,
}

#[derive(Clone, Copy, Debug)]
pub enum CaptureWay {
    /// Its counter tells of a drop so much later.
    Ring { counter_delay: Micros },
    /// Its tool hands over the frames of so much time at once, and writes statistics every second.
    Pipe { block: Micros },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CaptureFault {
    /// It loses the frames, and counts them.
    Drops,
    /// A pipe's tool writes nothing. It keeps the first frames, and loses the others without a word.
    Stalls,
    /// A pipe's tool is gone, and begins anew.
    Restarts,
}

impl Default for CaptureWay {
    fn default() -> CaptureWay {
        CaptureWay::Ring { counter_delay: Micros::ZERO }
    }
}

impl Capture {
    pub fn fault_at(&self, time: SteadyTime) -> Option<CaptureFault> {
        self.faults.iter().find(|(span, _)| span.contains(&time)).map(|&(_, fault)| fault)
    }

    /// Whether the frame at `time` is lost. `first_frame` gives the time of the tap's first frame from some time on.
    pub fn loses(&self, time: SteadyTime, first_frame: impl Fn(SteadyTime) -> SteadyTime) -> bool {
        let loses = |(span, fault): &(Range<_>, _)| {
            span.contains(&time)
                && (*fault != CaptureFault::Stalls || time >= first_frame(span.start) + BUFFERED)
        };
        self.faults.iter().any(loses)
    }
}

impl Scenario {
    /// Whether agents make their own batches, from frames.
    pub fn captures_frames(&self) -> bool {
        self.wrong_clock.is_some() || !self.captures.is_empty()
    }
}

pub fn scenario(seed: u64) -> Scenario {
    let (mut scenario, rng) = (clocks::scenario(seed), &mut StdRng::seed_from_u64(!seed));
    scenario.wrong_clock = None;
    scenario.faults.retain(|fault| fault.kind != Kind::TapRestart);
    // So that a gap spoils no record long after it, and most are compared.
    scenario.rules.resume_window = Micros::ZERO;
    scenario.captures = Vec::from_iter((0..scenario.taps).map(|_| capture(rng)));
    scenario
}

fn capture(rng: &mut StdRng) -> Capture {
    use CaptureFault::*;
    let (way, kinds) = match rng.random_range(0..4) {
        0 => (CaptureWay::default(), &[Drops][..]),
        1 => (CaptureWay::Ring { counter_delay: 2500 * MILLISECOND }, &[Drops][..]),
        _ => {
            let block = *[10, 100, 400].choose(rng).expect("there are lengths") * MILLISECOND;
            (CaptureWay::Pipe { block }, &[Drops, Stalls, Restarts][..])
        }
    };
    let (mut faults, mut start) = (Vec::new(), rng.random_instant(at(15)..at(100)));
    while start < at(65) {
        let longest = if rng.random() { SECOND } else { 8 * SECOND };
        let end = start + rng.random_duration(SECOND / 20..longest);
        faults.push((start..end, *kinds.choose(rng).expect("there are kinds")));
        start = end + rng.random_duration(SECOND..60 * SECOND);
    }
    Capture { way, faults }
}
