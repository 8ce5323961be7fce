//! How each column of a connection follows from its pieces. `docs/sink.md` has the rules as a table, and the
//! `connections` views in `queries/` are tested against this.

use std::cmp::Reverse;

use crosstap_record::{
    Direction, HandshakeOutcome, Inferred, PartialReason, PartialReasons, Path, Record, Taps,
};
use crosstap_timing::CaptureTime;

/// One connection as a single record. `pieces` are in time order, have the same roles, and are at least one.
pub fn combine(pieces: &[Record]) -> Record {
    let (first, each) = (&pieces[0], || pieces.iter());
    let last = each().max_by_key(|piece| piece.last_seen).unwrap_or(first);
    let c2s = combine_direction(pieces, |piece| &piece.c2s);
    let s2c = combine_direction(pieces, |piece| &piece.s2c);
    let HandshakeOutcome { handshake, path, .. } =
        pieces[1..].iter().fold(HandshakeOutcome::of(first), |outcome, piece| outcome.followed_by(piece));
    // The two sides' times mean something only together with the taps at which they were read.
    let timed = each().filter(|piece| piece.rtt_taps.is_some());
    let quickest = timed.min_by_key(|piece| piece.rtt_min_us.unwrap_or(u32::MAX));
    let may_hide_rise = each().any(|piece| piece.rtt_min_us.is_some() && piece.rtt_max_us.is_none());
    let mut whole = Record {
        client: first.client,
        server: first.server,
        roles_guessed: first.roles_guessed,
        client_isn: each().find_map(|piece| piece.client_isn),
        first_seen: first.first_seen,
        last_seen: last.last_seen,
        handshake,
        ending: last.ending,
        path,
        partial_reasons: PartialReasons(each().fold(0, |all, piece| all | piece.partial_reasons.0)),
        missing_taps: union(each().map(|piece| &piece.missing_taps)),
        handshake_rtt_us: each().find_map(|piece| piece.handshake_rtt_us),
        rtt_min_us: each().filter_map(|piece| piece.rtt_min_us).min(),
        rtt_mean_us: rtt_mean_us(pieces).filter(|_| !may_hide_rise),
        rtt_max_us: each().filter_map(|piece| piece.rtt_max_us).max().filter(|_| !may_hide_rise),
        rtt_samples: each().map(|piece| piece.rtt_samples).fold(0, u32::saturating_add),
        client_rtt_us: quickest.and_then(|piece| piece.client_rtt_us),
        server_rtt_us: quickest.and_then(|piece| piece.server_rtt_us),
        rtt_mixes_clocks: quickest.and_then(|piece| piece.rtt_mixes_clocks),
        rtt_taps: quickest.and_then(|piece| piece.rtt_taps),
        c2s,
        s2c,
        resumed_from: first.resumed_from.filter(|&began| !each().any(|piece| is_origin(piece, began))),
        nat: each().find_map(|piece| piece.nat),
    };
    // A late gap gives this reason to every later piece that its tap did not see. All pieces together show if it holds.
    let mut own_taps = whole.c2s.taps.iter().chain(&whole.s2c.taps);
    if whole.resumed_from.is_none() && !own_taps.any(|tap| whole.missing_taps.contains(tap)) {
        whole.partial_reasons.0 &= !(1 << PartialReason::EarlierTapGap as u8);
    }
    whole
}

/// A piece of late packets can begin before the first piece, which it names.
fn is_origin(piece: &Record, began: CaptureTime) -> bool {
    piece.resumed_from.is_none() && piece.first_seen == began
}

fn combine_direction(pieces: &[Record], side: fn(&Record) -> &Direction) -> Direction {
    let each = || pieces.iter().map(side);
    let sum = |column: fn(&Direction) -> u64| each().map(column).fold(0, u64::saturating_add);
    let lossy = each().filter(|piece| piece.lost_between_taps > Some(0));
    let with_end = pieces.iter().filter(|piece| side(piece).last_seq.is_some());
    let mut whole = Direction {
        sightings: sum(|piece| piece.sightings),
        sighted_bytes: sum(|piece| piece.sighted_bytes),
        taps: union(each().map(|piece| &piece.taps)),
        lost_between: lossy
            .min_by_key(|piece| Reverse(piece.lost_between_taps))
            .and_then(|piece| piece.lost_between),
        first_seq: each().find_map(|piece| piece.first_seq),
        last_seq: with_end.max_by_key(|piece| piece.last_seen).and_then(|piece| side(piece).last_seq),
        ..Direction::default()
    };
    // A side that was merely silent in a piece has nulls there, unless its peer's packets have revised a count.
    let has_sent = |piece: &&Record| !side(piece).taps.is_empty() || piece.path != Path::NoReply;
    let known_sum = |count| each().filter_map(|piece| piece.signed(count)).reduce(i64::saturating_add);
    for count in Inferred::ALL {
        if pieces.iter().filter(has_sent).all(|piece| side(piece).signed(count).is_some()) {
            whole.set_signed(count, known_sum(count));
        }
    }
    whole.lost_between.take_if(|_| known_sum(Inferred::LostBetweenTaps) <= Some(0));
    whole
}

fn rtt_mean_us(pieces: &[Record]) -> Option<u32> {
    let means = pieces.iter().filter_map(|piece| Some((piece.rtt_mean_us?, u128::from(piece.rtt_samples))));
    let (sum_us, samples) = means.fold((0, 0), |(sum_us, all), (mean_us, samples)| {
        (sum_us + u128::from(mean_us) * samples, all + samples)
    });
    sum_us.checked_div(samples).map(|mean_us| mean_us as u32)
}

pub fn union<'a>(sets: impl Iterator<Item = &'a Taps>) -> Taps {
    let mut taps: Taps = sets.flatten().copied().collect();
    taps.sort_unstable();
    taps.dedup();
    taps
}
