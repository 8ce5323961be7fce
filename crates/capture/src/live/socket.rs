//! The system calls on an `AF_PACKET` socket. See packet(7).

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};

use libc::{c_int, socklen_t};

pub(super) struct Socket {
    fd: OwnedFd,
}

/// While this exists, the kernel stamps each frame once, on arrival, for all captures on the host. Otherwise each would
/// read the clock anew. Any socket that asks for timestamps has that effect, and so does an open
/// [`Interface`](super::Interface).
pub struct ArrivalStamps {
    _socket: Socket,
}

impl ArrivalStamps {
    pub fn turn_on() -> io::Result<ArrivalStamps> {
        let socket = Socket { fd: new_socket(libc::AF_INET, libc::SOCK_DGRAM, 0)? };
        socket.set(libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)?;
        Ok(ArrivalStamps { _socket: socket })
    }
}

fn check(result: c_int) -> io::Result<c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

pub(super) fn new_socket(family: c_int, kind: c_int, protocol: c_int) -> io::Result<OwnedFd> {
    // SAFETY: the call takes no pointers, and the descriptor that it returns has no other owner.
    Ok(unsafe { OwnedFd::from_raw_fd(check(libc::socket(family, kind | libc::SOCK_CLOEXEC, protocol))?) })
}

impl Socket {
    /// A socket that receives nothing until it is bound. Without `link_headers`, frames start at IP.
    pub fn new(link_headers: bool) -> io::Result<Socket> {
        let kind = if link_headers { libc::SOCK_RAW } else { libc::SOCK_DGRAM };
        Ok(Socket { fd: new_socket(libc::AF_PACKET, kind, 0)? })
    }

    /// Fanout stops spilling into a ring that was nearly full, until a poll shows the kernel its room.
    pub fn announce_room(&self) {
        let mut polled = libc::pollfd { fd: self.fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: the one entry outlives the call, which does not wait.
        unsafe { libc::poll(&mut polled, 1, 0) };
    }

    pub fn fd(&self) -> RawFd {
        self.fd.as_raw_fd()
    }

    pub fn set<T>(&self, level: c_int, option: c_int, value: &T) -> io::Result<()> {
        let (value, len) = (std::ptr::from_ref(value).cast(), size_of::<T>() as socklen_t);
        // SAFETY: the kernel reads at most `len` bytes of `value`.
        check(unsafe { libc::setsockopt(self.fd(), level, option, value, len) }).map(drop)
    }

    /// Reads an option that consists of `N` 32-bit words.
    pub fn get<const N: usize>(&self, level: c_int, option: c_int) -> io::Result<[u32; N]> {
        let (mut value, mut len) = ([0; N], size_of::<[u32; N]>() as socklen_t);
        // SAFETY: the kernel writes at most `len` bytes to `value`.
        check(unsafe { libc::getsockopt(self.fd(), level, option, value.as_mut_ptr().cast(), &mut len) })?;
        Ok(value)
    }

    pub fn set_filter(&self, program: &[libc::sock_filter]) -> io::Result<()> {
        let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_ptr().cast_mut() };
        self.set(libc::SOL_SOCKET, libc::SO_ATTACH_FILTER, &program)
    }

    /// Takes an eBPF program.
    pub fn set_loaded_filter(&self, program: &OwnedFd) -> io::Result<()> {
        self.set(libc::SOL_SOCKET, libc::SO_ATTACH_BPF, &program.as_raw_fd())
    }

    /// Takes the next frame that waits in a socket without a ring, and gives its protocol.
    pub fn take_protocol(&self) -> Option<u16> {
        // SAFETY: an all-zero address is valid, and the kernel writes at most `len` bytes to it and none elsewhere.
        unsafe {
            let mut address: libc::sockaddr_ll = std::mem::zeroed();
            let (mut len, from) = (size_of_val(&address) as socklen_t, (&raw mut address).cast());
            let taken =
                libc::recvfrom(self.fd(), std::ptr::null_mut(), 0, libc::MSG_DONTWAIT, from, &mut len);
            (taken >= 0).then(|| u16::from_be(address.sll_protocol))
        }
    }

    /// `protocol` is an `ETH_P_` number.
    pub fn bind(&self, index: c_int, protocol: u16) -> io::Result<()> {
        let address = libc::sockaddr_ll {
            sll_family: libc::AF_PACKET as u16,
            sll_protocol: protocol.to_be(),
            sll_ifindex: index,
            sll_hatype: 0,
            sll_pkttype: 0,
            sll_halen: 0,
            sll_addr: [0; 8],
        };
        let len = size_of_val(&address) as socklen_t;
        // SAFETY: the kernel reads at most `len` bytes of `address`.
        check(unsafe { libc::bind(self.fd(), (&raw const address).cast(), len) }).map(drop)
    }

    /// The index of its interface, or -1 once that has been removed.
    pub fn bound_index(&self) -> io::Result<c_int> {
        // SAFETY: an all-zero address is valid, and the kernel writes at most `len` bytes to it.
        unsafe {
            let mut address: libc::sockaddr_ll = std::mem::zeroed();
            let mut len = size_of_val(&address) as socklen_t;
            check(libc::getsockname(self.fd(), (&raw mut address).cast(), &mut len))?;
            Ok(address.sll_ifindex)
        }
    }

    /// The kernel undoes this when the socket closes.
    pub fn set_promiscuous(&self, index: c_int) -> io::Result<()> {
        let mr_type = libc::PACKET_MR_PROMISC as u16;
        let request = libc::packet_mreq { mr_ifindex: index, mr_type, mr_alen: 0, mr_address: [0; 8] };
        self.set(libc::SOL_PACKET, libc::PACKET_ADD_MEMBERSHIP, &request)
    }

    /// Joins a fanout group, or founds one. Returns the group.
    ///
    /// The kernel can drop frames of a ring that is three quarters full, so the flows are spread over all rings. Each
    /// keeps to one until that spills, since nothing else orders its frames if their timestamps are equal.
    pub fn join_fanout(&self, group: Option<u16>) -> io::Result<u16> {
        let founding = if group.is_none() { libc::PACKET_FANOUT_FLAG_UNIQUEID } else { 0 };
        let mode = libc::PACKET_FANOUT_HASH | libc::PACKET_FANOUT_FLAG_ROLLOVER | founding;
        self.set(libc::SOL_PACKET, libc::PACKET_FANOUT, &(mode << 16 | u32::from(group.unwrap_or(0))))?;
        self.get(libc::SOL_PACKET, libc::PACKET_FANOUT).map(|[group]| group as u16)
    }

    /// How many frames the kernel has dropped since the last call.
    pub fn take_drops(&self) -> io::Result<u32> {
        self.get(libc::SOL_PACKET, libc::PACKET_STATISTICS).map(|[_packets, drops, _freezes]| drops)
    }

    /// Whether the interface has been disabled since the last call, however briefly.
    pub fn take_outage(&self) -> io::Result<bool> {
        self.get(libc::SOL_SOCKET, libc::SO_ERROR).map(|[error]| error != 0)
    }
}

impl From<Socket> for OwnedFd {
    fn from(socket: Socket) -> OwnedFd {
        socket.fd
    }
}

pub(super) fn interface_index(name: &str) -> Option<c_int> {
    let name = std::ffi::CString::new(name).ok()?;
    // SAFETY: `name` is a C string that outlives the call.
    let index = unsafe { libc::if_nametoindex(name.as_ptr()) };
    (index != 0).then_some(index as c_int)
}
