//! The classic pcap format.

use super::{Interfaces, Order, Other, Record, erf};

pub(super) const FILE_HEADER_LEN: usize = 24;
const RECORD_HEADER_LEN: usize = 16;
/// Twice the largest frame that Linux merges.
const MAX_FRAME_LEN: usize = 1 << 20;

pub(super) struct Pcap {
    order: Order,
    nanoseconds: bool,
    link_type: u16,
    interface: u32,
}

/// The byte order, and whether fractions of a second are nanoseconds.
fn magic(start: &[u8]) -> Option<(Order, bool)> {
    match start.first_chunk()? {
        [0xd4, 0xc3, 0xb2, 0xa1] => Some((Order::Little, false)),
        [0x4d, 0x3c, 0xb2, 0xa1] => Some((Order::Little, true)),
        [0xa1, 0xb2, 0xc3, 0xd4] => Some((Order::Big, false)),
        [0xa1, 0xb2, 0x3c, 0x4d] => Some((Order::Big, true)),
        _ => None,
    }
}

pub(super) fn is_header(start: &[u8]) -> bool {
    magic(start).is_some()
}

impl Pcap {
    pub fn new(unread: &[u8], interfaces: &mut Interfaces) -> Result<Pcap, Other> {
        let header = unread.first_chunk::<FILE_HEADER_LEN>().ok_or(Other::Incomplete)?;
        match magic(header) {
            Some((order, nanoseconds)) if order.u16(header, 4) == 2 => {
                // The high bits describe the frame check sequence, which IP lengths leave out anyway.
                let link_type = order.u32(header, 20) as u16;
                // ERF records name their own ports.
                let interface = if link_type == erf::LINK_TYPE { 0 } else { interfaces.number(None, 0)? };
                Ok(Pcap { order, nanoseconds, link_type, interface })
            }
            _ => Err(Other::Damaged("the pcap version is not 2")),
        }
    }

    /// A record may exceed the snap length or its own wire length: real files have both.
    #[inline(always)]
    pub fn record(&self, unread: &[u8]) -> Result<Record, Other> {
        let header = unread.first_chunk::<RECORD_HEADER_LEN>().ok_or(Other::Incomplete)?;
        let data_len = self.order.u32(header, 8) as usize;
        // Read as a record, a pcap header has length zero and a pcapng header a huge one.
        if !(1..=MAX_FRAME_LEN).contains(&data_len) {
            if super::is_header(header) {
                return Err(Other::Header);
            } else if data_len > 0 {
                return Err(Other::Damaged("a record claims to be longer than 1 MiB"));
            } else if header == &[0; RECORD_HEADER_LEN] {
                return Err(Other::Damaged("a record is all zeros"));
            }
        }
        let len = RECORD_HEADER_LEN + data_len;
        if unread.len() < len {
            return Err(Other::Incomplete);
        }
        let fraction = self.order.u32(header, 4);
        let micros = if self.nanoseconds { fraction / 1000 } else { fraction };
        Ok(Record {
            time_us: Some(u64::from(self.order.u32(header, 0)) * 1_000_000 + u64::from(micros)),
            link_type: self.link_type,
            wire_len: self.order.u32(header, 12),
            interface: self.interface,
            dropped: 0,
            data_at: RECORD_HEADER_LEN,
            data_len,
            len,
        })
    }
}
