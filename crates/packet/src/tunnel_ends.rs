//! Whose tunnels are believed.
//!
//! Anyone can send a packet from their own address that looks like a tunnel, and has other parties' addresses inside.
//! The list holds for the whole process: frames are also parsed to align clocks and to find missing time, and no such
//! reader may believe more than the one that counts.

use std::net::IpAddr;
use std::sync::OnceLock;

use ipnet::IpNet;

use crate::ip::Addresses;

static TUNNEL_ENDS: OnceLock<Vec<IpNet>> = OnceLock::new();

/// From now on, a tunnel is read only if `prefixes` hold both its outer addresses. Call it at most once, and before
/// any frame is parsed.
pub fn limit_tunnel_ends(prefixes: Vec<IpNet>) {
    TUNNEL_ENDS.set(prefixes).expect("a process has one list of tunnel ends");
}

/// `None` if all tunnels are believed.
pub fn tunnel_ends() -> Option<&'static [IpNet]> {
    TUNNEL_ENDS.get().map(Vec::as_slice)
}

impl Addresses {
    /// Whether a packet between these is believed if it names others as the true endpoints.
    #[inline(always)]
    pub(crate) fn are_tunnel_ends(self) -> bool {
        tunnel_ends().is_none_or(|prefixes| self.are_within(prefixes))
    }

    #[inline(never)]
    fn are_within(self, prefixes: &[IpNet]) -> bool {
        self.ends().iter().all(|end| prefixes.iter().any(|prefix| prefix.contains(end)))
    }

    /// Source, then destination.
    pub(crate) fn ends(self) -> [IpAddr; 2] {
        match self {
            Addresses::V4(both) => [0, 1].map(|end| both.as_chunks::<4>().0[end].into()),
            Addresses::V6(both) => [0, 1].map(|end| both.as_chunks::<16>().0[end].into()),
        }
    }
}
