//! Why a segment is out of sequence: was it retransmitted, or reordered on the way?
//!
//! A segment that fills a hole was retransmitted if it left its sender after the segment that opened the
//! hole, and reordered if it left before. Timestamps, acknowledgements and IP IDs show that order. Without them, the hole's age
//! is compared with the round-trip time.

use crosstap_packet::{Flags, Marks, Segment};
use crosstap_timing::ShortMicros;

use super::holes::HoleOpener;
use crate::dedup::same_tap::MAX_IDS_APART;
use crate::rtt::RttEstimate;
use crate::seq::{SegmentExt, SeqNumber, Timestamp};

/// With no round-trip time to go by, a hole filled sooner than this was reordering...
const REORDERED_WITHIN: ShortMicros = ShortMicros::from_millis(3);
/// ...and one filled later than this, Linux's shortest timeout, was loss.
pub const RETRANSMITTED_AFTER: ShortMicros = ShortMicros::from_millis(200);
/// It takes firm evidence to believe that a segment was held up for longer than this.
pub const LONG_HOLD: ShortMicros = ShortMicros::from_millis(9);
/// A longer silence is not put down to a retransmission timer.
pub const LONGEST_TIMER: ShortMicros = ShortMicros::from_secs(2);

/// The tick of TCP timestamps in today's stacks.
pub const TICK: ShortMicros = ShortMicros::from_millis(1);
/// IP IDs further apart than this may as well be random.
const NEAR_IDS: u32 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Retransmitted,
    Reordered,
    Unknown,
}

/// The furthest that a direction had got when a segment arrived.
#[derive(Clone, Copy, Debug)]
pub struct StreamFront {
    pub next: SeqNumber,
    pub ts_val: Option<Timestamp>,
    pub ip_id: u16,
}

impl StreamFront {
    /// Whether a segment's timestamp, or else its IP ID, shows that it was sent no earlier than the front.
    pub fn precedes(&self, segment: &Segment) -> bool {
        match self.ts_val.filter(|_| segment.marks.any(Marks::TIMESTAMPS)) {
            Some(ts_val) => !ts_val.is_after(segment.ts_val()),
            None => (1..=MAX_IDS_APART).contains(&segment.ip_id.wrapping_sub(self.ip_id)),
        }
    }
}

/// By how much a packet that was sent later came first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overtaken {
    Briefly,
    /// Long enough for its own retransmission to have passed it.
    ByARoundTrip,
}

impl Cause {
    /// Whether a segment that fills a hole left its sender before or after the one that opened it.
    pub(super) fn by_headers(segment: &Segment, opener: &HoleOpener) -> Option<Cause> {
        if let Some(ts_val) = opener.ts_val
            && segment.marks.any(Marks::TIMESTAMPS)
            && segment.ts_val() != ts_val
        {
            return Some(if segment.ts_val().offset_from(ts_val) > 0 {
                Cause::Retransmitted
            } else {
                Cause::Reordered
            });
        }
        if let Some((ack, _)) = opener.answers
            && segment.flags.any(Flags::ACK)
            && segment.ack() != ack
        {
            return Some(if segment.ack().is_after(ack) { Cause::Retransmitted } else { Cause::Reordered });
        }
        // An ID below the hole's own range proves nothing: some stacks repeat the first one when they
        // retransmit.
        let rise = segment.ip_id.wrapping_sub(opener.ip_id) as i16;
        match opener.ip_id_step {
            0 => None,
            _ if rise > 0 => Some(Cause::Retransmitted),
            step if rise < 0 && rise > -i16::from(step) => Some(Cause::Reordered),
            _ => None,
        }
    }

    /// Judges by the hole's age, since a sender needs about one round trip to learn of a hole. But if the
    /// path is short and is known to reorder (`reorders`), a segment can be held up for as long, and the
    /// cause is unknown.
    pub(super) fn by_age(segment: &Segment, opener: &HoleOpener, rtt: RttEstimate, reorders: bool) -> Cause {
        let age = segment.short_time() - opener.time;
        let (reordered_within, retransmitted_after) = match rtt {
            RttEstimate::About(round_trip) => (round_trip / 4 * 3, round_trip / 4 * 3),
            RttEstimate::AtMost(bound) => {
                ((bound / 4).clamp(REORDERED_WITHIN, LONG_HOLD), (bound / 4 * 3).min(RETRANSMITTED_AFTER))
            }
            RttEstimate::Unknown => (REORDERED_WITHIN, RETRANSMITTED_AFTER),
        };
        let same_tick = segment.marks.any(Marks::TIMESTAMPS) && opener.ts_val == Some(segment.ts_val());
        // The sender's clock may tick slowly. But a retransmission would echo whatever asked for it.
        let same_echo = opener.answers.is_some_and(|(_, echo)| echo == segment.ts_ecr());
        if age < reordered_within || (same_tick && age >= TICK && (same_echo || age < LONG_HOLD)) {
            Cause::Reordered
        } else if age >= retransmitted_after && (age >= LONG_HOLD || !reorders) {
            Cause::Retransmitted
        } else {
            Cause::Unknown
        }
    }
}

impl Overtaken {
    /// `None` unless a segment's timestamp or IP ID is older than the newest. It `may_be_original` if its bytes have
    /// been retransmitted into a hole.
    pub(super) fn of(
        segment: &Segment,
        newest: &StreamFront,
        rtt: RttEstimate,
        may_be_original: bool,
    ) -> Option<Overtaken> {
        let round_trip = match rtt {
            RttEstimate::About(round_trip) | RttEstimate::AtMost(round_trip) => round_trip,
            RttEstimate::Unknown => ShortMicros::MAX,
        };
        if let Some(ts_val) = newest.ts_val
            && segment.marks.any(Marks::TIMESTAMPS)
            && segment.ts_val() != ts_val
        {
            let ticks = u32::try_from(ts_val.offset_from(segment.ts_val())).ok()?;
            return Some(if ticks >= round_trip / TICK {
                Overtaken::ByARoundTrip
            } else {
                Overtaken::Briefly
            });
        }
        let ids_behind = u32::from(newest.ip_id.wrapping_sub(segment.ip_id));
        if segment.ip_id == 0 || newest.ip_id == 0 || ids_behind == 0 {
            return None;
        }
        // A delayed first transmission is behind by at least one IP ID for each segment that followed it. So
        // is a retransmission that reuses its ID, which is the likelier of the two unless the round trip is
        // short or an original is missing.
        let segments_behind = (newest.next - segment.end()).checked_div(segment.len)?;
        match ids_behind.checked_sub(segments_behind) {
            None => (ids_behind <= NEAR_IDS).then_some(Overtaken::Briefly),
            Some(more) => (more <= NEAR_IDS && (may_be_original || round_trip < LONG_HOLD))
                .then_some(Overtaken::ByARoundTrip),
        }
    }
}

/// Whether a retransmission timer may have ended a silence: it is longer than a wait for acknowledgements,
/// and shorter than the interval between keep-alives.
pub fn fits_timer(silence: ShortMicros, rtt: RttEstimate) -> bool {
    let least = match rtt {
        RttEstimate::About(round_trip) | RttEstimate::AtMost(round_trip) => {
            round_trip.saturating_add(round_trip / 2)
        }
        RttEstimate::Unknown => RETRANSMITTED_AFTER,
    };
    (least..LONGEST_TIMER).contains(&silence)
}
