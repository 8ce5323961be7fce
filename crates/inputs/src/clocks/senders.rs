//! Follows the senders' own clocks in their TCP timestamps. If those advance as much as the tap's clock during a silence,
//! the silence is real, and no file has to be read again to rule out a clock step.

use crosstap_packet::{Flow, Frame, Marks, Parsed, Parser};
use crosstap_timing::{CaptureTime, SignedMicros};
use foldhash::HashMap;

/// It starts over when it knows this many directions.
const MAX_DIRECTIONS: usize = 256;

#[derive(Default)]
pub struct Senders {
    parser: Parser,
    /// Each direction's last time, and its timestamp then.
    seen: HashMap<Flow, (CaptureTime, u32)>,
}

impl Senders {
    /// Notes a frame that came at `time`. Returns by how much the tap's clock has outrun the sender's since the
    /// last one that was noted of its direction, if that counts milliseconds, as nearly all do.
    pub fn lead(&mut self, frame: &Frame, time: CaptureTime) -> Option<SignedMicros> {
        let mut packet = Parsed::default();
        self.parser.walk_into(frame, &mut packet).ok()?;
        let ts_val = packet.identity().marks().any(Marks::TIMESTAMPS).then_some(packet.identity().ts_val)?;
        let before = self.seen.insert(packet.flow, (time, ts_val));
        if self.seen.len() == MAX_DIRECTIONS {
            self.seen.clear();
        }
        before.map(|(earlier, earlier_ts_val)| {
            time.signed_since(earlier) - SignedMicros::from_millis(ts_val.wrapping_sub(earlier_ts_val).into())
        })
    }
}
