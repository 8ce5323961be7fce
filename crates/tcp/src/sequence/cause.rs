//! Why a segment is out of sequence: was it retransmitted, or reordered on the way?
//!
//! A segment that fills a hole was retransmitted if it left its sender after the segment that opened the
//! hole, and reordered if it left before. Timestamps, acknowledgements and IP IDs show that order. Without them, the hole's age
//! is compared with the round-trip time.

use crosstap_packet::{Flags, Marks, Segment};

use super::holes::HoleOpener;
use crate::dedup::same_tap::MAX_IDS_APART;
use crate::rtt::RttEstimate;
use crate::seq::{SegmentExt, SeqNumber, Timestamp};

/// With no round-trip time to go by, a hole filled sooner than this was reordering...
const SURELY_REORDERED_US: u32 = 3_000;
/// ...and one filled later than this, Linux's shortest timeout, was loss.
pub const SURELY_RETRANSMITTED_US: u32 = 200_000;
/// It takes firm evidence to believe that a segment was held up for longer than this.
pub const LONG_HOLD_US: u32 = 9_000;
/// A longer silence is not put down to a retransmission timer.
pub const LONGEST_TIMER_US: u32 = 2_000_000;

/// The tick of TCP timestamps in today's stacks.
pub const TICK_US: u32 = 1_000;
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
    pub(super) fn precedes(&self, segment: &Segment) -> bool {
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
        let age_us = segment.short_time() - opener.time;
        let (reordered_us, retransmitted_us) = match rtt {
            RttEstimate::About(rtt_us) => (rtt_us / 4 * 3, rtt_us / 4 * 3),
            RttEstimate::AtMost(bound_us) => (
                (bound_us / 4).clamp(SURELY_REORDERED_US, LONG_HOLD_US),
                (bound_us / 4 * 3).min(SURELY_RETRANSMITTED_US),
            ),
            RttEstimate::Unknown => (SURELY_REORDERED_US, SURELY_RETRANSMITTED_US),
        };
        let same_tick = segment.marks.any(Marks::TIMESTAMPS) && opener.ts_val == Some(segment.ts_val());
        // The sender's clock may tick slowly. But a retransmission would echo whatever asked for it.
        let same_echo = opener.answers.is_some_and(|(_, echo)| echo == segment.ts_ecr());
        if age_us < reordered_us || (same_tick && age_us >= TICK_US && (same_echo || age_us < LONG_HOLD_US)) {
            Cause::Reordered
        } else if age_us >= retransmitted_us && (age_us >= LONG_HOLD_US || !reorders) {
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
        let rtt_us = match rtt {
            RttEstimate::About(rtt_us) | RttEstimate::AtMost(rtt_us) => rtt_us,
            RttEstimate::Unknown => u32::MAX,
        };
        if let Some(ts_val) = newest.ts_val
            && segment.marks.any(Marks::TIMESTAMPS)
            && segment.ts_val() != ts_val
        {
            let ticks = u32::try_from(ts_val.offset_from(segment.ts_val())).ok()?;
            return Some(if ticks >= rtt_us / TICK_US {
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
            Some(more) => (more <= NEAR_IDS && (may_be_original || rtt_us < LONG_HOLD_US))
                .then_some(Overtaken::ByARoundTrip),
        }
    }
}

/// Whether a retransmission timer may have ended a silence: it is longer than a wait for acknowledgements,
/// and shorter than the interval between keep-alives.
pub fn fits_timer(silence_us: u32, rtt: RttEstimate) -> bool {
    let least_us = match rtt {
        RttEstimate::About(rtt_us) | RttEstimate::AtMost(rtt_us) => rtt_us.saturating_add(rtt_us / 2),
        RttEstimate::Unknown => SURELY_RETRANSMITTED_US,
    };
    (least_us..LONGEST_TIMER_US).contains(&silence_us)
}
