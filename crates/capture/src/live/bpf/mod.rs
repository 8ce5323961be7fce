//! The little of bpf(2) that the capture needs, and an assembler for its programs.

mod map;
mod program;
mod ring_buffer;

use std::cell::Cell;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use libc::c_int;

pub use self::map::Map;
pub use self::program::{
    ARGUMENTS, BPF_DW, BPF_JLE, BPF_JLT, BPF_JNE, BPF_JSGT, FRAME, Label, Operand, PKT_TYPE, Program, RESULT,
    Register, STACK, helper,
};
pub use self::ring_buffer::RingBuffer;

/// Puts an XDP program into an interface's driver, until the last copy of the returned descriptor is closed.
pub fn attach_xdp(program: &OwnedFd, index: c_int) -> io::Result<OwnedFd> {
    const BPF_LINK_CREATE: c_int = 28;
    const BPF_XDP: u32 = 37;
    const IN_DRIVER: u32 = 1 << 2;
    // SAFETY: the request has no pointers.
    unsafe { create(BPF_LINK_CREATE, &[program.as_raw_fd() as u32, index as u32, BPF_XDP, IN_DRIVER]) }
}

/// The number by which the kernel knows a program.
pub fn program_id(program: &OwnedFd) -> io::Result<u32> {
    const BPF_OBJ_GET_INFO_BY_FD: c_int = 15;
    #[repr(C)]
    struct Request(c_int, Cell<u32>, u64);
    // A `struct bpf_prog_info` begins with the type and the number.
    let mut info = [0u32; 2];
    let request =
        Request(program.as_raw_fd(), Cell::new(size_of_val(&info) as u32), info.as_mut_ptr() as u64);
    // SAFETY: the kernel writes at most that many bytes to `info`, and their number to the cell.
    unsafe { call(BPF_OBJ_GET_INFO_BY_FD, &request) }.map(|_| info[1])
}

/// # Safety
/// `request` is the start of this command's `union bpf_attr`, and its pointers are valid.
unsafe fn call<T>(command: c_int, request: &T) -> io::Result<c_int> {
    // SAFETY: the kernel reads only so many bytes.
    match unsafe { libc::syscall(libc::SYS_bpf, command, std::ptr::from_ref(request), size_of::<T>()) } {
        ..0 => Err(io::Error::last_os_error()),
        result => Ok(result as c_int),
    }
}

/// # Safety
/// As for [`call`], and the command returns a descriptor.
unsafe fn create<T>(command: c_int, request: &T) -> io::Result<OwnedFd> {
    // SAFETY: the descriptor has no other owner.
    unsafe { call(command, request).map(|fd| OwnedFd::from_raw_fd(fd)) }
}
