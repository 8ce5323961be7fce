//! A connection's traffic and round trips in one period. They go into the minute of its last packet, and into the
//! rows of the taps that saw that period.

use crosstap_packet::Side;
use crosstap_record::{Booking, PartialScope, Record, RttTerms, Taps, Traffic};
use crosstap_tcp::Connection;

use super::baseline::Baseline;
use crate::table::entry::Tracked;

/// All of a connection that has booked no traffic yet. It does not count the connection.
#[inline(always)]
pub(super) fn all<'a>(conn: &impl Tracked, record: &'a Record, scope: Option<PartialScope>) -> Booking<'a> {
    let mut booking = Booking { scope, counted: None, ..Booking::of(record) };
    note_segments(conn, &mut booking, true);
    booking
}

/// What a connection has done since `baseline`. `taps` are from [`period_taps`].
pub(super) fn since<'a>(
    conn: &impl Tracked,
    record: &'a Record,
    baseline: &Baseline,
    taps: &'a [Taps; 2],
    scope: Option<PartialScope>,
) -> Booking<'a> {
    let all = Booking::of(record);
    let earlier = baseline.traffic_of(record);
    let mut booking = Booking {
        taps: [&taps[0], &taps[1]],
        scope,
        counted: None,
        traffic: [0, 1].map(|at| all.traffic[at].since(earlier[at])),
        rtt: if baseline.has_rtt { rtt_since(conn, baseline) } else { all.rtt },
        ..all
    };
    note_segments(conn, &mut booking, earlier[0].counts[Traffic::HANDSHAKE_PACKETS] != 0);
    booking
}

#[inline]
pub(super) fn has_attempts_packets(booking: &Booking) -> bool {
    booking.traffic.iter().any(|traffic| traffic.counts[Traffic::HANDSHAKE_PACKETS] != 0)
}

/// Takes an attempt's retries out of `booking`, to go into the minute of its first packet. Once it has succeeded its
/// record counts them as retransmissions, and that change must not fall into the minute in which the path healed.
#[cold]
pub(super) fn take_retries(booking: &mut Booking) -> [Traffic; 2] {
    booking.traffic.each_mut().map(|traffic| {
        let mut taken = Traffic { known: traffic.known, ..Traffic::default() };
        let mut take = |column: usize, most: i64| {
            taken.counts[column] = traffic.counts[column].min(most);
            taken.counts[column]
        };
        take(Traffic::HANDSHAKE_PACKETS, i64::MAX);
        let retries = take(Traffic::HANDSHAKE_RETRIES, i64::MAX).min(0).saturating_abs();
        take(Traffic::RETRANSMISSIONS, retries);
        Traffic::CAUSES.into_iter().fold(retries, |rest, cause| rest.saturating_sub(take(cause, rest)));
        *traffic = traffic.since(&taken);
        Traffic { syn_repeats: std::mem::take(&mut traffic.syn_repeats), ..taken }
    })
}

/// Takes out of `booking` the changes that are of all its connection's time: of a count that has become unknown, of gaps
/// that are not new, and of causes beyond its own retransmissions. If the last booking `was_left_out`, it also takes what revises that one downwards.
pub(super) fn take_corrections(
    booking: &mut Booking,
    baseline: &Baseline,
    was_left_out: bool,
) -> [Traffic; 2] {
    let earlier = baseline.traffic_of(booking.record);
    [0, 1].map(|at| {
        let (own, mut taken) = (&mut booking.traffic[at], Traffic::default());
        let has_new_gap = own.counts[Traffic::GAPS] != 0 && earlier[at].knows(Traffic::GAP_BYTES);
        for column in Traffic::RETRANSMISSIONS..Traffic::JUDGED.end {
            let is_old_gap = [Traffic::GAPS, Traffic::GAP_BYTES].contains(&column) && !has_new_gap;
            let count = own.counts[column];
            if count != 0 && (is_old_gap || !own.knows(column) || (was_left_out && count < 0)) {
                taken.counts[column] = std::mem::take(&mut own.counts[column]);
                taken.known |= 1 << column;
            }
        }
        let causes =
            Traffic::CAUSES.iter().chain([&Traffic::LOST_BEFORE_TAP]).map(|&cause| own.counts[cause]);
        let mut surplus =
            causes.fold(own.counts[Traffic::RETRANSMISSIONS].saturating_neg(), i64::saturating_add);
        for cause in Traffic::CAUSES {
            let count = surplus.min(own.counts[cause]).max(0);
            (own.counts[cause], surplus) = (own.counts[cause] - count, surplus.saturating_sub(count));
            taken.counts[cause] = taken.counts[cause].saturating_add(count);
            taken.known |= u16::from(count > 0) << cause;
        }
        taken
    })
}

/// Client to server, then server to client.
pub(super) fn period_taps(conn: &impl Tracked, record: &Record) -> [Taps; 2] {
    let client = client_side(record.client < record.server);
    let mut taps = [&record.c2s, &record.s2c].map(|direction| Taps::from_slice(&direction.taps));
    if let Some(connection) = conn.connection() {
        connection.keep_period_taps(client, &mut taps[0]);
        connection.keep_period_taps(client.other(), &mut taps[1]);
    }
    taps
}

fn rtt_since(conn: &impl Tracked, baseline: &Baseline) -> RttTerms {
    if conn.connection().is_some_and(Connection::period_may_hide_rise) {
        return RttTerms::default();
    }
    let ((sum_us, samples), (old_sum_us, old_samples)) = (conn.rtt_samples(), baseline.rtt_samples);
    let mean_us = sum_us.saturating_sub(old_sum_us).checked_div(samples.saturating_sub(old_samples).into());
    let Some(mean_us) = mean_us.map(|mean_us| mean_us as u32) else { return RttTerms::default() };
    let extremes = conn.connection().map(|own| own.period_rtt());
    let (min_us, max_us) =
        extremes.map_or((mean_us, mean_us), |(min, max)| (min.as_micros(), max.as_micros()));
    RttTerms {
        count: 1,
        sum_us: mean_us.into(),
        extremes_us: Some((min_us.min(mean_us), max_us.max(mean_us))),
    }
}

/// Adds what the record does not say of the packets. `has_handshake` unless an earlier booking had it as established.
#[inline(always)]
fn note_segments(conn: &impl Tracked, booking: &mut Booking, has_handshake: bool) {
    let Some(connection) = conn.connection() else { return };
    let client = client_side(booking.client < booking.server);
    for (sender, traffic) in [client, client.other()].into_iter().zip(&mut booking.traffic) {
        traffic.note_merged_frames(connection.largest_segment_bytes(sender));
        traffic.segments = connection.period_segments(sender);
    }
    if booking.traffic[0].counts[Traffic::RETRANSMISSIONS] > 0 && has_handshake {
        booking.traffic[0].syn_repeats = connection.syn_repeats(client);
    }
}

#[inline(always)]
fn client_side(client_is_lower: bool) -> Side {
    if client_is_lower { Side::Low } else { Side::High }
}

/// Whether a booking changes any sum.
#[inline(always)]
pub(super) fn is_news(booking: &Booking) -> bool {
    booking.counted.is_some()
        || booking
            .traffic
            .iter()
            .any(|traffic| traffic.counts != Traffic::default().counts || traffic.unjudged_packets != 0)
        || booking.rtt != RttTerms::default()
}
