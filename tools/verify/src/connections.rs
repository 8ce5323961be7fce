//! Sorts records into connections by the manual's rules, without the product's code for that.

use crosstap_record::PartialReason::{AfterEviction, Evicted};
use crosstap_record::{Direction, Handshake, Inferred, Path, Record, Traffic};
use crosstap_timing::CaptureTime;

use crate::entry::key_of;
use crate::{is_behind, is_hurt};

/// Each connection's pieces.
pub fn connections<'a>(records: impl IntoIterator<Item = &'a Record>) -> Vec<Vec<&'a Record>> {
    let mut records = Vec::from_iter(records);
    records.sort_by_cached_key(|own| {
        (key_of(own), origin(own), own.client_isn, own.resumed_from, own.first_seen)
    });
    let follows = |a: &&Record, b: &&Record| {
        (key_of(a), Some(origin(a)), a.client_isn) == (key_of(b), b.resumed_from, b.client_isn)
    };
    let mut all: Vec<Vec<&Record>> = Vec::new();
    for pieces in records.chunk_by(follows) {
        let on_key = all.iter_mut().rev().take_while(|older| key_of(older[0]) == key_of(pieces[0]));
        let takes_over = |piece: &&Record| pieces.iter().any(|half| carries_on(piece, half));
        match on_key.filter(|older| older.iter().any(takes_over)).last() {
            Some(older) => older.extend(pieces),
            None => all.push(pieces.to_vec()),
        }
    }
    all
}

/// Whether an older connection's later `piece` shows that a record of one direction was a half of it. One that an
/// eviction has split off is counted by itself, whatever its numbers.
fn carries_on(piece: &Record, half: &Record) -> bool {
    let begins_at_its_end = |(new, old): (&Direction, &Direction)| {
        old.sightings > 0 && old.last_seq.is_some() && new.first_seq == old.last_seq
    };
    piece.resumed_from.is_some()
        && is_behind(piece)
        && is_behind(half)
        && half.path == Path::OneWay
        && !half.partial_reasons.iter().any(|reason| matches!(reason, Evicted | AfterEviction))
        && piece.last_seen >= half.last_seen
        && by_endpoint(piece).into_iter().zip(by_endpoint(half)).any(begins_at_its_end)
}

pub(crate) fn origin(record: &Record) -> CaptureTime {
    record.resumed_from.unwrap_or(record.first_seen)
}

/// What the lower endpoint sent, and what the higher one did.
pub(crate) fn by_endpoint(record: &Record) -> [&Direction; 2] {
    if record.client < record.server { [&record.c2s, &record.s2c] } else { [&record.s2c, &record.c2s] }
}

/// What summaries hold beyond the sum of the pieces' traffic. Once a handshake has succeeded, its tries in earlier
/// pieces are ordinary packets and retransmissions.
pub fn late_successes(connections: &[Vec<&Record>]) -> Traffic {
    let mut moved = Traffic { known: u16::MAX, ..Traffic::default() };
    let established = connections.iter().filter(|pieces| pieces.iter().any(|piece| is_established(piece)));
    let earlier = established.flat_map(|pieces| pieces.iter().take_while(|piece| !is_established(piece)));
    for tries in earlier.flat_map(|piece| by_endpoint(piece)) {
        let [packets, retries] =
            [Inferred::Packets, Inferred::Retransmissions].map(|count| tries.signed(count).unwrap_or(0));
        moved.counts[Traffic::HANDSHAKE_PACKETS] -= packets;
        moved.counts[Traffic::HANDSHAKE_RETRIES] -= retries;
        moved.counts[Traffic::RETRANSMISSIONS] += retries;
    }
    moved
}

/// The packets of the tries that may have come before or after their handshake's success. Where pieces of late packets are
/// among several later ones, their times do not tell in which order they were analysed.
pub(crate) fn unordered_tries(connections: &[Vec<&Record>]) -> i64 {
    let is_unordered = |pieces: &&Vec<&Record>| {
        pieces.len() > 2
            && pieces.iter().any(|piece| is_hurt(piece))
            && pieces.iter().any(|piece| is_established(piece))
    };
    let later = connections.iter().filter(is_unordered).flat_map(|pieces| &pieces[1..]);
    later
        .filter(|piece| !is_established(piece))
        .map(|piece| (piece.c2s.packets + piece.s2c.packets).cast_signed())
        .sum()
}

/// The `lost_` columns and `spurious_retransmissions` are null until the handshake has succeeded.
fn is_established(piece: &Record) -> bool {
    match piece.handshake {
        Handshake::Complete | Handshake::Inferred => true,
        Handshake::Refused | Handshake::Unanswered | Handshake::HalfOpen => false,
        Handshake::Midstream => by_endpoint(piece).iter().all(|own| {
            own.retransmissions.is_none()
                || own.lost_before_tap.is_some()
                || own.spurious_retransmissions.is_some()
        }),
    }
}
