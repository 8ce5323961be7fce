//! What D-SACKs say if a snap length cuts them off, or if a capture begins with them.

use crosstap_packet::{Marks, Segment, TapId};

use crate::layouts::*;
use crate::recuts::{acked, sent};
use crate::script::*;

/// How much of a SACK option a tap shows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shown {
    LeftEdge,
    NoEdge,
}

/// As the parser gives them, for options with one block.
pub fn cut_at(taps: &[TapId], shown: Shown, mut sightings: Vec<Sighting>) -> Vec<Sighting> {
    let cut = |own: &mut Segment| {
        if shown == Shown::NoEdge {
            (own.sack_start, own.marks) = (own.ack, Marks(own.marks.0 & !Marks::DSACK.0));
        }
        own.sack_end = own.sack_start;
        if shown == Shown::NoEdge || own.marks.any(Marks::DSACK) {
            own.marks = own.marks | Marks::OPTIONS_CUT;
        }
    };
    let is_cut = |own: &&mut Sighting| taps.contains(&own.tap) && own.segment.marks.any(Marks::SACK);
    sightings.iter_mut().filter(is_cut).for_each(|own| cut(&mut own.segment));
    sightings
}

fn reported(ms: f64, bytes: u32, start: u32, end: u32) -> Sighting {
    acked(ms, bytes).sacking(7_000 + start, 7_000 + end, Marks::DSACK)
}

/// A push waits for a sleeping receiver, and is resent twice.
fn late_push() -> Vec<Sighting> {
    let tries = [200.0, 450.0, 900.0].map(|ms| sent(ms, 0, 150));
    [&tries[..], &[reported(1_000.0, 150, 0, 150), reported(1_000.05, 150, 0, 150)]].concat()
}

/// Two segments are resent needlessly, and then another is lost.
fn needless_pair(reports: &[Sighting]) -> Vec<Sighting> {
    let pair = |ms| [sent(ms, 0, 1_000), sent(ms + 0.1, 1_000, 1_000)];
    let lost = [sent(700.0, 2_000, 500).at(LOST), sent(1_000.0, 2_000, 500), acked(1_030.0, 2_500)];
    [&pair(200.0)[..], &pair(450.0), &[acked(500.0, 2_000)], reports, &lost].concat()
}

fn reports_apart() -> Vec<Sighting> {
    needless_pair(&[reported(501.0, 2_000, 0, 1_000), reported(502.0, 2_000, 1_000, 2_000)])
}

fn reports_merged() -> Vec<Sighting> {
    needless_pair(&[reported(501.0, 2_000, 0, 2_000)])
}

#[track_caller]
fn assert_cut_everywhere(story: &[Sighting], shown: Shown, expected: [Option<u32>; 3]) {
    for (layout, stack, sightings) in laid_out(&[&opening(), story]) {
        assert_eq!(
            outcome(&record(&cut_at(&[A, B], shown, sightings)).s2c),
            expected,
            "{layout:?} {stack:?}"
        );
    }
}

#[test]
fn a_dsacks_left_edge_makes_its_segment_needless() {
    assert_cut_everywhere(&late_push(), Shown::LeftEdge, [2, 2, 0].map(Some));
    assert_cut_everywhere(&reports_apart(), Shown::LeftEdge, [3, 2, 1].map(Some));
}

#[test]
fn a_left_edge_leaves_open_whether_the_next_repeat_was_lost() {
    assert_cut_everywhere(&reports_merged(), Shown::LeftEdge, [Some(3), None, None]);
}

#[test]
fn a_sack_without_edges_leaves_open_whether_a_repeat_was_lost() {
    assert_cut_everywhere(&late_push(), Shown::NoEdge, [Some(2), None, None]);
}

/// The second SACK comes after the retransmission, but still asks for it.
fn single_loss() -> Vec<Sighting> {
    let asked = |ms, end: u32| acked(ms, 0).sacking(8_000, 7_000 + end, Marks::SACK);
    let flight = [sent(200.0, 0, 1_000).at(LOST), sent(200.1, 1_000, 1_000), sent(215.0, 2_000, 1_000)];
    [&flight[..], &[asked(230.0, 2_000), sent(241.0, 0, 1_000), asked(245.0, 3_000), acked(271.0, 3_000)]]
        .concat()
}

#[test]
fn a_loss_stays_known_if_no_cut_sack_can_have_reported_its_repeat() {
    for shown in [Shown::LeftEdge, Shown::NoEdge] {
        assert_cut_everywhere(&single_loss(), shown, [1, 0, 1].map(Some));
    }
}

#[test]
fn one_tap_of_a_series_that_shows_whole_options_is_enough() {
    for (story, expected) in
        [(late_push(), [2, 2, 0]), (reports_apart(), [3, 2, 1]), (reports_merged(), [3, 2, 1])]
    {
        for (_, stack, sightings) in laid_out(&[&opening(), &story]).filter(|own| own.0 == Layout::InSeries) {
            for (tap, shown) in
                [A, B].into_iter().flat_map(|tap| [(tap, Shown::LeftEdge), (tap, Shown::NoEdge)])
            {
                let s2c = record(&cut_at(&[tap], shown, sightings.clone())).s2c;
                assert_eq!(outcome(&s2c), expected.map(Some), "{stack:?} {shown:?} at {tap}");
            }
        }
    }
}

#[test]
fn two_dsacks_that_begin_a_capture_are_two_packets() {
    for (layout, stack, mut shown) in laid_out(&[&late_push()]) {
        // Each echoes the try that it reports.
        let firsts = shown.iter_mut().filter(|own| own.segment.len == 0 && stack.has_timestamps);
        firsts.take(if layout == Layout::InSeries { 2 } else { 1 }).for_each(|own| own.segment.ts_ecr -= 450);
        let record = record(&shown);
        assert_eq!(
            (record.c2s.packets, outcome(&record.s2c)),
            (2, [2, 2, 0].map(Some)),
            "{layout:?} {stack:?}"
        );
    }
}

#[test]
fn a_mirrors_copy_of_a_first_dsack_is_no_packet() {
    let story = [sent(200.0, 0, 150), sent(450.0, 0, 150), reported(1_000.0, 150, 0, 150)];
    for (layout, stack, mut shown) in laid_out(&[&story]).filter(|own| own.0 != Layout::InSeries) {
        shown.push(shown[2].later(0.05));
        assert_eq!(record(&shown).c2s.packets, 1, "{layout:?} {stack:?}");
    }
}
