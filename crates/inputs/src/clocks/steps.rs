//! Tells a clock that stepped forward from a silence, by comparing it with other taps' once more.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use crosstap_capture::{Interfaces, PAUSE_US, STEADY_US};
use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, Micros, SignedMicros};

use super::pair::Comparison;
use super::senders::Senders;
use super::{ALWAYS_FRAMES, MAX_SIGHTINGS, compare};
use crate::input::Input;
use crate::sample::Sample;
use crate::seconds;
use crate::tap::CapturedTap;
use crate::tap_clock::TapClock;

/// Each comparison reads a peer's file up to the silence, so there are only a few.
const MAX_PEERS: usize = 3;
const MAX_SEARCHES: u32 = 4;
/// Senders' clocks are read after silences of this part of a step. Traffic has many before it has a long one.
const PAUSES_PER_STEP: u64 = 64;

pub struct StepFinder {
    own: Captures,
    peers: Vec<Captures>,
    tolerance_us: SignedMicros,
    /// Shorter silences are usual on this link.
    shortest_step_us: Micros,
    /// When the last pause ended.
    resumed_us: CaptureTime,
    senders: Senders,
    failed_searches: u32,
    /// The real reading will tell of the steps.
    is_quiet: bool,
}

#[derive(Clone)]
struct Captures {
    name: String,
    files: Vec<Arc<Input>>,
    interfaces: Interfaces,
    offset_us: SignedMicros,
}

impl Captures {
    fn of(tap: &CapturedTap) -> Captures {
        Captures {
            name: tap.name.clone(),
            files: tap.files.clone(),
            interfaces: tap.interfaces.clone(),
            offset_us: tap.clock_offset_us,
        }
    }

    fn sample_from(&self, stamp_us: CaptureTime) -> Sample {
        Sample::take(stamp_us, &self.files, &self.interfaces, ALWAYS_FRAMES, MAX_SIGHTINGS)
    }
}

/// The steps that reading a tap will correct.
pub struct Steps {
    first_offset_us: SignedMicros,
    /// From which timestamp on, and how far its clock is ahead then.
    steps: Vec<(CaptureTime, SignedMicros)>,
}

impl Steps {
    /// Reads the tap's files, if its clock may step.
    pub fn of(tap: &CapturedTap) -> Steps {
        Steps { first_offset_us: tap.clock_offset_us, steps: foresee(tap) }
    }

    /// Takes them out of a timestamp. One within a step's silence is no later than the frame after it.
    pub fn undo(&self, stamp_us: CaptureTime) -> CaptureTime {
        let undo = |stamp_us: CaptureTime, offset_us| {
            stamp_us.saturating_add_signed(self.first_offset_us - offset_us)
        };
        let (before, after) = self.steps.split_at(self.steps.partition_point(|step| step.0 <= stamp_us));
        let undone_us = before.last().map_or(stamp_us, |&(_, offset_us)| undo(stamp_us, offset_us));
        after.first().map_or(undone_us, |&(from_us, offset_us)| undone_us.min(undo(from_us, offset_us)))
    }

    /// Likewise, for a time that has only the tap's first correction. An open end stays open.
    pub fn undo_corrected(&self, time_us: CaptureTime) -> CaptureTime {
        if [CaptureTime::ZERO, CaptureTime::MAX].contains(&time_us) {
            return time_us;
        }
        self.undo(time_us.saturating_add_signed(self.first_offset_us))
            .saturating_add_signed(-self.first_offset_us)
    }
}

impl CapturedTap {
    /// Hashes the steps that reading will correct, and says whether there are any. They are found only beside other taps.
    pub fn identify_steps(&self, hasher: &mut impl Hasher) -> bool {
        let steps = foresee(self);
        steps.hash(hasher);
        !steps.is_empty()
    }
}

fn foresee(tap: &CapturedTap) -> Vec<(CaptureTime, SignedMicros)> {
    let Some(finder) = &tap.step_finder else { return Vec::new() };
    let (own, peers) = (finder.own.clone(), finder.peers.clone());
    let finder = StepFinder { own, peers, senders: Senders::default(), is_quiet: true, ..*finder };
    let (mut clock, mut steps) = (TapClock::new(tap.clock_offset_us, Vec::new(), Some(finder)), Vec::new());
    for mut capture in tap.files.iter().filter_map(|file| file.open_preview(&tap.interfaces)) {
        while let Ok(Some((frame, repair))) = capture.next_with_repair() {
            let offset_us = clock.offset_us;
            if clock.pass(frame.time_us, repair).is_none() {
                clock.advance(frame, repair, &mut drop);
            }
            steps.extend((clock.offset_us != offset_us).then_some((frame.time_us, clock.offset_us)));
            clock.pass_burst(&mut capture, |burst| burst.for_each(drop));
        }
    }
    steps
}

/// False if the first reading has shown that no two frames of `tap` are more than `silence_us` apart.
fn may_fall_silent(tap: &CapturedTap, silence_us: Micros) -> bool {
    let is_steady = |file: &Arc<Input>| {
        file.contents.order.is_perfect() && file.contents.order.longest_silence_us <= silence_us
    };
    let adjoin = |[earlier, later]: &[Arc<Input>; 2]| {
        later
            .head
            .first_us
            .is_some_and(|first_us| first_us.wrapping_since(earlier.contents.order.last_us) <= silence_us)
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
        tolerance_us: SignedMicros,
    ) -> Option<StepFinder> {
        let peers: Vec<_> = peers.map(Captures::of).take(MAX_PEERS).collect();
        if peers.is_empty() || sample.is_whole || !may_fall_silent(tap, tolerance_us.unsigned_abs()) {
            return None;
        }
        let shortest_step_us = (2 * sample.longest_silence_us).max(tolerance_us.unsigned_abs());
        let senders = Senders::default();
        Some(StepFinder {
            own: Captures::of(tap),
            peers,
            tolerance_us,
            shortest_step_us,
            resumed_us: CaptureTime::ZERO,
            senders,
            failed_searches: 0,
            is_quiet: false,
        })
    }

    /// It must be shown every frame that follows a longer silence.
    pub fn pause_us(&self) -> Micros {
        (self.shortest_step_us / PAUSES_PER_STEP).min(PAUSE_US)
    }

    /// The clock's new offset, if it stepped between the frame at `last_us` and this one, which is as it was stamped.
    /// Until then it was `offset_us`.
    pub fn find(
        &mut self,
        last_us: CaptureTime,
        frame: &Frame,
        offset_us: SignedMicros,
    ) -> Option<SignedMicros> {
        let time_us = frame.time_us.saturating_add_signed(-offset_us);
        let (silence_us, lead_us) = (time_us.saturating_since(last_us), self.senders.lead_us(frame, time_us));
        // An old idle spell says nothing about steady traffic. Half of the searches are kept for longer silences.
        let is_sudden = last_us >= self.resumed_us + STEADY_US
            && silence_us > self.tolerance_us.unsigned_abs()
            && self.failed_searches < MAX_SEARCHES / 2;
        if silence_us > PAUSE_US {
            self.resumed_us = time_us;
        }
        if silence_us <= self.shortest_step_us && !is_sudden {
            return None;
        }
        let is_vouched_for = lead_us.is_some_and(|lead_us| lead_us.abs() <= self.tolerance_us / 2);
        let found = if is_vouched_for { None } else { self.search(last_us, frame.time_us, offset_us) };
        match found {
            Some(_) => (self.senders, self.resumed_us) = (Senders::default(), last_us),
            // The clock did not step, so silences this long are normal on this link.
            None => self.shortest_step_us = self.shortest_step_us.max(silence_us.saturating_mul(2)),
        }
        found
    }

    fn search(
        &mut self,
        last_us: CaptureTime,
        stamp_us: CaptureTime,
        offset_us: SignedMicros,
    ) -> Option<SignedMicros> {
        if self.failed_searches == MAX_SEARCHES {
            return None;
        }
        let silence_us = stamp_us.signed_since(last_us) - offset_us;
        let mut samples = vec![self.own.sample_from(stamp_us)];
        for peer in &self.peers {
            samples.truncate(1);
            samples.push(peer.sample_from(last_us.saturating_add_signed(peer.offset_us)));
            let (ahead_us, error_us) = match compare(&samples, self.tolerance_us).into_values().next() {
                Some(Comparison::Offset { ahead_us, error_us, .. }) => (ahead_us, error_us),
                Some(Comparison::Close { ahead_us, error_us }) => (ahead_us, error_us),
                Some(Comparison::Conflict) | None => continue,
            };
            let step_us = peer.offset_us - ahead_us - offset_us;
            if step_us <= self.tolerance_us + error_us || step_us > silence_us + self.tolerance_us {
                break;
            }
            let (name, step) = (&self.own.name, seconds(step_us.unsigned_abs()));
            if !self.is_quiet {
                tracing::warn!(
                    "the clock of tap {name} stepped forward by {step}; its later times are corrected"
                );
            }
            return Some(offset_us + step_us);
        }
        self.failed_searches += 1;
        None
    }
}
