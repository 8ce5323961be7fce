//! Matches one key's records with its true connections.

use crosstap_record::Taps;
use crosstap_timing::Micros;
use crosstap_traffic::{DirectionTruth, Truth};

use crate::chain::{Link, link};
use crate::entry::{Entry, UNKNOWN, Way};
use crate::{Fault, Measure, Options, Report};

/// `truths` and `entries` are both in order of their first sighting.
pub fn key(truths: &[Truth], entries: &[Entry], options: Options, report: &mut Report) {
    let true_total =
        |count: fn(&DirectionTruth) -> u64| truths.iter().map(|t| count(&t.c2s) + count(&t.s2c)).sum();
    let expected: [u64; 2] =
        [true_total(DirectionTruth::sightings), true_total(DirectionTruth::sighted_bytes)];
    let total = |count: fn(&Way) -> u64| entries.iter().flat_map(|entry| &entry.ways).map(count).sum();
    let counted: [u64; 2] = [total(|way| way.sightings), total(|way| way.sighted_bytes)];
    report.connections += truths.len() as u64;
    report.true_sightings += expected[0];
    report.true_sighted_bytes += expected[1];
    // Partial records may divide a key's packets wrongly among its connections. Only gaps may lose any.
    let accounted =
        counted == expected || (options.gaps && counted[0] < expected[0] && counted[1] <= expected[1]);

    for entry in entries.iter().filter(|entry| owner(truths, entry, options).is_none()) {
        report.fault(Fault::Extra, || entry.to_string());
    }
    let mut pieces = Vec::new();
    for (index, truth) in truths.iter().enumerate() {
        pieces.clear();
        pieces.extend(entries.iter().filter(|entry| owner(truths, entry, options) == Some(index)));
        let describe = || {
            let records = pieces.iter().map(|piece| format!("\n      record: {piece}"));
            describe(truth) + &records.collect::<String>()
        };
        for (place, piece) in pieces.iter().enumerate() {
            match link(truth, piece, &pieces[..place], entries, options) {
                Link::Right => {}
                Link::Forgotten => report.forgotten += 1,
                Link::UnseenTries => report.after_unseen_tries += 1,
                Link::Missed => report.fault(Fault::NotResumed, describe),
                Link::Stranger if piece.partial => {}
                Link::Stranger => report.fault(Fault::WronglyResumed, describe),
                Link::Broken => report.fault(Fault::Chain, describe),
            }
        }
        let apart = Micros::from_duration(options.idle_timeout);
        let explained = |pair: &[&Entry]| {
            pair[1].first_seen >= pair[0].last_seen + apart || (pair[0].partial && pair[1].partial)
        };
        if pieces.is_empty() {
            if accounted && (options.gaps || entries.iter().any(|entry| entry.partial)) {
                report.excused += 1;
            } else {
                report.fault(Fault::Missing, describe);
            }
        } else if !pieces.windows(2).all(explained) {
            report.fault(Fault::Split, describe);
        } else if pieces.iter().any(|piece| !piece.roles_guessed && !piece.partial && swapped(truth, piece)) {
            report.fault(Fault::Roles, describe);
        } else if !adds_up(truth, &pieces) {
            let is_cut_short = options.gaps && ends_at_a_silence(truth, &pieces, apart);
            if accounted && (is_cut_short || pieces.iter().any(|piece| piece.partial)) {
                report.excused += 1;
            } else {
                report.fault(Fault::Counts, describe);
            }
        } else {
            *if pieces.len() == 1 { &mut report.exact } else { &mut report.in_pieces } += 1;
            if pieces.iter().all(|piece| !piece.partial) {
                measure(truth, &pieces, report);
            }
        }
    }
}

/// The connection whose packet began this record.
fn owner(truths: &[Truth], entry: &Entry, options: Options) -> Option<usize> {
    let lateness = Micros::from_duration(options.lateness.unwrap_or_default());
    let covers = |truth: &Truth| (truth.first_seen..=truth.last_seen + lateness).contains(&entry.first_seen);
    let candidates = truths.iter().enumerate().filter(|(_, truth)| covers(truth));
    let likeness = |truth: &Truth| {
        let begins = entry.first_seen <= truth.first_seen + lateness;
        // Late stamps cannot tell apart two connections that begin close together.
        let is_as_long = truth.c2s.sightings() + truth.s2c.sightings() == entry.totals().sightings;
        (begins, Some(truth.client_isn) == entry.client_isn, options.lateness.is_some() && is_as_long)
    };
    candidates.max_by_key(|(_, truth)| likeness(truth)).map(|(index, _)| index)
}

/// Whether these are all the pieces before some silence. They are rightly whole if a gap hid the rest.
fn ends_at_a_silence(truth: &Truth, pieces: &[&Entry], apart: Micros) -> bool {
    let sightings: u64 = pieces.iter().map(|piece| piece.totals().sightings).sum();
    pieces[0].first_seen == truth.first_seen
        && truth
            .silences
            .iter()
            .any(|silence| silence.length >= apart && silence.sightings_before == sightings)
}

fn swapped(truth: &Truth, entry: &Entry) -> bool {
    truth.key.endpoint(entry.client_side) != truth.client
}

/// The record's account of what the true client (0) or server (1) sent.
fn way<'a>(truth: &Truth, entry: &'a Entry, sender: usize) -> &'a Way {
    &entry.ways[sender ^ usize::from(swapped(truth, entry))]
}

fn adds_up(truth: &Truth, pieces: &[&Entry]) -> bool {
    [&truth.c2s, &truth.s2c].into_iter().enumerate().all(|(sender, expected)| {
        let ways = || pieces.iter().map(|piece| way(truth, piece, sender));
        let mut taps: Taps = ways().flat_map(Way::taps).collect();
        taps.sort_unstable();
        taps.dedup();
        taps == expected.taps()
            && ways().map(|way| way.sightings).sum::<u64>() == expected.sightings()
            && ways().map(|way| way.sighted_bytes).sum::<u64>() == expected.sighted_bytes()
    })
}

/// Compares what the tracker has to infer, and so may miss.
fn measure(truth: &Truth, pieces: &[&Entry], report: &mut Report) {
    let size = truth.c2s.sightings() + truth.s2c.sightings();
    for (sender, expected) in [&truth.c2s, &truth.s2c].into_iter().enumerate() {
        let ways = || pieces.iter().map(|piece| way(truth, piece, sender));
        let known = |count: fn(&Way) -> u32| {
            ways().map(count).filter(|&count| count != UNKNOWN).map(u64::from).reduce(|a, b| a + b)
        };
        for (measure, expected, reported) in [
            (Measure::Packets, expected.packets, Some(ways().map(|way| way.packets).sum())),
            (Measure::Bytes, expected.bytes, Some(ways().map(|way| way.bytes).sum())),
            (Measure::Retransmissions, expected.retransmissions.into(), known(|way| way.retransmissions)),
            (
                Measure::EvidentRetransmissions,
                expected.evident_retransmissions.into(),
                known(|way| way.retransmissions),
            ),
            (Measure::Reordered, expected.reordered.into(), known(|way| way.reordered)),
            (Measure::Gaps, 0, known(|way| way.gaps)),
            (Measure::LostBeforeTap, expected.lost_before_tap.into(), known(|way| way.lost_before_tap)),
            (Measure::LostBetweenTaps, expected.lost_between_taps.into(), known(|way| way.lost_between_taps)),
            (Measure::LostAfterTap, expected.lost_after_tap.into(), known(|way| way.lost_after_tap)),
        ] {
            report.measures[measure as usize].add(expected, reported, size, || {
                format!(
                    "{}: {} for {expected} in {}",
                    ["c2s", "s2c"][sender],
                    reported.unwrap_or(0),
                    describe(truth)
                )
            });
        }
    }
    report.handshakes[truth.handshake as usize][pieces[0].handshake as usize] += 1;
    if let Some(rtt_us) = pieces.iter().filter_map(|piece| piece.rtt_min_us).min() {
        report.with_rtt += 1;
        report.rtt_close += u64::from(rtt_us.abs_diff(truth.rtt_us) <= (truth.rtt_us / 10).max(2000));
    }
}

fn describe(truth: &Truth) -> String {
    let Truth { client, server, first_seen, last_seen, handshake, c2s, s2c, .. } = truth;
    let [c2s, s2c] = [c2s, s2c].map(|way| {
        format!("{} sightings of {} B at taps {:?}", way.sightings(), way.sighted_bytes(), way.taps())
    });
    let (first, last) = (first_seen.as_micros(), last_seen.as_micros());
    format!("{client} > {server} at {first}..{last}, {}, {c2s}, {s2c}", handshake.as_str())
}
