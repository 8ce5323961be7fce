//! One `TPACKET_V3` ring: blocks of frames, each owned in turn by the kernel and by the reader.

use std::collections::VecDeque;
use std::io;
use std::mem::offset_of;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use crosstap_packet::{CACHE_LINE_BYTES, prefetch};
use libc::{tpacket_block_desc, tpacket_hdr_v1};

use super::slot::{Found, after_slot};
use super::socket::Socket;

/// The largest page size, of which a block must be a multiple.
const BLOCK_BYTES: usize = 64 << 10;
/// The kernel hands over a block that is not full after about this long. So a ring lasts for no longer than this
/// times its blocks, however light the traffic.
const RETIRE_MS: u32 = 30;

const PREFETCH_BYTES: usize = 2048;

const BLOCK_HEADER: usize = offset_of!(tpacket_block_desc, hdr);
const STATUS: usize = BLOCK_HEADER + offset_of!(tpacket_hdr_v1, block_status);
const FRAME_COUNT: usize = BLOCK_HEADER + offset_of!(tpacket_hdr_v1, num_pkts);
const FIRST_FRAME: usize = BLOCK_HEADER + offset_of!(tpacket_hdr_v1, offset_to_first_pkt);

pub(super) struct Ring {
    pub socket: Socket,
    pub memory: Arc<Mapping>,
    blocks: usize,
    /// The reader owns `held.len()` blocks from this one on.
    oldest_block: usize,
    /// The latest frame time in each.
    held: VecDeque<u64>,
    /// Every frame that entered the ring before this time has been collected.
    pub covered_ns: u64,
    /// Whether [`Ring::collect`] has left finished blocks.
    pub has_backlog: bool,
}

/// A ring's memory.
pub(super) struct Mapping {
    start: *mut u8,
    len: usize,
}

// SAFETY: the mapping belongs to no thread.
unsafe impl Send for Mapping {}
// SAFETY: this side writes to it only atomically.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// # Safety
    /// They lie after the header of a block that the reader owns, and that is not released while they are in use.
    #[inline]
    pub unsafe fn bytes(&self, offset: u32, len: usize) -> &[u8] {
        // SAFETY: the kernel writes nothing to a block that it has handed over.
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
        // SAFETY: this is the mapping made in `Ring::new`, and nothing borrows from it any more.
        unsafe { libc::munmap(self.start.cast(), self.len) };
    }
}

impl Ring {
    pub fn new(socket: Socket, bytes: usize) -> io::Result<Ring> {
        let blocks = bytes / BLOCK_BYTES;
        socket.set(
            libc::SOL_PACKET,
            libc::PACKET_VERSION,
            &(libc::tpacket_versions::TPACKET_V3 as libc::c_int),
        )?;
        // The kernel then stamps a frame once, on arrival. Otherwise each capture of it would read the clock anew.
        socket.set(libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)?;
        let request = libc::tpacket_req3 {
            tp_block_size: BLOCK_BYTES as u32,
            tp_block_nr: blocks as u32,
            // Version 3 packs frames of any size, and only checks that these two fit the blocks.
            tp_frame_size: BLOCK_BYTES as u32,
            tp_frame_nr: blocks as u32,
            tp_retire_blk_tov: RETIRE_MS,
            tp_sizeof_priv: 0,
            tp_feature_req_word: 0,
        };
        socket.set(libc::SOL_PACKET, libc::PACKET_RX_RING, &request)?;
        let (len, access) = (blocks * BLOCK_BYTES, libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: a new mapping at an address of the kernel's choice touches no existing memory.
        let memory =
            unsafe { libc::mmap(std::ptr::null_mut(), len, access, libc::MAP_SHARED, socket.fd(), 0) };
        if memory == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        Ok(Ring {
            socket,
            memory: Arc::new(Mapping { start: memory.cast(), len }),
            blocks,
            oldest_block: 0,
            held: VecDeque::new(),
            covered_ns: 0,
            has_backlog: false,
        })
    }

    fn block_field(&self, block: usize, field: usize) -> &AtomicU32 {
        assert!(block < self.blocks);
        // SAFETY: the field is an aligned word inside the mapping, which this side only accesses atomically.
        unsafe { AtomicU32::from_ptr(self.memory.start.add(block * BLOCK_BYTES + field).cast()) }
    }

    /// Takes over the blocks that the kernel has finished. `found` gets each frame,
    /// and returns the time that it gives the frame. It takes no more than `most_blocks`.
    ///
    /// Returns a time, at most `now_ns`, before which no further frame entered the ring. That comes
    /// from the unfinished block itself, so a late retire timer can delay it but not make it wrong.
    pub fn collect(&mut self, now_ns: u64, most_blocks: usize, mut found: impl FnMut(Found) -> u64) -> u64 {
        let held_before = self.held.len();
        self.has_backlog = false;
        while self.held.len() < self.blocks {
            let block = (self.oldest_block + self.held.len()) % self.blocks;
            let status = self.block_field(block, STATUS).load(Ordering::Acquire);
            let frames = self.block_field(block, FRAME_COUNT).load(Ordering::Relaxed);
            if status & libc::TP_STATUS_USER == 0 {
                if frames > 0 {
                    return self.covered_ns.min(now_ns);
                }
                break;
            }
            if self.held.len() - held_before == most_blocks {
                self.has_backlog = true;
                return self.covered_ns.min(now_ns);
            }
            let start = block * BLOCK_BYTES;
            let first = self.block_field(block, FIRST_FRAME).load(Ordering::Relaxed) as usize;
            assert!((size_of::<tpacket_block_desc>()..BLOCK_BYTES).contains(&first));
            // SAFETY: the status says that the block is ours, and these are its bytes after the header.
            let mut rest = unsafe { self.memory.bytes((start + first) as u32, BLOCK_BYTES - first) };
            let (mut latest_ns, mut fetched) = (0, start + first);
            for _ in 0..frames {
                let offset = start + BLOCK_BYTES - rest.len();
                // Another CPU wrote the frames, and each header must be read to find the next.
                while fetched < offset + PREFETCH_BYTES {
                    prefetch(self.memory.start.wrapping_add(fetched));
                    fetched += 64;
                }
                if let Some(frame) = Found::in_slot(rest, offset as u32, self.socket.has_link_headers) {
                    latest_ns = latest_ns.max(found(frame));
                }
                rest = after_slot(rest);
            }
            self.held.push_back(latest_ns);
            self.covered_ns = self.covered_ns.max(latest_ns);
        }
        // The unfinished block is empty, or there is none and the kernel counts what it drops.
        self.covered_ns = now_ns;
        now_ns
    }

    /// Gives back the oldest blocks, as far as all their frames are from before `time_ns`.
    pub fn release_before(&mut self, time_ns: u64) {
        let held = self.held.len();
        while self.held.pop_front_if(|latest_ns| *latest_ns < time_ns).is_some() {
            // The kernel resets the count only when it gets to the block, and `collect` may look before.
            self.block_field(self.oldest_block, FRAME_COUNT).store(0, Ordering::Relaxed);
            self.block_field(self.oldest_block, STATUS).store(libc::TP_STATUS_KERNEL, Ordering::Release);
            self.oldest_block = (self.oldest_block + 1) % self.blocks;
        }
        if self.held.len() < held {
            self.socket.announce_room();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InterfaceOptions;

    #[test]
    fn the_default_rings_hold_light_traffic_for_longer_than_the_default_max_lag() {
        let InterfaceOptions { rings, buffer_bytes } = InterfaceOptions::default();
        let lasts_us = (buffer_bytes / rings / BLOCK_BYTES) as u64 * u64::from(RETIRE_MS) * 1000;
        assert!(lasts_us > crosstap_timing::DEFAULT_MAX_LAG.as_micros(), "{lasts_us} us");
    }
}
