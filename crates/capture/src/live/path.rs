//! Chooses between XDP and the packet rings.

use std::io;
use std::time::{Duration, Instant};

use super::clock::is_stamp_clock_shifted;
use super::ethtool::{Ethtool, MERGES};
use super::host_addresses::ip_addresses_behind;
use super::link::{InterfaceState, LinkId, Links};
use super::xdp::{self, Port, Xdp};

/// These run XDP on every frame, and do not count those that end there as `rx_dropped`, as ena and virtio_net do.
const KNOWN_DRIVERS: [&str; 9] =
    ["bnxt_en", "i40e", "ice", "igb", "igc", "ixgbe", "mlx4_en", "mlx5_core", "veth"];

/// The way by which the kernel hands over received frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CapturePath {
    /// XDP on a dedicated mirror port whose driver is known to suit, and else the packet rings.
    #[default]
    Auto,
    /// XDP on any port that takes it.
    Xdp,
    /// The packet rings.
    Packet,
}

/// Why an interface is not captured through XDP.
#[derive(Debug, thiserror::Error)]
pub enum NoXdp {
    #[error("that was asked for")]
    NotWanted,
    #[error("XDP is only for an Ethernet card or a veth, with nothing stacked on it")]
    NoPort,
    #[error(
        "the port has an IP address, and no tunnel ends are named, so it may not be dedicated to a mirror"
    )]
    NotDedicated,
    #[error("the port has an ingress qdisc, whose filters may want all frames")]
    Filtered,
    #[error("its driver, {0}, is not known to suit XDP")]
    UnknownDriver(String),
    #[error("the card merges segments (LRO)")]
    Merges,
    #[error("a real-time kernel may interrupt XDP")]
    RealTime,
    #[error("the agent is in a time namespace, and cannot read the clock that XDP does")]
    ShiftedClock,
    #[error("another capture ran on the port at this agent's start")]
    OtherCapture,
    #[error("an agent that was stopped, or another user's, had XDP on the port at this one's start")]
    OtherAgent,
    #[error("four other agents shared XDP on the port at this one's start")]
    NoSeat,
    #[error("the port has another XDP program")]
    OtherProgram,
    #[error("frames reach the port without passing XDP, as they do from `tc ... mirred ingress`")]
    Bypassed,
    #[error("XDP needs the capabilities CAP_NET_ADMIN and CAP_BPF")]
    NotPermitted,
    #[error(
        "the kernel refuses XDP, which needs Linux 6.6 or a recent 6.1, and a driver that has it at this MTU: {0}"
    )]
    Refused(io::Error),
}

impl NoXdp {
    /// Whether the cause ends with another capture.
    pub(super) fn may_pass(&self) -> bool {
        matches!(self, NoXdp::OtherCapture | NoXdp::OtherAgent)
    }
}

impl From<io::Error> for NoXdp {
    fn from(error: io::Error) -> NoXdp {
        match error.raw_os_error() {
            Some(libc::EPERM) => NoXdp::NotPermitted,
            Some(libc::EBUSY | libc::EEXIST) => NoXdp::OtherProgram,
            Some(libc::EUSERS) => NoXdp::NoSeat,
            _ => NoXdp::Refused(error),
        }
    }
}

/// Starts XDP with a pool of so many `bytes`, if that is `wanted` and harms nobody.
pub(super) fn start_xdp(
    wanted: CapturePath,
    links: &mut Links,
    mut link: InterfaceState,
    bytes: usize,
) -> Result<Xdp, NoXdp> {
    /// An agent that has attached the program may take this long until it answers, or until it has gone.
    const PATIENCE: Duration = Duration::from_secs(2);
    if wanted == CapturePath::Packet {
        return Err(NoXdp::NotWanted);
    }
    if is_stamp_clock_shifted() {
        return Err(NoXdp::ShiftedClock);
    }
    let (index, began) = (link.id.index, Instant::now());
    loop {
        match find_port(wanted, links, &link).and_then(|joined| Ok(Xdp::start(joined, index, bytes)?)) {
            Err(NoXdp::OtherProgram | NoXdp::OtherAgent) if began.elapsed() < PATIENCE => {}
            xdp => return xdp,
        }
        std::thread::sleep(PATIENCE / 100);
        link = links.get(link.id)?.ok_or(NoXdp::NoPort)?;
    }
}

/// `None` if the port is free for a new gate.
fn find_port(wanted: CapturePath, links: &mut Links, link: &InterfaceState) -> Result<Option<Port>, NoXdp> {
    // Only by joining does a successor give each frame the same time as the agent before it.
    if let Some(gate) = link.xdp_program
        && let Some(port) = Port::join(gate)?
    {
        return Ok(Some(port));
    }
    check_port(links, link)?;
    if wanted == CapturePath::Auto {
        check_dedicated(links, link)?;
    }
    if let Some(gate) = link.xdp_program {
        return Err(if xdp::has_agents(gate) { NoXdp::OtherAgent } else { NoXdp::OtherProgram });
    }
    // The card would restart its queues, and the other capture may not notice what it loses.
    if link.captures > 0 {
        return Err(NoXdp::OtherCapture);
    }
    Ok(None)
}

fn check_port(links: &mut Links, link: &InterfaceState) -> Result<(), NoXdp> {
    let is_port =
        link.hardware == libc::ARPHRD_ETHER && (link.is_card && !link.is_bundle || link.peer.is_some());
    if !is_port || link.has_master || links.has_further_addresses(link.id.index)? {
        Err(NoXdp::NoPort)
    } else if rustix::system::uname().version().to_string_lossy().contains("PREEMPT_RT") {
        Err(NoXdp::RealTime)
    } else if Ethtool::new()?.has_flag(link.id.index, MERGES) {
        Err(NoXdp::Merges)
    } else {
        Ok(())
    }
}

/// Attaching interrupts a card's traffic for a moment, which only a mirror's port is sure to bear.
fn check_dedicated(links: &mut Links, link: &InterfaceState) -> Result<(), NoXdp> {
    let takes_tunnels = crosstap_packet::tunnel_ends().is_some_and(|ends| !ends.is_empty());
    if !takes_tunnels && !ip_addresses_behind(link.address)?.is_empty() {
        return Err(NoXdp::NotDedicated);
    }
    if links.has_ingress_qdisc(link.id.index)? {
        return Err(NoXdp::Filtered);
    }
    let driver = Ethtool::new()?.driver(link.id.index).unwrap_or_else(|| "unnamed".into());
    if KNOWN_DRIVERS.contains(&&*driver) { Ok(()) } else { Err(NoXdp::UnknownDriver(driver)) }
}

/// Waits until the XDP of other agents passes all frames, once this capture has asked for promiscuous mode.
/// Returns whether there are any.
pub(super) fn wait_for_other_agents(links: &mut Links, id: LinkId) -> io::Result<bool> {
    let has_agents = links.get(id)?.and_then(|link| link.xdp_program).is_some_and(xdp::has_agents);
    if has_agents {
        std::thread::sleep(xdp::LEASE + xdp::LEASE / 10);
    }
    Ok(has_agents)
}
