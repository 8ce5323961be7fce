//! Which shard owns a connection.
//!
//! The key is the two endpoints, lower first, each as address and port in network byte order: 12 bytes for IPv4 and 36 for
//! IPv6. With `h` the SipHash-1-3 of those bytes under the cluster's secret, the shard is `(h >> 32) * shards >> 32`.

use std::hash::{BuildHasher, Hasher};

use crosstap_packet::{FlowKey, KeyWords};
use foldhash::fast::RandomState;
use siphasher::sip::SipHasher13;

/// Maps keys to shards with SipHash-1-3, so that nobody without the secret can aim traffic at one shard.
/// Every tap of a cluster must agree on the result: it may never change between CPUs or releases.
#[derive(Clone)]
pub struct Sharding {
    keys: (u64, u64),
    is_secret: bool,
    shards: u16,
}

impl Sharding {
    /// # Panics
    /// If `shards` is zero.
    pub fn new(key: [u8; 16], shards: u16) -> Sharding {
        assert!(shards > 0, "there must be at least one shard");
        Sharding { keys: SipHasher13::new_with_key(&key).keys(), is_secret: true, shards }
    }

    /// For one process, whose runs are to be repeatable. Its hash is much cheaper, and anyone can predict the shard.
    pub fn public(shards: u16) -> Sharding {
        let random = RandomState::default();
        Sharding {
            keys: (random.hash_one(0), random.hash_one(1)),
            is_secret: false,
            ..Sharding::new([0; 16], shards)
        }
    }

    pub fn shards(&self) -> u16 {
        self.shards
    }

    #[inline]
    pub fn shard_of(&self, key: &FlowKey) -> u16 {
        self.shard_and_hash(&key.words(), matches!(key, FlowKey::V6(_))).0
    }

    /// Also the half of the hash that the shard does not depend on.
    #[inline(always)]
    pub(crate) fn shard_and_hash(&self, key: &KeyWords, is_v6: bool) -> (u16, u32) {
        let hash = if self.is_secret { self.secret_hash(key, is_v6) } else { self.public_hash(key) };
        ((((hash >> 32) * u64::from(self.shards)) >> 32) as u16, hash as u32)
    }

    /// Only its low half depends on the keys. That half finds runs, so nobody may be able to make it collide.
    #[inline(always)]
    fn public_hash(&self, key: &KeyWords) -> u64 {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let mix = |a: u64, b: u64| {
            let product = u128::from(a) * u128::from(b);
            product as u64 ^ (product >> 64) as u64
        };
        let [a, b, c, d, e] = key.numbers();
        let hash = |(x, y): (u64, u64)| mix(mix(a ^ x, b ^ y) ^ e, mix(c ^ y, d ^ x.rotate_left(17)) ^ x);
        hash((ODD, ODD.rotate_left(29))).wrapping_mul(ODD) >> 32 << 32 | hash(self.keys) >> 32
    }

    #[inline(always)]
    fn secret_hash(&self, key: &KeyWords, is_v6: bool) -> u64 {
        // Word by word, so that the key stays in registers. A hasher takes words in the processor's byte order.
        let mut hasher = SipHasher13::new_with_keys(self.keys.0, self.keys.1);
        let [first, middle @ .., last] = key.numbers();
        hasher.write_u64(first.to_le());
        if is_v6 {
            middle.into_iter().for_each(|word| hasher.write_u64(word.to_le()));
        }
        hasher.write_u32((last as u32).to_le());
        hasher.finish()
    }
}
