//! Endace's Extensible Record Format, as a file of its own or inside pcap and pcapng records.

use crosstap_packet::link_type;
use crosstap_timing::{CaptureTime, Micros};

use super::format::is_header;
use super::record::{Other, PacketRecord};

pub(super) const LINK_TYPE: u16 = 197;
pub(super) const PORTS: usize = 8;
const HEADER_LEN: usize = 16;
const EXTENSION_LEN: usize = 8;
/// In a record's type and in each extension header's.
const EXTENSION_FOLLOWS: u8 = 0x80;

mod kind {
    pub const HDLC_POS: u8 = 1;
    pub const ETH: u8 = 2;
    pub const MC_HDLC: u8 = 5;
    pub const COLOR_HDLC_POS: u8 = 10;
    pub const COLOR_ETH: u8 = 11;
    pub const DSM_COLOR_HDLC_POS: u8 = 15;
    pub const DSM_COLOR_ETH: u8 = 16;
    pub const COLOR_MC_HDLC_POS: u8 = 17;
    pub const COLOR_HASH_POS: u8 = 19;
    pub const COLOR_HASH_ETH: u8 = 20;
    pub const IPV4: u8 = 22;
    pub const IPV6: u8 = 23;
    pub const INFINIBAND_LINK: u8 = 25;
    pub const META: u8 = 27;
    pub const TRA: u8 = 29;
    pub const PAD: u8 = 48;
}

struct ErfHeader<'a>(&'a [u8; HEADER_LEN]);

impl<'a> ErfHeader<'a> {
    fn new(bytes: &'a [u8]) -> Option<ErfHeader<'a>> {
        bytes.first_chunk().map(ErfHeader)
    }

    fn kind(&self) -> u8 {
        self.0[8] & !EXTENSION_FOLLOWS
    }

    fn field(&self, at: usize) -> u16 {
        u16::from_be_bytes([self.0[at], self.0[at + 1]])
    }

    fn len(&self) -> usize {
        self.field(10).into()
    }

    /// The timestamp is seconds in 32.32 fixed point. Writers round it either way, so a whole
    /// microsecond comes back only through the nearest nanosecond.
    fn time(&self) -> CaptureTime {
        let stamp = u64::from_le_bytes(*self.0.first_chunk().expect("the header is longer"));
        let nanos = ((stamp & 0xffff_ffff) * 1_000_000_000 + (1 << 31)) >> 32;
        CaptureTime::from_secs(stamp >> 32) + Micros::from_micros((nanos / 1000).min(999_999))
    }

    /// The digit 0, a tab and a line break are all record types, but the lengths and counts after them are small.
    fn is_text(&self) -> bool {
        self.0[8..].iter().all(|&byte| byte >= b' ' || byte.is_ascii_whitespace())
    }

    fn is_valid(&self) -> bool {
        use kind::*;
        matches!(self.kind(), HDLC_POS..=INFINIBAND_LINK | META..=TRA | PAD) && self.len() >= HEADER_LEN
    }
}

/// ERF has no magic number, so its headers must make sense up to the second that is no padding. `None` if more
/// bytes are needed.
pub(super) fn is_start(start: &[u8], ended: bool) -> Option<bool> {
    const YEAR: Micros = Micros::from_secs(31_536_000);
    const MAX_PADDING_BYTES: usize = 1 << 20;
    let (mut at, mut first) = (0, None);
    while at < MAX_PADDING_BYTES {
        let Some(header) = start.get(at..).and_then(ErfHeader::new) else {
            return ended.then_some(at > 0 && at == start.len());
        };
        if !header.is_valid() || header.is_text() {
            return Some(false);
        }
        if header.kind() != kind::PAD
            && let Some(first) = first.replace(header.time())
        {
            return Some(header.time().abs_diff(first) < YEAR);
        }
        at += header.len();
    }
    Some(true)
}

/// The record that an ERF file goes on with, still to be [`unwrap`]ped.
#[inline(never)]
pub(super) fn record(unread: &[u8]) -> Result<PacketRecord, Other> {
    let header = ErfHeader::new(unread).ok_or(Other::Incomplete)?;
    if !header.is_valid() {
        return Err(if is_header(unread) {
            Other::Header
        } else {
            Other::Damaged("an ERF header is invalid")
        });
    }
    let len = header.len();
    if unread.len() < len {
        return Err(Other::Incomplete);
    }
    Ok(PacketRecord { link_type: LINK_TYPE, data_len: len, len, ..PacketRecord::default() })
}

/// The frame in a record of link type ERF, and the port that it came in on.
pub(super) fn unwrap(outer: PacketRecord, unread: &[u8]) -> Result<(PacketRecord, usize), Other> {
    use kind::*;
    let bytes = &unread[outer.data_at..][..outer.data_len];
    let header = ErfHeader::new(bytes).ok_or(Other::Damaged("a record is shorter than its ERF header"))?;
    let (link_type, subheader_len) = match header.kind() {
        ETH | COLOR_ETH | DSM_COLOR_ETH | COLOR_HASH_ETH => (link_type::ETHERNET, 2),
        HDLC_POS | COLOR_HDLC_POS | DSM_COLOR_HDLC_POS | COLOR_HASH_POS => (link_type::PPP_HDLC, 0),
        MC_HDLC | COLOR_MC_HDLC_POS => (link_type::PPP_HDLC, 4),
        IPV4 | IPV6 => (link_type::RAW, 0),
        META | PAD => return Err(Other::Filler(outer.len)),
        _ => (LINK_TYPE, 0),
    };
    // These types have a filter's verdict where the others have the loss counter.
    let lost = match header.kind() {
        COLOR_HDLC_POS | COLOR_ETH | DSM_COLOR_HDLC_POS..=COLOR_MC_HDLC_POS => 0,
        COLOR_HASH_POS | COLOR_HASH_ETH => 0,
        _ => header.field(12),
    };
    let (mut at, mut kind) = (HEADER_LEN, bytes[8]);
    while kind & EXTENSION_FOLLOWS != 0 {
        kind = bytes.get(at).copied().unwrap_or(0);
        at += EXTENSION_LEN;
    }
    let at = (at + subheader_len).min(bytes.len());
    let wire_len = header.field(14);
    let record = PacketRecord {
        time: Some(header.time()),
        link_type,
        wire_len: wire_len.into(),
        dropped: outer.dropped.max(lost.into()),
        data_at: outer.data_at + at,
        // Records are padded.
        data_len: (bytes.len() - at).min(wire_len.into()),
        ..outer
    };
    let flags = bytes[9];
    Ok((record, usize::from(flags & 3 | (flags & 0x40) >> 4)))
}
