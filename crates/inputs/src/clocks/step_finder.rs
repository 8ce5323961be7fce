//! Tells a clock that stepped forward from a silence, by comparing it with other taps' once more.

use std::sync::Arc;

use crosstap_capture::{Interfaces, PAUSE, STEADY};
use crosstap_clocks::far::{Comparison, compare};
use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, Micros, SignedMicros};

use super::limits::{ALWAYS_FRAMES, MAX_SIGHTINGS};
use super::senders::Senders;
use crate::input::InputFile;
use crate::sample::Sample;
use crate::tap::CapturedTap;
use crate::text::seconds;

/// Each comparison reads a peer's file up to the silence, so there are only a few.
const MAX_PEERS: usize = 3;
const MAX_SEARCHES: u32 = 4;
/// Senders' clocks are read after silences of this part of a step. Traffic has many before it has a long one.
const PAUSES_PER_STEP: u64 = 64;

pub struct StepFinder {
    own: Captures,
    peers: Vec<Captures>,
    tolerance: SignedMicros,
    /// Shorter silences are usual on this link.
    shortest_step: Micros,
    /// When the last pause ended.
    resumed: CaptureTime,
    senders: Senders,
    failed_searches: u32,
    /// The real reading will tell of the steps.
    is_quiet: bool,
}

#[derive(Clone)]
struct Captures {
    name: String,
    files: Vec<Arc<InputFile>>,
    interfaces: Interfaces,
    offset: SignedMicros,
}

impl Captures {
    fn of(tap: &CapturedTap) -> Captures {
        Captures {
            name: tap.name.clone(),
            files: tap.files.clone(),
            interfaces: tap.interfaces.clone(),
            offset: tap.clock_offset,
        }
    }

    fn sample_from(&self, stamp: CaptureTime) -> Sample {
        Sample::take(stamp, &self.files, &self.interfaces, ALWAYS_FRAMES, MAX_SIGHTINGS)
    }
}

/// False if the first reading has shown that no two frames of `tap` are more than `silence` apart.
fn may_fall_silent(tap: &CapturedTap, silence: Micros) -> bool {
    let is_steady = |file: &Arc<InputFile>| {
        file.contents.order.is_perfect() && file.contents.order.longest_silence <= silence
    };
    let adjoin = |[earlier, later]: &[Arc<InputFile>; 2]| {
        later.head.first.is_some_and(|first| first.wrapping_since(earlier.contents.order.last) <= silence)
    };
    !(tap.interfaces == Interfaces::All
        && tap.files.iter().all(is_steady)
        && tap.files.array_windows().all(adjoin))
}

impl StepFinder {
    /// `peers` share traffic with `tap`. A step within the sample has shown in the first comparison.
    pub fn new<'a>(
        tap: &CapturedTap,
        sample: &Sample,
        peers: impl Iterator<Item = &'a CapturedTap>,
        tolerance: SignedMicros,
    ) -> Option<StepFinder> {
        let peers: Vec<_> = peers.map(Captures::of).take(MAX_PEERS).collect();
        if peers.is_empty() || sample.is_whole || !may_fall_silent(tap, tolerance.unsigned_abs()) {
            return None;
        }
        let shortest_step = (2 * sample.longest_silence).max(tolerance.unsigned_abs());
        let senders = Senders::default();
        Some(StepFinder {
            own: Captures::of(tap),
            peers,
            tolerance,
            shortest_step,
            resumed: CaptureTime::ZERO,
            senders,
            failed_searches: 0,
            is_quiet: false,
        })
    }

    /// A copy that logs no warnings, for a reading ahead of the real one.
    pub fn quiet_copy(&self) -> StepFinder {
        let (own, peers) = (self.own.clone(), self.peers.clone());
        StepFinder { own, peers, senders: Senders::default(), is_quiet: true, ..*self }
    }

    /// [`find`](Self::find) must be shown every frame that follows a longer silence.
    pub fn pause(&self) -> Micros {
        (self.shortest_step / PAUSES_PER_STEP).min(PAUSE)
    }

    /// The clock's new offset, if it stepped between the frame at `last` and this one, which is as it was stamped.
    /// Until then it was `offset`.
    pub fn find(&mut self, last: CaptureTime, frame: &Frame, offset: SignedMicros) -> Option<SignedMicros> {
        let time = frame.time.saturating_add_signed(-offset);
        let (silence, lead) = (time.saturating_since(last), self.senders.lead(frame, time));
        // An old idle spell says nothing about steady traffic. Half of the searches are kept for longer silences.
        let is_sudden = last >= self.resumed + STEADY
            && silence > self.tolerance.unsigned_abs()
            && self.failed_searches < MAX_SEARCHES / 2;
        if silence > PAUSE {
            self.resumed = time;
        }
        if silence <= self.shortest_step && !is_sudden {
            return None;
        }
        let is_vouched_for = lead.is_some_and(|lead| lead.abs() <= self.tolerance / 2);
        let found = if is_vouched_for { None } else { self.search(last, frame.time, offset) };
        match found {
            Some(_) => (self.senders, self.resumed) = (Senders::default(), last),
            // The clock did not step, so silences this long are normal on this link.
            None => self.shortest_step = self.shortest_step.max(silence.saturating_mul(2)),
        }
        found
    }

    fn search(
        &mut self,
        last: CaptureTime,
        stamp: CaptureTime,
        offset: SignedMicros,
    ) -> Option<SignedMicros> {
        if self.failed_searches == MAX_SEARCHES {
            return None;
        }
        let silence = stamp.signed_since(last) - offset;
        let mut samples = vec![self.own.sample_from(stamp)];
        for peer in &self.peers {
            samples.truncate(1);
            samples.push(peer.sample_from(last.saturating_add_signed(peer.offset)));
            let (ahead, error) = match compare(&samples, self.tolerance).into_values().next() {
                Some(Comparison::Offset { ahead, error, .. }) => (ahead, error),
                Some(Comparison::Close { ahead, error }) => (ahead, error),
                Some(Comparison::Conflict) | None => continue,
            };
            let jump = peer.offset - ahead - offset;
            if jump <= self.tolerance + error || jump > silence + self.tolerance {
                break;
            }
            let (name, step) = (&self.own.name, seconds(jump.unsigned_abs()));
            if !self.is_quiet {
                tracing::warn!(
                    "the clock of tap {name} stepped forward by {step}; its later times are corrected"
                );
            }
            return Some(offset + jump);
        }
        self.failed_searches += 1;
        None
    }
}
