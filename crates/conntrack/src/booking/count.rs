//! Counts each connection once, in the minute in which it began.
//!
//! Whenever it shows another handshake, path or taps, in any of its pieces, that count is replaced. The count and its
//! replacement belong to the same minute, so no range of minutes holds the one without the other.

use crosstap_packet::{Side, TapId};
use crosstap_record::{
    Booking, Direction, Ending, Handshake, HandshakeOutcome, Opening, PartialScope, Path, Record, Standing,
    TapOrder, TrackerOutput, Traffic,
};
use crosstap_tcp::{Connection, EarlierCount};
use crosstap_timing::{CaptureTime, MINUTE, Micros};

use super::baseline::Baseline;
use crate::table::entry::{Counted, Full, Tracked};

/// Only a connection from version 1's state is older than this when it is counted. It counts in the present, or
/// every commit after the upgrade would write into days of minutes.
const OLDEST: Micros = MINUTE.times(2);

const UNSCALED_WINDOW_BYTES: u32 = u16::MAX as u32;

/// The first count of a connection's first piece. It rides on `traffic` if that is all of the record, and of the
/// same minute.
#[inline(always)]
pub(super) fn first(
    conn: &impl Tracked,
    record: &Record,
    (scope, one_sided): (Option<PartialScope>, &[TapId]),
    traffic: Option<&mut Booking>,
    out: &mut dyn TrackerOutput,
) -> Counted {
    let is_surely_one_way = is_picked_up_one_way(record.handshake, record.path)
        && scope != Some(PartialScope::OwnTaps)
        && !may_be_two_way(record);
    let is_unsure = !one_sided.is_empty()
        && scope != Some(PartialScope::OwnTaps)
        && is_half_seen(&HandshakeOutcome::of(record), one_sided);
    let standing = Standing { scope, is_surely_one_way, is_unsure };
    let timed = Opening::of(record).filter(|_| !record.handshake.is_attempt());
    let opening = Some(standing.apply(timed.unwrap_or(Opening::untimed(record.handshake, record.path))));
    let (time, order) = (first_time(record), order(conn, record, [&record.c2s.taps, &record.s2c.taps]));
    match traffic.filter(|traffic| traffic.time.floor(MINUTE) == time.floor(MINUTE)) {
        Some(traffic) => (traffic.counted, traffic.order) = (opening, order),
        None => out.book(&Booking { time, order, scope, counted: opening, ..Booking::blank(record) }),
    }
    if time == record.first_seen { Counted::As(standing) } else { Counted::Finally }
}

/// The order that a connection shows now among each direction's `taps`.
#[inline(always)]
fn order(conn: &impl Tracked, record: &Record, taps: [&[TapId]; 2]) -> [TapOrder; 2] {
    let Some(connection) = conn.connection().filter(|own| own.has_links()) else { return Default::default() };
    let client = if record.client < record.server { Side::Low } else { Side::High };
    [connection.tap_order(client, taps[0]), connection.tap_order(client.other(), taps[1])]
}

#[inline]
fn is_picked_up_one_way(handshake: Handshake, path: Path) -> bool {
    (handshake, path) == (Handshake::Midstream, Path::OneWay)
}

/// Whether a count has the connection's round trips. They are added only once.
fn is_timed(outcome: &HandshakeOutcome) -> bool {
    let is_two_way = matches!(outcome.path, Path::Symmetric | Path::Asymmetric);
    !outcome.handshake.is_attempt() && (outcome.handshake != Handshake::Midstream || is_two_way)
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

/// Replaces a connection's count, if `record` shows more. `counted` is the entry's state, and `whole` the scope of
/// its record. It `is_late` if late packets have come since it was last booked.
#[inline(never)]
pub(super) fn follow(
    conn: &impl Tracked,
    record: &Record,
    (counted, baseline): (Counted, Option<&Baseline>),
    (whole, one_sided): (Option<PartialScope>, &[TapId]),
    is_late: bool,
    out: &mut dyn TrackerOutput,
) -> Counted {
    let earlier = conn.connection().and_then(Connection::count);
    let (Some((old, stood)), Some(new)) = (standing_count(conn, counted, baseline), outcome(conn, record))
    else {
        return Counted::Finally;
    };
    let (mut standing, time) = (restated(stood, [old, &new], record, whole), began(record));
    if is_late && *old != new {
        // It was counted too soon. Out of turn, its packets do not show in what order it passes its taps.
        standing = Standing::of(Some(PartialScope::OwnTaps));
    }
    standing.is_unsure |= is_half_seen(&new, one_sided) && standing.scope != Some(PartialScope::OwnTaps);
    let (scope, has_succeeded) = (standing.scope, old.handshake.is_attempt() && !new.handshake.is_attempt());
    for tries in earlier.filter(|_| has_succeeded).iter().flat_map(|earlier| &earlier.tries) {
        let (taps, traffic) =
            (tries.taps.each_ref().map(|taps| &taps[..]), tries.counts.map(Traffic::of_late_success));
        out.book(&Booking { time, taps, scope, traffic, ..Booking::blank(record) });
    }
    if (old, stood) != (&new, standing) {
        let is_turned = baseline.is_some_and(|baseline| baseline.is_turned(record));
        let revised_at = (is_old(record) && !old.handshake.is_attempt()).then_some(record.last_seen);
        let time = conn.connection().map_or(time, Connection::began);
        let blank = Booking { time, revised_at, ..Booking::blank(record) };
        let order_among = |own: &HandshakeOutcome| order(conn, record, [&own.taps[0], &own.taps[1]]);
        take_back(&Booking { order: order_among(old), ..blank }, old, (stood, is_turned), out);
        let timed = Opening::of(record).filter(|_| !is_timed(old) && is_timed(&new));
        let counted = Some(standing.apply(timed.unwrap_or(Opening::untimed(new.handshake, new.path))));
        let blank = Booking { taps: [&new.taps[0][..], &new.taps[1]], scope, ..blank };
        out.book(&Booking { order: order_among(&new), counted, ..blank });
        if let Some(baseline) = baseline.filter(|_| earlier.is_none() && !is_turned) {
            move_retries(&blank, (old, stood.scope), baseline, out);
        }
    }
    Counted::As(standing)
}

/// How a connection is counted, unless that is final.
#[inline]
fn standing_count<'a>(
    conn: &'a impl Tracked,
    counted: Counted,
    baseline: Option<&'a Baseline>,
) -> Option<(&'a HandshakeOutcome, Standing)> {
    let earlier = conn.connection().and_then(Connection::count);
    let Counted::As(standing) = counted else { return earlier.map(|own| (&own.outcome, own.standing)) };
    // Earlier releases kept a later piece's scope only with the pieces before it.
    let earlier = earlier.filter(|_| standing.scope != Some(PartialScope::OwnTaps));
    let scope = earlier.map_or(standing.scope, |earlier| earlier.standing.scope);
    Some((baseline?.outcome.as_ref()?, Standing { scope, ..standing }))
}

/// Moves a later piece's count into the minute of `time`, at which late packets show its connection to have begun.
#[cold]
pub(super) fn move_to(
    conn: &Full,
    record: &Record,
    (counted, baseline): (Counted, Option<&Baseline>),
    time: CaptureTime,
    out: &mut dyn TrackerOutput,
) {
    let Some((outcome, standing)) = standing_count(conn, counted, baseline) else { return };
    let taps = [&outcome.taps[0][..], &outcome.taps[1]];
    let blank =
        Booking { time: conn.connection.began(), order: order(conn, record, taps), ..Booking::blank(record) };
    take_back(&blank, outcome, (standing, false), out);
    let counted = Some(standing.apply(Opening::untimed(outcome.handshake, outcome.path)));
    out.book(&Booking { time, taps, scope: standing.scope, counted, ..blank });
}

/// A later piece, its record, and what it has booked.
pub(super) type BookedPiece<'a> = (&'a Full, &'a Record, (Counted, Option<&'a Baseline>));

/// Replaces the counts of two later pieces with one, which has the older connection's roles and the taps of both.
#[cold]
pub(super) fn unite(mut both: [BookedPiece; 2], out: &mut dyn TrackerOutput) -> Option<EarlierCount> {
    both.sort_by_key(|(_, record, _)| record.resumed_from);
    let [older, younger] = both.map(|(conn, record, (counted, baseline))| {
        let blank = Booking { time: conn.connection.began(), ..Booking::blank(record) };
        Some((standing_count(conn, counted, baseline)?, blank))
    });
    let [((old, stood), blank), ((half, half_stood), half_blank)] = [older?, younger?];
    let tries = both[0].0.connection.count().filter(|_| old.handshake.is_pending());
    take_back(&blank, old, (stood, false), out);
    take_back(&half_blank, half, (half_stood, false), out);
    let turn = usize::from(blank.client != half_blank.client);
    let outcome = old.with(old.handshake, half.path, [&half.taps[turn], &half.taps[1 - turn]]);
    let standing =
        Standing { is_unsure: stood.scope != Some(PartialScope::OwnTaps), ..Standing::of(stood.scope) };
    out.book(&Booking {
        time: blank.time.min(half_blank.time),
        taps: [&outcome.taps[0][..], &outcome.taps[1]],
        scope: standing.scope,
        counted: Some(standing.apply(Opening::untimed(outcome.handshake, outcome.path))),
        ..blank
    });
    Some(EarlierCount { standing, outcome, tries: tries.map_or_else(Vec::new, |own| own.tries.clone()) })
}

/// The standing of a count whose outcome goes from `old` to `new`.
fn restated(
    stood: Standing,
    [old, new]: [&HandshakeOutcome; 2],
    record: &Record,
    whole: Option<PartialScope>,
) -> Standing {
    let is_open = old.handshake.is_attempt() && record.resumed_from.is_none();
    let scope = if is_open { whole } else { stood.scope };
    if scope == Some(PartialScope::OwnTaps) {
        return Standing::of(scope);
    }
    let has_spoken = || stood.is_surely_one_way || (record.path == Path::OneWay && !may_be_two_way(record));
    let is_surely_one_way = is_picked_up_one_way(new.handshake, new.path) && has_spoken();
    // A later gap takes nothing from what the connection has shown. A tap that saw none of it cannot make it symmetric.
    let is_in_doubt = whole == Some(PartialScope::OwnTaps)
        || (whole.is_some() && scope.is_none() && new.path != Path::Asymmetric);
    Standing { scope, is_unsure: stood.is_unsure || is_in_doubt, is_surely_one_way }
}

/// Whether one of its taps is `one_sided`, having lost a direction, and may so make it look asymmetric, now or later.
fn is_half_seen(outcome: &HandshakeOutcome, one_sided: &[TapId]) -> bool {
    let [c2s, s2c] = outcome.taps.each_ref().map(|taps| taps.iter().filter(|tap| !one_sided.contains(tap)));
    outcome.taps.iter().flatten().any(|tap| one_sided.contains(tap))
        && (outcome.path != Path::Asymmetric || c2s.eq(s2c))
}

fn began(record: &Record) -> CaptureTime {
    record.resumed_from.unwrap_or(record.first_seen)
}

fn is_old(record: &Record) -> bool {
    record.last_seen.saturating_since(began(record)) > Booking::REVISED_IN_PLACE
}

/// Moves the retries that a minute's end had booked before a first piece was counted.
#[cold]
pub(super) fn move_early_retries(
    booking: &Booking,
    record: &Record,
    baseline: &Baseline,
    out: &mut dyn TrackerOutput,
) {
    if let Some(old) = baseline.outcome.as_ref().filter(|_| !baseline.is_turned(record)) {
        let Booking { taps, scope, .. } = *booking;
        move_retries(
            &Booking { time: first_time(record), taps, scope, ..Booking::blank(record) },
            (old, scope),
            baseline,
            out,
        );
    }
}

/// The retries so far go with the count to the taps and the scope of `blank`, since that is where a success takes them back.
fn move_retries(
    blank: &Booking,
    (old, old_scope): (&HandshakeOutcome, Option<PartialScope>),
    baseline: &Baseline,
    out: &mut dyn TrackerOutput,
) {
    let retries = baseline.traffic.each_ref().map(|traffic| traffic.counts[Traffic::HANDSHAKE_RETRIES]);
    let old_taps = [&old.taps[0][..], &old.taps[1]];
    if retries == [0, 0] || (old_taps, old_scope) == (blank.taps, blank.scope) {
        return;
    }
    for (taps, scope, sign) in [(old_taps, old_scope, -1), (blank.taps, blank.scope, 1)] {
        let traffic = retries.map(|count| only_retries(count.saturating_mul(sign)));
        out.book(&Booking { taps, scope, traffic, ..*blank });
    }
}

/// Takes an attempt's retries out of `booking`, and books them in the `scope` of its count. A success takes back all of them
/// at once, so they must not lie partly in what reports use and partly in what they leave out.
#[cold]
pub(super) fn book_retries_in(
    scope: Option<PartialScope>,
    booking: &mut Booking,
    out: &mut dyn TrackerOutput,
) {
    let retries =
        booking.traffic.each_mut().map(|own| std::mem::take(&mut own.counts[Traffic::HANDSHAKE_RETRIES]));
    if retries != [0, 0] {
        let Booking { time, taps, record, .. } = *booking;
        out.book(&Booking {
            time,
            taps,
            scope,
            traffic: retries.map(only_retries),
            ..Booking::blank(record)
        });
    }
}

fn only_retries(count: i64) -> Traffic {
    let mut traffic = Traffic { known: 1 << Traffic::HANDSHAKE_RETRIES, ..Traffic::default() };
    traffic.counts[Traffic::HANDSHAKE_RETRIES] = count;
    traffic
}

/// Takes back the count of a record that has turned out to be the other direction of an older one.
#[cold]
pub(super) fn withdraw(
    record: &Record,
    baseline: &Baseline,
    standing: Standing,
    out: &mut dyn TrackerOutput,
) {
    let counted = baseline.outcome.clone().unwrap_or_else(|| HandshakeOutcome::of(record));
    let time = if baseline.outcome.is_some() { record.first_seen } else { first_time(record) };
    take_back(
        &Booking { time, ..Booking::blank(record) },
        &counted,
        (standing, baseline.is_turned(record)),
        out,
    );
}

/// Over all its pieces. `None` for a later piece of a connection whose count is final.
pub(super) fn outcome(conn: &impl Tracked, record: &Record) -> Option<HandshakeOutcome> {
    match record.resumed_from {
        None => Some(HandshakeOutcome::of(record)),
        Some(_) => Some(conn.connection()?.count()?.outcome.followed_by(record)),
    }
}

#[inline(always)]
pub(super) fn first_time(record: &Record) -> CaptureTime {
    let is_old = record.last_seen.saturating_since(record.first_seen) > OLDEST;
    if is_old { record.last_seen } else { record.first_seen }
}

fn take_back(
    blank: &Booking,
    old: &HandshakeOutcome,
    (standing, is_turned): (Standing, bool),
    out: &mut dyn TrackerOutput,
) {
    let (client, server) =
        if is_turned { (blank.server, blank.client) } else { (blank.client, blank.server) };
    let (taps, replaced) =
        ([&old.taps[0][..], &old.taps[1]], Some(standing.apply(Opening::untimed(old.handshake, old.path))));
    out.book(&Booking { client, server, taps, scope: standing.scope, replaced, ..*blank });
}
