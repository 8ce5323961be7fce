//! Which shard owns a connection.
//!
//! The key is the two endpoints, lower first, each as address and port in network byte order: 12 bytes for IPv4 and 36 for
//! IPv6. With `h` the SipHash-1-3 of those bytes under the cluster's secret, the shard is `(h >> 32) * shards >> 32`.

use std::hash::BuildHasher;

use crosstap_packet::{FlowKey, KeyWords};
use fearless_simd::prelude::*;
use fearless_simd::u64x4;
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

    /// A sharding for one process, whose runs are to be repeatable. Its hash is much cheaper, but anyone can predict it.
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

    /// Equal only for shardings that agree on every key. It gives nothing of the secret away.
    pub fn digest(&self) -> u64 {
        SipHasher13::new_with_keys(self.keys.0, self.keys.1).hash(&self.shards.to_le_bytes())
    }

    #[inline]
    pub fn shard_of(&self, key: &FlowKey) -> u16 {
        let secret_hash = || SipHasher13::new_with_keys(self.keys.0, self.keys.1).hash(key.as_bytes());
        self.shard_by(if self.is_secret { secret_hash() } else { self.public_hash(&key.words()) })
    }

    /// It depends only on the upper half of a key's hash.
    #[inline(always)]
    pub(crate) fn shard_by(&self, hash: u64) -> u16 {
        (((hash >> 32) * u64::from(self.shards)) >> 32) as u16
    }

    /// The hashes of four keys of one IP version.
    #[inline(always)]
    pub(crate) fn hashes<S: Simd>(&self, simd: S, [a, b, c, d]: [&KeyWords; 4], is_v6: bool) -> [u64; 4] {
        match self.is_secret {
            true => self.secret_hashes(simd, [a.numbers(), b.numbers(), c.numbers(), d.numbers()], is_v6),
            false => [self.public_hash(a), self.public_hash(b), self.public_hash(c), self.public_hash(d)],
        }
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

    /// SipHash-1-3, with a key in each lane.
    #[inline(always)]
    fn secret_hashes<S: Simd>(&self, simd: S, [a, b, c, d]: [[u64; 5]; 4], is_v6: bool) -> [u64; 4] {
        let mut state = SipState::new(simd, self.keys);
        for at in 0..if is_v6 { 4 } else { 1 } {
            state.absorb(u64x4::load_array(simd, [a[at], b[at], c[at], d[at]]));
        }
        // The last word has the key's last four bytes, and its length in the top byte.
        let last = u64x4::load_array(simd, [a[4], b[4], c[4], d[4]]);
        state.absorb(last & u64::from(u32::MAX) | last >> 32 << 56);
        *state.finish()
    }
}

struct SipState<S: Simd>([u64x4<S>; 4]);

impl<S: Simd> SipState<S> {
    #[inline(always)]
    fn new(simd: S, (first, second): (u64, u64)) -> Self {
        let mut words = [u64x4::splat(simd, 0); 4];
        for (at, text) in b"somepseudorandomlygeneratedbytes".as_chunks().0.iter().enumerate() {
            words[at] = u64x4::splat(simd, u64::from_be_bytes(*text) ^ [first, second][at % 2]);
        }
        SipState(words)
    }

    #[inline(always)]
    fn absorb(&mut self, word: u64x4<S>) {
        self.0[3] ^= word;
        self.round();
        self.0[0] ^= word;
    }

    #[inline(always)]
    fn finish(mut self) -> u64x4<S> {
        self.0[2] ^= 0xff;
        for _ in 0..3 {
            self.round();
        }
        self.0[0] ^ self.0[1] ^ self.0[2] ^ self.0[3]
    }

    #[inline(always)]
    fn round(&mut self) {
        let [a, b, c, d] = self.0;
        let (a, c) = (a + b, c + d);
        let (b, d) = (rotate(b, 13) ^ a, rotate(d, 16) ^ c);
        let (a, c) = (rotate(a, 32) + d, c + b);
        self.0 = [a, rotate(b, 17) ^ c, rotate(c, 32), rotate(d, 21) ^ a];
    }
}

#[inline(always)]
fn rotate<S: Simd>(words: u64x4<S>, bits: u32) -> u64x4<S> {
    words << bits | words >> (64 - bits)
}

#[cfg(test)]
mod tests {
    use fearless_simd::dispatch;
    use rand::prelude::*;

    use super::*;

    #[test]
    fn every_set_of_vector_instructions_gives_the_librarys_hashes() {
        let rng = &mut StdRng::seed_from_u64(1);
        for is_v6 in [false, true].repeat(50) {
            let keys =
                [(); 4].map(|()| if is_v6 { FlowKey::V6(rng.random()) } else { FlowKey::V4(rng.random()) });
            let (secret, words) = (rng.random(), keys.map(|key| key.words()));
            let expected = keys.map(|key| SipHasher13::new_with_key(&secret).hash(key.as_bytes()));
            for level in crosstap_packet::vector_levels() {
                let hashes =
                    dispatch!(level, simd => Sharding::new(secret, 1).hashes(simd, words.each_ref(), is_v6));
                assert_eq!(hashes, expected, "{level:?}");
            }
        }
    }
}
