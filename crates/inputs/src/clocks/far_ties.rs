//! Ties taps whose starts share nothing, by the rest of their captures.
//!
//! What a failover resends past another tap looks like an offset too, and so do a scanner's repeated probes. So this takes
//! more than the starts do: answers, all through the time that both captures cover.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_timing::SignedMicros;

use super::pair::{self, Comparison, Delays, QUICK_US};
use crate::sample::Sample;
use crate::sieve::Role;

/// The common time is cut into so many parts, of at least this length. Each must show the same on its own.
const PARTS: usize = 8;
const MIN_PART_US: SignedMicros = SignedMicros::from_secs(1);

/// Those comparisons of the `wholes` that can be trusted, given what time the samples of the starts cover.
pub fn find(
    starts_us: &[Range<SignedMicros>],
    wholes: &[Sample],
    tolerance_us: SignedMicros,
) -> BTreeMap<(usize, usize), Comparison> {
    let mut answers = BTreeMap::<_, Vec<_>>::new();
    super::for_each_match(wholes, |(from, first), (to, second)| {
        if second.role == Role::Answer {
            answers.entry((from.min(to), from.max(to))).or_default().push(Answer {
                time_us: if from < to { first.time_us } else { second.time_us }.since_zero().signed(),
                way: usize::from(from > to),
                delay_us: second.time_us.signed_since(first.time_us),
                is_prompt: second.is_prompt,
            });
        }
    });
    let wholes_us = Vec::from_iter(wholes.iter().map(span_us));
    let mut comparisons = super::compare(wholes, tolerance_us);
    comparisons.retain(|&(a, b), comparison| {
        let (Some(ahead_us), Some(answers)) = (ahead_us(*comparison), answers.get(&(a, b))) else {
            return false;
        };
        let common_us = |spans_us: &[Range<SignedMicros>]| {
            let (a, b) = (&spans_us[a], &spans_us[b]);
            a.start.max(b.start - ahead_us)..a.end.min(b.end - ahead_us)
        };
        // Otherwise the taps shared nothing for a time that both starts cover, and then something changed.
        let starts_lie_apart =
            len_us(&common_us(starts_us)) * 2 < len_us(&starts_us[a]).min(len_us(&starts_us[b]));
        starts_lie_apart && holds_throughout(ahead_us, answers, common_us(&wholes_us), tolerance_us)
    });
    comparisons
}

struct Answer {
    /// At the tap with the lower number.
    time_us: SignedMicros,
    /// 0 if that tap saw the question.
    way: usize,
    delay_us: SignedMicros,
    is_prompt: bool,
}

fn holds_throughout(
    expected_us: SignedMicros,
    answers: &[Answer],
    common_us: Range<SignedMicros>,
    tolerance_us: SignedMicros,
) -> bool {
    let part_us = len_us(&common_us) / PARTS as i64;
    if part_us < MIN_PART_US {
        return false;
    }
    let mut parts: [[Delays; 2]; PARTS] = Default::default();
    for answer in answers.iter().filter(|answer| common_us.contains(&answer.time_us)) {
        let part = ((answer.time_us - common_us.start).unsigned_abs() / part_us.unsigned_abs()) as usize;
        let delays = &mut parts[part.min(PARTS - 1)][answer.way];
        delays.all_us.push(answer.delay_us);
        delays.prompt += usize::from(answer.is_prompt);
    }
    parts.into_iter().all(|delays| {
        let found_us = pair::compare(delays, tolerance_us).and_then(ahead_us);
        found_us.is_some_and(|found_us| (found_us - expected_us).abs() <= tolerance_us.max(QUICK_US))
    })
}

fn ahead_us(comparison: Comparison) -> Option<SignedMicros> {
    match comparison {
        Comparison::Close { ahead_us, .. } | Comparison::Offset { ahead_us, .. } => Some(ahead_us),
        Comparison::Conflict => None,
    }
}

pub fn span_us(sample: &Sample) -> Range<SignedMicros> {
    let times_us = || sample.sightings.iter().map(|sighting| sighting.time_us.since_zero().signed());
    times_us().min().unwrap_or(SignedMicros::ZERO)..times_us().max().unwrap_or(SignedMicros::ZERO)
}

fn len_us(span_us: &Range<SignedMicros>) -> SignedMicros {
    span_us.end - span_us.start
}
