//! The pcapng format. Only what a frame's bytes and time depend on is read, so that an odd block or
//! option cannot cost a frame.

use super::{Order, Other, Record, pcap};
use crate::timeline::MAX_TIME_US;

const INTERFACE_DESCRIPTION: u32 = 1;
const OBSOLETE_PACKET: u32 = 2;
const SIMPLE_PACKET: u32 = 3;
const ENHANCED_PACKET: u32 = 6;
const SECTION_HEADER: u32 = 0x0a0d_0d0a;

/// The type, and the length before and after the body.
const MIN_BLOCK_LEN: usize = 12;
/// Blocks of names and keys can be larger than any frame.
const MAX_BLOCK_LEN: usize = 16 << 20;
const MAX_INTERFACES: usize = 1 << 16;
const TOO_SHORT: Other = Other::Damaged("a block is shorter than its content");

pub(super) struct Section {
    order: Order,
    interfaces: Vec<Interface>,
}

struct Interface {
    link_type: u16,
    snap_len: u32,
    /// `if_tsresol`: a tick is 10^-n seconds, or 2^-n if the high bit is set.
    resolution: u8,
    offset_us: i64,
}

pub(super) fn is_header(start: &[u8]) -> bool {
    start.starts_with(&SECTION_HEADER.to_be_bytes())
}

/// The whole block that `unread` starts with, less its trailing length.
#[inline(always)]
fn block(order: Order, unread: &[u8]) -> Result<(&[u8], usize), Other> {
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
    pub fn new(unread: &[u8]) -> Result<(Section, usize), Other> {
        let header = unread.first_chunk::<16>().ok_or(Other::Incomplete)?;
        let order = match header[8..12] {
            [0x4d, 0x3c, 0x2b, 0x1a] => Order::Little,
            [0x1a, 0x2b, 0x3c, 0x4d] => Order::Big,
            _ => return Err(Other::Damaged("a section header has no byte-order mark")),
        };
        if order.u16(header, 12) != 1 {
            return Err(Other::Damaged("the pcapng version is not 1"));
        }
        Ok((Section { order, interfaces: Vec::new() }, block(order, unread)?.1))
    }

    #[inline(always)]
    pub fn record(&self, unread: &[u8]) -> Result<Record, Other> {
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
                let ticks = u64::from(order.u32(header, 12)) << 32 | u64::from(order.u32(header, 16));
                let (data_len, wire_len) = (order.u32(header, 20) as usize, order.u32(header, 24));
                let (time_us, link_type) = (interface.time_us(ticks), interface.link_type);
                Record { time_us, link_type, wire_len, data_at: header.len(), data_len, len }
            }
            SIMPLE_PACKET => {
                let header = block.first_chunk::<12>().ok_or(TOO_SHORT)?;
                let (interface, wire_len) = (self.interface(0)?, order.u32(header, 8));
                let data_len = wire_len.min(interface.snap_len) as usize;
                Record {
                    time_us: None,
                    link_type: interface.link_type,
                    wire_len,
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
    fn interface(&self, id: u32) -> Result<&Interface, Other> {
        self.interfaces
            .get(id as usize)
            .ok_or(Other::Damaged("a packet names an interface that is not described"))
    }

    /// Takes note of a whole block that holds no packet.
    pub fn learn(&mut self, block: &[u8]) -> Result<(), Other> {
        const END: u16 = 0;
        const RESOLUTION: u16 = 9;
        const OFFSET: u16 = 14;

        let order = self.order;
        if order.u32(block, 0) != INTERFACE_DESCRIPTION {
            return Ok(());
        }
        if self.interfaces.len() == MAX_INTERFACES {
            return Err(Other::Damaged("a section has more than 65536 interfaces"));
        }
        let (header, mut options) = block[..block.len() - 4].split_first_chunk::<16>().ok_or(TOO_SHORT)?;
        let snap_len = Some(order.u32(header, 12)).filter(|&len| len > 0).unwrap_or(u32::MAX);
        let mut interface =
            Interface { link_type: order.u16(header, 8), snap_len, resolution: 6, offset_us: 0 };
        while let Some((option, after)) = options.split_first_chunk::<4>() {
            let len = usize::from(order.u16(option, 2));
            match (order.u16(option, 0), after.get(..len).ok_or(TOO_SHORT)?) {
                (END, _) => break,
                (RESOLUTION, &[resolution]) => interface.resolution = resolution,
                (OFFSET, &[a, b, c, d, e, f, g, h]) => {
                    let seconds = match order {
                        Order::Little => i64::from_le_bytes([a, b, c, d, e, f, g, h]),
                        Order::Big => i64::from_be_bytes([a, b, c, d, e, f, g, h]),
                    };
                    interface.offset_us = seconds.saturating_mul(1_000_000);
                }
                _ => {}
            }
            options = after.get(len.next_multiple_of(4)..).unwrap_or_default();
        }
        self.interfaces.push(interface);
        Ok(())
    }
}

impl Interface {
    #[inline(always)]
    fn time_us(&self, ticks: u64) -> Option<u64> {
        let micros = match self.resolution {
            6 => ticks,
            9 => ticks / 1000,
            resolution => to_micros(ticks, resolution)?,
        };
        micros.checked_add_signed(self.offset_us).filter(|&time_us| time_us <= MAX_TIME_US)
    }
}

#[inline(never)]
fn to_micros(ticks: u64, resolution: u8) -> Option<u64> {
    let base: u128 = if resolution & 0x80 == 0 { 10 } else { 2 };
    let ticks_per_second = base.checked_pow(u32::from(resolution & 0x7f))?;
    (u128::from(ticks) * 1_000_000 / ticks_per_second).try_into().ok()
}
