//! Which shard owns a connection.
//!
//! The key is the two endpoints, lower first, each as address and port in network byte order: 12 bytes for IPv4 and 36 for
//! IPv6. With `h` the SipHash-1-3 of those bytes under the cluster's secret, the shard is `(h >> 32) * shards >> 32`.

use crosstap_packet::FlowKey;
use siphasher::sip::SipHasher13;

/// Maps keys to shards with SipHash-1-3, so that nobody without the secret can aim traffic at one shard.
/// Every tap of a cluster must agree on the result: it may never change between CPUs or releases.
#[derive(Clone)]
pub struct Sharding {
    hasher: SipHasher13,
    shards: u16,
}

impl Sharding {
    /// # Panics
    /// If `shards` is zero.
    pub fn new(key: [u8; 16], shards: u16) -> Sharding {
        assert!(shards > 0, "there must be at least one shard");
        Sharding { hasher: SipHasher13::new_with_key(&key), shards }
    }

    pub fn shards(&self) -> u16 {
        self.shards
    }

    #[inline]
    pub fn shard_of(&self, key: &FlowKey) -> u16 {
        // One call per family lets the compiler unroll the hash for a known length.
        let hash = match key {
            FlowKey::V4(bytes) => self.hasher.hash(bytes),
            FlowKey::V6(bytes) => self.hasher.hash(bytes),
        };
        (((hash >> 32) * u64::from(self.shards)) >> 32) as u16
    }
}
