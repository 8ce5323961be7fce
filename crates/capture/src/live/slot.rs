//! Reads one slot of a ring.

#![deny(unsafe_code)]

use std::mem::offset_of;

use libc::{sockaddr_ll, tpacket2_hdr};

use super::offload::is_merged;
use super::scan::Found;

/// The kernel puts the frame's address after the slot's header.
const ADDRESS: usize = size_of::<tpacket2_hdr>().next_multiple_of(libc::TPACKET_ALIGNMENT);
const HEADERS_LEN: usize = ADDRESS + size_of::<sockaddr_ll>();

#[inline]
pub(super) fn found_in(slot: &[u8], slot_offset: u32) -> Found<'_> {
    let headers = &slot[..HEADERS_LEN];
    let word = |at| u32::from_ne_bytes(field(headers, at));
    let status = word(offset_of!(tpacket2_hdr, tp_status));
    let start = u16::from_ne_bytes(field(headers, offset_of!(tpacket2_hdr, tp_mac)));
    let data = &slot[start.into()..][..word(offset_of!(tpacket2_hdr, tp_snaplen)) as usize];
    let wire_len = word(offset_of!(tpacket2_hdr, tp_len));
    let direction = headers[ADDRESS + offset_of!(sockaddr_ll, sll_pkttype)];
    let protocol = u16::from_be_bytes(field(headers, ADDRESS + offset_of!(sockaddr_ll, sll_protocol)));
    Found {
        stamp_ns: u64::from(word(offset_of!(tpacket2_hdr, tp_sec))) * 1_000_000_000
            + u64::from(word(offset_of!(tpacket2_hdr, tp_nsec))),
        offset: slot_offset + u32::from(start),
        data,
        wire_len,
        is_merged: is_merged(data.len(), wire_len),
        passed_as: (direction != libc::PACKET_OUTGOING).then_some(protocol),
        is_sent: direction == libc::PACKET_OUTGOING,
        is_hosts: matches!(direction, libc::PACKET_OUTGOING | libc::PACKET_HOST),
        has_own_stamp: status & libc::TP_STATUS_TS_SOFTWARE == 0,
    }
}

#[inline]
pub(super) fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("a field lies within its header")
}
