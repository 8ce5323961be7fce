//! Cache hints and bit tricks.

const LINE: usize = 64;

/// Starts loading every cache line of `value`.
#[inline(always)]
pub(crate) fn prefetch<T>(value: &T) {
    let is_one_line = size_of::<T>() <= align_of::<T>().min(LINE);
    prefetch_bytes(std::ptr::from_ref(value).cast(), if is_one_line { 1 } else { size_of::<T>() });
}

#[inline(always)]
pub(crate) fn prefetch_bytes(start: *const u8, len: usize) {
    let last = len.saturating_sub(1);
    for line in 0..=last.div_ceil(LINE) {
        crosstap_packet::prefetch(start.wrapping_add((line * LINE).min(last)));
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
