//! Finds a direction's first copy at one tap, without a list of recent packets.

use crosstap_packet::{Flags, Marks, Segment};
use crosstap_timing::ShortMicros;

use super::{
    BURST_COPY_DELAY, COPY_DELAY, Fingerprint, LATE_COPY_DELAY, MAX_IDS_APART, is_distinctive,
    lacks_id_and_timestamp,
};
use crate::connection::{HalfConnection, SeenFlags};
use crate::segment_kinds::is_ordinary;
use crate::seq::{SAME_CLOCK, SegmentExt, SeqNumber, ShortTime, Timestamp};
use crate::sequence::{AckEffect, LONG_HOLD, SegmentContext, Stream};

/// So many repeats show whether they are the rule.
const TELLING_REPEATS: u32 = 32;

/// One vantage's latest packet, and what else tells a copy from a retransmission.
pub struct LatestPacket<'a> {
    pub fingerprint: Fingerprint,
    pub time: ShortTime,
    pub stream: &'a Stream,
    pub ack: Option<SeqNumber>,
    /// The newest TSval that it has shown.
    pub ts_val: Option<Timestamp>,
    /// The direction's RTT sample was taken at this vantage.
    pub is_timed: bool,
    /// It is the direction's first packet, which is seldom a duplicate ACK. Other taps may have shown it too.
    /// After a SYN this says nothing, since an ACK at a sprayed tap can pass for the SYN's copy.
    pub is_first: bool,
    pub sender: &'a HalfConnection,
    pub context: &'a SegmentContext,
}

/// What showed a segment to be a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyPattern {
    /// It repeats the latest packet.
    Adjacent,
    /// It repeats an earlier one, so copies of the packets since are yet to come.
    Interleaved,
    /// The same, and earlier copies seem to have been counted as packets or retransmissions.
    Overlooked,
    /// It is an old packet over again, and nothing says that others come twice.
    Stray,
}

impl LatestPacket<'_> {
    /// Whether a segment shows that its tap delivers copies.
    #[inline]
    pub fn is_copied_by(&self, segment: &Segment, fingerprint: Fingerprint) -> Option<CopyPattern> {
        if segment.seq_len() > 0 && self.seen_len(segment) == 0 {
            return None;
        }
        let silence = self.silence(segment);
        if fingerprint == self.fingerprint {
            let max_wait = if segment.ip_id == 0 { COPY_DELAY } else { LATE_COPY_DELAY };
            if silence <= max_wait
                && (is_distinctive(segment)
                    || (self.may_copy_first_ack(segment) && !self.sender.has(SeenFlags::ANY_SYN)))
                && !self.may_be_late_original(segment)
            {
                return Some(CopyPattern::Adjacent);
            }
        }
        let interleaves = silence <= LATE_COPY_DELAY
            && ((segment.len > 0 && self.repeats_timed_segment(segment))
                || (self.may_be_at_first_packet(segment) && self.repeats_first_packet(segment))
                || self.confirms_late_syn(segment, fingerprint))
            && !self.is_older_than(segment);
        match () {
            _ if interleaves => Some(CopyPattern::Interleaved),
            _ if silence <= LATE_COPY_DELAY && self.repeats_as_a_rule(segment) => {
                Some(CopyPattern::Overlooked)
            }
            _ => None,
        }
    }

    /// Each try of a segment draws its own D-SACK, and without timestamps they are all alike.
    #[inline]
    fn may_copy_first_ack(&self, segment: &Segment) -> bool {
        self.is_first && !(self.context.is_owed_report && lacks_id_and_timestamp(segment))
    }

    /// Picked up midway, the vantage has shown three quarters of its bytes twice, and nothing in the headers of this
    /// repeat says that it was sent later.
    #[inline]
    fn repeats_as_a_rule(&self, segment: &Segment) -> bool {
        let counters = self.stream.counters();
        segment.len > 0
            && counters.repeats >= TELLING_REPEATS
            && !self.sender.has(SeenFlags::ANY_SYN)
            && self.context.start_is_comparable
            && counters.repeated_bytes >= u64::from((self.stream.next - self.stream.start) / 4 * 3)
            && !self.is_older_than(segment)
            && (self.has_newer_headers_than(segment) || !segment.marks.any(Marks::TIMESTAMPS))
            && !self.may_resend_flight(segment)
    }

    /// After a timeout, a sender repeats what has not been acknowledged, with nothing new in between. Each repeat frees
    /// its RTT sample, and only new data takes it again.
    fn may_resend_flight(&self, segment: &Segment) -> bool {
        self.sender.sample.is_free() && self.context.ack.is_none_or(|ack| segment.end().is_after(ack))
    }

    /// Picked up midway, the vantage shows a pure ACK behind its highest. It was overtaken, or is a late mirror's copy.
    #[inline]
    pub fn is_followed_by_old_ack(&self, segment: &Segment) -> bool {
        !self.sender.has(SeenFlags::ANY_SYN)
            && self.has_passed_ack(segment)
            && self.silence(segment) <= LATE_COPY_DELAY
    }

    pub(super) fn has_passed_ack(&self, segment: &Segment) -> bool {
        segment.seq_len() == 0
            && is_ordinary(segment)
            && self.ack.is_some_and(|ack| ack.is_after(segment.ack()))
    }

    /// Whether the sender had no cause to repeat a packet within the time of a late copy: no acknowledgement asks for
    /// it, and it is not the last, which a probe repeats (RFC 8985, section 7).
    pub(super) fn is_repeated_without_cause(&self, segment: &Segment) -> bool {
        let context = self.context;
        self.has_passed_ack(segment)
            || (segment.len > 0
                && self.stream.next.is_after(segment.end())
                && context.clocks_agree
                && !context.peer_repeats_ack
                && context.ack.is_some_and(|ack| ack != segment.seq()))
    }

    /// How far a segment's IP ID is behind the latest packet's, if it is. A random one says nothing unless it is the same.
    pub(super) fn ids_behind(&self, segment: &Segment) -> Option<u16> {
        let most = if self.sender.traits.ids_may_be_random() { 0 } else { MAX_IDS_APART };
        Some(self.fingerprint.ip_id.wrapping_sub(segment.ip_id))
            .filter(|&ids| segment.ip_id != 0 && ids <= most)
    }

    pub fn silence(&self, segment: &Segment) -> ShortMicros {
        segment.short_time() - self.time
    }

    /// How much of a segment the vantage has shown: all, none, or its head up to a hole or the stream's `next`.
    #[inline]
    pub fn seen_len(&self, segment: &Segment) -> u32 {
        if self.stream.start.is_after(segment.seq()) && self.context.start_is_comparable {
            return 0;
        }
        let end = segment.end().earlier(self.stream.next);
        let end = self.stream.first_hole_in(segment.seq(), end).unwrap_or(end);
        if end.is_after(segment.seq()) { end - segment.seq() } else { 0 }
    }

    /// Whether a segment's IP ID, acknowledgement or timestamp shows that it was sent after the latest
    /// packet.
    pub fn is_older_than(&self, segment: &Segment) -> bool {
        Fingerprint::of(segment).counts_up_from(self.fingerprint)
            || AckEffect::of(segment, self.ack) == AckEffect::Advances
            || (segment.marks.any(Marks::TIMESTAMPS)
                && self.ts_val.is_some_and(|ts_val| (1..=SAME_CLOCK).contains(&(segment.ts_val() - ts_val))))
    }

    /// The segment being timed, usually the first of its burst, comes again: at once, or with its old
    /// timestamp.
    fn repeats_timed_segment(&self, segment: &Segment) -> bool {
        self.sender.sample.age_of(segment).filter(|_| self.is_timed).is_some_and(|age| {
            age <= BURST_COPY_DELAY
                || (outlasts_tick(segment, age)
                    && age <= LATE_COPY_DELAY
                    && !self.may_be_late_original(segment))
        })
    }

    /// Picked up midway, a stream's start moves back with an older segment, and on after a keep-alive.
    #[inline]
    fn may_be_at_first_packet(&self, segment: &Segment) -> bool {
        segment.seq() == self.stream.start
            || (!self.sender.has(SeenFlags::ANY_SYN)
                && segment.short_time() - self.context.origin.time <= LATE_COPY_DELAY
                && self.leads_past(segment))
    }

    /// Whether this vantage, and not only one ahead of it, has shown a packet that was sent after a segment, or in its
    /// tick and long ago.
    fn leads_past(&self, segment: &Segment) -> bool {
        let is_of_old_tick = segment.marks.any(Marks::TIMESTAMPS)
            && segment.ts_val() == self.sender.ts_val
            && self.silence(segment) >= LONG_HOLD;
        self.is_timed
            && self.fingerprint == self.sender.fingerprint
            && (is_of_old_tick || self.has_newer_headers_than(segment))
    }

    fn has_newer_headers_than(&self, segment: &Segment) -> bool {
        self.ids_behind(segment).is_some()
            || (segment.marks.any(Marks::TIMESTAMPS) && self.sender.ts_val.is_after(segment.ts_val()))
    }

    /// However late a mirror's copies are, the first of them repeats the direction's first packet.
    #[cold]
    fn repeats_first_packet(&self, segment: &Segment) -> bool {
        let sender = self.sender;
        if segment.flags.any(Flags::SYN) {
            return self.repeats_syn(segment);
        }
        if sender.has(SeenFlags::ANY_SYN)
            || segment.flags.any(Flags::RST)
            || segment.ack() != sender.first_ack
        {
            return false;
        }
        if segment.seq_len() == 0 {
            // In a recovery, duplicate ACKs can differ in nothing that a fingerprint covers but their timestamps.
            let may_be_another = segment.marks.any(Marks::SACK)
                && !segment.marks.any(Marks::DSACK)
                && !outlasts_tick(segment, self.silence(segment));
            return self.has_passed(segment)
                || self.leads_past(segment)
                || (self.may_copy_first_ack(segment)
                    && !may_be_another
                    && Fingerprint::of(segment) == self.fingerprint);
        }
        // A retransmission's ID would be a little ahead, unless the IDs are random and say nothing.
        let lacks_id =
            segment.ip_id == 0 || segment.ip_id.wrapping_sub(self.fingerprint.ip_id) > MAX_IDS_APART;
        let is_asked_for =
            self.context.peer_repeats_ack && self.context.ack.is_none_or(|ack| segment.end().is_after(ack));
        let is_of_later_tick =
            sender.has(SeenFlags::SENT_FIRST) && outlasts_tick(segment, self.time - self.context.origin.time);
        self.has_newer_headers_than(segment) || (lacks_id && !is_asked_for && !is_of_later_tick)
    }

    /// No timer retransmits a SYN within the time of a late copy (RFC 6298, section 2.1). But a challenge ACK
    /// makes a client retry at once, and a retransmitted SYN draws a SYN-ACK just when the server's own timer
    /// does.
    fn repeats_syn(&self, segment: &Segment) -> bool {
        let sender = self.sender;
        // A TTL of zero marks a round that the compact state plays back.
        let is_plain = !self.context.handshake_retried && segment.ttl != 0;
        // A sender that has acknowledged the other's SYN, or a server that has sent or acknowledged data, no longer
        // retransmits its own.
        let is_clients = !segment.flags.any(Flags::ACK) && sender.has(SeenFlags::SYN);
        let has_gone_on = |ack: SeqNumber| {
            is_clients
                || self.stream.next.is_after(segment.end())
                || (segment.flags.any(Flags::ACK) && ack.is_after(segment.ack()))
        };
        if segment.ttl != 0 && self.ack.is_some_and(has_gone_on) {
            return true;
        }
        match segment.flags.any(Flags::ACK) {
            true => is_plain && sender.has(SeenFlags::SYN_ACK),
            false => {
                let is_same =
                    !lacks_id_and_timestamp(segment) && Fingerprint::of(segment) == self.fingerprint;
                let is_answered = sender.has(SeenFlags::PLAIN_ACK) || self.context.peer_is_established;
                is_same || (is_plain && sender.has(SeenFlags::SYN) && is_answered)
            }
        }
    }

    /// Whether a client's SYN follows its retry sooner than any timer, and the server has gone on.
    pub(super) fn repeats_answered_retry(&self, segment: &Segment) -> bool {
        !segment.flags.any(Flags::ACK)
            && segment.ttl != 0
            && self.sender.has(SeenFlags::SYN)
            && self.context.handshake_retried
            && self.context.peer_is_established
            && self.seen_len(segment) > 0
            && self.silence(segment) <= LATE_COPY_DELAY
    }

    /// Whether a SYN-ACK comes just after one that was sent later.
    pub(super) fn repeats_earlier_syn_ack(&self, segment: &Segment) -> bool {
        segment.flags.any(Flags::ACK)
            && segment.ttl != 0
            && self.seen_len(segment) > 0
            && segment.marks.any(Marks::TIMESTAMPS)
            && self.ts_val.is_some_and(|ts_val| {
                (1..=LATE_COPY_DELAY.as_millis()).contains(&(ts_val - segment.ts_val()))
            })
            && self.silence(segment) <= LATE_COPY_DELAY
    }

    /// After a SYN or SYN-ACK that may have been a late copy, the sender's next packet comes twice too.
    #[inline]
    fn confirms_late_syn(&self, segment: &Segment, fingerprint: Fingerprint) -> bool {
        let is_no_duplicate_ack = || {
            segment.seq_len() > 0
                || self.has_passed(segment)
                || (segment.ack() == self.sender.first_ack && !segment.marks.any(Marks::SACK))
                || (fingerprint == self.fingerprint && !lacks_id_and_timestamp(segment))
        };
        self.sender.awaits_late_copy()
            && self.sender.has(SeenFlags::PLAIN_ACK)
            && !segment.flags.any(Flags::RST | Flags::SYN)
            && segment.seq() == self.stream.start + 1
            && is_no_duplicate_ack()
    }

    /// Whether the vantage has shown later numbers than those of a pure ACK.
    fn has_passed(&self, segment: &Segment) -> bool {
        self.ack != Some(segment.ack()) || self.stream.next.is_after(segment.seq())
    }

    /// Whether a repeat may be a delayed first transmission that its retransmission overtook. Without an IP
    /// ID, the two look like a packet and its copy.
    fn may_be_late_original(&self, segment: &Segment) -> bool {
        let counters = self.stream.counters();
        let has_disorder = counters.reordered > 0 || counters.retransmissions_into_holes() > 0;
        segment.ip_id == 0 && segment.end() != self.stream.next && has_disorder
    }
}

/// Whether a packet that was sent `after` later than another would have a newer timestamp.
pub(super) fn outlasts_tick(segment: &Segment, after: ShortMicros) -> bool {
    segment.marks.any(Marks::TIMESTAMPS) && after > COPY_DELAY
}
