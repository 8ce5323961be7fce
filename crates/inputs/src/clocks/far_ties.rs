//! Compares the clocks of taps whose first frames share no traffic, by sampling their whole captures.
//!
//! Packets that a failover resends past another tap also look like a clock offset, and so do a scanner's repeated probes.
//! So an offset is believed only if replies confirm it throughout the time that both captures cover.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_clocks::far::{self, Comparison, Comparisons, PairDelays, QUICK};
use crosstap_clocks::for_each_match;
use crosstap_clocks::sieve::HashRole;
use crosstap_timing::SignedMicros;

use crate::sample::Sample;

/// The common time is cut into so many parts, of at least this length. Each must show the same on its own.
const PARTS: usize = 8;
const MIN_PART: SignedMicros = SignedMicros::from_secs(1);

/// Compares the samples of whole captures, and returns the comparisons that can be trusted, given the time that the
/// first samples cover.
pub fn find(starts: &[Range<SignedMicros>], wholes: &[Sample], tolerance: SignedMicros) -> Comparisons {
    let mut answers = BTreeMap::<_, Vec<_>>::new();
    for_each_match(wholes, |(from, first), (to, second)| {
        if second.role == HashRole::Answer {
            answers.entry((from.min(to), from.max(to))).or_default().push(TimedAnswer {
                time: if from < to { first.time } else { second.time }.since_zero().signed(),
                way: usize::from(from > to),
                delay: second.time.signed_since(first.time),
                is_prompt: second.is_prompt,
            });
        }
    });
    let whole_ranges = Vec::from_iter(wholes.iter().map(span));
    let mut comparisons = far::compare(wholes, tolerance);
    comparisons.retain(|&(a, b), comparison| {
        let (Some(ahead), Some(answers)) = (ahead(*comparison), answers.get(&(a, b))) else {
            return false;
        };
        let common = |spans: &[Range<SignedMicros>]| {
            let (a, b) = (&spans[a], &spans[b]);
            a.start.max(b.start - ahead)..a.end.min(b.end - ahead)
        };
        // Otherwise the taps shared nothing for a time that both starts cover, and then something changed.
        let starts_lie_apart = length(&common(starts)) * 2 < length(&starts[a]).min(length(&starts[b]));
        starts_lie_apart && holds_throughout(ahead, answers, common(&whole_ranges), tolerance)
    });
    comparisons
}

struct TimedAnswer {
    /// At the tap with the lower number.
    time: SignedMicros,
    /// 0 if that tap saw the question.
    way: usize,
    delay: SignedMicros,
    is_prompt: bool,
}

fn holds_throughout(
    expected: SignedMicros,
    answers: &[TimedAnswer],
    common: Range<SignedMicros>,
    tolerance: SignedMicros,
) -> bool {
    let part_length = length(&common) / PARTS as i64;
    if part_length < MIN_PART {
        return false;
    }
    let mut parts: [[PairDelays; 2]; PARTS] = Default::default();
    for answer in answers.iter().filter(|answer| common.contains(&answer.time)) {
        let part = ((answer.time - common.start).unsigned_abs() / part_length.unsigned_abs()) as usize;
        let delays = &mut parts[part.min(PARTS - 1)][answer.way];
        delays.all.push(answer.delay);
        delays.prompt += usize::from(answer.is_prompt);
    }
    parts.into_iter().all(|delays| {
        let found = far::compare_pair(delays, tolerance).and_then(ahead);
        found.is_some_and(|found| (found - expected).abs() <= tolerance.max(QUICK))
    })
}

fn ahead(comparison: Comparison) -> Option<SignedMicros> {
    match comparison {
        Comparison::Close { ahead, .. } | Comparison::Offset { ahead, .. } => Some(ahead),
        Comparison::Conflict => None,
    }
}

pub fn span(sample: &Sample) -> Range<SignedMicros> {
    let times = || sample.traffic.sightings.iter().map(|sighting| sighting.time.since_zero().signed());
    times().min().unwrap_or(SignedMicros::ZERO)..times().max().unwrap_or(SignedMicros::ZERO)
}

fn length(span: &Range<SignedMicros>) -> SignedMicros {
    span.end - span.start
}
