//! Lets one of several siblings take packets as if it were alone, while no other could fit them.
//!
//! A NAT leaves many finished connections on a key. Asking them about each packet costs several times more than its analysis.

use crosstap_tcp::{Bound, Packets, Siblings, Unclaimed};
use crosstap_timing::CaptureTime;

use super::SiblingSet;

/// To examine the siblings for fewer packets than this costs more than to ask them.
const FEWEST_PACKETS: usize = 3;

/// Decides when a streak is tried.
#[derive(Default)]
pub(super) struct Streak {
    /// The member that has just taken a segment in its full state.
    taker: Option<usize>,
    /// How many segments have been taken so since the last streak or new connection.
    placed: u32,
}

impl Streak {
    #[inline]
    pub fn note_taker(&mut self, member: usize) {
        self.taker = Some(member);
        self.placed += 1;
    }

    /// The tries grow rarer while they fail.
    #[inline]
    fn due(&mut self) -> Option<usize> {
        self.taker.take().filter(|_| self.placed.is_power_of_two())
    }
}

impl<const N: usize> SiblingSet<'_, '_, N> {
    /// Called after a segment has been placed. Its taker goes on with the `packets` that only it can fit.
    #[inline]
    pub(super) fn extend_streak(&mut self, packets: &mut impl Packets, period: Bound) {
        let Some(taker) =
            self.streak.due().filter(|_| self.slots.len() > 1 && packets.left() >= FEWEST_PACKETS)
        else {
            return;
        };
        if let Some((Some(numbers), now)) = packets.peek(|next| (Unclaimed::around(next), next.time))
            && let Some(numbers) = self.leave_to(taker, numbers, now, period)
            && self.extend(self.slots[taker], &mut numbers.filter(packets), period) >= FEWEST_PACKETS
        {
            self.streak = Streak::default();
        }
    }

    /// Those of `numbers` that concern no member but `taker`, from `now` to the period's end.
    #[inline(never)]
    fn leave_to(
        &mut self,
        taker: usize,
        mut numbers: Unclaimed,
        now: CaptureTime,
        period: Bound,
    ) -> Option<Unclaimed> {
        // A tainted taker would taint the others with each segment.
        let is_clean = self.reasons(taker).is_empty()
            && !self.may_follow_outage(self.exposed_since(taker), period.last)
            && !self.state.early.has_exported(self.last_seen(taker));
        let rules = self.state.time.rules();
        let mut others = (0..self.slots.len()).rev().filter(|&other| other != taker);
        (is_clean && others.all(|other| self.read(other, |sibling| numbers.exclude(sibling, now, rules))))
            .then_some(numbers)
    }
}
