//! Sorts records into connections by the manual's rules, without the product's code for that.

use crosstap_record::{Direction, Handshake, Inferred, Path, Record, Traffic};
use crosstap_timing::CaptureTime;

use crate::entry::key_of;
use crate::is_behind;

/// Each connection's pieces.
pub fn connections<'a>(records: impl IntoIterator<Item = &'a Record>) -> Vec<Vec<&'a Record>> {
    let mut records = Vec::from_iter(records);
    records.sort_by_cached_key(|own| {
        (key_of(own), origin(own), own.client_isn, own.resumed_from, own.first_seen)
    });
    let mut all: Vec<Vec<&Record>> = Vec::new();
    for of_key in records.chunk_by(|a, b| key_of(a) == key_of(b)) {
        let start = all.len();
        for family in
            of_key.chunk_by(|a, b| (Some(origin(a)), a.client_isn) == (b.resumed_from, b.client_isn))
        {
            let mut halves = family.iter().filter(|own| is_behind(own) && own.path == Path::OneWay);
            let whole = halves.find_map(|half| {
                (start..all.len()).find(|&older| all[older].iter().any(|piece| carries_on(piece, half)))
            });
            match whole {
                Some(whole) => all[whole].extend(family),
                None => all.push(family.to_vec()),
            }
        }
    }
    all
}

pub(crate) fn origin(record: &Record) -> CaptureTime {
    record.resumed_from.unwrap_or(record.first_seen)
}

/// What the lower endpoint sent, and what the higher one did.
pub(crate) fn by_endpoint(record: &Record) -> [&Direction; 2] {
    if record.client < record.server { [&record.c2s, &record.s2c] } else { [&record.s2c, &record.c2s] }
}

fn carries_on(piece: &Record, half: &Record) -> bool {
    let mut directions = by_endpoint(half).into_iter().zip(by_endpoint(piece));
    (is_behind(piece) && piece.last_seen >= half.last_seen)
        && directions.any(|(half, next)| {
            half.sightings > 0 && half.last_seq.is_some() && half.last_seq == next.first_seq
        })
}

/// What summaries hold beyond the sum of the pieces' traffic. Once a handshake has succeeded, its tries in earlier
/// pieces are ordinary packets and retransmissions.
pub fn late_successes(connections: &[Vec<&Record>]) -> Traffic {
    let mut moved = Traffic { known: u16::MAX, ..Traffic::default() };
    let established = connections.iter().filter(|pieces| pieces.iter().any(|piece| is_established(piece)));
    for tries in
        established.flatten().filter(|piece| !is_established(piece)).flat_map(|piece| by_endpoint(piece))
    {
        let [packets, retries] =
            [Inferred::Packets, Inferred::Retransmissions].map(|count| tries.signed(count).unwrap_or(0));
        moved.counts[Traffic::HANDSHAKE_PACKETS] -= packets;
        moved.counts[Traffic::HANDSHAKE_RETRIES] -= retries;
        moved.counts[Traffic::RETRANSMISSIONS] += retries;
    }
    moved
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

/// The counts of early records that a later piece has found to be unknowable. Summaries drop them.
pub(crate) fn void_counts(connections: &[Vec<&Record>]) -> Traffic {
    let traffic = |piece: &Record| {
        let mut traffic = Traffic::of(piece);
        traffic.rotate_left(usize::from(piece.client >= piece.server));
        traffic
    };
    let mut void = Traffic::default();
    for (pieces, sender) in connections.iter().flat_map(|pieces| [(pieces, 0), (pieces, 1)]) {
        let mut nulls = 0;
        for piece in pieces.iter().filter(|piece| is_behind(piece) && crate::early::may_void(piece)) {
            nulls |= !traffic(piece)[sender].known;
        }
        for piece in pieces.iter().filter(|piece| nulls != 0 && is_behind(piece)) {
            let mut own = traffic(piece)[sender];
            own.counts[Traffic::RETRANSMISSIONS] += own.counts[Traffic::HANDSHAKE_RETRIES];
            let counts =
                std::array::from_fn(|column| own.counts[column].max(0) * i64::from(nulls >> column & 1));
            void.add(&Traffic { counts, ..own });
        }
    }
    void
}
