//! Finds the connections among version 1 records, which have no `resumed_from`.

use std::mem::swap;

use crosstap_record::{Handshake, Record};

/// How far a piece's first sequence number may lie from the last one of the piece before it.
const NEAR_BYTES: u32 = 1 << 20;

/// Whether `next` goes on with the connection of `previous`, the record before it on the same key.
pub fn continues(previous: &Record, next: &Record) -> bool {
    let before = [previous.c2s.last_seq, previous.s2c.last_seq];
    let mut after = [next.c2s.first_seq, next.s2c.first_seq];
    if next.client != previous.client {
        after.reverse();
    }
    let near = before.into_iter().zip(after).filter_map(|(last, first)| {
        Some(first?.wrapping_sub(last?).wrapping_add(NEAR_BYTES) <= 2 * NEAR_BYTES)
    });
    (next.client_isn.is_some() && next.client_isn == previous.client_isn)
        || (next.handshake == Handshake::Midstream && near.reduce(|a, b| a && b) == Some(true))
}

/// Gives all pieces the first one's roles, which the later ones could only guess.
pub fn align_roles(pieces: &mut [Record]) {
    let client = pieces[0].client;
    for piece in pieces.iter_mut().filter(|piece| piece.client != client) {
        swap(&mut piece.client, &mut piece.server);
        swap(&mut piece.c2s, &mut piece.s2c);
        swap(&mut piece.client_rtt_us, &mut piece.server_rtt_us);
        piece.rtt_taps = piece.rtt_taps.map(|(c2s, s2c)| (s2c, c2s));
    }
}
