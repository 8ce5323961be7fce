//! The connections that left before their time, which a restore must not bring back.

use crate::entry::{Compact, Entry, State};

/// The removals since the last delta.
#[derive(Default)]
pub(crate) struct Removals {
    /// No delta holds a connection that began at or after this time. Zero unless deltas are kept.
    pub(super) stored_before_us: u64,
    /// Every compact entry last seen before this time is gone. Eviction takes the oldest first, so this one
    /// number stands for nearly all the removals of a SYN burst.
    pub(super) compact_before_us: u64,
    pub(super) everything: bool,
    /// Key and lane of each of the rest, for IPv4 and IPv6.
    pub(super) named: [Vec<u8>; 2],
}

impl Removals {
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.named[0].capacity() + self.named[1].capacity()
    }

    #[inline]
    pub fn note<const N: usize, S: State>(&mut self, entry: &Entry<N, S>) {
        let is_implied =
            S::FIRST_SLOT == Compact::FIRST_SLOT && entry.state.last_seen_us() < self.compact_before_us;
        if entry.state.first_seen_us() < self.stored_before_us && !is_implied {
            let named = &mut self.named[usize::from(N > 12)];
            if named.capacity() - named.len() <= N {
                named.reserve_exact(named.len() / 8 + N + 1);
            }
            named.extend_from_slice(&entry.key);
            named.push(entry.lane);
        }
    }

    pub fn half_open_gone_before(&mut self, time_us: u64) {
        self.compact_before_us = self.compact_before_us.max(time_us);
    }

    pub fn everything_gone(&mut self) {
        *self = Removals { everything: true, ..Removals::default() };
    }
}
