//! Version 2.
//!
//! A slice holds one *run* for each key, and a run holds the packets, or *items*, of both directions in the tap's order.
//!
//! | bytes | content |
//! |---|---|
//! | 1 | version |
//! | 3 varints | how many IPv4 runs, IPv6 runs and bytes of items |
//! | | each run's items |
//! | | the directory: each run's size and key, IPv4 first |
//!
//! # Directory entry
//!
//! The size's two lowest bits choose its form. The two numbers follow from the low bits up.
//!
//! | form | bytes | bits for the items less one | for the items' bytes |
//! |---|---|---|---|
//! | 0 | 1 | 0 | 6 |
//! | 1 | 2 | 5 | 9 |
//! | 2 | 4 | 13 | 17 |
//! | 3 | 9 | 32, from the second byte on | 32 |
//!
//! An IPv4 key takes its 12 bytes. An IPv6 key is a mask, then for each endpoint the non-zero ones of its four 4-byte words,
//! and its port. Bits 0 to 3 of the mask are the lower endpoint's words, and bits 4 to 7 the higher's. Each address's first
//! word is XORed with the same word of the slice's previous IPv6 key.
//!
//! # A run's first item
//!
//! It begins with a control byte, whose lowest bit says that the higher endpoint sent it. Each other bit announces a field.
//!
//! | bit | bytes | content |
//! |---|---|---|
//! | | 3 | whether more follows, and above that the time within the step in µs |
//! | | 1, 4, 2 | TTL, sequence number, window |
//! | 1, 2, 3 | 4 each | ACK, TSval, TSecr |
//! | 4, 5 | 2 each | IP ID, length |
//! | 6 | 1 | flags, XOR SYN if it has an MSS, or else XOR ACK |
//! | 7 | 2 | MSS |
//! | | 4, 4 | time and length, if one does not fit above. The time there is then all ones |
//!
//! # A later item
//!
//! It is a control byte, the number of a layout, eight *lanes*, and any more. From its low bits up, the control byte has whether the
//! higher endpoint sent it, whether more follows, and the six lowest flags. A lane is the difference from what is expected of the
//! sender. Signed ones are zigzag-coded.
//!
//! | lane | content | expected |
//! |---|---|---|
//! | 0 | time in µs | the run's previous item's, in either direction |
//! | 1 | IP ID | the last one, plus 1 unless that was zero |
//! | 2 | sequence number, signed | the end of the last item's payload |
//! | 3 | ACK | the last one |
//! | 4 | TSval, signed | the last one, plus the milliseconds since if it had timestamps |
//! | 5 | TSecr, signed | the same, or the previous item's TSval if the other endpoint sent that |
//! | 6 | length | zero |
//! | 7 | window, signed | the last one |
//!
//! In lanes 3 and 6, the sender's last difference that was not zero changes places with 1.
//!
//! A layout gives each lane a width, as [`LAYOUTS`] lists them. The lanes follow from the low bits up, to the end of a byte. The highest
//! number stands for loose lanes: twice a byte with two bits a lane, which choose 0, 1, 2 or 4 bytes, and four lanes.
//!
//! After a run's first item, the other endpoint is expected to mirror it: with its window, TTL and marks, and with sequence and ACK
//! swapped, and TSval and TSecr. A SYN takes a number there.
//!
//! # More
//!
//! It is a byte that lists fields, and then those. The marks are expected to be the sender's last ones, less SACK and D-SACK. In a
//! first item they are expected to be the timestamps mark if TSval is not zero.
//!
//! | bit | bytes | content |
//! |---|---|---|
//! | 0 and 1 | twice 0, 2, 3 or 4 | the SACK block's start less the ACK, signed; its length. It implies the SACK mark |
//! | 2 | 1 | marks, XOR the expected ones |
//! | 3 | 1 | flags, XOR those given so far |
//! | 4 | 1 | TTL, XOR the sender's last one |
//! | 5 | 2 | MSS, XOR any given so far |

use crosstap_packet::{Flags, Marks, Packet, Segment, Side};
use crosstap_timing::CaptureTime;

use super::{ByteReader, DirectoryKeys, SliceError, unzigzag};
use crate::codec::bits::BitReader;

const LEAST_ITEM_BYTES: u32 = 4;

pub fn packets(slice: &[u8], last_us: u64) -> Result<Vec<Packet>, SliceError> {
    let mut items = ByteReader { bytes: slice, at: 1 };
    let [v4_runs, v6_runs, bytes] = [(); 3].map(|()| items.varint() as usize);
    let directory_at = items.at + bytes;
    let (mut packets, mut keys, mut directory) =
        (Vec::new(), DirectoryKeys::default(), ByteReader { bytes: slice, at: directory_at });
    for number in 0..v4_runs + v6_runs {
        let (later_items, bytes) = run_size(&mut directory);
        let (key, end) = (keys.read(&mut directory, number >= v4_runs), items.at + bytes as usize);
        if directory.at > slice.len() || end > directory_at || later_items >= bytes / LEAST_ITEM_BYTES {
            return Err(SliceError::Malformed);
        }
        let mut run = RunDecoder::open(first_item(&mut items, last_us));
        packets.push(Packet { key, segment: run.last });
        packets.extend((0..later_items).map(|_| Packet { key, segment: run.next(&mut items, last_us) }));
        if items.at != end {
            return Err(SliceError::Malformed);
        }
    }
    if (items.at, directory.at) == (directory_at, slice.len()) {
        Ok(packets)
    } else {
        Err(SliceError::Malformed)
    }
}

/// A run's items less one, and their bytes.
fn run_size(directory: &mut ByteReader) -> (u32, u32) {
    let first = directory.number(1);
    let Some(items_bits) = [0, 5, 13].get(first as usize % 4) else {
        return (directory.number(4), directory.number(4));
    };
    let numbers = (first | directory.number((1 << (first % 4)) - 1) << 8) >> 2;
    (numbers % (1 << items_bits), numbers >> items_bits)
}

fn sender(control: u32) -> Side {
    if control & 1 == 0 { Side::Low } else { Side::High }
}

fn first_item(items: &mut ByteReader, last_us: u64) -> Segment {
    let [control, time_and_more, ttl, seq, window] = [1, 3, 1, 4, 2].map(|bytes| items.number(bytes));
    let [ack, ts_val, ts_ecr, ip_id, mut len, flags, mss] =
        [(1, 4), (2, 4), (3, 4), (4, 2), (5, 2), (6, 1), (7, 2)]
            .map(|(bit, bytes)| items.optional(control >> bit & 1, bytes));
    let mut time = time_and_more >> 1;
    if time == (1 << 23) - 1 {
        (time, len) = (items.number(4), items.number(4));
    }
    let mut item = Segment {
        time: CaptureTime::from_micros(last_us.min(time.into())),
        seq,
        ack,
        ts_val,
        ts_ecr,
        len,
        window: window as u16,
        flags: Flags(flags as u8 ^ if control & 0x80 != 0 { Flags::SYN.0 } else { Flags::ACK.0 }),
        ttl: ttl as u8,
        mss: mss as u16,
        ip_id: ip_id as u16,
        marks: if ts_val != 0 { Marks::TIMESTAMPS } else { Marks::default() },
        sender: sender(control),
        ..Segment::default()
    };
    if time_and_more & 1 != 0 {
        read_more(items, &mut item);
    }
    item
}

fn read_more(items: &mut ByteReader, item: &mut Segment) {
    let listed = items.number(1);
    if let bytes @ 1.. = [0, 2, 3, 4][listed as usize % 4] {
        item.sack_start = item.ack.wrapping_add(unzigzag(items.number(bytes)));
        item.sack_end = item.sack_start.wrapping_add(items.number(bytes));
        item.marks.0 ^= Marks::SACK.0;
    }
    item.marks.0 ^= items.optional(listed & 0x04, 1) as u8;
    item.flags.0 ^= items.optional(listed & 0x08, 1) as u8;
    item.ttl ^= items.optional(listed & 0x10, 1) as u8;
    item.mss ^= items.optional(listed & 0x20, 2) as u16;
}

struct RunDecoder {
    last: Segment,
    sides: [Expected; 2],
}

#[derive(Clone, Copy)]
struct Expected {
    /// The endpoint's last item, with the next sequence number.
    last: Segment,
    /// The last advance of its ACK, and its last length, that were not zero.
    repeats: [u32; 2],
}

impl RunDecoder {
    fn open(first: Segment) -> RunDecoder {
        let seq = first.seq.wrapping_add(first.flags.any(Flags::SYN).into()).wrapping_add(first.len);
        let mirrored = Segment {
            seq: first.ack,
            ack: seq,
            ts_val: first.ts_ecr,
            ts_ecr: first.ts_val,
            ip_id: 0,
            ..first
        };
        let mut sides = [Segment { seq, ..first }, mirrored]
            .map(|last| Expected { last, repeats: [1, first.len.max(1)] });
        sides.rotate_left(first.sender as usize);
        RunDecoder { last: first, sides }
    }

    fn next(&mut self, items: &mut ByteReader, last_us: u64) -> Segment {
        let control = items.number(1);
        let [pause_us, ip_id, seq, ack, ts_val, ts_ecr, len, window] = read_lanes(items);
        let (sender, time_us) =
            (sender(control), last_us.min(self.last.time.as_micros() + u64::from(pause_us)));
        let Expected { last, repeats: [ack_repeat, len_repeat] } = &mut self.sides[sender as usize];
        let ticks_in_2_32_us = u64::from(u32::MAX / 1000) * u64::from(last.marks.any(Marks::TIMESTAMPS));
        let ticks = (((time_us - last.time.as_micros()) * ticks_in_2_32_us + (1 << 31)) >> 32) as u32;
        let echo =
            if sender == self.last.sender { last.ts_ecr.wrapping_add(ticks) } else { self.last.ts_val };
        let mut item = Segment {
            time: CaptureTime::from_micros(time_us),
            seq: last.seq.wrapping_add(unzigzag(seq)),
            ack: last.ack.wrapping_add(swap_repeat(ack, ack_repeat)),
            ts_val: last.ts_val.wrapping_add(ticks).wrapping_add(unzigzag(ts_val)),
            ts_ecr: echo.wrapping_add(unzigzag(ts_ecr)),
            len: swap_repeat(len, len_repeat),
            window: last.window.wrapping_add(unzigzag(window) as u16),
            flags: Flags((control >> 2) as u8),
            ttl: last.ttl,
            ip_id: last.ip_id.wrapping_add((last.ip_id != 0).into()).wrapping_add(ip_id as u16),
            marks: Marks(last.marks.0 & !(Marks::SACK | Marks::DSACK).0),
            sender,
            ..Segment::default()
        };
        if control & 0x02 != 0 {
            read_more(items, &mut item);
        }
        (self.last, *last) = (item, Segment { seq: item.seq.wrapping_add(item.len), ..item });
        item
    }
}

fn swap_repeat(stored: u32, repeat: &mut u32) -> u32 {
    let value = if stored == 1 || stored == *repeat { stored ^ *repeat ^ 1 } else { stored };
    if value != 0 {
        *repeat = value;
    }
    value
}

fn read_lanes(items: &mut ByteReader) -> [u32; 8] {
    let Some(layout) = LAYOUTS.get(items.number(1) as usize) else {
        let mut choices = 0;
        return std::array::from_fn(|lane| {
            choices = if lane % 4 == 0 { items.number(1) } else { choices >> 2 };
            items.number([0, 1, 2, 4][choices as usize % 4])
        });
    };
    let mut bits = BitReader::new(items.bytes, items.at);
    let lanes = std::array::from_fn(|lane| {
        bits.take(WIDTHS[lane][usize::from(layout >> lane & 1 | layout >> (lane + 7) & 2)])
    });
    items.at = bits.next_byte();
    lanes
}

/// Each lane's four widths, in bits.
const WIDTHS: [[u32; 4]; 8] = [
    [13, 15, 19, 32],
    [0, 1, 3, 16],
    [0, 2, 16, 32],
    [0, 1, 13, 32],
    [0, 2, 12, 32],
    [0, 4, 10, 32],
    [0, 1, 11, 32],
    [0, 4, 8, 17],
];

/// Bit `n` is the low bit of lane `n`'s choice of a width, and bit `n + 8` the high bit.
const LAYOUTS: [u16; 255] = [
    0x0041, 0x0900, 0x4110, 0x007b, 0x2990, 0x8009, 0x6100, 0x0348, 0x044a, 0x2150, 0x0881, 0x0934, 0x8900,
    0x4000, 0x0652, 0x0009, 0x024a, 0x631c, 0x0b54, 0x00b8, 0x4031, 0x0815, 0x08f3, 0x047b, 0x01fa, 0x0b02,
    0x09a0, 0x4338, 0x4312, 0x0050, 0x0821, 0x0160, 0x0748, 0x015a, 0x4510, 0x0188, 0x2b92, 0x0a41, 0x09d2,
    0x1061, 0x4305, 0x9180, 0x6302, 0x8278, 0x9382, 0x2b50, 0x4400, 0x2550, 0x6113, 0x09f1, 0x035a, 0x443a,
    0x0b96, 0x0445, 0x0b80, 0x0441, 0x089f, 0x0179, 0xa118, 0x8128, 0x2099, 0x23d8, 0x0128, 0x4982, 0x080b,
    0x89b2, 0x0890, 0x2805, 0x99c4, 0x0b36, 0x00a9, 0x2352, 0x8889, 0x0018, 0x0b60, 0x2920, 0x2351, 0x8887,
    0x0a83, 0x4219, 0x0450, 0x02ab, 0x6500, 0xab50, 0x8830, 0x0830, 0x8a87, 0x092a, 0x8b60, 0x0b01, 0x4738,
    0x8388, 0x8081, 0x03e8, 0x639a, 0x0678, 0x009d, 0x0278, 0x2040, 0x02c9, 0x067b, 0x4202, 0xe100, 0x8283,
    0x03fa, 0x0277, 0x146a, 0x6718, 0x0564, 0x8a08, 0x4602, 0x2b91, 0xc031, 0x6015, 0x304b, 0x0bb8, 0x9882,
    0x0a17, 0x4bb0, 0x0ba2, 0x210c, 0xd1a8, 0x2941, 0x40a0, 0x8a39, 0x1768, 0xc994, 0x4233, 0x410a, 0x047f,
    0x2811, 0x2880, 0xc104, 0x8a75, 0x807b, 0x3904, 0x4712, 0x839a, 0x4611, 0x4311, 0x90d8, 0x31ca, 0x8821,
    0x08c2, 0x8a50, 0x0200, 0x018f, 0x037c, 0x4922, 0x08ba, 0x4803, 0x0243, 0x0560, 0x0bf4, 0xc188, 0x217a,
    0x4431, 0x9029, 0x6124, 0x2916, 0x0647, 0x619a, 0x2259, 0x290e, 0x0fc0, 0xc38a, 0x0a5a, 0x2659, 0x3bc4,
    0x8b72, 0x1368, 0x431f, 0x000c, 0x4633, 0x055a, 0xa18a, 0x2752, 0x0a50, 0x4228, 0x0362, 0x8018, 0xd089,
    0x4435, 0x18a1, 0x80f9, 0x020e, 0xa996, 0x2554, 0x0252, 0x4b10, 0x0a23, 0x004a, 0xa80a, 0x0ab0, 0x8b94,
    0x7180, 0x038a, 0x6395, 0x0a39, 0x7401, 0xa811, 0x4043, 0x27d8, 0x6912, 0x1663, 0x075a, 0xa0b0, 0xa31a,
    0x48b2, 0x0ff0, 0x9aa1, 0x4271, 0x1465, 0xc9a0, 0x2121, 0x821a, 0x03db, 0x9091, 0x23fc, 0x235f, 0x0b71,
    0x6b94, 0x2835, 0xf308, 0x28a1, 0x4711, 0x0b53, 0x9368, 0x4933, 0x3748, 0x289b, 0x888c, 0x8ae2, 0xc582,
    0x8a93, 0x6130, 0x450e, 0x1a28, 0xa38a, 0x2f50, 0x4d82, 0x4b22, 0x291a, 0x891e, 0x56a8, 0x2b56, 0x0d04,
    0x077c, 0x8898, 0x59a2, 0x2a61, 0x2751, 0xca95, 0x92a3, 0xc8b5,
];
