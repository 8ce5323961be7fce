//! Tells the tap's host's own tunnels, such as a management overlay, from mirrors that end at that host.
//!
//! Both are addressed to the host. But it answers only within its own.

use std::collections::BTreeSet;
use std::net::IpAddr;

use crosstap_packet::{Frame, Packet, Parsed};

/// Of each kind. What is sent to further addresses passes for a mirror's.
const MOST_ADDRESSES: usize = 1024;

#[derive(Default)]
pub(super) struct Overlay {
    /// Where the host has sent tunnels.
    peers: BTreeSet<IpAddr>,
    /// From which it has sent TCP in them.
    addresses: BTreeSet<IpAddr>,
}

impl Overlay {
    /// Takes a tunnel's frame that the host has sent, or else is sent. Returns whether it is the host's own traffic.
    #[inline]
    pub fn handle_frame(&mut self, frame: &Frame, is_sent: bool, packet: Option<&Parsed>) -> bool {
        if !is_sent && self.peers.is_empty() && self.addresses.is_empty() {
            return false;
        }
        let address = |of_sender: bool| {
            let Packet { key, segment } = packet?.packet(frame.time);
            Some(key.address_and_port(if of_sender { segment.sender } else { segment.sender.other() }).0)
        };
        if is_sent {
            let peer = frame.ends_of_possible_mirror().map(|[_, peer]| peer);
            self.peers.extend(peer.filter(|_| self.peers.len() < MOST_ADDRESSES));
            self.addresses.extend(address(true).filter(|_| self.addresses.len() < MOST_ADDRESSES));
            return true;
        }
        // A peer may send a mirror as well, so its TCP is told by the address.
        match address(false) {
            Some(receiver) => self.addresses.contains(&receiver),
            None => frame.ends_of_possible_mirror().is_some_and(|[sender, _]| self.peers.contains(&sender)),
        }
    }
}
