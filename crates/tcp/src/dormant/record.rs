//! Completes a later piece's record with what the connection's earlier pieces knew.

use crosstap_record::{Handshake, Path, Record};

use super::origin::{ConnectionOrigin, Resumed};
use crate::connection::{FullState, SeenFlags};

impl Resumed {
    /// Turns the record of `full`, whose client is the origin's, into a later piece's.
    #[cold]
    pub fn amend(&self, full: &FullState, record: &mut Record) {
        let ConnectionOrigin { first, client, client_isn, reasons, .. } = self.origin;
        (record.resumed_from, record.handshake) = (Some(first), Handshake::Midstream);
        (record.client_isn, record.roles_guessed) = (client_isn, client_isn.is_none());
        record.partial_reasons.0 |= reasons.0;
        for (side, direction) in [(client, &mut record.c2s), (client.other(), &mut record.s2c)] {
            if let Some(position) = self.positions[side as usize] {
                // Late packets lie anywhere before that position. The piece that they overlap has the first number.
                let is_carried_on = self.overlap.is_zero() || self.carries_half[side as usize];
                direction.first_seq = is_carried_on.then_some(position.0);
            }
            // A direction that the taps saw before, and that is not acknowledged any further, has just been silent.
            let (sender, peer) = full.pair(side);
            let has_sent = peer.highest_ack().is_some_and(|ack| ack.is_after(sender.stream.next));
            if sender.sightings == 0 && sender.has(SeenFlags::POSITION) && !has_sent {
                record.path = Path::NoReply;
            }
        }
    }
}
