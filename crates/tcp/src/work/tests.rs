//! Bounds the steps that one segment can cause.

use crosstap_packet::{Flags, FlowKey, Segment, Side};
use crosstap_timing::{CaptureTime, Micros};

use super::STEPS;
use crate::{Connection, Pieces, Rules, Siblings};

const RULES: Rules = Rules {
    idle_timeout: Micros::from_secs(18),
    resume_window: Micros::from_secs(600),
    max_skew: Micros::from_millis(250),
};

fn steps_of(work: impl FnOnce()) -> usize {
    STEPS.set(0);
    work();
    STEPS.get()
}

fn segment(micros: u64, sender: Side, flags: Flags, seq: u32, ack: u32) -> Segment {
    Segment {
        time: CaptureTime::from_micros(micros),
        sender,
        flags,
        seq,
        ack,
        window: 9,
        ttl: 60,
        ..Segment::default()
    }
}

/// Handshakes on one key, each tried ten times and seen at two taps.
fn handshakes(count: u32, are_answered: bool) -> Vec<Connection> {
    let mut siblings = Vec::new();
    for round in 0..10 {
        for isn in (0..count).map(|number| 1_000 + (number << 24)) {
            let time_us = 100_000 * round + u64::from(isn >> 24) * 1_000;
            let syn = segment(time_us, Side::Low, Flags::SYN, isn, 0);
            let answer = segment(time_us + 500, Side::High, Flags::SYN | Flags::ACK, isn + 77, isn + 1);
            for packet in [syn, answer].iter().take(1 + usize::from(are_answered)) {
                let packet = Segment { ip_id: 1 + round as u16, ..*packet };
                (0..2).for_each(|tap| siblings.place(tap, &packet, &RULES));
            }
        }
    }
    assert_eq!(siblings.iter().filter(|sibling| sibling.full().is_err()).count(), count as usize);
    siblings
}

#[test]
fn a_segment_plays_back_only_the_handshakes_that_it_fits_best() {
    for flags in [Flags::RST, Flags::ACK, Flags::RST | Flags::ACK, Flags::SYN | Flags::ACK] {
        let mut siblings = handshakes(64, true);
        let stray = segment(1_000_000, Side::Low, flags, 3 << 30, 3 << 30);
        let steps = steps_of(|| siblings.place(0, &stray, &RULES));
        assert!(steps <= 3 * 20, "{flags:?} took {steps} steps");
    }
}

#[test]
fn a_rejected_answer_plays_back_none_of_the_handshakes_before_it() {
    let mut siblings = handshakes(63, false);
    siblings.place(0, &segment(1_000_000, Side::High, Flags::SYN | Flags::ACK, 5, 3 << 30), &RULES);
    let steps =
        steps_of(|| siblings.place(0, &segment(1_000_100, Side::Low, Flags::RST, 3 << 30, 0), &RULES));
    assert!(steps <= 40, "{steps} steps");
}

#[test]
fn a_dormant_connection_has_its_holes_read_only_by_the_segment_that_resumes_it() {
    let mut pieces = Pieces::new(FlowKey::V4([1, 1, 1, 1, 0, 80, 2, 2, 2, 2, 9, 9]));
    let data = |time_us, seq, ack| Segment { len: 10, ..segment(time_us, Side::Low, Flags::ACK, seq, ack) };
    (0..=4_000).for_each(|number| pieces.place(0, &data(number.into(), 20 * number, 9_000), &RULES));
    // One is far off, and the other has the right sequence number.
    for stray in [data(20_000_000, 1 << 30, 3 << 30), data(20_000_001, 80_010, 1 << 31)] {
        assert_eq!(steps_of(|| pieces.place(0, &stray, &RULES)), 0);
    }
    assert_eq!(steps_of(|| pieces.place(0, &data(60_000_000, 80_010, 9_000), &RULES)), 4_000);
}

#[test]
fn a_packet_is_compared_with_few_of_those_that_wait_for_their_copies() {
    let mut pieces = Pieces::new(FlowKey::V4([1, 1, 1, 1, 0, 80, 2, 2, 2, 2, 9, 9]));
    let repeat =
        |time_us, ip_id| Segment { len: 500, ip_id, ..segment(time_us, Side::Low, Flags::ACK, 7, 9) };
    // The first copy shows that the mirror is late.
    [0, 500].into_iter().for_each(|time_us| pieces.place(0, &repeat(time_us, 1), &RULES));
    let steps =
        (1..5_000).map(|at| steps_of(|| pieces.place(0, &repeat(1_000 + u64::from(at), 1 + at), &RULES)));
    let most = steps.max().unwrap();
    assert!((256..=512).contains(&most), "{most} steps");
}
