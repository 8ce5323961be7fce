//! One `TPACKET_V2` ring: slots of one frame, each owned in turn by the kernel and by the reader.
//!
//! Version 3 packs frames closer, but drops some while it has room: see journal/live-cores.md.

use std::collections::VecDeque;
use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use crosstap_packet::{CACHE_LINE_BYTES, prefetch};

use super::slot::Found;
use super::socket::Socket;

/// The largest page size, of which a block must be a multiple.
const BLOCK_BYTES: usize = 64 << 10;
/// The most that the kernel puts before a frame's bytes: the slot's header, an address and padding.
const SLOT_HEADER_BYTES: usize = 96;
const PREFETCH_SLOTS: usize = 16;

pub(super) struct Ring {
    pub socket: Socket,
    pub memory: Arc<Mapping>,
    pub slots: usize,
    slot_bytes: usize,
    block_slots: usize,
    /// The reader owns `held.len()` slots from this one on.
    oldest: usize,
    /// The time of each one's frame.
    held: VecDeque<u64>,
    /// Every frame that entered the ring before this time has been collected.
    pub covered_ns: u64,
    /// Whether [`Ring::collect`] has left frames.
    pub has_backlog: bool,
}

/// Memory that is shared with the kernel.
pub(super) struct Mapping {
    pub start: *mut u8,
    len: usize,
}

// SAFETY: the mapping belongs to no thread.
unsafe impl Send for Mapping {}
// SAFETY: this side writes to it only atomically.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn new(fd: RawFd, offset: usize, len: usize, access: libc::c_int) -> io::Result<Mapping> {
        // SAFETY: a new mapping at an address of the kernel's choice touches no existing memory.
        match unsafe {
            libc::mmap(std::ptr::null_mut(), len, access, libc::MAP_SHARED, fd, offset as libc::off_t)
        } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Mapping { start: start.cast(), len }),
        }
    }

    /// # Safety
    /// They lie in a slot that the reader owns, and that is not released while they are in use.
    #[inline]
    pub unsafe fn bytes(&self, offset: u32, len: usize) -> &[u8] {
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
        // SAFETY: this is the mapping made in `new`, and nothing borrows from it any more.
        unsafe { libc::munmap(self.start.cast(), self.len) };
    }
}

impl Ring {
    /// A ring of `bytes`, which keeps up to `frame_bytes` of each frame.
    pub fn new(socket: Socket, bytes: usize, frame_bytes: u32) -> io::Result<Ring> {
        let slot_bytes = (SLOT_HEADER_BYTES + frame_bytes as usize).next_multiple_of(libc::TPACKET_ALIGNMENT);
        let (blocks, block_slots) = (bytes / BLOCK_BYTES, BLOCK_BYTES / slot_bytes);
        socket.set(
            libc::SOL_PACKET,
            libc::PACKET_VERSION,
            &(libc::tpacket_versions::TPACKET_V2 as libc::c_int),
        )?;
        // The kernel then stamps a frame once, on arrival. Otherwise each capture of it would read the clock anew.
        socket.set(libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)?;
        let request = libc::tpacket_req {
            tp_block_size: BLOCK_BYTES as u32,
            tp_block_nr: blocks as u32,
            tp_frame_size: slot_bytes as u32,
            tp_frame_nr: (blocks * block_slots) as u32,
        };
        socket.set(libc::SOL_PACKET, libc::PACKET_RX_RING, &request)?;
        let memory = Mapping::new(socket.fd(), 0, blocks * BLOCK_BYTES, libc::PROT_READ | libc::PROT_WRITE)?;
        Ok(Ring {
            socket,
            memory: Arc::new(memory),
            slots: blocks * block_slots,
            slot_bytes,
            block_slots,
            oldest: 0,
            held: VecDeque::new(),
            covered_ns: 0,
            has_backlog: false,
        })
    }

    /// Where the slot begins that is so many after the oldest.
    fn offset(&self, later: usize) -> usize {
        let slot = (self.oldest + later) % self.slots;
        slot / self.block_slots * BLOCK_BYTES + slot % self.block_slots * self.slot_bytes
    }

    fn status(&self, later: usize) -> &AtomicU32 {
        // SAFETY: a slot begins with this aligned word, which this side writes only atomically.
        unsafe { AtomicU32::from_ptr(self.memory.start.add(self.offset(later)).cast()) }
    }

    fn is_written(&self, later: usize) -> bool {
        later < self.slots && self.status(later).load(Ordering::Acquire) & libc::TP_STATUS_USER != 0
    }

    /// Takes over up to `most_frames` of the slots that the kernel has written. `found` gets each frame, and returns
    /// the time that it gives the frame.
    ///
    /// Returns a time, at most `now_ns`, before which no further frame entered the ring.
    pub fn collect(&mut self, now_ns: u64, most_frames: usize, mut found: impl FnMut(Found) -> u64) -> u64 {
        let held_before = self.held.len();
        self.has_backlog = false;
        while self.is_written(self.held.len()) {
            if self.held.len() - held_before == most_frames {
                self.has_backlog = true;
                break;
            }
            // Another CPU wrote the slots.
            let ahead = self.offset(self.held.len() + PREFETCH_SLOTS);
            self.memory.prefetch(ahead as u32, SLOT_HEADER_BYTES);
            let offset = self.offset(self.held.len()) as u32;
            // SAFETY: the status says that the slot is ours.
            let slot = unsafe { self.memory.bytes(offset, self.slot_bytes) };
            let time_ns = found(Found::in_slot(slot, offset));
            self.held.push_back(time_ns);
            self.covered_ns = self.covered_ns.max(time_ns);
        }
        // A CPU that is held up within a slot keeps the frames behind it waiting.
        if !self.has_backlog && !self.is_written(self.held.len() + 1) {
            self.covered_ns = now_ns;
        }
        self.covered_ns.min(now_ns)
    }

    /// Gives back the oldest slots, as far as their frames are from before `time_ns`.
    pub fn release_before(&mut self, time_ns: u64) {
        let held = self.held.len();
        while self.held.pop_front_if(|held_ns| *held_ns < time_ns).is_some() {
            self.status(0).store(libc::TP_STATUS_KERNEL, Ordering::Release);
            self.oldest = (self.oldest + 1) % self.slots;
        }
        if self.held.len() < held {
            self.socket.announce_room();
        }
    }
}
