//! The tunnels that the parser has met in one frame.

use std::net::IpAddr;

use crate::ip::Addresses;
use crate::mirror::Erspan;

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

/// The parser's way through the last frame that it [walked](crate::Parser::walk_into).
#[derive(Debug, Default)]
pub struct Way {
    pub wrapping: Wrapping,
    /// The outermost tunnel's header, if that is read, and numbers or stamps its frames.
    pub erspan: Option<Erspan>,
    /// The outer addresses of each tunnel, be it read or not.
    pub(crate) tunnels: Vec<Addresses>,
    /// Mobile IPv6 names another endpoint than the IP header does. That is believed as one more tunnel would be.
    pub(crate) is_mobile: bool,
}

impl Way {
    #[inline(always)]
    pub(crate) fn clear(&mut self) {
        (self.wrapping, self.erspan, self.is_mobile) = (Wrapping::None, None, false);
        self.tunnels.clear();
    }

    #[inline(always)]
    pub(crate) fn depth(&self) -> u8 {
        self.tunnels.len() as u8
    }

    /// The ends that the operator would have to name for the frame to be read.
    pub fn unnamed_ends(&self) -> impl Iterator<Item = [IpAddr; 2]> {
        self.tunnels.iter().filter(|ends| !ends.are_tunnel_ends(false)).map(|ends| ends.ends())
    }
}
