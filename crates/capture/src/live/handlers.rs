//! Keeps the kernel from counting captured frames as dropped.
//!
//! It counts a frame whose protocol has no handler, if the frame had a VLAN tag or the interface has a tc or
//! nftables ingress hook. A socket that is bound to the protocol is a handler, even if it keeps nothing.

use std::io;

use libc::c_int;

use super::clock::wall_clock_ns;
use super::filter;
use super::socket::Socket;

/// The kernel walks the handlers for every frame, so stray EtherTypes must not add any number of them.
const MAX_HANDLERS: usize = 32;

#[derive(Default)]
pub(super) struct Handlers {
    /// Each protocol that has been seen, and from when its frames find a handler.
    protocols: Vec<(u16, u64)>,
    /// In the same order.
    sockets: Vec<Socket>,
}

impl Handlers {
    /// A card may have taken a frame's outer tag off before XDP. The kernel then takes off no other, and seeks a handler
    /// for the next tag, which XDP cannot tell from an only one.
    pub fn behind_xdp() -> Handlers {
        let mut handlers = Handlers::default();
        [libc::ETH_P_8021Q, libc::ETH_P_8021AD].into_iter().for_each(|tag| handlers.add(tag as u16));
        handlers
    }

    /// Whether a received frame was sure to find a handler.
    #[inline]
    pub fn had_handler(&self, protocol: u16, stamp_ns: u64) -> bool {
        c_int::from(protocol) == libc::ETH_P_IP
            || self.protocols.iter().any(|&(known, from_ns)| known == protocol && from_ns <= stamp_ns)
    }

    /// The protocols that have one, or will after the next [`bind`](Self::bind).
    pub fn handled(&self) -> impl Iterator<Item = u16> {
        std::iter::once(libc::ETH_P_IP as u16).chain(self.protocols.iter().map(|&(protocol, _)| protocol))
    }

    /// Notes a protocol for the next [`bind`](Self::bind).
    pub fn add(&mut self, protocol: u16) {
        if self.protocols.iter().all(|&(known, _)| known != protocol) && self.protocols.len() < MAX_HANDLERS {
            self.protocols.push((protocol, u64::MAX));
        }
    }

    /// Gives the new protocols their handlers on an interface.
    pub fn bind(&mut self, index: c_int) -> io::Result<()> {
        for (protocol, from_ns) in &mut self.protocols[self.sockets.len()..] {
            let socket = Socket::new(false)?;
            socket.set_filter(filter::NOTHING)?;
            socket.bind(index, *protocol)?;
            self.sockets.push(socket);
            *from_ns = wall_clock_ns();
        }
        Ok(())
    }
}
