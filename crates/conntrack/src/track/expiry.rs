//! Closes the connections that have been silent for the idle timeout.

use crosstap_record::TrackerOutput;
use crosstap_timing::CaptureTime;

use super::outlet::{Emit, RecordOutlet};
use super::state::TrackerState;
use super::tracker::Tracker;
use crate::booking::lines::next_line;
use crate::event::CloseCause;
use crate::table::entry::{Compact, EvictionRank, Full};
use crate::table::{ConnectionStore, InTable};

impl Tracker {
    /// Says that everything before `horizon` has been analysed, and closes every record that has been
    /// silent for the idle timeout by then.
    pub fn advance(&mut self, horizon: CaptureTime, out: &mut impl TrackerOutput) {
        RecordOutlet::with(out, |out| self.advance_to(horizon, out));
    }

    pub(super) fn advance_to(&mut self, horizon: CaptureTime, out: Emit) {
        self.v4.brief.seal();
        self.v6.brief.seal();
        self.expire(horizon, out);
        self.enforce_budget(out);
    }

    /// Advances to `end` and closes all the rest. The tracker can be used again afterwards.
    pub fn finish(&mut self, end: CaptureTime, out: &mut impl TrackerOutput) {
        RecordOutlet::with(out, |out| self.close_everything(end, out));
    }

    fn close_everything(&mut self, end: CaptureTime, out: Emit) {
        self.expire(end, out);
        self.state.removals.gone_before(EvictionRank::Open, CaptureTime::MAX);
        self.state.marks.set_finishing(true);
        self.v4.close_rest(CloseCause::EndOfFeed, &mut self.state, out);
        self.v6.close_rest(CloseCause::EndOfFeed, &mut self.state, out);
        self.state.marks.set_finishing(false);
        self.state.baselines.free(CaptureTime::MAX);
        if self.state.marks.owed.start().is_none() {
            self.state.doubts.settle(CaptureTime::MAX, out.output());
        }
    }

    /// Enters the periods that begin before `time`, each after closing what was due under the one before.
    #[inline]
    pub(super) fn follow_schedule(&mut self, time: CaptureTime, out: Emit) {
        while self.state.time.next_period() < time {
            self.enter_next_period(out);
        }
    }

    #[cold]
    fn enter_next_period(&mut self, out: Emit) {
        self.expire(self.state.time.next_period(), out);
        let TrackerState { time, filter, .. } = &mut self.state;
        let old = time.enter_next_period();
        filter.move_ends(|until| time.moved_deadline(until, old));
        self.end_patches();
        self.v4.move_brief(CaptureTime::MAX, &self.state);
        self.v6.move_brief(CaptureTime::MAX, &self.state);
        self.v4.book_spared(&mut self.state, out);
        self.v6.book_spared(&mut self.state, out);
    }

    /// Moves the horizon to `horizon`, unless it is there already.
    fn expire(&mut self, horizon: CaptureTime, out: Emit) {
        self.follow_schedule(horizon, out);
        let state = &mut self.state;
        let horizon = horizon.max(state.time.horizon());
        if !std::mem::take(&mut self.has_overdue) && horizon == state.time.horizon() {
            return;
        }
        if state.patches.end_by(horizon) {
            self.end_patches();
        }
        let state = &mut self.state;
        if next_line(state.time.horizon()) <= horizon {
            state.baselines.prefetch();
            self.v4.book_due(horizon, state, out);
            self.v6.book_due(horizon, state, out);
        }
        let step = state.time.horizon()..horizon;
        state.time.advance_horizon(horizon);
        let cutoff = state.time.silent_before(horizon);
        self.v4.close_before(cutoff, CloseCause::Idle, state, out);
        self.v6.close_before(cutoff, CloseCause::Idle, state, out);
        state.baselines.free(horizon);
        let settled = state.marks.settled(&state.time);
        state.doubts.pass(step, &state.marks.owed, out.output());
        state.provisional.forget(settled);
        state.filter.forget(settled);
        state.dormant.sweep(&state.time, settled);
        if state.marks.forget(&state.time, || state.dormant.earliest_exposure()) {
            self.forget_late_keys();
        }
    }
}

impl<const N: usize> ConnectionStore<N> {
    /// Closes every connection last seen before `cutoff`.
    #[inline]
    fn close_before(&mut self, cutoff: CaptureTime, cause: CloseCause, state: &mut TrackerState, out: Emit) {
        self.close_brief(cutoff, cause, state, out);
        if self.tables.compact.earliest().min(self.tables.full.earliest()) < cutoff {
            self.sweep::<Compact>(cutoff, cause, state, out);
            self.sweep::<Full>(cutoff, cause, state, out);
            self.shrink(&state.hasher);
        }
    }

    fn sweep<S: InTable>(
        &mut self,
        cutoff: CaptureTime,
        cause: CloseCause,
        state: &mut TrackerState,
        out: Emit,
    ) {
        /// Few enough to be still in the cache when they are closed.
        const BATCH: usize = 256;
        let mut due = Vec::new();
        let mut pages = S::table(&mut self.tables).begin_expiry();
        loop {
            S::table(&mut self.tables).list_expired(cutoff, &mut pages, BATCH, &mut due);
            self.close_all(&due, cause, state, out);
            due.clear();
            if pages == 0 {
                return;
            }
        }
    }
}
