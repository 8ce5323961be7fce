//! Loss is booked on the link that lost it and on no other, through pauses, dead links and new routes.

use std::ops::Range;

use crosstap_packet::{Side, TapId};
use crosstap_record::{Direction, Record};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::corrected::corrected;
use crate::network::{Link, Network, Talk, link_losses, links_with_ended_stalls};
use crate::script::*;

const D: TapId = 3;
const E: TapId = 4;
const OFFSETS_MS: [f64; 5] = [0.0, -3.0, 3.0, -200.0, 200.0];

/// The client's route and the server's.
type Routes = [&'static [TapId]; 2];

/// The link between taps A and C is the faulty one.
const FIRST_ROUTES: [Routes; 4] = [[&[A, C], &[C, A]], [&[A, C], &[B]], [&[B], &[C, A]], [&[A, C], &[]]];

#[derive(Debug)]
struct Incident {
    routes: Routes,
    dead_ms: Range<f64>,
    /// The taps that stand in for A and C from the end of the fault on.
    spares: [TapId; 2],
    /// The share of the data that the link drops while it lives.
    loss: f64,
    rng: StdRng,
}

impl Incident {
    fn on(routes: Routes) -> Incident {
        Incident { routes, dead_ms: 0.0..0.0, spares: [A, C], loss: 0.0, rng: StdRng::seed_from_u64(0) }
    }
}

impl Network for Incident {
    fn route(&self, sender: Side, ms: f64) -> Vec<TapId> {
        let stand_in = |&tap| match [A, C].iter().position(|&own| own == tap) {
            Some(at) if ms >= self.dead_ms.end => self.spares[at],
            _ => tap,
        };
        self.routes[sender as usize].iter().map(stand_in).collect()
    }

    fn drops(&mut self, link: Link, sighting: &Sighting) -> bool {
        [(A, C), (C, A)].contains(&link)
            && (self.dead_ms.contains(&sighting.ms())
                || (sighting.segment.len > 0 && self.rng.random_bool(self.loss)))
    }
}

fn sum(records: &[Record], count: fn(&Direction) -> Option<u32>) -> u32 {
    records.iter().flat_map(|record| [&record.c2s, &record.s2c]).filter_map(count).sum()
}

#[test]
fn syns_that_a_dead_link_dropped_are_on_no_link_however_long_the_back_off() {
    for (stack, offset_ms) in Stack::ALL.into_iter().flat_map(|stack| OFFSETS_MS.map(|ms| (stack, ms))) {
        for (dead_s, spare) in [12.0, 58.0, 120.0].into_iter().flat_map(|dead_s| [(dead_s, C), (dead_s, D)]) {
            let incident =
                Incident { dead_ms: 0.0..dead_s * 1e3, spares: [A, spare], ..Incident::on(FIRST_ROUTES[0]) };
            let mut talk = Talk::new(incident, stack);
            talk.open();
            talk.burst(Side::Low, 4);
            let (records, losses) = link_losses(&shifted(&talk.sightings, spare, offset_ms));
            let last = &records.last().unwrap().c2s;
            assert!(losses.is_empty() && last.lost_between.is_none(), "{stack:?} {offset_ms} {dead_s}");
            assert!(last.lost_between_taps > Some(0), "{stack:?} {offset_ms} {dead_s}");
            assert_eq!(last.lost_after_tap, Some(0), "{stack:?} {offset_ms} {dead_s}");
        }
    }
}

#[test]
fn a_link_keeps_the_loss_of_a_connection_that_pauses() {
    for (stack, offset_ms) in Stack::ALL.into_iter().flat_map(|stack| OFFSETS_MS.map(|ms| (stack, ms))) {
        for (routes, pause_s) in FIRST_ROUTES.into_iter().flat_map(|routes| [(routes, 10.0), (routes, 30.0)])
        {
            let sender = if routes[0].len() > 1 { Side::Low } else { Side::High };
            let mut talk = Talk::new(Incident { loss: 0.1, ..Incident::on(routes) }, stack);
            talk.open();
            talk.burst(sender, 40);
            for _ in 0..40 {
                talk.ms += pause_s * 1e3;
                talk.burst(sender, 1);
            }
            let (records, losses) = link_losses(&shifted(&talk.sightings, C, offset_ms));
            let found = (losses, sum(&records, |own| own.lost_after_tap));
            assert_eq!(found, (talk.lost, 0), "{stack:?} {offset_ms} {routes:?} {pause_s}");
        }
    }
}

/// A connection with pauses meets a link that loses data, dies for up to two minutes, and is repaired or replaced.
fn random_incident(seed: u64) -> (Talk<Incident>, Vec<Sighting>) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let died_ms = rng.random_range(-5e3..60e3);
    let incident = Incident {
        routes: *FIRST_ROUTES.choose(rng).unwrap(),
        dead_ms: died_ms..died_ms + rng.random_range(0.3..1.0) * [1e3, 20e3, 120e3].choose(rng).unwrap(),
        spares: *[[A, C], [A, D], [E, C], [E, D]].choose(rng).unwrap(),
        loss: *[0.0, 0.05].choose(rng).unwrap(),
        rng: StdRng::seed_from_u64(seed),
    };
    let mut talk = Talk::new(incident, *Stack::ALL.choose(rng).unwrap());
    talk.open();
    let handshake = talk.sightings.len();
    for _ in 0..12 {
        talk.burst(*[Side::Low, Side::High].choose(rng).unwrap(), *[1, 1, 3, 10].choose(rng).unwrap());
        talk.ms += *[1.0, 500.0, 5e3, 30e3].choose(rng).unwrap();
    }
    let shown = &talk.sightings[if rng.random_ratio(1, 4) { handshake } else { 0 }..];
    let shown =
        [C, D].iter().fold(shown.to_vec(), |all, &tap| shifted(&all, tap, *OFFSETS_MS.choose(rng).unwrap()));
    (talk, shown)
}

#[test]
fn no_sound_link_is_blamed() {
    for seed in (0..3_000).chain([10_519, 11_141, 16_271, 18_501]) {
        let (talk, shown) = random_incident(seed);
        let (_, losses) = link_losses(&shown);
        assert!(losses.keys().all(|link| talk.lost.get(link) > Some(&0)), "seed {seed}: {losses:?}");
    }
}

/// Three taps in series. One link is dead from 3 s on, and at `rerouted_ms` [`D`] takes the middle tap's place.
struct Chain {
    dead: Link,
    rerouted_ms: f64,
}

impl Network for Chain {
    fn route(&self, sender: Side, ms: f64) -> Vec<TapId> {
        let middle = if ms < self.rerouted_ms { B } else { D };
        if sender == Side::Low { vec![A, middle, C] } else { vec![C, middle, A] }
    }

    fn drops(&mut self, link: Link, sighting: &Sighting) -> bool {
        link == self.dead && sighting.ms() >= 3e3
    }
}

/// Each tap's clock is off by `offset_ms` in turn, both ways. Returns whether the dead link always has all its losses.
fn assert_only_the_dead_link_loses(stacks: &[Stack], offset_ms: f64, is_switched: bool) -> bool {
    let mut is_exact = true;
    let outages = [(A, B), (B, C)].map(|dead| [10e3, 63e3].map(|rerouted_ms| (dead, rerouted_ms))).concat();
    for (stack, &(dead, rerouted_ms)) in
        stacks.iter().flat_map(|&stack| outages.iter().map(move |own| (stack, own)))
    {
        for pause_ms in [1e3, 25e3] {
            let mut talk = Talk::new(Chain { dead, rerouted_ms }, stack);
            talk.open();
            for _ in 0..6 {
                talk.burst(Side::Low, 3);
                talk.burst(Side::High, 3);
                talk.ms += pause_ms;
            }
            talk.sightings.iter_mut().filter(|_| is_switched).for_each(|own| own.segment.ttl = 60);
            for (tap, ms) in [A, B, C, D].into_iter().flat_map(|tap| [(tap, offset_ms), (tap, -offset_ms)]) {
                let (_, losses) = link_losses(&shifted(&talk.sightings, tap, ms));
                assert!(
                    losses.keys().all(|&link| link == dead),
                    "a sound link is blamed: {losses:?} for {dead:?}; {stack:?} {rerouted_ms} {pause_ms}, tap {tap} by {ms}"
                );
                is_exact &= losses == talk.lost;
            }
        }
    }
    is_exact
}

#[test]
fn the_dead_link_of_three_taps_has_all_its_losses() {
    assert!(assert_only_the_dead_link_loses(&Stack::ALL, 0.0, false), "the dead link lacks losses");
}

#[test]
fn only_the_dead_link_of_three_taps_loses() {
    let stacks = Vec::from_iter(Stack::ALL.into_iter().filter(|stack| stack.has_ids || stack.has_timestamps));
    for is_switched in [false, true] {
        assert_only_the_dead_link_loses(&stacks, 0.0, is_switched);
    }
}

#[test]
fn only_the_dead_link_of_three_taps_loses_also_without_ids_or_timestamps() {
    assert_only_the_dead_link_loses(&[Stack { has_ids: false, has_timestamps: false }], 0.0, false);
}

#[test]
fn only_the_dead_link_of_three_taps_loses_also_if_their_clocks_are_far_apart() {
    assert_only_the_dead_link_loses(&Stack::ALL, 300.0, false);
}

#[test]
fn only_the_dead_link_of_three_taps_on_one_switch_loses_also_if_their_clocks_differ() {
    assert_only_the_dead_link_loses(&Stack::ALL, 20.0, true);
}

/// A>B swallows a flight. The sender repeats it through [`D`] in less time than one tap's clock is off.
fn assert_a_quickly_resent_flight_blames_no_sound_link(tap: TapId, offset_ms: f64) {
    let index = |first: u32| (first..first + 10).map(|index| (f64::from(index), index));
    let before = after_handshake([data(1e3, 0), ack(1_010.0, 1), data(2e3, 1), ack(2_010.0, 2)]);
    let flight = index(2).map(|(ms, index)| data(3e3 + ms, index));
    let retries = (0..8).map(|tries| data(3e3 + f64::from(250 << tries), 2));
    let after = index(2)
        .chain(index(12))
        .flat_map(|(ms, index)| [data(67e3 + ms, index), ack(67_010.0 + ms, index + 1)]);
    let sent = dressed(before.into_iter().chain(flight).chain(retries).chain(after).collect(), Headers::Ids);
    let mut sightings = Vec::new();
    for mut sighting in sent {
        let mut route = match sighting.ms() {
            ..3e3 => vec![A, B, C],
            ..60e3 => vec![A],
            _ => vec![A, D, C],
        };
        if sighting.segment.sender == Side::High {
            route.reverse();
        }
        for tap in route {
            sighting = sighting.routed(tap, 0.2);
            sightings.push(sighting);
        }
    }
    let (_, losses) = link_losses(&shifted(&sightings, tap, offset_ms));
    assert!(losses.keys().eq([&(A, B)]), "a sound link is blamed: {losses:?}");
}

#[test]
fn a_quickly_resent_flight_blames_no_sound_link() {
    assert_a_quickly_resent_flight_blames_no_sound_link(A, 0.0);
}

#[test]
fn nor_does_that_flight_if_the_first_taps_clock_is_ahead() {
    assert_a_quickly_resent_flight_blames_no_sound_link(A, 300.0);
}

#[test]
fn nor_does_that_flight_if_the_last_taps_clock_is_behind() {
    assert_a_quickly_resent_flight_blames_no_sound_link(C, -300.0);
}

/// One of the links of [`A`], [`B`] and [`C`] is dead both ways, until the route becomes `later`.
#[derive(Debug)]
struct Outage {
    dead: Link,
    dead_ms: Range<f64>,
    later: &'static [TapId],
}

impl Network for Outage {
    fn route(&self, sender: Side, ms: f64) -> Vec<TapId> {
        let taps = if ms < self.dead_ms.end { &[A, B, C] } else { self.later }.iter().copied();
        if sender == Side::Low { taps.collect() } else { taps.rev().collect() }
    }

    fn drops(&mut self, (up, down): Link, sighting: &Sighting) -> bool {
        [(up, down), (down, up)].contains(&self.dead) && self.dead_ms.contains(&sighting.ms())
    }
}

/// A connection with pauses meets an outage of up to two minutes among three taps, one of whose clocks is off.
fn random_outage(seed: u64) -> (Talk<Outage>, Vec<Sighting>, String) {
    random_outage_with(seed, 1.0)
}

fn random_outage_with(seed: u64, hop_ms: f64) -> (Talk<Outage>, Vec<Sighting>, String) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let died_ms = rng.random_range(1e3..40e3);
    let dead = *[(A, B), (B, C)].choose(rng).unwrap();
    let around: &[TapId] = if dead == (A, B) { &[E, B, C] } else { &[A, B, D] };
    let outage = Outage {
        dead,
        dead_ms: died_ms..died_ms + rng.random_range(0.3..1.0) * [5e3, 20e3, 120e3].choose(rng).unwrap(),
        later: [&[A, B, C][..], &[A, D, C], &[A, C], around, &[E, D]].choose(rng).unwrap(),
    };
    let stack = *Stack::ALL.choose(rng).unwrap();
    let mut talk = Talk::new(outage, stack);
    (talk.resends_flight, talk.hop_ms) = (rng.random(), hop_ms);
    talk.open();
    for _ in 0..12 {
        talk.burst(*[Side::Low, Side::High].choose(rng).unwrap(), *[1, 3, 10].choose(rng).unwrap());
        talk.ms += *[1.0, 1.0, 500.0, 5e3, 30e3].choose(rng).unwrap();
    }
    let is_switched = rng.random_ratio(1, 4);
    talk.sightings.iter_mut().filter(|_| is_switched).for_each(|own| own.segment.ttl = 60);
    let tap = *[A, B, C, *talk.network.later.iter().max().unwrap()].choose(rng).unwrap();
    let ms = *[0.0, -20.0, 20.0, -300.0, 300.0].choose(rng).unwrap();
    let shown = shifted(&talk.sightings, tap, ms);
    let (outage, flight) = (&talk.network, talk.resends_flight);
    let about =
        format!("seed {seed}: {outage:?} {stack:?} flight {flight} switched {is_switched} tap {tap} by {ms}");
    (talk, shown, about)
}

fn assert_no_sound_link_of_three_is_blamed(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        let (talk, shown, about) = random_outage(seed);
        let (_, losses) = link_losses(&shown);
        let is_right = losses.keys().all(|link| talk.lost.get(link) > Some(&0));
        assert!(is_right, "a sound link is blamed: {losses:?}; {about}");
    }
}

#[test]
fn no_sound_link_of_three_is_blamed() {
    assert_no_sound_link_of_three_is_blamed(0..2_000);
}

#[test]
fn with_true_clocks_the_dead_link_has_all_its_loss_however_short_the_outage_and_the_hops() {
    for (seed, hop_ms) in (2_000_000..2_001_000).flat_map(|seed| [(seed, 1.0), (seed, 0.05)]) {
        let (mut talk, _, about) = random_outage_with(seed, hop_ms);
        let (records, losses) = link_losses(&talk.sightings);
        talk.lost.retain(|_, lost| *lost > 0);
        let found =
            (losses, sum(&records, |own| own.retransmissions), sum(&records, |own| own.lost_after_tap));
        assert_eq!(found, (talk.lost, talk.resent, 0), "{hop_ms} ms a hop; {about}");
    }
}

/// Three taps in series, one of whose links drops a tenth of the data.
struct LossyChain(Link, StdRng);

impl Network for LossyChain {
    fn route(&self, sender: Side, _: f64) -> Vec<TapId> {
        if sender == Side::Low { vec![A, B, C] } else { vec![C, B, A] }
    }

    fn drops(&mut self, link: Link, sighting: &Sighting) -> bool {
        link == self.0 && sighting.segment.len > 0 && self.1.random_bool(0.1)
    }
}

#[test]
fn routers_order_three_close_taps_although_one_mirrors_stamps_jitter() {
    for seed in 0..1_000 {
        let (rng, mut latest_ms) = (&mut StdRng::seed_from_u64(seed), 0.0);
        let (lossy, tap) = (*[(A, B), (B, C)].choose(rng).unwrap(), *[A, B, C].choose(rng).unwrap());
        let mut talk = Talk::new(LossyChain(lossy, StdRng::seed_from_u64(!seed)), Stack::ALL[0]);
        talk.hop_ms = 0.05;
        talk.open();
        (0..4).for_each(|_| talk.burst(Side::Low, 3));
        talk.sightings.sort_by_key(|own| own.segment.time);
        for own in talk.sightings.iter_mut().filter(|own| own.tap == tap) {
            latest_ms = f64::max(latest_ms, own.ms() + rng.random_range(0.1..4.0));
            *own = own.later(latest_ms - own.ms());
        }
        let (_, losses) = link_losses(&talk.sightings);
        assert!(losses.keys().all(|&link| [(A, B), (B, C)].contains(&link)), "seed {seed}: {losses:?}");
    }
}

#[test]
fn what_is_lost_in_or_just_after_a_handshake_is_on_no_other_link_once_the_route_changes() {
    let routes = [&[A, D, C][..], &[A, C], &[E, B, C], &[A, B, D], &[E, D]];
    let stacks = Stack::ALL.into_iter().filter(|stack| stack.has_ids || stack.has_timestamps);
    for (stack, later) in stacks.flat_map(|stack| routes.map(|later| (stack, later))) {
        for (dead, hop_ms) in [(A, B), (B, C)].into_iter().flat_map(|dead| [(dead, 1.0), (dead, 5.0)]) {
            for dead_ms in [0.0, 20.0, 40.0].into_iter().flat_map(|ms| [ms..500.0, ms..2e3]) {
                let mut talk = Talk::new(Outage { dead, dead_ms, later }, stack);
                talk.hop_ms = hop_ms;
                talk.open();
                talk.burst(Side::Low, 3);
                talk.burst(Side::High, 3);
                let (_, losses) = link_losses(&talk.sightings);
                let is_right = losses.keys().all(|link| talk.lost.get(link) > Some(&0));
                assert!(is_right, "{losses:?}: {:?} {stack:?} {hop_ms}", talk.network);
            }
        }
    }
}

/// The taps that saw the flight's originals are off the new route.
fn assert_a_flight_on_new_taps_is_counted(offset_ms: f64) {
    for (stack, rerouted_ms) in Stack::ALL.into_iter().flat_map(|stack| [(stack, 10e3), (stack, 63e3)]) {
        for later in [&[E, B, C][..], &[E, D]] {
            let mut talk = Talk::new(Outage { dead: (A, B), dead_ms: 1e3..rerouted_ms, later }, stack);
            talk.resends_flight = true;
            talk.open();
            for _ in 0..3 {
                talk.burst(Side::Low, 10);
                talk.ms += 1e3;
            }
            for (&tap, ms) in later.iter().flat_map(|tap| [(tap, offset_ms), (tap, -offset_ms)]) {
                let (records, losses) = link_losses(&shifted(&talk.sightings, tap, ms));
                assert_eq!(
                    (sum(&records, |own| own.retransmissions), &losses),
                    (talk.resent, &talk.lost),
                    "a flight is miscounted: {stack:?} {rerouted_ms} {later:?}, tap {tap} by {ms}"
                );
            }
        }
    }
}

#[test]
fn a_flight_that_is_resent_past_new_taps_is_retransmitted_and_lost_on_the_dead_link() {
    [0.0, 20.0, 300.0].into_iter().for_each(assert_a_flight_on_new_taps_is_counted);
}

#[test]
fn so_is_every_flight_although_clocks_are_far_apart() {
    for seed in [48, 677] {
        let (talk, shown, about) = random_outage(seed);
        let (right, wrong) =
            talk.sightings.iter().zip(&shown).find(|(right, own)| right.ms() != own.ms()).unwrap();
        let shown = corrected(&shown, [&[A, B, C], talk.network.later], (wrong.tap, wrong.ms() - right.ms()));
        let found = sum(&records(&shown), |own| own.retransmissions);
        assert_eq!(found, talk.resent, "a flight is miscounted: {about}");
    }
}

/// The middle tap's feed stops before the link ahead of it dies, and is back before that link is.
#[test]
fn a_stall_that_began_in_a_middle_taps_gap_ends_on_no_later_link() {
    for stack in Stack::ALL {
        let mut talk = Talk::new(Outage { dead: (A, B), dead_ms: 1e3..9e3, later: &[A, B, C] }, stack);
        talk.open();
        talk.burst(Side::Low, 3);
        let gap_from_ms = talk.ms;
        talk.burst(Side::Low, 3);
        talk.ms = 1e3;
        talk.burst(Side::Low, 3);
        talk.sightings.retain(|own| own.tap != B || !(gap_from_ms..5e3).contains(&own.ms()));
        let stalled = links_with_ended_stalls(&talk.sightings);
        assert!(!stalled.contains(&(B, C)), "{stack:?}: {stalled:?}");
    }
}
