//! Closes the connections that have been silent for the idle timeout.

use crosstap_record::Output;
use crosstap_timing::CaptureTime;

use super::outlet::{Emit, Outlet};
use super::state::TrackerState;
use super::tracker::Tracker;
use crate::booking::lines::next_line_us;
use crate::event::CloseCause;
use crate::table::entry::{Compact, EvictionRank, Full};
use crate::table::{Store, Stored};

impl Tracker {
    /// Says that everything before `horizon_us` has been analysed, and closes every record that has been
    /// silent for the idle timeout by then.
    pub fn advance(&mut self, horizon_us: CaptureTime, out: &mut impl Output) {
        Outlet::with(out, |out| self.advance_to(horizon_us, out));
    }

    pub(super) fn advance_to(&mut self, horizon_us: CaptureTime, out: Emit) {
        self.v4.brief.seal();
        self.v6.brief.seal();
        self.expire(horizon_us, out);
        self.enforce_budget(out);
    }

    /// Advances to `end_us` and closes all the rest. The tracker can be used again afterwards.
    pub fn finish(&mut self, end_us: CaptureTime, out: &mut impl Output) {
        Outlet::with(out, |out| self.close_everything(end_us, out));
    }

    fn close_everything(&mut self, end_us: CaptureTime, out: Emit) {
        self.expire(end_us, out);
        self.state.removals.gone_before(EvictionRank::Open, CaptureTime::MAX);
        self.state.marks.set_finishing(true);
        self.v4.close_rest(CloseCause::EndOfFeed, &mut self.state, out);
        self.v6.close_rest(CloseCause::EndOfFeed, &mut self.state, out);
        self.state.marks.set_finishing(false);
        self.state.baselines.free(CaptureTime::MAX);
    }

    /// Enters the periods that begin before `time_us`, each after closing what was due under the one before.
    #[inline]
    pub(super) fn follow_schedule(&mut self, time_us: CaptureTime, out: Emit) {
        while self.state.time.next_period_us() < time_us {
            self.enter_next_period(out);
        }
    }

    #[cold]
    fn enter_next_period(&mut self, out: Emit) {
        self.expire(self.state.time.next_period_us(), out);
        let TrackerState { time, filter, .. } = &mut self.state;
        let old = time.enter_next_period();
        filter.move_ends(|until_us| time.moved_deadline_us(until_us, old));
        self.end_patches();
        self.v4.move_brief(CaptureTime::MAX, &self.state);
        self.v6.move_brief(CaptureTime::MAX, &self.state);
        self.v4.book_spared(&mut self.state, out);
        self.v6.book_spared(&mut self.state, out);
    }

    /// Moves the horizon to `horizon_us`, unless it is there already.
    fn expire(&mut self, horizon_us: CaptureTime, out: Emit) {
        self.follow_schedule(horizon_us, out);
        let state = &mut self.state;
        if horizon_us <= state.time.horizon_us() {
            return;
        }
        if state.patches.end_by(horizon_us) {
            self.end_patches();
        }
        let state = &mut self.state;
        if next_line_us(state.time.horizon_us()) <= horizon_us {
            state.baselines.prefetch();
            self.v4.book_due(horizon_us, state, out);
            self.v6.book_due(horizon_us, state, out);
        }
        state.time.advance_horizon(horizon_us);
        let cutoff_us = state.time.silent_before_us(horizon_us);
        self.v4.close_before(cutoff_us, CloseCause::Idle, state, out);
        self.v6.close_before(cutoff_us, CloseCause::Idle, state, out);
        state.baselines.free(horizon_us);
        state.filter.forget(horizon_us);
        state.dormant.sweep(&state.time);
        state.marks.forget(&state.time, || state.dormant.earliest_exposure_us());
    }
}

impl<const N: usize> Store<N> {
    /// Closes every connection last seen before `cutoff_us`.
    #[inline]
    fn close_before(
        &mut self,
        cutoff_us: CaptureTime,
        cause: CloseCause,
        state: &mut TrackerState,
        out: Emit,
    ) {
        self.close_brief(cutoff_us, cause, state, out);
        if self.tables.compact.earliest_us().min(self.tables.full.earliest_us()) < cutoff_us {
            self.sweep::<Compact>(cutoff_us, cause, state, out);
            self.sweep::<Full>(cutoff_us, cause, state, out);
            self.shrink(&state.hasher);
        }
    }

    fn sweep<S: Stored>(
        &mut self,
        cutoff_us: CaptureTime,
        cause: CloseCause,
        state: &mut TrackerState,
        out: Emit,
    ) {
        /// Few enough to be still in the cache when they are closed.
        const BATCH: usize = 256;
        let mut due = Vec::new();
        let mut pages = S::table(&mut self.tables).begin_expiry();
        loop {
            S::table(&mut self.tables).list_expired(cutoff_us, &mut pages, BATCH, &mut due);
            self.close_all(&due, cause, state, out);
            due.clear();
            if pages == 0 {
                return;
            }
        }
    }
}
