//! A capture, read as a file and as a pipe. Time never decreases, and neither way loses a frame.

#![no_main]

use std::io::{Cursor, Read, Write};

use crosstap_capture::{CaptureError, CaptureFile};

type Frames = Vec<(u64, (u16, u32, Vec<u8>))>;

/// The frames, and whether the capture ended cleanly.
fn read(file: Result<CaptureFile, CaptureError>) -> (Frames, bool) {
    let mut frames = Frames::new();
    let Ok(mut file) = file else { return (frames, false) };
    let mut clean = true;
    loop {
        match file.next_frame() {
            Ok(Some(frame)) => {
                assert!(clean, "a frame came after the error");
                frames.push((frame.time_us, (frame.link_type, frame.wire_len, frame.data.to_vec())));
            }
            Ok(None) => break,
            Err(_) => assert!(std::mem::take(&mut clean), "a second error"),
        }
    }
    assert!(frames.is_sorted_by_key(|(time_us, _)| time_us));
    (frames, clean)
}

fn contents(frames: Frames) -> Vec<(u16, u32, Vec<u8>)> {
    let mut contents: Vec<_> = frames.into_iter().map(|(_, content)| content).collect();
    contents.sort();
    contents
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
    // How much of a damaged gzip stream is recovered depends on where its reads end.
    if whole.1 || !input.starts_with(&[0x1f, 0x8b]) {
        assert_eq!(whole, pipe(input.len() / 3));
    }
    assert_eq!((contents(file.0), file.1), (contents(whole.0), whole.1));
});
