//! States as releases 0.3.0, 0.6.0 and 0.8.0 stored them.

use crosstap_packet::Marks;
use crosstap_record::Direction;
use crosstap_tcp::Connection;

use crate::routes::{LAYOUTS, route};
use crate::script::*;
use crate::transfer::Upload;

/// What it wrote after [`sightings`].
const STATE: &[u8] = include_bytes!("version-3.state");

/// Random IP IDs, and short retransmissions in a run.
fn sightings() -> Vec<Sighting> {
    let flight = |ms: f64| (0..4).map(move |at| data(ms + f64::from(at), at));
    let sent = after_handshake(flight(50.0).chain(flight(300.0))).into_iter();
    let mut sent = Vec::from_iter(sent.zip(1u16..).map(|(own, at)| own.id(at.wrapping_mul(20_011))));
    sent[1].segment.mss = 1_460;
    sent
}

#[test]
fn a_state_of_0_3_0_is_read_whole_and_goes_on() {
    let sent = sightings();
    let mut own = Connection::open(sent[0].tap, &sent[0].segment, &RULES);
    sent[1..].iter().for_each(|next| own.observe_by_general_path(next.tap, &next.segment, &RULES));
    let mut read = Connection::decode(&mut &*STATE, 3).unwrap();
    let mut written = Vec::new();
    read.encode(&mut written);
    assert_eq!(Connection::decode(&mut &written[..], crosstap_tcp::STATE_VERSION).as_ref(), Some(&read));

    let merged = client(500.0, "A", 1_400, 5_000, 3_000);
    let report = server(810.0, "A", 5_000, 4_400, 0).sacking(1_400, 4_400, Marks::DSACK);
    for next in [ack(320.0, 4), merged, merged.later(300.0), report] {
        [&mut own, &mut read]
            .into_iter()
            .for_each(|state| state.observe_by_general_path(next.tap, &next.segment, &RULES));
    }
    let record = read.record(&KEY, &RULES);
    assert_eq!(record, own.record(&KEY, &RULES));
    // The merged frame counts by the stored MSS.
    assert_eq!((record.c2s.retransmissions, record.c2s.spurious_retransmissions), (Some(6), Some(2)));
}

/// An upload with a loss on its link, and how many sightings precede the late tap's copy of the retransmission.
fn lossy_series() -> (Vec<Sighting>, usize) {
    let [upload, ..] = Upload::all(&[64]);
    let shown = upload.packets().into_iter().flat_map(|packet| packet.along(route(LAYOUTS[2], &packet), 1));
    let mut sent = shifted(&Vec::from_iter(shown), C, 120.0);
    sent.sort_by_key(|own| (own.segment.time, own.tap));
    let stored = sent.partition_point(|own| own.ms() < upload.sent_ms(64) + 60.0);
    (sent, stored)
}

#[test]
fn a_retransmission_that_is_between_two_taps_in_an_upgrade_counts_once() {
    let (sent, stored) = lossy_series();
    let mut read = Connection::decode(&mut &include_bytes!("version-3-series.state")[..], 3).unwrap();
    sent[stored..].iter().for_each(|next| read.observe_by_general_path(next.tap, &next.segment, &RULES));
    assert_eq!(read.record(&KEY, &RULES).c2s, record(&sent).c2s);
}

#[test]
fn a_dsack_after_an_upgrade_finds_a_repeat_from_before_it() {
    let report = ack(320.0, 4).sacking(1_000, 1_100, Marks::DSACK);
    assert_eq!(record(&[sightings(), vec![report]].concat()).c2s.spurious_retransmissions, Some(1));
    let mut read = Connection::decode(&mut &*STATE, 3).unwrap();
    read.observe_by_general_path(report.tap, &report.segment, &RULES);
    assert_eq!(read.record(&KEY, &RULES).c2s.spurious_retransmissions, Some(1));

    // The network has duplicated a segment that was first sent after the upgrade.
    for next in [data(330.0, 4), ack(340.0, 5).sacking(1_400, 1_500, Marks::DSACK)] {
        read.observe_by_general_path(next.tap, &next.segment, &RULES);
    }
    assert_eq!(read.record(&KEY, &RULES).c2s.spurious_retransmissions, Some(1));
}

/// What 0.8.0 wrote after [`crate::random::sightings`] of 120 seeds, end to end, but for the largest states.
const STATES_OF_0_8_0: &[u8] = include_bytes!("version-5.states");

#[test]
fn states_of_0_8_0_give_the_sums_that_it_read_itself() {
    let (mut input, mut records) = (STATES_OF_0_8_0, Vec::new());
    while !input.is_empty() {
        let (read, mut written) = (Connection::decode(&mut input, 5).unwrap(), Vec::new());
        read.encode(&mut written);
        assert_eq!(Connection::decode(&mut &written[..], crosstap_tcp::STATE_VERSION).as_ref(), Some(&read));
        records.push(read.record(&KEY, &RULES));
    }
    let sum = |of: fn(&Direction) -> u64| {
        records.iter().map(|record| of(&record.c2s) + of(&record.s2c)).sum::<u64>()
    };
    let found = [
        records.len() as u64,
        sum(|own| own.sightings),
        sum(|own| own.packets),
        sum(|own| own.sighted_bytes),
        sum(|own| own.bytes),
        sum(|own| own.taps.iter().copied().map(u64::from).sum()),
        sum(|own| own.retransmissions.unwrap_or(0).into()),
        sum(|own| own.last_seq.unwrap_or(0).into()),
        records.iter().map(|record| u64::from(record.rtt_samples)).sum(),
    ];
    assert_eq!(
        found,
        [73, 6_296, 4_636, 889_314_317_354, 812_529_327_499, 3_757, 101_396, 167_278_065_179, 14]
    );
}

#[test]
fn a_retransmission_that_0_8_0_left_between_two_taps_counts_once() {
    let (sent, stored) = lossy_series();
    let mut read = Connection::decode(&mut &include_bytes!("version-5-series.state")[..], 5).unwrap();
    sent[stored..].iter().for_each(|next| read.observe_by_general_path(next.tap, &next.segment, &RULES));
    assert_eq!(read.record(&KEY, &RULES).c2s, record(&sent).c2s);
}
