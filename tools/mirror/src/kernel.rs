//! The system calls: a namespace, XDP programs that give one verdict, and an `AF_XDP` socket that sends.

#![allow(unsafe_code, reason = "bpf(2), and the rings that a socket shares with the kernel")]

use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::ptr;
use std::sync::atomic::{AtomicU32, Ordering};

use libc::{c_int, c_long, socklen_t};

/// The most frames that are sent at a time.
pub const BURST: usize = 64;
/// The room for each, which is the least that the kernel allows.
const CHUNK_BYTES: usize = 2048;
const RING_ENTRIES: usize = 4 * BURST;

fn check<T: Into<c_long> + Copy>(result: T) -> io::Result<T> {
    if result.into() < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

pub fn unshare_network() -> io::Result<()> {
    // SAFETY: the call takes no pointers.
    check(unsafe { libc::unshare(libc::CLONE_NEWNET) }).map(drop)
}

fn interface_index(name: &str) -> io::Result<u32> {
    let name = CString::new(name)?;
    // SAFETY: `name` is a C string that outlives the call.
    Some(unsafe { libc::if_nametoindex(name.as_ptr()) })
        .filter(|&index| index != 0)
        .ok_or_else(io::Error::last_os_error)
}

/// From `enum xdp_action`.
#[derive(Clone, Copy)]
pub enum Verdict {
    Drop = 1,
    Pass = 2,
}

/// Has the interface's driver give this verdict on every frame, until the result is dropped.
/// It fails with `EBUSY` if the interface has a program.
pub fn attach(interface: &str, verdict: Verdict) -> io::Result<OwnedFd> {
    // From `linux/bpf.h` and `linux/if_link.h`.
    const PROG_LOAD: c_int = 5;
    const LINK_CREATE: c_int = 28;
    const PROG_TYPE_XDP: u32 = 6;
    const ATTACH_XDP: u32 = 37;
    const DRIVER_MODE: u32 = 1 << 2;
    #[repr(C)]
    struct Instruction(u8, u8, i16, i32);
    /// The program's type and length, then the addresses of its instructions and of its licence.
    #[repr(C)]
    struct Load([u32; 2], [u64; 2]);
    fn bpf<T>(command: c_int, attributes: &T) -> io::Result<OwnedFd> {
        // SAFETY: both commands only read the attributes and what those point to, and return a new descriptor.
        unsafe {
            let fd = check(libc::syscall(libc::SYS_bpf, command, ptr::from_ref(attributes), size_of::<T>()))?;
            Ok(OwnedFd::from_raw_fd(fd as c_int))
        }
    }
    let returns_verdict = [Instruction(0xb7, 0, 0, verdict as i32), Instruction(0x95, 0, 0, 0)];
    let addresses = [returns_verdict.as_ptr() as u64, c"MIT OR Apache-2.0".as_ptr() as u64];
    let program = bpf(PROG_LOAD, &Load([PROG_TYPE_XDP, 2], addresses))?;
    bpf(LINK_CREATE, &[program.as_raw_fd() as u32, interface_index(interface)?, ATTACH_XDP, DRIVER_MODE])
}

/// Memory that the kernel shares.
struct Mapping {
    start: *mut u8,
    len: usize,
}

// SAFETY: a mapping belongs to no thread.
unsafe impl Send for Mapping {}

impl Mapping {
    fn new(len: usize, flags: c_int, fd: c_int, offset: u64) -> io::Result<Mapping> {
        let (access, flags) = (libc::PROT_READ | libc::PROT_WRITE, flags | libc::MAP_POPULATE);
        // SAFETY: the kernel chooses an address that is not in use.
        match unsafe { libc::mmap(ptr::null_mut(), len, access, flags, fd, offset as libc::off_t) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(Mapping { start: start.cast(), len }),
        }
    }

    fn at<T>(&self, offset: usize) -> *mut T {
        assert!(offset + size_of::<T>() <= self.len && offset.is_multiple_of(align_of::<T>()));
        self.start.wrapping_add(offset).cast()
    }

    fn counter(&self, offset: u64) -> &AtomicU32 {
        // SAFETY: the place is aligned and mapped while `self` lives, and the kernel reads and writes it atomically.
        unsafe { AtomicU32::from_ptr(self.at(offset as usize)) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing that points into the mapping outlives it.
        unsafe { libc::munmap(self.start.cast(), self.len) };
    }
}

/// An `AF_XDP` socket in copy mode, which sends on one queue of an interface.
pub struct QueueSocket {
    fd: OwnedFd,
    chunks: Mapping,
    frames: Mapping,
    completions: Mapping,
    offsets: libc::xdp_mmap_offsets,
    /// How many frames wait to be sent.
    staged: usize,
}

impl QueueSocket {
    pub fn open(interface: &str, queue: usize) -> io::Result<QueueSocket> {
        // SAFETY: the call takes no pointers, and the descriptor that it returns has no other owner.
        let fd = unsafe {
            OwnedFd::from_raw_fd(check(libc::socket(libc::AF_XDP, libc::SOCK_RAW | libc::SOCK_CLOEXEC, 0))?)
        };
        fn set<T>(fd: c_int, option: c_int, value: &T) -> io::Result<c_int> {
            let (value, len) = (ptr::from_ref(value).cast(), size_of::<T>() as socklen_t);
            // SAFETY: the kernel reads at most `len` bytes of `value`.
            check(unsafe { libc::setsockopt(fd, libc::SOL_XDP, option, value, len) })
        }
        let raw = fd.as_raw_fd();
        let chunks = Mapping::new(BURST * CHUNK_BYTES, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0)?;
        // SAFETY: both structures hold only numbers.
        let (mut area, mut offsets): (libc::xdp_umem_reg, libc::xdp_mmap_offsets) =
            unsafe { std::mem::zeroed() };
        (area.addr, area.len, area.chunk_size) = (chunks.start as u64, chunks.len as u64, CHUNK_BYTES as u32);
        set(raw, libc::XDP_UMEM_REG, &area)?;
        for ring in [libc::XDP_UMEM_FILL_RING, libc::XDP_UMEM_COMPLETION_RING, libc::XDP_TX_RING] {
            set(raw, ring, &(RING_ENTRIES as u32))?;
        }
        let (into, mut len) = ((&raw mut offsets).cast(), size_of_val(&offsets) as socklen_t);
        // SAFETY: the kernel writes at most `len` bytes to `offsets`.
        check(unsafe { libc::getsockopt(raw, libc::SOL_XDP, libc::XDP_MMAP_OFFSETS, into, &mut len) })?;
        let ring = |entries: u64, entry_bytes: usize, offset: u64| {
            Mapping::new(entries as usize + RING_ENTRIES * entry_bytes, libc::MAP_SHARED, raw, offset)
        };
        let frames = ring(offsets.tx.desc, size_of::<libc::xdp_desc>(), libc::XDP_PGOFF_TX_RING as u64)?;
        let completions = ring(offsets.cr.desc, size_of::<u64>(), libc::XDP_UMEM_PGOFF_COMPLETION_RING)?;
        let address = libc::sockaddr_xdp {
            sxdp_family: libc::AF_XDP as u16,
            sxdp_flags: libc::XDP_COPY,
            sxdp_ifindex: interface_index(interface)?,
            sxdp_queue_id: queue as u32,
            sxdp_shared_umem_fd: 0,
        };
        // SAFETY: the kernel reads only the address's own bytes.
        check(unsafe { libc::bind(raw, (&raw const address).cast(), size_of_val(&address) as socklen_t) })?;
        Ok(QueueSocket { fd, chunks, frames, completions, offsets, staged: 0 })
    }

    /// Adds a frame to the next burst. Its bytes after `headers` are arbitrary.
    pub fn stage(&mut self, headers: &[u8], wire_len: usize) {
        assert!(headers.len() <= wire_len && wire_len <= CHUNK_BYTES);
        let (ring, chunk) = (&self.offsets.tx, self.staged * CHUNK_BYTES);
        let entry = (self.frames.counter(ring.producer).load(Ordering::Relaxed) as usize + self.staged)
            % RING_ENTRIES;
        let entry =
            self.frames.at::<libc::xdp_desc>(ring.desc as usize + entry * size_of::<libc::xdp_desc>());
        // SAFETY: both places are mapped, and the kernel is done with them, since `send` waits for that.
        unsafe {
            self.chunks
                .at::<[u8; CHUNK_BYTES]>(chunk)
                .cast::<u8>()
                .copy_from(headers.as_ptr(), headers.len());
            entry.write(libc::xdp_desc { addr: chunk as u64, len: wire_len as u32, options: 0 });
        }
        self.staged += 1;
    }

    /// Sends the staged frames. A veth's peer has received them when this returns.
    pub fn send(&mut self) -> io::Result<()> {
        let (ring, done, count) =
            (&self.offsets.tx, &self.offsets.cr, std::mem::take(&mut self.staged) as u32);
        let end = self.frames.counter(ring.producer).fetch_add(count, Ordering::Release).wrapping_add(count);
        while self.frames.counter(ring.consumer).load(Ordering::Acquire) != end {
            // SAFETY: the call is given no memory.
            let sent = unsafe { libc::send(self.fd.as_raw_fd(), ptr::null(), 0, libc::MSG_DONTWAIT) };
            // One call sends at most 32 frames, and then asks for another.
            if let Err(error) = check(sent as c_long)
                && error.kind() != io::ErrorKind::WouldBlock
            {
                return Err(error);
            }
            let completed = self.completions.counter(done.producer).load(Ordering::Acquire);
            self.completions.counter(done.consumer).store(completed, Ordering::Release);
        }
        Ok(())
    }
}
