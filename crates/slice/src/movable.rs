//! The packets that two agents of one tap may put into different batches.
//!
//! The kernel gives all captures one timestamp for nearly every frame. But it has none for TCP that comes over a veth from
//! the same host, and each agent takes the delay off an ERSPAN III frame by what it has itself seen. A frame that
//! reaches the rings late is moved to each agent's own watermark.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use crosstap_packet::{FrameNotes, Packet, Parsed};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};
use siphasher::sip::SipHasher13;

/// How much earlier or later the tap's previous agent may have timed a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slack {
    pub earlier: Micros,
    pub later: Micros,
}

impl Slack {
    pub const NONE: Slack = Slack { earlier: Micros::ZERO, later: Micros::ZERO };
    /// A host can keep a virtual CPU waiting for tenths of a second.
    const UNBOUNDED: Micros = Micros::from_millis(500);

    /// The kernel hands a frame to the newest ring first. The next reads the clock about a microsecond later, unless the
    /// CPU is interrupted.
    pub fn of(notes: FrameNotes) -> Slack {
        if notes.restamped {
            return Slack { earlier: Slack::UNBOUNDED, later: Slack::UNBOUNDED };
        }
        let later = match notes.stamp_bound_us {
            _ if !notes.has_own_stamp => return Slack::NONE,
            // It stays movable, since the digests must not depend on which agent has bounds.
            Some(bound_us) => Micros::from_micros(u64::from(bound_us.get() - 1).max(1)),
            None => Slack::UNBOUNDED,
        };
        Slack { earlier: Micros::ZERO, later }
    }
}

/// A batch's packets of that kind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Movable {
    /// The sum of their hashes, which leave the times out. Zero if there are none.
    pub digest: u64,
    /// If a batch ends at a time in here, the previous agent may have one of them on its other side.
    pub reach: Option<Range<CaptureTime>>,
}

impl Movable {
    pub(crate) fn add(&mut self, packet: &Parsed, time: CaptureTime, slack: Slack) {
        let (Packet { key, segment }, mut hasher) = (packet.packet(time), SipHasher13::new());
        (key.as_bytes(), segment.sender, segment.flags, segment.len).hash(&mut hasher);
        (segment.seq, segment.ack, segment.ts_val, segment.ip_id).hash(&mut hasher);
        self.digest = self.digest.wrapping_add(hasher.finish());
        let next = time.saturating_add(MICROSECOND);
        let own = next.saturating_sub(slack.earlier)..next.saturating_add(slack.later);
        let Range { start, end } = self.reach.take().unwrap_or(own.clone());
        self.reach = Some(start.min(own.start)..end.max(own.end));
    }
}
