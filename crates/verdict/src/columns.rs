//! Orders the taps from the client to the server.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TapId;

use crate::ladder::{Ladder, Pass, Rung, Sighting};
use crate::median::median;
use crate::rungs::Copies;

/// So many transmissions of each direction show how a pair of taps stands.
const SAMPLES: usize = 64;

pub(crate) fn arrange(all: Vec<Copies>) -> Ladder {
    let taps = order(&all);
    let columns: BTreeMap<_, _> = taps.iter().copied().zip(0..).collect();
    let rung = |Copies { sightings, frame_len }| {
        let pass = |sighting: &Sighting| Pass { column: columns[&sighting.tap], time: sighting.segment.time };
        let (mut passes, first) = (Vec::from_iter(sightings.iter().map(pass)), sightings[0]);
        passes.sort_by_key(|pass| pass.column);
        if !first.is_from_client {
            passes.reverse();
        }
        let (is_from_client, segment) = (first.is_from_client, first.segment);
        Rung { is_from_client, segment, passes, is_lost: false, is_repeat: false, frame_len }
    };
    Ladder { rungs: all.into_iter().map(rung).collect(), taps }
}

fn order(all: &[Copies]) -> Vec<TapId> {
    // By pair and direction: by how many hops and microseconds the second tap is nearer to the server.
    let mut samples = BTreeMap::<_, [Vec<(i64, i64)>; 2]>::new();
    for Copies { sightings, .. } in all {
        let pairs =
            sightings.iter().flat_map(|a| sightings.iter().filter(|b| a.tap < b.tap).map(move |b| (a, b)));
        for (a, b) in pairs {
            let sign = if a.is_from_client { 1 } else { -1 };
            let hops = i64::from(a.segment.ttl) - i64::from(b.segment.ttl);
            let delay = b.segment.time.signed_since(a.segment.time).as_micros();
            let known = &mut samples.entry((a.tap, b.tap)).or_default()[usize::from(a.is_from_client)];
            known.extend((known.len() < SAMPLES).then_some((sign * hops, sign * delay)));
        }
    }
    let taps =
        BTreeSet::from_iter(all.iter().flat_map(|copies| &copies.sightings).map(|sighting| sighting.tap));
    let mut ranks = BTreeMap::from_iter(taps.iter().map(|&tap| (tap, 0)));
    for ((a, b), directions) in samples {
        // In the sum of both directions, the clocks' offset cancels.
        let medians = directions.into_iter().filter_map(median);
        let distance = medians.fold((0, 0), |sum, (hops, delay)| (sum.0 + hops, sum.1 + delay));
        let sign = distance.cmp(&(0, 0)) as i64;
        *ranks.entry(a).or_default() -= sign;
        *ranks.entry(b).or_default() += sign;
    }
    let mut taps = Vec::from_iter(taps);
    taps.sort_by_key(|tap| ranks[tap]);
    taps
}
