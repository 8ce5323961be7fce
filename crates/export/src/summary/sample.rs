//! A few of the many addresses that a tap or link has seen, chosen so that two samples can be compared.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use super::Merge;

const SIZE: usize = 8;

/// The entries with the lowest hashes, in their order. Which ones those are does not depend on the order of
/// adding and merging.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample(Vec<(AddressHash, Seen)>);

/// When an address was seen, and in about how many connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    /// A bit for each second of the minute.
    pub seconds: u64,
    /// Each connection sets one bit, by its hash. So there were at least as many as bits are set.
    pub connections: u16,
}

impl Seen {
    pub fn of(seconds: u64, client: SocketAddr) -> Seen {
        Seen { seconds, connections: 1 << (AddressHash::of(client).0 >> 28) }
    }
}

impl Merge for Seen {
    fn merge(&mut self, other: &Seen) {
        self.seconds |= other.seconds;
        self.connections |= other.connections;
    }
}

/// Part of the file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AddressHash(u32);

impl AddressHash {
    #[inline]
    pub fn of(address: SocketAddr) -> AddressHash {
        let bits = match address.ip() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => ip.to_bits(),
        };
        let mix = |hash: u64, word: u64| (hash.rotate_left(32) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = [bits as u64, (bits >> 64) as u64, address.port().into()].into_iter().fold(0, mix);
        AddressHash((hash >> 32) as u32)
    }
}

impl Sample {
    #[inline]
    pub fn add(&mut self, hash: AddressHash, seen: Seen) {
        if self.would_hold(hash) {
            match self.0.binary_search_by_key(&hash, |entry| entry.0) {
                Ok(at) => self.0[at].1.merge(&seen),
                Err(at) => {
                    self.0.truncate(SIZE - 1);
                    self.0.insert(at.min(self.0.len()), (hash, seen));
                }
            }
        }
    }

    pub fn entries(&self) -> &[(AddressHash, Seen)] {
        &self.0
    }

    /// The seconds in which an address was seen. `None` if the sample cannot tell.
    pub fn seconds_of(&self, hash: AddressHash) -> Option<u64> {
        self.would_hold(hash)
            .then(|| self.0.iter().find(|entry| entry.0 == hash).map_or(0, |entry| entry.1.seconds))
    }

    #[inline]
    fn would_hold(&self, hash: AddressHash) -> bool {
        self.0.get(SIZE - 1).is_none_or(|last| hash <= last.0)
    }
}

impl Merge for Sample {
    fn merge(&mut self, other: &Sample) {
        other.0.iter().for_each(|&(hash, seen)| self.add(hash, seen));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_the_lowest_hashes_however_they_were_added() {
        let seen = |seconds| Seen { seconds, connections: 1 };
        let entries: Vec<_> =
            (0..200u32).map(|at| (AddressHash(at * 37 % 50), seen(1 << (at / 50)))).collect();
        let of = |entries: &[(AddressHash, Seen)]| {
            let mut sample = Sample::default();
            entries.iter().for_each(|&(hash, seen)| sample.add(hash, seen));
            sample
        };
        let mut merged = of(&entries[70..]);
        merged.merge(&of(&entries[..70]));
        assert_eq!(merged, of(&entries));
        assert_eq!(merged.0, (0..8).map(|hash| (AddressHash(hash), seen(0b1111))).collect::<Vec<_>>());
        assert_eq!([7, 8].map(|hash| merged.seconds_of(AddressHash(hash))), [Some(0b1111), None]);
    }
}
