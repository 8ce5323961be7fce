//! Failed handshakes by the server's prefix, in bounded room. They show a flood that is spread over too many addresses
//! for [`super::Servers`].

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crosstap_record::{Booking, Opening, PartialScope};
use ipnet::IpNet;

use super::Count;
use super::bounded::{BoundedTable, Weighed};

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

/// A row is negative if more handshakes have succeeded after all than have failed.
#[derive(Clone, Default)]
pub struct Victims(BoundedTable<u64, Count, 1>);

impl Weighed<1> for Count {
    fn amounts(&self) -> [u64; 1] {
        [self.0.unsigned_abs()]
    }
}

/// A prefix, and the handshakes with its servers that failed.
#[derive(Clone, Copy, Debug)]
pub struct Victim {
    pub prefix: IpNet,
    pub failed: u64,
    /// The most by which `failed` can differ from the truth.
    pub error: u64,
}

/// [`Victims::most_unlisted`], and each row: the step from the last key to its own, its count, and what it does not lack of
/// that first number.
type StoredVictims = (u64, Vec<(u64, i64, u64)>);

impl Victims {
    /// The prefixes with their counts, in no particular order.
    pub fn rows(&self) -> impl Iterator<Item = Victim> {
        let failing = self.0.rows().filter(|(_, failed, _)| failed.get() > 0);
        failing.map(|(key, failed, [error])| Victim { prefix: prefix(key), failed: failed.get(), error })
    }

    /// The most failures that a prefix without a row can have.
    pub fn most_unlisted(&self) -> u64 {
        self.0.most_unlisted()[0]
    }

    /// Adds the booking once for each of `servers`.
    #[inline(always)]
    pub(super) fn add(&mut self, booking: &Booking, servers: impl IntoIterator<Item = IpAddr>) {
        let fails =
            |opening: Option<Opening>| i64::from(opening.is_some_and(|own| own.handshake.is_attempt()));
        let failed = fails(booking.counted) - fails(booking.replaced);
        if failed != 0 && booking.scope != Some(PartialScope::OwnTaps) {
            for server in servers {
                self.0.row(key(server)).0 += failed;
                self.0.limit(WRITTEN_ROWS, KEPT_SHARE);
            }
        }
    }

    pub(super) fn merge(&mut self, other: &Victims) {
        self.0.add_rows(other.0.most_unlisted(), other.0.rows());
        self.0.limit(MERGED_ROWS, KEPT_SHARE);
    }

    pub(super) fn encode(&self) -> postcard::Result<Vec<u8>> {
        let mut written = self.0.clone();
        written.limit(WRITTEN_ROWS, KEPT_SHARE);
        let (mut rows, [dropped], mut last) = (Vec::from_iter(written.rows()), written.most_unlisted(), 0);
        rows.sort_unstable_by_key(|&(key, ..)| key);
        let step = |(key, failed, [error]): (u64, &Count, [u64; 1])| {
            (key - std::mem::replace(&mut last, key), failed.0, dropped - error)
        };
        postcard::to_stdvec::<StoredVictims>(&(dropped, rows.into_iter().map(step).collect()))
    }

    pub(super) fn add_encoded(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        let ((dropped, rows), mut key): (StoredVictims, u64) = (postcard::from_bytes(bytes)?, 0);
        let row = |(step, failed, survived)| {
            key = key.wrapping_add(step);
            (key, Count(failed), [dropped.saturating_sub(survived)])
        };
        self.0.add_rows([dropped], rows.into_iter().map(row));
        self.0.limit(MERGED_ROWS, KEPT_SHARE);
        Ok(())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.0.memory_bytes()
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
