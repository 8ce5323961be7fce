//! A series of frames through one parser. The input has the layout of a little-endian pcap file, so
//! captures serve as seeds, but any bytes are taken. `headers.dict` has the numbers that lead to each header.

#![no_main]

use crosstap_packet::{Flags, FlowKey, Frame, Marks, Parsed, Parser, TcpSearch};
use crosstap_timing::{CaptureTime, Micros};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((file_header, mut rest)) = input.split_first_chunk::<24>() else { return };
    let link_type = u16::from_le_bytes([file_header[20], file_header[21]]);
    let (mut parser, mut twin) = (Parser::default(), Parser::default());
    while let Some((header, after)) = rest.split_first_chunk::<16>() {
        let word = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]);
        let data;
        (data, rest) = after.split_at(after.len().min(word(2) as usize));
        let time = CaptureTime::from_secs(word(0).into()) + Micros::from_narrow(word(1));
        let frame = Frame { time, link_type, wire_len: word(3), data };

        let outcome = parser.parse(&frame);
        let mut walked = Parsed::default();
        let walked = twin.walk_into(&frame, &mut walked).map(|()| walked.packet(time));
        assert_eq!(outcome, walked, "the short way agrees with the walk");
        let mut search = TcpSearch::default();
        search.add(frame);
        assert!(
            search.obstacle().is_none_or(|obstacle| !search.has_found() && !obstacle.to_string().is_empty())
        );
        let Ok(packet) = outcome else { continue };
        let (key, segment) = (packet.key, packet.segment);
        let (source, destination) = (key.endpoint(segment.sender), key.endpoint(segment.sender.other()));
        assert_eq!(FlowKey::of(source, destination), Some((key, segment.sender)));
        assert_eq!(segment.time, time);
        assert!(segment.marks.any(Marks::TIMESTAMPS) || (segment.ts_val, segment.ts_ecr) == (0, 0));
        assert!(segment.marks.any(Marks::SACK) || segment.sack_start == 0);
        assert!(segment.marks.any(Marks::SACK) || segment.window_scale().is_some() || segment.sack_end == 0);
        assert!(segment.marks.any(Marks::SACK) || !segment.marks.any(Marks::DSACK));
        assert!(segment.flags.any(Flags::SYN) || segment.mss == 0);
        assert!(source.is_ipv4() || segment.ip_id == 0);
    }
});
