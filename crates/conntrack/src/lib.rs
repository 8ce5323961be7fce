//! One shard's connection tables: merge, expiry, eviction and deltas.
//!
//! A [`Tracker`] reads no clock and does no I/O. The same calls always give the same records in the same
//! order. With enough memory, the set of records depends on the packets and the gaps alone.

mod books;
mod cpu;
mod delta;
mod entry;
mod evict;
mod family;
mod filter;
mod gaps;
mod hash;
mod index;
mod interleave;
mod merge;
mod packets;
mod pipeline;
mod store;
mod table;

use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_record::Record;
pub use crosstap_tcp::Rules;

use books::{Books, Cause, Emit};
pub use delta::RestoreError;
use entry::Rank;
use gaps::Gap;
pub use merge::Scratch;
pub use packets::PacketScratch;
use store::Store;

/// Turns one shard's slices into one record per connection.
///
/// For each step in turn: declare its gaps, [`analyse`](Self::analyse) its slices, then
/// [`advance`](Self::advance) to its end. Quiet steps need no calls, and `advance` may be left out until
/// records or a delta are wanted.
pub struct Tracker {
    v4: Store<12>,
    v6: Store<36>,
    books: Books,
    budget_bytes: usize,
    keeps_deltas: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Open connections in the compact table.
    pub half_open: u64,
    /// Open connections with full state.
    pub established: u64,
    /// Connections evicted over the shard's whole life. It survives a restore.
    pub evicted: u64,
}

impl Tracker {
    /// An empty tracker with no budget. `hash_key` is a secret, and must be the same for a restore.
    pub fn new(rules: Rules, hash_key: [u8; 16]) -> Tracker {
        let books = Books {
            rules,
            hasher: hash::KeyHasher::new(hash_key),
            horizon_us: 0,
            clock_us: 0,
            gaps: Default::default(),
            filter: Default::default(),
            removals: Default::default(),
            evicted: 0,
        };
        Tracker {
            v4: Store::default(),
            v6: Store::default(),
            books,
            budget_bytes: usize::MAX,
            keeps_deltas: false,
        }
    }

    /// From the next `analyse` or `advance` on, each returns with [`memory_bytes`](Self::memory_bytes)
    /// within `bytes`, or else with no connection left to evict.
    pub fn set_budget(&mut self, bytes: usize) {
        self.budget_bytes = bytes;
    }

    /// Everything allocated, whether in use or not.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of::<Tracker>()
            + self.v4.memory_bytes()
            + self.v6.memory_bytes()
            + self.books.gaps.memory_bytes()
            + self.books.filter.memory_bytes()
            + self.books.removals.memory_bytes()
    }

    pub fn stats(&self) -> Stats {
        Stats {
            half_open: (self.v4.tables.compact.len() + self.v6.tables.compact.len()) as u64,
            established: (self.v4.tables.full.len() + self.v6.tables.full.len()) as u64,
            evicted: self.books.evicted,
        }
    }

    /// Says that `tap` may have missed packets during `interval`. Call it before analysing or advancing
    /// past the interval's start.
    pub fn declare_gap(&mut self, tap: TapId, interval: Range<u64>) {
        self.declare(Some(tap), interval);
    }

    /// Says that what the shard knew of `interval` is lost.
    pub fn declare_state_lost(&mut self, interval: Range<u64>) {
        self.declare(None, interval);
    }

    fn declare(&mut self, tap: Option<TapId>, interval: Range<u64>) {
        self.books
            .gaps
            .declare(Gap { tap, start_us: interval.start, end_us: interval.end }, self.books.horizon_us);
    }

    /// Takes all taps' slices of one step, sorted by tap. Steps ascend, and each slice has passed
    /// [`crosstap_slice::check`]. It advances to the step's start first.
    pub fn analyse(
        &mut self,
        scratch: &mut Scratch,
        step: Range<u64>,
        slices: &[(TapId, &[u8])],
        out: &mut impl FnMut(&Record),
    ) {
        debug_assert!(slices.is_sorted_by_key(|(tap, _)| tap));
        self.begin_step(&step, out);
        self.merge(scratch, step, slices, out);
    }

    /// Says that everything before `horizon_us` has been analysed, and closes every record that has been
    /// silent for the idle timeout by then.
    pub fn advance(&mut self, horizon_us: u64, out: &mut impl FnMut(&Record)) {
        self.expire(horizon_us, out);
        self.enforce_budget(out);
    }

    /// Advances to `end_us` and closes all the rest. The tracker can be used again afterwards.
    pub fn finish(&mut self, end_us: u64, out: &mut impl FnMut(&Record)) {
        self.expire(end_us, out);
        self.books.removals.gone_before(Rank::Open, u64::MAX);
        self.v4.close_rest(Cause::EndOfFeed, &mut self.books, out);
        self.v6.close_rest(Cause::EndOfFeed, &mut self.books, out);
    }

    fn begin_step(&mut self, step: &Range<u64>, out: &mut impl FnMut(&Record)) {
        self.advance(step.start, out);
        self.books.clock_us = self.books.clock_us.max(step.end);
    }

    fn expire(&mut self, horizon_us: u64, out: Emit) {
        let books = &mut self.books;
        if horizon_us <= books.horizon_us {
            return;
        }
        books.horizon_us = horizon_us;
        books.clock_us = books.clock_us.max(horizon_us);
        let cutoff_us = books.silent_before_us(horizon_us);
        self.v4.close_before(cutoff_us, Cause::Idle, books, out);
        self.v6.close_before(cutoff_us, Cause::Idle, books, out);
        books.filter.forget(horizon_us);
        books.gaps.forget(horizon_us, books.clock_us, books.rules.idle_timeout_us);
    }
}
