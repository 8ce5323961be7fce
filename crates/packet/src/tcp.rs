//! The TCP header and its options.

use std::hint::select_unpredictable;

use crate::ip::{Addresses, Datagram};
use crate::layer::{be16, be32};
use crate::{Flags, Marks, Packet, Segment, Side, Skip};

const FIXED_LEN: usize = 20;
/// No padding or trailer is this long, and no segment of a bulk transfer is shorter.
pub(crate) const MIN_OFFLOADED_LEN: u32 = 128;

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
    let fields = rest.peek()?;
    let (header_len, mut len) = lengths(fields, len).ok_or(Skip::Malformed)?;
    // With Linux's partial segmentation offload, the headers describe the first of several equal segments.
    if datagram.excess >= MIN_OFFLOADED_LEN && len >= MIN_OFFLOADED_LEN && datagram.excess.is_multiple_of(len)
    {
        len = len.saturating_add(datagram.excess);
    }
    let sender = match &datagram.addresses {
        Addresses::V4(addresses) => out.key.set_v4(addresses, ports(fields)),
        Addresses::V6(addresses) => out.key.set_v6(addresses, ports(fields)),
    };
    let envelope = Envelope { time_us, len, ip_id: datagram.id, ttl: datagram.ttl, sender };
    if let Some(bytes) = rest.data.get(..header_len) {
        Header { fields, bytes }.read(envelope, out);
    } else {
        out.segment = envelope.segment(fields);
        read_options(rest.skip(FIXED_LEN).data, header_len - FIXED_LEN, &mut out.segment);
    }
    Ok(())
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
fn ports(fields: &Fields) -> &[u8; 4] {
    fields.first_chunk().expect("they come first")
}

/// What a segment's summary holds besides the fields of its TCP header.
pub(crate) struct Envelope {
    pub time_us: u64,
    /// Payload bytes.
    pub len: u32,
    pub ip_id: u16,
    pub ttl: u8,
    pub sender: Side,
}

impl Envelope {
    #[inline(always)]
    fn segment(self, fields: &Fields) -> Segment {
        let Envelope { time_us, len, ip_id, ttl, sender } = self;
        let (seq, ack, flags, window) =
            (be32(fields, 4), be32(fields, 8), Flags(fields[13]), be16(fields, 14));
        Segment { time_us, seq, ack, len, window, ip_id, ttl, flags, sender, ..Segment::default() }
    }
}

/// A valid header that was captured with all its options.
pub(crate) struct Header<'a> {
    fields: &'a Fields,
    bytes: &'a [u8],
}

impl<'a> Header<'a> {
    /// The header of a segment of `len` bytes, and the length of its payload.
    #[inline(always)]
    pub fn whole(captured: &'a [u8], len: u32) -> Option<(Header<'a>, u32)> {
        let fields = captured.first_chunk()?;
        let (header_len, len) = lengths(fields, len)?;
        Some((Header { fields, bytes: captured.get(..header_len)? }, len))
    }

    #[inline(always)]
    pub fn ports(&self) -> &'a [u8; 4] {
        ports(self.fields)
    }

    /// Nearly every segment has no options, or timestamps as in RFC 7323, appendix A. No predictor
    /// can guess which, so the two share a path.
    #[inline(always)]
    pub fn read(&self, envelope: Envelope, out: &mut Packet) {
        const LAYOUT: [u8; 4] = [option::NOP, option::NOP, option::TIMESTAMPS, 10];
        let last: &[u8; 12] = self.bytes.last_chunk().expect("a header is longer");
        let is_stamped = (self.bytes.len() == FIXED_LEN + last.len()) & (last[..4] == LAYOUT);
        let stamps = select_unpredictable(is_stamped, last, &[0; 12]);
        out.segment = Segment {
            ts_val: be32(stamps, 4),
            ts_ecr: be32(stamps, 8),
            marks: Marks(Marks::TIMESTAMPS.0 * u8::from(is_stamped)),
            ..envelope.segment(self.fields)
        };
        if self.bytes.len() != FIXED_LEN + last.len() * usize::from(is_stamped) {
            read_options(&self.bytes[FIXED_LEN..], self.bytes.len() - FIXED_LEN, &mut out.segment);
        }
    }
}

/// Reads what was captured of `len` bytes of options. A malformed option ends the list.
#[inline(never)]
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
