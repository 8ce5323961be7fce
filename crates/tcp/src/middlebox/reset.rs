//! Resets that ended nothing: forged or stale ones, which their receiver ignored (RFC 5961, section 3.2).

use crosstap_packet::{Flags, Segment, Side};

use crate::Rules;
use crate::codec::{Wire, wire_struct};
use crate::rtt::Estimate;
use crate::seen::Ack;
use crate::sender::{Sender, Shown};
use crate::seq::{self, after};
use crate::tracked::Tracked;

/// A reset whose supposed sender has carried on. It still ends the connection if its receiver believed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DisputedReset {
    side: Side,
    /// When that side carried on, and where its stream stood.
    since_us: u32,
    next: u32,
}

wire_struct!(DisputedReset { side, since_us, next });

#[inline]
pub fn is_disputed_by(tracked: &Tracked, segment: &Segment) -> bool {
    let (sender, _) = tracked.pair(segment.sender);
    sender.has(Shown::RESET) && makes_progress(sender, segment)
}

fn makes_progress(sender: &Sender, segment: &Segment) -> bool {
    !segment.flags.any(Flags::SYN | Flags::RST)
        && (!sender.has(Shown::POSITION)
            || after(seq::end(segment), sender.stream.next)
            || Ack::of(segment, sender.highest_ack()) == Ack::Advances)
}

impl DisputedReset {
    /// Takes in a segment before `tracked` does, and withdraws the reset once its receiver has outlived it.
    pub fn update(dispute: &mut Option<Self>, tracked: &mut Tracked, segment: &Segment, rules: &Rules) {
        match *dispute {
            _ if segment.flags.any(Flags::RST) => *dispute = None,
            Some(reset) if reset.is_outlived_by(tracked, segment, rules) => {
                tracked.senders[reset.side as usize].shown.remove(Shown::RESET);
                *dispute = None;
            }
            None if is_disputed_by(tracked, segment) => {
                let (sender, _) = tracked.pair(segment.sender);
                let next = if sender.has(Shown::POSITION) { sender.stream.next } else { segment.seq };
                *dispute = Some(DisputedReset { side: segment.sender, since_us: seq::clock(segment), next });
            }
            _ => {}
        }
    }

    /// Whether the receiver acknowledges what followed the reset, or is active long after it must have arrived.
    fn is_outlived_by(&self, tracked: &Tracked, segment: &Segment, rules: &Rules) -> bool {
        let (resetter, receiver) = tracked.pair(self.side);
        if segment.sender == self.side || !makes_progress(receiver, segment) {
            return false;
        }
        // Across parallel taps, the reset may only have been stamped before what it followed.
        let is_in_order = resetter.lanes.as_ref().is_none_or(|lanes| lanes.between().is_some());
        let is_one_clock =
            resetter.lanes.is_none() && receiver.lanes.is_none() && resetter.tap == receiver.tap;
        let patience_us = match tracked.rtt.estimate() {
            Estimate::About(rtt_us) | Estimate::AtMost(rtt_us) => {
                rtt_us.saturating_mul(2).saturating_add(if is_one_clock { 0 } else { rules.lag_us() })
            }
            Estimate::Unknown => rules.lag_us(),
        };
        (is_in_order && segment.flags.any(Flags::ACK) && after(segment.ack, self.next))
            || seq::clock(segment).wrapping_sub(self.since_us) > patience_us
    }
}
