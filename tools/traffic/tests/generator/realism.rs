//! The traffic has the proportions that its profile asks for.

use std::collections::BTreeSet;

use crosstap_packet::FlowKey;
use crosstap_timing::Micros;
use crosstap_traffic::{Profile, Sample, Traffic, Truth};

use crate::traffic;

#[track_caller]
fn near(what: &str, actual: f64, expected: f64, tolerance: f64) {
    assert!((actual / expected - 1.0).abs() < tolerance, "{what}: {actual} is not near {expected}");
}

#[test]
fn scaled_full_load_keeps_its_ratios_from_the_first_second() {
    let profile: Profile = "full,scale=0.0005,duration=20s".parse().unwrap();
    let truths: Vec<_> = Traffic::new(&profile).truth(Sample::ALL).collect();
    let sum = |each: &dyn Fn(&Truth) -> u64| truths.iter().map(each).sum::<u64>() as f64;
    let count = |test: &dyn Fn(&Truth) -> bool| sum(&|truth| test(truth).into());
    let both =
        |each: &dyn Fn(&crosstap_traffic::DirectionTruth) -> u64| sum(&|t| each(&t.c2s) + each(&t.s2c));

    near("sightings a second", both(&|way| way.sightings()) / 20.0, 875e6 * 0.0005, 0.15);
    let is_new = |truth: &Truth| truth.handshake.as_str() != "midstream";
    near("new connections a second", count(&is_new) / 20.0, 3e6 * 0.0005, 0.1);
    assert!(count(&|t| is_new(t) && t.c2s.bytes + t.s2c.bytes == 0) > 0.9 * count(&is_new));
    near("established at the start", count(&|truth| !is_new(truth)), 40e6 * 0.0005, 0.1);
    assert!(count(&|truth| truth.client.is_ipv6()) > 0.3 * truths.len() as f64);
    let several = both(&|way| if way.taps().len() > 1 { way.packets } else { 0 });
    near("packets at several taps", several / both(&|way| way.packets), 0.21, 0.2);

    let segments = both(&|way| way.bytes) / 1150.0;
    let lost = both(&|way| (way.lost_before_tap + way.lost_between_taps + way.lost_after_tap).into());
    near("loss", lost / segments, 0.01, 0.3);
    assert!(both(&|way| way.lost_between_taps.into()) > 0.0 && both(&|way| way.reordered.into()) > 0.0);
}

#[test]
fn taps_are_even_without_skew_and_uneven_with_it() {
    let spread = |profile| {
        let traffic = traffic(profile);
        let mut loads = vec![0; traffic.tap_names().len()];
        for at in
            traffic.truth(Sample::ALL).flat_map(|truth| [truth.c2s.at_taps, truth.s2c.at_taps]).flatten()
        {
            loads[usize::from(at.tap)] += at.sightings;
        }
        *loads.iter().max().unwrap() as f64 / *loads.iter().min().unwrap() as f64
    };
    assert!(spread("lone-syns,duration=300ms,skew=0") < 1.1);
    assert!(spread("lone-syns,duration=300ms") > 20.0);
}

#[test]
fn nat_traffic_reuses_ports_on_four_address_pairs() {
    let truths: Vec<_> = traffic("nat,scale=0.02,duration=10s").truth(Sample::ALL).collect();
    let pairs: BTreeSet<_> = truths.iter().map(|truth| (truth.client.ip(), truth.server.ip())).collect();
    assert_eq!(pairs.len(), 4);
    let quick = |pair: &&[Truth]| {
        pair[0].key == pair[1].key && pair[1].first_seen < pair[0].last_seen + Micros::from_millis(100)
    };
    assert!(truths.windows(2).filter(quick).count() > truths.len() / 5);
}

#[test]
fn colliding_keys_collide() {
    let keys: Vec<FlowKey> =
        traffic("collide,scale=0.003").truth(Sample::ALL).map(|truth| truth.key).collect();
    let words = |key: &FlowKey| {
        key.as_bytes().as_chunks().0.iter().map(|&word| u16::from_be_bytes(word)).collect::<Vec<_>>()
    };
    let hashes: [&dyn Fn(&FlowKey) -> u32; 3] = [
        &|key| words(key).into_iter().fold(0, |all, word| all ^ u32::from(word)),
        &|key| words(key).into_iter().map(u32::from).sum(),
        &|key| crc32fast::hash(key.as_bytes()),
    ];
    for hash in hashes {
        let mut values: Vec<_> = keys.iter().map(hash).collect();
        values.sort_unstable();
        assert!(values.chunk_by(|a, b| a == b).any(|same| same.len() > keys.len() / 4));
    }
}
