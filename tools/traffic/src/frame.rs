//! Header bytes, as a tap with a snap length would capture them.

use crosstap_packet::{Flags, Frame, Marks};

use crate::address::{Ends, V6_PREFIX};
use crate::wire::Header;

/// No frame's headers are longer. Payload is never captured.
pub const SNAP_LEN: usize = 98;
const ETHERNET: [u8; 12] = [2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2];
const WINDOW_SCALE: u8 = 9;

/// A packet as one tap sees it. It waits a round trip for its turn, and so comes from main memory: hence one cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Sighting {
    /// The source, then the destination.
    addresses: [[u8; 12]; 2],
    ports: [u16; 2],
    ipv6: bool,
    seq: u32,
    ack: u32,
    ts_val: u32,
    ts_ecr: u32,
    /// A SYN has no SACK block, and has its MSS here.
    sack: [u32; 2],
    len: u16,
    window: u16,
    ip_id: u16,
    ttl: u8,
    flags: Flags,
    options: Marks,
    /// Its time within its block.
    pub offset_us: u16,
}

const _: () = assert!(size_of::<Sighting>() == 64);

impl Sighting {
    #[inline(always)]
    pub fn new(Ends { addresses, ports, ipv6 }: Ends, header: Header, offset_us: u16) -> Sighting {
        let Header { seq, ack, ts_val, ts_ecr, sack, len, window, ip_id, mss, ttl, flags, options } = header;
        let sack = if flags.any(Flags::SYN) { [mss.into(), 0] } else { sack };
        Sighting {
            addresses,
            ports,
            ipv6,
            seq,
            ack,
            ts_val,
            ts_ecr,
            sack,
            len,
            window,
            ip_id,
            ttl,
            flags,
            options,
            offset_us,
        }
    }
}

#[derive(Clone, Copy)]
struct Slot {
    bytes: [u8; SNAP_LEN],
    captured: u16,
    wire_len: u16,
    offset_us: u16,
}

/// Consecutive frames of one tap. Reuse it from one `fill` to the next.
#[derive(Default)]
pub struct Block {
    slots: Vec<Slot>,
    len: usize,
    from_us: u64,
    watermark_us: u64,
}

impl Block {
    /// The frames, in time order.
    #[inline]
    pub fn frames(&self) -> impl ExactSizeIterator<Item = Frame<'_>> {
        self.slots[..self.len].iter().map(|slot| Frame {
            time_us: self.from_us + u64::from(slot.offset_us),
            link_type: 1,
            wire_len: slot.wire_len.into(),
            data: &slot.bytes[..slot.captured.into()],
        })
    }

    /// This block's frames are stamped before this, and no later block's are.
    pub fn watermark_us(&self) -> u64 {
        self.watermark_us
    }

    pub(crate) fn render<'a>(
        &mut self,
        span_us: std::ops::Range<u64>,
        sightings: impl ExactSizeIterator<Item = &'a Sighting>,
    ) {
        (self.from_us, self.watermark_us, self.len) = (span_us.start, span_us.end, sightings.len());
        if self.slots.len() < self.len {
            self.slots
                .resize(self.len, Slot { bytes: [0; SNAP_LEN], captured: 0, wire_len: 0, offset_us: 0 });
        }
        for (slot, sighting) in self.slots.iter_mut().zip(sightings) {
            let captured = write_headers(sighting, &mut slot.bytes);
            (slot.captured, slot.offset_us) = (captured, sighting.offset_us);
            slot.wire_len = (captured + sighting.len).max(60);
        }
    }
}

#[inline(always)]
fn put<const N: usize>(out: &mut [u8], at: usize, bytes: [u8; N]) {
    out[at..at + N].copy_from_slice(&bytes);
}

/// Returns the length of the headers.
#[inline]
fn write_headers(header: &Sighting, out: &mut [u8; SNAP_LEN]) -> u16 {
    put(out, 0, ETHERNET);
    let [source, destination] = header.addresses;
    if header.ipv6 {
        let tcp_len = write_tcp(header, &mut out[54..]);
        put(out, 12, [0x86, 0xdd, 0x60, 0, 0, 0]);
        put(out, 18, (tcp_len + header.len).to_be_bytes());
        put(out, 20, [6, header.ttl]);
        put(out, 22, V6_PREFIX);
        put(out, 26, source);
        put(out, 38, V6_PREFIX);
        put(out, 42, destination);
        54 + tcp_len
    } else {
        let tcp_len = write_tcp(header, &mut out[34..]);
        let address = |bytes: [u8; 12]| u32::from_be_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]);
        let mut words = [
            0x4500_0000 | u32::from(20 + tcp_len + header.len),
            u32::from(header.ip_id) << 16 | 0x4000,
            u32::from(header.ttl) << 24 | 6 << 16,
            address(source),
            address(destination),
        ];
        let sum: u32 = words.iter().map(|word| (word >> 16) + (word & 0xffff)).sum();
        let sum = (sum >> 16) + (sum & 0xffff);
        words[2] |= !(sum + (sum >> 16)) & 0xffff;
        put(out, 12, [0x08, 0x00]);
        for (index, word) in words.into_iter().enumerate() {
            put(out, 14 + 4 * index, word.to_be_bytes());
        }
        34 + tcp_len
    }
}

/// Returns the header's length. The checksum, which covers payload that is not there, stays zero.
#[inline(always)]
fn write_tcp(header: &Sighting, out: &mut [u8]) -> u16 {
    put(out, 0, header.ports[0].to_be_bytes());
    put(out, 2, header.ports[1].to_be_bytes());
    put(out, 4, header.seq.to_be_bytes());
    put(out, 8, header.ack.to_be_bytes());
    put(out, 14, header.window.to_be_bytes());
    put(out, 16, [0; 4]);
    let syn = header.flags.any(Flags::SYN);
    let mut len = 20;
    if syn {
        let [high, low] = (header.sack[0] as u16).to_be_bytes();
        put(out, 20, [2, 4, high, low, 1, 3, 3, WINDOW_SCALE]);
        len = 28;
    }
    // A SYN offers SACK in the two bytes that otherwise pad the timestamps.
    let [first, second] = if syn { [4, 2] } else { [1, 1] };
    if header.options.any(Marks::TIMESTAMPS) {
        put(out, len, [first, second, 8, 10]);
        put(out, len + 4, header.ts_val.to_be_bytes());
        put(out, len + 8, header.ts_ecr.to_be_bytes());
        len += 12;
    } else if syn {
        put(out, len, [1, 1, first, second]);
        len += 4;
    }
    if header.options.any(Marks::SACK) {
        put(out, len, [1, 1, 5, 10]);
        put(out, len + 4, header.sack[0].to_be_bytes());
        put(out, len + 8, header.sack[1].to_be_bytes());
        len += 12;
    }
    put(out, 12, [(len as u8) << 2, header.flags.0]);
    len as u16
}
