//! Whether a segment belongs to a connection, or to another one between the same ports.
//!
//! An endpoint asks whether a segment lies in its window (RFC 9293, section 3.4). A tap cannot: it may have
//! missed the window scale or much of the data, and another tap's clock may be ahead. So each connection
//! gives a *cost*, which is roughly how many bytes the segment's numbers are from the expected ones, plus a
//! penalty for each reason to doubt. [`Siblings`] gives the segment to the connection with the lowest cost.

mod discontinuity;
mod late;
mod siblings;
pub mod timestamps;
mod unclaimed;

use crosstap_packet::{Flags, Segment, Side, TapId};
use crosstap_timing::Micros;

use self::discontinuity::Discontinuity;
use self::timestamps::Timestamps;
use crate::Rules;
use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::segment_kinds::{is_ordinary, is_refusal};
use crate::seq::{MAX_JUMP, MAX_WINDOW, SegmentExt, SeqNumber};
use crate::sequence::Stream;

pub use self::discontinuity::Resemblance;
pub use self::late::LateClaim;
pub use self::siblings::Siblings;
pub use self::unclaimed::Unclaimed;

/// If one of a segment's two numbers is this close to the expected one, the other may be far off.
pub const CLOSE: u32 = 1 << 20;
/// The cost of a number that cannot be checked.
const UNCHECKED: u32 = 1;
/// A segment at most this far from the last one is in sequence: it acknowledges one merged frame or less.
const IN_SEQUENCE: u32 = 1 << 16;
/// Added when one of the two numbers is far off.
const ONE_NUMBER_FAR: u32 = 1 << 30;

/// Added when a TCP timestamp is from another host's clock.
const OTHER_CLOCK: u32 = 1 << 29;
/// Added when the numbers are near the connection's without touching them, and no timestamps confirm them.
const ONLY_NEAR: u32 = 1 << 26;
/// Added instead when they may as well be those of the next connection on these ports.
const DOUBTFUL: u32 = 1 << 28;

/// On one clock, a SYN is stamped at most this long after what followed it.
const OVERTAKEN: Micros = Micros::from_millis(5);
/// How long a SYN waits for the other side's SYN, or for the reset of a SYN-ACK that does not match.
pub const ANSWER: Micros = Micros::from_secs(1);

/// How well a segment matches a connection. Greater is better: it holds the cost with its bits inverted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fit(u32);

impl Fit {
    pub(crate) const EXACT: Fit = Fit::at_cost(0);
    const WEAKEST: Fit = Fit(0);

    const fn at_cost(cost: u32) -> Fit {
        Fit(!cost)
    }

    /// Whether the segment's numbers are so close to the expected ones that no other connection need be
    /// asked.
    #[inline]
    pub fn is_certain(self) -> bool {
        self >= Fit::at_cost(IN_SEQUENCE / 8)
    }

    /// Whether a dormant connection with the segment's exact numbers has the better claim. A reset is taken however far
    /// from the stream it lies, so it must be exact itself.
    #[inline]
    pub(crate) fn yields_to_dormant(self, segment: &Segment) -> bool {
        !self.is_certain() || (segment.flags.any(Flags::RST) && self < Fit::at_cost(1 + 4 * UNCHECKED))
    }

    /// Whether the segment's numbers or timestamps prove that it is the connection's.
    fn is_proof(self) -> bool {
        self > Fit::at_cost(ONLY_NEAR)
    }

    fn is_likely(self) -> bool {
        self > Fit::at_cost(DOUBTFUL)
    }

    /// Whether nothing in the segment speaks against it.
    fn is_possible(self) -> bool {
        self > Fit::at_cost(OTHER_CLOCK)
    }

    /// Whether it is about as good as a `better` one.
    fn rivals(self, better: Fit) -> bool {
        let (own, other) = (!self.0, !better.0);
        own / 2 <= other && own - other < CLOSE
    }
}

/// Where a sequence or acknowledgement number lies in the stream that it refers to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum NumberPlace {
    Unknown,
    /// With its cost.
    Near(u32),
    Far,
    /// Before the SYN or after the FIN.
    Outside,
}

impl FullState {
    /// `None` if the segment is another connection's. The next segment in sequence is answered at once.
    #[inline]
    pub fn fit(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<Fit> {
        let (sender, peer) = self.pair(segment.sender);
        let acked = segment.ack() - sender.ack;
        if is_ordinary(segment)
            && sender.has(SeenFlags::PLAIN_ACK)
            && segment.seq() == sender.stream.next
            && acked <= IN_SEQUENCE
            && !(sender.seen | peer.seen).contains(SeenFlags::FIN)
        {
            return Some(Fit::at_cost(acked / 8));
        }
        self.fit_general(tap, segment, rules)
    }

    /// Whether a segment lies near its stream's edge and acknowledges what was lately sent. Then it fits beyond doubt,
    /// and shows no middlebox. Retransmissions and the segments behind a hole are so.
    #[inline]
    pub fn fits_plainly(&self, segment: &Segment) -> bool {
        let (sender, peer) = self.pair(segment.sender);
        let Stream { start, next, .. } = sender.stream;
        let needed = SeenFlags::POSITION | SeenFlags::PLAIN_ACK;
        is_ordinary(segment)
            && sender.seen & (needed | SeenFlags::FIN | SeenFlags::RESET | SeenFlags::RIVAL_ISNS) == needed
            && sender.sightings > 0
            && segment.seq().distance_to(next) <= CLOSE
            && !start.is_after(segment.seq())
            && sender.ack.distance_to(segment.ack()) <= CLOSE
            && peer.has_lately_sent(segment.ack())
    }

    #[inline(never)]
    fn fit_general(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<Fit> {
        let segment = &self.without_void_ack(segment);
        self.mismatch(tap, segment, rules)
            .map(Fit::at_cost)
            .or_else(|| self.tolerates(segment).then_some(Fit::WEAKEST))
    }

    /// How far a segment's numbers are from the expected ones; `None` if they cannot be this connection's.
    pub fn mismatch(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<u32> {
        let (sender, peer) = self.pair(segment.sender);
        let (resets, acks) = (segment.flags.any(Flags::RST), segment.flags.any(Flags::ACK));
        if segment.flags.any(Flags::SYN) && !resets {
            return self.syn_mismatch(tap, segment, rules);
        }
        let only_syn = peer.has(SeenFlags::SYN)
            && !(sender.seen | peer.seen).intersects(SeenFlags::PLAIN_ACK | SeenFlags::SYN_ACK);
        if resets && acks && (is_refusal(segment) || only_syn) {
            // Such a reset acknowledges the segment that caused it (RFC 9293, section 3.10.7.1), which must
            // have been sent.
            let answers = match (peer.has(SeenFlags::POSITION), sender.highest_ack()) {
                (true, _) => segment.ack().is_within(peer.stream.start, peer.stream.next),
                (false, ack) => ack == Some(segment.ack()),
            };
            return answers.then(|| {
                if peer.has(SeenFlags::POSITION) { (peer.stream.next - segment.ack()) / 8 } else { 0 }
            });
        }
        // The first answer to a SYN-ACK belongs with it, even if it proves that SYN-ACK wrong.
        if sender.sightings == 0
            && peer.has(SeenFlags::SYN_ACK)
            && acks
            && segment.ack() == peer.stream.start + 1
            && segment.seq().distance_to(peer.first_ack) <= CLOSE
        {
            return Some(0);
        }
        let end = if resets { segment.seq() } else { segment.end() };
        let seq = match place(segment.seq(), end, sender, peer) {
            NumberPlace::Outside if sender.has(SeenFlags::FIN) && end.is_after(sender.stream.next) => {
                NumberPlace::Outside
            }
            _ if sender.vantage_positions().any(|(next, _)| next == segment.seq()) => NumberPlace::Near(0),
            // Only a forged reset is followed by new data from the same side.
            NumberPlace::Near(_)
                if sender.has(SeenFlags::RESET) && !resets && segment.seq().is_after(sender.stream.next) =>
            {
                NumberPlace::Far
            }
            // The receiver is waiting for just this, however far the sender has gone on.
            NumberPlace::Near(_) if segment.len > 0 && peer.highest_ack() == Some(segment.seq()) => {
                NumberPlace::Near(0)
            }
            NumberPlace::Near(cost) => {
                let at_vantages = sender.vantage_positions().map(|(next, _)| cost_from(next, segment.seq()));
                NumberPlace::Near(at_vantages.fold(cost, u32::min))
            }
            place => place,
        };
        let ack = if acks { place_ack(segment.ack(), peer, sender) } else { NumberPlace::Unknown };
        // One number may be far off only if the other one, or the timestamps, are surely this connection's.
        let excuses_far_number = || {
            matches!(self.discontinuity(tap, segment), Discontinuity::None | Discontinuity::Proved)
                && self.may_have_jumped(tap, segment, rules)
        };
        let cost = match (seq, ack) {
            (NumberPlace::Near(a), NumberPlace::Near(b)) => Some(a.saturating_add(b)),
            (NumberPlace::Near(cost), NumberPlace::Unknown)
            | (NumberPlace::Unknown, NumberPlace::Near(cost)) => {
                Some(cost + if sender.sightings > 0 && tap != sender.tap { 4 * UNCHECKED } else { UNCHECKED })
            }
            (NumberPlace::Near(cost), NumberPlace::Far) | (NumberPlace::Far, NumberPlace::Near(cost))
                if cost <= CLOSE && excuses_far_number() =>
            {
                Some(ONE_NUMBER_FAR + cost)
            }
            (NumberPlace::Near(0), NumberPlace::Outside) | (NumberPlace::Outside, NumberPlace::Near(0))
                if !self.has_far_number(segment) || excuses_far_number() =>
            {
                Some(ONE_NUMBER_FAR + CLOSE)
            }
            (NumberPlace::Unknown, NumberPlace::Unknown) => Some(ONE_NUMBER_FAR * 2),
            _ => None,
        }?;
        let doubt = match (self.discontinuity(tap, segment), self.timestamps(segment)) {
            (Discontinuity::Unproved | Discontinuity::Refuted, _) => return None,
            (Discontinuity::None, Timestamps::OtherClock | Timestamps::OtherEcho) => OTHER_CLOCK,
            (Discontinuity::None, _) => 0,
            (Discontinuity::Proved, _) => IN_SEQUENCE,
            (Discontinuity::Likely, _) => ONLY_NEAR,
            (Discontinuity::Doubtful, _) => DOUBTFUL,
        };
        Some(cost.saturating_add(doubt))
    }

    /// Whether a number that is far off can be this connection's, as after a capture gap. At a new vantage it
    /// more likely comes from the other side of a firewall that shifts sequence numbers, and only a handshake
    /// gives that offset.
    fn may_have_jumped(&self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        let (sender, _) = self.pair(segment.sender);
        let has_paused = sender.has(SeenFlags::ACK) && self.silence(sender, segment) > rules.lag();
        has_paused || sender.has_vantage(tap, segment.ttl) || self.shows_shift(tap, segment, rules)
    }

    /// A connection is known by its client's initial sequence number, which a SYN-ACK acknowledges.
    fn syn_mismatch(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<u32> {
        let (sender, peer) = self.pair(segment.sender);
        let age = segment.time.saturating_since(self.first);
        let acks = segment.flags.any(Flags::ACK);
        let answered_by = |answer: &HalfConnection| answer.has(SeenFlags::SYN_ACK | SeenFlags::REFUSAL);
        let same = if acks && answered_by(sender) && segment.ack() == sender.first_ack {
            true
        } else if acks && peer.has(SeenFlags::SYN) {
            // Fast Open: the SYN-ACK may or may not acknowledge the SYN's data.
            let most = if peer.has(SeenFlags::SYN_DATA) { IN_SEQUENCE } else { 1 };
            segment.ack().is_within(peer.stream.start, peer.stream.start + most)
                && !segment.ack().is_after(peer.stream.next)
        } else if sender.has(SeenFlags::ANY_SYN) {
            segment.seq() == sender.stream.start && (!acks || sender.has(SeenFlags::SYN))
        } else if !acks && is_split_handshake(segment, sender, peer) {
            true
        } else if answered_by(peer) {
            !acks && peer.first_ack.is_within(segment.seq(), segment.end())
        } else if !(sender.seen | peer.seen).intersects(SeenFlags::POSITION | SeenFlags::ACK) {
            // Only a client's reset has been seen, which follows its SYN.
            let (client, after_syn) = if acks { (peer, segment.ack()) } else { (sender, segment.end()) };
            client.has(SeenFlags::RESET) && client.stream.next == after_syn
        } else if peer.has(SeenFlags::SYN) && sender.sightings == 0 && !peer.has(SeenFlags::PLAIN_ACK) {
            // A simultaneous open.
            return (age <= ANSWER).then_some(ONE_NUMBER_FAR);
        } else {
            // The connection was picked up without this SYN. It may be its own, stamped after the segments
            // that followed it.
            let first = if sender.has(SeenFlags::POSITION) {
                Some(sender.stream.start)
            } else {
                let reset_at = (sender.has(SeenFlags::RESET) && !sender.has(SeenFlags::REFUSAL))
                    .then_some(sender.stream.next);
                peer.highest_ack().map(|_| peer.first_ack).or(reset_at)
            };
            let skipped = (first? - segment.seq()).wrapping_sub(1);
            let client_follows =
                acks && peer.has(SeenFlags::POSITION) && peer.stream.start - segment.ack() <= IN_SEQUENCE;
            // Only a tap that has shown nothing of the connection can be on a lagging clock, and far behind.
            let (reach, max_wait) = if sender.taps().contains(&tap) || peer.taps().contains(&tap) {
                (IN_SEQUENCE, OVERTAKEN)
            } else {
                (if client_follows { MAX_JUMP } else { CLOSE }, rules.lag())
            };
            let timely = age <= max_wait
                && skipped <= reach
                && !self.timestamps(segment).disagree()
                && (acks || !self.may_be_challenge_to(segment.sender));
            return (!peer.has(SeenFlags::SYN) && (skipped == 0 || timely)).then_some(skipped);
        };
        same.then_some(0)
    }

    /// Whether all that it shows is one pure ACK, which an old connection may have sent in answer to
    /// `client`'s SYN (RFC 5961, section 4.2).
    fn may_be_challenge_to(&self, client: Side) -> bool {
        let (client, server) = self.pair(client);
        client.sightings == 0
            && server.has(SeenFlags::PLAIN_ACK)
            && (server.stream.start, server.first_ack) == (server.stream.next, server.ack)
    }

    /// Segments that match nothing, yet are better counted here than in a record of their own.
    fn tolerates(&self, segment: &Segment) -> bool {
        let (_, peer) = self.pair(segment.sender);
        // A client ignores a refusal that does not acknowledge its SYN (RFC 9293, section 3.10.7.3).
        let is_false_refusal = peer.has(SeenFlags::SYN) && segment.ack() == peer.stream.start;
        segment.flags.any(Flags::RST) && (!segment.flags.any(Flags::ACK) || is_false_refusal)
    }
}

impl HalfConnection {
    /// Whether `ack` covers a part of what it has lately sent, and no more.
    #[inline(always)]
    pub fn has_lately_sent(&self, ack: SeqNumber) -> bool {
        let (first, next) = (self.stream.start + self.has(SeenFlags::ANY_SYN).into(), self.stream.next);
        self.seen & (SeenFlags::POSITION | SeenFlags::RIVAL_ISNS) == SeenFlags::POSITION
            && next - ack <= (next - first).min(MAX_JUMP)
// A SYN that was far from the stream has not moved it.
&& next + 1 != first
    }
}

/// Whether a SYN without ACK belongs to a handshake in which the server acknowledges first and sends its SYN after.
fn is_split_handshake(segment: &Segment, sender: &HalfConnection, peer: &HalfConnection) -> bool {
    // The acknowledgement carries the number of the SYN that is to come, or the one after it.
    let is_servers = sender.has(SeenFlags::PLAIN_ACK)
        && sender.stream.start == sender.stream.next
        && sender.stream.start - segment.seq() <= peer.has(SeenFlags::SYN).into();
    is_servers || (peer.has(SeenFlags::SYN) && peer.has(SeenFlags::ACK) && peer.first_ack == segment.end())
}

/// Places `start..end` in `sender`'s stream. If none of that was seen, `receiver`'s acknowledgements stand in
/// for it.
fn place(
    start: SeqNumber,
    end: SeqNumber,
    sender: &HalfConnection,
    receiver: &HalfConnection,
) -> NumberPlace {
    if sender.has(SeenFlags::RIVAL_ISNS) {
        return NumberPlace::Unknown;
    }
    if !sender.has(SeenFlags::POSITION) {
        return place_among_acks(start, receiver);
    }
    if sender.has(SeenFlags::FIN) && end.is_after(sender.stream.next) {
        return NumberPlace::Outside;
    }
    let first = sender.start_is_comparable().then_some(sender.stream.start);
    place_in(start, first, sender.has(SeenFlags::ANY_SYN), sender.stream.next, sender.sighted_bytes)
}

/// Under a clock offset an acknowledgement can be far from the stream, but not from the one before it.
fn place_ack(ack: SeqNumber, sender: &HalfConnection, receiver: &HalfConnection) -> NumberPlace {
    let in_stream = match place(ack, ack, sender, receiver) {
        NumberPlace::Near(_) if sender.has(SeenFlags::ANY_SYN) && ack == sender.stream.start => {
            return NumberPlace::Outside;
        }
        NumberPlace::Outside => return NumberPlace::Outside,
        in_stream => in_stream,
    };
    let previous = receiver.vantage_positions().map(|(_, previous)| previous);
    let first =
        (sender.has(SeenFlags::ANY_SYN) && !receiver.has(SeenFlags::ACK)).then_some(sender.stream.start + 1);
    if let Some(rise) = previous.chain(first).map(|previous| ack - previous).min()
        && rise <= IN_SEQUENCE
        && !ack.is_after(sender.stream.next)
    {
        return NumberPlace::Near(rise / 8);
    }
    match (in_stream, place_among_acks(ack, receiver)) {
        (NumberPlace::Near(a), NumberPlace::Near(b)) => NumberPlace::Near(a.min(b)),
        (NumberPlace::Far, near @ NumberPlace::Near(_)) => near,
        _ => in_stream,
    }
}

fn place_among_acks(number: SeqNumber, receiver: &HalfConnection) -> NumberPlace {
    if !receiver.has(SeenFlags::ACK) {
        return NumberPlace::Unknown;
    }
    let range = receiver.ack - receiver.first_ack;
    let first = (range < MAX_WINDOW && receiver.sightings < 1 << 16).then_some(receiver.first_ack - 1);
    place_in(number, first, receiver.has(SeenFlags::SYN_ACK | SeenFlags::REFUSAL), receiver.ack, range.into())
}

/// Places a number in a stream that runs from `first`, if that is known, to `next` and has carried `bytes`.
fn place_in(
    number: SeqNumber,
    first: Option<SeqNumber>,
    first_is_syn: bool,
    next: SeqNumber,
    bytes: u64,
) -> NumberPlace {
    let distance = number.distance_to(next);
    match first {
        _ if distance > reach(bytes) => NumberPlace::Far,
        _ if number.offset_from(next) >= 0 => NumberPlace::Near(distance),
        Some(first) if first.is_after(number) && first_is_syn => NumberPlace::Outside,
        Some(first) if first.is_after(number) => NumberPlace::Near(distance),
        _ => NumberPlace::Near(cost_from(next, number)),
    }
}

/// How far from the edge of a stream that has carried `bytes` a number is still near.
#[inline]
fn reach(bytes: u64) -> u32 {
    bytes.clamp(MAX_JUMP.into(), (MAX_WINDOW + MAX_WINDOW / 2).into()) as u32
}

/// A number behind `next` costs an eighth of one as far ahead, since retransmissions are commoner than gaps.
fn cost_from(next: SeqNumber, number: SeqNumber) -> u32 {
    let distance = number.distance_to(next);
    if number.offset_from(next) >= 0 { distance } else { distance.div_ceil(8) }
}
