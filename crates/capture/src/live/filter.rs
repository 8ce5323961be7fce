//! Classic BPF programs, which tell the kernel how many bytes of each frame to copy. The rings have [their own](super::offload).

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter};

/// Ethernet, IPv4 and TCP, each with the most options.
pub(super) const PLAIN_TCP_BYTES: u32 = 14 + 60 + 60;
/// Reaches the TCP options inside Geneve with the most options, or inside several nested tunnels.
pub(super) const OTHER_BYTES: u32 = 512;

const fn statement(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}

const fn keep(bytes: u32) -> sock_filter {
    statement(BPF_RET | BPF_K, bytes)
}

pub(super) const NOTHING: &[sock_filter] = &[keep(0)];

pub(super) const FIRST_HEADERS: &[sock_filter] = &[keep(PLAIN_TCP_BYTES)];

/// Keeps a byte of each received frame that has none of these protocols.
pub(super) fn received_except(protocols: impl Iterator<Item = u16>) -> Vec<sock_filter> {
    let load = |field| statement(BPF_LD | BPF_W | BPF_ABS, (libc::SKF_AD_OFF + field) as u32);
    let drop_if = |k| [sock_filter { code: (BPF_JMP | BPF_JEQ | BPF_K) as u16, jt: 0, jf: 1, k }, keep(0)];
    let mut program = vec![load(libc::SKF_AD_PROTOCOL)];
    program.extend(protocols.flat_map(|protocol| drop_if(protocol.into())));
    program.push(load(libc::SKF_AD_PKTTYPE));
    program.extend(drop_if(libc::PACKET_OUTGOING.into()));
    program.push(keep(1));
    program
}
