//! Who the client is, and how far its handshake got.

use crosstap_packet::{Flags, Segment, Side};
use crosstap_record::Handshake;

use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::seq::SegmentExt;

impl FullState {
    /// A client that gives up before any answer resets with the ACK flag and a number of zero, which acknowledges nothing.
    #[inline]
    pub fn without_void_ack(&self, segment: &Segment) -> Segment {
        let seen = self.pair(segment.sender).0.seen;
        let is_void = segment.flags.any(Flags::RST)
            && segment.ack == 0
            && seen & (SeenFlags::SYN | SeenFlags::ACK) == SeenFlags::SYN;
        Segment {
            flags: if is_void { Flags(segment.flags.0 & !Flags::ACK.0) } else { segment.flags },
            ..*segment
        }
    }

    /// The client's side. Of two sides that sent a SYN, it is the one that answered with a SYN-ACK, or else the first.
    pub(crate) fn client(&self) -> Option<Side> {
        let showing =
            |what| [Side::Low, Side::High].into_iter().filter(move |&side| self.pair(side).0.has(what));
        showing(SeenFlags::SYN)
            .max_by_key(|&side| {
                [SeenFlags::SYN_ACK, SeenFlags::SENT_FIRST].map(|what| self.pair(side).0.has(what))
            })
            .or_else(|| showing(SeenFlags::SYN_ACK).next().map(Side::other))
            // A closed port resets any segment without ACK alike, such as a scanner's FIN.
            .or_else(|| {
                let mut refused = showing(SeenFlags::REFUSAL).map(Side::other);
                refused.find(|&side| !self.pair(side).0.has(SeenFlags::POSITION))
            })
    }
}

impl HalfConnection {
    /// In a simultaneous open (RFC 9293, section 3.5) or a split handshake, a side that has sent a SYN
    /// acknowledges the other's with a SYN-ACK. That repeats its SYN without any loss, so it is taken for a
    /// pure ACK.
    #[inline]
    pub(super) fn check_crossing_syns(&mut self, segment: &mut Segment) {
        let kind = segment.flags.0 & (Flags::SYN | Flags::ACK | Flags::RST).0;
        if kind == (Flags::SYN | Flags::ACK).0 && self.has(SeenFlags::SYN) {
            self.seen.insert(SeenFlags::SYN_ACK | SeenFlags::SYN_UNTIMED);
            segment.flags.0 &= !Flags::SYN.0;
            segment.seq = (segment.seq() + 1).0;
        }
    }
}

/// How far the three-way handshake (RFC 9293, section 3.5) got. It is `Inferred` if a step was not seen and
/// later segments prove it.
pub fn handshake(client: &HalfConnection, server: &HalfConnection) -> Handshake {
    // The client's segments carry on from its SYN, or the server has acknowledged what lies between.
    let carries_on = if client.has(SeenFlags::SYN) {
        let after_syn = client.stream.start + 1;
        client.has(SeenFlags::FOLLOWS_SYN)
            || client.stream.holes().next().is_none_or(|hole| hole.start != after_syn)
            || server.highest_ack().is_none_or(|ack| ack.is_after(after_syn))
    } else {
        client.stream.start == server.first_ack || server.ack != server.first_ack
    };
    let client_went_on = client.has(SeenFlags::PLAIN_ACK) && carries_on;
    // In a split handshake the server sends its SYN and its acknowledgement apart.
    let server_answered = server.has(SeenFlags::SYN_ACK)
        || (server.has(SeenFlags::SYN)
            && server.highest_ack().is_some_and(|_| server.first_ack == client.stream.start + 1));
    if !server_answered {
        let server_went_on = server.has(SeenFlags::PLAIN_ACK);
        return match (client_went_on || server_went_on) && !server.has(SeenFlags::WRONG_SYN_ACK) {
            true => Handshake::Inferred,
            false if server.has(SeenFlags::RESET) => Handshake::Refused,
            false => Handshake::Unanswered,
        };
    }
    let first_acked = client.first_ack.offset_from(server.stream.start);
    if client_went_on && first_acked == 1 && !client.has(SeenFlags::ASSUMED_SHIFT) {
        return if client.has(SeenFlags::SYN) { Handshake::Complete } else { Handshake::Inferred };
    }
    let server_went_on = server.has(SeenFlags::PLAIN_ACK)
        && (server.stream.next != server.stream.start + 1 || server.ack != server.first_ack);
    if server_went_on { Handshake::Inferred } else { Handshake::HalfOpen }
}
