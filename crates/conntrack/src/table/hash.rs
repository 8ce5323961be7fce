//! The keyed hash behind the index, the merge and the eviction filter.

use siphasher::sip::SipHasher13;

/// Multilinear hashing with secret 64-bit weights. Whatever two keys someone picks without knowing the
/// weights, they collide with probability at most 2^-32, for one multiplication per four bytes.
///
/// Deltas hold filter bits, so a change to this function needs a new delta version.
#[derive(Clone)]
pub(crate) struct KeyHasher {
    offset: u64,
    weights: [u64; 9],
}

impl KeyHasher {
    /// The weights are drawn through SipHash, so the result is independent of the shard hash even though
    /// both start from the cluster's one secret.
    pub fn new(secret: [u8; 16]) -> KeyHasher {
        let sip = SipHasher13::new_with_key(&secret);
        let draw = |n: usize| sip.hash(&[b't', b'a', b'b', b'l', b'e', n as u8]);
        KeyHasher { offset: draw(9), weights: std::array::from_fn(draw) }
    }

    #[inline]
    pub fn hash<const N: usize>(&self, key: &[u8; N]) -> u64 {
        let words = key.as_chunks::<4>().0.iter().map(|&word| u64::from(u32::from_le_bytes(word)));
        mix(words
            .zip(self.weights)
            .fold(self.offset, |sum, (word, weight)| sum.wrapping_add(word.wrapping_mul(weight))))
    }
}

/// A bijection in which every output bit depends on every input bit.
#[inline]
pub(crate) fn mix(mut x: u64) -> u64 {
    const ODD: u64 = 0xd6e8_feb8_6659_fd93;
    x = (x ^ x >> 32).wrapping_mul(ODD);
    x = (x ^ x >> 32).wrapping_mul(ODD);
    x ^ x >> 32
}

/// Maps the hash's upper half evenly onto `0..range`.
#[inline]
pub(crate) fn scale(hash: u64, range: usize) -> usize {
    (((hash >> 32) * range as u64) >> 32) as usize
}
