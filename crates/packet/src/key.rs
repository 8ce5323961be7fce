//! The direction-independent key of a connection.

use std::net::{IpAddr, SocketAddr};

/// Two TCP endpoints, each as address then port in network byte order, the lower endpoint first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum FlowKey {
    V4([u8; 12]),
    V6([u8; 36]),
}

impl Default for FlowKey {
    #[inline]
    fn default() -> FlowKey {
        FlowKey::V4([0; 12])
    }
}

/// One of a key's two endpoints. It says nothing about which one is the client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Side {
    #[default]
    Low = 0,
    High = 1,
}

impl Side {
    #[inline]
    pub fn other(self) -> Side {
        match self {
            Side::Low => Side::High,
            Side::High => Side::Low,
        }
    }
}

impl FlowKey {
    /// The key of a packet from `source` to `destination`, and the side that sent it.
    /// `None` if the addresses are of different families.
    pub fn of(source: SocketAddr, destination: SocketAddr) -> Option<(FlowKey, Side)> {
        let sender = if (source.ip(), source.port()) <= (destination.ip(), destination.port()) {
            Side::Low
        } else {
            Side::High
        };
        let (low, high) = if sender == Side::Low { (source, destination) } else { (destination, source) };
        fn join<const N: usize>(low: &[u8], low_port: u16, high: &[u8], high_port: u16) -> [u8; N] {
            let mut key = [0; N];
            for (half, (ip, port)) in key.chunks_mut(N / 2).zip([(low, low_port), (high, high_port)]) {
                half[..ip.len()].copy_from_slice(ip);
                half[ip.len()..].copy_from_slice(&port.to_be_bytes());
            }
            key
        }
        let key = match (low.ip(), high.ip()) {
            (IpAddr::V4(a), IpAddr::V4(b)) => {
                FlowKey::V4(join(&a.octets(), low.port(), &b.octets(), high.port()))
            }
            (IpAddr::V6(a), IpAddr::V6(b)) => {
                FlowKey::V6(join(&a.octets(), low.port(), &b.octets(), high.port()))
            }
            _ => return None,
        };
        Some((key, sender))
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            FlowKey::V4(bytes) => bytes,
            FlowKey::V6(bytes) => bytes,
        }
    }

    /// Five words that overlap to cover the key, and one for its family. Two keys are equal if these are.
    /// Hashing or comparing them needs no branch on the family, which no predictor can guess.
    #[inline(always)]
    pub fn words(&self) -> [u64; 6] {
        let bytes = self.as_bytes();
        let stride = std::hint::select_unpredictable(matches!(self, FlowKey::V4(_)), 1, 7);
        let word = |at: usize| u64::from_le_bytes(bytes[at * stride..][..8].try_into().expect("eight bytes"));
        [word(0), word(1), word(2), word(3), word(4), stride as u64]
    }

    /// `==` without a branch on the family.
    #[inline(always)]
    pub fn matches(&self, other: &FlowKey) -> bool {
        self.words().into_iter().zip(other.words()).fold(0, |differences, (a, b)| differences | a ^ b) == 0
    }

    #[inline]
    pub fn endpoint(&self, side: Side) -> SocketAddr {
        fn at<const N: usize>(key: &[u8], side: Side) -> SocketAddr
        where
            IpAddr: From<[u8; N]>,
        {
            let half = &key[side as usize * (N + 2)..];
            let ip: [u8; N] = std::array::from_fn(|i| half[i]);
            SocketAddr::new(ip.into(), u16::from_be_bytes([half[N], half[N + 1]]))
        }
        match self {
            FlowKey::V4(bytes) => at::<4>(bytes, side),
            FlowKey::V6(bytes) => at::<16>(bytes, side),
        }
    }
}
