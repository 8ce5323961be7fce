//! Tells a packet that the network duplicated from a retransmission, when no list of recent packets has the original.
//!
//! A network duplicates a few packets, a loop brings them round again, and a cell forwards its queue in a handover.
//! Such a copy keeps the headers that it was sent with. A retransmission is sent a round trip or more after its original,
//! and has a cause: the receiver asked for it, or a timer ran out.

use crosstap_packet::{Marks, Segment};
use crosstap_timing::ShortMicros;

use super::{COPY_DELAY, Fingerprint, LATE_COPY_DELAY, LatestPacket, lacks_id_and_timestamp};
use crate::rtt::RttEstimate;
use crate::seq::{SegmentExt, Timestamp};
use crate::sequence::{LONG_HOLD, LONGEST_TIMER, RETRANSMITTED_AFTER, TICK};

/// So many packets show whether their IP IDs count.
const TELLING_IDS: u64 = 4;
/// The newest segments of a stream, however short its flight.
const FRONT_SEGMENTS: u32 = 8;
/// A timeout seems shorter at a tap if the packet before it was held up.
const LEAST_TIMEOUT: ShortMicros = RETRANSMITTED_AFTER.divided_by(4).times(3);

impl LatestPacket<'_> {
    #[inline]
    pub fn is_followed_by_old_packet(&self, segment: &Segment) -> bool {
        self.is_repeat_without_newer_headers(segment)
            && self.silence(segment) < RETRANSMITTED_AFTER
            && (self.has_old_headers(segment)
                || self.precedes_any_answer(segment)
                || self.lacks_cause(segment))
    }

    /// Whether a repeat's own headers show that it is old, whatever other taps have shown.
    pub fn has_old_headers(&self, segment: &Segment) -> bool {
        self.has_old_timestamp(segment) || self.has_old_ip_id(segment)
    }

    /// Whether a repeat has headers as old as a copy's. Unless it is [known for one](Self::is_followed_by_old_packet), it
    /// may also be a retransmission that was overtaken or held up.
    #[inline]
    pub fn may_be_followed_by_old_packet(&self, segment: &Segment) -> bool {
        self.is_repeat_without_newer_headers(segment) && self.has_headers_of_copy(segment)
    }

    #[inline]
    fn is_repeat_without_newer_headers(&self, segment: &Segment) -> bool {
        segment.len > 1
            && self.seen_len(segment) == segment.seq_len()
            && !self.is_older_than(segment)
            && !self.may_follow_its_retransmission()
            && !self.is_its_probe(segment)
            && !(self.context.is_rest || (self.context.is_recut && segment.ip_id == 0))
    }

    #[cold]
    fn has_headers_of_copy(&self, segment: &Segment) -> bool {
        let silence = self.silence(segment);
        // A timer's retransmission may have the old IP ID, and the timestamp of a slow clock.
        let may_end_timeout = silence >= LEAST_TIMEOUT;
        // Sooner than this, the latest packet over again shows a mirror.
        let is_latest_again =
            silence > LATE_COPY_DELAY && segment.ip_id != 0 && Fingerprint::of(segment) == self.fingerprint;
        let has_old_id = is_latest_again || self.has_id_of_original(segment);
        let Some(newest) = self.ts_val.filter(|_| segment.marks.any(Marks::TIMESTAMPS)) else {
            return has_old_id && !may_end_timeout;
        };
        let is_of_latest_tick = newest == segment.ts_val();
        let queued = if !has_old_id && self.may_have_queued(segment, is_of_latest_tick) {
            ShortMicros::ZERO
        } else {
            silence
        };
        is_held_long(newest, segment, queued)
            && (has_old_id || self.ids_behind(segment).is_none())
            && !(is_of_latest_tick && may_end_timeout)
    }

    /// Whether it may be a retransmission that left with the latest packet, and has queued behind it: it was asked for,
    /// or is the next of a run. If the RTT sample is free, the receiver has only asked since the latest new data.
    fn may_have_queued(&self, segment: &Segment, is_of_latest_tick: bool) -> bool {
        let is_asked_for = self.context.peer_repeats_ack && self.context.ack == Some(segment.seq());
        (is_asked_for && !self.sender.sample.is_free())
            || (is_of_latest_tick && self.sender.stream.has_resent_byte(segment.seq() - 1))
    }

    /// Whether a mirror would have copied earlier packets, so that a segment's copy is more likely a stray. If it is not,
    /// the headers let each further copy be known too.
    pub fn rules_out_mirror(&self, segment: &Segment) -> bool {
        self.sender.seems_unmirrored() && !lacks_id_and_timestamp(segment)
    }

    /// A late original is as old as a copy, but has not been counted yet.
    pub(super) fn may_follow_its_retransmission(&self) -> bool {
        self.context.was_resent && self.stream.counters().retransmissions_into_holes() > 0
    }

    /// Whether the latest packet first showed the segment's bytes, and with another timestamp. A tail loss probe that
    /// overtakes its original leaves no hole.
    fn is_its_probe(&self, segment: &Segment) -> bool {
        !self.context.was_resent
            && self.ts_val.is_some_and(|newest| {
                newest != segment.ts_val() && self.fingerprint.is_of(segment, Some(newest))
            })
    }

    /// Whether the receiver waits for bytes that have been retransmitted. That recovery may repeat others too, and a late
    /// clock shows the requests only afterwards.
    fn is_retransmission_awaited(&self) -> bool {
        !self.context.was_resent
            && self.context.ack.is_some_and(|ack| self.sender.stream.has_resent_byte(ack))
    }

    /// Whether a recovery may be under way, in which the segment is the next to be retransmitted.
    fn may_continue_recovery(&self, segment: &Segment) -> bool {
        self.sender.stream.counters().retransmissions > 0
            && !self.context.was_resent
            && (self.context.ack.is_none()
                || self.is_retransmission_awaited()
                || self.sender.stream.has_resent_byte(segment.seq() - 1))
    }

    /// Whether it took much longer than the latest packet to reach the tap, on a path that keeps packets in order.
    fn has_old_timestamp(&self, segment: &Segment) -> bool {
        let Some(newest) = self.ts_val.filter(|_| segment.marks.any(Marks::TIMESTAMPS)) else { return false };
        // One that was asked for may have queued behind the latest packet. So may the next of a run of retransmissions.
        let may_go_on = (newest == segment.ts_val() && segment.end() != self.stream.next)
            && self.may_continue_recovery(segment);
        let queued = if self.context.peer_repeats_ack || may_go_on {
            ShortMicros::ZERO
        } else {
            self.silence(segment)
        };
        is_held_long(newest, segment, queued) && self.stream.counters().reordered == 0
    }

    /// Whether its IP ID is as far behind the latest as its first transmission's is, on a path that keeps packets in order.
    fn has_old_ip_id(&self, segment: &Segment) -> bool {
        // Some stacks retransmit with the old ID. But not with the old timestamp, nor so soon unless asked.
        let is_believed = segment.marks.any(Marks::TIMESTAMPS) || !self.context.peer_repeats_ack;
        is_believed
            && self.stream.counters().reordered == 0
            && self.silence(segment) <= LATE_COPY_DELAY
            && self.sender.sightings >= TELLING_IDS
            && self.has_id_of_original(segment)
    }

    fn has_id_of_original(&self, segment: &Segment) -> bool {
        let segments_behind = (self.stream.next - segment.end()) / segment.len;
        self.ids_behind(segment).is_some_and(|ids| u32::from(ids) >= segments_behind.max(1))
    }

    /// Whether its original came under half a round trip ago. A retransmission can queue behind its original, but
    /// then has a newer timestamp.
    fn precedes_any_answer(&self, segment: &Segment) -> bool {
        let RttEstimate::About(round_trip) = self.context.rtt else { return false };
        // A tap behind a link that was dead times a retransmission as if it were new.
        let times_resend =
            || self.sender.sample.timed_end().is_some_and(|end| self.sender.stream.has_resent_byte(end - 1));
        (segment.marks.any(Marks::TIMESTAMPS) && !times_resend())
            && self.sender.sample.age_of_earlier(segment).is_some_and(|age| age.max(TICK) < round_trip / 2)
    }

    /// Whether nothing has asked for it, and no timer would begin with it. The taps may have missed the request, so it
    /// must also be too near the front for a round trip to have passed.
    fn lacks_cause(&self, segment: &Segment) -> bool {
        let context = self.context;
        let is_bare = !segment.marks.any(Marks::TIMESTAMPS) && self.ids_behind(segment).is_none();
        let has_resent = self.sender.stream.counters().retransmissions > 0;
        let behind = self.stream.next - segment.end();
        let unmerged_len = segment.len / context.mss.segments_in(segment.len);
        let is_at_front = behind / unmerged_len < FRONT_SEGMENTS;
        let is_outside_recovery = match context.ack {
            Some(ack) if segment.end().is_after(ack) => {
                // Each retransmission frees the RTT sample, and only new data takes it again.
                let is_near_front =
                    is_at_front || (segment.marks.any(Marks::TIMESTAMPS) && behind < segment.end() - ack);
                is_near_front
                    && (!has_resent || !self.sender.sample.is_free())
                    && !self.is_retransmission_awaited()
            }
            // The sender may have yet to hear of this acknowledgement.
            _ => {
                is_at_front && !has_resent && !is_bare && !context.peer_has_asked && !context.is_awaited_here
            }
        };
        is_outside_recovery
            && self.is_repeated_without_cause(segment)
            && self.silence(segment) <= if is_bare { COPY_DELAY } else { LATE_COPY_DELAY }
    }
}

/// Whether a segment took much longer to reach the tap than the packet with the `newest` timestamp, which came
/// `queued` before it.
fn is_held_long(newest: Timestamp, segment: &Segment, queued: ShortMicros) -> bool {
    let held = TICK.saturating_mul(newest - segment.ts_val()).saturating_add(queued);
    (LONG_HOLD..LONGEST_TIMER).contains(&held)
}
