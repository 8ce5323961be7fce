//! Headers made from a packet's fields, from which the parser reads the same fields again.

use std::net::IpAddr;

use crate::tcp::option::{MSS, NOP, SACK, WINDOW_SCALE};
use crate::{Marks, Packet, Segment};

const TCP: u8 = 6;
/// The length of a header without options, in IPv4 and in TCP.
const PLAIN_BYTES: usize = 20;

impl Packet {
    /// Its IP and TCP headers as a capture would hold them, and the IP packet's length on the wire. What a segment
    /// does not keep is zero or left out. Options that the snap length cut off are cut off here too.
    pub fn rebuild_headers(&self) -> (Vec<u8>, u32) {
        let Packet { key, segment } = self;
        let [from, to] = [segment.sender, segment.sender.other()].map(|side| key.endpoint(side));
        let (options, unseen) = options(segment);
        let tcp_bytes = PLAIN_BYTES + options.len() + unseen;
        // A merged frame that is too long for the field has zero there.
        let length =
            |more: usize| u16::try_from(more + tcp_bytes + segment.len as usize).unwrap_or(0).to_be_bytes();
        let ip = match (from.ip(), to.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                let (id, rest) = (segment.ip_id.to_be_bytes(), [0, 0, segment.ttl, TCP, 0, 0]);
                [&[0x45, 0][..], &length(PLAIN_BYTES), &id, &rest, &from.octets(), &to.octets()].concat()
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                [&[0x60, 0, 0, 0][..], &length(0), &[TCP, segment.ttl], &from.octets(), &to.octets()].concat()
            }
            _ => unreachable!("a key has one family"),
        };
        let ports = [from.port(), to.port()].map(u16::to_be_bytes);
        let numbers = [segment.seq, segment.ack].map(u32::to_be_bytes);
        let (control, window) = ([4 * tcp_bytes as u8, segment.flags.0], segment.window.to_be_bytes());
        let parts = [&ip, ports.as_flattened(), numbers.as_flattened(), &control, &window, &[0; 4], &options];
        (parts.concat(), segment.len.saturating_add((ip.len() + tcp_bytes) as u32))
    }
}

/// The options that are known, and how many bytes are to follow them unseen.
fn options(segment: &Segment) -> (Vec<u8>, usize) {
    let (mut options, is_cut) = (Vec::new(), segment.marks.any(Marks::OPTIONS_CUT));
    if segment.mss != 0 && segment.dsack_len().is_none() {
        options.extend([[MSS, 4], segment.mss.to_be_bytes()].as_flattened());
    }
    options.extend(segment.window_scale().into_iter().flat_map(|shift| [NOP, WINDOW_SCALE, 3, shift]));
    if segment.marks.any(Marks::TIMESTAMPS) {
        let stamps = [crate::tcp::STAMPS_START, segment.ts_val.to_be_bytes(), segment.ts_ecr.to_be_bytes()];
        options.extend(stamps.as_flattened());
    }
    if !segment.marks.any(Marks::SACK) {
        return (options, 4 * usize::from(is_cut));
    }
    let (start, end) = (segment.sack_start, segment.sack_end);
    let (is_dsack, is_below_ack) = (segment.marks.any(Marks::DSACK), segment.is_below_ack(start));
    let first_end = segment.dsack_len().map_or(end, |len| start.wrapping_add(len));
    // The edges that were seen, how many blocks there are, and the bytes of other options behind them.
    let (edges, blocks, behind) = match () {
        // Of the block that holds a D-SACK, only the end is known.
        _ if is_dsack && !is_below_ack => (&[start, first_end, start, end][..], 2, 4 * usize::from(is_cut)),
        _ if is_cut && start == end && start == segment.ack => (&[][..], 1, 0),
        _ if is_cut && start == end => (&[start][..], 2, 0),
        _ if is_cut && is_dsack => (&[start, end][..], 1, 4),
        _ if is_cut => (&[start, end][..], 2, 0),
        _ if start == end && !is_dsack => (&[start][..], 1, 0),
        _ => (&[start, end][..], 1, 0),
    };
    options.extend([NOP, NOP, SACK, 2 + 8 * blocks]);
    options.extend(edges.iter().flat_map(|edge| edge.to_be_bytes()));
    (options, 8 * usize::from(blocks) - 4 * edges.len() + behind)
}

impl Segment {
    fn is_below_ack(&self, number: u32) -> bool {
        self.flags.any(crate::Flags::ACK) && (number.wrapping_sub(self.ack) as i32) < 0
    }
}
