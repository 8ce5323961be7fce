//! Tells this host's own frames by their Ethernet addresses, for captures that do not note a direction.

use std::ffi::CStr;
use std::io;
use std::net::IpAddr;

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
        let addresses = Addresses::read()?.ethernet;
        let (mut host, mut links) =
            (HostAddresses::of(addresses.iter().map(|&(_, bytes, _)| bytes).collect()), Links::new()?);
        for (_, bytes, index) in addresses {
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

/// The IP addresses of the interfaces that have this Ethernet address, as a port and its VLANs do. Those that an
/// interface gives itself are left out.
pub(super) fn ip_addresses_behind(ethernet: [u8; 6]) -> io::Result<Vec<IpAddr>> {
    let all = Addresses::read()?;
    let is_behind = |label: &str| {
        // An IPv4 address may have a label, such as `eth0:1`.
        let is_named = |name: &str| label.split(':').next() == Some(name);
        all.ethernet.iter().any(|(name, address, _)| *address == ethernet && is_named(name))
    };
    let is_link_local = |address: &IpAddr| match address {
        IpAddr::V4(address) => address.is_link_local(),
        IpAddr::V6(address) => address.is_unicast_link_local(),
    };
    let wanted = all.ip.iter().filter(|(label, address)| is_behind(label) && !is_link_local(address));
    Ok(wanted.map(|&(_, address)| address).collect())
}

/// Those of this network namespace, each with its interface's name.
#[derive(Default)]
struct Addresses {
    /// With the interface's index.
    ethernet: Vec<(String, [u8; 6], libc::c_int)>,
    ip: Vec<(String, IpAddr)>,
}

impl Addresses {
    fn read() -> io::Result<Addresses> {
        let (mut list, mut all) = (std::ptr::null_mut(), Addresses::default());
        // SAFETY: the list is valid until it is freed, and each address has the type that its family says.
        unsafe {
            if libc::getifaddrs(&mut list) != 0 {
                return Err(io::Error::last_os_error());
            }
            for entry in std::iter::successors(list.as_ref(), |entry| entry.ifa_next.as_ref()) {
                let (name, address) =
                    (CStr::from_ptr(entry.ifa_name).to_string_lossy().into(), entry.ifa_addr);
                match address.as_ref().map(|address| address.sa_family.into()) {
                    Some(libc::AF_PACKET) => {
                        let link = address.cast::<libc::sockaddr_ll>().read_unaligned();
                        let bytes =
                            link.sll_addr.first_chunk().filter(|_| link.sll_hatype == libc::ARPHRD_ETHER);
                        all.ethernet.extend(bytes.map(|&bytes| (name, bytes, link.sll_ifindex)));
                    }
                    Some(libc::AF_INET) => {
                        let ip = address.cast::<libc::sockaddr_in>().read_unaligned().sin_addr.s_addr;
                        all.ip.push((name, ip.to_ne_bytes().into()));
                    }
                    Some(libc::AF_INET6) => {
                        let ip = address.cast::<libc::sockaddr_in6>().read_unaligned().sin6_addr.s6_addr;
                        all.ip.push((name, ip.into()));
                    }
                    _ => {}
                }
            }
            libc::freeifaddrs(list);
        }
        Ok(all)
    }
}
