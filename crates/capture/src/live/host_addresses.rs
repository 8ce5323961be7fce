//! Tells this host's own frames by their Ethernet addresses, for captures that do not note a direction.

use std::io;

use crosstap_packet::{Frame, link_type};

use super::link::{LinkId, Links};

/// Both lists are sorted.
#[derive(Default)]
pub struct HostAddresses {
    all: Vec<[u8; 6]>,
    /// Those that no network card has.
    software: Vec<[u8; 6]>,
}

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
                            .filter(|_| address.sll_hatype == libc::ARPHRD_ETHER)
                            .map(|&bytes| (bytes, address.sll_ifindex)),
                    );
                }
            }
            libc::freeifaddrs(list);
        }
        let (mut host, mut links) =
            (HostAddresses::of(addresses.iter().map(|&(bytes, _)| bytes).collect()), Links::new()?);
        for (bytes, index) in addresses {
            if links.get(LinkId::here(index))?.is_some_and(|link| link.is_card) {
                host.software.retain(|other| *other != bytes);
            }
        }
        Ok(host)
    }

    pub fn of(mut addresses: Vec<[u8; 6]>) -> HostAddresses {
        addresses.sort();
        HostAddresses { software: addresses.clone(), all: addresses }
    }

    /// Adds one of the host that runs a pipe's tool. An interface without an address has zeros.
    pub fn add(&mut self, address: [u8; 6]) {
        if let Err(at) = self.all.binary_search(&address)
            && address != [0; 6]
        {
            self.all.insert(at, address);
        }
    }

    /// Whether the host has sent the frame, or is addressed by it.
    #[inline]
    pub fn are_in(&self, frame: &Frame) -> bool {
        frame.link_type == link_type::ETHERNET
            && frame.data.as_chunks().0.iter().take(2).any(|address| self.all.binary_search(address).is_ok())
    }

    pub fn has_sent(&self, frame: &Frame) -> bool {
        frame.link_type == link_type::ETHERNET
            && frame.data.as_chunks().0.get(1).is_some_and(|address| self.all.binary_search(address).is_ok())
    }

    /// Whether the frame may have reached the host over a veth or the like, and so without a timestamp.
    #[inline]
    pub fn may_be_unstamped(&self, frame: &Frame) -> bool {
        match frame.link_type {
            link_type::ETHERNET => {
                frame.data.first_chunk().is_some_and(|address| self.software.binary_search(address).is_ok())
            }
            _ => frame.is_marked_as_hosts() && !self.software.is_empty(),
        }
    }
}
