//! Which bookings lead from a connection's baseline to its record, and in which minutes.
//!
//! Traffic goes into the minute of the last packet. The connection is counted in the minute of its first, and the
//! count is corrected there while it is *young*. After that a correction goes into the minute in which it arises,
//! so that a commit does not write into the first minutes of old connections.

use crosstap_record::{Booking, PartialScope, Record, RttTerms, Traffic};
use crosstap_timing::BOOKING_PERIOD_US;

use super::baseline::{Baseline, without_rtts};
use super::links::Since;
use crate::state::Emit;

const MINUTE_US: u64 = 60_000_000;
const _: () = assert!(MINUTE_US.is_multiple_of(BOOKING_PERIOD_US));

#[inline]
pub(super) fn is_same_minute(a_us: u64, b_us: u64) -> bool {
    a_us / MINUTE_US == b_us / MINUTE_US
}

/// Whether a connection of this age is still in its first minute or the next.
pub(super) fn is_young(first_seen_us: u64, age_us: u64) -> bool {
    (first_seen_us % MINUTE_US).saturating_add(age_us) < 2 * MINUTE_US
}

/// All that a short connection has booked amounts to one booking, which the next can replace. So it ends up
/// booked as its record is, whether or not it crosses a line.
pub(super) fn is_short(first_seen_us: u64, age_us: u64) -> bool {
    age_us < BOOKING_PERIOD_US && is_same_minute(first_seen_us, first_seen_us.saturating_add(age_us))
}

#[derive(Clone, Copy)]
pub(super) struct Scopes {
    /// The one under which the connection has been counted.
    pub counted: Option<PartialScope>,
    /// That of the connection's whole life so far.
    pub whole: Option<PartialScope>,
    /// That of the time since the baseline.
    pub period: Option<PartialScope>,
}

/// For a connection that has booked nothing yet.
pub(super) fn book_first(record: &Record, scope: Option<PartialScope>, out: Emit) {
    let all = Booking { scope, ..Booking::of(record) };
    let time_us =
        counting_time_us(record.first_seen_us, all.time_us.saturating_sub(record.first_seen_us), all.time_us);
    book_pair(
        Booking { time_us, counted: all.counted, ..blank(&all) },
        Booking { counted: None, ..all },
        out,
    );
}

/// Returns the scope under which the connection is counted from now on.
pub(super) fn book(
    record: &Record,
    rtt_samples: (u64, u32),
    baseline: Baseline,
    scopes: Scopes,
    out: Emit,
) -> Option<PartialScope> {
    let all = Booking { scope: scopes.whole, ..Booking::of(record) };
    let undo = undo(record, &baseline, scopes.counted, record.last_seen_us);
    if is_short(record.first_seen_us, baseline.age_us) && is_same_minute(record.first_seen_us, all.time_us) {
        let (count, sum_us) = baseline.rtt_mean_us.map_or((0, 0), |mean_us| (-1, -i64::from(mean_us)));
        book_pair(Booking { rtt: RttTerms { count, sum_us, extremes_us: None }, ..undo }, all, out);
        return scopes.whole;
    }
    let (scope, counted) = match is_young(record.first_seen_us, baseline.age_us) {
        true => (scopes.whole, all.counted),
        false => (scopes.counted, all.counted.map(without_rtts)),
    };
    let time_us = counting_time_us(record.first_seen_us, baseline.age_us, record.last_seen_us);
    let recount = Booking { time_us, scope, counted, ..blank(&all) };
    let uncount = Booking { time_us, retracted: undo.retracted, ..blank(&undo) };
    let is_turned = undo.client != all.client;
    let traffic = [0, 1].map(|at| all.traffic[at].since(&baseline.traffic[at ^ usize::from(is_turned)]));
    let rtt = rtt_since(&baseline, record, rtt_samples);
    let period = Booking { scope: scopes.period, traffic, rtt, ..blank(&all) };
    if have_same_rows(&uncount, &recount) {
        book_pair(Booking { retracted: uncount.retracted, ..recount }, period, out);
    } else {
        book_one(&uncount, out);
        book_pair(recount, period, out);
    }
    scope
}

/// The same difference, as links need it.
pub(super) fn since(
    record: &Record,
    rtt_samples: (u64, u32),
    baseline: &Baseline,
    scope: Option<PartialScope>,
) -> Since {
    let is_turned = baseline.client_is_lower != (record.client < record.server);
    let traffic = |at: usize| &baseline.traffic[at ^ usize::from(is_turned)];
    let booked = |at: usize| traffic(at).packets().cast_unsigned();
    let lost_earlier = [0, 1].map(|at| traffic(at).counts[Traffic::LOST_BETWEEN_TAPS]);
    let packets =
        [record.c2s.packets.saturating_sub(booked(0)), record.s2c.packets.saturating_sub(booked(1))];
    Since { packets, lost_earlier, rtt: rtt_since(baseline, record, rtt_samples), scope }
}

/// Takes back the count of a connection, and its traffic at `now_us`, when the connection that takes over its
/// packets books them.
pub(super) fn retract(
    record: &Record,
    baseline: &Baseline,
    scope: Option<PartialScope>,
    now_us: u64,
    out: Emit,
) {
    let undo = undo(record, baseline, scope, now_us);
    let time_us = counting_time_us(record.first_seen_us, baseline.age_us, now_us);
    book_pair(
        Booking { time_us, retracted: undo.retracted, ..blank(&undo) },
        Booking { retracted: None, ..undo },
        out,
    );
}

pub(super) fn counting_time_us(first_seen_us: u64, age_us: u64, now_us: u64) -> u64 {
    if is_young(first_seen_us, age_us) { first_seen_us } else { now_us }
}

/// The opposite of the baseline's count and traffic.
fn undo<'a>(
    record: &Record,
    baseline: &'a Baseline,
    scope: Option<PartialScope>,
    time_us: u64,
) -> Booking<'a> {
    let (client, server) = match baseline.client_is_lower == (record.client < record.server) {
        true => (record.client, record.server),
        false => (record.server, record.client),
    };
    Booking {
        time_us,
        client,
        server,
        taps: [&baseline.taps[0], &baseline.taps[1]],
        scope,
        counted: None,
        retracted: baseline.opening,
        traffic: baseline.traffic.each_ref().map(|traffic| Traffic::default().since(traffic)),
        rtt: RttTerms::default(),
    }
}

/// The mean of the new samples. A connection keeps only its extremes of all time, so the mean stands in for
/// the period's unless they are new ones.
fn rtt_since(baseline: &Baseline, record: &Record, (sum_us, samples): (u64, u32)) -> RttTerms {
    let all = RttTerms::of(record);
    let (Some((min_us, max_us)), Some(old_min_us)) = (all.extremes_us, baseline.rtt_min_us) else {
        return all;
    };
    let (old_sum_us, old_samples) = baseline.rtt_samples;
    let mean_us = sum_us.saturating_sub(old_sum_us).checked_div(samples.saturating_sub(old_samples).into());
    let mean_us = mean_us.map(|mean_us| mean_us.min(max_us.into()).max(min_us.into()) as u32);
    let low_us = Some(min_us).filter(|&min_us| min_us < old_min_us).or(mean_us);
    let high_us = Some(max_us).filter(|&max_us| Some(max_us) > baseline.rtt_max_us).or(mean_us);
    RttTerms {
        count: mean_us.is_some().into(),
        sum_us: mean_us.unwrap_or(0).into(),
        extremes_us: low_us.or(high_us).zip(high_us.or(low_us)),
    }
}

/// A booking of nothing, in the same rows.
fn blank<'a>(booking: &Booking<'a>) -> Booking<'a> {
    Booking {
        counted: None,
        retracted: None,
        traffic: Default::default(),
        rtt: RttTerms::default(),
        ..*booking
    }
}

fn have_same_rows(a: &Booking, b: &Booking) -> bool {
    is_same_minute(a.time_us, b.time_us) && (a.scope, a.client, a.taps) == (b.scope, b.client, b.taps)
}

/// Books the two as one if it can. At most one of them counts, and at most one retracts.
pub(super) fn book_pair(first: Booking, mut second: Booking, out: Emit) {
    if have_same_rows(&first, &second) {
        second.counted = second.counted.or(first.counted);
        second.retracted = second.retracted.or(first.retracted);
        second.traffic.iter_mut().zip(&first.traffic).for_each(|(sum, term)| sum.add(term));
        second.rtt.count += first.rtt.count;
        second.rtt.sum_us += first.rtt.sum_us;
    } else {
        book_one(&first, out);
    }
    book_one(&second, out);
}

/// Leaves out a booking that changes nothing.
fn book_one(booking: &Booking, out: Emit) {
    let has_traffic = booking.traffic.iter().any(|traffic| traffic.counts != Traffic::default().counts);
    if has_traffic || booking.counted != booking.retracted || booking.rtt != RttTerms::default() {
        out.book(booking);
    }
}
