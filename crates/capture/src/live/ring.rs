//! One `TPACKET_V2` ring: slots of one frame, each owned in turn by the kernel and by the reader.
//!
//! Version 3 packs frames closer, but drops some while it has room: see journal/live-cores.md.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use super::mapping::Mapping;
use super::scan::{Finder, Found, FrameRing, Progress};
use super::slot::found_in;
use super::socket::Socket;

/// The largest page size, of which a block must be a multiple.
const BLOCK_BYTES: usize = 64 << 10;
/// The most that the kernel puts before a frame's bytes: the slot's header, an address and padding.
const SLOT_HEADER_BYTES: usize = 96;
const PREFETCH_SLOTS: usize = 16;

pub(super) struct Ring {
    pub socket: Socket,
    pub memory: Arc<Mapping>,
    slots: usize,
    slot_bytes: usize,
    block_slots: usize,
    /// The reader owns `held.len()` slots from this one on.
    oldest: usize,
    /// The time of each one's frame.
    held: VecDeque<u64>,
    progress: Progress,
}

fn slot_bytes(frame_bytes: u32) -> usize {
    (SLOT_HEADER_BYTES + frame_bytes as usize).next_multiple_of(libc::TPACKET_ALIGNMENT)
}

impl Ring {
    /// How many frames such a ring holds.
    pub fn slots(bytes: usize, frame_bytes: u32) -> usize {
        bytes / BLOCK_BYTES * (BLOCK_BYTES / slot_bytes(frame_bytes))
    }

    /// A ring of `bytes`, which keeps up to `frame_bytes` of each frame.
    pub fn new(socket: Socket, bytes: usize, frame_bytes: u32) -> io::Result<Ring> {
        let (slots, slot_bytes) = (Ring::slots(bytes, frame_bytes), slot_bytes(frame_bytes));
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
            tp_frame_nr: slots as u32,
        };
        socket.set(libc::SOL_PACKET, libc::PACKET_RX_RING, &request)?;
        let memory = Mapping::new(socket.fd(), 0, blocks * BLOCK_BYTES, libc::PROT_READ | libc::PROT_WRITE)?;
        Ok(Ring {
            socket,
            memory: Arc::new(memory),
            slots,
            slot_bytes,
            block_slots,
            oldest: 0,
            held: VecDeque::new(),
            progress: Progress::default(),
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

    /// As [`FrameRing::collect`]. `found` gets each frame, and returns the time that it gives it.
    pub fn collect_each(
        &mut self,
        now_ns: u64,
        most_frames: usize,
        mut found: impl FnMut(Found) -> u64,
    ) -> u64 {
        let held_before = self.held.len();
        self.progress.has_backlog = false;
        while self.is_written(self.held.len()) {
            if self.held.len() - held_before == most_frames {
                self.progress.has_backlog = true;
                break;
            }
            // Another CPU wrote the slots.
            let ahead = self.offset(self.held.len() + PREFETCH_SLOTS);
            self.memory.prefetch(ahead as u32, SLOT_HEADER_BYTES);
            let offset = self.offset(self.held.len()) as u32;
            // SAFETY: the status says that the slot is ours.
            let slot = unsafe { self.memory.bytes(offset, self.slot_bytes) };
            let time_ns = found(found_in(slot, offset));
            self.held.push_back(time_ns);
            self.progress.covered_ns = self.progress.covered_ns.max(time_ns);
        }
        // A CPU that is held up within a slot keeps the frames behind it waiting.
        if !self.progress.has_backlog && !self.is_written(self.held.len() + 1) {
            self.progress.covered_ns = now_ns;
        }
        self.progress.covered_ns.min(now_ns)
    }
}

impl FrameRing for Ring {
    fn progress(&self) -> Progress {
        self.progress
    }

    fn collect(&mut self, now_ns: u64, most_frames: usize, finder: &mut Finder) -> u64 {
        self.collect_each(
            now_ns,
            most_frames,
            #[inline(always)]
            |found| finder.take(found),
        )
    }

    fn release_before(&mut self, time_ns: u64) {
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
