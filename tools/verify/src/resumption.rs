//! What a gap or an eviction may do to the records of a connection that falls silent.

use std::ops::Range;

use crosstap_analyze::Rules;
use crosstap_conntrack::{Period, Schedule};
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

/// The same idle timeouts, with no connection remembered.
pub fn without_resuming(schedule: &Schedule) -> Schedule {
    let mut forgetful = Schedule::from(Rules { resume_window_us: 0, ..schedule.rules_at(0) });
    let mut from_us = schedule.period_around(0).end;
    while from_us != u64::MAX {
        forgetful.change(Period { resume_window_us: 0, ..schedule.at(from_us + 1) });
        from_us = schedule.period_around(from_us).end;
    }
    forgetful
}

/// The one way in which a whole record may differ from the fault-free run's, given in `reference` for its key. A
/// handshake's slow retry looks like a first try if earlier ones were hidden, and so begins a connection of its own.
///
/// `hid_a_try` says whether a SYN or SYN-ACK of the key was hidden in a span. The first record must be one that
/// `is_forgetful_record` finds in a fault-free run [`without_resuming`]. Its later pieces must be the reference's in all
/// but the first piece that they name.
pub fn follows_hidden_tries(
    record: &Record,
    reference: &[&Record],
    hid_a_try: impl FnOnce(Range<u64>) -> bool,
    is_forgetful_record: impl FnOnce(&Record) -> bool,
) -> bool {
    let start_us = record.resumed_from_us.unwrap_or(record.first_seen_us);
    let retry = reference.iter().find(|piece| piece.first_seen_us == start_us);
    let Some(origin_us) = retry.and_then(|piece| piece.resumed_from_us) else { return false };
    let mut earlier = reference.iter().filter(|piece| {
        piece.resumed_from_us.unwrap_or(piece.first_seen_us) == origin_us && piece.first_seen_us < start_us
    });
    let is_right = || match record.resumed_from_us {
        None => record.handshake != Handshake::Midstream && is_forgetful_record(record),
        Some(_) => reference.contains(&&Record { resumed_from_us: Some(origin_us), ..record.clone() }),
    };
    earlier.all(|piece| piece.is_attempt()) && hid_a_try(origin_us..start_us) && is_right()
}
