//! Tunnels that are not made for mirrors, and may carry one all the same.

use std::net::IpAddr;

use crate::ip::{Datagram, protocol};
use crate::layer::{Rest, be16};
use crate::parser::MAX_HEADERS;
use crate::{Frame, UdpTunnel, link};

impl Frame<'_> {
    /// The source and destination of its outermost tunnel, if that is of such a kind.
    pub fn ends_of_possible_mirror(&self) -> Option<[IpAddr; 2]> {
        let (mut layer, mut rest) = link::first(self.link_type, Rest::of(self.data, self.wire_len)).ok()?;
        for _ in 0..MAX_HEADERS {
            match layer.datagram(rest) {
                Some(datagram) => {
                    return datagram.ok().filter(may_be_mirror).map(|outer| outer.addresses.ends());
                }
                None => (layer, rest) = layer.enter(rest).ok()?,
            }
        }
        None
    }
}

/// Whether a tunnel that is not made for mirrors is of a kind that clouds and packet brokers use for them.
fn may_be_mirror(datagram: &Datagram<'_>) -> bool {
    datagram.payload.peek::<4>().is_ok_and(|header| match datagram.protocol {
        protocol::GRE => true,
        protocol::UDP => matches!(
            UdpTunnel::on(be16(header, 0), be16(header, 2)),
            Some(UdpTunnel::Vxlan | UdpTunnel::Geneve | UdpTunnel::Gre)
        ),
        _ => false,
    })
}
