//! Which UDP ports carry which tunnel: the usual ones, and those that the operator has configured.

use std::sync::OnceLock;

/// A tunnel that runs over UDP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UdpTunnel {
    Vxlan,
    /// Inside a Cisco ACI fabric.
    AciVxlan,
    Geneve,
    GtpU,
    Mpls,
    Gre,
    Gue,
    L2tp,
    Lisp,
    Capwap,
    Teredo,
    Tzsp,
    JuniperMirror,
}

static PORTS: OnceLock<Vec<(UdpTunnel, u16)>> = OnceLock::new();

/// From now on these ports carry these tunnels, whatever else is usual there. Call it at most once, and before any
/// frame is parsed.
pub fn name_tunnel_ports(ports: Vec<(UdpTunnel, u16)>) {
    PORTS.set(ports).expect("a process has one list of tunnel ports");
}

pub fn tunnel_ports() -> Option<&'static [(UdpTunnel, u16)]> {
    PORTS.get().map(Vec::as_slice)
}

impl UdpTunnel {
    /// Every kind, with the name that users give it.
    pub const NAMED: [(&str, UdpTunnel); 13] = [
        ("vxlan", UdpTunnel::Vxlan),
        ("aci-vxlan", UdpTunnel::AciVxlan),
        ("geneve", UdpTunnel::Geneve),
        ("gtp-u", UdpTunnel::GtpU),
        ("mpls", UdpTunnel::Mpls),
        ("gre", UdpTunnel::Gre),
        ("gue", UdpTunnel::Gue),
        ("l2tp", UdpTunnel::L2tp),
        ("lisp", UdpTunnel::Lisp),
        ("capwap", UdpTunnel::Capwap),
        ("teredo", UdpTunnel::Teredo),
        ("tzsp", UdpTunnel::Tzsp),
        ("juniper-mirror", UdpTunnel::JuniperMirror),
    ];

    /// The tunnel that a datagram with these ports is taken for.
    #[inline(always)]
    pub fn on(source: u16, destination: u16) -> Option<UdpTunnel> {
        use UdpTunnel::*;
        if let Some(kind) = tunnel_ports().and_then(|ports| UdpTunnel::among(ports, source, destination)) {
            return Some(kind);
        }
        Some(match (source, destination) {
            // The standard's port, the generic protocol extension's, and Linux's from before the standard.
            (_, 4789 | 4790 | 8472) => Vxlan,
            (_, 6081) => Geneve,
            (_, 6635) => Mpls,
            (_, 4754) => Gre,
            (_, 2152) | (2152, _) => GtpU,
            (_, 1701) | (1701, _) => L2tp,
            (_, 37008) => Tzsp,
            (_, 30030) => JuniperMirror,
            (_, 4341) => Lisp,
            (_, 48879) => AciVxlan,
            (_, 6080) => Gue,
            (_, 5247) | (5247, _) => Capwap,
            (_, 3544) | (3544, _) => Teredo,
            _ => return None,
        })
    }

    #[inline(never)]
    fn among(ports: &[(UdpTunnel, u16)], source: u16, destination: u16) -> Option<UdpTunnel> {
        use UdpTunnel::*;
        // These answer to whichever port the peer sent from.
        let answers = |kind| matches!(kind, GtpU | L2tp | Capwap | Teredo);
        let is_on =
            |&&(kind, port): &&(UdpTunnel, u16)| port == destination || (port == source && answers(kind));
        ports.iter().find(is_on).map(|&(kind, _)| kind)
    }
}
