//! The classic pcap format, and its dialects.

use crosstap_timing::{CaptureTime, Micros};

use super::erf;
use super::interfaces::InterfaceTable;
use super::record::{ByteOrder, MAX_FRAME_LEN, Other, PacketRecord};

const FILE_HEADER_LEN: usize = 24;
const RECORD_HEADER_LEN: usize = 16;

pub(super) struct Pcap {
    order: ByteOrder,
    nanoseconds: bool,
    link_type: u16,
    interface: u32,
}

/// How the records of an old or patched libpcap differ.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Dialect {
    header_len: usize,
    /// Before version 2.3 the wire length came first, and files of 2.3 have it either way.
    may_swap_lengths: bool,
}

const STANDARD: Dialect = Dialect { header_len: RECORD_HEADER_LEN, may_swap_lengths: false };

mod magic {
    pub const MICROSECONDS: u32 = 0xa1b2_c3d4;
    pub const NANOSECONDS: u32 = 0xa1b2_3c4d;
    /// Alexey Kuznetzov's patch, which FRITZ!Box routers still use, adds 8 bytes to each record.
    pub const MODIFIED: u32 = 0xa1b2_cd34;
    /// Ixia adds 4 bytes to the file header.
    pub const IXIA_MICROSECONDS: u32 = 0x1c00_01ab;
    pub const IXIA_NANOSECONDS: u32 = 0x1c00_01ac;
    pub const ALL: [u32; 5] = [MICROSECONDS, NANOSECONDS, MODIFIED, IXIA_MICROSECONDS, IXIA_NANOSECONDS];
}

fn magic(start: &[u8]) -> Option<(ByteOrder, u32)> {
    let start = start.first_chunk::<4>()?;
    let readings = [ByteOrder::Little, ByteOrder::Big].map(|order| (order, order.u32(start, 0)));
    readings.into_iter().find(|(_, number)| magic::ALL.contains(number))
}

pub(super) fn is_header(start: &[u8]) -> bool {
    magic(start).is_some()
}

impl Pcap {
    /// Reads a file header. Returns its length too, and a dialect unless [`Pcap::record`] gives the frames.
    pub fn new(
        unread: &[u8],
        interfaces: &mut InterfaceTable,
    ) -> Result<(Pcap, usize, Option<Dialect>), Other> {
        let (order, magic) = magic(unread).ok_or(Other::Incomplete)?;
        let is_ixia = matches!(magic, magic::IXIA_MICROSECONDS | magic::IXIA_NANOSECONDS);
        let header = unread.get(..FILE_HEADER_LEN + 4 * usize::from(is_ixia)).ok_or(Other::Incomplete)?;
        if order.u16(header, 4) != 2 {
            return Err(Other::Damaged("the pcap version is not 2"));
        }
        let header_len = RECORD_HEADER_LEN + 8 * usize::from(magic == magic::MODIFIED);
        let dialect = Dialect { header_len, may_swap_lengths: order.u16(header, 6) <= 3 };
        let nanoseconds = matches!(magic, magic::NANOSECONDS | magic::IXIA_NANOSECONDS);
        // The high bits describe the frame check sequence, which IP lengths leave out anyway.
        let link_type = order.u32(header, 20) as u16;
        // ERF records name their own ports.
        let is_erf = link_type == erf::LINK_TYPE;
        let interface = if is_erf { 0 } else { interfaces.number(None, 0)? };
        let pcap = Pcap { order, nanoseconds, link_type, interface };
        Ok((pcap, header.len(), (is_erf || dialect != STANDARD).then_some(dialect)))
    }

    #[inline(always)]
    pub fn record(&self, unread: &[u8]) -> Result<PacketRecord, Other> {
        self.record_in(STANDARD, unread)
    }

    /// A record may exceed the snap length or its own wire length: real files have both.
    #[inline(always)]
    pub fn record_in(&self, dialect: Dialect, unread: &[u8]) -> Result<PacketRecord, Other> {
        let header = unread.first_chunk::<RECORD_HEADER_LEN>().ok_or(Other::Incomplete)?;
        let (first, second) = (self.order.u32(header, 8), self.order.u32(header, 12));
        let is_swapped = dialect.may_swap_lengths && first > second;
        let (data_len, wire_len) =
            if is_swapped { (second as usize, first) } else { (first as usize, second) };
        // Read as a record, a pcap header has length zero and a pcapng header a huge one.
        if !(1..=MAX_FRAME_LEN).contains(&data_len) || dialect != STANDARD {
            if super::is_header(header) {
                return Err(Other::Header);
            } else if data_len > MAX_FRAME_LEN {
                return Err(Other::Damaged("a record claims to be longer than 1 MiB"));
            } else if header == &[0; RECORD_HEADER_LEN] {
                return Err(Other::Damaged("a record is all zeros"));
            }
        }
        let len = dialect.header_len + data_len;
        if unread.len() < len {
            return Err(Other::Incomplete);
        }
        let fraction = self.order.u32(header, 4);
        let micros = if self.nanoseconds { fraction / 1000 } else { fraction };
        Ok(PacketRecord {
            time: Some(
                CaptureTime::from_secs(self.order.u32(header, 0).into()) + Micros::from_narrow(micros),
            ),
            link_type: self.link_type,
            wire_len,
            interface: self.interface,
            dropped: 0,
            has_long_fraction: micros > 1_000_000,
            has_stand_in: false,
            data_at: dialect.header_len,
            data_len,
            len,
        })
    }
}
