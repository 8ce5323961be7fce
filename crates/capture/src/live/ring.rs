//! One `TPACKET_V3` ring: blocks of frames, each owned in turn by the kernel and by the reader.

use std::collections::VecDeque;
use std::io;
use std::mem::offset_of;
use std::num::NonZeroU16;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use crosstap_packet::{CACHE_LINE_BYTES, prefetch};
use libc::{sockaddr_ll, tpacket_block_desc, tpacket_hdr_v1, tpacket3_hdr};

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

/// What offload has merged into a frame.
#[derive(Clone, Copy)]
pub(super) enum Merged {
    Nothing,
    /// TCP segments with this much payload each, the last aside.
    Segments(NonZeroU16),
    UdpDatagrams,
}

/// A frame that [`Ring::collect`] has found.
pub(super) struct Found<'a> {
    pub stamp_ns: u64,
    /// Where `data` begins in the ring's [`Mapping`].
    pub offset: u32,
    pub data: &'a [u8],
    pub wire_len: u32,
    pub merged: Merged,
    /// The protocol for which the kernel looks for a handler. `None` if the host has sent the frame.
    pub received_as: Option<u16>,
}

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
    /// They are those of a frame that [`Ring::collect`] has found, and its block is not released while they are in use.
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
            let mut offset =
                (block * BLOCK_BYTES) as u32 + self.block_field(block, FIRST_FRAME).load(Ordering::Relaxed);
            let (mut latest_ns, mut fetched) = (0, offset as usize);
            for _ in 0..frames {
                // Another CPU wrote the frames, and each header must be read to find the next.
                while fetched < offset as usize + PREFETCH_BYTES {
                    prefetch(self.memory.start.wrapping_add(fetched));
                    fetched += 64;
                }
                // SAFETY: the status says that the block is ours, and the kernel chained its frames.
                let header = unsafe { self.header(offset) };
                // SAFETY: likewise.
                latest_ns = latest_ns.max(found(unsafe { self.describe(offset) }));
                offset += header.tp_next_offset;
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

    /// # Safety
    /// `offset` is that of a frame in a block that the reader owns.
    #[inline]
    unsafe fn header(&self, offset: u32) -> &tpacket3_hdr {
        // SAFETY: the kernel aligns frames, and writes nothing to a block that it has handed over.
        unsafe { &*self.memory.start.add(offset as usize).cast() }
    }

    /// # Safety
    /// As for [`Ring::header`].
    #[inline]
    unsafe fn describe(&self, offset: u32) -> Found<'_> {
        // `struct virtio_net_hdr`, and its `gso_type` without the ECN bit.
        const OFFLOAD_HEADER_LEN: usize = 10;
        const TCP_V4: u8 = 1;
        const TCP_V6: u8 = 4;
        const UDP: u8 = 5;

        // SAFETY: the block is ours. The kernel puts the address after the header, and the offload
        // header, which a socket with link headers has asked for, just before the frame.
        let (header, address, offload) = unsafe {
            let (header, start) = (self.header(offset), self.memory.start.add(offset as usize));
            let address = start.add(size_of::<tpacket3_hdr>().next_multiple_of(libc::TPACKET_ALIGNMENT));
            let offload = self.socket.has_link_headers.then(|| {
                start
                    .add(usize::from(header.tp_mac) - OFFLOAD_HEADER_LEN)
                    .cast::<[u8; OFFLOAD_HEADER_LEN]>()
                    .read()
            });
            (header, &*address.cast::<sockaddr_ll>(), offload.unwrap_or_default())
        };
        let merged = match (offload[1] & 0x7f, NonZeroU16::new(u16::from_ne_bytes([offload[4], offload[5]])))
        {
            (TCP_V4 | TCP_V6, Some(len)) => Merged::Segments(len),
            (UDP, _) => Merged::UdpDatagrams,
            _ => Merged::Nothing,
        };
        let received_as =
            (address.sll_pkttype != libc::PACKET_OUTGOING).then_some(u16::from_be(address.sll_protocol));
        let stamp_ns = u64::from(header.tp_sec) * 1_000_000_000 + u64::from(header.tp_nsec);
        let offset = offset + u32::from(header.tp_mac);
        // SAFETY: the block is ours, and the header says where in it the kernel put the bytes.
        let data = unsafe { self.memory.bytes(offset, header.tp_snaplen as usize) };
        Found { stamp_ns, offset, data, wire_len: header.tp_len, merged, received_as }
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
