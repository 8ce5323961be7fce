//! Whether a segment proves that a dormant connection has resumed.
//!
//! A silent connection's numbers stand still, so the first segment after the silence has one of them exactly. An exact
//! match is required, because after minutes nearness proves even less than it does in `fit`. A segment that is only near
//! begins a record of its own, which is ambiguous.

use crosstap_packet::{Flags, Marks, Segment, Side, TapId};
use crosstap_timing::Micros;

use super::{MAX_HANDSHAKE, MAX_RETRY_SILENCE, Resumed};
use crate::Rules;
use crate::connection::{FullState, SeenFlags};
use crate::fit::CLOSE;
use crate::segment_kinds::is_refusal;
use crate::seq::{LARGEST_FLIGHT, MAX_JUMP, SegmentExt, SeqNumber};

/// The fastest timestamp clocks, with a tick of a microsecond, seem to go back after 35 minutes.
const TIMESTAMPS_RISE: Micros = Micros::from_secs(1_800);

/// Where a number lies in the stream that it refers to.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Match {
    /// Where the stream or its acknowledgement stood, or only a keep-alive or a FIN away.
    Exact,
    /// Among the bytes that may be sent again, or a lost flight further on.
    Near,
    Unknown,
    Far,
}

impl FullState {
    pub(super) fn is_resumed_by(&self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        let Some(&Resumed { origin, silence, .. }) = self.resumed.as_deref() else { return false };
        let (sender, _) = self.pair(segment.sender);
        let (is_attempt, acks) = (self.is_half_open(), segment.flags.any(Flags::ACK));
        let is_syn = segment.flags.any(Flags::SYN) && !segment.flags.any(Flags::RST);
        let may_be_open = !is_attempt || (self.shows_only_answers() && !is_refusal(segment));
        // A refusal answers a SYN, so it is not an established connection's.
        if ((!may_be_open || is_syn) && silence > MAX_RETRY_SILENCE) || (is_refusal(segment) && !is_attempt) {
            return false;
        }
        if is_syn {
            // Another of a service's hosts may answer a retry, on another clock.
            if !acks && self.has_older_timestamp(segment) {
                return false;
            }
            let repeats_answer = acks
                && sender.may_repeat_answer()
                && segment.seq() == sender.stream.start
                && segment.time.saturating_since(origin.first) <= MAX_HANDSHAKE;
            return (is_attempt || repeats_answer) && self.mismatch(tap, segment, rules) == Some(0);
        }
        let matches = self.matches(segment);
        // The timestamp that it keeps may be another host's, or one that a device has shifted.
        matches == [Match::Exact; 2]
            || (matches.contains(&Match::Exact)
                && !matches.contains(&Match::Far)
                && !self.has_older_timestamp(segment))
    }

    /// Whether no tap has seen the client of a handshake, which may then have succeeded unseen.
    pub(super) fn shows_only_answers(&self) -> bool {
        self.halves.iter().all(|sender| sender.has(SeenFlags::SYN_ACK) || !sender.has(SeenFlags::POSITION))
    }

    /// Whether a new tap shows the SYN with which this connection was established. Its clock may be wrong by over the idle timeout.
    pub(super) fn began_with(&self, tap: TapId, segment: &Segment) -> bool {
        let Some(Resumed { origin, earlier_taps, .. }) = self.resumed.as_deref() else { return false };
        (segment.flags.any(Flags::SYN) && !segment.flags.any(Flags::ACK))
            && (origin.client, origin.client_isn) == (segment.sender, Some(segment.seq))
            && self.pair(segment.sender).0.has(SeenFlags::PLAIN_ACK)
            && !earlier_taps.contains(&tap)
    }

    /// Of a segment's sequence number and its acknowledgement.
    fn matches(&self, segment: &Segment) -> [Match; 2] {
        let acks = segment.flags.any(Flags::ACK);
        [
            if is_refusal(segment) { Match::Unknown } else { self.locate(segment.sender, segment.seq()) },
            if acks { self.locate(segment.sender.other(), segment.ack()) } else { Match::Unknown },
        ]
    }

    /// Nearness proves nothing, since the next connection on these ports may start just above this one. But that one
    /// would hardly be seen without its handshake, whereas a route that avoids all taps for a while hides any numbers.
    pub(super) fn may_have_reached(&self, segment: &Segment) -> bool {
        let acked = self.position(segment.sender.other()).filter(|_| segment.flags.any(Flags::ACK));
        let distances = [
            self.position(segment.sender).map(|next| segment.seq().distance_to(next)),
            acked.map(|next| segment.ack().distance_to(next)),
        ];
        let distances = || distances.into_iter().flatten();
        let is_near = distances().any(|distance| distance <= CLOSE)
            || distances().max().is_some_and(|farthest| farthest <= MAX_JUMP);
        let is_of_handshake = segment.flags.any(Flags::SYN) || is_refusal(segment);
        is_near
            && !is_of_handshake
            && !self.is_half_open()
            && (!self.has_older_timestamp(segment) || self.matches(segment).contains(&Match::Exact))
    }

    fn has_older_timestamp(&self, segment: &Segment) -> bool {
        let (sender, _) = self.pair(segment.sender);
        segment.marks.any(Marks::TIMESTAMPS)
            && segment.ts_val != 0
            && sender.has(SeenFlags::TIMESTAMPS)
            && self.resumed.as_ref().is_some_and(|resumed| resumed.silence <= TIMESTAMPS_RISE)
            && sender.ts_val.is_after(segment.ts_val())
    }

    /// Where a side's stream stands. If no tap saw it, its acknowledgements tell.
    pub(super) fn position(&self, side: Side) -> Option<SeqNumber> {
        let (sender, peer) = self.pair(side);
        sender.has(SeenFlags::POSITION).then_some(sender.stream.next).or(peer.highest_ack())
    }

    fn locate(&self, side: Side, number: SeqNumber) -> Match {
        let (sender, peer) = self.pair(side);
        let Some(next) = self.position(side) else { return Match::Unknown };
        let distance = number.distance_to(next).min(number.distance_to(peer.highest_ack().unwrap_or(next)));
        let was_sent = sender.has(SeenFlags::POSITION)
            && next - number <= (next - sender.stream.start).min(LARGEST_FLIGHT);
        match distance {
            0 | 1 => Match::Exact,
            _ if distance <= CLOSE || was_sent => Match::Near,
            _ => Match::Far,
        }
    }
}
