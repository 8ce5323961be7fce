//! Header bytes, as a tap with a snap length would capture them.

use crosstap_packet::{Flags, Frame, Marks};
use crosstap_timing::{CaptureTime, Micros};

use crate::address::{Ends, V6_PREFIX};
use crate::wire::Header;

/// No frame's headers are longer. Payload is never captured.
pub const SNAP_LEN: usize = 98;
const ETHERNET: [u8; 12] = [2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2];
const WINDOW_SCALE: u8 = 9;

/// What all packets of one direction have in common at one tap, in network byte order.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Direction {
    /// The source, then the destination.
    addresses: [[u8; 12]; 2],
    ports: [[u8; 2]; 2],
}

impl Direction {
    #[inline(always)]
    pub fn new(ends: &Ends, sender: usize) -> Direction {
        Direction {
            addresses: [ends.addresses[sender], ends.addresses[1 - sender]],
            ports: [ends.ports[sender].to_be_bytes(), ends.ports[1 - sender].to_be_bytes()],
        }
    }
}

/// A packet as one tap sees it. It waits a round trip for its turn, and so comes from main memory: hence one cache line.
/// Fields that are neighbours in the frame are neighbours here, and in network byte order, so they are copied at once.
#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Sighting {
    direction: Direction,
    /// The TCP header from the sequence number to the window, but for its length.
    tcp: [u32; 3],
    timestamps: [u32; 2],
    /// The SACK block. A SYN has none, and has its MSS and window scale options here.
    extra: [u32; 2],
    len: u16,
    ip_id: u16,
    ttl: u8,
    /// Its place in [`LAYOUTS`].
    layout: u8,
    /// Its time within its block.
    pub offset_us: u16,
}

const _: () = assert!(size_of::<Sighting>() == 64);

impl Sighting {
    #[inline(always)]
    pub fn new(direction: &Direction, ipv6: bool, header: &Header, offset_us: u16) -> Sighting {
        let syn = header.flags.any(Flags::SYN);
        let [high, low] = header.mss.to_be_bytes();
        let control = u32::from(header.flags.0) << 16 | u32::from(header.window);
        Sighting {
            direction: *direction,
            tcp: [header.seq.to_be(), header.ack.to_be(), control.to_be()],
            timestamps: [header.ts_val.to_be(), header.ts_ecr.to_be()],
            extra: match syn {
                true => [u32::from_ne_bytes([2, 4, high, low]), u32::from_ne_bytes([1, 3, 3, WINDOW_SCALE])],
                false => [header.sack[0].to_be(), header.sack[1].to_be()],
            },
            len: header.len,
            ip_id: header.ip_id,
            ttl: header.ttl,
            layout: (Layout::IPV6 * u8::from(ipv6))
                | (Layout::SYN * u8::from(syn))
                | (Layout::TIMESTAMPS * u8::from(header.options.any(Marks::TIMESTAMPS)))
                | (Layout::SACK * u8::from(header.options.any(Marks::SACK))),
            offset_us,
        }
    }
}

/// A field that a frame lacks is written here, beyond its end.
const NOWHERE: u8 = SNAP_LEN as u8;
/// A frame's *slot* holds its bytes, and then three 16-bit numbers: its captured length, its length on the wire, and
/// its time within the block.
const SLOT_BYTES: usize = SNAP_LEN + 6;
/// No write at a place that a [`Layout`] can name goes beyond this, so none needs a check of its bounds.
const REACH: usize = 256 + 16 + 28;

/// Consecutive frames of one tap. Reuse it from one `fill` to the next.
#[derive(Default)]
pub struct Block {
    slots: Vec<u8>,
    len: usize,
    from: CaptureTime,
    watermark: CaptureTime,
}

impl Block {
    /// The frames, in time order.
    #[inline]
    pub fn frames(&self) -> impl ExactSizeIterator<Item = Frame<'_>> {
        self.slots.as_chunks::<SLOT_BYTES>().0[..self.len].iter().map(|slot| {
            let number = |at: usize| u16::from_ne_bytes([slot[SNAP_LEN + at], slot[SNAP_LEN + at + 1]]);
            Frame {
                time: self.from + Micros::from_micros(number(4).into()),
                link_type: 1,
                wire_len: number(2).into(),
                data: &slot[..number(0).into()],
            }
        })
    }

    /// This block's frames are stamped before this, and no later block's are.
    pub fn watermark(&self) -> CaptureTime {
        self.watermark
    }

    pub(crate) fn render<'a>(
        &mut self,
        span: std::ops::Range<CaptureTime>,
        sightings: impl ExactSizeIterator<Item = &'a Sighting>,
    ) {
        (self.from, self.watermark, self.len) = (span.start, span.end, sightings.len());
        self.slots.resize(self.slots.len().max(self.len * SLOT_BYTES + REACH), 0);
        let mut free = &mut self.slots[..];
        for sighting in sightings {
            let slot = free.first_chunk_mut().expect("there is room after the last slot");
            let captured = write_headers(sighting, slot);
            put(slot, SNAP_LEN, captured.to_ne_bytes());
            put(slot, SNAP_LEN + 2, (captured + sighting.len).max(60).to_ne_bytes());
            put(slot, SNAP_LEN + 4, sighting.offset_us.to_ne_bytes());
            free = &mut free[SLOT_BYTES..];
        }
    }
}

#[inline(always)]
fn put<const N: usize>(out: &mut [u8], at: usize, bytes: [u8; N]) {
    out[at..at + N].copy_from_slice(&bytes);
}

#[inline(always)]
fn put_words<const N: usize>(out: &mut [u8], at: usize, words: [u32; N]) {
    (0..N).for_each(|index| put(out, at + 4 * index, words[index].to_ne_bytes()));
}

/// Where one kind of frame has its fields, and its constant bytes. Kinds alternate at random, so branches on them
/// would be mispredicted.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Layout {
    /// From the EtherType to the source address, or to the end of its prefix.
    ip: [u8; 16],
    /// From the TCP checksum on. That covers payload that is not there, and stays zero.
    options: [u8; 28],
    /// What the IP header's length counts beside the payload.
    overhead: u8,
    captured: u8,
    /// The byte that holds the TCP header's length.
    data_offset: u8,
    ip_len_at: u8,
    ip_id_at: u8,
    ttl_at: u8,
    checksum_at: u8,
    destination_at: u8,
    tcp_at: u8,
    timestamps_at: u8,
    extra_at: u8,
}

static LAYOUTS: [Layout; 16] = {
    let (mut layouts, mut kind) = ([Layout::new(0); 16], 0);
    while kind < layouts.len() {
        layouts[kind] = Layout::new(kind as u8);
        kind += 1;
    }
    layouts
};

impl Layout {
    const IPV6: u8 = 8;
    const SYN: u8 = 4;
    const SACK: u8 = 2;
    const TIMESTAMPS: u8 = 1;

    const fn new(kind: u8) -> Layout {
        const STAMPS: [u8; 4] = [1, 1, 8, 10];
        const BLOCK: [u8; 4] = [1, 1, 5, 10];
        const FIELD: [u8; 4] = [0; 4];
        let ipv6 = kind & Layout::IPV6 != 0;
        let tcp_at = if ipv6 { 54 } else { 34 };
        let at = tcp_at + 20;
        let (words, timestamps_at, extra_at): (&[[u8; 4]], _, _) =
            match (kind & Layout::SYN != 0, kind & Layout::TIMESTAMPS != 0, kind & Layout::SACK != 0) {
                // A SYN offers SACK in the two bytes that otherwise pad the timestamps.
                (true, true, _) => (&[FIELD, FIELD, [4, 2, 8, 10], FIELD, FIELD], at + 12, at),
                (true, false, _) => (&[FIELD, FIELD, [1, 1, 4, 2]], NOWHERE, at),
                (false, true, true) => (&[STAMPS, FIELD, FIELD, BLOCK, FIELD, FIELD], at + 4, at + 16),
                (false, true, false) => (&[STAMPS, FIELD, FIELD], at + 4, NOWHERE),
                (false, false, true) => (&[BLOCK, FIELD, FIELD], NOWHERE, at + 4),
                (false, false, false) => (&[], NOWHERE, NOWHERE),
            };
        let mut options = [0; 28];
        options.split_at_mut(4).1.split_at_mut(4 * words.len()).0.copy_from_slice(words.as_flattened());
        let (tcp_len, [a, b, c, d]) = (20 + 4 * words.len() as u8, V6_PREFIX);
        let (ip, overhead) = match ipv6 {
            true => ([0x86, 0xdd, 0x60, 0, 0, 0, 0, 0, 6, 0, a, b, c, d, 0, 0], tcp_len),
            false => ([0x08, 0x00, 0x45, 0, 0, 0, 0, 0, 0x40, 0, 0, 6, 0, 0, 0, 0], 20 + tcp_len),
        };
        let [ip_len_at, ip_id_at, ttl_at, checksum_at, destination_at] =
            if ipv6 { [18, NOWHERE, 21, NOWHERE, 42] } else { [16, 18, 22, 24, 30] };
        Layout {
            ip,
            options,
            overhead,
            captured: tcp_at + tcp_len,
            data_offset: tcp_len << 2,
            ip_len_at,
            ip_id_at,
            ttl_at,
            checksum_at,
            destination_at,
            tcp_at,
            timestamps_at,
            extra_at,
        }
    }
}

/// Returns the length of the headers. Later fields overwrite what an IPv4 frame has no use for.
#[inline(always)]
fn write_headers(sighting: &Sighting, out: &mut [u8; REACH]) -> u16 {
    let layout = &LAYOUTS[usize::from(sighting.layout) % LAYOUTS.len()];
    let Direction { addresses: [source, destination], ports } = &sighting.direction;
    let (ip_len, tcp_at) = (u16::from(layout.overhead) + sighting.len, usize::from(layout.tcp_at));
    put(out, 0, ETHERNET);
    put(out, 12, layout.ip);
    put(out, layout.ip_len_at.into(), ip_len.to_be_bytes());
    put(out, layout.ip_id_at.into(), sighting.ip_id.to_be_bytes());
    put(out, layout.ttl_at.into(), [sighting.ttl]);
    put(out, layout.checksum_at.into(), ipv4_checksum(sighting, ip_len).to_be_bytes());
    put(out, 26, *source);
    put(out, 38, V6_PREFIX);
    put(out, layout.destination_at.into(), *destination);
    out[tcp_at..tcp_at + 4].copy_from_slice(ports.as_flattened());
    put_words(out, tcp_at + 4, sighting.tcp);
    put(out, tcp_at + 12, [layout.data_offset]);
    put(out, tcp_at + 16, layout.options);
    put_words(out, layout.timestamps_at.into(), sighting.timestamps);
    put_words(out, layout.extra_at.into(), sighting.extra);
    layout.captured.into()
}

#[inline(always)]
fn ipv4_checksum(sighting: &Sighting, ip_len: u16) -> u16 {
    /// The version and header length, "don't fragment", and the protocol.
    const CONSTANT_WORDS: u64 = 0x4500 + 0x4000 + 6;
    let address = |end: usize| {
        u64::from(u32::from_be_bytes(
            *sighting.direction.addresses[end].first_chunk().expect("4 of 12 bytes"),
        ))
    };
    let fields = u64::from(ip_len) + u64::from(sighting.ip_id) + (u64::from(sighting.ttl) << 8);
    // A ones' complement sum is a remainder by 0xffff, except that it is never zero.
    0xfffe - ((CONSTANT_WORDS - 1 + fields + address(0) + address(1)) % 0xffff) as u16
}
