//! A packet as the parser writes it and a tap logs it.
//!
//! Its endpoints stay unsorted, since a tap sorts them only once for each direction in a step.

use std::hint::select_unpredictable as select;

use crosstap_timing::CaptureTime;

use crate::{Extra, Flags, KeyWords, Marks, Packet, Row, Segment, Side};

/// All of a [`Packet`] but its time.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, align(32))]
pub struct Parsed {
    /// Its time is by the caller's own clock.
    pub row: Row,
    pub flow: Flow,
    pub extra: Extra,
}

/// One direction of a connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
pub struct Flow {
    /// The bytes of the source and the destination, as they end an IP header. Zeros precede those of IPv4.
    pub addresses: [u32; 8],
    /// The bytes of both ports, and above them one for IPv6.
    pub ports: u64,
}

/// The fields by which a segment is recognised at another tap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SegmentIdentity {
    pub ack: u32,
    seq: u32,
    /// The sequence number after its payload.
    pub end: u32,
    pub ts_ecr: u32,
    pub ts_val: u32,
    ip_id: u16,
    ttl: u8,
    flags: Flags,
    marks: Marks,
}

impl Parsed {
    #[inline(always)]
    pub fn packet(&self, time: CaptureTime) -> Packet {
        let (key, sender) = self.flow.key();
        Packet { key: key.flow_key(), segment: Segment { time, sender, ..self.segment() } }
    }

    #[inline(always)]
    pub fn identity(&self) -> SegmentIdentity {
        let Segment { seq, ack, len, ts_val, ts_ecr, ip_id, ttl, flags, marks, .. } = self.segment();
        SegmentIdentity { ack, seq, end: seq.wrapping_add(len), ts_ecr, ts_val, ip_id, ttl, flags, marks }
    }

    /// The packet's segment, whose time and sender are not set.
    #[inline(always)]
    pub(crate) fn segment(&self) -> Segment {
        self.row.segment(&self.extra, CaptureTime::ZERO, Side::Low)
    }

    /// Takes all but the segment's time and sender. The flow must have been set.
    #[inline(always)]
    pub fn set_segment(&mut self, segment: &Segment) {
        (self.row, self.extra) = Row::new(segment, self.row.time(), self.flow.is_v6());
    }
}

impl From<&Packet> for Parsed {
    fn from(Packet { key, segment }: &Packet) -> Parsed {
        let (low, high) = key.as_bytes().split_at(key.as_bytes().len() / 2);
        let ends = if segment.sender == Side::Low { [low, high] } else { [high, low] };
        let (mut addresses, mut ports, len) = ([0; 32], [0; 4], low.len() - 2);
        for (at, end) in ends.into_iter().enumerate() {
            addresses[32 - (2 - at) * len..][..len].copy_from_slice(&end[..len]);
            ports[2 * at..][..2].copy_from_slice(&end[len..]);
        }
        let mut parsed = Parsed { flow: Flow::new(&addresses, ports, len == 16), ..Parsed::default() };
        parsed.set_segment(segment);
        parsed
    }
}

/// In few and wide pieces, which suit a fast hasher.
impl std::hash::Hash for Flow {
    #[inline(always)]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        for &[low, high] in self.addresses.as_chunks().0 {
            hasher.write_u64(u64::from(high) << 32 | u64::from(low));
        }
        hasher.write_u64(self.ports);
    }
}

impl Flow {
    /// IPv4 takes only the last eight bytes of `addresses`.
    #[inline(always)]
    pub(crate) fn new(addresses: &[u8; 32], ports: [u8; 4], is_v6: bool) -> Flow {
        static KEPT: [[u32; 8]; 2] = [[0, 0, 0, 0, 0, 0, !0, !0], [!0; 8]];
        let (words, kept) = (addresses.as_chunks().0, &KEPT[usize::from(is_v6)]);
        Flow {
            addresses: std::array::from_fn(|at| u32::from_le_bytes(words[at]) & kept[at]),
            ports: u64::from(is_v6) << 32 | u64::from(u32::from_le_bytes(ports)),
        }
    }

    #[inline(always)]
    pub fn is_v6(&self) -> bool {
        self.ports >> 32 != 0
    }

    /// The other direction.
    pub fn reversed(mut self) -> Flow {
        let words = if self.ports >> 32 == 0 { 1 } else { 4 };
        self.addresses[8 - 2 * words..].rotate_left(words);
        Flow { ports: self.ports >> 32 << 32 | u64::from((self.ports as u32).rotate_left(16)), ..self }
    }

    /// As [`FlowKey::of`](crate::FlowKey::of). No predictor can guess the direction or the family, so it has no branch.
    #[inline(always)]
    pub fn key(&self) -> (KeyWords, Side) {
        self.key_as(self.is_v6())
    }

    /// As [`key`](Self::key), for a caller that knows the IP version.
    #[inline(always)]
    pub fn key_as(&self, is_v6: bool) -> (KeyWords, Side) {
        let [.., v4_source, v4_destination] = self.addresses;
        let word = |at: usize| u64::from(self.addresses[at]) | u64::from(self.addresses[at + 1]) << 32;
        let endpoint = |at: usize, v4: u32, port: u64| {
            (select(is_v6, word(at), v4.into()), select(is_v6, word(at + 2), 0), port & 0xffff)
        };
        let (source, destination) =
            (endpoint(0, v4_source, self.ports), endpoint(4, v4_destination, self.ports >> 16));
        let address =
            |end: (u64, u64, u64)| u128::from(end.0.swap_bytes()) << 64 | u128::from(end.1.swap_bytes());
        let high_sent = if address(source) == address(destination) {
            std::hint::cold_path();
            source.2.swap_bytes() > destination.2.swap_bytes()
        } else {
            address(source) > address(destination)
        };
        let sort = |a: u64, b: u64| (select(high_sent, b, a), select(high_sent, a, b));
        let ((low, high), (low_rest, high_rest)) =
            (sort(source.0, destination.0), sort(source.1, destination.1));
        let (low_port, high_port) = sort(source.2, destination.2);
        let words = [
            select(is_v6, low, low | low_port << 32 | high << 48),
            low_rest,
            select(is_v6, low_port | high << 16, 0),
            high >> 48 | high_rest << 16,
            select(is_v6, high_rest >> 48 | 36 << 32, high >> 16 | 12 << 32) | high_port << 16,
        ];
        (KeyWords::from_numbers(words), select(high_sent, Side::High, Side::Low))
    }
}

impl SegmentIdentity {
    #[inline(always)]
    pub fn seq(&self) -> u32 {
        self.seq
    }

    #[inline(always)]
    pub fn has_data(&self) -> bool {
        self.seq != self.end
    }

    #[inline(always)]
    pub fn flags(&self) -> Flags {
        self.flags
    }

    #[inline(always)]
    pub fn marks(&self) -> Marks {
        self.marks
    }

    #[inline(always)]
    pub fn ip_id(&self) -> u16 {
        self.ip_id
    }

    #[inline(always)]
    pub fn ttl(&self) -> u8 {
        self.ttl
    }
}
