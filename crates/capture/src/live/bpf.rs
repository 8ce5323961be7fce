//! The little of bpf(2) that a socket filter with a ring buffer needs, and its instructions (RFC 9669).

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use libc::{BPF_ABS, BPF_IMM, BPF_JMP, BPF_K, BPF_LD, BPF_LDX, BPF_MEM, BPF_STX, BPF_W, BPF_X, c_int};

use super::ring::Mapping;

const BPF_ALU64: u32 = 0x07;
const BPF_DW: u32 = 0x18;
pub(super) const BPF_MOV: u32 = 0xb0;
pub(super) const BPF_JNE: u32 = 0x50;
pub(super) const BPF_JLE: u32 = 0xb0;

#[derive(Clone, Copy)]
pub(super) struct Register(pub u8);

/// What a helper returns, and what the program does.
pub(super) const RESULT: Register = Register(0);
pub(super) const ARGUMENTS: [Register; 4] = [Register(1), Register(2), Register(3), Register(4)];
/// The kernel wants the frame here for [`Program::load_from_frame`].
pub(super) const FRAME: Register = Register(6);
pub(super) const STACK: Register = Register(10);

/// An instruction's second operand.
pub(super) enum Operand {
    Number(i32),
    In(Register),
}

/// A `struct bpf_insn`.
#[repr(C)]
struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    number: i32,
}

#[derive(Default)]
pub(super) struct Program(Vec<Instruction>);

impl Program {
    fn add(&mut self, code: u32, to: Register, operand: Operand, offset: i16) -> &mut Program {
        let (from, number) = match operand {
            Operand::Number(number) => (0, number),
            Operand::In(from) => (from.0, 0),
        };
        let registers = if cfg!(target_endian = "little") { from << 4 | to.0 } else { to.0 << 4 | from };
        self.0.push(Instruction { code: code as u8, registers, offset, number });
        self
    }

    /// Does one of the `BPF_` operations on all 64 bits.
    pub fn compute(&mut self, operation: u32, to: Register, operand: Operand) -> &mut Program {
        let source = if matches!(operand, Operand::In(_)) { BPF_X } else { BPF_K };
        self.add(BPF_ALU64 | operation | source, to, operand, 0)
    }

    pub fn set(&mut self, to: Register, operand: Operand) -> &mut Program {
        self.compute(BPF_MOV, to, operand)
    }

    pub fn set_wide(&mut self, to: Register, number: u64) -> &mut Program {
        self.add(BPF_LD | BPF_DW | BPF_IMM, to, Operand::Number(number as i32), 0);
        self.add(0, RESULT, Operand::Number((number >> 32) as i32), 0)
    }

    pub fn set_map(&mut self, to: Register, map: &RingBuffer) -> &mut Program {
        const PSEUDO_MAP_FD: Register = Register(1);
        self.add(BPF_LD | BPF_DW | BPF_IMM, to, Operand::In(PSEUDO_MAP_FD), 0);
        self.0.last_mut().expect("just added").number = map.fd.as_raw_fd();
        self.add(0, RESULT, Operand::Number(0), 0)
    }

    /// Reads a field of the frame's `struct __sk_buff`.
    pub fn load_field(&mut self, to: Register, offset: i16) -> &mut Program {
        self.add(BPF_LDX | BPF_W | BPF_MEM, to, Operand::In(FRAME), offset)
    }

    /// Reads some of the frame's bytes into [`RESULT`].
    pub fn load_from_frame(&mut self, width: u32, offset: i32) -> &mut Program {
        self.add(BPF_LD | width | BPF_ABS, RESULT, Operand::Number(offset), 0)
    }

    pub fn load_from_stack(&mut self, to: Register, offset: i16) -> &mut Program {
        self.add(BPF_LDX | BPF_DW | BPF_MEM, to, Operand::In(STACK), offset)
    }

    pub fn store_on_stack(&mut self, offset: i16, from: Register) -> &mut Program {
        self.add(BPF_STX | BPF_DW | BPF_MEM, STACK, Operand::In(from), offset)
    }

    /// Adds what `body` does, to be skipped if a register passes one of the `BPF_J` tests.
    pub fn unless(
        &mut self,
        (register, test, operand): (Register, u32, Operand),
        body: impl FnOnce(&mut Program) -> &mut Program,
    ) -> &mut Program {
        let (at, source) = (self.0.len(), if matches!(operand, Operand::In(_)) { BPF_X } else { BPF_K });
        body(self.add(BPF_JMP | test | source, register, operand, 0));
        self.0[at].offset = (self.0.len() - at - 1) as i16;
        self
    }

    pub fn call(&mut self, helper: i32) -> &mut Program {
        const BPF_CALL: u32 = 0x80;
        self.add(BPF_JMP | BPF_CALL, RESULT, Operand::Number(helper), 0)
    }

    pub fn exit(&mut self, result: Operand) -> &mut Program {
        const BPF_EXIT: u32 = 0x90;
        self.set(RESULT, result).add(BPF_JMP | BPF_EXIT, RESULT, Operand::Number(0), 0)
    }

    pub fn load_as_socket_filter(&self) -> io::Result<OwnedFd> {
        const BPF_PROG_LOAD: c_int = 5;
        const SOCKET_FILTER: u32 = 1;
        #[repr(C)]
        struct Request(u32, u32, u64, u64);
        let (instructions, licence) = (self.0.as_ptr() as u64, c"MIT OR Apache-2.0".as_ptr() as u64);
        // SAFETY: the instructions and the licence outlive the call.
        unsafe { create(BPF_PROG_LOAD, &Request(SOCKET_FILTER, self.0.len() as u32, instructions, licence)) }
    }
}

/// # Safety
/// `request` is the start of the `union bpf_attr` of a command that returns a descriptor, and its pointers are valid.
unsafe fn create<T>(command: c_int, request: &T) -> io::Result<OwnedFd> {
    // SAFETY: the kernel reads only so many bytes, and the descriptor that it returns has no other owner.
    unsafe {
        match libc::syscall(libc::SYS_bpf, command, std::ptr::from_ref(request), size_of::<T>()) {
            ..0 => Err(io::Error::last_os_error()),
            fd => Ok(OwnedFd::from_raw_fd(fd as c_int)),
        }
    }
}

/// A `BPF_MAP_TYPE_RINGBUF` of pairs of words. The kernel's Documentation/bpf/ringbuf.rst has its layout.
pub(super) struct RingBuffer {
    fd: OwnedFd,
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
        const BPF_MAP_CREATE: c_int = 0;
        const RINGBUF: u32 = 27;
        // SAFETY: the call takes no pointers.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let bytes = (records * RingBuffer::RECORD_BYTES).next_power_of_two().clamp(page_bytes, 1 << 30);
        // SAFETY: the request has no pointers.
        let fd = unsafe { create(BPF_MAP_CREATE, &[RINGBUF, 0, 0, bytes as u32]) }?;
        let read = Mapping::new(fd.as_raw_fd(), 0, page_bytes, libc::PROT_READ | libc::PROT_WRITE)?;
        let written = Mapping::new(fd.as_raw_fd(), page_bytes, page_bytes + 2 * bytes, libc::PROT_READ)?;
        Ok(RingBuffer { fd, read, written, page_bytes, bytes })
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
