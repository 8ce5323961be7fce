//! Classic BPF programs, which tell the kernel how many bytes of each frame to copy.

use libc::{
    BPF_ABS, BPF_B, BPF_H, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_LEN, BPF_RET, BPF_W, sock_filter,
};

/// Ethernet, IPv4 and TCP, each with the most options.
pub(super) const PLAIN_TCP_BYTES: u32 = 14 + 60 + 60;
/// Reaches the TCP options inside Geneve with the most options, or inside several nested tunnels.
pub(super) const OTHER_BYTES: u32 = 512;

const fn statement(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

/// Steps over `if_true` or `if_false` instructions.
const fn jump(test: u32, k: u32, if_true: u8, if_false: u8) -> sock_filter {
    sock_filter { code: (BPF_JMP | test | BPF_K) as u16, jt: if_true, jf: if_false, k }
}

const fn load(width: u32, offset: i32) -> sock_filter {
    statement(BPF_LD | width | BPF_ABS, offset as u32)
}

const fn keep(bytes: u32) -> sock_filter {
    statement(BPF_RET | BPF_K, bytes)
}

pub(super) const NOTHING: &[sock_filter] = &[keep(0)];

pub(super) const FIRST_HEADERS: &[sock_filter] = &[keep(PLAIN_TCP_BYTES)];

pub(super) const RAW_IP: &[sock_filter] = &[keep(OTHER_BYTES)];

pub(super) const ETHERNET: &[sock_filter] = &[
    // The loopback interface shows each frame leaving and again arriving.
    load(BPF_W, libc::SKF_AD_OFF + libc::SKF_AD_HATYPE),
    jump(BPF_JEQ, libc::ARPHRD_LOOPBACK as u32, 0, 3),
    load(BPF_W, libc::SKF_AD_OFF + libc::SKF_AD_PKTTYPE),
    jump(BPF_JEQ, libc::PACKET_OUTGOING as u32, 0, 1),
    keep(0),
    // A load past a frame's end would drop the frame uncounted.
    statement(BPF_LD | BPF_W | BPF_LEN, 0),
    jump(BPF_JGE, PLAIN_TCP_BYTES, 0, 8),
    // The kernel has already taken off one VLAN tag.
    load(BPF_H, 12),
    jump(BPF_JEQ, libc::ETH_P_IP as u32, 0, 2),
    load(BPF_B, 14 + 9),
    jump(BPF_JEQ, libc::IPPROTO_TCP as u32, 3, 4),
    jump(BPF_JEQ, libc::ETH_P_IPV6 as u32, 0, 3),
    load(BPF_B, 14 + 6),
    jump(BPF_JEQ, libc::IPPROTO_TCP as u32, 0, 1),
    keep(PLAIN_TCP_BYTES),
    keep(OTHER_BYTES),
];
