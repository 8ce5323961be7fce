//! Closes bare connections many at a time, as narrow rows.
//!
//! It takes only those of which [`TrackerState::close`] would do nothing but export the record, and book all of it
//! or none.

use crosstap_record::Bare;
use crosstap_tcp::{HalfOpen, may_retry_late};

use crate::booking::MINUTE_US;
use crate::marks::unwatched::Exposure;
use crate::table::entry::{Counted, EarlyReasons, Entry, Tracked, flow_key};
use crate::track::state::{CloseCause, Emit, TrackerState};

/// Few enough to be still in the cache when they are exported.
const BATCH: usize = 128;

/// Closes entries for one cause. It must be [flushed](Self::flush) at the end.
pub(crate) struct Closer {
    cause: CloseCause,
    is_batching: bool,
    rows: Vec<Bare>,
}

impl Closer {
    pub fn new(cause: CloseCause, out: Emit) -> Closer {
        let is_batching = matches!(cause, CloseCause::Idle | CloseCause::EndOfFeed) && out.takes_bare();
        Closer { cause, is_batching, rows: Vec::new() }
    }

    /// False if the entry is not for a batch, and has yet to be closed.
    #[inline(always)]
    pub fn take<const N: usize, S: Tracked>(
        &mut self,
        entry: &Entry<N, S>,
        state: &mut TrackerState,
        out: Emit,
    ) -> bool {
        let is_taken = (entry.conn.half_open())
            .is_some_and(|half_open| self.take_half_open(&entry.key, half_open, entry.reasons, state, out));
        if is_taken {
            state.note_removal(entry);
        }
        is_taken
    }

    /// The same for an entry's parts. It notes no removal.
    #[inline(always)]
    pub fn take_half_open<const N: usize>(
        &mut self,
        key: &[u8; N],
        half_open: HalfOpen,
        reasons: EarlyReasons,
        state: &mut TrackerState,
        out: Emit,
    ) -> bool {
        let (first_us, last_us) = (half_open.first_seen_us(), half_open.last_seen_us());
        let window = state.silent_before_us(first_us)..state.closed_us(last_us, self.cause);
        let is_booked = reasons.counted() == Counted::AsAttempt(None);
        let path = || half_open.bare(&flow_key(key), &state.rules).shape.path;
        let is_plain = self.is_batching
            && reasons.get().is_empty()
            && (is_booked || reasons.counted() == Counted::No && first_us / MINUTE_US == last_us / MINUTE_US)
            && !may_retry_late(last_us - first_us, &state.rules)
            && state.early.is_clear_of(last_us)
            && !state.outages.overlap(window.clone())
            && !state.outages.tunnels.touch(&window, path)
            && !state
                .outages
                .unwatched
                .touches(|| Exposure::new(path(), (first_us, last_us), window.clone()));
        if is_plain {
            if self.rows.len() == self.rows.capacity() {
                self.flush(out);
                self.rows.reserve_exact(BATCH);
            }
            let is_after_gap = state.may_hide_tries(first_us, window);
            let mut bare = half_open.bare(&flow_key(key), &state.rules);
            let shape = &mut bare.shape;
            (shape.ending, shape.is_after_gap, shape.is_booked) =
                (self.cause.ending(shape.ending), is_after_gap, is_booked);
            self.rows.push(bare);
        }
        is_plain
    }

    pub fn flush(&mut self, out: Emit) {
        if !self.rows.is_empty() {
            out.bare(&self.rows);
            self.rows.clear();
        }
    }

    pub fn cause(&self) -> CloseCause {
        self.cause
    }
}
