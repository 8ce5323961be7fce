//! The tunnels that the parser has met in one frame.

use std::net::IpAddr;

use crosstap_timing::CaptureTime;
use serde::{Deserialize, Serialize};

use crate::ip::{Addresses, Datagram};
use crate::layer::Rest;
use crate::mirror::Erspan;
use crate::tunnel;

/// What kind of tunnel a frame is. Only the outermost counts, and only if it is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Wrapping {
    #[default]
    None,
    /// It may bring a mirror, or be traffic on the mirrored link.
    Tunnel,
    /// A tunnel that is made for mirrors.
    Mirror,
}

/// One of the ways in which traffic reaches a tap. Each can fail while the others go on. Clusters store this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrafficSource {
    /// What the tap's port receives, but for its host's own traffic.
    Port,
    /// What the tap's host sends and is sent, outside tunnels.
    Host,
    /// All the tunnels that the tap reads, together.
    Tunnels,
    /// One tunnel that is made for mirrors. Where it ends is left out, since the tap may move to another host.
    Mirror { sender: IpAddr, session: u16 },
    /// Among a tap's busy sources, it says that one was dark. Releases up to 0.7.0 noted nothing else.
    Any,
    /// One sender's tunnels that are not made for mirrors, while all such lead to one address.
    Tunnel { sender: IpAddr },
    /// One of a live pipe's several interfaces, by its number there.
    Interface(u32),
    /// The host's own traffic on such an interface.
    HostInterface(u32),
    /// The tunnels that end at the tap's host, and so are no traffic on a mirrored link.
    HostsTunnels,
    /// Both directions of the port's connections. It has shown them for so many in a hundred.
    BothWays(u8),
    /// One direction of a mirror or a link, by a hash of its name. It has been missing since this time.
    LostPart { part: u64, since: CaptureTime },
    /// Such a part that is not missing: a busy side of a link, or a mirror that shows so many percent both ways.
    WholePart { part: u64, both_ways: Option<u8> },
}

impl TrafficSource {
    /// Whether a single frame can show that it works.
    pub fn has_frames(&self) -> bool {
        !matches!(
            self,
            TrafficSource::BothWays(_) | TrafficSource::LostPart { .. } | TrafficSource::WholePart { .. }
        )
    }
}

/// The parser's way through the last frame that it [walked](crate::Parser::walk_into).
#[derive(Debug, Default)]
pub struct Way {
    pub wrapping: Wrapping,
    /// The outermost tunnel's header, if that is read, and numbers or stamps its frames.
    pub erspan: Option<Erspan>,
    /// Those of the Ethernet frame in the outermost tunnel, or zeros.
    pub inner_stations: crate::Stations,
    /// The outer addresses of each tunnel, be it read or not.
    pub(crate) tunnels: Vec<Addresses>,
    /// Mobile IPv6 names another endpoint than the IP header does. That is believed as one more tunnel would be.
    pub(crate) is_mobile: bool,
}

impl Way {
    #[inline(always)]
    pub(crate) fn clear(&mut self) {
        (self.wrapping, self.erspan, self.is_mobile) = (Wrapping::None, None, false);
        self.inner_stations = Default::default();
        self.tunnels.clear();
    }

    /// Takes a datagram whose tunnel holds `inner`.
    #[inline(always)]
    pub(crate) fn enter(&mut self, datagram: &Datagram<'_>, inner: Rest<'_>, is_read: bool) {
        if is_read && self.depth() == 0 {
            (self.wrapping, self.erspan) = match tunnel::is_for_mirrors(datagram) {
                true => (Wrapping::Mirror, Erspan::of(datagram, inner)),
                false => (Wrapping::Tunnel, None),
            };
        }
        self.tunnels.push(datagram.addresses);
    }

    #[inline(always)]
    pub(crate) fn depth(&self) -> u8 {
        self.tunnels.len() as u8
    }

    /// Where the frame came from, if that is a tunnel that is read.
    #[inline]
    pub fn source(&self) -> Option<TrafficSource> {
        match self.wrapping {
            Wrapping::None => None,
            Wrapping::Tunnel => Some(TrafficSource::Tunnels),
            Wrapping::Mirror => Some(self.tunnels.first().map_or(TrafficSource::Tunnels, |outer| {
                let session = self.erspan.map_or(0, |erspan| erspan.session.id);
                TrafficSource::Mirror { sender: outer.ends()[0], session }
            })),
        }
    }

    /// The ends that the operator would have to name for the frame to be read.
    pub fn unnamed_ends(&self) -> impl Iterator<Item = [IpAddr; 2]> {
        self.tunnels.iter().filter(|ends| !ends.are_tunnel_ends(false)).map(|ends| ends.ends())
    }
}
