//! Which clocks move, given their bounds.

use crosstap_clocks::{Bounds, Clock};
use crosstap_timing::SignedMicros;

/// Each pair shares traffic with these least delays, there and back, on true clocks.
fn solve(errors_ms: &[i64], pairs: &[(usize, usize, [i64; 2])]) -> Vec<i64> {
    let mut bounds = Bounds::none(errors_ms.len());
    for &(a, b, [forth_ms, back_ms]) in pairs {
        bounds.add(a, b, SignedMicros::from_millis(forth_ms + errors_ms[b] - errors_ms[a]));
        bounds.add(b, a, SignedMicros::from_millis(back_ms + errors_ms[a] - errors_ms[b]));
    }
    bounds.solve(&vec![Clock::default(); errors_ms.len()]).iter().map(|own| own.as_millis()).collect()
}

#[test]
fn two_clocks_that_agree_with_each_other_get_one_correction() {
    let pairs = [(0, 1, [1, 1]), (1, 2, [1, 1]), (0, 3, [8, 8]), (0, 4, [3, 9])];
    let corrections_ms = solve(&[0, 0, 0, 100, 100], &pairs);
    assert!([100, 97].iter().any(|&ms| corrections_ms == [0, 0, 0, ms, ms]), "{corrections_ms:?}");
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
