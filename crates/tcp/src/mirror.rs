//! Exact copies at one tap, as a mirror port that watches several ports or VLANs delivers them.

use std::collections::VecDeque;

use crosstap_packet::{Flags, Segment};

use crate::codec::{Wire, wire_struct};
use crate::seq;
use crate::stream::Stream;

/// Identical headers this close together are one packet.
pub const COPY_US: u32 = 1_000;
/// With an IP ID or a changed TTL as further evidence, a copy may trail by this much.
pub const LATE_COPY_US: u32 = 50_000;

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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Recent {
    print: Print,
    time_us: u32,
    lane: u8,
    sightings: u8,
}

wire_struct!(Print { ip_id, hash });
wire_struct!(Mirror { recent, fold });
wire_struct!(Recent { print, time_us, lane, sightings });

impl Print {
    #[inline]
    pub fn of(segment: &Segment) -> Print {
        let join = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
        let shape = u32::from(segment.window) << 8 | u32::from(segment.flags.0);
        let hash = join(segment.seq, segment.ack).wrapping_mul(0x9e37_79b9_7f4a_7c15)
            ^ join(segment.ts_val, segment.sack_end).wrapping_mul(0xc2b2_ae3d_27d4_eb4f)
            ^ join(segment.len, shape).wrapping_mul(0xd6e8_feb8_6659_fd93);
        Print { ip_id: segment.ip_id, hash: (hash >> 48) as u16 }
    }

    fn patience_us(self) -> u32 {
        if self.ip_id == 0 { COPY_US } else { LATE_COPY_US }
    }
}

/// Whether two packets with these headers cannot have been sent in a row. Duplicate ACKs without an IP ID can.
pub fn is_distinctive(segment: &Segment) -> bool {
    segment.ip_id != 0 || seq::span(segment) > 0
}

/// Whether a segment shows that its tap delivers copies, given the tap's previous packet and the time since.
#[inline]
pub fn betrays_mirror(
    segment: &Segment,
    print: Print,
    previous: Print,
    since_us: u32,
    stream: &Stream,
) -> bool {
    if print == previous {
        return since_us <= print.patience_us() && is_distinctive(segment);
    }
    // Copies that interleave: the first segment of a burst comes again, with the IP ID that it had.
    let behind = previous.ip_id.wrapping_sub(print.ip_id);
    (1..=MAX_RECENT as u16).contains(&behind)
        && print.ip_id != 0
        && since_us <= COPY_US
        && segment.len > 0
        && !segment.flags.any(Flags::SYN)
        && u64::from(stream.next.wrapping_sub(seq::end(segment)))
            == u64::from(behind) * u64::from(segment.len)
        && !stream.has_holes()
        && !seq::after(stream.start, segment.seq)
}

impl Mirror {
    /// Starts with the packet whose copy gave the mirror away.
    pub fn starting_with(print: Print, time_us: u32, lane: u8) -> Mirror {
        Mirror { recent: [Recent { print, time_us, lane, sightings: 1 }].into(), fold: 2 }
    }

    /// Starts with the knowledge that each packet is shown `fold` times.
    pub fn folding(fold: u8) -> Mirror {
        Mirror { recent: VecDeque::new(), fold }
    }

    pub fn heap_bytes(&self) -> usize {
        self.recent.capacity() * size_of::<Recent>()
    }

    /// Whether the segment is a copy. If not, it is remembered.
    pub fn is_copy(&mut self, segment: &Segment, print: Print, lane: u8) -> bool {
        let time_us = seq::clock(segment);
        let is_fresh = |recent: &Recent| time_us.wrapping_sub(recent.time_us) <= recent.print.patience_us();
        while self.recent.front().is_some_and(|oldest| !is_fresh(oldest)) {
            self.recent.pop_front();
        }
        let most = if is_distinctive(segment) { u8::MAX } else { self.fold };
        let original = self.recent.iter_mut().rev().find(|recent| {
            recent.print == print && recent.lane == lane && recent.sightings < most && is_fresh(recent)
        });
        if let Some(original) = original {
            original.sightings += 1;
            self.fold = self.fold.max(original.sightings);
            return true;
        }
        if self.recent.len() >= MAX_RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back(Recent { print, time_us, lane, sightings: 1 });
        false
    }
}
