//! Cache hints and bit tricks.

use crosstap_packet::CACHE_LINE_BYTES;
pub(crate) use crosstap_packet::{prefetch_bytes, set_bits};

/// Starts loading every cache line of `value`.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    let is_one_line = size_of::<T>() <= align_of::<T>().min(CACHE_LINE_BYTES);
    prefetch_bytes(std::ptr::from_ref(value).cast(), if is_one_line { 1 } else { size_of::<T>() });
}

/// `==` would call `memcmp` for an IPv6 key.
#[inline(always)]
pub(crate) fn same_key<const N: usize>(a: &[u8; N], b: &[u8; N]) -> bool {
    let (head_a, tail_a) = a.split_at(N.min(32));
    let (head_b, tail_b) = b.split_at(N.min(32));
    head_a == head_b && tail_a == tail_b
}
