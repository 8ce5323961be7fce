//! Notes that a program leaves for the reader, from any CPU.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use super::Map;
use crate::live::mapping::Mapping;

/// A `BPF_MAP_TYPE_RINGBUF` of pairs of words. The kernel's Documentation/bpf/ringbuf.rst has its layout.
pub struct RingBuffer {
    pub map: Map,
    /// The reader's position.
    read: Mapping,
    /// The writers' position, and from the next page on the records, mapped twice so that none wraps.
    written: Mapping,
    page_bytes: usize,
    bytes: usize,
}

impl RingBuffer {
    const HEADER_BYTES: usize = 8;
    pub const RECORD_BYTES: usize = RingBuffer::HEADER_BYTES + size_of::<[u64; 2]>();

    pub fn new(records: usize) -> io::Result<RingBuffer> {
        // SAFETY: the call takes no pointers.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let bytes = (records * RingBuffer::RECORD_BYTES).next_power_of_two().clamp(page_bytes, 1 << 30);
        let map = Map::ring_buffer(bytes)?;
        let read = Mapping::new(map.0.as_raw_fd(), 0, page_bytes, libc::PROT_READ | libc::PROT_WRITE)?;
        let written = Mapping::new(map.0.as_raw_fd(), page_bytes, page_bytes + 2 * bytes, libc::PROT_READ)?;
        Ok(RingBuffer { map, read, written, page_bytes, bytes })
    }

    /// Gives every record that has been written. Those behind one that a CPU is still writing will be given again.
    pub fn drain(&mut self, mut each: impl FnMut([u64; 2])) {
        const BUSY: u32 = 1 << 31;
        // SAFETY: each mapping begins with a position, which both sides access only atomically.
        let [read, written] =
            [&self.read, &self.written].map(|page| unsafe { AtomicUsize::from_ptr(page.start.cast()) });
        let (mut position, end) = (read.load(Ordering::Relaxed), written.load(Ordering::Acquire));
        let mut first_busy = None;
        while position != end {
            // SAFETY: the kernel has reserved this aligned record. It writes the words before it clears `BUSY`, and not
            // again until the reader's position has passed them.
            unsafe {
                let record = self.written.start.add(self.page_bytes + position % self.bytes);
                match AtomicU32::from_ptr(record.cast()).load(Ordering::Acquire) & BUSY {
                    0 => each(record.add(RingBuffer::HEADER_BYTES).cast::<[u64; 2]>().read()),
                    _ => _ = first_busy.get_or_insert(position),
                }
            }
            position = position.wrapping_add(RingBuffer::RECORD_BYTES);
        }
        read.store(first_busy.unwrap_or(end), Ordering::Release);
    }
}
