//! Follows the leader's orders for a capturing tap's clock, and says what they put in doubt.

use std::ops::Range;

use crosstap_clocks::{ClockOrder, Correction};
use crosstap_timing::{CaptureTime, ClockMove, Micros};

/// Busy taps show a wrong clock, and get its order, within this time of the shards' position.
const FOUND_WITHIN: Micros = Micros::from_secs(16);

#[derive(Default)]
pub(super) struct ClockFollower {
    order: Option<ClockOrder>,
    /// The order that has been taken up.
    followed: Option<ClockOrder>,
    /// What the tap's last agent on this host took off its stamps.
    recalled: Correction,
    /// What the capture takes off its own. A source that plays traffic asks for nothing.
    applied: Option<Correction>,
}

impl ClockFollower {
    /// Whether the source follows orders.
    pub fn is_steered(&self) -> bool {
        self.applied.is_some()
    }

    /// `None` until it has followed an order.
    pub fn applied(&self) -> Option<Correction> {
        self.applied.filter(|_| self.followed.is_some())
    }

    /// One that no order can have given is ignored.
    pub fn recall(&mut self, correction: Correction, max_skew: Micros) {
        if correction.before.unsigned_abs().max(correction.target.unsigned_abs()) <= max_skew {
            self.recalled = correction;
        }
    }

    /// Returns what a late order puts in doubt of the time that the shards have yet to commit. That backlog may leave before the
    /// capture has taken the order up.
    pub fn handle_order(&mut self, order: ClockOrder, backlog: Range<CaptureTime>) -> Vec<ClockMove> {
        if self.order.as_ref().is_some_and(|known| known.made >= order.made) {
            return Vec::new();
        }
        self.order = Some(order);
        let late = self.unmet().filter(|wanted| wanted.from < backlog.end);
        late.map_or_else(Vec::new, |late| {
            spoiled_by(self.taken().towards(late.target, backlog.end), backlog.start)
        })
    }

    /// Returns the correction if that is news, and the moves that are. See
    /// [`TapBuffer::poll_correction`](super::TapBuffer::poll_correction).
    pub fn poll(
        &mut self,
        pending: Range<CaptureTime>,
        may_step: bool,
        committed: impl FnOnce() -> CaptureTime,
    ) -> (Option<Correction>, Vec<ClockMove>) {
        let (earlier, own) = (self.applied, self.taken());
        self.applied = Some(own);
        let mut moves = self.follow(pending, may_step).unwrap_or_default();
        if self.taken() != own {
            moves.extend(spoiled_by(self.taken(), committed()));
        }
        (self.applied.filter(|_| self.applied != earlier), moves)
    }

    pub fn taken(&self) -> Correction {
        self.applied.unwrap_or(self.recalled)
    }

    /// The correction of an order that has yet to change the capture's.
    pub fn unmet(&self) -> Option<Correction> {
        let (wanted, own) = (self.order.as_ref()?.correction, self.applied?);
        (wanted.target != own.target).then_some(wanted)
    }

    /// Takes up a new order, and returns the moves that are news in it.
    fn follow(&mut self, pending: Range<CaptureTime>, may_step: bool) -> Option<Vec<ClockMove>> {
        let order = self.order.as_ref().filter(|&order| self.followed.as_ref() != Some(order))?;
        let (own, wanted) = (self.taken(), order.correction);
        self.applied = Some(if own.target == wanted.target {
            own
        } else if self.followed.is_none() && may_step {
            wanted
        } else if own.from < pending.end && own.slew().end > pending.start {
            return None;
        } else if wanted.before == own.at(pending.end) && wanted.from >= pending.end {
            wanted
        } else {
            // The order has come too late.
            own.towards(wanted.target, pending.end)
        });
        let told = self.followed.replace(order.clone()).map_or(CaptureTime::ZERO, |own| own.moved_until());
        Some(order.moves.iter().filter(|own| own.span.end > told).cloned().collect())
    }
}

/// The clock was wrong before its correction changes, in all the time that the shards have yet to work off.
fn spoiled_by(new: Correction, committed: CaptureTime) -> Vec<ClockMove> {
    new.as_moves(committed.min(new.from).saturating_sub(FOUND_WITHIN)..new.from)
}
