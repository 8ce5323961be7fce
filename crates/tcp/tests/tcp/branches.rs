//! Loss on a series in which not every packet passes every tap: parallel branches, a move, a sampled mirror.

use std::cell::RefCell;

use crosstap_packet::{Side, TapId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::network::{Link, Network, Talk, link_losses, most_losses};
use crate::script::*;

const D: TapId = 3;

/// From [`A`] over one of two middle taps to [`C`]. The links into [`C`] drop data.
struct Diamond {
    /// The share of the packets that pass [`D`] and not [`B`], at a time.
    share: fn(f64) -> f64,
    rng: RefCell<StdRng>,
}

impl Network for Diamond {
    fn route(&self, sender: Side, ms: f64) -> Vec<TapId> {
        let middle = if self.rng.borrow_mut().random_bool((self.share)(ms)) { D } else { B };
        if sender == Side::Low { vec![A, middle, C] } else { vec![C, middle, A] }
    }

    fn drops(&mut self, link: Link, sighting: &Sighting) -> bool {
        link.1 == C && sighting.segment.len > 0 && self.rng.get_mut().random_bool(0.05)
    }
}

fn upload(seed: u64, share: fn(f64) -> f64) -> Talk<Diamond> {
    let mut talk = Talk::new(Diamond { share, rng: StdRng::seed_from_u64(seed).into() }, Stack::ALL[0]);
    talk.open();
    (0..10).for_each(|_| talk.burst(Side::Low, 10));
    talk
}

/// The direction has all its loss. No link has more than its own, and each has the rest as loss that may be its own.
fn assert_loss_is_right(talk: &Talk<Diamond>, shown: &[Sighting]) {
    let ((records, losses), most) = (link_losses(shown), most_losses(shown));
    let truth = &talk.lost;
    assert_eq!(records[0].c2s.lost_between_taps, Some(truth.values().sum()), "the loss is wrong");
    assert!(losses.iter().all(|(link, lost)| truth.get(link) >= Some(lost)), "{losses:?} for {truth:?}");
    let may_have = |(link, lost): (&Link, &u32)| most.get(link).is_none_or(|most| most >= lost);
    assert!(truth.iter().all(may_have), "at most {most:?} for {truth:?}");
}

#[test]
fn one_branch_alone_has_all_its_loss() {
    for talk in (0..20).map(|seed| upload(seed, |_| 0.0)) {
        assert_eq!(link_losses(&talk.sightings).1, talk.lost);
        assert_eq!(most_losses(&talk.sightings).values().sum::<u32>(), talk.lost.values().sum::<u32>());
    }
}

#[test]
fn sprayed_branches_between_two_taps_lose_nothing_between_each_other() {
    for talk in (0..20).map(|seed| upload(seed, |_| 0.5)) {
        assert_loss_is_right(&talk, &talk.sightings);
    }
}

#[test]
fn what_is_lost_just_before_or_after_a_move_is_lost_between_the_taps() {
    for talk in (0..300).map(|seed| upload(seed, |ms| f64::from(ms > 600.0))) {
        assert_loss_is_right(&talk, &talk.sightings);
    }
}

/// An upload over [`B`] alone, of which a tap shows one packet in `every`.
fn sampled(seed: u64, tap: TapId, every: u32) -> (Talk<Diamond>, Vec<Sighting>) {
    let (talk, mut rng) = (upload(seed, |_| 0.0), StdRng::seed_from_u64(!seed));
    let shown = talk.sightings.iter().filter(|own| own.tap != tap || rng.random_ratio(1, every));
    let shown = shown.copied().collect();
    (talk, shown)
}

fn assert_loss_behind_sampled_mirror(seeds: std::ops::Range<u64>) {
    for (talk, shown) in seeds.map(|seed| sampled(seed, A, 10)) {
        let losses = link_losses(&shown).1;
        assert!(losses.get(&(B, C)) == talk.lost.get(&(B, C)), "the link has {losses:?} for {:?}", talk.lost);
    }
}

#[test]
fn a_link_between_full_taps_has_all_its_loss_behind_a_sampled_mirror() {
    assert_loss_behind_sampled_mirror(0..20);
}

#[test]
fn a_link_between_full_taps_has_even_its_rarest_losses_behind_a_sampled_mirror() {
    assert_loss_behind_sampled_mirror(20..1_000);
}

#[test]
fn a_sampled_mirror_puts_no_loss_on_a_sound_link() {
    for (talk, shown) in (0..100).flat_map(|seed| [2, 10].map(|every| sampled(seed, B, every))) {
        assert_loss_is_right(&talk, &shown);
    }
}

#[test]
fn the_loss_of_a_few_sprayed_segments_is_right() {
    for seed in 0..300 {
        let diamond = Diamond { share: |_| 0.5, rng: StdRng::seed_from_u64(seed).into() };
        let mut talk = Talk::new(diamond, Stack::ALL[0]);
        talk.open();
        talk.burst(Side::Low, 2);
        assert_loss_is_right(&talk, &talk.sightings);
    }
}
