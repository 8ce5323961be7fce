//! Works out a connection's *exposure*: the time in which an outage could have hidden packets that bear on its record.

use std::ops::Range;

use crosstap_record::{Handshake, Record};
use crosstap_tcp::Connection;
use crosstap_timing::CaptureTime;

use crate::schedule::timeline::Timeline;
use crate::table::entry::Tracked;

/// An outage anywhere in this window may have hidden one of the packets that `record` has up to `until`.
#[inline]
pub(crate) fn window(
    conn: &impl Tracked,
    record: &Record,
    until: CaptureTime,
    time: &Timeline,
) -> Range<CaptureTime> {
    time.silent_before(exposure(conn, record, time))..until
}

/// An outage that ends within one idle timeout before this time, or later, may have changed the record. A
/// connection that was picked up midway may have had an earlier piece, anywhere in the resume window.
#[inline]
pub(crate) fn exposure(conn: &impl Tracked, record: &Record, time: &Timeline) -> CaptureTime {
    let is_picked_up = record.handshake == Handshake::Midstream && record.resumed_from.is_none();
    exposure_if(is_picked_up, conn, time)
}

/// When an open connection's exposure began, found without building its record.
#[inline]
pub(crate) fn open_exposure(conn: &impl Tracked, time: &Timeline) -> CaptureTime {
    exposure_if(conn.connection().is_some_and(Connection::is_picked_up), conn, time)
}

#[inline]
fn exposure_if(is_picked_up: bool, conn: &impl Tracked, time: &Timeline) -> CaptureTime {
    let since = conn.exposed_since();
    if is_picked_up { since.min(time.resumable_since(conn.first_seen())) } else { since }
}
