//! Finds the packets that two taps' samples share, and compares the taps' clocks by their delays.

use std::collections::{BTreeMap, HashMap, HashSet};

use crosstap_timing::SignedMicros;

use super::pair::{self, Comparison, PairDelays};
use crate::sample::Sample;
use crate::sieve::{HashRole, HashSighting, series};

/// Compares the clocks of each pair of taps that share traffic. A pair has the lower tap's number first.
pub fn compare(samples: &[Sample], tolerance: SignedMicros) -> BTreeMap<(usize, usize), Comparison> {
    let mut pairs = BTreeMap::<_, [PairDelays; 2]>::new();
    for_each_match(samples, |(from, first), (to, second)| {
        let delays = &mut pairs.entry((from.min(to), from.max(to))).or_default()[usize::from(from > to)];
        delays.all.push(second.time.signed_since(first.time));
        delays.prompt += usize::from(second.is_prompt);
    });
    let compared = pairs.into_iter().map(|(pair, delays)| Some((pair, pair::compare(delays, tolerance)?)));
    compared.flatten().collect()
}

/// Gives `each` a sighting and its tap, and then one at another tap that cannot have come before it. Nothing that a
/// retransmission could explain is given, or called prompt.
pub fn for_each_match(
    samples: &[Sample],
    mut each: impl FnMut((usize, &HashSighting), (usize, &HashSighting)),
) {
    let mut sightings = Vec::with_capacity(samples.iter().map(|sample| sample.sightings.len()).sum());
    for (sample, tap) in samples.iter().zip(0u32..) {
        sightings.extend(sample.sightings.iter().zip(0u32..).map(|(sighting, at)| (sighting.hash, tap, at)));
    }
    sightings.sort_unstable_by_key(|&(hash, ..)| hash);
    let find =
        |&(_, tap, at): &(u64, u32, u32)| (tap as usize, &samples[tap as usize].sightings[at as usize]);
    let groups = sightings.chunk_by(|a, b| a.0 == b.0).filter(|alike| alike.len() > 1);
    let groups = groups.map(|alike| alike.iter().map(find));

    let in_series = taps_in_series(samples, groups.clone());
    let stalls = samples.iter().enumerate().flat_map(|(tap, sample)| {
        sample.flows.stalls().map(move |(name, times)| ((tap, series(name, name.sender as u64)), times))
    });
    let stalls = HashMap::<_, _>::from_iter(stalls);
    let has_stalled = |tap, sent: &HashSighting| {
        let times = stalls.get(&(tap, sent.hash as u32)).copied().unwrap_or_default();
        times
            .get(times.partition_point(|stall| stall.end <= sent.time))
            .is_some_and(|stall| stall.contains(&sent.time))
    };
    for alike in groups {
        // Whether it may be a later sending than another tap's, as after a change of path.
        let may_be_resent = |(tap, own): Located| {
            let is_other_sending = |(other_tap, other): Located| match own.is_distinct {
                true => other.sending != own.sending,
                false => other_tap != tap && !in_series.contains(&(tap, other_tap)),
            };
            own.role != HashRole::Answer
                && !own.is_original
                && alike.clone().filter(|(_, other)| other.role == own.role).any(is_other_sending)
        };
        let has_resend = alike.clone().any(may_be_resent);
        let certain = alike.clone().filter(|(_, own)| !own.is_repeated);
        for (from, first) in certain.clone().filter(|&own| !may_be_resent(own)) {
            for (to, second) in certain.clone().filter(|&(to, _)| to != from) {
                let is_before = match (first.role, second.role) {
                    (HashRole::Question, HashRole::Answer) => true,
                    (HashRole::Itself, HashRole::Itself) => first.ttl >= second.ttl,
                    _ => false,
                };
                if is_before {
                    let is_prompt = second.is_prompt && !has_resend && !has_stalled(from, first);
                    each((from, first), (to, &HashSighting { is_prompt, ..*second }));
                }
            }
        }
    }
}

/// A sighting, after its tap's number.
type Located<'a> = (usize, &'a HashSighting);

/// The pairs of taps, in both orders, of which one sees little that the other does not. After a change of path, a tap
/// shares only what is resent.
fn taps_in_series<'a>(
    samples: &[Sample],
    groups: impl Iterator<Item = impl Iterator<Item = Located<'a>> + Clone>,
) -> HashSet<(usize, usize)> {
    let is_question = |sighting: &HashSighting| sighting.role == HashRole::Question && !sighting.is_distinct;
    let mut shared = HashMap::<_, usize>::new();
    for alike in groups {
        let taps = alike.filter(|(_, own)| is_question(own)).map(|(tap, _)| tap);
        for tap in taps.clone() {
            taps.clone().for_each(|other| *shared.entry((tap, other)).or_default() += 1);
        }
    }
    let all = Vec::from_iter(
        samples.iter().map(|sample| sample.sightings.iter().filter(|own| is_question(own)).count()),
    );
    shared
        .into_iter()
        .filter(|&((a, b), count)| 4 * count >= 3 * all[a].min(all[b]))
        .map(|(pair, _)| pair)
        .collect()
}
