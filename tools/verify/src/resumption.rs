//! What a gap or an eviction may do to the records of a connection that falls silent.

use std::ops::Range;

use crosstap_conntrack::Schedule;
use crosstap_record::{Handshake, PartialReason, Record};
use crosstap_timing::{CaptureTime, Micros};

/// The time in which a missing packet may have changed a record. A later piece builds on all earlier ones, and
/// one that was picked up midway may have had an earlier piece.
pub fn exposure(record: &Record, schedule: &Schedule) -> Range<CaptureTime> {
    let mut since = record.resumed_from.unwrap_or(record.first_seen);
    let remembered = schedule.forgotten_before(since);
    let is_picked_up = record.handshake == Handshake::Midstream && record.resumed_from.is_none();
    if is_picked_up && remembered < schedule.silent_before(since) {
        since = remembered;
    }
    schedule.silent_before(since)..schedule.deadline(record.last_seen)
}

/// The time in which a missing packet may have been an earlier try of a record's handshake.
pub fn earlier_tries(record: &Record, schedule: &Schedule) -> Range<CaptureTime> {
    /// As the promise states it.
    const LONGEST_BACK_OFF: Micros = Micros::from_secs(280);
    let began = record.resumed_from.unwrap_or(record.first_seen);
    let remembered = schedule.forgotten_before(schedule.forgotten_before(began));
    schedule.silent_before(remembered.max(began.saturating_sub(LONGEST_BACK_OFF)))..began
}

/// Whether a record is one of the fault-free run's, given in `reference` for its key. The reason `after_gap` leaves
/// only its origin open: it may differ if the reference has the same packets in a later piece of an earlier attempt,
/// or has forgotten that attempt by then.
pub fn is_in_reference(record: &Record, reference: &[&Record]) -> bool {
    let mut bare = record.clone();
    bare.partial_reasons.0 &= !(1 << PartialReason::AfterGap as u8);
    let origin = |record: &Record| record.resumed_from.unwrap_or(record.first_seen);
    let packets = |record: &Record| {
        let mut ways = [(record.client, &record.c2s), (record.server, &record.s2c)]
            .map(|(sender, way)| (sender, way.taps.clone(), way.sightings, way.sighted_bytes, way.bytes));
        ways.sort_unstable();
        (record.first_seen, record.last_seen, ways)
    };
    let continues_attempt = |piece: &&Record| {
        let mut earlier = reference
            .iter()
            .filter(|other| origin(other) == origin(piece) && other.first_seen < origin(record));
        // A server that missed the handshake's last step repeats its SYN-ACK although the connection was established.
        let repeats_answer = record.handshake == Handshake::HalfOpen && record.c2s.sightings == 0;
        origin(piece) < origin(record)
            && packets(piece) == packets(record)
            && (repeats_answer || earlier.all(|other| other.is_attempt()))
    };
    // An attempt is remembered for a limited time after its first known try, so for longer if a gap hid the real one.
    let outlasts_attempt = |piece: &&Record| {
        let tries = || reference.iter().filter(|other| other.client_isn == record.client_isn);
        piece.resumed_from.is_none()
            && record.resumed_from.is_some()
            && packets(piece) == packets(record)
            && tries().all(|other| other.is_attempt())
            && tries().any(|other| other.first_seen < origin(record))
            && tries().any(|other| (other.first_seen..=other.last_seen).contains(&origin(record)))
    };
    reference.contains(&&bare)
        || (bare != *record
            && reference.iter().any(|piece| continues_attempt(piece) || outlasts_attempt(piece)))
}
