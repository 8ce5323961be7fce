//! Memory that is shared with the kernel.

use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::AtomicU64;

use crosstap_packet::{CACHE_LINE_BYTES, prefetch};

pub struct Mapping {
    pub start: *mut u8,
    len: usize,
}

// SAFETY: the mapping belongs to no thread.
unsafe impl Send for Mapping {}
// SAFETY: this side writes to it only atomically.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn new(fd: RawFd, offset: usize, len: usize, access: libc::c_int) -> io::Result<Mapping> {
        Mapping::map(len, access, libc::MAP_SHARED, fd, offset)
    }

    /// At least so many zeroed bytes of its own. A system call that writes on past their end fails.
    pub fn guarded(len: usize) -> io::Result<Mapping> {
        /// A multiple of every page size.
        const GUARD_BYTES: usize = 64 << 10;
        let (len, flags) = (len.next_multiple_of(GUARD_BYTES), libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
        let mapping = Mapping::map(len + GUARD_BYTES, libc::PROT_NONE, flags, -1, 0)?;
        // SAFETY: the pages are the new mapping's.
        match unsafe { libc::mprotect(mapping.start.cast(), len, libc::PROT_READ | libc::PROT_WRITE) } {
            0 => Ok(mapping),
            _ => Err(io::Error::last_os_error()),
        }
    }

    fn map(
        len: usize,
        access: libc::c_int,
        flags: libc::c_int,
        fd: RawFd,
        offset: usize,
    ) -> io::Result<Mapping> {
        // SAFETY: a new mapping at an address of the kernel's choice touches no existing memory.
        match unsafe { libc::mmap(std::ptr::null_mut(), len, access, flags, fd, offset as libc::off_t) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Mapping { start: start.cast(), len }),
        }
    }

    /// A word that the kernel, or another agent, may access meanwhile.
    #[inline]
    pub fn word(&self, offset: usize) -> &AtomicU64 {
        assert!(offset.is_multiple_of(8) && offset < self.len);
        // SAFETY: it is aligned, and lies within the mapping, which is made of whole pages.
        unsafe { AtomicU64::from_ptr(self.start.add(offset).cast()) }
    }

    /// # Safety
    /// They lie in a slot that the reader owns, and that is not released while they are in use.
    #[inline]
    pub unsafe fn bytes(&self, offset: u32, len: usize) -> &[u8] {
        debug_assert!(offset as usize + len <= self.len);
        // SAFETY: the kernel writes nothing to a slot that it has handed over.
        unsafe { std::slice::from_raw_parts(self.start.add(offset as usize), len) }
    }

    /// Starts loading up to three cache lines' worth of bytes, without a branch on how many.
    #[inline]
    pub fn prefetch(&self, offset: u32, len: usize) {
        for at in [0, len.min(CACHE_LINE_BYTES), len.min(2 * CACHE_LINE_BYTES), len.min(3 * CACHE_LINE_BYTES)]
        {
            prefetch(self.start.wrapping_add(offset as usize + at));
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the mapping made in `map`, and nothing borrows from it any more.
        unsafe { libc::munmap(self.start.cast(), self.len) };
    }
}
