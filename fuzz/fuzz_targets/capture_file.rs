//! A capture, read as a file and as a pipe. Time never decreases, and neither way loses a frame.
//! Compressing it changes nothing.

#![no_main]

use std::io::{Cursor, Read, Write};

use crosstap_capture::{CaptureError, CaptureFile, Compression, Contents};
use crosstap_timing::CaptureTime;

type Frames = Vec<(CaptureTime, (u16, u32, Vec<u8>))>;

/// The frames, and whether the capture ended cleanly.
fn read(file: Result<CaptureFile, CaptureError>) -> (Frames, bool) {
    let mut frames = Frames::new();
    let Ok(mut file) = file else { return (frames, false) };
    let mut clean = true;
    loop {
        match file.next_frame() {
            Ok(Some(frame)) => {
                assert!(clean, "a frame came after the error");
                frames.push((frame.time, (frame.link_type, frame.wire_len, frame.data.to_vec())));
            }
            Ok(None) => break,
            Err(_) => assert!(std::mem::take(&mut clean), "a second error"),
        }
    }
    assert!(frames.is_sorted_by_key(|(time, _)| time));
    (frames, clean)
}

fn contents(frames: Frames) -> Vec<(u16, u32, Vec<u8>)> {
    let mut contents: Vec<_> = frames.into_iter().map(|(_, content)| content).collect();
    contents.sort();
    contents
}

/// With one of the two compressions whose frames the reader has to step between itself.
fn compress(bytes: &[u8], choice: usize) -> Vec<u8> {
    let skippable = [0x50, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 0];
    let frame = if choice.is_multiple_of(2) {
        zstd::bulk::compress(bytes, 1).unwrap()
    } else {
        let mut encoder = lz4_flex::frame::FrameEncoder::new(Vec::new());
        encoder.write_all(bytes).unwrap();
        encoder.finish().unwrap()
    };
    [&skippable[..], &frame].concat()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut on_disk = tempfile::NamedTempFile::new().unwrap();
    on_disk.write_all(input).unwrap();
    let file = read(CaptureFile::open(on_disk.path()));
    let pipe = |split: usize| {
        let halves = Cursor::new(input[..split].to_vec()).chain(Cursor::new(input[split..].to_vec()));
        read(CaptureFile::from_reader("pipe", Box::new(halves)))
    };
    let whole = pipe(0);
    let is_plain = Compression::of(input).is_none();
    // How much of a damaged compressed stream is recovered depends on where its reads end.
    if whole.1 || is_plain {
        assert_eq!(whole, pipe(input.len() / 3));
    }
    if is_plain {
        let frames: Vec<u8> =
            input.chunks(input.len() / 2 + 1).flat_map(|part| compress(part, input.len())).collect();
        assert_eq!(whole, read(CaptureFile::from_reader("pipe", Box::new(Cursor::new(frames)))));
    }
    if let Ok(listed) = Contents::read(Box::new(Cursor::new(input.to_vec()))) {
        assert_eq!(
            listed.interfaces.iter().map(|(_, order)| order.frames).sum::<u64>(),
            whole.0.len() as u64
        );
    }
    assert_eq!((contents(file.0), file.1), (contents(whole.0), whole.1));
});
