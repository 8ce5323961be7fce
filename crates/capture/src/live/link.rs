//! An interface's state and counters, from rtnetlink(7). sysfs would show the namespace that it was
//! mounted in, and the flags of netdevice(7) follow the carrier up to a second late.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use libc::{c_int, ifinfomsg, nlmsghdr};
use rustix::net::RecvFlags;
use rustix::net::netlink::SocketAddrNetlink;

use super::socket::new_socket;

/// Without the lists of virtual functions, which are only sent when asked for, a reply has about 2 KiB.
const REPLY_BYTES: usize = 32 << 10;
const HEADERS_LEN: usize = size_of::<nlmsghdr>() + size_of::<ifinfomsg>();
const GET_LINK: (u16, c_int) = (libc::RTM_GETLINK, libc::AF_UNSPEC);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LinkId {
    /// The number by which this namespace knows the interface's, if that is another.
    pub namespace: Option<c_int>,
    pub index: c_int,
}

impl LinkId {
    pub fn here(index: c_int) -> LinkId {
        LinkId { namespace: None, index }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct InterfaceState {
    pub id: LinkId,
    /// The interface on which it is stacked.
    parent: Option<LinkId>,
    /// The other end of a veth.
    pub peer: Option<LinkId>,
    is_bridge: bool,
    pub has_master: bool,
    pub address: [u8; 6],
    /// How many have asked for promiscuous mode, apart from `ip link set`.
    pub captures: c_int,
    /// The number of the XDP program that it has.
    pub xdp_program: Option<u32>,
    pub is_enabled: bool,
    pub has_carrier: bool,
    /// An `ARPHRD_` number.
    pub hardware: u16,
    /// Its counters come from a network card, whose driver may fetch them only now and then.
    pub is_card: bool,
    /// A bond or team, which keeps its carrier while any member has one.
    pub is_bundle: bool,
    pub counters: Counters,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Counters {
    pub carrier_changes: u32,
    /// Frames that the card found damaged, and that it had no room for.
    pub damaged: u64,
    pub missed: u64,
    /// `rx_dropped`: by the driver or the kernel, before or after packet sockets had their turn.
    pub dropped: u64,
    /// `tx_dropped`.
    pub unsent: u64,
}

/// Becomes readable when an interface, a qdisc or an address of this namespace changes.
pub(super) struct LinkChanges(OwnedFd);

impl LinkChanges {
    pub fn new() -> io::Result<LinkChanges> {
        let socket = new_socket(libc::AF_NETLINK, libc::SOCK_RAW, libc::NETLINK_ROUTE)?;
        let groups =
            libc::RTMGRP_LINK | libc::RTMGRP_TC | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
        rustix::net::bind(&socket, &SocketAddrNetlink::new(0, groups as u32))?;
        Ok(LinkChanges(socket))
    }

    /// Whether there has been one since the last call. An overflow tells that too.
    pub fn take(&self) -> bool {
        let next = || rustix::net::recv(&self.0, &mut [0u8; 1], RecvFlags::DONTWAIT).err();
        std::iter::repeat_with(next)
            .take_while(|error| matches!(*error, None | Some(rustix::io::Errno::NOBUFS)))
            .count()
            > 0
    }
}

impl AsFd for LinkChanges {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub(super) struct Links {
    socket: File,
    reply: Vec<u8>,
}

fn field<const N: usize>(bytes: &[u8], at: usize) -> io::Result<[u8; N]> {
    let field = bytes.get(at..).and_then(<[u8]>::first_chunk).copied();
    field.ok_or_else(|| io::Error::other("the kernel's description of the interface is cut short"))
}

impl Links {
    pub fn new() -> io::Result<Links> {
        let socket = new_socket(libc::AF_NETLINK, libc::SOCK_RAW, libc::NETLINK_ROUTE)?;
        Ok(Links { socket: socket.into(), reply: vec![0; REPLY_BYTES] })
    }

    /// Sends a request of this `RTM_` kind and `AF_` family. `attributes` are encoded.
    fn ask(
        &mut self,
        (kind, family): (u16, c_int),
        flags: c_int,
        id: LinkId,
        attributes: &[u8],
    ) -> io::Result<()> {
        let mut request = [&[0; HEADERS_LEN], attributes].concat();
        request.extend(
            id.namespace.iter().flat_map(|number| encode(libc::IFLA_TARGET_NETNSID, &number.to_ne_bytes())),
        );
        let header = header(kind, flags, request.len());
        request[..header.len()].copy_from_slice(&header);
        request[16] = family as u8;
        request[20..24].copy_from_slice(&id.index.to_ne_bytes());
        self.socket.write_all(&request)
    }

    /// Reads the reply to a dump.
    fn read_all<T>(&mut self, read: impl Fn(&[u8]) -> io::Result<T>) -> io::Result<Vec<T>> {
        let mut all = Vec::new();
        loop {
            let len = self.socket.read(&mut self.reply)?;
            let mut rest = &self.reply[..len];
            while !rest.is_empty() {
                if c_int::from(u16::from_ne_bytes(field(rest, 4)?)) < libc::NLMSG_MIN_TYPE {
                    return Ok(all);
                }
                let len = (u32::from_ne_bytes(field(rest, 0)?) as usize).max(HEADERS_LEN);
                all.push(read(rest.get(..len).unwrap_or(rest))?);
                rest = rest.get(len.next_multiple_of(4)..).unwrap_or_default();
            }
        }
    }

    /// The interfaces that this one is the master of.
    pub fn members(&mut self, master: LinkId) -> io::Result<Vec<InterfaceState>> {
        let filter = encode(libc::IFLA_MASTER, &master.index.to_ne_bytes());
        self.ask(GET_LINK, libc::NLM_F_DUMP, LinkId { index: 0, ..master }, &filter)?;
        self.read_all(|message| describe(message, master.namespace))
    }

    /// Whether an interface of this namespace unwraps ERSPAN.
    pub fn has_erspan(&mut self) -> io::Result<bool> {
        self.ask(GET_LINK, libc::NLM_F_DUMP, LinkId::default(), &[])?;
        let is_erspan = |message: &[u8]| {
            Ok(matches!(
                kind(message.get(HEADERS_LEN..).unwrap_or_default()),
                Some(b"erspan\0" | b"ip6erspan\0")
            ))
        };
        Ok(self.read_all(is_erspan)?.contains(&true))
    }

    /// Whether `tc` may have filters for what an interface receives.
    pub fn has_ingress_qdisc(&mut self, index: c_int) -> io::Result<bool> {
        const TC_H_INGRESS: u32 = 0xffff_fff1;
        // A `struct tcmsg` is a word longer than a link's header, and has the index in the same place.
        self.ask((libc::RTM_GETQDISC, libc::AF_UNSPEC), libc::NLM_F_DUMP, LinkId::here(index), &[0; 4])?;
        let place = |message: &[u8]| {
            Ok((c_int::from_ne_bytes(field(message, 20)?), u32::from_ne_bytes(field(message, 28)?)))
        };
        Ok(self.read_all(place)?.contains(&(index, TC_H_INGRESS)))
    }

    /// Whether an interface also listens to unicast addresses that are not its own, as it does below a macvlan.
    pub fn has_further_addresses(&mut self, index: c_int) -> io::Result<bool> {
        /// The message's header, and a `struct ndmsg`.
        const ENTRY_LEN: usize = size_of::<nlmsghdr>() + 12;
        self.ask((libc::RTM_GETNEIGH, libc::AF_BRIDGE), libc::NLM_F_DUMP, LinkId::here(index), &[])?;
        let is_unicast = |message: &[u8]| {
            let address = attribute(message.get(ENTRY_LEN..).unwrap_or_default(), libc::NDA_LLADDR);
            Ok(address.and_then(<[u8]>::first).is_some_and(|byte| byte & 1 == 0))
        };
        Ok(self.read_all(is_unicast)?.contains(&true))
    }

    /// The interfaces whose frames it gets, and whose drops it does not count.
    pub fn below(&mut self, link: &InterfaceState) -> io::Result<Vec<InterfaceState>> {
        match link.parent {
            Some(parent) => Ok(Vec::from_iter(self.get(parent)?)),
            None if link.is_bridge => self.members(link.id),
            None => Ok(Vec::new()),
        }
    }

    /// How many frames a veth's other end has failed to send.
    pub fn unsent_by_peer(&mut self, link: &InterfaceState) -> io::Result<Option<u64>> {
        let counters = match link.peer {
            Some(LinkId { namespace: None, index }) => self.counters(index)?,
            Some(peer) => self.get(peer)?.map(|peer| peer.counters),
            None => None,
        };
        Ok(counters.map(|counters| counters.unsent))
    }

    /// `None` if there is no such interface.
    pub fn get(&mut self, id: LinkId) -> io::Result<Option<InterfaceState>> {
        if id.namespace.is_some() {
            self.ask(GET_LINK, 0, id, &[])?;
            return self.read_one()?.map(|reply| describe(reply, id.namespace)).transpose();
        }
        let (Some(link), Some(counters)) = (self.get_uncounted(id.index)?, self.counters(id.index)?) else {
            return Ok(None);
        };
        let carrier_changes = link.counters.carrier_changes;
        Ok(Some(InterfaceState { counters: Counters { carrier_changes, ..counters }, ..link }))
    }

    /// It may lack the counters of frames. With them, the kernel would add up all of IPv6's for every CPU.
    pub fn get_uncounted(&mut self, index: c_int) -> io::Result<Option<InterfaceState>> {
        let skip = encode(libc::IFLA_EXT_MASK, &libc::RTEXT_FILTER_SKIP_STATS.to_ne_bytes());
        self.ask(GET_LINK, 0, LinkId::here(index), &skip)?;
        self.read_one()?.map(|reply| describe(reply, None)).transpose()
    }

    /// Only those of frames. This request does not reach into other namespaces.
    fn counters(&mut self, index: c_int) -> io::Result<Option<Counters>> {
        const IFLA_STATS_LINK_64: u16 = 1;
        /// The message's header, and a `struct if_stats_msg`.
        const LEN: usize = size_of::<nlmsghdr>() + 12;
        let mut request = header(libc::RTM_GETSTATS, 0, LEN);
        request.extend([0, index, 1 << (IFLA_STATS_LINK_64 - 1)].into_iter().flat_map(c_int::to_ne_bytes));
        self.socket.write_all(&request)?;
        let read = |reply: &[u8]| {
            frame_counters(
                attribute(reply.get(LEN..).unwrap_or_default(), IFLA_STATS_LINK_64).unwrap_or_default(),
            )
        };
        self.read_one()?.map(read).transpose()
    }

    /// The reply to a question about one interface. `None` if there is no such interface.
    fn read_one(&mut self) -> io::Result<Option<&[u8]>> {
        // The kernel has answered by the time the write returns.
        let len = self.socket.read(&mut self.reply)?;
        let reply = &self.reply[..len];
        if c_int::from(u16::from_ne_bytes(field(reply, 4)?)) == libc::NLMSG_ERROR {
            let error = -c_int::from_ne_bytes(field(reply, size_of::<nlmsghdr>())?);
            return if error == libc::ENODEV { Ok(None) } else { Err(io::Error::from_raw_os_error(error)) };
        }
        Ok(Some(reply))
    }
}

/// That of a request of this `RTM_` kind, which has `len` bytes in all.
fn header(kind: u16, flags: c_int, len: usize) -> Vec<u8> {
    let flags = (libc::NLM_F_REQUEST | flags) as u16;
    [&(len as u32).to_ne_bytes()[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8]].concat()
}

fn describe(message: &[u8], namespace: Option<c_int>) -> io::Result<InterfaceState> {
    const IFLA_XDP_PROG_ID: u16 = 4;
    let [index, flags] = [field(message, 20)?, field(message, 24)?].map(c_int::from_ne_bytes);
    let (hardware, rest) =
        (u16::from_ne_bytes(field(message, 18)?), message.get(HEADERS_LEN..).unwrap_or_default());
    let number =
        |kind| attribute(rest, kind).and_then(<[u8]>::first_chunk).copied().map(c_int::from_ne_bytes);
    // Only software interfaces have a kind. A bond or team adds up the counters of its cards.
    let kind = kind(rest);
    let is_bundle = matches!(kind, Some(b"bond\0" | b"team\0"));
    // The link of one end of a pair is the other end.
    let other = number(libc::IFLA_LINK).filter(|&index| index != 0);
    let other = other.map(|index| LinkId { namespace: number(libc::IFLA_LINK_NETNSID).or(namespace), index });
    let program =
        attribute(rest, libc::IFLA_XDP).and_then(|xdp| attribute(xdp, IFLA_XDP_PROG_ID)?.first_chunk());
    Ok(InterfaceState {
        id: LinkId { namespace, index },
        parent: other.filter(|_| !matches!(kind, Some(b"veth\0" | b"netkit\0"))),
        peer: other.filter(|_| matches!(kind, Some(b"veth\0"))),
        has_master: number(libc::IFLA_MASTER).is_some(),
        address: attribute(rest, libc::IFLA_ADDRESS)
            .and_then(<[u8]>::first_chunk)
            .copied()
            .unwrap_or_default(),
        captures: number(libc::IFLA_PROMISCUITY).unwrap_or(0) - c_int::from(flags & libc::IFF_PROMISC != 0),
        xdp_program: program.copied().map(u32::from_ne_bytes),
        is_bridge: matches!(kind, Some(b"bridge\0")),
        is_enabled: flags & libc::IFF_UP != 0,
        has_carrier: flags & libc::IFF_LOWER_UP != 0,
        hardware,
        is_card: hardware != libc::ARPHRD_LOOPBACK && (kind.is_none() || is_bundle),
        is_bundle,
        counters: Counters {
            carrier_changes: number(libc::IFLA_CARRIER_CHANGES).unwrap_or(0) as u32,
            ..attribute(rest, libc::IFLA_STATS64).map(frame_counters).transpose()?.unwrap_or_default()
        },
    })
}

fn kind(attributes: &[u8]) -> Option<&[u8]> {
    attribute(attribute(attributes, libc::IFLA_LINKINFO)?, libc::IFLA_INFO_KIND)
}

/// An attribute whose value is a number.
fn encode(kind: u16, value: &[u8; 4]) -> Vec<u8> {
    [&8u16.to_ne_bytes()[..], &kind.to_ne_bytes(), value].concat()
}

fn attribute(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let &[a, b, c, d] = attributes.first_chunk()?;
        let len = usize::from(u16::from_ne_bytes([a, b])).max(4);
        if u16::from_ne_bytes([c, d]) & libc::NLA_TYPE_MASK as u16 == kind {
            return Some(attributes.get(4..len).unwrap_or_default());
        }
        attributes = attributes.get(len.next_multiple_of(4)..)?;
    }
}

fn frame_counters(stats: &[u8]) -> io::Result<Counters> {
    // Places in `struct rtnl_link_stats64`.
    const ERRORS: usize = 4;
    const DROPPED: usize = 6;
    const UNSENT: usize = 7;
    /// Wrong lengths, overruns, wrong checksums, framing errors and full FIFOs.
    const KINDS_OF_ERROR: [usize; 5] = [10, 11, 12, 13, 14];
    const MISSED: usize = 15;

    let counter = |place: usize| field(stats, 8 * place).map(u64::from_ne_bytes);
    // Not every driver adds each kind to the total.
    let by_kind = KINDS_OF_ERROR.into_iter().map(counter).sum::<io::Result<u64>>()?;
    let (damaged, missed) = (counter(ERRORS)?.max(by_kind), counter(MISSED)?);
    Ok(Counters { carrier_changes: 0, damaged, missed, dropped: counter(DROPPED)?, unsent: counter(UNSENT)? })
}
