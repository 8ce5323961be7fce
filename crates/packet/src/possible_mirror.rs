//! Tunnels that are not made for mirrors, and may carry one all the same.

use std::net::IpAddr;

use crate::ip::{self, Datagram, protocol};
use crate::layer::{Layer, Rest, be16};
use crate::parser::MAX_HEADERS;
use crate::tag::ether_type;
use crate::{Frame, UdpTunnel, link};

impl Frame<'_> {
    /// The source and destination of its outermost tunnel, if that is of such a kind.
    pub fn ends_of_possible_mirror(&self) -> Option<[IpAddr; 2]> {
        let (mut layer, mut rest) = link::first(self.link_type, Rest::of(self.data, self.wire_len)).ok()?;
        for _ in 0..MAX_HEADERS {
            let ends = |outer: Datagram| may_be_mirror(&outer).then(|| outer.addresses.ends());
            (layer, rest) = match layer {
                Layer::Typed(ether_type::IPV4) => return ends(ip::v4(rest).ok()?),
                Layer::Typed(ether_type::IPV6) | Layer::Ip => return ends(layer.datagram(rest)?.ok()?),
                _ => layer.enter(rest).ok()?,
            };
        }
        None
    }
}

/// Whether a tunnel that is not made for mirrors is of a kind that clouds and packet brokers use for them.
#[inline(always)]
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
