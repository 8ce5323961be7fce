//! The format of Solaris's snoop (RFC 1761).

use crosstap_packet::link_type;
use crosstap_timing::{CaptureTime, Micros};

use super::interfaces::InterfaceTable;
use super::record::{ByteOrder, MAX_FRAME_LEN, Other, PacketRecord};

pub(super) const FILE_HEADER_LEN: usize = 16;
const RECORD_HEADER_LEN: usize = 24;

pub(super) struct Snoop {
    interface: u32,
    /// The total that the last record gave.
    pub dropped: u32,
}

pub(super) fn is_header(start: &[u8]) -> bool {
    start.starts_with(b"snoo")
}

impl Snoop {
    pub fn new(unread: &[u8], interfaces: &mut InterfaceTable) -> Result<Snoop, Other> {
        match unread.first_chunk::<FILE_HEADER_LEN>().ok_or(Other::Incomplete)? {
            // IEEE 802.3 and Ethernet.
            b"snoop\0\0\0\0\0\0\x02\0\0\0\0" | b"snoop\0\0\0\0\0\0\x02\0\0\0\x04" => {
                Ok(Snoop { interface: interfaces.number(None, 0)?, dropped: 0 })
            }
            _ => Err(Other::Damaged("only version 2 of snoop, with Ethernet, can be read")),
        }
    }

    pub fn record(&self, unread: &[u8]) -> Result<PacketRecord, Other> {
        if super::is_header(unread) {
            return Err(Other::Header);
        }
        let header = unread.first_chunk::<RECORD_HEADER_LEN>().ok_or(Other::Incomplete)?;
        let [wire_len, data_len, len, dropped, seconds, micros] =
            std::array::from_fn(|index| ByteOrder::Big.u32(header, 4 * index));
        let (data_len, len) = (data_len as usize, len as usize);
        if !(RECORD_HEADER_LEN + data_len..=MAX_FRAME_LEN).contains(&len) {
            return Err(Other::Damaged("a record claims to be shorter than its frame or longer than 1 MiB"));
        } else if unread.len() < len {
            return Err(Other::Incomplete);
        }
        Ok(PacketRecord {
            has_long_fraction: false,
            has_stand_in: false,
            time: Some(CaptureTime::from_secs(seconds.into()) + Micros::from_narrow(micros)),
            link_type: link_type::ETHERNET,
            wire_len,
            interface: self.interface,
            dropped: dropped.saturating_sub(self.dropped),
            data_at: RECORD_HEADER_LEN,
            data_len,
            len,
        })
    }
}
