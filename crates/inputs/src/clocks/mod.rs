//! Samples the taps' files for the estimator in [`crosstap_clocks`], and sets what it finds.
//!
//! A connection that contradicts the corrected clocks marks itself, as it does in a live feed.

mod far_ties;
mod limits;
mod moves;
mod senders;
mod step_finder;
mod steps;
mod ties;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use crosstap_capture::Interfaces;
use crosstap_clocks::far::{self, Comparison, Comparisons, compare};
use crosstap_clocks::moves::{Delays, LEAST_SPAN};
use crosstap_clocks::nats::Translations;
use crosstap_clocks::sieve::{HashRole, HashSighting};
use crosstap_clocks::{Bounds, Clock, Course, Offset, Precedence, for_each_match};
use crosstap_timing::{CaptureTime, Micros, SignedMicros};
use rayon::prelude::*;

use self::limits::{
    ALWAYS_FRAMES, BYTES_PER_FRAME, BYTES_PER_FRAME_IN_DOUBT, FIRST_FRAMES, GROWTH, MAX_SIGHTINGS,
    MIN_SIGHTINGS, SAMPLE_FRAMES, SIGHTINGS,
};
pub use self::step_finder::StepFinder;
pub use self::steps::ClockSteps;
use self::ties::Ties;
use crate::input::{HEAD_FRAMES, InputFile, SMALL_BYTES};
use crate::prescan::{self, Prescan, PrescanReader, Prescanned};
use crate::sample::Sample;
use crate::tap::CapturedTap;

/// The start of 2000. A clock that shows an earlier time was never set.
const PLAUSIBLE: CaptureTime = CaptureTime::from_secs(946_684_800);
/// A step this long can part a connection's sightings by more than the idle timeout.
const LONG_STEP: Micros = Micros::from_secs(10);

/// Sets the offset of each tap that needs one, and returns what `reader` made of each. A NAT lies between each two of `nat_pairs`.
pub fn align<R: PrescanReader>(
    taps: &mut [CapturedTap],
    nat_pairs: &[[usize; 2]],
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
    let mut ties = compare_until_tied(taps, &mut samples, max_sightings, tolerance);
    taps.iter_mut().zip(&samples).for_each(|(tap, sample)| tap.first_stamp = sample.first);
    let has_long_silence = samples.iter().any(|sample| sample.longest_silence > LONG_STEP);
    let may_move = share_a_long_time(taps, &ties);
    let needs_wholes = has_long_silence || may_move || !ties.is_connected();
    let mut wholes =
        (needs_wholes && samples.iter().any(|sample| !sample.is_whole)).then(|| sample_to_ends(taps));
    if let Some(wholes) = wholes.as_ref().filter(|_| !ties.is_connected()) {
        // An offset that is longer than the starts leaves them nothing in common.
        let starts = Vec::from_iter(samples.iter().map(far_ties::span));
        ties = ties.tied_by(far_ties::find(&starts, wholes, tolerance));
    }
    let widest = wholes.as_ref().unwrap_or(&samples);
    let precedences = Precedence::all(widest);
    let delays =
        widest.iter().all(|sample| sample.is_whole).then(|| moves::follow(taps, widest, &precedences));
    let copies_move = delays.as_ref().is_some_and(Delays::have_moving_copies);
    let mut across = Translations::of(widest, nat_pairs, tolerance);
    across.comparisons.extend(&ties.comparisons);
    across.precedences.extend(precedences);
    let mut conflicts = correct(taps, &across.comparisons, across.precedences, copies_move, tolerance);
    for at in 0..taps.len() {
        taps[at].step_finder =
            StepFinder::new(&taps[at], &samples[at], ties.neighbours(at).map(|peer| &taps[peer]), tolerance);
    }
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
            taps[a].name,
            taps[b].name
        );
        [a, b].into_iter().for_each(|at| taps[at].gaps.push(CaptureTime::ZERO..CaptureTime::MAX));
    }
    delays.into_iter().for_each(|delays| moves::note(taps, &delays));
    prescanned
}

/// Brings the clocks within `tolerance` of each other, and then puts cause before effect. Returns the pairs of taps that
/// no offsets reconcile.
fn correct(
    taps: &mut [CapturedTap],
    comparisons: &Comparisons,
    mut precedences: Vec<Precedence>,
    copies_move: bool,
    tolerance: SignedMicros,
) -> BTreeSet<(usize, usize)> {
    let clocks = Vec::from_iter(taps.iter().map(|tap| Clock {
        is_unset: tap.first_stamp.is_none_or(|first| first < PLAUSIBLE),
        ..Clock::default()
    }));
    let far_bounds = far::bounds(taps.len(), comparisons, tolerance);
    let far = far_bounds.solve(&clocks);

    precedences.retain_mut(|own| {
        own.delay -= far[usize::from(own.to)] - far[usize::from(own.from)];
        own.time = own.time.saturating_add_signed(-far[usize::from(own.from)]);
        // Only a step, which is found later, explains more.
        own.delay.abs() <= tolerance
    });
    let clocks = far.iter().map(|far| Clock { doubt: u64::from(!far.is_zero()), ..Clock::default() });
    let mut clocks = Vec::from_iter(clocks);
    let bounds = Bounds::of(taps.len(), Precedence::by_connection(precedences.clone()));
    let near = bounds.solve(&clocks);
    clocks.iter_mut().zip(&near).for_each(|(clock, &near)| clock.correction = near);
    let (courses, offsets) = (Course::all(precedences, &clocks, copies_move), bounds.offsets(&near));
    for (((tap, far), course), offset) in taps.iter_mut().zip(far).zip(courses).zip(offsets) {
        (tap.clock_offset, tap.clock_changes, tap.clock_moves) =
            (far + course.first, course.changes, course.moves);
        tap.clock_moves.sort_by_key(|own| own.span.start);
        let error = offset.and_then(|offset| offset.error).filter(|_| tap.clock_changes.is_empty());
        let offset = Offset { ahead: tap.largest_clock_offset(), error };
        if !offset.ahead.is_zero() {
            let at_most = if tap.clock_changes.is_empty() { "" } else { "up to " };
            tracing::warn!("the clock of tap {} is {at_most}{offset}; its times are corrected", tap.name);
        }
    }
    let corrections = Vec::from_iter(taps.iter().map(|tap| tap.clock_offset));
    far::conflicts(comparisons, &corrections, tolerance).collect()
}

fn share_a_long_time(taps: &[CapturedTap], ties: &Ties) -> bool {
    let is_long = |at: usize| {
        let last = taps[at].files.iter().map(|file| file.contents.order_of(&taps[at].interfaces).last).max();
        last.zip(taps[at].first_stamp).is_some_and(|(last, first)| last.saturating_since(first) > LEAST_SPAN)
    };
    (0..taps.len()).any(|at| is_long(at) && ties.neighbours(at).any(is_long))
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
    sample.traffic.sightings.iter_mut().for_each(|sighting| sighting.time = steps.undo(sighting.time));
}

fn compare_until_tied(
    taps: &[CapturedTap],
    samples: &mut [Sample],
    max_sightings: usize,
    tolerance: SignedMicros,
) -> Ties {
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
        let ties = Ties::new(taps.len(), compare(samples, tolerance));
        let can_grow = |sample: &Sample, tap: &CapturedTap| !sample.is_exhausted && frames < limit(tap);
        // Before a clock is corrected, take a larger sample than is needed to find that nothing is wrong.
        let is_settled = ties.is_connected() && (ties.agrees() || frames >= ALWAYS_FRAMES);
        if is_settled || !samples.iter().zip(taps).any(|(sample, tap)| can_grow(sample, tap)) {
            return ties;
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
        sample
            .traffic
            .sightings
            .iter_mut()
            .for_each(|sighting| sighting.time = sighting.time.min(file.head.reached));
        sample
    });
    let proved = |samples: &[Sample]| match compare(samples, tolerance).into_values().next() {
        Some(Comparison::Offset { ahead, is_proved: true, .. }) => Some(ahead),
        _ => None,
    };
    let Some(ahead) = proved(&samples) else { return false };
    let [a_offset, b_offset] =
        [(&samples[0].traffic.flows, SignedMicros::ZERO), (&samples[1].traffic.flows, ahead)].map(
            |(flows, ahead)| {
                [flows.first(), flows.last()]
                    .map(|time| time.unwrap_or_default().since_zero().signed() - ahead)
            },
        );
    let shared = a_offset[1].min(b_offset[1]) - a_offset[0].max(b_offset[0]);
    samples.iter_mut().for_each(|sample| drop_what_resending_explains(&mut sample.traffic.sightings));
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
