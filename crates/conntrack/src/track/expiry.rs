//! Closes the connections that have been silent for the idle timeout.

use crate::Tracker;
use crate::booking::next_line_us;
use crate::table::entry::{Compact, Full};
use crate::table::{Store, Stored};
use crate::track::closer::Closer;
use crate::track::state::{CloseCause, Emit, TrackerState};

impl Tracker {
    /// Moves the horizon to `horizon_us`, unless it is there already.
    pub(crate) fn expire(&mut self, horizon_us: u64, out: Emit) {
        self.follow_schedule(horizon_us, out);
        let state = &mut self.state;
        if horizon_us <= state.horizon_us {
            return;
        }
        if state.patches.end_by(horizon_us) {
            self.end_patches();
        }
        let state = &mut self.state;
        if next_line_us(state.horizon_us) <= horizon_us {
            state.baselines.prefetch();
            self.v4.book_due(horizon_us, state, out);
            self.v6.book_due(horizon_us, state, out);
        }
        state.horizon_us = horizon_us;
        state.clock_us = state.clock_us.max(horizon_us);
        let cutoff_us = state.silent_before_us(horizon_us);
        self.v4.close_before(cutoff_us, CloseCause::Idle, state, out);
        self.v6.close_before(cutoff_us, CloseCause::Idle, state, out);
        state.baselines.free(horizon_us);
        state.filter.forget(horizon_us);
        state.sweep_dormant();
        state
            .outages
            .forget(horizon_us, state.clock_us, &state.timeouts, || state.dormant.earliest_exposure_us());
    }
}

impl<const N: usize> Store<N> {
    /// Closes every connection last seen before `cutoff_us`.
    #[inline]
    fn close_before(&mut self, cutoff_us: u64, cause: CloseCause, state: &mut TrackerState, out: Emit) {
        self.close_brief(cutoff_us, cause, state, out);
        if self.tables.compact.earliest_us().min(self.tables.full.earliest_us()) < cutoff_us {
            self.sweep::<Compact>(cutoff_us, cause, state, out);
            self.sweep::<Full>(cutoff_us, cause, state, out);
            self.shrink(&state.hasher);
        }
    }

    fn sweep<S: Stored>(&mut self, cutoff_us: u64, cause: CloseCause, state: &mut TrackerState, out: Emit) {
        /// Few enough to be still in the cache when they are closed.
        const BATCH: usize = 256;
        let (mut due, mut closer) = (Vec::new(), Closer::new(cause, out));
        let mut pages = S::table(&mut self.tables).begin_expiry();
        loop {
            S::table(&mut self.tables).list_expired(cutoff_us, &mut pages, BATCH, &mut due);
            self.close_all(&due, &mut closer, state, out);
            due.clear();
            if pages == 0 {
                return closer.flush(out);
            }
        }
    }
}
