//! The maps through which programs and their readers share data.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use libc::c_int;

use super::{call, create};
use crate::live::mapping::Mapping;

const BPF_MAP_UPDATE_ELEM: c_int = 2;
const BPF_MAP_DELETE_ELEM: c_int = 3;

pub struct Map(pub OwnedFd);

impl Map {
    fn new(kind: u32, key_bytes: u32, value_bytes: usize, entries: usize, flags: u32) -> io::Result<Map> {
        const BPF_MAP_CREATE: c_int = 0;
        // SAFETY: the request has no pointers.
        unsafe { create(BPF_MAP_CREATE, &[kind, key_bytes, value_bytes as u32, entries as u32, flags]) }
            .map(Map)
    }

    /// Zeroed values, one after another, which can be [mapped](Self::mapped). Without `CAP_PERFMON` the kernel rounds
    /// their number up to a power of two.
    pub fn array(value_bytes: usize, values: usize) -> io::Result<Map> {
        const ARRAY: u32 = 2;
        const MMAPABLE: u32 = 1 << 10;
        Map::new(ARRAY, 4, value_bytes, values, MMAPABLE)
    }

    /// Places for programs that another can jump to.
    pub fn programs(places: usize) -> io::Result<Map> {
        const PROG_ARRAY: u32 = 3;
        Map::new(PROG_ARRAY, 4, 4, places, 0)
    }

    /// Of 32-bit numbers.
    pub fn stack(most: usize) -> io::Result<Map> {
        const STACK: u32 = 23;
        Map::new(STACK, 0, 4, most, 0)
    }

    pub(super) fn ring_buffer(bytes: usize) -> io::Result<Map> {
        const RINGBUF: u32 = 27;
        Map::new(RINGBUF, 0, 0, bytes, 0)
    }

    pub fn mapped(&self, bytes: usize) -> io::Result<Mapping> {
        Mapping::new(self.0.as_raw_fd(), 0, bytes, libc::PROT_READ | libc::PROT_WRITE)
    }

    pub fn push(&self, number: u32) -> io::Result<()> {
        self.change(BPF_MAP_UPDATE_ELEM, None, Some(&number))
    }

    pub fn put_program(&self, place: u32, program: &OwnedFd) -> io::Result<()> {
        self.change(BPF_MAP_UPDATE_ELEM, Some(&place), Some(&(program.as_raw_fd() as u32)))
    }

    /// It fails if the place is empty.
    pub fn remove_program(&self, place: u32) -> io::Result<()> {
        self.change(BPF_MAP_DELETE_ELEM, Some(&place), None)
    }

    fn change(&self, command: c_int, key: Option<&u32>, value: Option<&u32>) -> io::Result<()> {
        #[repr(C)]
        struct Request(c_int, u32, [u64; 2]);
        let addresses =
            [key, value].map(|number| number.map_or(0, |number| std::ptr::from_ref(number) as u64));
        // SAFETY: the kernel only reads the key and the value, which outlive the call.
        unsafe { call(command, &Request(self.0.as_raw_fd(), 0, addresses)) }.map(drop)
    }
}
