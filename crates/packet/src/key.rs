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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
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

    #[inline(always)]
    pub fn words(&self) -> KeyWords {
        let bytes = self.as_bytes();
        let (first, rest) = bytes.split_first_chunk().expect("a key is longer");
        let middle = rest.first_chunk::<24>().unwrap_or(&[0; 24]).as_chunks().0;
        let last = u32::from_le_bytes(*bytes.last_chunk().expect("a key is longer"));
        let last = u64::from(last) | (bytes.len() as u64) << 32;
        KeyWords([*first, middle[0], middle[1], middle[2], last.to_le_bytes()])
    }

    #[inline(always)]
    pub fn endpoint(&self, side: Side) -> SocketAddr {
        self.address_and_port(side).into()
    }

    #[inline(always)]
    pub fn address_and_port(&self, side: Side) -> (IpAddr, u16) {
        #[inline(always)]
        fn at<const N: usize>(key: &[u8], side: Side) -> (IpAddr, u16)
        where
            IpAddr: From<[u8; N]>,
        {
            let half = &key[side as usize * (N + 2)..];
            let ip: [u8; N] = *half.first_chunk().expect("a key holds two endpoints");
            (ip.into(), u16::from_be_bytes([half[N], half[N + 1]]))
        }
        match self {
            FlowKey::V4(bytes) => at::<4>(bytes, side),
            FlowKey::V6(bytes) => at::<16>(bytes, side),
        }
    }
}

/// A key of either family in one shape, so that hashing and comparing need no branch on the family:
/// its first 8 bytes, the next 24 or zeros, and its last 4 with its length.
#[derive(Clone, Copy, Debug)]
pub struct KeyWords([[u8; 8]; 5]);

impl KeyWords {
    #[inline(always)]
    pub(crate) fn from_numbers([a, b, c, d, e]: [u64; 5]) -> KeyWords {
        KeyWords([a.to_le_bytes(), b.to_le_bytes(), c.to_le_bytes(), d.to_le_bytes(), e.to_le_bytes()])
    }

    #[inline(always)]
    pub fn flow_key(&self) -> FlowKey {
        self.v6().map_or_else(|| FlowKey::V4(self.v4()), |&bytes| FlowKey::V6(bytes))
    }

    #[inline(always)]
    pub fn numbers(&self) -> [u64; 5] {
        let [a, b, c, d, e] = self.0;
        let number = u64::from_le_bytes;
        [number(a), number(b), number(c), number(d), number(e)]
    }

    #[inline(always)]
    pub fn matches(&self, other: &KeyWords) -> bool {
        self.numbers().into_iter().zip(other.numbers()).all(|(a, b)| a == b)
    }

    /// The key's bytes, if it is an IPv6 key.
    #[inline(always)]
    pub fn v6(&self) -> Option<&[u8; 36]> {
        self.0.as_flattened().first_chunk().filter(|key| usize::from(self.0[4][4]) == key.len())
    }

    /// The key's bytes, supposing that it is an IPv4 key.
    #[inline(always)]
    pub fn v4(&self) -> [u8; 12] {
        let mut key = [0; 12];
        key[..8].copy_from_slice(&self.0[0]);
        key[8..].copy_from_slice(&self.0[4][..4]);
        key
    }
}
