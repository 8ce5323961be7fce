//! File formats, pipes, and what is wrong with them.

use std::io::{self, Read};
use std::path::Path;

use crosstap_capture::{CaptureFault, CaptureFile, Notice};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};

use crate::build::*;

const START_S: u64 = START.since_zero().as_secs();

fn seen(after_us: u64, link_type: u16, data: &[u8]) -> Seen {
    Seen { time: START + after_us * MICROSECOND, link_type, data: data.to_vec(), restamped: false }
}

fn times(count: u64) -> Vec<CaptureTime> {
    (0..count).map(|index| START + index * 10 * MICROSECOND).collect()
}

#[test]
fn pcap_in_both_byte_orders_and_resolutions() {
    let larger_than_the_buffer = vec![7; 300_000];
    for (writer, nanoseconds) in [(LITTLE, false), (LITTLE, true), (BIG, false), (BIG, true)] {
        let fraction = if nanoseconds { 123_456_789 } else { 123_456 };
        let with_fcs_bits = 0x2400_0000 | 113;
        let records = [&b"abc"[..], b"", &larger_than_the_buffer];
        let mut bytes = writer.pcap_header(nanoseconds, with_fcs_bits);
        bytes.extend(records.iter().flat_map(|data| writer.pcap_record(START_S, fraction, data)));
        assert!(whole(read_file(&bytes)) == records.map(|data| seen(123_456, 113, data)));
    }
}

#[test]
fn pcapng_with_several_sections_interfaces_and_clocks() {
    let first = [
        LITTLE.section(),
        LITTLE.interface(1, 6, 0),
        LITTLE.interface(113, 9, -100),
        LITTLE.packet(0, START.as_micros() + 1, b"a"),
        LITTLE.block(0x0bad, b"a block of another program"),
        LITTLE.packet(1, ((START + 100 * SECOND).as_micros() + 2) * 1000, b"bb"),
    ];
    let obsolete_header = BIG.fields(&[(2, 2), (0, 2), (0, 4), (700, 4), (5, 4), (1500, 4)]);
    let second = [
        BIG.section(),
        BIG.interface(101, 0x80 | 32, 0),
        BIG.interface(276, 12, START_S as i64),
        BIG.interface(1, 3, START_S as i64),
        BIG.packet(0, START_S << 32 | 1 << 31, b"ccc"),
        BIG.packet(1, 600_000_000_000, b"dddd"),
        BIG.block(2, &[&obsolete_header, &b"eeeee"[..]].concat()),
        BIG.block(3, &[BIG.fields(&[(1500, 4)]), vec![6; 1500]].concat()),
    ];
    let expected = [
        seen(1, 1, b"a"),
        seen(2, 113, b"bb"),
        seen(500_000, 101, b"ccc"),
        seen(600_000, 276, b"dddd"),
        seen(700_000, 1, b"eeeee"),
        Seen { restamped: true, ..seen(700_000, 101, &[6; 1500]) },
    ];
    assert_eq!(whole(read_file(&[first.concat(), second.concat()].concat())), expected);
}

#[test]
fn old_and_patched_pcap() {
    for writer in [LITTLE, BIG] {
        let file = |magic, minor, header_extra, fraction, [first, second]: [u64; 2], record_extra| {
            let header =
                writer.fields(&[(magic, 4), (2, 2), (minor, 2), (0, 8), (96, 4), (1, 4), (0, header_extra)]);
            let record =
                writer.fields(&[(START_S, 4), (fraction, 4), (first, 4), (second, 4), (0, record_extra)]);
            [header, [&record, &b"abc"[..]].concat().repeat(2)].concat()
        };
        let files = [
            file(0xa1b2_c3d4, 2, 0, 7, [1500, 3], 0),
            file(0xa1b2_c3d4, 3, 0, 7, [1500, 3], 0),
            file(0xa1b2_c3d4, 3, 0, 7, [3, 1500], 0),
            file(0xa1b2_cd34, 4, 0, 7, [3, 1500], 8),
            file(0x1c00_01ab, 4, 4, 7, [3, 1500], 0),
            file(0x1c00_01ac, 4, 4, 7000, [3, 1500], 0),
        ];
        for bytes in &files {
            assert_eq!(whole(read_file(bytes)), vec![seen(7, 1, b"abc"); 2]);
        }
        assert_eq!(whole(read_pipe(&files.concat())).len(), 12);
    }
}

#[test]
fn erf_alone_and_inside_pcap_and_pcapng() {
    // Half a second, as a fraction of 2^32, and then one microsecond more, rounded down.
    let record = |kind, fraction: u64, before_frame: &[u8]| {
        let len = 16 + before_frame.len() as u64 + 6;
        let header = BIG.fields(&[(kind, 1), (4, 1), (len, 2), (0, 2), (1500, 2)]);
        [&LITTLE.fields(&[(START_S << 32 | fraction, 8)]), &header, before_frame, b"abcdef"].concat()
    };
    let two_extensions = [&[0x80 | 17][..], &[0; 7], &[16], &[0; 7], &[0; 2]].concat();
    let records = [
        record(27, 0, &[]),
        record(2, 1 << 31, &[0; 2]),
        record(0x80 | 20, (1 << 31) + 4294, &two_extensions),
        record(48, 0, &[]),
        record(1, 3 << 30, &[]),
        record(5, 3 << 30, &[0; 4]),
        record(23, 3 << 30, &[]),
        record(3, 3 << 30, &[]),
    ];
    let expected = [(500_000, 1), (500_001, 1), (750_000, 50), (750_000, 50), (750_000, 101), (750_000, 197)];
    let in_pcap = records.iter().flat_map(|record| BIG.pcap_record(START_S, 0, record));
    let in_pcapng = records.iter().flat_map(|record| BIG.packet(0, START.as_micros(), record));
    for bytes in [
        records.concat(),
        gzip(&records.concat()),
        [BIG.pcap_header(false, 197), in_pcap.collect()].concat(),
        [BIG.section(), BIG.interface(197, 6, 0), in_pcapng.collect()].concat(),
    ] {
        assert_eq!(whole(read_file(&bytes)), expected.map(|(us, link_type)| seen(us, link_type, b"abcdef")));
        assert!(matches!(
            read_pipe(&bytes[..bytes.len() - 1]).1.unwrap().fault,
            CaptureFault::Truncated { .. }
        ));
    }
}

#[test]
fn snoop_with_its_padding() {
    let record =
        [&BIG.fields(&[(1500, 4), (3, 4), (28, 4), (0, 4), (START_S, 4), (7, 4)])[..], b"abc\0"].concat();
    let bytes = [&b"snoop\0\0\0"[..], &BIG.fields(&[(2, 4), (4, 4)]), &record, &record].concat();
    assert_eq!(whole(read_file(&bytes.repeat(2))), vec![seen(7, 1, b"abc"); 4]);
}

#[test]
fn gzip_members_may_end_anywhere() {
    let bytes = LITTLE.pcap(&times(20_000));
    let members: Vec<u8> = bytes.chunks(70_001).flat_map(gzip).collect();
    assert_eq!(whole(read_file(&members)), whole(read_file(&bytes)));
    assert_eq!(whole(read_file(&members)).len(), 20_000);
}

#[test]
fn files_joined_with_cat_read_as_one() {
    let pcapng =
        [LITTLE.section(), LITTLE.interface(228, 6, 0), LITTLE.packet(0, START.as_micros() + 2, b"c")]
            .concat();
    let pcap = |writer: Writer, link_type, us, data| {
        [writer.pcap_header(false, link_type), writer.pcap_record(START_S, us, data)].concat()
    };
    let joined =
        [pcap(LITTLE, 1, 0, b"a"), pcap(BIG, 113, 1, b"b"), pcapng, pcap(LITTLE, 1, 3, b"d")].concat();
    assert_eq!(
        whole(read_file(&joined)),
        [seen(0, 1, b"a"), seen(1, 113, b"b"), seen(2, 228, b"c"), seen(3, 1, b"d")]
    );
}

#[test]
fn a_cut_anywhere_gives_the_whole_frames_and_then_says_so() {
    let pcap = [LITTLE.pcap_header(false, 1), LITTLE.pcap_record(START_S, 0, b"abc")];
    let pcapng = [[BIG.section(), BIG.interface(1, 6, 0)].concat(), BIG.packet(0, START.as_micros(), b"abc")];
    for [header, record] in [pcap, pcapng] {
        let bytes = [header.clone(), record.repeat(3)].concat();
        for cut in (4..24).chain(header.len()..=bytes.len()) {
            let (frames, error) = read_file(&bytes[..cut]);
            let body = cut.checked_sub(header.len());
            assert_eq!(frames.len(), body.unwrap_or(0) / record.len());
            match error.map(|error| error.fault) {
                Some(CaptureFault::Truncated { frames: count }) => assert_eq!(count, frames.len() as u64),
                other => assert!(other.is_none() && body.unwrap() % record.len() == 0),
            }
        }
    }
}

#[test]
fn a_cut_or_damaged_gzip_stream_gives_what_it_can() {
    let mut bytes = gzip(&LITTLE.pcap(&times(20_000)));
    let (frames, error) = read_pipe(&bytes[..bytes.len() / 2]);
    assert!(frames.len() > 5000);
    assert_eq!(error.unwrap().to_string(), format!("pipe: is truncated after {} whole frames", frames.len()));

    let checksum_at = bytes.len() - 8;
    bytes[checksum_at] ^= 1;
    let (frames, error) = read_pipe(&bytes);
    assert!(frames.len() == 20_000 && matches!(error.unwrap().fault, CaptureFault::Damaged { .. }));
}

#[test]
fn errors_name_the_file_and_the_cause() {
    let message = |bytes: &[u8]| read_pipe(bytes).1.unwrap().to_string();
    assert_eq!(message(b""), "pipe: is empty");
    assert_eq!(message(&gzip(b"")), "pipe: is empty");
    assert_eq!(message(b"time,source\n"), "pipe: is not a pcap or pcapng capture");
    assert!(message(b"GMBU\0\x02").contains("Network Monitor's format; convert it"));
    assert!(
        message(&[LITTLE.section(), LITTLE.packet(0, 0, b"")].concat())
            .contains("interface that is not described")
    );
    let mut future = LITTLE.pcap(&[]);
    future[4] = 3;
    assert!(message(&future).contains("version"));

    let open = |path: &str| CaptureFile::open(Path::new(path)).err().unwrap().to_string();
    assert!(open("no-such.pcap").starts_with("no-such.pcap: No such file"));
    assert!(open("src").starts_with("src: Is a directory"));
}

/// Gives its bytes a few at a time. Where a real pipe would make the reader wait, it panics.
struct Trickle(io::Cursor<Vec<u8>>);

impl Read for Trickle {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = (&mut self.0).take(7).read(buffer)?;
        assert!(len > 0, "the reader waited for bytes that it did not need");
        Ok(len)
    }
}

fn trickle(bytes: Vec<u8>) -> CaptureFile {
    CaptureFile::from_reader("pipe", Box::new(Trickle(io::Cursor::new(bytes)))).unwrap()
}

#[test]
fn a_pipe_gives_each_frame_without_waiting_for_the_next() {
    let times = [START, START + Micros::from_micros(5), START + Micros::from_micros(3), START + 600 * SECOND];
    for count in 1..=times.len() {
        let bytes = LITTLE.pcap(&times[..count]);
        for mut pipe in [trickle(gzip(&bytes)), trickle(bytes)] {
            (0..count).for_each(|_| assert!(pipe.next_frame().unwrap().is_some()));
        }
    }
}

#[test]
fn a_bogus_length_is_refused_without_reading_on() {
    let pcap = [LITTLE.pcap(&[START]), LITTLE.fields(&[(START_S, 4), (0, 4), (1 << 30, 4), (60, 4)])];
    let start =
        [LITTLE.section(), LITTLE.interface(1, 6, 0), LITTLE.packet(0, START.as_micros(), b"a")].concat();
    let block = |len| [start.clone(), LITTLE.fields(&[(6, 4), (len, 4), (0, 4)])];
    for parts in [pcap, block(1 << 30), block(0), block(12)] {
        let mut pipe = trickle(parts.concat());
        assert!(pipe.next_frame().unwrap().is_some());
        assert!(matches!(pipe.next_frame().unwrap_err().fault, CaptureFault::Damaged { frames: 1, .. }));
        assert!(pipe.next_frame().unwrap().is_none());
    }
}

#[test]
fn a_pipe_tells_the_address_of_its_hosts_interface() {
    let interface = LITTLE.fields(&[(1, 4), (0, 4), (6, 2), (6, 2), (0x0605_0403_0201, 8), (0, 4)]);
    let bytes =
        [LITTLE.section(), LITTLE.block(1, &interface), LITTLE.packet(0, START.as_micros(), &[0; 60])];
    let mut pipe = CaptureFile::from_reader("pipe", Box::new(io::Cursor::new(bytes.concat()))).unwrap();
    let (sender, notices) = std::sync::mpsc::channel();
    pipe.listen(Box::new(move |notice| sender.send(notice).unwrap()));
    pipe.next_frame().unwrap();
    assert!(notices.try_iter().any(|notice| matches!(notice, Notice::HostAddress([1, 2, 3, 4, 5, 6]))));
}
