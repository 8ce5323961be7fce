//! Frames that hold several segments, because of receive or segmentation offload (GRO, LRO, TSO).

use std::num::NonZeroU16;

use crate::{Flags, Packet};

/// Congestion window reduced (RFC 3168).
const CWR: u8 = 0x80;

impl Packet {
    /// The segments as they were on the wire, each but the last with `segment_len` bytes of payload.
    /// Offload joins only segments whose headers are otherwise equal, so all but their times are exact.
    pub fn split(self, segment_len: NonZeroU16) -> impl Iterator<Item = Packet> {
        let (whole, step) = (self.segment, u32::from(segment_len.get()));
        let count = whole.len.div_ceil(step).max(1);
        (0..count).map(move |index| {
            let mut packet = self;
            let segment = &mut packet.segment;
            segment.seq = whole.seq.wrapping_add(index * step);
            segment.len = (whole.len - index * step).min(step);
            // A sender that leaves the IP ID zero does so in every segment (RFC 6864, 4.1).
            if whole.ip_id != 0 {
                segment.ip_id = whole.ip_id.wrapping_add(index as u16);
            }
            if index > 0 {
                segment.flags.0 &= !CWR;
            }
            if index + 1 < count {
                segment.flags.0 &= !(Flags::FIN | Flags::PSH).0;
            }
            packet
        })
    }
}
