//! What an interface's driver tells through `SIOCETHTOOL`. The numbers and layouts are those of `linux/ethtool.h`.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use libc::c_int;

use super::mapping::Mapping;
use super::socket::new_socket;

const GET_DRIVER: u32 = 0x03;
const GET_STRINGS: u32 = 0x1b;
const GET_COUNTERS: u32 = 0x1d;
const GET_FLAGS: u32 = 0x25;
const SET_FLAGS: u32 = 0x26;

/// The card takes each frame's outer 802.1Q tag off.
pub const STRIPS_TAGS: u32 = 1 << 8;
/// The card merges segments itself (LRO). It then knows only their mean size.
pub const MERGES: u32 = 1 << 15;

pub(super) struct Ethtool(OwnedFd);

impl Ethtool {
    pub fn new() -> io::Result<Ethtool> {
        new_socket(libc::AF_INET, libc::SOCK_DGRAM, 0).map(Ethtool)
    }

    pub fn has_flag(&self, index: c_int, flag: u32) -> bool {
        self.ask(index, [GET_FLAGS, 0]).is_ok_and(|[_, flags]| flags & flag != 0)
    }

    /// It takes `CAP_NET_ADMIN`.
    pub fn clear_flag(&self, index: c_int, flag: u32) -> io::Result<()> {
        let [_, flags] = self.ask(index, [GET_FLAGS, 0])?;
        self.ask(index, [SET_FLAGS, flags & !flag]).map(drop)
    }

    pub fn driver(&self, index: c_int) -> Option<String> {
        self.describe(index).ok().map(|(name, _)| name)
    }

    /// The driver's name, and how many counters it has.
    fn describe(&self, index: c_int) -> io::Result<(String, u32)> {
        let mut words = [0; 49];
        words[0] = GET_DRIVER;
        let words = self.ask(index, words)?;
        Ok((text(&Vec::from_iter(words[1..9].iter().flat_map(|word| word.to_ne_bytes()))), words[45]))
    }

    /// Those that `ethtool -S` shows, each with its name. Most drivers fetch them from the card for this.
    pub fn counters(&self, index: c_int) -> io::Result<Vec<(String, u64)>> {
        const COUNTERS_NAMES: u32 = 1;
        let (_, count) = self.describe(index)?;
        let names = self.list::<32>(index, &[GET_STRINGS, COUNTERS_NAMES, count])?;
        let values = self.list(index, &[GET_COUNTERS, count])?;
        Ok(names.iter().map(|name| text(name)).zip(values.into_iter().map(u64::from_ne_bytes)).collect())
    }

    /// Runs a command whose structure has `N` words.
    fn ask<const N: usize>(&self, index: c_int, mut words: [u32; N]) -> io::Result<[u32; N]> {
        // SAFETY: the kernel writes only the command's structure.
        unsafe { self.run(index, words.as_mut_ptr().cast()) }.map(|()| words)
    }

    /// Runs a command whose `head` ends in the number of the items that follow it.
    fn list<const N: usize>(&self, index: c_int, head: &[u32]) -> io::Result<Vec<[u8; N]>> {
        let (count, head_bytes) = (head[head.len() - 1], size_of_val(head));
        // Their number changes with that of the queues, and older kernels write all that there are by then.
        let room = Mapping::guarded(head_bytes + count as usize * N)?;
        // SAFETY: the mapping is aligned and has room for both, and the kernel's writes beyond that fail.
        unsafe {
            room.start.cast::<u32>().copy_from(head.as_ptr(), head.len());
            self.run(index, room.start)?;
            if room.start.cast::<u32>().add(head.len() - 1).read() != count {
                return Err(io::Error::other("the driver's counters have changed"));
            }
            Ok(room.bytes(head_bytes as u32, count as usize * N).as_chunks().0.to_vec())
        }
    }

    /// # Safety
    /// `command` points to a command, and the kernel may write its answer there.
    unsafe fn run(&self, index: c_int, command: *mut u8) -> io::Result<()> {
        // SAFETY: an all-zero request is valid. The kernel writes only to it and to `command`.
        let is_answered = unsafe {
            let mut request: libc::ifreq = std::mem::zeroed();
            request.ifr_ifru.ifru_ifindex = index;
            libc::ioctl(self.0.as_raw_fd(), libc::SIOCGIFNAME as _, &raw mut request) == 0 && {
                request.ifr_ifru.ifru_data = command.cast();
                libc::ioctl(self.0.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request) == 0
            }
        };
        if is_answered { Ok(()) } else { Err(io::Error::last_os_error()) }
    }
}

fn text(padded: &[u8]) -> String {
    padded.iter().take_while(|&&byte| byte != 0).copied().map(char::from).collect()
}
