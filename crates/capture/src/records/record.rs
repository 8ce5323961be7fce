//! One packet record of a capture, and what the readers of all formats need to parse it.

use crosstap_packet::Frame;
use crosstap_timing::CaptureTime;

/// The end of pcap's range, in 2106. No shift carries a time past it.
pub(crate) const MAX_TIME: CaptureTime = CaptureTime::from_secs(1 << 32);
/// Twice the largest frame that Linux merges.
pub(super) const MAX_FRAME_LEN: usize = 1 << 20;

/// One record. Its bytes are in the reader's buffer until the next record is read.
#[derive(Clone, Copy, Default)]
pub(crate) struct PacketRecord {
    /// `None` if the record has no timestamp, or an impossible one.
    pub time: Option<CaptureTime>,
    pub link_type: u16,
    pub wire_len: u32,
    /// Its number in [`Records::interfaces`](super::Records::interfaces).
    pub interface: u32,
    /// Frames that its interface dropped just before it.
    pub dropped: u32,
    /// The fraction of its timestamp is over a second.
    pub has_long_fraction: bool,
    /// Its writer says that its time is a stand-in.
    pub has_stand_in: bool,
    pub(super) data_at: usize,
    pub(super) data_len: usize,
    /// The record's length in the stream, with headers and padding.
    pub(super) len: usize,
}

impl PacketRecord {
    /// Its frame as it was stamped, or at time zero if it has no timestamp.
    #[inline(always)]
    pub fn frame<'a>(&self, data: &'a [u8]) -> Frame<'a> {
        Frame {
            time: self.time.unwrap_or(CaptureTime::ZERO),
            link_type: self.link_type,
            wire_len: self.wire_len,
            data,
        }
    }
}

/// What stands at the front of the buffer, if not a whole packet record.
#[derive(Clone, Copy)]
pub(super) enum Other {
    Incomplete,
    /// A file header or a pcapng section header.
    Header,
    /// A whole pcapng block of this length, without a packet.
    Block(usize),
    /// A whole ERF record of this length, without a packet.
    Filler(usize),
    /// A record from an ERF port that has no interface number yet.
    NewPort(usize),
    Damaged(&'static str),
}

/// The byte order of the machine that wrote a file.
#[derive(Clone, Copy)]
pub(super) enum ByteOrder {
    Little,
    Big,
}

impl ByteOrder {
    #[inline(always)]
    pub fn u32(self, bytes: &[u8], at: usize) -> u32 {
        let bytes = [bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]];
        match self {
            ByteOrder::Little => u32::from_le_bytes(bytes),
            ByteOrder::Big => u32::from_be_bytes(bytes),
        }
    }

    pub fn u64(self, bytes: [u8; 8]) -> u64 {
        match self {
            ByteOrder::Little => u64::from_le_bytes(bytes),
            ByteOrder::Big => u64::from_be_bytes(bytes),
        }
    }

    pub fn u16(self, bytes: &[u8], at: usize) -> u16 {
        match self {
            ByteOrder::Little => u16::from_le_bytes([bytes[at], bytes[at + 1]]),
            ByteOrder::Big => u16::from_be_bytes([bytes[at], bytes[at + 1]]),
        }
    }
}
