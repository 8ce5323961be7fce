//! Turns a fuzzer's bytes into packets, so that targets start from real encodings and not from noise.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crosstap_packet::{Flags, FlowKey, Marks, Packet, Segment, TapId};
use crosstap_tcp::Rules;
use crosstap_timing::{CaptureTime, Micros};

pub const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);
pub const RULES: Rules = Rules {
    idle_timeout: Micros::from_secs(18),
    resume_window: Micros::from_secs(600),
    max_skew: Micros::from_millis(250),
};

/// Packets on a few keys, in time order, and some damage to do to whatever is made of them.
pub struct Script<'a> {
    pub packets: Vec<(TapId, Packet)>,
    /// Two bytes of position and one to flip there.
    edits: &'a [[u8; 3]],
}

impl Script<'_> {
    pub const TAPS: TapId = 8;

    pub fn new(input: &[u8]) -> Script<'_> {
        let (edits, packets) = input.split_at(input.len().min(12));
        let mut time = START;
        let packets = packets.as_chunks().0.iter().map(|bytes| packet(bytes, &mut time)).collect();
        Script { packets, edits: edits.as_chunks().0 }
    }

    pub fn damage(&self, bytes: &mut [u8]) {
        for &[low, high, flip] in self.edits {
            bytes[usize::from(u16::from_le_bytes([low, high])) % bytes.len()] ^= flip;
        }
    }
}

/// Small bytes give small numbers, so that sequence numbers often meet; large ones reach all 32 bits.
fn number(byte: u8) -> u32 {
    match byte {
        0..128 => u32::from(byte / 4) * 100 + u32::from(byte % 4),
        128..224 => 1 << (byte % 32),
        224.. => u32::from(255 - byte).wrapping_mul(100).wrapping_neg().wrapping_sub(1),
    }
}

fn packet(bytes: &[u8; 12], time: &mut CaptureTime) -> (TapId, Packet) {
    let &[who, wait, flags, marks, seq, ack, len, ts_val, ts_ecr, sack, window, id] = bytes;
    *time += Micros::from_narrow(number(wait) % (1 << 25));
    let ip: IpAddr = if who & 1 == 0 { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() };
    let ends = [SocketAddr::new(ip, 80), SocketAddr::new(ip, 1000 + u16::from(who >> 1 & 7))];
    let from = usize::from(who >> 4 & 1);
    let (key, sender) = FlowKey::of(ends[from], ends[1 - from]).expect("one family");
    let flags = Flags(flags);
    let marks = Marks(marks & if Marks(marks).any(Marks::SACK) { 0x1f } else { 0x1f & !Marks::DSACK.0 });
    let announced = |mark, value| if marks.any(mark) { value } else { 0 };
    let segment = Segment {
        time: *time,
        seq: number(seq),
        ack: number(ack),
        len: number(len),
        ts_val: announced(Marks::TIMESTAMPS, number(ts_val)),
        ts_ecr: announced(Marks::TIMESTAMPS, number(ts_ecr)),
        sack_start: announced(Marks::SACK, number(sack)),
        sack_end: announced(Marks::SACK, number(sack.wrapping_add(4))),
        window: number(window) as u16,
        ip_id: if ip.is_ipv4() { u16::from(id >> 2) } else { 0 },
        mss: if flags.any(Flags::SYN) { u16::from(window) * 10 } else { 0 },
        ttl: 64 - (id & 3),
        flags,
        marks,
        sender,
    };
    (TapId::from(who >> 5), Packet { key, segment })
}
