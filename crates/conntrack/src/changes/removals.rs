//! The connections that were removed before their idle timeout, which a restore must not bring back.

use crosstap_timing::CaptureTime;

use crate::table::entry::{Compact, Entry, EvictionRank, Tracked};

/// The removals since the last delta.
#[derive(Default)]
pub(crate) struct Removals {
    /// No delta holds a connection that began at or after this time. Zero unless deltas are kept.
    stored_before: CaptureTime,
    /// Every compact and every full entry last seen before these times is gone. Eviction takes the oldest
    /// first, so two numbers stand for nearly all its removals.
    before: [CaptureTime; 2],
    /// Key and sibling id of each of the rest, for IPv4 and IPv6.
    named: [Vec<u8>; 2],
}

impl Removals {
    /// None yet, after a delta that has every packet before `clock`.
    pub fn since(clock: CaptureTime) -> Removals {
        Removals { stored_before: clock, ..Removals::default() }
    }

    pub fn start(&self) -> CaptureTime {
        self.stored_before
    }

    /// For compact and for full entries: those last seen before this time are gone.
    pub fn before(&self) -> [CaptureTime; 2] {
        self.before
    }

    /// Key and sibling id of each of the rest whose keys have `N` bytes.
    pub fn named<const N: usize>(&self) -> &[u8] {
        &self.named[usize::from(N > 12)]
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.named[0].capacity() + self.named[1].capacity()
    }

    #[inline]
    pub fn note<const N: usize, S: Tracked>(&mut self, entry: &Entry<N, S>) {
        let form = usize::from(S::FIRST_SLOT != Compact::FIRST_SLOT);
        let is_implied = entry.conn.last_seen() < self.before[form];
        if entry.conn.first_seen() < self.stored_before && !is_implied {
            let named = &mut self.named[usize::from(N > 12)];
            if named.capacity() - named.len() <= N {
                named.reserve_exact(named.len() / 8 + N + 1);
            }
            named.extend_from_slice(&entry.key);
            named.push(entry.sibling_id);
        }
    }

    /// Notes that all connections of lower rank are gone, and those of `rank` last seen before `time`.
    pub fn gone_before(&mut self, rank: EvictionRank, time: CaptureTime) {
        let forms = match rank {
            EvictionRank::Stray => 0,
            EvictionRank::HalfOpen | EvictionRank::Closed => 1,
            EvictionRank::Open => 2,
        };
        self.before[..forms].iter_mut().for_each(|before| *before = time.max(*before));
    }
}
