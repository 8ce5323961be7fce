//! Cache hints and bit tricks.

/// Starts loading every cache line of `value`.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of::<T>()).step_by(64) {
        crosstap_packet::prefetch(start.wrapping_add(offset));
    }
    if align_of::<T>() < 64 {
        crosstap_packet::prefetch(start.wrapping_add(size_of::<T>() - 1));
    }
}

/// The positions of the set bits, lowest first.
#[inline]
pub(crate) fn set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        bit
    })
}
