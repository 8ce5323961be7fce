//! Connections past taps whose clocks the estimator has corrected.

use std::net::SocketAddr;

use crosstap_clocks::{Bounds, Clock, KeyPast, KeySampler};
use crosstap_packet::{FlowKey, Side, TapId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::network::{Link, Network, Talk, link_losses};
use crate::script::*;

const TAPS: usize = 5;

/// What the estimator takes off each tap's stamps, in milliseconds, once it has seen these connections.
fn corrections_ms(connections: &[Vec<Sighting>]) -> Vec<f64> {
    let mut sampler = KeySampler::default();
    sampler.begin_step(connections.len() as u32);
    for (sightings, host) in connections.iter().zip(1..) {
        let ends = [([10, 0, 0, host], 1024), ([10, 0, 1, 2], 80)].map(SocketAddr::from);
        let packets = sightings.iter().map(|own| (own.tap, own.segment));
        sampler.add(&FlowKey::of(ends[0], ends[1]).unwrap().0, || KeyPast::Nothing, packets);
    }
    let corrections = Bounds::of(TAPS, sampler.take_evidence().precedences).solve(&[Clock::default(); TAPS]);
    corrections.iter().map(|own| own.as_secs_f64() * 1e3).collect()
}

/// A connection's sightings, corrected by twenty others that pass each of the `routes` with the same wrong clock.
pub fn corrected(
    sightings: &[Sighting],
    routes: [&'static [TapId]; 2],
    (tap, ms): (TapId, f64),
) -> Vec<Sighting> {
    struct Sound(&'static [TapId]);
    impl Network for Sound {
        fn route(&self, sender: Side, _: f64) -> Vec<TapId> {
            let taps = self.0.iter().copied();
            if sender == Side::Low { taps.collect() } else { taps.rev().collect() }
        }

        fn drops(&mut self, _: Link, _: &Sighting) -> bool {
            false
        }
    }
    let others = routes.map(|route| {
        let mut talk = Talk::new(Sound(route), Stack { has_ids: true, has_timestamps: true });
        talk.open();
        talk.burst(Side::Low, 3);
        vec![shifted(&talk.sightings, tap, ms); 20]
    });
    with_errors(sightings, &Vec::from_iter(corrections_ms(&others.concat()).iter().map(|taken| -taken)))
}

fn with_errors(sightings: &[Sighting], errors_ms: &[f64]) -> Vec<Sighting> {
    sightings.iter().map(|own| own.later(errors_ms[usize::from(own.tap)])).collect()
}

/// Three taps in series, one of whose links drops 4% of the data.
struct Lossy(Link, StdRng);

impl Network for Lossy {
    fn route(&self, sender: Side, _: f64) -> Vec<TapId> {
        if sender == Side::Low { vec![A, B, C] } else { vec![C, B, A] }
    }

    fn drops(&mut self, link: Link, sighting: &Sighting) -> bool {
        link == self.0 && sighting.segment.len > 0 && self.1.random_bool(0.04)
    }
}

/// A connection with pauses, past taps that are `hop_ms` apart. A quarter have one TTL at all of them.
fn lossy_talk(seed: u64, hop_ms: f64) -> Talk<Lossy> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let link = *[(A, B), (B, C)].choose(rng).unwrap();
    let mut talk = Talk::new(Lossy(link, StdRng::seed_from_u64(!seed)), *Stack::ALL.choose(rng).unwrap());
    talk.hop_ms = hop_ms;
    talk.open();
    for _ in 0..12 {
        talk.burst(
            *[Side::Low, Side::Low, Side::High].choose(rng).unwrap(),
            *[1, 3, 10].choose(rng).unwrap(),
        );
        talk.ms += *[1.0, 1.0, 500.0, 5e3, 30e3].choose(rng).unwrap();
    }
    let is_switched = rng.random_ratio(1, 4);
    talk.sightings.iter_mut().filter(|_| is_switched).for_each(|own| own.segment.ttl = 60);
    talk
}

/// How many of 3,000 connections blame a sound link, without and with the corrections. Each hundred have clocks of their
/// own, which are off by up to `each_ms` and one by `one_ms` more. The estimator sees twenty other connections.
fn blamed(hop_ms: f64, each_ms: f64, one_ms: f64) -> [usize; 2] {
    let mut blamed = [0; 2];
    for first in (0..30).map(|round| 2_000_000 + 120 * round) {
        let rng = &mut StdRng::seed_from_u64(first);
        let mut errors_ms = [(); TAPS].map(|()| rng.random_range(-1.0..1.0) * each_ms);
        errors_ms[rng.random_range(0..3)] += if rng.random() { one_ms } else { -one_ms };
        let earlier =
            (first..first + 20).map(|seed| with_errors(&lossy_talk(seed, hop_ms).sightings, &errors_ms));
        let corrections_ms = corrections_ms(&Vec::from_iter(earlier));
        let left_ms =
            Vec::from_iter(errors_ms.iter().zip(corrections_ms).map(|(error, taken)| error - taken));
        for talk in (first + 20..first + 120).map(|seed| lossy_talk(seed, hop_ms)) {
            for (blamed, errors_ms) in blamed.iter_mut().zip([&errors_ms[..], &left_ms]) {
                let (_, losses) = link_losses(&with_errors(&talk.sightings, errors_ms));
                *blamed += usize::from(losses.keys().any(|&link| link != talk.network.0));
            }
        }
    }
    blamed
}

#[test]
fn no_sound_link_is_blamed_once_the_clocks_of_close_taps_are_corrected() {
    for hop_ms in [0.05, 1.0] {
        for (each_ms, one_ms) in [(0.1, 0.0), (1.0, 0.0), (5.0, 0.0), (0.1, 20.0), (0.1, 200.0)] {
            let [before, after] = blamed(hop_ms, each_ms, one_ms);
            println!(
                "{hop_ms} ms apart, each {each_ms} ms off and one {one_ms}: {before} blame a sound link, then {after}"
            );
            assert_eq!(after, 0, "a sound link is blamed");
        }
    }
}

#[test]
fn true_clocks_are_not_moved_by_loss_or_pauses() {
    for (hop_ms, first) in [0.05, 1.0].into_iter().flat_map(|ms| (0..10).map(move |round| (ms, 20 * round))) {
        let connections = Vec::from_iter((first..first + 20).map(|seed| lossy_talk(seed, hop_ms).sightings));
        assert_eq!(corrections_ms(&connections), [0.0; TAPS]);
    }
}
