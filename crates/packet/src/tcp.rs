//! The TCP header and its options.

use std::hint::select_unpredictable;

use crate::ip::{Addresses, Datagram};
use crate::layer::{be16, be32};
use crate::{Flags, Flow, Marks, Parsed, Segment, Skip};

const FIXED_LEN: usize = 20;
/// The two edges of a SACK block.
const BLOCK_BYTES: usize = 8;
/// No padding or usual trailer is this long, and no segment of a bulk transfer is shorter.
pub(crate) const MIN_OFFLOADED_LEN: u32 = 128;

/// Timestamps as in RFC 7323, appendix A.
pub(crate) const STAMPS_START: [u8; 4] = [option::NOP, option::NOP, option::TIMESTAMPS, 10];

pub(crate) mod option {
    pub const END: u8 = 0;
    pub const NOP: u8 = 1;
    pub const MSS: u8 = 2;
    pub const WINDOW_SCALE: u8 = 3;
    pub const SACK_PERMITTED: u8 = 4;
    pub const SACK: u8 = 5;
    pub const TIMESTAMPS: u8 = 8;
}

/// Summarises the TCP segment that is the payload of `datagram`.
#[inline(always)]
pub(crate) fn read(datagram: &Datagram<'_>, trailer: &mut Trailer, out: &mut Parsed) -> Result<(), Skip> {
    let rest = datagram.payload;
    let len = rest.len.ok_or(Skip::Truncated)?;
    if len < FIXED_LEN as u32 {
        return Err(Skip::Malformed);
    }
    let fields = rest.peek()?;
    let (header_len, mut len) = lengths(fields, len).ok_or(Skip::Malformed)?;
    if datagram.excess >= MIN_OFFLOADED_LEN {
        len = len.saturating_add(trailer.further_payload(datagram.excess, header_len as u32, len));
    }
    out.flow = match &datagram.addresses {
        Addresses::V4(bytes) => {
            let mut addresses = [0; 32];
            addresses[24..].copy_from_slice(bytes);
            Flow::new(&addresses, ports(fields), false)
        }
        Addresses::V6(bytes) => Flow::new(bytes, ports(fields), true),
    };
    let mut segment = Segment {
        seq: be32(fields, 4),
        ack: be32(fields, 8),
        flags: Flags(fields[13]),
        window: be16(fields, 14),
        len,
        ip_id: datagram.id,
        ttl: datagram.ttl,
        ..Segment::default()
    };
    let Some(header) = rest.data.get(..header_len) else {
        out.set_segment(&segment);
        replace_options(rest.skip(FIXED_LEN).data, header_len - FIXED_LEN, out);
        return Ok(());
    };
    // Nearly every segment has no options, or timestamps. No predictor can guess which, so the two share a path.
    let last: &[u8; 12] = header.last_chunk().expect("a header is longer");
    let is_stamped = (header_len == FIXED_LEN + last.len()) & (last[..4] == STAMPS_START);
    (segment.ts_val, segment.ts_ecr) =
        select_unpredictable(is_stamped, (be32(last, 4), be32(last, 8)), (0, 0));
    segment.marks = Marks(Marks::TIMESTAMPS.0 * u8::from(is_stamped));
    out.set_segment(&segment);
    if header_len != FIXED_LEN + last.len() * usize::from(is_stamped) {
        replace_options(&header[FIXED_LEN..], header_len - FIXED_LEN, out);
    }
    Ok(())
}

/// Whether the payload of `datagram` is a sound TCP segment, as far as it was captured.
pub(crate) fn is_well_formed(datagram: &Datagram<'_>) -> bool {
    let len = datagram.payload.len.unwrap_or(u32::MAX);
    match datagram.payload.peek() {
        Ok(fields) => lengths(fields, len).is_some(),
        Err(_) => len >= FIXED_LEN as u32,
    }
}

/// The length of the long trailer that an appliance appends to a tap's frames, once a frame has shown it.
#[derive(Debug, Default)]
pub(crate) struct Trailer(u32);

impl Trailer {
    /// How much of the `excess` beyond a segment's stated end is payload. With Linux's partial segmentation offload,
    /// the headers describe the first of several equal segments.
    fn further_payload(&mut self, excess: u32, header_len: u32, len: u32) -> u32 {
        /// Ethernet pads a shorter segment, and the padding would be taken for part of the trailer.
        const MIN_UNPADDED_LEN: u32 = 26;
        let is_segments =
            |bytes: &u32| *bytes == 0 || (len >= MIN_OFFLOADED_LEN && bytes.is_multiple_of(len));
        let further = excess.checked_sub(self.0).filter(is_segments).or(Some(excess).filter(is_segments));
        if further.is_none() && header_len + len >= MIN_UNPADDED_LEN {
            self.0 = excess;
        }
        further.unwrap_or(0)
    }
}

/// The start of a header. The checksum and urgent pointer are not needed, so a capture may end before them.
type Fields = [u8; 16];

/// Splits a segment's length into the header's and the payload's.
#[inline(always)]
fn lengths(fields: &Fields, len: u32) -> Option<(usize, u32)> {
    let header_len = usize::from(fields[12] >> 4) * 4;
    (header_len >= FIXED_LEN).then_some((header_len, len.checked_sub(header_len as u32)?))
}

#[inline(always)]
fn ports(fields: &Fields) -> [u8; 4] {
    *fields.first_chunk().expect("they come first")
}

#[inline(never)]
pub(crate) fn replace_options(captured: &[u8], len: usize, out: &mut Parsed) {
    let mut segment = Segment { ts_val: 0, ts_ecr: 0, marks: Marks(0), ..out.segment() };
    read_options(captured, len, &mut segment);
    out.set_segment(&segment);
}

/// Reads what was captured of `len` bytes of options. A malformed option ends the list.
#[inline(always)]
fn read_options(captured: &[u8], len: usize, segment: &mut Segment) {
    if captured.len() < len {
        segment.marks = Marks::OPTIONS_CUT;
    }
    let (mut bytes, mut left) = (&captured[..len.min(captured.len())], len);
    loop {
        let (kind, option_len) = match *bytes {
            [option::NOP, ref after @ ..] => {
                (bytes, left) = (after, left - 1);
                continue;
            }
            [kind, option_len @ 2..=u8::MAX, ..] if kind != option::END => (kind, usize::from(option_len)),
            [] | [option::SACK | option::TIMESTAMPS] if bytes.len() < left => {
                let lack_timestamps = bytes == [option::SACK] || segment.marks.any(Marks::TIMESTAMPS);
                return note_unseen_options(left, lack_timestamps, segment);
            }
            _ => return,
        };
        let (whole, after) = bytes.split_at(option_len.min(bytes.len()));
        (bytes, left) = (after, left.saturating_sub(option_len));
        match (kind, option_len, &whole[2..]) {
            (option::MSS, 4, &[high, low]) if segment.flags.any(Flags::SYN) => {
                segment.mss = u16::from_be_bytes([high, low]);
            }
            (option::WINDOW_SCALE, 3, &[shift]) => segment.set_window_scale(shift),
            (option::TIMESTAMPS, 10, value) => {
                read_timestamps(value, segment);
                if bytes.is_empty() {
                    return note_unseen_options(left, true, segment);
                }
            }
            (option::SACK, 10 | 18 | 26 | 34, value) => {
                let is_decided = read_sack(value, option_len / BLOCK_BYTES, segment);
                if is_decided && (left == 0 || segment.marks.any(Marks::TIMESTAMPS)) {
                    segment.marks.0 &= !Marks::OPTIONS_CUT.0;
                }
            }
            _ => {}
        }
    }
}

/// Takes the last `len` bytes of options for a SACK if they have room for one, beside timestamps unless they are known to
/// `lack_timestamps`.
fn note_unseen_options(len: usize, lack_timestamps: bool, segment: &mut Segment) {
    const STAMPS_BYTES: usize = 10;
    let least = 2 + BLOCK_BYTES + if lack_timestamps { 0 } else { STAMPS_BYTES };
    if len >= least && !segment.flags.any(Flags::SYN) && !segment.marks.any(Marks::SACK) {
        read_sack(&[], 1, segment);
    }
}

#[inline(always)]
fn read_timestamps(value: &[u8], segment: &mut Segment) {
    if let Some(value) = value.first_chunk::<8>() {
        (segment.ts_val, segment.ts_ecr) = (be32(value, 0), be32(value, 4));
        segment.marks = segment.marks | Marks::TIMESTAMPS;
    }
}

/// The first block is a D-SACK if it starts below the ACK or lies within the second (RFC 2883, 5). Returns whether
/// `value` has enough of its `blocks` to tell that, and to give a D-SACK's length.
fn read_sack(value: &[u8], blocks: usize, segment: &mut Segment) -> bool {
    let edge = |at: usize| value.get(at..)?.first_chunk().copied().map(u32::from_be_bytes);
    let start = edge(0).unwrap_or(segment.ack);
    let (end, others) = (edge(4).unwrap_or(start), value.get(BLOCK_BYTES..).unwrap_or_default());
    let before = |a: u32, b: u32| (a.wrapping_sub(b) as i32) < 0;
    let below_ack = segment.flags.any(Flags::ACK) && before(start, segment.ack);
    let holder = others
        .first_chunk::<8>()
        .filter(|second| !below_ack && !before(start, be32(second, 0)) && !before(be32(second, 4), end));
    (segment.sack_start, segment.sack_end) = (start, holder.map_or(end, |second| be32(second, 4)));
    if !segment.flags.any(Flags::SYN) {
        segment.mss = holder.map_or(0, |_| end.wrapping_sub(start).try_into().unwrap_or(u16::MAX));
    }
    segment.marks =
        segment.marks | if below_ack || holder.is_some() { Marks::SACK | Marks::DSACK } else { Marks::SACK };
    value.len()
        >= if below_ack {
            BLOCK_BYTES
        } else if blocks > 1 {
            2 * BLOCK_BYTES
        } else {
            BLOCK_BYTES / 2
        }
}
