//! What a running tap takes off its stamps.

use std::ops::Range;

use crosstap_timing::{CaptureTime, ClockMove, Micros, SignedMicros};
use serde::{Deserialize, Serialize};

use crate::solver::Offset;

/// A correction changes by one part in so many of the time that passes. Times on one clock are wrong by as much meanwhile.
const SLEW: u64 = 64;
/// No drift calls for so large a change. The clock has stepped or slewed within its evidence.
const SUDDEN: Micros = Micros::from_millis(25);

/// It depends on the stamp alone, so two agents of a tap give a frame the same time. No time goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// What is taken off the stamps up to `from`.
    pub before: SignedMicros,
    pub from: CaptureTime,
    /// What that then changes to.
    pub target: SignedMicros,
}

impl Correction {
    #[inline]
    pub fn at(self, stamp: CaptureTime) -> SignedMicros {
        if self.before == self.target {
            return self.target;
        }
        let most = (stamp.saturating_since(self.from) / SLEW).signed();
        self.before + (self.target - self.before).min(most).max(-most)
    }

    #[inline]
    pub fn apply(self, stamp: CaptureTime) -> CaptureTime {
        stamp.saturating_add_signed(-self.at(stamp))
    }

    /// What was taken off the stamp that became `time`.
    pub fn taken_at(self, time: CaptureTime) -> SignedMicros {
        (0..4).fold(self.before, |taken, _| self.at(time.saturating_add_signed(taken)))
    }

    /// Whether it changes by more than is harmless.
    pub fn is_large(self) -> bool {
        self.target.abs_diff(self.before) >= ClockMove::HARMLESS
    }

    /// What a large one spoils: round trips while it slews, and the order of the taps until then. `found` is the time of its evidence.
    pub fn as_moves(self, found: Range<CaptureTime>) -> Vec<ClockMove> {
        let Range { start, end } = self.slew();
        let slew = ClockMove { span: self.apply(start)..self.apply(end), grace: SLEW * ClockMove::HARMLESS };
        let disorder = ClockMove::disorder(found.start..found.end.max(slew.span.end));
        let step = ClockMove { span: found, grace: Micros::ZERO };
        let is_sudden = self.target.abs_diff(self.before) >= SUDDEN;
        [Some(disorder), is_sudden.then_some(step), Some(slew)]
            .into_iter()
            .flatten()
            .filter(|_| self.is_large())
            .collect()
    }

    /// The stamps during which it changes.
    pub fn slew(self) -> Range<CaptureTime> {
        self.from..self.from.saturating_add(self.target.abs_diff(self.before).saturating_mul(SLEW))
    }

    /// The correction that agrees with this one at `from`, and then goes to `target`.
    pub fn towards(self, target: SignedMicros, from: CaptureTime) -> Correction {
        Correction { before: self.at(from), from, target }
    }
}

/// What the evidence says of one tap's clock.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Finding {
    /// What should be taken off its stamps.
    pub target: SignedMicros,
    pub offset: Option<Offset>,
    /// In order.
    pub moves: Vec<ClockMove>,
}

/// What the leader tells a tap of its clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClockOrder {
    /// A later order replaces an earlier one.
    pub made: CaptureTime,
    pub correction: Correction,
    /// The latest times in which the corrected clock was found to move, in order.
    pub moves: Vec<ClockMove>,
}

impl ClockOrder {
    /// An agent hears of each order within a moment, and the shards keep what it has told them.
    const MOVES_KEPT: usize = 8;

    pub fn moved_until(&self) -> CaptureTime {
        self.moves.last().map_or(CaptureTime::ZERO, |last| last.span.end)
    }

    /// Takes in what has been found on evidence up to `newest`. The tap has `applied` a correction, which may change `from` a stamp on.
    pub fn follow(&mut self, applied: Correction, finding: Finding, newest: CaptureTime, from: CaptureTime) {
        // Until the evidence has passed a slew, some of it is from before.
        let is_settled = applied.slew().end.max(self.correction.slew().end) < newest;
        if is_settled && [applied.target, self.correction.target] != [finding.target; 2] {
            self.correction = applied.towards(finding.target, from);
        }
        self.add_moves(finding.moves);
    }

    /// Adds what lies after the moves that it has. `found` are in order.
    fn add_moves(&mut self, found: Vec<ClockMove>) {
        let (old, from) = (self.moves.len(), self.moved_until());
        let new =
            found.into_iter().map(|own| ClockMove { span: own.span.start.max(from)..own.span.end, ..own });
        self.moves.extend(new.filter(|own| !own.span.is_empty()));
        self.moves.drain(..old.min(self.moves.len().saturating_sub(ClockOrder::MOVES_KEPT)));
    }
}
