//! Cache hints.

#![allow(unsafe_code, reason = "the processor's prefetch instruction")]

pub const CACHE_LINE_BYTES: usize = 64;

/// Starts loading the cache line that holds `address`, which need not be valid.
#[inline(always)]
#[allow(clippy::not_unsafe_ptr_arg_deref)]
pub fn prefetch<T>(address: *const T) {
    // SAFETY: a prefetch changes no memory and never faults, and SSE is part of x86-64.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    // SAFETY: a prefetch changes no memory and never faults.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    let _ = address;
}

/// Prefetches only into the second-level cache, which can wait for more lines at a time.
#[inline(always)]
#[allow(clippy::not_unsafe_ptr_arg_deref)]
pub fn prefetch_far<T>(address: *const T) {
    // SAFETY: as in `prefetch`.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    prefetch(address);
}

/// Prefetches a line, and takes it from the other cores that have it.
#[inline(always)]
#[allow(clippy::not_unsafe_ptr_arg_deref)]
pub fn prefetch_to_write<T>(address: *const T) {
    // SAFETY: as in `prefetch`. Processors that lack the instruction skip it.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    prefetch(address);
}

/// Starts loading every cache line of the `len` bytes at `start`.
#[inline(always)]
pub fn prefetch_bytes(start: *const u8, len: usize) {
    let last = len.saturating_sub(1);
    for line in 0..=last.div_ceil(CACHE_LINE_BYTES) {
        prefetch(start.wrapping_add((line * CACHE_LINE_BYTES).min(last)));
    }
}
