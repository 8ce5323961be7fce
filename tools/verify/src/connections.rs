//! Sorts records into connections by the manual's rules, without the product's code for that.

use crosstap_record::{Direction, Handshake, Inferred, Record, Traffic};
use crosstap_timing::CaptureTime;

use crate::entry::key_of;
use crate::is_hurt;

/// Each connection's pieces.
pub fn connections<'a>(records: impl IntoIterator<Item = &'a Record>) -> Vec<Vec<&'a Record>> {
    let mut records = Vec::from_iter(records);
    records.sort_by_cached_key(|own| {
        (key_of(own), origin(own), own.client_isn, own.resumed_from, own.first_seen)
    });
    let follows = |a: &&Record, b: &&Record| {
        (key_of(a), Some(origin(a)), a.client_isn) == (key_of(b), b.resumed_from, b.client_isn)
    };
    records.chunk_by(follows).map(<[_]>::to_vec).collect()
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
