//! Finds the early records that held one direction of a connection, before a later packet tied the two together.
//!
//! The younger of the two halves was exported as a connection of its own. The next piece of the older one begins, in that
//! direction, exactly where the younger ended.

use crosstap_record::{PartialReason, Path, Record};

pub fn is_early(record: &Record) -> bool {
    record.partial_reasons.contains(PartialReason::TapBehind)
}

pub fn may_be_half(record: &Record) -> bool {
    is_early(record) && record.path == Path::OneWay
}

/// Gives each half to the connection that carries it on. They all have the same endpoints, and come oldest first.
pub fn unite(connections: impl Iterator<Item = Vec<Record>>) -> Vec<Vec<Record>> {
    let mut united: Vec<Vec<Record>> = Vec::new();
    for pieces in connections {
        let older = pieces.iter().filter(|piece| may_be_half(piece)).filter_map(|half| {
            united.iter().position(|older| older.iter().any(|piece| carries_on(piece, half)))
        });
        match older.min() {
            Some(older) => {
                united[older].extend(pieces);
                united[older].sort_by_key(|piece| (piece.first_seen, piece.last_seen));
            }
            None => united.push(pieces),
        }
    }
    united
}

fn carries_on(piece: &Record, half: &Record) -> bool {
    let (sender, end) = if half.c2s.sightings > 0 {
        (half.client, half.c2s.last_seq)
    } else {
        (half.server, half.s2c.last_seq)
    };
    let start = if piece.client == sender { piece.c2s.first_seq } else { piece.s2c.first_seq };
    is_early(piece) && piece.last_seen >= half.last_seen && end.is_some() && start == end
}
