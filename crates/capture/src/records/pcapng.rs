//! The pcapng format. Only the drop counts and what a frame's bytes, time and interface depend on are read,
//! so that an odd block or option cannot cost a frame.

use std::collections::HashMap;

use crosstap_packet::STAND_IN_COMMENT;
use crosstap_timing::{CaptureTime, SignedMicros};

use super::interfaces::{InterfaceTable, Notice, Stated, When};
use super::pcap;
use super::record::{ByteOrder, MAX_TIME, Other, PacketRecord};

pub const INTERFACE_DESCRIPTION: u32 = 1;
const OBSOLETE_PACKET: u32 = 2;
const SIMPLE_PACKET: u32 = 3;
const INTERFACE_STATISTICS: u32 = 5;
pub const ENHANCED_PACKET: u32 = 6;
pub const SECTION_HEADER: u32 = 0x0a0d_0d0a;

/// The options `opt_comment`, `if_name` and `epb_dropcount`.
pub const COMMENT: u16 = 1;
pub const NAME: u16 = 2;
pub const DROP_COUNT: u16 = 4;
const PACKET_FLAGS: u16 = 2;
/// Among those flags: a CRC error, an unaligned frame and a symbol error.
const DAMAGE: u32 = 1 << 24 | 1 << 28 | 1 << 31;
pub const MAX_NAME_LEN: usize = 256;

/// The type, and the length before and after the body.
const MIN_BLOCK_LEN: usize = 12;
/// Blocks of names and keys can be larger than any frame.
const MAX_BLOCK_LEN: usize = 16 << 20;
const TOO_SHORT: Other = Other::Damaged("a block is shorter than its content");

pub(super) struct Section {
    order: ByteOrder,
    interfaces: Vec<InterfaceDescription>,
    /// How many of the interfaces have each name.
    names: HashMap<Option<String>, u32>,
}

#[derive(Default)]
struct InterfaceDescription {
    /// In the whole stream.
    number: u32,
    link_type: u16,
    snap_len: u32,
    /// `if_tsresol`: a tick is 10^-n seconds, or 2^-n if the high bit is set.
    resolution: u8,
    offset: SignedMicros,
    /// The totals of `isb_ifdrop` and `isb_osdrop`, and when they were last given.
    dropped: [u64; 2],
    statistics: Option<CaptureTime>,
}

pub(super) fn is_header(start: &[u8]) -> bool {
    start.starts_with(&SECTION_HEADER.to_be_bytes())
}

/// The whole block that `unread` starts with, less its trailing length.
#[inline(always)]
fn block(order: ByteOrder, unread: &[u8]) -> Result<(&[u8], usize), Other> {
    let len = order.u32(unread.first_chunk::<MIN_BLOCK_LEN>().ok_or(Other::Incomplete)?, 4) as usize;
    if !(MIN_BLOCK_LEN..=MAX_BLOCK_LEN).contains(&len) {
        return Err(Other::Damaged("a block claims to be shorter than 12 bytes or longer than 16 MiB"));
    }
    let (block, trailer) =
        unread.get(..len).and_then(<[u8]>::split_last_chunk::<4>).ok_or(Other::Incomplete)?;
    if order.u32(trailer, 0) as usize != len {
        return Err(Other::Damaged("a block's two lengths differ"));
    }
    Ok((block, len))
}

impl Section {
    /// Reads a section header, and returns its length too.
    pub fn new(unread: &[u8], interfaces: &mut InterfaceTable) -> Result<(Section, usize), Other> {
        const APPLICATION: u16 = 4;

        let header = unread.first_chunk::<16>().ok_or(Other::Incomplete)?;
        let order = match header[8..12] {
            [0x4d, 0x3c, 0x2b, 0x1a] => ByteOrder::Little,
            [0x1a, 0x2b, 0x3c, 0x4d] => ByteOrder::Big,
            _ => return Err(Other::Damaged("a section header has no byte-order mark")),
        };
        if order.u16(header, 12) != 1 {
            return Err(Other::Damaged("the pcapng version is not 1"));
        }
        let (block, len) = block(order, unread)?;
        let mut options = options(order, block.get(24..).unwrap_or_default()).map_while(Result::ok);
        if options.any(|(code, name)| code == APPLICATION && name.starts_with(b"Dumpcap")) {
            interfaces.notify(Notice::ReportsAtEnd);
        }
        Ok((Section { order, interfaces: Vec::new(), names: HashMap::new() }, len))
    }

    #[inline(always)]
    pub fn record(&self, unread: &[u8]) -> Result<PacketRecord, Other> {
        let order = self.order;
        let kind = order.u32(unread.first_chunk::<4>().ok_or(Other::Incomplete)?, 0);
        if kind != ENHANCED_PACKET && (kind == SECTION_HEADER || pcap::is_header(unread)) {
            return Err(Other::Header);
        }
        let (block, len) = block(order, unread)?;
        let record = match kind {
            ENHANCED_PACKET | OBSOLETE_PACKET => {
                let header = block.first_chunk::<28>().ok_or(TOO_SHORT)?;
                let id =
                    if kind == ENHANCED_PACKET { order.u32(header, 8) } else { order.u16(header, 8).into() };
                let interface = self.interface(id)?;
                let (data_len, wire_len) = (order.u32(header, 20) as usize, order.u32(header, 24));
                let (time, link_type) = (interface.time(ticks(order, header, 12)), interface.link_type);
                let options =
                    block.get(header.len() + data_len.next_multiple_of(4)..).filter(|all| !all.is_empty());
                // No byte of a damaged frame can be believed. As an empty one, it counts as malformed.
                let is_damaged = options.is_some_and(|options| is_damaged(order, options));
                let (data_len, wire_len) = if is_damaged { (0, 0) } else { (data_len, wire_len) };
                let dropped = if kind == OBSOLETE_PACKET {
                    Some(order.u16(header, 10)).filter(|&count| count != u16::MAX).unwrap_or(0).into()
                } else {
                    options.map_or(0, |options| drop_count(order, options))
                };
                PacketRecord {
                    time,
                    link_type,
                    wire_len,
                    interface: interface.number,
                    dropped,
                    has_long_fraction: false,
                    has_stand_in: options.is_some_and(|options| has_stand_in(order, options)),
                    data_at: header.len(),
                    data_len,
                    len,
                }
            }
            SIMPLE_PACKET => {
                let header = block.first_chunk::<12>().ok_or(TOO_SHORT)?;
                let (interface, wire_len) = (self.interface(0)?, order.u32(header, 8));
                let data_len = wire_len.min(interface.snap_len) as usize;
                PacketRecord {
                    time: None,
                    link_type: interface.link_type,
                    wire_len,
                    interface: interface.number,
                    dropped: 0,
                    has_long_fraction: false,
                    has_stand_in: false,
                    data_at: header.len(),
                    data_len,
                    len,
                }
            }
            _ => return Err(Other::Block(len)),
        };
        if record.data_len > block.len() - record.data_at { Err(TOO_SHORT) } else { Ok(record) }
    }

    #[inline(always)]
    fn interface(&self, id: u32) -> Result<&InterfaceDescription, Other> {
        self.interfaces
            .get(id as usize)
            .ok_or(Other::Damaged("a packet names an interface that is not described"))
    }

    /// Takes note of a whole block that holds no packet.
    pub fn learn(&mut self, block: &[u8], interfaces: &mut InterfaceTable) -> Result<(), Other> {
        let block = &block[..block.len() - 4];
        match self.order.u32(block, 0) {
            INTERFACE_DESCRIPTION => self.describe_interface(block, interfaces)?,
            INTERFACE_STATISTICS => _ = self.read_statistics(block, interfaces),
            _ => {}
        }
        Ok(())
    }

    fn describe_interface(&mut self, block: &[u8], interfaces: &mut InterfaceTable) -> Result<(), Other> {
        const MAC_ADDRESS: u16 = 6;
        const RESOLUTION: u16 = 9;
        const OFFSET: u16 = 14;

        let order = self.order;
        let (header, bytes) = block.split_first_chunk::<16>().ok_or(TOO_SHORT)?;
        let snap_len = Some(order.u32(header, 12)).filter(|&len| len > 0).unwrap_or(u32::MAX);
        let mut interface = InterfaceDescription {
            link_type: order.u16(header, 8),
            snap_len,
            resolution: 6,
            ..InterfaceDescription::default()
        };
        let mut name = None;
        for option in options(order, bytes) {
            match option? {
                (NAME, bytes) => {
                    let bytes = bytes.split(|&byte| byte == 0).next().filter(|bytes| !bytes.is_empty());
                    name = bytes.map(|bytes| {
                        String::from_utf8_lossy(&bytes[..bytes.len().min(MAX_NAME_LEN)]).into_owned()
                    });
                }
                (MAC_ADDRESS, value) if let Ok(address) = value.try_into() => {
                    interfaces.notify(Notice::HostAddress(address));
                }
                (RESOLUTION, &[resolution]) => interface.resolution = resolution,
                (OFFSET, value) if let Ok(seconds) = value.try_into() => {
                    interface.offset =
                        SignedMicros::from_micros((order.u64(seconds) as i64).saturating_mul(1_000_000));
                }
                _ => {}
            }
        }
        let namesakes = self.names.entry(name.clone()).or_default();
        interface.number = interfaces.number(name, *namesakes)?;
        *namesakes += 1;
        self.interfaces.push(interface);
        Ok(())
    }

    /// The counters run from the start of the capture, so what they add fell after the last statistics.
    fn read_statistics(&mut self, block: &[u8], interfaces: &mut InterfaceTable) -> Option<()> {
        const START_TIME: u16 = 2;
        const END_TIME: u16 = 3;
        const RECEIVED: u16 = 4;
        const DROPPED_BY_INTERFACE: u16 = 5;
        const ACCEPTED: u16 = 6;
        const DROPPED_BY_SYSTEM: u16 = 7;
        const DELIVERED: u16 = 8;

        let order = self.order;
        let (header, bytes) = block.split_first_chunk::<20>()?;
        let interface = self.interfaces.get_mut(order.u32(header, 8) as usize)?;
        let time =
            |bytes: &[u8]| interface.time(ticks(order, bytes, 0)).filter(|&time| time > CaptureTime::ZERO);
        let (mut start, mut to, mut received) = (None, time(&header[12..]), None::<u64>);
        let (mut totals, mut frames, mut has_counters) = (interface.dropped, 0u64, false);
        for (code, value) in options(order, bytes).map_while(Result::ok) {
            let Ok(value) = <[u8; 8]>::try_from(value) else { continue };
            match code {
                START_TIME => start = time(&value),
                END_TIME => to = to.max(time(&value)),
                // Some writers give all ones for a counter that they do not have.
                _ if value == [0xff; 8] => {}
                RECEIVED | ACCEPTED | DELIVERED => {
                    received = Some(order.u64(value).min(received.unwrap_or(u64::MAX)));
                }
                DROPPED_BY_INTERFACE | DROPPED_BY_SYSTEM => {
                    let (total, now) =
                        (&mut totals[usize::from(code == DROPPED_BY_SYSTEM)], order.u64(value));
                    // A counter that went down has started again.
                    frames = frames.saturating_add(now.checked_sub(*total).unwrap_or(now));
                    (*total, has_counters) = (now, true);
                }
                _ => {}
            }
        }
        let kept = totals.into_iter().fold(received.unwrap_or(0), u64::saturating_sub);
        interfaces.state(interface.number, Stated { start, end: to, frames: kept });
        if has_counters {
            let from = interface.statistics.or(start);
            (interface.dropped, interface.statistics) = (totals, to.or(from));
            interfaces.dropped_in_statistics(interface.number, frames, When::Between { from, to });
        }
        Some(())
    }
}

#[inline(always)]
fn ticks(order: ByteOrder, bytes: &[u8], at: usize) -> u64 {
    u64::from(order.u32(bytes, at)) << 32 | u64::from(order.u32(bytes, at + 4))
}

/// The code and value of each option.
fn options(order: ByteOrder, mut bytes: &[u8]) -> impl Iterator<Item = Result<(u16, &[u8]), Other>> {
    const END: u16 = 0;
    std::iter::from_fn(move || {
        let (header, after) = bytes.split_first_chunk::<4>()?;
        let (code, len) = (order.u16(header, 0), usize::from(order.u16(header, 2)));
        bytes = after.get(len.next_multiple_of(4)..).unwrap_or_default();
        (code != END).then(|| after.get(..len).map(|value| (code, value)).ok_or(TOO_SHORT))
    })
}

/// Whether a packet's options flag it as damaged on the wire.
#[inline(never)]
fn is_damaged(order: ByteOrder, bytes: &[u8]) -> bool {
    let flags = options(order, bytes).map_while(Result::ok).find(|&(code, _)| code == PACKET_FLAGS);
    flags
        .and_then(|(_, value)| value.first_chunk::<4>())
        .is_some_and(|flags| order.u32(flags, 0) & DAMAGE != 0)
}

#[inline(never)]
fn has_stand_in(order: ByteOrder, bytes: &[u8]) -> bool {
    options(order, bytes).map_while(Result::ok).any(|option| option == (COMMENT, STAND_IN_COMMENT.as_bytes()))
}

/// `epb_dropcount`, from an enhanced packet's options.
#[inline(never)]
fn drop_count(order: ByteOrder, bytes: &[u8]) -> u32 {
    let count = options(order, bytes).map_while(Result::ok).find(|&(code, _)| code == DROP_COUNT);
    match count.and_then(|(_, value)| value.try_into().ok()).map(|value| order.u64(value)) {
        None | Some(u64::MAX) => 0,
        Some(count) => count.try_into().unwrap_or(u32::MAX),
    }
}

impl InterfaceDescription {
    #[inline(always)]
    fn time(&self, ticks: u64) -> Option<CaptureTime> {
        let micros = match self.resolution {
            6 => ticks,
            9 => ticks / 1000,
            resolution => to_micros(ticks, resolution)?,
        };
        micros
            .checked_add_signed(self.offset.as_micros())
            .map(CaptureTime::from_micros)
            .filter(|&time| time <= MAX_TIME)
    }
}

#[inline(never)]
fn to_micros(ticks: u64, resolution: u8) -> Option<u64> {
    let base: u128 = if resolution & 0x80 == 0 { 10 } else { 2 };
    let ticks_per_second = base.checked_pow(u32::from(resolution & 0x7f))?;
    (u128::from(ticks) * 1_000_000 / ticks_per_second).try_into().ok()
}
