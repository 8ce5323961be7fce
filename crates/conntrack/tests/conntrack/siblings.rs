//! When one connection's taint makes another on the same key partial.

use crosstap_packet::{Flags, Packet, Side};
use crosstap_record::{Ending, PartialReason, Record};
use crosstap_timing::{CaptureTime, SECOND};

use crate::drive::{Shard, sorted};
use crate::traffic::{Endpoints, at_one_tap};
use crate::{IDLE, MS, START};

/// An old connection lives through an outage of tap 3. Long after, `later` sends packets on its key.
/// Returns the record of the connection that they open.
fn beside_a_tainted_one(
    old_from_start: bool,
    later: impl FnOnce(&mut Endpoints, &mut Endpoints, CaptureTime) -> Vec<Packet>,
) -> Record {
    let (mut old, mut new) = (Endpoints::new(1, 7), Endpoints::new(1, 0x7000_0000));
    let mut packets = old.establish(START, MS).to_vec();
    if !old_from_start {
        packets.clear();
    }
    packets.extend((1..=10).map(|second| old.data(START + second * SECOND)));
    packets.extend(later(&mut old, &mut new, START + 10 * SECOND + 500 * MS));
    let mut shard = Shard::new();
    shard.tracker.declare_gap(3, START..START + SECOND);
    shard.feed(&at_one_tap(packets));
    shard.fail_over();
    let [old, new] = sorted(shard.finish(START + 60 * SECOND)).try_into().unwrap();
    assert_eq!(old.missing_taps[..], [3]);
    new
}

#[test]
fn a_clean_start_beside_a_silent_connection_takes_none_of_its_taint() {
    let record = beside_a_tainted_one(true, |_, new, now| new.establish(now, MS).to_vec());
    assert!(record.partial_reasons.iter().eq([PartialReason::AfterGap]));
}

#[test]
fn a_syn_may_be_a_straggler_of_a_connection_whose_start_was_missed() {
    let record = beside_a_tainted_one(false, |_, new, now| new.establish(now, MS).to_vec());
    assert_eq!(record.missing_taps[..], [3]);
}

#[test]
fn a_connection_that_a_gap_may_have_cut_from_its_earlier_piece_taints_the_next() {
    let picked_up = START + SECOND + IDLE + SECOND;
    let mut packets = vec![Endpoints::new(1, 7).data(picked_up)];
    packets.extend(Endpoints::new(1, 0x7000_0000).establish(picked_up + 100 * MS, MS));
    let mut shard = Shard::new();
    shard.tracker.declare_gap(3, START..START + SECOND);
    shard.feed(&at_one_tap(packets));
    let records = shard.finish(START + 60 * SECOND);
    assert_eq!(records.iter().map(|record| &record.missing_taps[..]).collect::<Vec<_>>(), [[3]; 2]);
}

#[test]
fn a_start_in_mid_stream_may_belong_to_the_tainted_connection() {
    let record = beside_a_tainted_one(true, |_, new, now| vec![new.data(now)]);
    assert_eq!(record.missing_taps[..], [3]);
}

#[test]
fn a_segment_that_the_tainted_connection_takes_may_be_the_others() {
    let record = beside_a_tainted_one(true, |old, new, now| {
        new.establish(now, MS).into_iter().chain([old.data(now + 10 * MS)]).collect()
    });
    assert_eq!(record.missing_taps[..], [3]);
}

#[test]
fn a_segment_that_fits_both_equally_goes_to_the_newer_and_brings_the_taint_along() {
    let record = beside_a_tainted_one(true, |_, new, now| {
        let stray_reset = Endpoints::new(1, 0xb800_0000).send(now + 10 * MS, Side::Low, Flags::RST, 0);
        new.establish(now, MS).into_iter().chain([stray_reset]).collect()
    });
    assert_eq!((record.c2s.sightings, &record.missing_taps[..]), (4, &[3][..]));
}

#[test]
fn an_eviction_marks_the_connections_that_stay_on_its_key() {
    let mut packets = Endpoints::new(1, 7).establish(START, MS).to_vec();
    packets.extend(Endpoints::new(2, 7).establish(START, MS));
    packets.push(Endpoints::new(1, 0x7000_0000).syn(START + 10 * MS));
    let mut shard = Shard::new();
    shard.feed(&at_one_tap(packets));
    shard.set_budget(shard.tracker.memory_bytes() - 1);
    shard.commit(START + SECOND);
    shard.fail_over();
    let [sibling, evicted, unrelated] = sorted(shard.finish(START + SECOND)).try_into().unwrap();
    assert_eq!(evicted.ending, Ending::Evicted);
    assert_eq!(sibling.partial_reasons.iter().collect::<Vec<_>>(), [PartialReason::AfterEviction]);
    assert!(unrelated.partial_reasons.is_empty());
}
