//! Failed handshakes by the server's prefix, in bounded room. They show a flood that is spread over too many addresses
//! for [`super::Servers`].
//!
//! When the table is full, all but the leading prefixes are dropped. The most that any of them had is remembered, which
//! bounds what a row can lack.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crosstap_record::{Booking, Opening, PartialScope};
use ipnet::IpNet;

use super::leaders::{bar, rank};

/// The longest prefixes that networks route to each other, for IPv4 and for IPv6.
pub const PREFIX_BITS: [u8; 2] = [24, 48];
/// The most rows that a worker holds for a minute, and that a file has. So many fill a hash table of 4,096 slots.
const WRITTEN_ROWS: usize = 3584;
/// The most that a reader holds between two files.
const MERGED_ROWS: usize = 16 * WRITTEN_ROWS;
/// A full table keeps one row in so many.
const KEPT_SHARE: usize = 7;
/// A key is a prefix's bits, with this one added for IPv6.
const IS_V6: u64 = 1 << PREFIX_BITS[1];
const HOST_BITS: [u8; 2] = [32 - PREFIX_BITS[0], 128 - PREFIX_BITS[1]];

#[derive(Clone, Default)]
pub struct Victims {
    rows: foldhash::HashMap<u64, VictimRow>,
    /// Summed over every time that rows were dropped: the most that one of them had.
    dropped: u64,
}

#[derive(Clone, Copy, Default)]
struct VictimRow {
    /// Negative if more handshakes have succeeded after all than have failed.
    failed: i64,
    /// The part of [`Victims::dropped`] from the times at which this row was kept.
    survived: u64,
}

/// A prefix, and the handshakes with its servers that failed.
#[derive(Clone, Copy, Debug)]
pub struct Victim {
    pub prefix: IpNet,
    pub failed: u64,
    /// The most by which `failed` can differ from the truth.
    pub error: u64,
}

/// [`Victims::dropped`], and each row after the step from the last key to its own.
type StoredVictims = (u64, Vec<(u64, i64, u64)>);

impl Victims {
    /// The prefixes with their counts, in no particular order.
    pub fn rows(&self) -> impl Iterator<Item = Victim> {
        self.rows.iter().filter(|(_, row)| row.failed > 0).map(|(&key, row)| Victim {
            prefix: prefix(key),
            failed: row.failed.cast_unsigned(),
            error: self.dropped.saturating_sub(row.survived),
        })
    }

    /// The most failures that a prefix without a row can have.
    pub fn most_unlisted(&self) -> u64 {
        self.dropped
    }

    /// Adds the booking once for each of `servers`.
    #[inline(always)]
    pub(super) fn add(&mut self, booking: &Booking, servers: impl IntoIterator<Item = IpAddr>) {
        let fails =
            |opening: Option<Opening>| i64::from(opening.is_some_and(|own| own.handshake.is_attempt()));
        let failed = fails(booking.counted) - fails(booking.replaced);
        if failed != 0 && booking.scope != Some(PartialScope::OwnTaps) {
            for server in servers {
                self.rows.entry(key(server)).or_default().failed += failed;
                if self.rows.len() == WRITTEN_ROWS {
                    self.limit(WRITTEN_ROWS);
                }
            }
        }
    }

    pub(super) fn merge(&mut self, other: &Victims) {
        self.add_rows(other.dropped, other.rows.iter().map(|(&key, &row)| (key, row)));
    }

    pub(super) fn encode(&self) -> postcard::Result<Vec<u8>> {
        let mut written = self.clone();
        written.limit(WRITTEN_ROWS);
        let (mut rows, mut last) = (Vec::from_iter(written.rows), 0);
        rows.sort_unstable_by_key(|&(key, _)| key);
        let step = |(key, row): (u64, VictimRow)| {
            (key - std::mem::replace(&mut last, key), row.failed, row.survived)
        };
        postcard::to_stdvec::<StoredVictims>(&(written.dropped, rows.into_iter().map(step).collect()))
    }

    pub(super) fn add_encoded(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let ((dropped, rows), mut key): (StoredVictims, u64) = (postcard::from_bytes(bytes)?, 0);
        let row = |(step, failed, survived)| {
            key = key.wrapping_add(step);
            (key, VictimRow { failed, survived })
        };
        self.add_rows(dropped, rows.into_iter().map(row));
        Ok(())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<(u64, VictimRow)>()
    }

    fn add_rows(&mut self, dropped: u64, rows: impl Iterator<Item = (u64, VictimRow)>) {
        self.dropped = self.dropped.saturating_add(dropped);
        for (key, row) in rows {
            let own = self.rows.entry(key).or_default();
            own.failed = own.failed.saturating_add(row.failed);
            own.survived = own.survived.saturating_add(row.survived);
        }
        self.limit(MERGED_ROWS);
    }

    /// Keeps only the leaders if there are `max_rows` or more.
    #[inline(never)]
    fn limit(&mut self, max_rows: usize) {
        if self.rows.len() < max_rows {
            return;
        }
        let rank = |key: u64, row: &VictimRow| rank(row.failed.unsigned_abs(), key);
        let bar = bar(self.rows.iter().map(|(&key, row)| rank(key, row)).collect(), max_rows / KEPT_SHARE);
        let (leaders, others): (Vec<_>, Vec<_>) =
            self.rows.drain().partition(|(key, row)| rank(*key, row) > bar);
        let most = others.iter().map(|(_, row)| row.failed.unsigned_abs()).max().unwrap_or(0);
        let survive = |(key, row): (u64, VictimRow)| {
            (key, VictimRow { survived: row.survived.saturating_add(most), ..row })
        };
        self.rows.extend(leaders.into_iter().map(survive));
        self.dropped = self.dropped.saturating_add(most);
    }
}

#[inline(always)]
fn key(address: IpAddr) -> u64 {
    match address {
        IpAddr::V4(address) => (address.to_bits() >> HOST_BITS[0]).into(),
        IpAddr::V6(address) => (address.to_bits() >> HOST_BITS[1]) as u64 | IS_V6,
    }
}

fn prefix(key: u64) -> IpNet {
    match key & IS_V6 {
        0 => IpNet::new_assert(Ipv4Addr::from_bits((key as u32) << HOST_BITS[0]).into(), PREFIX_BITS[0]),
        _ => IpNet::new_assert(Ipv6Addr::from_bits(u128::from(key) << HOST_BITS[1]).into(), PREFIX_BITS[1]),
    }
}
