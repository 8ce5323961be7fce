//! Whose tunnels are read.
//!
//! Anyone can send a packet from their own address that looks like a tunnel, and has other parties' addresses inside.
//! So the operator names the ends of the real ones, in a list that holds for the whole process. Without a list, a
//! parser enters a set number of tunnels: see [`TcpDepths`](crate::TcpDepths).

use std::net::IpAddr;
use std::sync::OnceLock;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::ip::Addresses;

static TUNNEL_ENDS: OnceLock<Vec<IpNet>> = OnceLock::new();

/// From now on, a tunnel is read if and only if `prefixes` hold both its outer addresses. Call it at most once, and
/// before any frame is parsed.
pub fn name_tunnel_ends(prefixes: Vec<IpNet>) {
    TUNNEL_ENDS.set(prefixes).expect("a process has one list of tunnel ends");
}

/// `None` if the operator has given no list.
pub fn tunnel_ends() -> Option<&'static [IpNet]> {
    TUNNEL_ENDS.get().map(Vec::as_slice)
}

impl Addresses {
    /// Whether a packet between these is believed if it names others as the true endpoints. `is_shallow` decides if
    /// there is no list.
    #[inline(always)]
    pub(crate) fn are_tunnel_ends(self, is_shallow: bool) -> bool {
        tunnel_ends().map_or(is_shallow, |prefixes| self.are_within(prefixes))
    }

    #[inline(always)]
    fn are_within(self, prefixes: &[IpNet]) -> bool {
        let is_within = |end: IpAddr| prefixes.iter().any(|prefix| prefix.contains(&end));
        let [source, destination] = self.ends();
        is_within(source) && is_within(destination)
    }

    /// Source, then destination.
    #[inline(always)]
    pub(crate) fn ends(self) -> [IpAddr; 2] {
        match self {
            Addresses::V4(both) => {
                let [source, destination]: [[u8; 4]; 2] = bytemuck::cast(both);
                [source.into(), destination.into()]
            }
            Addresses::V6(both) => {
                let [source, destination]: [[u8; 16]; 2] = bytemuck::cast(both);
                [source.into(), destination.into()]
            }
        }
    }
}

/// The tunnels with the most frames, in fixed memory. Once it is full, a new tunnel replaces the least busy one and
/// inherits its count. So a count may be too high, but no tunnel with over a sixteenth of the frames is missing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BusiestTunnels(Vec<TunnelCount>);

/// Both directions of one tunnel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TunnelCount {
    /// The lower address first.
    pub ends: [IpAddr; 2],
    pub frames: u64,
}

impl BusiestTunnels {
    const CAPACITY: usize = 16;

    pub fn add(&mut self, [a, b]: [IpAddr; 2], frames: u64) {
        let (ends, tunnels) = ([a.min(b), a.max(b)], &mut self.0);
        if tunnels.len() < Self::CAPACITY && tunnels.iter().all(|tunnel| tunnel.ends != ends) {
            tunnels.push(TunnelCount { ends, frames: 0 });
        }
        let mut at = tunnels.iter().position(|tunnel| tunnel.ends == ends).unwrap_or(tunnels.len() - 1);
        tunnels[at] = TunnelCount { ends, frames: tunnels[at].frames.saturating_add(frames) };
        while at > 0 && tunnels[at - 1].frames < tunnels[at].frames {
            tunnels.swap(at - 1, at);
            at -= 1;
        }
    }

    pub fn merge(&mut self, other: &BusiestTunnels) {
        other.0.iter().for_each(|tunnel| self.add(tunnel.ends, tunnel.frames));
    }

    /// The busiest first.
    pub fn all(&self) -> &[TunnelCount] {
        &self.0
    }

    /// The option that names all their ends.
    pub fn option(&self) -> String {
        let mut ends = Vec::new();
        for end in self.0.iter().flat_map(|tunnel| tunnel.ends).map(|end| end.to_string()) {
            if !ends.contains(&end) {
                ends.push(end);
            }
        }
        format!("--tunnel-ends {}", ends.join(","))
    }

    /// What an operator can do about these tunnels having been skipped.
    pub fn advice(&self) -> String {
        let (option, is_full) = (self.option(), self.0.len() == Self::CAPACITY);
        let more = if is_full { " (these are only the busiest: widen them to prefixes)" } else { "" };
        format!(
            "If those tunnels are yours, add `{option}`{more}. To skip them all, give `--tunnel-ends none`"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_tunnel_stays_first_among_any_number_of_strangers() {
        let (mut busiest, address) = (BusiestTunnels::default(), |n: u32| IpAddr::from(n.to_be_bytes()));
        for n in 0..100_000 {
            busiest.add([address(1000 + n), address(7)], 1);
            if n % 10 == 9 {
                busiest.add([address(1 + n / 10 % 2), address(2 - n / 10 % 2)], 1);
            }
        }
        assert_eq!(busiest.all().len(), BusiestTunnels::CAPACITY);
        assert_eq!(busiest.all()[0].ends, [address(1), address(2)]);
        assert!(busiest.option().starts_with("--tunnel-ends 0.0.0.1,0.0.0.2,0.0.0.7,"));
    }
}
