//! The part of a recorder that finds how many of a frame's bytes the parser will read.
//!
//! It follows only the usual wrappings, and only where the parser can read them in no other way. Of any other frame it
//! keeps as much as a packet ring does. Without `CAP_PERFMON` a pointer into a frame may move only by constants, so each
//! length of a header has its own branch.

use crosstap_packet::{BEFORE_IP, UdpTunnel};
use libc::{BPF_ADD, BPF_AND, BPF_B, BPF_H, BPF_JEQ, BPF_JGT, BPF_JSET, BPF_RSH, BPF_SUB, BPF_W};

use crate::live::bpf::Operand::{self, In, Number};
use crate::live::bpf::{ARGUMENTS, BPF_JNE, FRAME, Label, Program, RESULT, Register};
use crate::live::filter::OTHER_BYTES;

pub const ERSPAN_I_OR_II: u16 = 0x88be;
pub const ERSPAN_III: u16 = 0x22eb;
/// Of IPv4's flags and offset.
pub const FRAGMENT_BITS: u16 = 0x3fff;

/// A mirror's tunnel may hold a link's own.
const MOST_TUNNELS: usize = 2;
const MOST_TAGS: usize = 2;
const MOST_LABELS: usize = 5;
/// What is kept after the IP header of UDP that is no tunnel, and of ESP. In that much the agent looks for a tunnel
/// that it was not told of.
const UNKNOWN_BYTES: i32 = 200;

/// What a UDP port says of its datagram.
#[derive(Clone, Copy)]
enum Meaning {
    GtpU,
    Vxlan,
    Quic,
    OtherTunnel,
}

const NEXT: Register = ARGUMENTS[0];
const END: Register = ARGUMENTS[1];
/// How far `NEXT` is into the frame, and in the end the result.
pub const KEPT: Register = ARGUMENTS[2];
const WORD: Register = ARGUMENTS[3];
const OTHER: Register = ARGUMENTS[4];
/// The frame's length on the wire, and then where the last IP header says that its packet ends.
pub const LIMIT: Register = Register(8);

/// What two bytes in the network's order are loaded as.
pub fn be16(number: u16) -> Operand {
    Number(number.to_be().into())
}

/// Points to the start and the end of the frame's first buffer.
pub fn load_bounds(program: &mut Program, [data, end]: [Register; 2]) -> &mut Program {
    program.load(BPF_W, data, (FRAME, 0)).load(BPF_W, end, (FRAME, 4))
}

/// Sets [`KEPT`], which may exceed the frame's length. Only the way of plain TCP lies in line.
pub fn measure(program: &mut Program) -> &mut Program {
    let [unusual, done, start] = program.labels();
    load_bounds(program, [NEXT, END]).set(KEPT, Number(0));
    let (mut ethernet, mut guessed) = (start, program.labels::<1>()[0]);
    for depth in 0..=MOST_TUNNELS {
        let [v4, v6, payload, wrapped, level] = program.labels();
        let [inner_ethernet, inner_guessed] = program.labels();
        let plain = |program: &mut Program| {
            let mut walk = Walk { program, unusual, done };
            walk.ethernet(ethernet, [v4, v6], wrapped);
            walk.ip([v4, v6], payload);
        };
        if depth == 0 {
            plain(program);
        }
        program.aside(level, |program| {
            if depth > 0 {
                plain(program);
            }
            let mut walk = Walk { program, unusual, done };
            walk.tags_and_labels(wrapped, [v4, v6]);
            walk.guess(guessed, [v4, v6]);
            walk.program.place(payload);
            if depth < MOST_TUNNELS {
                walk.udp(inner_ethernet, inner_guessed);
                walk.erspan(inner_ethernet);
            }
            walk.program
        });
        (ethernet, guessed) = (inner_ethernet, inner_guessed);
    }
    program.aside(unusual, |program| program.set(KEPT, Number(OTHER_BYTES as i32)).jump(done)).place(done)
}

struct Walk<'a> {
    program: &'a mut Program,
    unusual: Label,
    done: Label,
}

impl Walk<'_> {
    fn need(&mut self, bytes: i32) -> &mut Program {
        self.program.jump_if_short([NEXT, END], bytes, self.unusual)
    }

    /// Gives up unless the masked field has this value.
    fn expect(&mut self, at: i16, mask: u16, value: u16) {
        self.program.load(BPF_H, WORD, (NEXT, at)).compute(BPF_AND, WORD, be16(mask));
        self.program.jump_if((WORD, BPF_JNE, be16(value)), self.unusual);
    }

    /// Steps over a header that ends in an EtherType. It goes on unless that is IP's, and has it in `WORD`.
    fn typed(&mut self, len: i32, [v4, v6]: [Label; 2]) -> &mut Program {
        skip(self.need(len).load(BPF_H, WORD, (NEXT, len as i16 - 2)), len);
        self.program.jump_if((WORD, BPF_JEQ, be16(libc::ETH_P_IP as u16)), v4);
        self.program.jump_if((WORD, BPF_JEQ, be16(libc::ETH_P_IPV6 as u16)), v6)
    }

    fn ethernet(&mut self, start: Label, versions: [Label; 2], wrapped: Label) {
        self.program.place(start);
        self.typed(14, versions).jump(wrapped);
    }

    /// It goes on only after labels.
    fn tags_and_labels(&mut self, start: Label, versions: [Label; 2]) {
        let [labels, last] = self.program.labels();
        self.program.place(start);
        for tags in 0..=MOST_TAGS {
            self.program.jump_if((WORD, BPF_JEQ, be16(libc::ETH_P_MPLS_UC as u16)), labels);
            if tags < MOST_TAGS {
                self.program.unless((WORD, BPF_JEQ, be16(libc::ETH_P_8021Q as u16)), |program| {
                    program.jump_if((WORD, BPF_JNE, be16(libc::ETH_P_8021AD as u16)), self.unusual)
                });
                self.typed(4, versions);
            }
        }
        self.program.jump(self.unusual).place(labels);
        for _ in 0..MOST_LABELS {
            skip(self.need(4).load(BPF_B, WORD, (NEXT, 2)), 4).jump_if((WORD, BPF_JSET, Number(1)), last);
        }
        self.program.jump(self.unusual).place(last);
    }

    /// Nothing says what labels or GTP-U carry. The parser takes it for IP without looking further if the length fits,
    /// and there is no EtherType where a frame would have it.
    fn guess(&mut self, start: Label, versions: [Label; 2]) {
        const MOST_TRAILER_BYTES: i32 = 32;
        self.program.place(start);
        self.need(20).load(BPF_H, WORD, (NEXT, 12));
        // The types begin with few different bytes, which one word can stand for.
        let starts = BEFORE_IP.iter().fold(0, |starts, kind| starts | 1 << (kind >> 8 & 63));
        self.program.load(BPF_B, OTHER, (NEXT, 12)).compute(BPF_AND, OTHER, Number(63));
        self.program.set_wide(RESULT, starts).compute(BPF_RSH, RESULT, In(OTHER));
        self.program.rarely((RESULT, BPF_JSET, Number(1)), |program| {
            let is_typed = |kind: &u16| (WORD, BPF_JEQ, be16(*kind));
            BEFORE_IP.iter().map(is_typed).fold(program, |program, test| program.jump_if(test, self.unusual))
        });
        self.program.load(BPF_B, WORD, (NEXT, 0)).compute(BPF_RSH, WORD, Number(4));
        for (version, label) in [4, 6].into_iter().zip(versions) {
            self.program.unless((WORD, BPF_JNE, Number(version)), |program| {
                load_end(program, WORD, version == 6).set(OTHER, In(LIMIT)).compute(BPF_SUB, OTHER, In(WORD));
                program.jump_if((OTHER, BPF_JGT, Number(MOST_TRAILER_BYTES)), self.unusual).jump(label)
            });
        }
        self.program.jump(self.unusual);
    }

    /// Ends the walk at TCP. Any other `payload` has its protocol in `WORD`.
    fn ip(&mut self, [v4, v6]: [Label; 2], payload: Label) {
        for (label, len, protocol_at) in [(v4, 20, 9), (v6, 40, 6)] {
            self.program.place(label);
            self.need(len + 14);
            if label == v4 {
                self.expect(0, 0xff00, 0x4500);
                self.expect(6, FRAGMENT_BITS, 0);
            }
            let program = self.program.load(BPF_B, WORD, (NEXT, protocol_at));
            program.unless((WORD, BPF_JNE, Number(libc::IPPROTO_TCP)), |program| {
                program.load(BPF_B, WORD, (NEXT, len as i16 + 12)).compute(BPF_RSH, WORD, Number(2));
                program.compute(BPF_AND, WORD, Number(60)).compute(BPF_ADD, KEPT, In(WORD));
                program.compute(BPF_ADD, KEPT, Number(len)).jump_if((WORD, BPF_JGT, Number(19)), self.done);
                program.jump(self.unusual)
            });
            skip(load_end(program, LIMIT, label == v6), len).jump(payload);
        }
    }

    /// It goes on only for another protocol.
    fn udp(&mut self, ethernet: Label, guessed: Label) {
        let [unknown, vxlan, gtp_u, other_protocol] = self.program.labels();
        self.program.jump_if((WORD, BPF_JEQ, Number(libc::IPPROTO_ESP)), unknown);
        self.program.jump_if((WORD, BPF_JNE, Number(libc::IPPROTO_UDP)), other_protocol);
        // The ports must not disagree. A meaning in a register would make branches whose outcome the verifier knows, and
        // without `CAP_PERFMON` it follows the other way of each too, which doubles its work many times over.
        let [from_gtp_u, from_quic, quic] = self.program.labels();
        let (unusual, [sources, destinations]) = (self.unusual, ports_with_meanings());
        branch_by_port(self.program, 0, &sources, [from_gtp_u, unusual, from_quic, unusual]);
        branch_by_port(self.program, 2, &destinations, [gtp_u, vxlan, quic, unusual]).jump(unknown);
        branch_by_port(self.program.place(from_gtp_u), 2, &destinations, [gtp_u, unusual, unusual, unusual])
            .jump(gtp_u);
        branch_by_port(self.program.place(from_quic), 2, &destinations, [unusual, unusual, quic, unusual]);
        self.program.place(quic).compute(BPF_ADD, KEPT, Number(20)).jump(self.done);
        self.program.place(unknown).compute(BPF_ADD, KEPT, Number(UNKNOWN_BYTES)).jump(self.done);

        self.program.place(vxlan);
        self.expect(8, 0x0c00, 0x0800);
        skip(self.program, 16).jump(ethernet);

        // User data, without optional fields, with them, or with 5G's one extension of a word.
        self.program.place(gtp_u);
        self.need(24);
        self.expect(8, 0xf0ff, 0x30ff);
        self.program.load(BPF_B, WORD, (NEXT, 8));
        self.program.unless((WORD, BPF_JSET, Number(7)), |program| skip(program, 16).jump(guessed));
        self.program.unless((WORD, BPF_JSET, Number(4)), |program| skip(program, 20).jump(guessed));
        self.program.load(BPF_B, WORD, (NEXT, 19)).jump_if((WORD, BPF_JEQ, Number(0)), self.unusual);
        self.expect(20, 0xff00, 0x0100);
        self.expect(22, 0x00ff, 0);
        skip(self.program, 24).jump(guessed).place(other_protocol);
    }

    /// Types II and III in GRE with a sequence number, and type I where it cannot pass for one of those.
    fn erspan(&mut self, ethernet: Label) {
        const SEQUENCE: u16 = 0x1000;
        let [numbered, third] = self.program.labels();
        self.program.jump_if((WORD, BPF_JNE, Number(libc::IPPROTO_GRE)), self.unusual);
        self.need(20).load(BPF_H, WORD, (NEXT, 0)).jump_if((WORD, BPF_JEQ, be16(SEQUENCE)), numbered);
        self.expect(0, !0, 0);
        self.expect(2, !0, ERSPAN_I_OR_II);
        self.program.load(BPF_B, WORD, (NEXT, 4)).compute(BPF_RSH, WORD, Number(4));
        for version in [1, 2] {
            self.program.jump_if((WORD, BPF_JEQ, Number(version)), self.unusual);
        }
        skip(self.program, 4).jump(ethernet);

        self.program.place(numbered).load(BPF_H, WORD, (NEXT, 2));
        self.program.jump_if((WORD, BPF_JEQ, be16(ERSPAN_III)), third);
        self.expect(2, !0, ERSPAN_I_OR_II);
        self.expect(8, 0xf000, 0x1000);
        skip(self.program, 16).jump(ethernet).place(third);
        self.expect(8, 0xf000, 0x2000);
        self.expect(18, 0x7c00, 0);
        self.program.load(BPF_B, WORD, (NEXT, 19));
        self.program.unless((WORD, BPF_JSET, Number(1)), |program| skip(program, 20).jump(ethernet));
        skip(self.program, 28).jump(ethernet);
    }
}

/// Those that have one as a source, and as a destination. The usual ones come first.
fn ports_with_meanings() -> [Vec<(u16, Meaning)>; 2] {
    [|port| UdpTunnel::on(port, 0), |port| UdpTunnel::on(0, port)].map(|tunnel_on| {
        let meaning = |port| match tunnel_on(port) {
            Some(UdpTunnel::Vxlan) => Some(Meaning::Vxlan),
            Some(UdpTunnel::GtpU) => Some(Meaning::GtpU),
            Some(_) => Some(Meaning::OtherTunnel),
            None => (port == 443).then_some(Meaning::Quic),
        };
        let mut ports = Vec::from_iter((0..=u16::MAX).filter_map(|port| Some((port, meaning(port)?))));
        ports.sort_by_key(|&(_, meaning)| meaning as u8);
        ports
    })
}

/// Jumps to the label for the [`Meaning`] of the port at this place, if it has one. A table would miss the cache on
/// clients' random ports.
fn branch_by_port<'a>(
    program: &'a mut Program,
    at: i16,
    ports: &[(u16, Meaning)],
    labels: [Label; 4],
) -> &'a mut Program {
    ports.iter().fold(program.load(BPF_H, WORD, (NEXT, at)), |program, &(port, meaning)| {
        program.jump_if((WORD, BPF_JEQ, be16(port)), labels[meaning as usize])
    })
}

fn skip(program: &mut Program, bytes: i32) -> &mut Program {
    program.compute(BPF_ADD, NEXT, Number(bytes)).compute(BPF_ADD, KEPT, Number(bytes))
}

/// Where the IP header at `NEXT` says that its packet ends.
fn load_end(program: &mut Program, to: Register, is_v6: bool) -> &mut Program {
    let (at, uncounted) = if is_v6 { (4, 40) } else { (2, 0) };
    program.load_be16(to, (NEXT, at)).compute(BPF_ADD, to, In(KEPT)).compute(BPF_ADD, to, Number(uncounted))
}
