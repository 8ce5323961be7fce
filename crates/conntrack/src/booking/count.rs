//! Counts each connection once, in the minute in which it began.
//!
//! The count is final, unless the handshake had not yet succeeded. A client can retry for longer than a report may
//! wait, so such an attempt is counted as it stands, and the count is replaced when the handshake gets further. The
//! count and its replacement go into the same minute, so no range of minutes holds the one without the other.
//!
//! A wait for a tap can force a count before the second direction has shown. That count is replaced in the same way.

use crosstap_record::{
    Booking, Direction, Ending, Handshake, HandshakeOutcome, Opening, PartialScope, Path, Record,
    TrackerOutput, Traffic,
};
use crosstap_tcp::Connection;
use crosstap_timing::{CaptureTime, MINUTE, Micros};

use super::baseline::Baseline;
use crate::table::entry::{Counted, Tracked};

/// Only a connection from version 1's state is older than this when it is counted. It counts in the present, or
/// every commit after the upgrade would write into days of minutes.
const OLDEST: Micros = MINUTE.times(2);

const UNSCALED_WINDOW_BYTES: u32 = u16::MAX as u32;

/// Whether a count may yet be replaced. It `is_early` until the connection has a packet past its line.
#[inline]
pub(super) fn is_followed(handshake: Handshake, path: Path, is_early: bool) -> bool {
    handshake.is_attempt() || (is_early && (handshake, path) == (Handshake::Midstream, Path::OneWay))
}

/// The first count of a connection's first piece. It rides on `traffic` if that is all of the record, and of the
/// same minute.
#[inline(always)]
pub(super) fn first(
    record: &Record,
    (scope, is_early): (Option<PartialScope>, bool),
    traffic: Option<&mut Booking>,
    out: &mut dyn TrackerOutput,
) -> Counted {
    let counted = Counted::of(is_followed(record.handshake, record.path, is_early), scope);
    let mut opening = Opening::of(record);
    if counted != Counted::Finally {
        // What may be replaced has no times, so none need be kept.
        opening = opening.map(|opening| Opening::untimed(opening.handshake, opening.path));
    } else if (record.handshake, record.path) == (Handshake::Midstream, Path::OneWay) {
        opening = opening.map(|opening| Opening { may_be_two_way: may_be_two_way(record), ..opening });
    }
    let time = first_time(record);
    match traffic.filter(|traffic| traffic.time.floor(MINUTE) == time.floor(MINUTE)) {
        Some(traffic) => traffic.counted = opening,
        None => out.book(&Booking { time, scope, counted: opening, ..Booking::blank(record) }),
    }
    counted
}

/// Whether the unseen side of a `one_way` record may merely have been silent, and can yet speak. Picked up midway, a
/// connection acknowledges what that side sent before the taps looked. It has sent since if the acknowledgements moved, or
/// if it let more than a window of data through.
#[cold]
fn may_be_two_way(record: &Record) -> bool {
    let is_still = |side: &Direction| {
        let most = if side.taps.is_empty() { 0 } else { UNSCALED_WINDOW_BYTES };
        side.first_seq.zip(side.last_seq).is_none_or(|(first, last)| last.wrapping_sub(first) <= most)
    };
    !matches!(record.ending, Ending::Reset | Ending::EndOfFeed)
        && is_still(&record.c2s)
        && is_still(&record.s2c)
}

/// Replaces the count of an attempt, if `record` shows more. `counted` is the entry's state, and `whole` the scope of
/// its record.
#[inline(never)]
pub(super) fn follow(
    conn: &impl Tracked,
    record: &Record,
    (counted, baseline): (Counted, Option<&Baseline>),
    (whole, is_early): (Option<PartialScope>, bool),
    out: &mut dyn TrackerOutput,
) -> Counted {
    let earlier = conn.connection().and_then(Connection::attempt);
    let (old, old_scope) = match (counted, earlier) {
        (Counted::AsAttempt(scope), _) => (baseline.and_then(|baseline| baseline.attempt.as_ref()), scope),
        (_, earlier) => (earlier.map(|earlier| &earlier.outcome), None),
    };
    let (Some(old), Some(new)) = (old, outcome(conn, record)) else { return Counted::Finally };
    if !is_followed(old.handshake, old.path, is_early) {
        return Counted::Finally;
    }
    let goes_on = is_followed(new.handshake, new.path, !old.handshake.is_attempt());
    // A gap in a later piece takes nothing from what the first one showed.
    let (old_scope, scope) = earlier.map_or((old_scope, whole), |earlier| (earlier.scope, earlier.scope));
    let time = record.resumed_from.unwrap_or(record.first_seen);
    for tries in earlier.filter(|_| !new.handshake.is_attempt()).iter().flat_map(|earlier| &earlier.tries) {
        let (taps, traffic) =
            (tries.taps.each_ref().map(|taps| &taps[..]), tries.counts.map(Traffic::of_late_success));
        out.book(&Booking { time, taps, scope, traffic, ..Booking::blank(record) });
    }
    if earlier.is_some() && scope == Some(PartialScope::OwnTaps) {
        // A count that is left out is final. The handshake is followed only for its traffic.
        return Counted::of(goes_on, None);
    }
    if (old, old_scope) != (&new, scope) {
        let is_turned = baseline.is_some_and(|baseline| baseline.is_turned(record));
        take_back(record, old, (time, old_scope, is_turned), out);
        let timed = Opening::of(record).filter(|_| !goes_on);
        let counted = timed.or(Some(Opening::untimed(new.handshake, new.path)));
        let taps = [&new.taps[0][..], &new.taps[1]];
        out.book(&Booking { time, taps, scope, counted, ..Booking::blank(record) });
        if let Some(baseline) = baseline.filter(|_| earlier.is_none() && old_scope == scope && !is_turned) {
            move_retries(&Booking { time, taps, scope, ..Booking::blank(record) }, old, baseline, out);
        }
    }
    Counted::of(goes_on, scope)
}

/// Moves the retries that a minute's end had booked before a first piece was counted.
#[cold]
pub(super) fn move_early_retries(
    booking: &Booking,
    record: &Record,
    baseline: &Baseline,
    out: &mut dyn TrackerOutput,
) {
    if let Some(old) = baseline.attempt.as_ref().filter(|_| !baseline.is_turned(record)) {
        let Booking { taps, scope, .. } = *booking;
        move_retries(
            &Booking { time: first_time(record), taps, scope, ..Booking::blank(record) },
            old,
            baseline,
            out,
        );
    }
}

/// The retries so far go with the count to the taps of `blank`, since that is where a success takes them back.
fn move_retries(blank: &Booking, old: &HandshakeOutcome, baseline: &Baseline, out: &mut dyn TrackerOutput) {
    let retries = baseline.traffic.each_ref().map(|traffic| traffic.counts[Traffic::HANDSHAKE_RETRIES]);
    let old_taps = [&old.taps[0][..], &old.taps[1]];
    if retries == [0, 0] || old_taps == blank.taps {
        return;
    }
    for (taps, sign) in [(old_taps, -1), (blank.taps, 1)] {
        let traffic = retries.map(|count| {
            let mut traffic = Traffic { known: 1 << Traffic::HANDSHAKE_RETRIES, ..Traffic::default() };
            traffic.counts[Traffic::HANDSHAKE_RETRIES] = count.saturating_mul(sign);
            traffic
        });
        out.book(&Booking { taps, traffic, ..*blank });
    }
}

/// Takes back the count of a record that has turned out to be the other direction of an older one.
#[cold]
pub(super) fn withdraw(
    record: &Record,
    baseline: &Baseline,
    scope: Option<PartialScope>,
    out: &mut dyn TrackerOutput,
) {
    let counted = baseline.attempt.clone().unwrap_or_else(|| HandshakeOutcome::of(record));
    take_back(record, &counted, (first_time(record), scope, baseline.is_turned(record)), out);
}

/// Over all its pieces. `None` for a later piece of a connection whose count is final.
pub(super) fn outcome(conn: &impl Tracked, record: &Record) -> Option<HandshakeOutcome> {
    match record.resumed_from {
        None => Some(HandshakeOutcome::of(record)),
        Some(_) => Some(conn.connection()?.attempt()?.outcome.followed_by(record)),
    }
}

#[inline(always)]
pub(super) fn first_time(record: &Record) -> CaptureTime {
    let is_old = record.last_seen.saturating_since(record.first_seen) > OLDEST;
    if is_old { record.last_seen } else { record.first_seen }
}

fn take_back(
    record: &Record,
    old: &HandshakeOutcome,
    (time, scope, is_turned): (CaptureTime, Option<PartialScope>, bool),
    out: &mut dyn TrackerOutput,
) {
    let (client, server) =
        if is_turned { (record.server, record.client) } else { (record.client, record.server) };
    let (taps, replaced) =
        ([&old.taps[0][..], &old.taps[1]], Some(Opening::untimed(old.handshake, old.path)));
    out.book(&Booking { time, client, server, taps, scope, replaced, ..Booking::blank(record) });
}
