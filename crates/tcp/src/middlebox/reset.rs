//! Resets that ended nothing: forged or stale ones, which their receiver ignored (RFC 5961, section 3.2).

use crosstap_packet::{Flags, Segment, Side};
use crosstap_timing::ShortMicros;

use crate::Rules;
use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::rtt::RttEstimate;
use crate::seq::{SegmentExt, SeqNumber, ShortTime};
use crate::sequence::AckEffect;
use crate::stored::{Stored, stored_struct};

/// A reset whose supposed sender has carried on. It still ends the connection if its receiver believed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DisputedReset {
    side: Side,
    /// When that side carried on, and where its stream stood.
    since: ShortTime,
    next: SeqNumber,
}

stored_struct!(DisputedReset { side, since, next });

#[inline]
pub fn is_disputed_by(full: &FullState, segment: &Segment) -> bool {
    let (sender, _) = full.pair(segment.sender);
    sender.has(SeenFlags::RESET) && makes_progress(sender, segment)
}

fn makes_progress(sender: &HalfConnection, segment: &Segment) -> bool {
    !segment.flags.any(Flags::SYN | Flags::RST)
        && (!sender.has(SeenFlags::POSITION)
            || segment.end().is_after(sender.stream.next)
            || AckEffect::of(segment, sender.highest_ack()) == AckEffect::Advances)
}

impl DisputedReset {
    /// Takes in a segment before `full` does, and withdraws the reset once its receiver is seen to have
    /// ignored it.
    pub(super) fn update(dispute: &mut Option<Self>, full: &mut FullState, segment: &Segment, rules: &Rules) {
        match *dispute {
            _ if segment.flags.any(Flags::RST) => *dispute = None,
            Some(reset) if reset.is_disproved_by(full, segment, rules) => {
                full.halves[reset.side as usize].seen.remove(SeenFlags::RESET);
                *dispute = None;
            }
            None if is_disputed_by(full, segment) => {
                let (sender, _) = full.pair(segment.sender);
                let next = if sender.has(SeenFlags::POSITION) { sender.stream.next } else { segment.seq() };
                *dispute = Some(DisputedReset { side: segment.sender, since: segment.short_time(), next });
            }
            _ => {}
        }
    }

    /// Whether the receiver acknowledges what followed the reset, or is active long after it must have
    /// arrived.
    fn is_disproved_by(&self, full: &FullState, segment: &Segment, rules: &Rules) -> bool {
        let (resetter, receiver) = full.pair(self.side);
        if segment.sender == self.side || !makes_progress(receiver, segment) {
            return false;
        }
        // Across parallel taps, the reset may only have been stamped before what it followed.
        let is_in_order = resetter.vantages.as_ref().is_none_or(|vantages| vantages.has_crossed_link());
        let is_one_clock =
            resetter.vantages.is_none() && receiver.vantages.is_none() && resetter.tap == receiver.tap;
        let max_wait = match full.rtt.estimate() {
            RttEstimate::About(round_trip) | RttEstimate::AtMost(round_trip) => round_trip
                .saturating_mul(2)
                .saturating_add(if is_one_clock { ShortMicros::ZERO } else { rules.short_lag() }),
            RttEstimate::Unknown => rules.short_lag(),
        };
        (is_in_order && segment.flags.any(Flags::ACK) && segment.ack().is_after(self.next))
            || segment.short_time() - self.since > max_wait
    }
}
