//! Which taps take part in a *run*: the feeds that go on together, until all have ended.
//!
//! A tap that has finished is not waited for, and leaves no gap. That is right only in the run that it finished. Once
//! that is over the tap [rests](Tap::rests), and the next feed of any tap has it waited for again. Only a feed that
//! `replay` has announced leaves it out.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use crosstap_packet::TapId;

use super::{ClusterState, Tap};

impl ClusterState {
    pub(super) fn join(&mut self, id: TapId, feed: u64, live: bool, is_vacant: bool) {
        if is_vacant {
            self.vacate(id, feed, live);
        }
        let (lowest, highest) = (self.lowest_settled(), self.highest_position());
        let before = self.taps.clone();
        // A live feed turns the recordings away, so it never joins their run.
        let is_beside = |tap: &Tap| tap.feed.is_some_and(|own| own.live || !live);
        let beside = || (0..).zip(&*before).filter(|(_, tap)| is_beside(tap));
        let begins_run = beside().all(|(_, tap)| tap.is_over(highest));
        if begins_run && beside().any(|(other, tap)| other != id && tap.may_rest() && !tap.is_over(lowest)) {
            // That tap cannot be declared anew until the last shard has its end. The feed is proposed again.
            return;
        }
        self.admit(id, feed, live);
        if self.taps[usize::from(id)].incarnation == before[usize::from(id)].incarnation {
            return;
        }
        let is_replayed = self.tap_mut(id).replayed.take() == Some(feed);
        let (from, version) = (self.taps[usize::from(id)].from.max(highest), self.version);
        for (tap, was) in Arc::make_mut(&mut self.taps).iter_mut().zip(&*before) {
            let is_of_earlier_run = match was.feed {
                Some(_) => !is_beside(was) || (begins_run && !was.has_opened_run(&before)),
                // It was skipped, or else a reset has ended its run.
                None => begins_run || !was.broken,
            };
            tap.rests = tap.may_rest() && (was.rests || is_of_earlier_run);
            if tap.rests && !is_replayed {
                tap.expect(from, version);
            }
        }
    }

    /// Notes the feeds that `replay` is about to send.
    pub(super) fn announce_replay(&mut self, feeds: &[(String, u64)]) {
        for (name, feed) in feeds {
            if let Some(id) = self.tap_named(name) {
                self.tap_mut(id).replayed = Some(*feed);
            }
        }
    }

    pub(super) fn join_v4(&mut self, id: TapId, feed: u64, live: bool, is_vacant: bool) {
        if is_vacant {
            self.vacate(id, feed, live);
        }
        let (lowest, version) = (self.lowest_settled(), self.version);
        let was_over = self.taps.iter().all(|tap| tap.is_over(lowest) || tap.is_expected());
        self.admit(id, feed, live);
        let Tap { from, until, .. } = self.taps[usize::from(id)];
        let from = from.max(self.highest_position());
        for other in (0..self.taps.len() as TapId).filter(|_| was_over && until.is_none()) {
            let tap = self.tap_mut(other);
            if other != id && tap.feed.is_some() != tap.broken && !tap.retired {
                tap.expect(from, version);
            }
        }
    }

    /// Lets a recording take over from one whose agent is gone, as if that had never announced its end.
    fn vacate(&mut self, id: TapId, feed: u64, live: bool) {
        let tap = &self.taps[usize::from(id)];
        let is_new = tap.feed.is_some_and(|present| present.id != feed) && !tap.fenced.contains(&feed);
        if is_new && !(live || self.has_live_tap() || tap.retired || tap.is_over(self.lowest_settled())) {
            let tap = self.changed_tap_mut(id);
            (tap.until, tap.broken, tap.missing_from) = (None, false, None);
        }
    }
}

impl Tap {
    /// Whether it has finished or was skipped. One whose feed broke off stays missing, and may be resumed.
    fn may_rest(&self) -> bool {
        self.until.is_some() && !self.retired && !(self.broken && self.feed.is_some())
    }

    /// Whether its feed was empty, and so over at once, while a tap that was declared before is still to be fed.
    fn has_opened_run(&self, taps: &[Tap]) -> bool {
        let is_awaited = |tap: &&Tap| tap.feed.is_none() && tap.until.is_none() && !tap.is_expected();
        self.feed.is_some()
            && self.until <= Some(self.from)
            && taps
                .iter()
                .filter(is_awaited)
                .any(|tap| tap.from <= self.from && tap.declared_version < self.changed_version)
    }
}
