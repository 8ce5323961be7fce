//! How each column of a connection follows from its pieces. `docs/sink.md` has the rules as a table, and the
//! `connections` views in `queries/` are tested against this.

use std::cmp::Reverse;

use crosstap_record::{Direction, HandshakeOutcome, PartialReasons, Path, Record, Taps};
use crosstap_timing::CaptureTime;

/// One connection as a single record. `pieces` are in time order, have the same roles, and are at least one.
pub fn combine(pieces: &[Record]) -> Record {
    let (first, last) = (&pieces[0], &pieces[pieces.len() - 1]);
    let each = || pieces.iter();
    let c2s = combine_direction(pieces, |piece| &piece.c2s);
    let s2c = combine_direction(pieces, |piece| &piece.s2c);
    let HandshakeOutcome { handshake, path, .. } =
        pieces[1..].iter().fold(HandshakeOutcome::of(first), |outcome, piece| outcome.followed_by(piece));
    // The two sides' times mean something only together with the taps at which they were read.
    let timed = each().filter(|piece| piece.rtt_taps.is_some());
    let quickest = timed.min_by_key(|piece| piece.rtt_min_us.unwrap_or(u32::MAX));
    Record {
        client: first.client,
        server: first.server,
        roles_guessed: first.roles_guessed,
        client_isn: each().find_map(|piece| piece.client_isn),
        first_seen: first.first_seen,
        last_seen: each().map(|piece| piece.last_seen).fold(CaptureTime::ZERO, CaptureTime::max),
        handshake,
        ending: last.ending,
        path,
        partial_reasons: PartialReasons(each().fold(0, |all, piece| all | piece.partial_reasons.0)),
        missing_taps: union(each().map(|piece| &piece.missing_taps)),
        handshake_rtt_us: each().find_map(|piece| piece.handshake_rtt_us),
        rtt_min_us: each().filter_map(|piece| piece.rtt_min_us).min(),
        rtt_mean_us: rtt_mean_us(pieces),
        rtt_max_us: each().filter_map(|piece| piece.rtt_max_us).max(),
        rtt_samples: each().map(|piece| piece.rtt_samples).fold(0, u32::saturating_add),
        client_rtt_us: quickest.and_then(|piece| piece.client_rtt_us),
        server_rtt_us: quickest.and_then(|piece| piece.server_rtt_us),
        rtt_mixes_clocks: quickest.and_then(|piece| piece.rtt_mixes_clocks),
        rtt_taps: quickest.and_then(|piece| piece.rtt_taps),
        c2s,
        s2c,
        resumed_from: first.resumed_from,
    }
}

fn combine_direction(pieces: &[Record], side: fn(&Record) -> &Direction) -> Direction {
    let each = || pieces.iter().map(side);
    let sum = |column: fn(&Direction) -> u64| each().map(column).fold(0, u64::saturating_add);
    // A side that was merely silent in a piece has nulls there, and nothing to add.
    let has_sent = |piece: &&Record| !side(piece).taps.is_empty() || piece.path != Path::NoReply;
    let sent = || pieces.iter().filter(has_sent).map(side);
    let count = |column: fn(&Direction) -> Option<u32>| known_sum(sent().map(column), u32::saturating_add);
    let bytes = |column: fn(&Direction) -> Option<u64>| known_sum(sent().map(column), u64::saturating_add);
    let lossy = each().filter(|piece| piece.lost_between_taps > Some(0));
    Direction {
        sightings: sum(|piece| piece.sightings),
        sighted_bytes: sum(|piece| piece.sighted_bytes),
        packets: sum(|piece| piece.packets),
        bytes: sum(|piece| piece.bytes),
        taps: union(each().map(|piece| &piece.taps)),
        retransmissions: count(|piece| piece.retransmissions),
        retransmitted_bytes: bytes(|piece| piece.retransmitted_bytes),
        spurious_retransmissions: count(|piece| piece.spurious_retransmissions),
        reordered: count(|piece| piece.reordered),
        unclassified: count(|piece| piece.unclassified),
        gaps: count(|piece| piece.gaps),
        gap_bytes: bytes(|piece| piece.gap_bytes),
        lost_before_tap: count(|piece| piece.lost_before_tap),
        lost_between_taps: count(|piece| piece.lost_between_taps),
        lost_after_tap: count(|piece| piece.lost_after_tap),
        lost_between: lossy
            .min_by_key(|piece| Reverse(piece.lost_between_taps))
            .and_then(|piece| piece.lost_between),
        zero_windows: count(|piece| piece.zero_windows),
        first_seq: each().find_map(|piece| piece.first_seq),
        last_seq: each().rev().find_map(|piece| piece.last_seq),
    }
}

/// The sum of `terms`. `None` if a term is unknown, or if there is none.
fn known_sum<T>(terms: impl Iterator<Item = Option<T>>, add: fn(T, T) -> T) -> Option<T> {
    terms.reduce(|sum, term| Some(add(sum?, term?)))?
}

fn rtt_mean_us(pieces: &[Record]) -> Option<u32> {
    let means = pieces.iter().filter_map(|piece| Some((piece.rtt_mean_us?, u128::from(piece.rtt_samples))));
    let (sum_us, samples) = means.fold((0, 0), |(sum_us, all), (mean_us, samples)| {
        (sum_us + u128::from(mean_us) * samples, all + samples)
    });
    sum_us.checked_div(samples).map(|mean_us| mean_us as u32)
}

fn union<'a>(sets: impl Iterator<Item = &'a Taps>) -> Taps {
    let mut taps: Taps = sets.flatten().copied().collect();
    taps.sort_unstable();
    taps.dedup();
    taps
}
