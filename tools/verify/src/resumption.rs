//! What a gap or an eviction may do to the records of a connection that falls silent.

use std::ops::Range;

use crosstap_conntrack::Schedule;
use crosstap_record::{Handshake, Record};

/// The time in which a missing packet may have changed a record. A later piece builds on all earlier ones, and
/// one that was picked up midway may have had an earlier piece.
pub fn exposure_us(record: &Record, schedule: &Schedule) -> Range<u64> {
    let mut since_us = record.resumed_from_us.unwrap_or(record.first_seen_us);
    let remembered_us = schedule.forgotten_before_us(since_us);
    let is_picked_up = record.handshake == Handshake::Midstream && record.resumed_from_us.is_none();
    if is_picked_up && remembered_us < schedule.silent_before_us(since_us) {
        since_us = remembered_us;
    }
    schedule.silent_before_us(since_us)..schedule.deadline_us(record.last_seen_us)
}

/// The one way in which a whole record may differ from the fault-free run's, given in `reference` for its key. A
/// handshake's slow retry looks like a first try if the earlier ones were lost, and so begins a connection of its
/// own. If `record` is of such a one, and has the right packets, returns the time of the earlier tries.
pub fn lost_tries_us(record: &Record, reference: &[&Record]) -> Option<Range<u64>> {
    let start_us = record.resumed_from_us.unwrap_or(record.first_seen_us);
    let origin_us = reference.iter().find(|piece| piece.first_seen_us == start_us)?.resumed_from_us?;
    let pieces =
        reference.iter().filter(|piece| piece.resumed_from_us.unwrap_or(piece.first_seen_us) == origin_us);
    let extent = |one: &Record| {
        let [out, back] = [&one.c2s, &one.s2c];
        (
            one.first_seen_us,
            one.last_seen_us,
            out.sightings + back.sightings,
            out.sighted_bytes + back.sighted_bytes,
        )
    };
    let is_retry = (record.resumed_from_us.is_some() || record.handshake != Handshake::Midstream)
        && pieces.clone().filter(|piece| piece.first_seen_us < start_us).all(|piece| piece.is_attempt())
        && pieces.clone().any(|piece| extent(piece) == extent(record));
    is_retry.then_some(origin_us..start_us)
}
