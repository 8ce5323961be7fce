//! Segments whose numbers are near a connection's, but touch none that were seen of it.
//!
//! Loss, a capture gap or a clock offset causes such a discontinuity. But so does the next connection on the
//! same ports, because hosts often start it just above the last one's sequence numbers. Nearness alone
//! therefore proves nothing.

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_record::Ending;

use super::{CLOSE, IN_SEQUENCE};
use crate::Rules;
use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::fit::timestamps::Timestamps;
use crate::seq::{MAX_JUMP, MAX_WINDOW, SegmentExt, SeqNumber};

/// A TTL that differs by more at one tap is another host's.
const MOST_DETOUR_HOPS: u8 = 8;

/// How sure it is that a segment is the connection's, in spite of a discontinuity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Discontinuity {
    /// One of its numbers lies among those that were sent or acknowledged.
    None,
    /// Both of its timestamps are the connection's.
    Proved,
    /// The SYN of a new connection would have been seen: this one's was, or the same vantage has shown the
    /// packets just before.
    Likely,
    /// It is counted here, and the record is marked.
    Doubtful,
    /// It starts a record. If it is the first of its direction, later segments may join the two.
    Unproved,
    /// Its timestamps or its TTL are another host's.
    Refuted,
}

impl FullState {
    /// Judges a segment other than a SYN.
    #[inline]
    pub(super) fn discontinuity(&self, tap: TapId, segment: &Segment) -> Discontinuity {
        let (sender, _) = self.pair(segment.sender);
        let continues = sender.has(SeenFlags::POSITION) && segment.seq() == sender.stream.next;
        if continues { Discontinuity::None } else { self.classify_discontinuity(tap, segment) }
    }

    #[inline(never)]
    fn classify_discontinuity(&self, tap: TapId, segment: &Segment) -> Discontinuity {
        let (sender, peer) = self.pair(segment.sender);
        let acks = segment.flags.any(Flags::ACK);
        let distances = self.distances(segment);
        let is_checked = distances.iter().any(Option::is_some);
        if distances.contains(&Some(0)) || !is_checked || (!acks && segment.flags.any(Flags::RST)) {
            return Discontinuity::None;
        }
        let distance = distances.into_iter().flatten().max().unwrap_or(0);
        let are_both_far =
            distance > CLOSE && distances.into_iter().flatten().all(|distance| distance > IN_SEQUENCE);
        let timestamps = self.timestamps(segment);
        let is_other_host = sender.has(SeenFlags::PLAIN_ACK)
            && tap == sender.tap
            && sender.ttl != 0
            && segment.ttl.abs_diff(sender.ttl) > MOST_DETOUR_HOPS;
        let follows_reset = sender.has(SeenFlags::RESET) || peer.has(SeenFlags::RESET);
        let has_ended = follows_reset || sender.has(SeenFlags::FIN) || peer.has(SeenFlags::FIN);
        match timestamps {
            Timestamps::Agree => Discontinuity::Proved,
            _ if timestamps.disagree() || is_other_host => Discontinuity::Refuted,
            _ if sender.sightings == 0 || are_both_far => Discontinuity::Unproved,
            _ if distance > CLOSE && (follows_reset || self.is_half_open()) => Discontinuity::Unproved,
            _ if distances.contains(&None) && (distance > IN_SEQUENCE || follows_reset) => {
                Discontinuity::Unproved
            }
            _ if sender.has(SeenFlags::ANY_SYN) && distance <= CLOSE && !follows_reset => {
                Discontinuity::Likely
            }
            _ if distance <= IN_SEQUENCE && !has_ended && sender.has_vantage(tap, segment.ttl) => {
                Discontinuity::Likely
            }
            _ => Discontinuity::Doubtful,
        }
    }

    /// Marks the record if a segment that it is about to take may be another connection's.
    #[inline]
    pub fn mark_if_ambiguous(&mut self, tap: TapId, segment: &Segment) {
        let sender = &mut self.halves[segment.sender as usize];
        let is_syn = segment.flags.any(Flags::SYN) && !segment.flags.any(Flags::RST);
        // What followed this SYN was shown first, in another numbering.
        if is_syn
            && sender.has(SeenFlags::PLAIN_ACK)
            && !sender.has(SeenFlags::ANY_SYN)
            && sender.stream.start.distance_to(segment.seq()) > MAX_JUMP
        {
            return self.mark_ambiguous();
        }
        if sender.sightings == 0 {
            // The direction has turned up here, so it is not in another record.
            sender.seen.remove(SeenFlags::AMBIGUOUS);
        } else if !segment.flags.any(Flags::SYN)
            && self.discontinuity(tap, segment) == Discontinuity::Doubtful
        {
            self.mark_ambiguous();
        }
    }

    /// How a segment that starts another record may concern this one.
    pub fn resemblance(&self, tap: TapId, segment: &Segment, rules: &Rules) -> Option<Resemblance> {
        let distances = self.distances(segment);
        let (nearest, farthest) = (*distances.iter().flatten().min()?, *distances.iter().flatten().max()?);
        let is_mixed = self.halves.iter().any(|side| side.sightings > 0 && side.has(SeenFlags::AMBIGUOUS));
        if is_mixed && farthest <= IN_SEQUENCE {
            return Some(Resemblance::Overlap);
        }
        if segment.flags.any(Flags::SYN | Flags::RST) {
            // If a new connection starts among this one's numbers, packets of it that were stamped before its
            // SYN may have been counted here.
            let is_recent = segment.time.saturating_since(self.last) <= rules.lag();
            if !is_recent || segment.flags.any(Flags::RST) {
                return None;
            }
            let may_answer = farthest <= CLOSE
                && self.may_be_challenge_to(segment.sender)
                && !self.timestamps(segment).disagree();
            return match farthest {
                0 => Some(Resemblance::Overlap),
                _ => may_answer.then_some(Resemblance::OtherDirection),
            };
        }
        let resembles = match self.discontinuity(tap, segment) {
            Discontinuity::Refuted => false,
            Discontinuity::Unproved if farthest <= CLOSE => true,
            // A transfer in both directions may have gone on through a capture gap.
            Discontinuity::Unproved if farthest <= MAX_JUMP => {
                !distances.contains(&None) && self.ending() == Ending::Idle
            }
            Discontinuity::Unproved => nearest <= IN_SEQUENCE,
            _ => nearest <= IN_SEQUENCE && !self.timestamps(segment).disagree(),
        };
        let is_first = self.pair(segment.sender).0.sightings == 0;
        resembles.then_some(if is_first { Resemblance::OtherDirection } else { Resemblance::Overlap })
    }

    /// An ambiguous connection passes its mark on only to a new one whose first segment has such a number.
    pub fn has_near_number(&self, segment: &Segment) -> bool {
        self.distances(segment).into_iter().flatten().any(|distance| distance <= IN_SEQUENCE)
    }

    pub(super) fn has_far_number(&self, segment: &Segment) -> bool {
        self.distances(segment).into_iter().flatten().any(|distance| distance > MAX_JUMP)
    }

    /// How far a segment's sequence number and its acknowledgement are from those that were shown, if any
    /// were.
    fn distances(&self, segment: &Segment) -> [Option<u32>; 2] {
        let (sender, peer) = self.pair(segment.sender);
        let acked = ReachedNumbers::of(peer, sender).filter(|_| segment.flags.any(Flags::ACK));
        [
            ReachedNumbers::of(sender, peer).map(|own| own.distance_to(segment.seq(), segment.end())),
            acked.map(|acked| acked.distance_to(segment.ack(), segment.ack())),
        ]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resemblance {
    /// Each of the two records may hold packets of the other's connection.
    Overlap,
    /// The two records may be the two directions of one connection.
    OtherDirection,
}

/// The numbers that one side is known to have reached, from its segments or from their acknowledgements.
#[derive(Clone, Copy)]
struct ReachedNumbers {
    low: SeqNumber,
    high: SeqNumber,
}

impl ReachedNumbers {
    fn of(sender: &HalfConnection, receiver: &HalfConnection) -> Option<ReachedNumbers> {
        let sent = sender
            .has(SeenFlags::POSITION)
            .then_some(ReachedNumbers { low: sender.stream.start, high: sender.stream.next });
        let acked = receiver.highest_ack().map(|high| ReachedNumbers { low: receiver.first_ack, high });
        let ReachedNumbers { low, high } = match (sent, acked) {
            (Some(sent), Some(acked)) if sent.high.distance_to(acked.high) <= MAX_WINDOW => {
                ReachedNumbers { low: sent.low.earlier(acked.low), high: sent.high.later(acked.high) }
            }
            (None, None) if sender.has(SeenFlags::RESET) && !sender.has(SeenFlags::REFUSAL) => {
                ReachedNumbers { low: sender.stream.next, high: sender.stream.next }
            }
            _ => sent.or(acked)?,
        };
        let is_long = high - low > MAX_WINDOW || !sender.start_is_comparable();
        Some(ReachedNumbers { low: if is_long { high - MAX_WINDOW } else { low }, high })
    }

    /// Zero if `start..=end` touches it, or is only a FIN or a keep-alive away.
    fn distance_to(self, start: SeqNumber, end: SeqNumber) -> u32 {
        if start - self.low <= self.high - self.low || (self.low.is_after(start) && !self.low.is_after(end)) {
            return 0;
        }
        start.distance_to(self.high).min(end.distance_to(self.low)).saturating_sub(1)
    }
}
