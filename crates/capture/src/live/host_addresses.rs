//! Tells this host's own frames by their Ethernet addresses, for captures that do not note a direction.

use std::io;

use crosstap_packet::{Frame, link_type};

/// Sorted.
#[derive(Default)]
pub struct HostAddresses(Vec<[u8; 6]>);

impl HostAddresses {
    /// Those of all interfaces in this network namespace.
    pub fn read() -> io::Result<HostAddresses> {
        let (mut list, mut addresses) = (std::ptr::null_mut(), Vec::new());
        // SAFETY: the list is valid until it is freed, and an address of this family is a `sockaddr_ll`.
        unsafe {
            if libc::getifaddrs(&mut list) != 0 {
                return Err(io::Error::last_os_error());
            }
            for entry in std::iter::successors(list.as_ref(), |entry| entry.ifa_next.as_ref()) {
                if entry
                    .ifa_addr
                    .as_ref()
                    .is_some_and(|address| i32::from(address.sa_family) == libc::AF_PACKET)
                {
                    let address = entry.ifa_addr.cast::<libc::sockaddr_ll>().read_unaligned();
                    addresses.extend(
                        address
                            .sll_addr
                            .first_chunk::<6>()
                            .filter(|_| address.sll_hatype == libc::ARPHRD_ETHER),
                    );
                }
            }
            libc::freeifaddrs(list);
        }
        Ok(HostAddresses::of(addresses))
    }

    pub fn of(mut addresses: Vec<[u8; 6]>) -> HostAddresses {
        addresses.sort();
        HostAddresses(addresses)
    }

    /// Whether the host has sent the frame, or is addressed by it.
    #[inline]
    pub fn are_in(&self, frame: &Frame) -> bool {
        frame.link_type == link_type::ETHERNET
            && frame.data.as_chunks().0.iter().take(2).any(|address| self.0.binary_search(address).is_ok())
    }
}
