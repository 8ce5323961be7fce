//! The TCP header and its options.

use std::hint::select_unpredictable;

use crate::ip::{Addresses, Datagram};
use crate::layer::{be16, be32};
use crate::{Flags, FlowKey, Marks, Packet, Segment, Side, Skip};

const FIXED_LEN: usize = 20;

mod option {
    pub const END: u8 = 0;
    pub const NOP: u8 = 1;
    pub const MSS: u8 = 2;
    pub const SACK: u8 = 5;
    pub const TIMESTAMPS: u8 = 8;
}

/// Summarises the TCP segment that is the payload of `datagram`.
#[inline(always)]
pub(crate) fn read(datagram: &Datagram<'_>, time_us: u64, out: &mut Packet) -> Result<(), Skip> {
    let rest = datagram.payload;
    let len = rest.len.ok_or(Skip::Truncated)?;
    if len < FIXED_LEN as u32 {
        return Err(Skip::Malformed);
    }
    // The checksum and urgent pointer are not needed, so a capture may end before them.
    let header = rest.peek::<16>()?;
    let header_len = usize::from(header[12] >> 4) * 4;
    if header_len < FIXED_LEN || header_len as u32 > len {
        return Err(Skip::Malformed);
    }
    let sender = set_key(&mut out.key, datagram.addresses, be16(header, 0), be16(header, 2));
    let segment = &mut out.segment;
    *segment = Segment {
        time_us,
        seq: be32(header, 4),
        ack: be32(header, 8),
        len: len - header_len as u32,
        window: be16(header, 14),
        ip_id: datagram.id,
        ttl: datagram.ttl,
        flags: Flags(header[13]),
        sender,
        ..Segment::default()
    };
    match rest.data.get(FIXED_LEN..header_len) {
        Some([]) => {}
        // Nearly every segment with options has the layout of RFC 7323, appendix A.
        Some(&[option::NOP, option::NOP, option::TIMESTAMPS, 10, ref value @ ..]) if value.len() == 8 => {
            read_timestamps(value, segment);
        }
        _ => read_options(rest.skip(FIXED_LEN).data, header_len - FIXED_LEN, segment),
    }
    Ok(())
}

/// [`FlowKey::of`] without branches on the direction, which no predictor can guess.
#[inline(always)]
fn set_key(out: &mut FlowKey, addresses: Addresses, source_port: u16, destination_port: u16) -> Side {
    let side = |swapped| select_unpredictable(swapped, Side::High, Side::Low);
    match addresses {
        Addresses::V4(source, destination) => {
            let source = u64::from(source) << 16 | u64::from(source_port);
            let destination = u64::from(destination) << 16 | u64::from(destination_port);
            let (low, high) = (source.min(destination), source.max(destination));
            let mut key = [0; 12];
            key[..8].copy_from_slice(&(low << 16 | high >> 32).to_be_bytes());
            key[8..].copy_from_slice(&(high as u32).to_be_bytes());
            *out = FlowKey::V4(key);
            side(source > destination)
        }
        Addresses::V6(source, destination) => {
            let swapped =
                (source > destination) | ((source == destination) & (source_port > destination_port));
            let ports = u32::from(source_port) << 16 | u32::from(destination_port);
            let ports = select_unpredictable(swapped, ports.rotate_left(16), ports).to_be_bytes();
            let low = select_unpredictable(swapped, destination, source);
            let mut key = [0; 36];
            key[..16].copy_from_slice(&low.to_be_bytes());
            key[16..18].copy_from_slice(&ports[..2]);
            key[18..34].copy_from_slice(&(source ^ destination ^ low).to_be_bytes());
            key[34..].copy_from_slice(&ports[2..]);
            *out = FlowKey::V6(key);
            side(swapped)
        }
    }
}

/// Reads what was captured of `len` bytes of options. A malformed option ends the list.
fn read_options(captured: &[u8], len: usize, segment: &mut Segment) {
    if captured.len() < len {
        segment.marks = Marks::OPTIONS_CUT;
    }
    let mut bytes = &captured[..len.min(captured.len())];
    loop {
        let (kind, option_len) = match *bytes {
            [option::NOP, ref after @ ..] => {
                bytes = after;
                continue;
            }
            [kind, option_len @ 2..=u8::MAX, ..] if kind != option::END => (kind, usize::from(option_len)),
            _ => return,
        };
        let (whole, after) = bytes.split_at(option_len.min(bytes.len()));
        bytes = after;
        match (kind, option_len, &whole[2..]) {
            (option::MSS, 4, &[high, low]) if segment.flags.any(Flags::SYN) => {
                segment.mss = u16::from_be_bytes([high, low]);
            }
            (option::TIMESTAMPS, 10, value) => read_timestamps(value, segment),
            (option::SACK, 10 | 18 | 26 | 34, value) => read_sack(value, segment),
            _ => {}
        }
    }
}

#[inline(always)]
fn read_timestamps(value: &[u8], segment: &mut Segment) {
    if let Some(value) = value.first_chunk::<8>() {
        (segment.ts_val, segment.ts_ecr) = (be32(value, 0), be32(value, 4));
        segment.marks = segment.marks | Marks::TIMESTAMPS;
    }
}

/// The first block is a D-SACK if it starts below the ACK or lies within the second (RFC 2883, 5).
fn read_sack(value: &[u8], segment: &mut Segment) {
    let Some((first, others)) = value.split_first_chunk::<8>() else { return };
    let (start, end) = (be32(first, 0), be32(first, 4));
    let before = |a: u32, b: u32| (a.wrapping_sub(b) as i32) < 0;
    let below_ack = segment.flags.any(Flags::ACK) && before(start, segment.ack);
    let within_second = others
        .first_chunk::<8>()
        .is_some_and(|second| !before(start, be32(second, 0)) && !before(be32(second, 4), end));
    (segment.sack_start, segment.sack_end) = (start, end);
    segment.marks =
        segment.marks | if below_ack || within_second { Marks::SACK | Marks::DSACK } else { Marks::SACK };
}
