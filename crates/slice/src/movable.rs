//! The packets that two agents of one tap may put into different batches.
//!
//! The kernel gives all captures one timestamp for nearly every frame. But it has none for TCP that comes over a veth from
//! the same host, and each agent takes the delay off an ERSPAN III frame by what it has itself seen.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use crosstap_packet::{Packet, Parsed};
use crosstap_timing::{CaptureTime, MILLISECOND, Micros};
use siphasher::sip::SipHasher13;

/// How far apart two rings may read the clock for one frame. It is a few microseconds, unless the CPU is interrupted.
pub(crate) const OWN_STAMP_SLACK: Micros = MILLISECOND;

/// A batch's packets of that kind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Movable {
    /// The sum of their hashes, which leave the times out. Zero if there are none.
    pub digest: u64,
    /// The times that another agent may have given them.
    pub reach: Option<Range<CaptureTime>>,
}

impl Movable {
    pub(crate) fn add(&mut self, packet: &Parsed, time: CaptureTime, slack: Micros) {
        let (Packet { key, segment }, mut hasher) = (packet.packet(time), SipHasher13::new());
        (key.as_bytes(), segment.sender, segment.flags, segment.len).hash(&mut hasher);
        (segment.seq, segment.ack, segment.ts_val, segment.ip_id).hash(&mut hasher);
        self.digest = self.digest.wrapping_add(hasher.finish());
        let Range { start, end } = self.reach.take().unwrap_or(time..time);
        self.reach = Some(start.min(time.saturating_sub(slack))..end.max(time.saturating_add(slack)));
    }
}
