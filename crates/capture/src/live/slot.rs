//! Reads one slot of a ring.

#![deny(unsafe_code)]

use std::mem::offset_of;

use libc::{sockaddr_ll, tpacket2_hdr};

/// The kernel puts the frame's address after the slot's header.
const ADDRESS: usize = size_of::<tpacket2_hdr>().next_multiple_of(libc::TPACKET_ALIGNMENT);
const HEADERS_LEN: usize = ADDRESS + size_of::<sockaddr_ll>();

/// A frame in a ring.
pub(super) struct Found<'a> {
    pub stamp_ns: u64,
    /// Where `data` begins in the ring's memory.
    pub offset: u32,
    pub data: &'a [u8],
    pub wire_len: u32,
    /// The protocol for which the kernel looks for a handler. `None` if the host has sent the frame.
    pub received_as: Option<u16>,
    /// The host has sent it, or it is addressed to the host.
    pub is_hosts: bool,
    /// The frame had no timestamp, so this ring has read the clock.
    pub has_own_stamp: bool,
}

impl Found<'_> {
    #[inline]
    pub fn in_slot(slot: &[u8], slot_offset: u32) -> Found<'_> {
        let headers = &slot[..HEADERS_LEN];
        let word = |at| u32::from_ne_bytes(field(headers, at));
        let status = word(offset_of!(tpacket2_hdr, tp_status));
        let start = u16::from_ne_bytes(field(headers, offset_of!(tpacket2_hdr, tp_mac)));
        let data = &slot[start.into()..];
        let direction = headers[ADDRESS + offset_of!(sockaddr_ll, sll_pkttype)];
        let protocol = u16::from_be_bytes(field(headers, ADDRESS + offset_of!(sockaddr_ll, sll_protocol)));
        Found {
            stamp_ns: u64::from(word(offset_of!(tpacket2_hdr, tp_sec))) * 1_000_000_000
                + u64::from(word(offset_of!(tpacket2_hdr, tp_nsec))),
            offset: slot_offset + u32::from(start),
            data: &data[..word(offset_of!(tpacket2_hdr, tp_snaplen)) as usize],
            wire_len: word(offset_of!(tpacket2_hdr, tp_len)),
            received_as: (direction != libc::PACKET_OUTGOING).then_some(protocol),
            is_hosts: matches!(direction, libc::PACKET_OUTGOING | libc::PACKET_HOST),
            has_own_stamp: status & libc::TP_STATUS_TS_SOFTWARE == 0,
        }
    }
}

#[inline]
fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("a field lies within its header")
}
