//! Which clocks move, given their bounds.

use crosstap_clocks::{Bounds, Clock};
use crosstap_timing::SignedMicros;

/// Two taps that share traffic, and its least delays, there and back, on true clocks.
type Pair = (usize, usize, [i64; 2]);

/// Each way's taps, and its delay by their clocks.
fn stamped(errors_ms: &[i64], pairs: &[Pair]) -> Vec<(usize, usize, i64)> {
    let ways = pairs.iter().flat_map(|&(a, b, [forth_ms, back_ms])| [(a, b, forth_ms), (b, a, back_ms)]);
    ways.map(|(from, to, ms)| (from, to, ms + errors_ms[to] - errors_ms[from])).collect()
}

fn solve(errors_ms: &[i64], pairs: &[Pair]) -> Vec<i64> {
    let mut bounds = Bounds::none(errors_ms.len());
    for (from, to, ms) in stamped(errors_ms, pairs) {
        bounds.add(from, to, SignedMicros::from_millis(ms));
    }
    bounds.solve(&vec![Clock::default(); errors_ms.len()]).iter().map(|own| own.as_millis()).collect()
}

#[test]
fn two_clocks_that_agree_with_each_other_get_one_correction() {
    for [third, fourth] in [[[6, 6], [11, 5]], [[11, 5], [6, 6]], [[5, 11], [6, 6]]] {
        let pairs = [(0, 1, [1, 1]), (1, 2, [1, 1]), (0, 3, third), (0, 4, fourth)];
        assert_eq!(solve(&[0, 0, 0, 100, 100], &pairs), [0, 0, 0, 100, 100], "{third:?} {fourth:?}");
    }
}

/// Both have the same stamps, so no solver is right in both. The narrower bounds count.
#[test]
fn clocks_that_are_100_ms_off_behind_uneven_delays_look_like_ones_that_are_97_ms_off() {
    let pairs = |third, fourth| [(0, 1, [1, 1]), (1, 2, [1, 1]), (0, 3, third), (0, 4, fourth)];
    let worlds = [([0, 0, 0, 100, 100], pairs([8, 8], [3, 9])), ([0, 0, 0, 97, 97], pairs([11, 5], [6, 6]))];
    let [first, second] = worlds.map(|(errors_ms, pairs)| stamped(&errors_ms, &pairs));
    assert_eq!(first, second);
    assert_eq!(solve(&worlds[0].0, &worlds[0].1), [0, 0, 0, 97, 97]);
}

#[test]
fn a_sound_clock_behind_a_wrong_one_stays() {
    assert_eq!(solve(&[0, 100, 0], &[(0, 1, [3, 9]), (1, 2, [1, 1])]), [0, 100, 0]);
}

#[test]
fn a_bound_that_the_others_contradict_moves_no_clock() {
    assert_eq!(solve(&[0; 3], &[(0, 1, [5, 5]), (1, 2, [5, 5]), (0, 2, [-100, 200])]), [0; 3]);
}

#[test]
fn of_two_close_clocks_the_one_is_moved_that_a_distant_third_disagrees_with() {
    for errors_ms in [[5, 0, 0], [0, 5, 0]] {
        assert_eq!(solve(&errors_ms, &[(0, 1, [1, 1]), (1, 2, [7, 7]), (0, 2, [8, 8])]), errors_ms);
    }
}

#[test]
fn a_clock_that_is_far_off_is_moved_although_the_others_differ_by_a_hair() {
    let corrections_ms = solve(&[3_600_000, 0, 3], &[(0, 1, [1, 1]), (1, 2, [1, 1]), (0, 2, [2, 2])]);
    assert!(
        corrections_ms[0] > 3_599_990 && corrections_ms[1..].iter().all(|ms| ms.abs() <= 3),
        "{corrections_ms:?}"
    );
}

/// Uploads pass taps 0 and 1, and their ACKs 2 and 3. So nothing bounds the way from an ACK to the next segment.
#[test]
fn half_of_the_clocks_are_taken_to_be_off_alike() {
    let (errors_ms, mut bounds) = ([0, -250, 0, -250], Bounds::none(4));
    for (from, to, ms) in [(0, 1, 2), (2, 3, 2), (0, 2, 8), (0, 3, 10), (1, 2, 6), (1, 3, 8)] {
        bounds.add(from, to, SignedMicros::from_millis(ms + errors_ms[to] - errors_ms[from]));
    }
    let corrections = bounds.solve(&[Clock::default(); 4]);
    let left_ms = [0, 1, 2, 3].map(|tap| errors_ms[tap] - corrections[tap].as_millis());
    assert!(left_ms.iter().all(|ms| ms.abs_diff(left_ms[0]) <= 8), "{corrections:?}");
}
