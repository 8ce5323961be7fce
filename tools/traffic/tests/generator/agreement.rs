//! Taps that run alone add up to the truth.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use crosstap_packet::{FlowKey, TapId};
use crosstap_timing::{CaptureTime, MINUTE, Micros};
use crosstap_traffic::{Profile, Sample, Traffic};

use crate::{packets, traffic};

fn check(profile: &str) {
    assert!(silences(profile).iter().flatten().all(|&silence| silence < Micros::from_millis(17_500)));
}

/// Sightings and bytes by key, sender and tap must equal the truth's, and no key may have two owners.
/// Returns the times between a key's packets: those between connections, then those within one.
fn silences(profile: &str) -> [Vec<Micros>; 2] {
    let mut silences = [Vec::new(), Vec::new()];
    let traffic = traffic(profile);
    let mut seen = BTreeMap::<_, (u64, u64)>::new();
    let mut times = BTreeMap::<FlowKey, Vec<CaptureTime>>::new();
    for tap in 0..traffic.tap_names().len() {
        for packet in packets(&traffic, tap) {
            let sender = packet.key.endpoint(packet.segment.sender);
            let (sightings, bytes) = seen.entry((packet.key, sender, tap as TapId)).or_default();
            (*sightings, *bytes) = (*sightings + 1, *bytes + u64::from(packet.segment.len));
            times.entry(packet.key).or_default().push(packet.segment.time);
        }
    }
    assert!(!seen.is_empty());

    let mut expected = BTreeMap::<_, (u64, u64)>::new();
    for truths in traffic.truth_parts().into_iter().flat_map(|part| part.keys(Sample::ALL)) {
        let mut times = times.remove(&truths[0].key).expect("each key has one arrival, and was seen");
        times.sort_unstable();
        assert_eq!(times[0], truths.iter().map(|truth| truth.first_seen).min().unwrap());
        assert_eq!(times[times.len() - 1], truths.iter().map(|truth| truth.last_seen).max().unwrap());
        for pair in times.windows(2) {
            let within = truths.iter().any(|truth| truth.first_seen <= pair[0] && pair[1] <= truth.last_seen);
            silences[usize::from(within)].push(pair[1] - pair[0]);
        }
        for truth in truths {
            for (sender, direction) in [(truth.client, truth.c2s), (truth.server, truth.s2c)] {
                for at in direction.at_taps.iter().filter(|at| at.sightings > 0) {
                    let (sightings, bytes) = expected.entry((truth.key, sender, at.tap)).or_default();
                    (*sightings, *bytes) = (*sightings + at.sightings, *bytes + at.bytes);
                }
            }
        }
    }
    assert!(seen == expected, "{profile}");
    silences
}

#[test]
fn silences_reach_five_minutes() {
    let [between, silences] = silences("silences,seed=13,taps=14,scale=0.03,loss=0");
    assert!(between.iter().filter(|&&silence| silence > Micros::from_secs(18)).count() > 500);
    assert!(silences.iter().all(|&silence| silence < Micros::from_secs(302)));
    for minute in 0..5 {
        let within = |silence: &&Micros| **silence > Micros::from_secs(18) && **silence / MINUTE == minute;
        assert!(silences.iter().filter(within).count() > 300, "minute {minute}");
    }
}

#[test]
fn carrier_traffic_over_a_minute() {
    check("carrier,seed=11,pps=4k,packets=30");
}

#[test]
fn heavy_loss_and_offset_clocks() {
    check("demo,seed=12,taps=9,pps=4k,established=300,loss=10%,pair-loss=20%,reorder=10%,clock-skew=250ms");
}

#[test]
fn any_number_of_taps() {
    for taps in [1, 2, 3, 8, 1000] {
        check(&format!("demo,taps={taps},scale=0.1,duration=1s"));
    }
}

#[test]
fn hostile_presets() {
    check("syn-burst,scale=0.00001,duration=3s,burst-at=1s,burst=100M");
    check("syn-burst-answered,scale=0.00001,duration=3s,burst-at=1s,burst=100M");
    check("lone-syns,scale=0.002");
    check("nat,scale=0.005,duration=5s");
    check("collide,scale=0.002");
    check("elephant,scale=0.001,duration=70ms");
}

#[test]
fn a_sample_is_the_truth_of_its_keys() {
    let traffic = traffic("demo,scale=0.1");
    let sample = Sample(NonZeroU64::new(10).unwrap());
    let all: Vec<_> = traffic.truth(Sample::ALL).collect();
    let sampled: Vec<_> = traffic.truth(sample).collect();
    assert!(all.iter().filter(|truth| sample.contains(&truth.key)).eq(&sampled));
    assert!((8..=12).contains(&(all.len() / sampled.len())));
}

#[test]
fn the_seed_changes_the_traffic_and_the_start_only_moves_it() {
    let profile: Profile = "demo,taps=1,scale=0.02,duration=2s".parse().unwrap();
    let first = packets(&Traffic::new(&profile), 0);
    let moved = profile.starting_at(profile.start() + Micros::from_micros(1_234_567)).unwrap();
    let mut later = packets(&Traffic::new(&moved.to_string().parse().unwrap()), 0);
    later.iter_mut().for_each(|packet| packet.segment.time -= Micros::from_micros(1_234_567));
    assert!(first == later);

    let keys: BTreeSet<_> = first.iter().map(|packet| packet.key).collect();
    let other = packets(&Traffic::new(&profile.with("seed=2").unwrap()), 0);
    assert!(other.iter().all(|packet| !keys.contains(&packet.key)));
}
