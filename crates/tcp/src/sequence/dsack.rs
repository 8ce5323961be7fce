//! How many segments a D-SACK reports (RFC 2883, section 4).
//!
//! A receiver that merges segments reports them all in one block. They are counted as their retransmissions were.
//! But the state has only the number and the bytes of those, so the count can be unsure.

use crosstap_packet::{Marks, Segment};

use super::{Context, Mss};
use crate::connection::{HalfConnection, PairMut, SeenFlags};
use crate::seq::SegmentExt;

/// Without a known MSS, full segments are taken to be at least this large.
const ETHERNET_PAYLOAD: u64 = 1_400;

/// A segment of this size may be a full one, whatever the MSS: the path or the sender may allow less.
const MAYBE_FULL_BYTES: u32 = 1_100;
/// A receiver merges only segments that follow each other within this time.
const MERGING_US: u32 = 2_000;

/// What a sender's retransmissions say of the D-SACKs that report them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resent {
    /// A block holds full segments, and at most a short one at its end.
    Plainly,
    /// The same, and its latest packet was a short retransmission.
    ShortLast,
    /// Another has followed a short one at once, so a block can hold any number.
    ShortInRun,
    /// A block may have held more than were counted.
    Uncounted,
}

/// How many segments a D-SACK reports.
#[derive(Clone, Copy)]
pub struct Duplicates {
    pub count: u32,
    /// If not, there may be more.
    is_sure: bool,
}

impl Duplicates {
    fn exactly(count: u32) -> Duplicates {
        Duplicates { count, is_sure: true }
    }
}

impl HalfConnection {
    /// How many of `peer`'s segments this side reports with `segment`.
    #[inline]
    pub fn duplicates_reported_by(&self, segment: &Segment, peer: &HalfConnection) -> Duplicates {
        if !segment.marks.any(Marks::DSACK) {
            return Duplicates::exactly(0);
        }
        let has_fin = peer.has(SeenFlags::FIN) && segment.sack_end() == peer.stream.next;
        match segment.sack_end() - segment.sack_start() {
            // A one-byte keep-alive draws a D-SACK too.
            0 | 1 => Duplicates::exactly(peer.has(SeenFlags::FIN).into()),
            // Above the acknowledgement, `sack_end` is that of the SACK block which holds the duplicate.
            _ if segment.sack_end().is_after(segment.ack()) => Duplicates::exactly(1),
            bytes => self.segments_in_block(bytes - u32::from(has_fin), peer),
        }
    }

    fn segments_in_block(&self, bytes: u32, peer: &HalfConnection) -> Duplicates {
        let (resent, mss) = (peer.stream.counters(), peer.mss_towards(self));
        let unreported = resent.retransmissions.saturating_sub(self.stream.counters().dsacks);
        let mean = resent.retransmitted_bytes.checked_div(resent.retransmissions.into()).unwrap_or(0);
        let count_in = |size: u64| (u64::from(bytes) / size) as u32;
        // A repeated SYN or FIN has no bytes, and would make one segment pass for two of half its size.
        let all_have_bytes = mean > 0 && !peer.has(SeenFlags::SYN_UNTIMED | SeenFlags::FIN);
        let is_of_one_size = all_have_bytes
            && mean * u64::from(resent.retransmissions) == resent.retransmitted_bytes
            && u64::from(bytes).is_multiple_of(mean);
        if all_have_bytes
            && u64::from(bytes) == resent.retransmitted_bytes
            && unreported == resent.retransmissions
        {
            return Duplicates::exactly(unreported);
        }
        if is_of_one_size && count_in(mean) <= unreported {
            return Duplicates::exactly(count_in(mean));
        }
        let count = match mss == Mss::default() {
            true => count_in(mean.max(ETHERNET_PAYLOAD)).min(unreported).max(1),
            false => mss.segments_in(bytes),
        };
        let (full, maybe_full) = (mss.least_full_bytes(), mss.least_full_bytes().min(MAYBE_FULL_BYTES));
        // A block that lacks some of the retransmitted bytes lacks a segment.
        let most = unreported.min(
            resent.retransmissions.saturating_sub((u64::from(bytes) < resent.retransmitted_bytes).into()),
        );
        // Short segments seldom add up to full ones, unless they are the rule.
        let holds_full_ones =
            bytes.is_multiple_of(count) && bytes / count >= maybe_full && 2 * mean > maybe_full.into();
        let may_hold_more = (peer.traits.resent() == Resent::ShortInRun && !holds_full_ones)
            || (mss != Mss::default() && bytes / full > count);
        Duplicates { count, is_sure: count >= most || !may_hold_more }
    }
}

impl PairMut<'_> {
    /// Notes the D-SACK of a packet that is no copy.
    #[inline]
    pub fn note_duplicates(&mut self, duplicates: Duplicates) {
        if !duplicates.is_sure {
            self.peer.traits.set_resent(Resent::Uncounted);
        }
    }

    /// Notes a retransmission, given how things stood `before` it.
    pub fn note_resent(&mut self, segment: &Segment, before: Resent, context: &Context) {
        let is_short = (1..context.mss.least_full_bytes().min(MAYBE_FULL_BYTES)).contains(&segment.len);
        // Only a FIN follows the stream's last.
        let is_inside = self.sender.stream.next.is_after(segment.end() + 1);
        let resent = match before {
            Resent::ShortLast if context.silence_us <= MERGING_US => Resent::ShortInRun,
            Resent::Plainly | Resent::ShortLast if is_short && is_inside => Resent::ShortLast,
            _ => return,
        };
        self.sender.traits.set_resent(resent);
    }
}
