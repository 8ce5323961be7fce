//! Compressed captures, whole, joined, cut and damaged.

use std::io::Write;

use crosstap_capture::CaptureFault;
use crosstap_timing::MICROSECOND;
use lz4_flex::frame::{BlockSize, FrameEncoder, FrameInfo};

use crate::build::*;

const FRAMES: usize = 40_000;

fn zstd(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.include_checksum(true).unwrap();
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn xz(bytes: &[u8]) -> Vec<u8> {
    liblzma::encode_all(bytes, 0).unwrap()
}

fn lz4(bytes: &[u8]) -> Vec<u8> {
    let info = FrameInfo::new().block_size(BlockSize::Max64KB).content_checksum(true);
    let mut encoder = FrameEncoder::with_frame_info(info, Vec::new());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

fn bzip2(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

type Compress = fn(&[u8]) -> Vec<u8>;
const KINDS: [(&str, Compress); 5] =
    [("gzip", gzip), ("zstd", zstd), ("xz", xz), ("lz4", lz4), ("bzip2", bzip2)];

fn capture() -> Vec<u8> {
    LITTLE.pcap(&Vec::from_iter((0..FRAMES as u64).map(|index| START + index * 10 * MICROSECOND)))
}

#[test]
fn streams_may_be_joined_anywhere_in_files_and_pipes() {
    let plain = capture();
    let expected = whole(read_file(&plain));
    assert_eq!(expected.len(), FRAMES);
    for (name, compress) in KINDS {
        let joined: Vec<u8> =
            plain.chunks(270_001).flat_map(|part| [compress(part), compress(b"")].concat()).collect();
        assert!(whole(read_file(&joined)) == expected, "{name}");
        assert!(whole(read_pipe(&joined)) == expected, "{name}");
    }
}

#[test]
fn skippable_frames_are_skipped() {
    let plain = capture();
    let skippable = [0x53, 0x2a, 0x4d, 0x18, 3, 0, 0, 0, 7, 7, 7];
    for compress in [zstd, lz4] {
        let parts = plain.chunks(500_000).flat_map(|part| [&skippable[..], &compress(part)].concat());
        assert_eq!(whole(read_pipe(&Vec::from_iter(parts.chain(skippable)))).len(), FRAMES);
    }
}

#[test]
fn a_cut_stream_gives_what_it_can_and_then_says_so() {
    let plain = capture();
    for (name, compress) in KINDS {
        let bytes = compress(&plain);
        // The last cuts lose only the stream's trailer.
        for (len, at_least) in
            [(5, 0), (bytes.len() / 2, 5000), (bytes.len() - 4, 30_000), (bytes.len() - 1, 30_000)]
        {
            let (frames, error) = read_pipe(&bytes[..len]);
            assert!(frames.len() >= at_least, "{name}, {len} bytes");
            let expected = format!("pipe: is truncated after {} whole frames", frames.len());
            assert_eq!(error.unwrap().to_string(), expected, "{name}, {len} bytes");
        }
    }
}

#[test]
fn a_wrong_checksum_is_damage() {
    let plain = capture();
    for (name, compress) in KINDS {
        let mut bytes = compress(&plain);
        let in_trailer = bytes.len() - 3;
        bytes[in_trailer] ^= 1;
        let (frames, error) = read_pipe(&bytes);
        assert!(
            frames.len() > 30_000 && matches!(error.unwrap().fault, CaptureFault::Damaged { .. }),
            "{name}"
        );
    }
}
