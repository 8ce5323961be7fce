//! Finds the packets that two taps' samples share, and compares the taps' clocks by their delays.

use std::collections::{BTreeMap, HashSet};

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

    let stalled = samples.iter().flat_map(|sample| sample.flows.stalled());
    let mut with_resends = HashSet::<u32>::from_iter(stalled.map(|name| series(name, name.sender as u64)));
    for alike in groups.clone() {
        let resent = alike.clone().filter(|(_, own)| may_be_resent(own, alike.clone()));
        with_resends.extend(resent.map(|(_, own)| own.hash as u32));
    }
    for alike in groups {
        let certain = alike.clone().filter(|(_, own)| !own.is_repeated);
        for (from, first) in certain.clone().filter(|(_, own)| !may_be_resent(own, alike.clone())) {
            for (to, second) in certain.clone().filter(|&(to, _)| to != from) {
                let is_before = match (first.role, second.role) {
                    (HashRole::Question, HashRole::Answer) => true,
                    (HashRole::Itself, HashRole::Itself) => first.ttl >= second.ttl,
                    _ => false,
                };
                if is_before {
                    let is_prompt = second.is_prompt && !with_resends.contains(&(second.hash as u32));
                    each((from, first), (to, &HashSighting { is_prompt, ..*second }));
                }
            }
        }
    }
}

/// Whether `own` may be a later sending than the others that have its hash, as after a change of path.
fn may_be_resent<'a>(own: &HashSighting, alike: impl Iterator<Item = (usize, &'a HashSighting)>) -> bool {
    let mut others = alike.filter(|&(_, other)| other.role == own.role && !std::ptr::eq(other, own));
    own.role != HashRole::Answer
        && !own.is_original
        && others.any(|(_, other)| !own.is_distinct || other.sending != own.sending)
}
