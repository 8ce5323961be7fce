//! Finds taps whose clocks are off, from the traffic that they share with others.
//!
//! A reply cannot precede the packet that it answers, and a packet cannot reach a tap before it has passed
//! the one upstream. So each delay from tap A to tap B bounds how far B's clock is ahead of A's. A connection that
//! contradicts the corrected clocks marks itself, as it does in a live feed.

mod delays;
mod far_ties;
mod limits;
mod matching;
mod network;
mod pair;
mod senders;
mod slews;
mod step_finder;
mod steps;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use crosstap_capture::Interfaces;
use crosstap_timing::{CaptureTime, Micros, SignedMicros};
use rayon::prelude::*;

use self::delays::{Delay, Delays};
use self::limits::{
    ALWAYS_FRAMES, BYTES_PER_FRAME, BYTES_PER_FRAME_IN_DOUBT, FIRST_FRAMES, GROWTH, MAX_SIGHTINGS,
    MIN_SIGHTINGS, SAMPLE_FRAMES, SIGHTINGS,
};
use self::matching::{compare, for_each_match};
use self::network::ClockNetwork;
use self::pair::Comparison;
pub use self::step_finder::StepFinder;
pub use self::steps::ClockSteps;
use crate::input::{HEAD_FRAMES, InputFile, SMALL_BYTES};
use crate::prescan::{self, Prescan, PrescanReader, Prescanned};
use crate::sample::Sample;
use crate::sieve::{HashRole, HashSighting};
use crate::tap::CapturedTap;
use crate::text::seconds;

/// A step this long can part a connection's sightings by more than the idle timeout.
const LONG_STEP: Micros = Micros::from_secs(10);

/// Sets the offset of each tap that needs one, and returns what `reader` made of each.
pub fn align<R: PrescanReader>(
    taps: &mut [CapturedTap],
    tolerance: SignedMicros,
    memory_bytes: u64,
    reader: &R,
) -> Vec<Prescanned<R::Output>> {
    let max_sightings = (SIGHTINGS / taps.len()).clamp(MIN_SIGHTINGS, MAX_SIGHTINGS);
    let has_room = prescan::has_room(taps, memory_bytes);
    let first_look = |tap: &CapturedTap| {
        let frames = if tap.plain_bytes() <= SMALL_BYTES { ALWAYS_FRAMES } else { SAMPLE_FRAMES };
        let mut attempt = if has_room { Prescan::start(reader, tap) } else { Prescan::without_feed() };
        let sample = Sample::of_start(tap, frames, max_sightings, &mut attempt);
        (sample, attempt.finish(reader, tap))
    };
    let (mut samples, prescanned): (Vec<_>, _) = taps.par_iter().map(first_look).unzip();
    let mut network = compare_until_tied(taps, &mut samples, max_sightings, tolerance);
    let has_long_silence = samples.iter().any(|sample| sample.longest_silence > LONG_STEP);
    let needs_wholes = has_long_silence || !network.is_connected();
    let mut wholes =
        (needs_wholes && samples.iter().any(|sample| !sample.is_whole)).then(|| sample_to_ends(taps));
    if let Some(wholes) = wholes.as_ref().filter(|_| !network.is_connected()) {
        // An offset that is longer than the starts leaves them nothing in common.
        let starts = Vec::from_iter(samples.iter().map(far_ties::span));
        network = network.tied_by(far_ties::find(&starts, wholes, tolerance));
    }
    let delays = follow_delays(taps, &network, &samples, wholes.as_deref());
    let names: Vec<_> = taps.iter().map(|tap| tap.name.clone()).collect();
    let starts: Vec<_> = samples.iter().map(|sample| sample.first.unwrap_or(CaptureTime::ZERO)).collect();
    let offsets = network.offsets(&starts);
    for ((tap, sample), offset) in taps.iter_mut().zip(&samples).zip(&offsets) {
        tap.first_stamp = sample.first;
        let Some(offset) = offset else { continue };
        tap.clock_offset = offset.ahead;
        tracing::warn!(
            "the clock of tap {} is {:.6} s {} that of tap {}, give or take {}; its times are corrected",
            tap.name,
            offset.ahead.abs().as_secs_f64(),
            if offset.ahead > SignedMicros::ZERO { "ahead of" } else { "behind" },
            names[offset.reference],
            seconds(offset.error.unsigned_abs()),
        );
    }
    for at in 0..taps.len() {
        taps[at].step_finder = StepFinder::new(
            &taps[at],
            &samples[at],
            network.neighbours(at).map(|peer| &taps[peer]),
            tolerance,
        );
    }
    let mut conflicts = BTreeSet::from_iter(network.conflicts());
    if has_long_silence {
        // A thinned sample may have kept nothing of the few frames before a step.
        let first = |tap: &CapturedTap| {
            Sample::take(CaptureTime::ZERO, &tap.files, &tap.interfaces, FIRST_FRAMES, MIN_SIGHTINGS)
        };
        conflicts.extend(long_steps(&taps.par_iter().map(first).collect::<Vec<_>>()));
        conflicts.extend(long_steps(&samples));
        if let Some(wholes) = &mut wholes {
            wholes.par_iter_mut().zip(&*taps).for_each(|(sample, tap)| undo_steps(sample, tap));
            conflicts.extend(long_steps(wholes));
        }
    }
    for (a, b) in conflicts {
        tracing::warn!(
            "the clocks of taps {} and {} differ by more than max-skew, and no one offset fits; all records are partial",
            names[a],
            names[b]
        );
        [a, b].into_iter().for_each(|at| taps[at].gaps.push(CaptureTime::ZERO..CaptureTime::MAX));
    }
    mark_slews(taps, &delays);
    prescanned
}

/// There are none if no taps share traffic for long enough.
fn follow_delays(
    taps: &[CapturedTap],
    network: &ClockNetwork,
    samples: &[Sample],
    wholes: Option<&[Sample]>,
) -> Delays {
    let is_long = |at: usize| {
        let last = taps[at].files.iter().map(|file| file.contents.order_of(&taps[at].interfaces).last).max();
        last.zip(samples[at].first)
            .is_some_and(|(last, first)| last.saturating_since(first) > slews::LEAST_SPAN)
    };
    if !(0..taps.len()).any(|at| is_long(at) && network.neighbours(at).any(is_long)) {
        return Delays::new();
    }
    let max_sightings = (SIGHTINGS / taps.len()).max(MIN_SIGHTINGS);
    let follow = |wholes: &[Sample]| {
        delays::follow(wholes, slews::moves, |series| {
            taps.par_iter().map(|tap| Sample::opposite_of(series, tap, max_sightings)).collect()
        })
    };
    let are_whole = samples.iter().all(|sample| sample.is_whole);
    are_whole.then_some(samples).or(wholes).map_or_else(|| follow(&sample_to_ends(taps)), follow)
}

/// Makes a gap of the times at which two corrected clocks still move against each other. A gap at one of the two marks
/// all that they share, so it goes to the one that disagrees with more taps, or agrees with fewer, or else to the second.
fn mark_slews(taps: &mut [CapturedTap], delays: &Delays) {
    let find = |undo_steps: &dyn Fn(usize, CaptureTime) -> CaptureTime| {
        let correct = |tap, stamp| undo_steps(tap, stamp).saturating_add_signed(-taps[tap].clock_offset);
        let mut delays = delays.clone();
        for (&(from, to), all) in &mut delays {
            for Delay { time, delay, .. } in all.values_mut().flatten() {
                let second = correct(to, time.saturating_add_signed(*delay));
                *time = correct(from, *time);
                *delay = second.signed_since(*time);
            }
        }
        slews::find(&delays)
    };
    // Listing the steps reads the files once more.
    if find(&|_, stamp| stamp).is_empty() {
        return;
    }
    let steps: Vec<_> = taps.par_iter().map(ClockSteps::of).collect();
    let found = find(&|tap, stamp| steps[tap].undo(stamp));
    let agreements = |tap| {
        let pairs = delays.keys().filter(|&&(from, _)| from == tap).map(|&(a, b)| (a.min(b), a.max(b)));
        pairs.filter(|pair| !found.contains_key(pair)).count()
    };
    let pairs_of =
        |tap| (found.keys().filter(|&&(a, b)| a == tap || b == tap).count(), Reverse(agreements(tap)));
    for (&(a, b), times) in &found {
        let (own, other) = if pairs_of(a) > pairs_of(b) { (a, b) } else { (b, a) };
        tracing::warn!(
            "the clock of tap {} drifts or steps against that of tap {}; records of that time are partial",
            taps[own].name,
            taps[other].name
        );
        taps[own].gaps.extend_from_slice(times);
    }
}

fn sample_to_ends(taps: &[CapturedTap]) -> Vec<Sample> {
    let max_sightings = (SIGHTINGS / taps.len()).max(MIN_SIGHTINGS);
    taps.par_iter()
        .map(|tap| Sample::take(CaptureTime::ZERO, &tap.files, &tap.interfaces, u64::MAX, max_sightings))
        .collect()
}

/// The pairs of taps whose delays differ by a long step, which one of their silences could hide. No connection can
/// mark itself then, since each tap's share of it may be a record of its own.
fn long_steps(samples: &[Sample]) -> Vec<(usize, usize)> {
    let mut extremes = BTreeMap::new();
    for_each_match(samples, |(from, first), (to, second)| {
        let delay = second.time.signed_since(first.time);
        let (least, most) = extremes.entry((from, to)).or_insert((delay, None));
        *least = delay.min(*least);
        if second.is_prompt {
            *most = Some(delay).max(*most);
        }
    });
    extremes.retain(|&(from, to), (least, most)| {
        let silence = samples[from].longest_silence.max(samples[to].longest_silence);
        most.map(|most| most.abs_diff(*least))
            .is_some_and(|step| (LONG_STEP..silence + silence / 10).contains(&step))
    });
    extremes.into_keys().map(|(from, to)| (from.min(to), from.max(to))).collect()
}

fn undo_steps(sample: &mut Sample, tap: &CapturedTap) {
    let steps = ClockSteps::of(tap);
    sample.sightings.iter_mut().for_each(|sighting| sighting.time = steps.undo(sighting.time));
}

fn compare_until_tied(
    taps: &[CapturedTap],
    samples: &mut [Sample],
    max_sightings: usize,
    tolerance: SignedMicros,
) -> ClockNetwork {
    let starts_us = || taps.iter().filter_map(CapturedTap::first);
    let in_doubt =
        starts_us().max().zip(starts_us().min()).is_some_and(|(a, b)| a - b > tolerance.unsigned_abs());
    let bytes_per_frame = if in_doubt { BYTES_PER_FRAME_IN_DOUBT } else { BYTES_PER_FRAME };
    let limit = |tap: &CapturedTap| ALWAYS_FRAMES.max(tap.plain_bytes() / bytes_per_frame);
    let take = |tap: &CapturedTap, frames: u64| {
        Sample::take(CaptureTime::ZERO, &tap.files, &tap.interfaces, frames.min(limit(tap)), max_sightings)
    };
    let mut frames = SAMPLE_FRAMES;
    loop {
        let network = ClockNetwork::new(taps.len(), compare(samples, tolerance), tolerance);
        let can_grow = |sample: &Sample, tap: &CapturedTap| !sample.is_exhausted && frames < limit(tap);
        // Before a clock is corrected, take a larger sample than is needed to find that nothing is wrong.
        let is_settled = network.is_connected() && (network.agrees() || frames >= ALWAYS_FRAMES);
        if is_settled || !samples.iter().zip(taps).any(|(sample, tap)| can_grow(sample, tap)) {
            return network;
        }
        let growing = samples.par_iter_mut().zip(taps).filter(|(sample, tap)| can_grow(sample, tap));
        growing.for_each(|(sample, tap)| *sample = take(tap, frames * GROWTH));
        frames *= GROWTH;
    }
}

/// Whether two files that seem to follow each other were captured at once, on different clocks.
///
/// What is resent in a later file also seems to come after its answer. So the proof must hold without the packets
/// that could be such, or else make the files cover much the same time.
pub fn show_the_same_traffic(a: &Arc<InputFile>, b: &Arc<InputFile>, tolerance: SignedMicros) -> bool {
    let mut samples = [a, b].map(|file| {
        let mut sample = Sample::take(
            CaptureTime::ZERO,
            std::slice::from_ref(file),
            &Interfaces::All,
            HEAD_FRAMES,
            MAX_SIGHTINGS,
        );
        // What is shifted after a step back must not reach into the next file's time.
        sample.sightings.iter_mut().for_each(|sighting| sighting.time = sighting.time.min(file.head.reached));
        sample
    });
    let proved = |samples: &[Sample]| match compare(samples, tolerance).into_values().next() {
        Some(Comparison::Offset { ahead, is_proved: true, .. }) => Some(ahead),
        _ => None,
    };
    let Some(ahead) = proved(&samples) else { return false };
    let [a_offset, b_offset] =
        [(&samples[0].flows, SignedMicros::ZERO), (&samples[1].flows, ahead)].map(|(flows, ahead)| {
            [flows.first(), flows.last()].map(|time| time.unwrap_or_default().since_zero().signed() - ahead)
        });
    let shared = a_offset[1].min(b_offset[1]) - a_offset[0].max(b_offset[0]);
    samples.iter_mut().for_each(|sample| drop_what_resending_explains(&mut sample.sightings));
    shared * 2 >= (a_offset[1] - a_offset[0]).max(b_offset[1] - b_offset[0]) || proved(&samples).is_some()
}

fn drop_what_resending_explains(sightings: &mut Vec<HashSighting>) {
    let questions = sightings.iter().filter(|sighting| sighting.role == HashRole::Question);
    let asked: HashSet<_> = questions.map(|sighting| sighting.hash).collect();
    sightings.retain(|sighting| match sighting.role {
        HashRole::Question => true,
        HashRole::Answer => !asked.contains(&sighting.hash),
        HashRole::Itself => sighting.is_distinct,
    });
}
