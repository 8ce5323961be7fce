//! Follows the leader's orders for a capturing tap's clock.

use std::ops::Range;

use crosstap_clocks::{ClockOrder, Correction};
use crosstap_timing::{CaptureTime, ClockMove, Micros};

/// Busy taps show a wrong clock, and get its order, within this time.
const FOUND_WITHIN: Micros = Micros::from_secs(16);

#[derive(Default)]
pub(super) struct ClockFollower {
    order: Option<ClockOrder>,
    /// The order that has been taken up, and what the capture takes off its stamps since.
    followed: Option<(ClockOrder, Correction)>,
}

impl ClockFollower {
    pub fn handle_order(&mut self, order: ClockOrder) {
        if self.order.as_ref().is_none_or(|known| known.made < order.made) {
            self.order = Some(order);
        }
    }

    pub fn applied(&self) -> Option<Correction> {
        self.followed.as_ref().map(|&(_, correction)| correction)
    }

    /// Takes up a new order, and returns the correction and the moves that are news. See
    /// [`TapBuffer::poll_correction`](super::TapBuffer::poll_correction).
    pub fn poll(
        &mut self,
        pending: Range<CaptureTime>,
        may_step: bool,
    ) -> Option<(Correction, Vec<ClockMove>)> {
        let ClockFollower { order, followed } = &*self;
        let order = order.as_ref().filter(|&order| followed.as_ref().is_none_or(|own| own.0 != *order))?;
        let (own, wanted) = (self.applied().unwrap_or_default(), order.correction);
        let correction = if followed.is_none() && may_step {
            wanted
        } else if own.target == wanted.target {
            own
        } else if own.slew().end > pending.start {
            return None;
        } else if wanted.before == own.target && wanted.from >= pending.end {
            wanted
        } else {
            // The order has come too late.
            own.towards(wanted.target, pending.end)
        };
        let told = followed.as_ref().map_or(CaptureTime::ZERO, |(earlier, _)| earlier.moved_until());
        let mut moves = Vec::from_iter(order.moves.iter().filter(|own| own.span.end > told).cloned());
        if correction != own {
            moves.extend(correction.as_moves(correction.from.saturating_sub(FOUND_WITHIN)..correction.from));
        }
        self.followed = Some((order.clone(), correction));
        Some((correction, moves))
    }
}
