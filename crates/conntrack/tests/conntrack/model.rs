//! The tracker's rules in the plainest form: one packet at a time, every connection in full.

use std::collections::BTreeMap;

use crosstap_packet::FlowKey;
use crosstap_record::{Ending, Record};
use crosstap_tcp::{Pieces, Rules, Siblings};
use crosstap_timing::CaptureTime;

use crate::RULES;
use crate::drive::sorted;
use crate::traffic::Sighting;

pub fn records(sightings: &[Sighting], end: CaptureTime) -> Vec<Record> {
    records_under(RULES, sightings, end)
}

pub fn records_under(rules: Rules, sightings: &[Sighting], end: CaptureTime) -> Vec<Record> {
    let mut by_key: BTreeMap<FlowKey, Pieces> = BTreeMap::new();
    for &(tap, packet) in sightings {
        by_key.entry(packet.key).or_insert_with(|| Pieces::new(packet.key)).place(
            tap,
            &packet.segment,
            &rules,
        );
    }
    let mut records = Vec::new();
    for pieces in by_key.values() {
        for mut record in pieces.records(&rules) {
            if record.ending == Ending::Idle && record.last_seen + rules.idle_timeout > end {
                record.ending = Ending::EndOfFeed;
            }
            records.push(record);
        }
    }
    sorted(records)
}
