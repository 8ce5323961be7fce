//! Finds the times at which two clocks disagree even after their correction, as they do on one side of a step.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;

use super::network::Offset;
use super::pair::QUICK_US;
use crate::sample::Sample;
use crate::sieve::Role;

/// Fewer in a row may be retransmissions whose originals the tap did not see.
const MIN_RUN: usize = 4;
/// A queue between two taps may hold a packet this much longer.
const QUEUE_US: i64 = 750_000;
/// Fewer will do at the start, if they are off by over this and by about a tap's longest silence, as before a step.
/// A shorter step needs an answer that no retransmission explains.
const LONG_STEP_US: u64 = 60_000_000;
/// They will at either end of whole captures too, if they are packets that cannot be retransmissions, and off by over this.
const LONGEST_QUEUE_US: u64 = 5_000_000;
/// A disagreement lasts if it fills so many stretches in a row, each of at least this time and so many witnesses.
const LASTING_STRETCHES: usize = 8;
const STRETCH_US: u64 = 4_000_000;
const STRETCH_WITNESSES: usize = 16;

/// A packet at one tap and its answer or copy at the other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Witness {
    /// At the tap with the lower number, and at the other.
    times_us: [u64; 2],
    agrees: bool,
    is_answer: bool,
    is_off_by_silence: bool,
    /// An answer to what was sent during the capture, and which no tap shows before it. A step can lie in a silence.
    is_unasked: bool,
    is_far_copy: bool,
}

/// The pairs of taps that have such times, and those times on the corrected clock.
pub fn find(
    samples: &[Sample],
    offsets: &[Option<Offset>],
    tolerance_us: i64,
) -> impl Iterator<Item = ((usize, usize), Vec<Range<u64>>)> {
    witnesses(samples, offsets, tolerance_us)
        .into_iter()
        .map(|(pair, witnesses)| (pair, spans_us(&witnesses)))
        .filter(|(_, spans_us)| !spans_us.is_empty())
}

/// The pairs of taps between which a quarter of the answers precede their questions, for over half a minute on end.
/// A failover resends for a shorter time. Copies do not count, since a queue may delay them for any time.
pub fn lasting(samples: &[Sample], offsets: &[Option<Offset>], tolerance_us: i64) -> Vec<(usize, usize)> {
    let mut pairs = witnesses(samples, offsets, tolerance_us);
    pairs.retain(|_, witnesses| lasts(witnesses));
    pairs.into_keys().collect()
}

fn lasts(witnesses: &[Witness]) -> bool {
    let (mut in_a_row, mut from_us, mut all, mut impossible) = (0, None, 0, 0);
    witnesses.iter().filter(|witness| witness.is_answer).any(|witness| {
        let now_us = witness.times_us[0];
        (all, impossible) = (all + 1, impossible + usize::from(!witness.agrees));
        if now_us - *from_us.get_or_insert(now_us) >= STRETCH_US && all >= STRETCH_WITNESSES {
            in_a_row = if 4 * impossible >= all { in_a_row + 1 } else { 0 };
            (from_us, all, impossible) = (Some(now_us), 0, 0);
        }
        in_a_row == LASTING_STRETCHES
    })
}

/// For each pair of taps, in the order of time.
fn witnesses(
    samples: &[Sample],
    offsets: &[Option<Offset>],
    tolerance_us: i64,
) -> BTreeMap<(usize, usize), Vec<Witness>> {
    let correction =
        |tap: usize| offsets[tap].as_ref().map_or((0, 0), |offset| (offset.ahead_us, offset.error_us.abs()));
    let mut asked_us = HashMap::<u64, u64>::default();
    for (tap, sample) in samples.iter().enumerate() {
        for question in sample.sightings.iter().filter(|sighting| sighting.role == Role::Question) {
            let time_us = question.time_us.saturating_add_signed(-correction(tap).0);
            asked_us.entry(question.hash).and_modify(|us| *us = time_us.min(*us)).or_insert(time_us);
        }
    }
    // A sample may have ended before a packet, or been thinned to lower hashes.
    let reach = |(tap, sample): (usize, &Sample)| {
        let last_us = sample.flows.last_us().unwrap_or(0).saturating_add_signed(-correction(tap).0);
        let highest_hash = sample.sightings.iter().map(|sighting| sighting.hash).max();
        let may_be_thinned = sample.sightings.len() >= super::MIN_SIGHTINGS / 4;
        (if sample.is_whole { u64::MAX } else { last_us }, highest_hash.filter(|_| may_be_thinned))
    };
    let reaches = Vec::from_iter(samples.iter().enumerate().map(reach));
    let mut pairs = BTreeMap::<_, Vec<_>>::new();
    super::for_each_match(samples, |(from, first), (to, second)| {
        let [(from_us, from_error_us), (to_us, to_error_us)] =
            [(from, first), (to, second)].map(|(tap, sighting)| {
                let (ahead_us, error_us) = correction(tap);
                (sighting.time_us.saturating_add_signed(-ahead_us), error_us)
            });
        let (delay_us, limit_us) =
            (to_us as i64 - from_us as i64, tolerance_us + QUICK_US + from_error_us + to_error_us);
        let is_copy = second.role == Role::Itself && second.is_distinct;
        let is_impossible = delay_us < -limit_us || (is_copy && delay_us > limit_us + QUEUE_US);
        // A slow answer says nothing.
        if is_impossible || (second.is_prompt && delay_us <= limit_us) {
            let times_us = if from < to { [from_us, to_us] } else { [to_us, from_us] };
            let off_us = delay_us.unsigned_abs();
            let is_off_by_silence = off_us > LONG_STEP_US
                && [from, to]
                    .iter()
                    .any(|&tap| samples[tap].longest_silence_us.abs_diff(off_us) < off_us / 10);
            let is_unasked = second.role == Role::Answer
                && second.follows_syn
                && reaches
                    .iter()
                    .all(|&(us, hash)| us >= to_us && hash.is_none_or(|hash| hash >= second.hash))
                && asked_us[&second.hash] > to_us + limit_us as u64
                && [from, to].iter().any(|&tap| samples[tap].longest_silence_us + limit_us as u64 >= off_us);
            pairs.entry((from.min(to), from.max(to))).or_default().push(Witness {
                times_us,
                agrees: !is_impossible,
                is_answer: second.role == Role::Answer,
                is_off_by_silence,
                is_unasked,
                is_far_copy: is_copy
                    && off_us > LONGEST_QUEUE_US
                    && samples[from].is_whole
                    && samples[to].is_whole,
            });
        }
    });
    pairs.values_mut().for_each(|witnesses| witnesses.sort_unstable());
    pairs
}

/// Each reaches from the last witness that agrees to the next.
fn spans_us(witnesses: &[Witness]) -> Vec<Range<u64>> {
    let (mut spans_us, mut end) = (Vec::new(), 0);
    for run in witnesses.chunk_by(|a, b| a.agrees == b.agrees) {
        let start = end;
        end += run.len();
        let is_before_step = start == 0
            && end < witnesses.len()
            && (run.iter().all(|witness| witness.is_off_by_silence)
                || run.iter().any(|witness| witness.is_unasked));
        let is_at_edge = (start == 0) != (end == witnesses.len());
        let is_beside_step = is_at_edge && run.iter().any(|witness| witness.is_far_copy);
        if !run[0].agrees && (run.len() >= MIN_RUN || is_before_step || is_beside_step) {
            let around = &witnesses[start.saturating_sub(1)..witnesses.len().min(end + 1)];
            let times_us = || around.iter().flat_map(|witness| witness.times_us);
            let from_us = times_us().min().filter(|_| start > 0).unwrap_or(0);
            spans_us.push(from_us..times_us().max().filter(|_| end < witnesses.len()).unwrap_or(u64::MAX));
        }
    }
    spans_us
}
