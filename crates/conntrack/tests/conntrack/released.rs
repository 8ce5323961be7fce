//! Deltas as releases 0.6.0 and 0.8.0 stored them.

use crosstap_conntrack::{Rules, Tracker};
use crosstap_packet::{Flags, Packet, Segment};
use crosstap_record::{Direction, Inferred};
use crosstap_timing::{CaptureTime, Micros, SECOND};
use crosstap_verify::is_behind;

use crate::drive::{Shard, sightings_in, steps};
use crate::traffic::{at_one_tap, generated};
use crate::{DEFAULTS, MS};

/// Seven deltas of `full,scale=0.000002,taps=6,duration=14s`, each after its length. They have patches, vantages and
/// baselines.
const DELTAS: &[u8] = include_bytes!("version-3.deltas");
const END: CaptureTime = CaptureTime::from_secs(1_767_225_614);
const RULES: Rules = Rules { max_skew: Micros::from_millis(250), ..DEFAULTS };

/// The same traffic under [`SHORT_RULES`], so that they also have dormant connections.
const DELTAS_OF_0_8_0: &[u8] = include_bytes!("version-5.deltas");
const SHORT_RULES: Rules = Rules { idle_timeout: Micros::from_secs(6), ..RULES };

fn restored(mut input: &[u8], rules: Rules) -> Shard {
    let mut deltas = Vec::new();
    while let Some(len) = input.split_off(..size_of::<u32>()) {
        deltas.push(input.split_off(..u32::from_le_bytes(len.try_into().unwrap()) as usize).unwrap());
    }
    let mut shard = Shard::with_rules(rules);
    shard.tracker = Tracker::restore(rules, *b"benchmark secret", &deltas).unwrap();
    shard
}

#[test]
fn deltas_of_0_6_0_give_the_sums_that_it_restored_itself() {
    let mut shard = restored(DELTAS, RULES);
    let records = shard.finish(END);
    let sum = |of: fn(&Direction) -> u64| {
        records.iter().map(|record| of(&record.c2s) + of(&record.s2c)).sum::<u64>()
    };
    assert_eq!(records.len(), 168);
    assert_eq!([sum(|own| own.sightings), sum(|own| own.packets)], [17_033, 14_911]);
    assert_eq!([sum(|own| own.sighted_bytes), sum(|own| own.bytes)], [10_377_352, 9_637_891]);
    assert_eq!(sum(|own| own.taps.iter().copied().map(u64::from).sum()), 898);
    assert_eq!(sum(|own| own.retransmissions.unwrap_or(0).into()), 176);
    assert_eq!(sum(|own| own.lost_between_taps.unwrap_or(0).into()), 5);
    assert_eq!(sum(|own| own.last_seq.unwrap_or(0).into()), 554_682_597_066);
    assert_eq!(records.iter().map(|record| record.rtt_samples).sum::<u32>(), 418);
    // The rest had been booked before.
    assert_eq!(shard.sums.sum("packets", |_| true), 7_140);
}

/// A patch is read in the version of its whole entry.
#[test]
fn a_connection_that_an_earlier_release_stored_takes_no_patch() {
    let mut shard = restored(DELTAS, RULES);
    let keys = Vec::from_iter(shard.tracker.some_keys());
    let have_patches = [END, END + 500 * MS].map(|time| {
        let segment = Segment { time, flags: Flags::ACK, window: 1, ttl: 60, ..Segment::default() };
        shard.analyse(time..time + 500 * MS, &at_one_tap(keys.iter().map(|&key| Packet { key, segment })));
        shard.commit(time + 500 * MS);
        // The length of the patches follows the versions, the header and three numbers.
        shard.deltas.back().unwrap().1[2 + 8 * 8..][..8] != [0; 8]
    });
    assert_eq!(have_patches, [false, true]);
}

#[test]
fn deltas_of_0_8_0_give_the_sums_that_it_restored_itself() {
    let mut shard = restored(DELTAS_OF_0_8_0, SHORT_RULES);
    let dormant = shard.tracker.stats().dormant;
    let records = shard.finish(END);
    let sum = |of: fn(&Direction) -> u64| {
        records.iter().map(|record| of(&record.c2s) + of(&record.s2c)).sum::<u64>()
    };
    let found = [
        dormant,
        records.len() as u64,
        sum(|own| own.sightings),
        sum(|own| own.packets),
        sum(|own| own.sighted_bytes),
        sum(|own| own.bytes),
        sum(|own| own.taps.iter().copied().map(u64::from).sum()),
        sum(|own| own.retransmissions.unwrap_or(0).into()),
        sum(|own| own.lost_between_taps.unwrap_or(0).into()),
        sum(|own| own.last_seq.unwrap_or(0).into()),
        records.iter().map(|record| u64::from(record.rtt_samples)).sum(),
    ];
    assert_eq!(found, [20, 108, 14_427, 12_526, 8_380_141, 7_793_584, 584, 151, 1, 370_657_546_443, 366]);
}

/// That release waited for a tap, and exported 140 records early, at 8 s and at 12 s. The sums are those that it went on to.
#[test]
fn connections_that_0_8_0_exported_early_go_on_in_later_pieces() {
    let mut shard = restored(include_bytes!("version-5-early.deltas"), RULES);
    let sightings = generated("full,scale=0.000002,taps=6,duration=24s");
    for (step, sightings) in steps(&sightings, 2 * SECOND).filter(|(step, _)| step.start >= END) {
        shard.analyse(step.clone(), sightings);
        shard.commit(step.end);
    }
    let records = shard.finish(END + 12 * SECOND);
    let directions = records.iter().flat_map(|record| [&record.c2s, &record.s2c]);
    assert_eq!((records.len(), sightings_in(&records)), (143, 13_441));
    assert_eq!(directions.map(|own| own.signed(Inferred::Packets).unwrap()).sum::<i64>(), 11_600);
    assert!(records.iter().all(|record| is_behind(record) == record.resumed_from.is_some()));
    assert_eq!(records.iter().filter(|record| is_behind(record)).count(), 68);
}
