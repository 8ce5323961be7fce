//! Whether a segment proves that a dormant connection has resumed.
//!
//! A silent connection's numbers stand still, so the first segment after the silence has one of them exactly. That
//! is asked for, because after minutes nearness proves even less than it does in `fit`.

use crosstap_packet::{Flags, Marks, Segment, Side, TapId};

use super::MAX_RETRY_SILENCE_US;
use crate::Rules;
use crate::connection::{FullState, SeenFlags, is_refusal};
use crate::fit::CLOSE;
use crate::seq::{LARGEST_FLIGHT, SegmentExt, SeqNumber};

/// The fastest timestamp clocks, with a tick of a microsecond, seem to go back after 35 minutes.
const TIMESTAMPS_RISE_US: u64 = 1_800_000_000;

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
    pub(super) fn is_resumed_by(
        &self,
        tap: TapId,
        segment: &Segment,
        silence_us: u64,
        rules: &Rules,
    ) -> bool {
        let (sender, _) = self.pair(segment.sender);
        let (is_attempt, acks) = (self.is_half_open(), segment.flags.any(Flags::ACK));
        if is_attempt && silence_us > MAX_RETRY_SILENCE_US {
            return false;
        }
        let is_syn = segment.flags.any(Flags::SYN) && !segment.flags.any(Flags::RST);
        // Another of a service's hosts may answer a retry, on another clock.
        let has_older_timestamp = segment.marks.any(Marks::TIMESTAMPS)
            && sender.has(SeenFlags::TIMESTAMPS)
            && !(is_syn && acks)
            && silence_us <= TIMESTAMPS_RISE_US
            && sender.ts_val.is_after(segment.ts_val());
        if has_older_timestamp {
            return false;
        }
        if is_syn {
            // A server that never got the handshake's last step goes on repeating its SYN-ACK.
            let repeats_answer = acks
                && sender.seen & (SeenFlags::SYN_ACK | SeenFlags::PLAIN_ACK) == SeenFlags::SYN_ACK
                && segment.seq() == sender.stream.start;
            return (is_attempt || repeats_answer) && self.mismatch(tap, segment, rules) == Some(0);
        }
        let seq =
            if is_refusal(segment) { Match::Unknown } else { self.locate(segment.sender, segment.seq()) };
        let ack = if acks { self.locate(segment.sender.other(), segment.ack()) } else { Match::Unknown };
        [seq, ack].contains(&Match::Exact) && ![seq, ack].contains(&Match::Far)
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
