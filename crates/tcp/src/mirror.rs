//! Exact copies at one tap, as a mirror port that watches several ports or VLANs delivers them.

use std::collections::VecDeque;

use crosstap_packet::Segment;

use crate::codec::{Wire, wire_struct};
use crate::rtt::Probe;
use crate::seq;
use crate::stream::Stream;

/// Identical headers this close together are one packet.
pub const COPY_US: u32 = 1_000;
/// With an IP ID or a changed TTL as further evidence, a copy may trail by this much.
pub const LATE_COPY_US: u32 = 50_000;

/// Without the print to go by, a repeat must come sooner than any sender could react.
const BURST_COPY_US: u32 = 200;

/// After this many segments, it is known how often a mirror shows each.
const STEADY: u8 = 4;

/// How many packets can come between a packet and its copy.
const MAX_RECENT: usize = 64;

/// The IP ID, and a hash of the other header fields that routers leave alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Print {
    pub ip_id: u16,
    hash: u16,
}

/// The latest packets of a direction that has shown copies.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Mirror {
    recent: VecDeque<Recent>,
    /// The most sightings that one packet has had.
    fold: u8,
    /// Segments that have come since `fold` last rose.
    steady: u8,
    /// When the first copy came. The packets just before it are not among the recent ones.
    found_us: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Recent {
    hash: u32,
    /// When a copy of it can no longer come.
    until_us: u32,
    lane: u8,
    sightings: u8,
}

wire_struct!(Print { ip_id, hash });
wire_struct!(Mirror { recent, fold, steady, found_us });
wire_struct!(Recent { hash, until_us, lane, sightings });

impl Print {
    /// Every packet pays for this, so it takes one multiplication.
    #[inline(always)]
    pub fn of(segment: &Segment) -> Print {
        let [numbers, options, shape] = fields(segment);
        let folded = numbers.wrapping_add(options.rotate_left(13)).wrapping_add(shape.rotate_left(22));
        Print { ip_id: segment.ip_id, hash: (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16 }
    }

    /// Whether the IP IDs show that this packet was sent shortly after `earlier`.
    #[inline]
    pub fn counts_up_from(self, earlier: Print) -> bool {
        earlier.ip_id != 0 && (1..=16).contains(&self.ip_id.wrapping_sub(earlier.ip_id))
    }
}

#[inline(always)]
fn fields(segment: &Segment) -> [u64; 3] {
    let shape = u32::from(segment.window) << 8 | u32::from(segment.flags.0);
    [
        u64::from(segment.seq) << 32 | u64::from(segment.ack),
        u64::from(segment.ts_val) << 32 | u64::from(segment.sack_end),
        u64::from(segment.len) << 32 | u64::from(shape),
    ]
}

/// A wider and better mixed hash than a print's, for comparing a packet with many.
fn hash(segment: &Segment) -> u32 {
    let mix = |hash: u64, field: u64| {
        let product = u128::from(hash ^ field) * 0xd6e8_feb8_6659_fd93;
        product as u64 ^ (product >> 64) as u64
    };
    fields(segment).into_iter().fold(mix(0x9e37_79b9_7f4a_7c15, segment.ip_id.into()), mix) as u32
}

#[inline]
fn patience_us(segment: &Segment) -> u32 {
    if segment.ip_id == 0 { COPY_US } else { LATE_COPY_US }
}

/// Whether two packets with these headers cannot have been sent in a row. Duplicate ACKs without an IP ID can.
pub fn is_distinctive(segment: &Segment) -> bool {
    segment.ip_id != 0 || seq::span(segment) > 0
}

/// One lane's latest packet, and what else tells a copy that comes straight after it.
pub struct Latest<'a> {
    pub print: Print,
    pub time_us: u32,
    pub stream: &'a Stream,
    pub probe: &'a Probe,
    /// It is the direction's first packet, which is seldom a duplicate ACK.
    pub is_first: bool,
}

impl Latest<'_> {
    /// Whether a segment shows that its tap delivers copies.
    #[inline]
    pub fn is_copied_by(&self, segment: &Segment, print: Print) -> bool {
        if seq::span(segment) > 0 && !self.stream.holds(segment) {
            return false;
        }
        let time_us = seq::clock(segment);
        if print == self.print {
            return time_us.wrapping_sub(self.time_us) <= patience_us(segment)
                && (is_distinctive(segment) || self.is_first)
                && !self.may_meet_late_original(segment);
        }
        // Copies that interleave: the segment being timed, usually the first of its burst, comes again at once.
        segment.len > 0
            && !print.counts_up_from(self.print)
            && self.probe.age_of(segment).is_some_and(|age_us| age_us <= BURST_COPY_US)
    }

    /// Without an IP ID, an overtaken segment and its retransmission look like a packet and its copy.
    fn may_meet_late_original(&self, segment: &Segment) -> bool {
        let tally = self.stream.tally();
        segment.ip_id == 0
            && seq::end(segment) != self.stream.next
            && (tally.reordered > 0 || tally.refills() > 0)
    }
}

impl Mirror {
    /// Starts with the knowledge that each packet is shown `fold` times.
    pub fn folding(fold: u8) -> Mirror {
        Mirror { fold, ..Mirror::default() }
    }

    pub fn found_by(copy: &Segment) -> Mirror {
        Mirror { found_us: Some(seq::clock(copy)), ..Mirror::folding(2) }
    }

    pub fn heap_bytes(&self) -> usize {
        self.recent.capacity() * size_of::<Recent>()
    }

    /// Whether the segment is a copy; `obvious` if its lane's [`Latest`] says so. Either way it is remembered.
    pub fn is_copy(&mut self, segment: &Segment, lane: u8, stream: &Stream, obvious: bool) -> bool {
        let (time_us, hash) = (seq::clock(segment), hash(segment));
        let is_fresh = |recent: &Recent| recent.until_us.wrapping_sub(time_us) <= LATE_COPY_US;
        while self.recent.front().is_some_and(|oldest| !is_fresh(oldest)) {
            self.recent.pop_front();
        }
        let is_learning = is_distinctive(segment) && self.steady < STEADY;
        let most = if segment.ip_id != 0 || is_learning { u8::MAX } else { self.fold };
        let original = self.recent.iter_mut().find(|recent| {
            recent.hash == hash && recent.lane == lane && recent.sightings < most && is_fresh(recent)
        });
        if let Some(original) = original {
            original.sightings += 1;
            if original.sightings > self.fold {
                (self.fold, self.steady) = (original.sightings, 0);
            }
            return true;
        }
        self.steady = self.steady.saturating_add(is_distinctive(segment).into());
        if self.recent.len() >= MAX_RECENT {
            self.recent.pop_front();
        }
        self.found_us = self.found_us.filter(|&found_us| time_us.wrapping_sub(found_us) <= BURST_COPY_US);
        let is_copy = (obvious && (segment.ip_id != 0 || self.steady <= STEADY))
            || (self.found_us.is_some() && seq::span(segment) > 0 && stream.holds(segment));
        let until_us = time_us.wrapping_add(patience_us(segment));
        self.recent.push_back(Recent { hash, until_us, lane, sightings: 1 + u8::from(is_copy) });
        is_copy
    }
}
