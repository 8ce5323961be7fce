//! Writes a feed as a capture file, so that any release's `analyze` can read it.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Result, ensure};
use crosstap_packet::{Frame, Marks, Packet, Parser, Segment};
use crosstap_timing::SECOND;

const ETHERNET: u16 = 1;

/// Fails if a packet would not be read back as it is.
pub fn write(packets: &[Packet], path: &Path) -> Result<()> {
    let (mut file, mut parser) = (BufWriter::new(File::create(path)?), Parser::default());
    file.write_all([0xa1b2_c3d4, 0x4_0002, 0, 0, 256, ETHERNET.into()].map(u32::to_le_bytes).as_flattened())?;
    for packet in packets {
        let (data, time) = (headers(packet), packet.segment.time);
        let (len, wire_len) = (data.len() as u32, data.len() as u32 + packet.segment.len);
        let read = parser.parse(&Frame { time, link_type: ETHERNET, wire_len, data: &data });
        ensure!(read == Ok(*packet), "{packet:?} would be read as {read:?}");
        let since_1970 = time.since_zero();
        let record = [since_1970.as_secs() as u32, (since_1970 % SECOND).as_narrow(), len, wire_len];
        file.write_all(record.map(u32::to_le_bytes).as_flattened())?;
        file.write_all(&data)?;
    }
    Ok(file.flush()?)
}

fn headers(Packet { key, segment }: &Packet) -> Vec<u8> {
    let [from, to] = [segment.sender, segment.sender.other()].map(|side| key.endpoint(side));
    let options = options(segment);
    // A merged frame that is too long for the field has zero there.
    let length = |ip_header: usize| {
        u16::try_from(ip_header + 20 + options.len() + segment.len as usize).unwrap_or(0).to_be_bytes()
    };
    let ip = match (from.ip(), to.ip()) {
        (IpAddr::V4(from), IpAddr::V4(to)) => {
            let (id, rest) = (segment.ip_id.to_be_bytes(), [0x40, 0, segment.ttl, 6, 0, 0]);
            [&[8, 0, 0x45, 0][..], &length(20), &id, &rest, &from.octets(), &to.octets()].concat()
        }
        (IpAddr::V6(from), IpAddr::V6(to)) => {
            let start = [0x86, 0xdd, 0x60, 0, 0, 0];
            [&start[..], &length(0), &[6, segment.ttl], &from.octets(), &to.octets()].concat()
        }
        _ => unreachable!("a key has one family"),
    };
    let ports = [from.port(), to.port()].map(u16::to_be_bytes);
    let numbers = [segment.seq, segment.ack].map(u32::to_be_bytes);
    let (control, window) = ([80 + 4 * options.len() as u8, segment.flags.0], segment.window.to_be_bytes());
    [&[2; 12][..], &ip, ports.as_flattened(), numbers.as_flattened(), &control, &window, &[0; 4], &options]
        .concat()
}

fn options(segment: &Segment) -> Vec<u8> {
    let mut options = Vec::new();
    if segment.mss != 0 && segment.dsack_len().is_none() {
        options.extend([[2, 4], segment.mss.to_be_bytes()].as_flattened());
    }
    options.extend(segment.window_scale().into_iter().flat_map(|shift| [1, 3, 3, shift]));
    if segment.marks.any(Marks::TIMESTAMPS) {
        let stamps = [[1, 1, 8, 10], segment.ts_val.to_be_bytes(), segment.ts_ecr.to_be_bytes()];
        options.extend(stamps.as_flattened());
    }
    if segment.marks.any(Marks::SACK) {
        // A block that lies within the second one is a D-SACK.
        let blocks = 1 + u8::from(segment.marks.any(Marks::DSACK));
        options.extend([1, 1, 5, 2 + 8 * blocks]);
        let (start, end) = (segment.sack_start, segment.sack_end);
        let first_end = segment.dsack_len().map_or(end, |len| start.wrapping_add(len));
        options.extend(
            [start, first_end, start, end][..2 * usize::from(blocks)]
                .iter()
                .flat_map(|edge| edge.to_be_bytes()),
        );
    }
    options
}
