//! Which segments fold.

use crosstap_packet::{Flags, Followers, Marks, Packet, Segment};
use crosstap_slice::fold;

/// The `index`th segment of 1,000 bytes, `index` times 100 us into a window.
fn data(index: u32) -> Segment {
    let (time_us, seq) = (u64::from(index) * 100, 1_000 * index);
    Segment { time_us, seq, ack: 7, len: 1_000, window: 9, flags: Flags::ACK, ..Segment::default() }
}

/// How many segments each item stands for.
fn sizes(segments: impl IntoIterator<Item = Segment>) -> Vec<u32> {
    let packets = segments.into_iter().map(|segment| Packet { segment, ..Packet::default() });
    fold(packets).iter().map(|item| item.segment.packets()).collect()
}

fn at(times_us: &[u64]) -> Vec<u32> {
    sizes((0..).zip(times_us).map(|(index, &time_us)| Segment { time_us, ..data(index) }))
}

fn in_order(indexes: &[u32]) -> Vec<u32> {
    sizes((0..).zip(indexes).map(|(time_us, &index)| Segment { time_us, ..data(index) }))
}

#[test]
fn the_head_stays_whole_and_the_followers_are_summed() {
    let stamped =
        |index| Segment { ts_val: index, ip_id: index as u16, marks: Marks::TIMESTAMPS, ..data(index) };
    let items = fold((1..5).map(|index| Packet { segment: stamped(index), ..Packet::default() }));
    let followers = Followers { span_us: 300, bytes: 3_000, ts_val: 3, ip_id: 3, ..Followers::default() };
    assert_eq!(
        Vec::from_iter(items.iter().map(|item| item.segment)),
        [Segment { folded: 3, followers, ..stamped(1) }]
    );
}

#[test]
fn a_round_number_a_window_and_a_pause_each_begin_a_stretch() {
    assert_eq!(sizes((60..70).map(data)), [5, 5]);
    assert_eq!(at(&[249_800, 249_900, 250_000, 250_100]), [2, 2]);
    assert_eq!(at(&[0, 2_000, 2_100, 4_200, 4_300]), [3, 2]);
}

#[test]
fn a_paced_sender_folds_once_its_pace_shows() {
    assert_eq!(at(&[0, 20_000, 41_000, 60_000, 85_000]), [1, 4]);
    assert_eq!(at(&[0, 30_000, 60_000, 90_000]), [1; 4]);
}

#[test]
fn a_leap_of_the_echo_begins_a_stretch() {
    let echoes = (0..).zip([5, 5, 7, 30, 31]);
    assert_eq!(
        sizes(echoes.map(|(index, ts_ecr)| Segment { ts_ecr, marks: Marks::TIMESTAMPS, ..data(index) })),
        [3, 2]
    );
}

#[test]
fn repeats_stay_whole_and_a_row_of_them_keeps_new_segments_whole_too() {
    assert_eq!(in_order(&[0, 1, 2, 1, 3, 4]), [3, 1, 2]);
    assert_eq!(in_order(&[0, 1, 2, 0, 1, 2, 3, 4, 5, 6, 7, 8]), [3, 1, 1, 1, 1, 1, 1, 1, 2]);
}

#[test]
fn a_direction_that_jumps_twice_is_guarded() {
    assert_eq!(in_order(&[0, 2, 3, 5, 6, 7, 8, 9, 10]), [1, 2, 1, 1, 1, 1, 2]);
}

#[test]
fn duplicate_acks_fold_only_while_their_sack_block_grows() {
    let ack = |sack_end| Segment { len: 0, sack_start: 50, sack_end, marks: Marks::SACK, ..data(0) };
    assert_eq!(sizes([60, 70, 80, 80].map(ack)), [3, 1]);
    assert_eq!(sizes([Segment { len: 0, ..data(0) }; 3]), [1; 3]);
}

#[test]
fn a_syn_or_rst_is_forgotten_only_if_it_is_first_in_its_window() {
    let paced = |index: u32| Segment { time_us: u64::from(index) * 10_000, ..data(index) };
    for flags in [Flags::SYN, Flags::RST] {
        let odd = |index| Segment { flags, ..paced(index) };
        assert_eq!(sizes([odd(0), odd(1), paced(2), paced(3), paced(4)]), [1, 1, 1, 2]);
        assert_eq!(sizes([paced(0), odd(1), paced(2), paced(3), paced(4)]), [1, 1, 3]);
    }
}
