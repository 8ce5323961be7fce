//! Repeats whose IP ID or timestamp is as old as their original's, as those are that a cell forwards in a handover.
//!
//! A retransmission that was overtaken can look the same, so they leave the loss counts in doubt. But that is rare, and they
//! do not count as packets.

use crosstap_packet::Segment;

use super::cause::{LONG_HOLD, TICK};
use crate::stored::{Stored, stored_struct};

/// The next segment of a run may follow a pure ACK.
const MOST_IDS_APART: u16 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct OldRepeats {
    packets: u32,
    bytes: u64,
    /// Those of the latest.
    ip_id: u16,
    ts_val: u32,
}

stored_struct!(OldRepeats { packets, bytes, ip_id, ts_val });

impl OldRepeats {
    /// Takes in a repeat that `is_old`, or that follows a doubtful one in sequence.
    pub(super) fn take(&mut self, segment: &Segment, is_old: bool) {
        let continues_run = self.packets > 0
            && segment.ip_id.wrapping_sub(self.ip_id) <= MOST_IDS_APART
            && (segment.ip_id != 0 || segment.ts_val.wrapping_sub(self.ts_val) < LONG_HOLD / TICK);
        if is_old || continues_run {
            *self = OldRepeats {
                packets: self.packets.saturating_add(1),
                bytes: self.bytes.saturating_add(segment.len.into()),
                ip_id: segment.ip_id,
                ts_val: segment.ts_val,
            };
        }
    }

    /// Adds them to a direction's other copies, and to their bytes.
    pub fn add_to(&self, copies: u64, bytes: u64) -> (u64, u64) {
        (copies.saturating_add(self.packets.into()), bytes.saturating_add(self.bytes))
    }
}
