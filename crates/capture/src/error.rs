//! What can go wrong with a capture.

use std::io;

/// A fault, with the name of the file, pipe or interface that has it.
#[derive(Debug, thiserror::Error)]
#[error("{name}: {fault}")]
pub struct CaptureError {
    pub name: String,
    pub fault: CaptureFault,
}

#[derive(Debug, thiserror::Error)]
pub enum CaptureFault {
    #[error("{0}")]
    Io(io::Error),
    #[error("is empty")]
    Empty,
    #[error("is not a pcap or pcapng capture")]
    Foreign,
    #[error("is a capture in {0}'s format; convert it with `editcap -F pcapng`")]
    OtherFormat(&'static str),
    #[error("is truncated after {frames} whole frames")]
    Truncated { frames: u64 },
    #[error("is damaged after {frames} whole frames: {detail}")]
    Damaged { frames: u64, detail: String },
    #[error(
        "its timestamps count nanoseconds, but its header says microseconds; change its magic number from a1b2c3d4 \
         to a1b23c4d"
    )]
    WrongUnit,
    #[error("no such network interface")]
    NoSuchInterface,
    #[error("capturing needs root, or the capabilities CAP_NET_RAW and CAP_BPF")]
    NotPermitted,
    #[error("the kernel does not take the capture's filter, which needs Linux 5.11 or later: {0}")]
    NoFilter(io::Error),
    #[error(
        "the interface is stacked on one in another network namespace, whose drops can be counted only with \
         CAP_NET_ADMIN; add that, or capture the card itself"
    )]
    HiddenParent,
    #[error("cannot read the card's counters of lost frames: {0}")]
    NoCounters(io::Error),
    #[error("cannot capture through XDP: {0}")]
    NoXdp(String),
    #[error("the interface is down; bring it up with `ip link set`")]
    InterfaceDown,
    #[error("the interface is in monitor mode, and its link type (802.11) is not supported")]
    Wireless,
    #[error("the interface was removed")]
    InterfaceRemoved,
    #[error("its XDP program was detached")]
    XdpDetached,
    #[error("capturing needs 1 to 64 rings, of 1 MiB to 2 GiB each")]
    RingSize,
}

impl From<io::Error> for CaptureFault {
    fn from(error: io::Error) -> CaptureFault {
        CaptureFault::Io(error)
    }
}
