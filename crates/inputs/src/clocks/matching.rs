//! Finds the packets that two taps' samples share, and compares the taps' clocks by their delays.

use std::collections::BTreeMap;

use crosstap_timing::SignedMicros;

use super::pair::{self, Comparison, PairDelays};
use crate::sample::Sample;
use crate::sieve::{HashRole, HashSighting};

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

/// Gives `each` a sighting and its tap, and then one at another tap that cannot have come before it.
pub fn for_each_match(
    samples: &[Sample],
    mut each: impl FnMut((usize, &HashSighting), (usize, &HashSighting)),
) {
    let mut sightings = Vec::with_capacity(samples.iter().map(|sample| sample.sightings.len()).sum());
    for (sample, tap) in samples.iter().zip(0u32..) {
        let certain = sample.sightings.iter().zip(0u32..).filter(|(sighting, _)| !sighting.is_repeated);
        sightings.extend(certain.map(|(sighting, at)| (sighting.hash, tap, at)));
    }
    sightings.sort_unstable_by_key(|&(hash, ..)| hash);
    let find =
        |&(_, tap, at): &(u64, u32, u32)| (tap as usize, &samples[tap as usize].sightings[at as usize]);
    for alike in sightings.chunk_by(|a, b| a.0 == b.0) {
        for (from, first) in alike.iter().map(find) {
            for (to, second) in alike.iter().map(find).filter(|&(to, _)| to != from) {
                let is_before = match (first.role, second.role) {
                    (HashRole::Question, HashRole::Answer) => true,
                    (HashRole::Itself, HashRole::Itself) => first.ttl >= second.ttl,
                    _ => false,
                };
                if is_before {
                    each((from, first), (to, second));
                }
            }
        }
    }
}
