//! Who the client is, and how far its handshake got.

use crosstap_packet::{Flags, Segment, Side};
use crosstap_record::Handshake;

use crate::sender::{Sender, Shown};
use crate::seq::{after, past};
use crate::tracked::Tracked;

impl Tracked {
    /// Of two sides that sent a SYN, the client is the one that answered with a SYN-ACK, or else the first.
    pub fn client(&self) -> Option<Side> {
        let showing =
            |what| [Side::Low, Side::High].into_iter().filter(move |&side| self.pair(side).0.has(what));
        showing(Shown::SYN)
            .max_by_key(|&side| [Shown::SYN_ACK, Shown::SPOKE_FIRST].map(|what| self.pair(side).0.has(what)))
            .or_else(|| showing(Shown::SYN_ACK | Shown::REFUSAL).next().map(Side::other))
    }
}

impl Sender {
    /// In a simultaneous open (RFC 9293, section 3.5) or a split handshake, a side that has sent a SYN
    /// acknowledges the other's with a SYN-ACK. That repeats its SYN without any loss, so it is taken for a bare ACK.
    #[inline]
    pub fn check_crossing_syns(&mut self, segment: &mut Segment) {
        let kind = segment.flags.0 & (Flags::SYN | Flags::ACK | Flags::RST).0;
        if kind == (Flags::SYN | Flags::ACK).0 && self.has(Shown::SYN) {
            self.shown.insert(Shown::SYN_ACK | Shown::SYN_UNTIMED);
            segment.flags.0 &= !Flags::SYN.0;
            segment.seq = segment.seq.wrapping_add(1);
        }
    }
}

pub fn handshake(client: &Sender, server: &Sender) -> Handshake {
    // The client's segments carry on from its SYN, or the server has acknowledged what lies between.
    let carries_on = if client.has(Shown::SYN) {
        let after_syn = client.stream.start.wrapping_add(1);
        client.has(Shown::FOLLOWS_SYN)
            || client.stream.holes().next().is_none_or(|hole| hole.start != after_syn)
            || server.highest_ack().is_none_or(|ack| after(ack, after_syn))
    } else {
        client.stream.start == server.first_ack || server.ack != server.first_ack
    };
    let client_went_on = client.has(Shown::PLAIN_ACK) && carries_on;
    // In a split handshake the server sends its SYN and its acknowledgement apart.
    let server_answered = server.has(Shown::SYN_ACK)
        || (server.has(Shown::SYN)
            && server.highest_ack().is_some_and(|_| server.first_ack == client.stream.start.wrapping_add(1)));
    if !server_answered {
        let server_went_on = server.has(Shown::PLAIN_ACK);
        return match (client_went_on || server_went_on) && !server.has(Shown::WRONG_SYN_ACK) {
            true => Handshake::Inferred,
            false if server.has(Shown::RESET) => Handshake::Refused,
            false => Handshake::Unanswered,
        };
    }
    let first_acked = past(client.first_ack, server.stream.start);
    if client_went_on && first_acked == 1 && !client.has(Shown::ASSUMED_SHIFT) {
        return if client.has(Shown::SYN) { Handshake::Complete } else { Handshake::Inferred };
    }
    let server_went_on = server.has(Shown::PLAIN_ACK)
        && (server.stream.next != server.stream.start.wrapping_add(1) || server.ack != server.first_ack);
    if server_went_on { Handshake::Inferred } else { Handshake::HalfOpen }
}
