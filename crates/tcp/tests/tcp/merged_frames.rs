//! Counts in segments, where offload has merged them and no handshake gives their size.

use crate::layouts::*;
use crate::recuts::{acked, sent};
use crate::script::*;

/// After frames of `earlier` lengths, one of `len` bytes is lost and resent.
#[track_caller]
fn assert_resent(earlier: &[u32], len: u32, segments: Option<u32>) {
    let (mut story, mut next) = (vec![acked(0.0, 0)], 0);
    for (&len, at) in earlier.iter().zip(1..) {
        story.extend([sent(f64::from(at) * 50.0, next, len), acked(f64::from(at) * 50.0 + 30.0, next + len)]);
        next += len;
    }
    story.extend([sent(500.0, next, len).at(LOST), sent(800.0, next, len), acked(830.0, next + len)]);
    for (layout, stack, shown) in laid_out(&[&story]) {
        let expected = [segments, segments.map(|_| 0), segments];
        assert_eq!(outcome(&record(&shown).s2c), expected, "{len} after {earlier:?} {layout:?} {stack:?}");
    }
}

#[test]
fn other_frames_give_the_size_of_the_segments() {
    assert_resent(&[1_448, 2_896], 2_896, Some(2));
    assert_resent(&[1_208], 7 * 1_208, Some(7));
    assert_resent(&[1_400, 300], 4 * 1_400 + 90, Some(5));
}

#[test]
fn a_frames_own_length_can_give_it() {
    assert_resent(&[300, 2_856], 3 * 1_428, Some(3));
    assert_resent(&[300], 1_448 + 390, Some(2));
}

#[test]
fn the_counts_are_null_if_nothing_gives_it() {
    assert_resent(&[300], 10 * 1_448 + 91, None);
}

#[test]
fn a_jumbo_frame_is_one_segment() {
    assert_resent(&[1_300], 8_948, Some(1));
    assert_resent(&[8_948, 1_300], 5_000, Some(1));
}
