//! Retransmissions that only complete an earlier one.
//!
//! A sender that has less room than at first, because of more options or a lower path MTU, resends a segment in two parts.
//! Both are retransmissions, but one packet was lost. The second part is its *rest*.

use crosstap_packet::{Flags, Marks, Segment};

use super::{MAX_UNMERGED_BYTES, Mss};
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::same_tap::Fingerprint;
use crate::seq::SegmentExt;

const TIMESTAMP_OPTION_BYTES: u32 = 12;
/// On Ethernet.
const IPV6_MSS: u32 = 1_440;
/// Options come in words, and the usual MTUs differ by words.
const WORD_BYTES: u32 = 4;
/// The MSS on Ethernet, over IPv4 and IPv6.
const ETHERNET_MSS: [u32; 2] = [1_460, 1_440];

impl HalfConnection {
    /// Whether a segment is the rest of a packet whose start has been retransmitted. `longest` is the sender's longest
    /// payload since it first sent these bytes, if that is known.
    #[inline]
    pub fn sends_rest(&self, segment: &Segment, peer: &HalfConnection, longest: Option<u32>) -> bool {
        (segment.len > 0 && self.stream.next.is_after(segment.seq()))
            && (self.sends_rest_of_run(segment, self.mss_towards(peer), longest)
                || self.sends_rest_of_syn(segment, peer))
    }

    /// Linux cuts several segments anew together if it had sent them together. They then have one rest.
    fn sends_rest_of_run(&self, segment: &Segment, mss: Mss, longest: Option<u32>) -> bool {
        let options = options_bytes(segment);
        let announced = Some(u32::from(mss.bytes())).filter(|&bytes| bytes > 0);
        let full = announced.unwrap_or(u32::MAX).min(MAX_UNMERGED_BYTES) - options;
        let run = (segment.len < full).then(|| self.stream.loss.resent_up_to(segment.seq())).flatten();
        let Some((count, len)) = run else { return false };
        // If the original was seen, the sender's longest packet was at least as long.
        let is_seen = self.stream.first_hole_in(segment.seq(), segment.end()).is_none()
            && !self.stream.start.is_after(segment.seq() - len);
        let longest = longest
            .filter(|_| is_seen && !(self.stream.has_resent(segment) && self.stream.counters().rests > 0));
        // The MSS is rounded up, so the first part may be a full segment itself. SACK blocks or exact sizes must deny that.
        // A short snap length may hide the timestamps.
        let fills_frame = |bytes: u32| {
            [options, TIMESTAMP_OPTION_BYTES].iter().any(|options| ETHERNET_MSS.contains(&(bytes + options)))
        };
        let has_less_room = |whole: u32| {
            segment.marks.any(Marks::SACK | Marks::DSACK) || (fills_frame(whole) && !fills_frame(len))
        };
        let is_rest_of = |parts: u32| {
            segment.len.is_multiple_of(parts)
                && (full.saturating_sub(Mss::UNIT.into())..=full).contains(&(len + segment.len / parts))
                && is_trimmed(len, segment.len / parts)
                && has_less_room(len + segment.len / parts)
                && longest.is_none_or(|longest| longest >= len + segment.len / parts)
        };
        // A message's short last segment can still fit. A tap further on judges as the first did.
        let may_be_last = segment.end() == self.stream.next || self.stream.has_resent(segment);
        let completes_longest = [1, count].iter().any(|parts| longest == Some(len + segment.len / parts));
        (!may_be_last || completes_longest || self.stream.counters().rests > 0)
            && !fills_ipv6_frame(segment, len)
            && segment.len < len
            && (is_rest_of(1) || is_rest_of(count))
    }

    /// A SYN's data is sent again if the server declines it, or the SYN is retried without it (RFC 7413, section 4.2.2).
    fn sends_rest_of_syn(&self, segment: &Segment, peer: &HalfConnection) -> bool {
        let is_declined = match peer.has(SeenFlags::SYN_ACK) {
            true => peer.first_ack == segment.seq(),
            false => self.has(SeenFlags::SYN_UNTIMED),
        };
        (self.has(SeenFlags::SYN_DATA) && is_declined)
            && (segment.seq() == self.stream.start + 1 && !segment.flags.any(Flags::SYN))
            && (!self.stream.has_resent(segment) || self.fingerprint == Fingerprint::of(segment))
    }
}

/// Whether `len` bytes with this segment's headers are all that IPv6 on Ethernet has room for.
pub(super) fn fills_ipv6_frame(segment: &Segment, len: u32) -> bool {
    segment.ip_id == 0 && len + options_bytes(segment) == IPV6_MSS
}

/// How many bytes Ethernet has room for behind this segment's headers. One without an IP ID is taken for IPv6.
pub(super) fn ethernet_room(segment: &Segment) -> u32 {
    ETHERNET_MSS[usize::from(segment.ip_id == 0)] - options_bytes(segment)
}

pub(super) fn options_bytes(segment: &Segment) -> u32 {
    if segment.marks.any(Marks::TIMESTAMPS) { TIMESTAMP_OPTION_BYTES } else { 0 }
}

/// Whether a segment of `len` bytes may be a full one from which lack of room has cut `trimmed` bytes.
fn is_trimmed(len: u32, trimmed: u32) -> bool {
    /// What Linux falls back to if the path drops larger segments, less timestamps and SACK blocks.
    const LEAST_BYTES: u32 = 1_024 - 40;
    len >= LEAST_BYTES
        && (1..=MAX_UNMERGED_BYTES.saturating_sub(len)).contains(&trimmed)
        && trimmed.is_multiple_of(WORD_BYTES)
}
