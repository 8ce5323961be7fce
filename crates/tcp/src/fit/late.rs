//! Finds the connection of a *late* segment, which is analysed after segments that other taps saw later.
//!
//! Its numbers can be far behind the connection's, so that it does not fit. Its time then says whose it is.

use std::cmp::Reverse;

use crosstap_packet::{Flags, Segment, Side, TapId};
use crosstap_timing::Micros;

use super::{ANSWER, CLOSE, Fit};
use crate::connection::{FullState, SeenFlags};
use crate::seq::{MAX_JUMP, MAX_WINDOW, SegmentExt, SeqNumber};
use crate::{Connection, Rules};

/// How surely a late segment is a connection's. Greater is surer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LateClaim {
    is_proved: bool,
    /// From the segment to the nearest time at which the connection was running.
    distance: Reverse<Micros>,
    fit: Option<Fit>,
}

impl LateClaim {
    /// Of a connection that was silent at the segment's time, but whose numbers are near.
    pub const NEAR: LateClaim = LateClaim { is_proved: false, distance: Reverse(Micros::MAX), fit: None };
}

impl Connection {
    /// `None` if a late segment is another connection's.
    pub fn late_claim(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<LateClaim> {
        let (first, last) = (self.began(), self.latest());
        if rules.has_expired(last, segment.time) || rules.has_expired(segment.time, first) {
            return None;
        }
        let (before, after) = (first.saturating_since(segment.time), segment.time.saturating_since(last));
        let own = self.translate(tap, segment);
        let (fit, isn, began_with_syn, farthest) = self.read(rules, |full| {
            (full.fit(tap, &own, rules), full.known_isn(), full.has_syn(), full.farthest_number(&own))
        });
        let is_proved = match (segment.flags.any(Flags::SYN), isn) {
            (true, Some(isn)) => {
                let is_own = isn
                    == if segment.flags.any(Flags::ACK) { segment.ack.wrapping_sub(1) } else { segment.seq };
                (is_own || fit.is_some_and(Fit::is_certain)).then_some(true)?
            }
            (true, None) => (fit.is_some() || segment.time <= first + rules.max_skew).then_some(false)?,
            _ if began_with_syn && before > rules.max_skew => return None,
            // The last connection on these ports may be reset just before this one, with numbers just below.
            _ if segment.flags.any(Flags::RST) && before > Micros::ZERO && farthest > 1 => return None,
            _ if farthest > MAX_JUMP && (fit.is_none() || before > Micros::ZERO) => return None,
            // An attempt's numbers have not moved on, so all of its own segments fit.
            _ if self.is_half_open() => fit?.is_proof(),
            _ if after > ANSWER && !self.skim(|full| full.has_only_closed(segment.sender)) => fit?.is_proof(),
            _ => fit.is_some_and(Fit::is_proof),
        };
        Some(LateClaim { is_proved, distance: Reverse(before.max(after)), fit })
    }

    /// Whether any of its pieces has shown a SYN or a SYN-ACK.
    pub fn has_syn(&self) -> bool {
        self.skim(FullState::has_syn)
    }

    /// The only side that any of its pieces has seen.
    pub fn only_sender(&self) -> Option<Side> {
        self.skim(|full| [Side::Low, Side::High].into_iter().find(|side| full.is_unseen(side.other())))
    }

    /// Whether the two hold one direction each, and a late segment continues the one and answers the other.
    pub fn is_tied_to(&self, other: &Connection, (tap, segment): (TapId, &Segment), rules: &Rules) -> bool {
        let (own, reverse) =
            if self.only_sender() == Some(segment.sender) { (self, other) } else { (other, self) };
        let may_continue = |claim: LateClaim| {
            let is_near = |full: &FullState| {
                full.has_only_closed(segment.sender)
                    && full.farthest_number(segment) <= CLOSE
                    && !full.timestamps(segment).disagree()
            };
            claim.fit.is_some_and(Fit::is_possible) || own.read(rules, is_near)
        };
        [own, reverse].map(Connection::only_sender) == [segment.sender, segment.sender.other()].map(Some)
            && !segment.flags.any(Flags::SYN | Flags::RST)
            && !(own.has_syn() && reverse.has_syn())
            && reverse.late_claim(tap, segment, rules).is_some_and(|claim| claim.is_proved)
            && own.late_claim(tap, segment, rules).is_some_and(may_continue)
    }

    /// Whether its numbers show that it is the same connection as one that began `earlier`.
    pub fn continues(&self, earlier: &Connection, rules: &Rules) -> bool {
        self.read(rules, |later| earlier.read(rules, |earlier| later.continues(earlier)))
    }
}

impl FullState {
    fn continues(&self, earlier: &FullState) -> bool {
        if let Some(isn) = self.known_isn() {
            return earlier.known_isn() == Some(isn);
        }
        let distances = [Side::Low, Side::High].map(|side| earlier.distance_to(side, self.numbers(side)?.0));
        let distances = || distances.into_iter().flatten();
        // Only a keep-alive or a FIN may lie between the two.
        distances().any(|distance| distance <= 1) && distances().all(|distance| distance <= CLOSE)
    }

    /// Whether all that it knows of a side is from closed pieces. They keep too little to tell whether numbers that skip some
    /// bytes fit.
    fn has_only_closed(&self, side: Side) -> bool {
        let (sender, _) = self.pair(side);
        self.is_empty() || (sender.sightings == 0 && sender.has(SeenFlags::POSITION))
    }

    /// How far a segment's numbers are from those that it has shown.
    pub fn farthest_number(&self, segment: &Segment) -> u32 {
        let acked =
            self.distance_to(segment.sender.other(), segment.ack()).filter(|_| segment.flags.any(Flags::ACK));
        [self.distance_to(segment.sender, segment.seq()), acked].into_iter().flatten().max().unwrap_or(0)
    }

    /// From the nearest number that a side has sent or has had acknowledged. A stream that may have wrapped round has any.
    fn distance_to(&self, side: Side, number: SeqNumber) -> Option<u32> {
        let (first, next) = self.numbers(side)?;
        let is_long = next - first >= MAX_WINDOW / 2 || !self.pair(side).0.start_is_comparable();
        Some(match () {
            _ if is_long || number - first <= next - first => 0,
            // The next connection on these ports may begin just above.
            _ if self.pair(side).0.has(SeenFlags::FIN) && number.is_after(next) => u32::MAX,
            _ => number.distance_to(first).min(number.distance_to(next)),
        })
    }

    /// The first and the next number of a side's stream, by its segments and their acknowledgements.
    fn numbers(&self, side: Side) -> Option<(SeqNumber, SeqNumber)> {
        let (sender, peer) = self.pair(side);
        let sent = sender.has(SeenFlags::POSITION).then_some((sender.stream.start, sender.stream.next));
        let acked = peer.highest_ack().map(|ack| (peer.first_ack, ack));
        sent.into_iter().chain(acked).reduce(|sent, acked| (sent.0.earlier(acked.0), sent.1.later(acked.1)))
    }

    pub fn has_syn(&self) -> bool {
        self.halves.iter().any(|sender| sender.has(SeenFlags::ANY_SYN))
    }

    /// The client's, as in its record.
    fn known_isn(&self) -> Option<u32> {
        match &self.resumed {
            Some(resumed) => resumed.origin.client_isn,
            None => self.client().map(|client| self.client_isn(client)),
        }
    }
}
