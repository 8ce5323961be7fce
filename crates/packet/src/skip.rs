//! Why a frame gave no packet.

use serde::{Deserialize, Serialize};

/// The reason that a frame was not counted as a TCP segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Skip {
    /// ARP, LLDP and anything else that carries no IP.
    NotIp,
    /// IP without TCP inside. That includes ICMP errors that quote a TCP header, and encrypted tunnels.
    NotTcp,
    /// An IP fragment other than the one with which its datagram is counted.
    Fragment,
    /// The capture ends before the TCP header's window field.
    Truncated,
    /// A header contradicts itself or runs past the end of a whole packet, or headers are nested beyond reason.
    Malformed,
    /// The capture's link type is not one that the parser knows.
    UnknownLink,
    /// TCP inside a tunnel that is not [read](crate::tunnel_ends()).
    Tunnel,
}

impl Skip {
    pub const ALL: [Skip; 7] = [
        Skip::NotIp,
        Skip::NotTcp,
        Skip::Fragment,
        Skip::Truncated,
        Skip::Malformed,
        Skip::UnknownLink,
        Skip::Tunnel,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Skip::NotIp => "not_ip",
            Skip::NotTcp => "not_tcp",
            Skip::Fragment => "fragment",
            Skip::Truncated => "truncated",
            Skip::Malformed => "malformed",
            Skip::UnknownLink => "unknown_link",
            Skip::Tunnel => "tunnel",
        }
    }
}

/// Skipped frames by reason.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub struct SkipCounts([u64; Skip::ALL.len()]);

/// New reasons come last, so a tap's history from before one has a shorter list.
impl From<Vec<u64>> for SkipCounts {
    fn from(counts: Vec<u64>) -> SkipCounts {
        SkipCounts(std::array::from_fn(|at| counts.get(at).copied().unwrap_or(0)))
    }
}

impl From<SkipCounts> for Vec<u64> {
    fn from(counts: SkipCounts) -> Vec<u64> {
        counts.0.into()
    }
}

impl SkipCounts {
    #[inline]
    pub fn add(&mut self, skip: Skip) {
        self.0[skip as usize] += 1;
    }

    pub fn add_many(&mut self, skip: Skip, frames: u64) {
        self.0[skip as usize] += frames;
    }

    pub fn tunnels(&self) -> u64 {
        self.0[Skip::Tunnel as usize]
    }

    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    /// Every reason with its count, zeros included.
    pub fn iter(&self) -> impl Iterator<Item = (Skip, u64)> + use<> {
        Skip::ALL.into_iter().zip(self.0)
    }

    pub fn merge(&mut self, other: &SkipCounts) {
        for (count, more) in self.0.iter_mut().zip(other.0) {
            *count += more;
        }
    }
}
