//! Writes captures, and reads them back.

use std::io::{Cursor, Write};

use crosstap_capture::{CaptureError, CaptureFile};
use crosstap_packet::Frame;
use crosstap_timing::{CaptureTime, SECOND};
use flate2::Compression;
use flate2::write::GzEncoder;

pub const START: CaptureTime = CaptureTime::from_secs(1_700_000_000);

#[derive(Clone, Copy)]
pub struct Writer {
    pub big_endian: bool,
}

pub const LITTLE: Writer = Writer { big_endian: false };
pub const BIG: Writer = Writer { big_endian: true };

impl Writer {
    /// Each field is a value and its width in bytes.
    pub fn fields(self, fields: &[(u64, usize)]) -> Vec<u8> {
        let bytes = |&(value, width): &(u64, usize)| {
            if self.big_endian {
                value.to_be_bytes()[8 - width..].to_vec()
            } else {
                value.to_le_bytes()[..width].to_vec()
            }
        };
        fields.iter().flat_map(bytes).collect()
    }

    pub fn pcap_header(self, nanoseconds: bool, link_type: u64) -> Vec<u8> {
        let magic = if nanoseconds { 0xa1b2_3c4d } else { 0xa1b2_c3d4 };
        self.fields(&[(magic, 4), (2, 2), (4, 2), (0, 8), (96, 4), (link_type, 4)])
    }

    pub fn pcap_record(self, seconds: u64, fraction: u64, data: &[u8]) -> Vec<u8> {
        [&self.fields(&[(seconds, 4), (fraction, 4), (data.len() as u64, 4), (1500, 4)]), data].concat()
    }

    /// A pcap file whose frames hold their own positions.
    pub fn pcap(self, times: &[CaptureTime]) -> Vec<u8> {
        let record = |(&time, position): (&CaptureTime, u32)| {
            self.pcap_record(
                time.since_zero().as_secs(),
                (time.since_zero() % SECOND).as_micros(),
                &position.to_le_bytes(),
            )
        };
        self.pcap_header(false, 1).into_iter().chain(times.iter().zip(0..).flat_map(record)).collect()
    }

    pub fn block(self, kind: u64, body: &[u8]) -> Vec<u8> {
        let padding = &[0; 3][..body.len().wrapping_neg() % 4];
        let len = self.fields(&[((12 + body.len() + padding.len()) as u64, 4)]);
        [&self.fields(&[(kind, 4)]), &len, body, padding, &len].concat()
    }

    pub fn section(self) -> Vec<u8> {
        self.block(0x0a0d_0d0a, &self.fields(&[(0x1a2b_3c4d, 4), (1, 2), (0, 2), (u64::MAX, 8)]))
    }

    /// With a name that is not UTF-8.
    pub fn interface(self, link_type: u64, resolution: u8, offset_s: i64) -> Vec<u8> {
        let fixed_and_name = self.fields(&[(link_type, 2), (0, 2), (0, 4), (2, 2), (4, 2), (0xffff_ffff, 4)]);
        let resolution = [self.fields(&[(9, 2), (1, 2)]), vec![resolution, 0, 0, 0]].concat();
        let offset = self.fields(&[(14, 2), (8, 2), (offset_s as u64, 8), (0, 4)]);
        self.block(1, &[fixed_and_name, resolution, offset].concat())
    }

    pub fn packet(self, interface: u64, ticks: u64, data: &[u8]) -> Vec<u8> {
        let header = [(interface, 4), (ticks >> 32, 4), (ticks, 4), (data.len() as u64, 4), (1500, 4)];
        self.block(6, &[&self.fields(&header), data].concat())
    }
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[derive(Clone, Debug, PartialEq)]
pub struct Seen {
    pub time: CaptureTime,
    pub link_type: u16,
    pub data: Vec<u8>,
    pub restamped: bool,
}

/// The frames, and the error that ended them.
pub fn drain(file: Result<CaptureFile, CaptureError>) -> (Vec<Seen>, Option<CaptureError>) {
    drain_with_bursts(file, 0)
}

/// After each single frame it takes a burst of up to `burst_frames`.
fn drain_with_bursts(
    file: Result<CaptureFile, CaptureError>,
    burst_frames: u64,
) -> (Vec<Seen>, Option<CaptureError>) {
    let seen = |frame: Frame, restamped| {
        assert_eq!(frame.wire_len, 1500);
        Seen { time: frame.time, link_type: frame.link_type, data: frame.data.to_vec(), restamped }
    };
    let mut frames = Vec::new();
    let error = file.and_then(|mut file| {
        while let Some((frame, repair)) = file.next_with_repair()? {
            frames.push(seen(frame, repair.restamped));
            assert_eq!(file.repair(), repair);
            let Some(burst) = file.burst() else { continue };
            frames.extend(burst.at_most(burst_frames).map(|frame| seen(frame, false)));
        }
        Ok(())
    });
    (frames, error.err())
}

/// Also checks that neither bursts nor trusting a calm start change anything.
pub fn read_file(bytes: &[u8]) -> (Vec<Seen>, Option<CaptureError>) {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    let (frames, error) = drain(CaptureFile::open(file.path()));
    let starts_calmly = CaptureFile::open(file.path()).is_ok_and(|mut file| {
        while let Ok(Some(_)) = file.next_frame() {}
        file.starts_calmly()
    });
    for burst_frames in [7, u64::MAX] {
        let mut again = CaptureFile::open(file.path());
        again.iter_mut().filter(|_| starts_calmly).for_each(CaptureFile::trust_start);
        let (same_frames, same_error) = drain_with_bursts(again, burst_frames);
        assert!(same_frames == frames);
        assert_eq!(format!("{same_error:?}"), format!("{error:?}"));
    }
    (frames, error)
}

pub fn read_pipe(bytes: &[u8]) -> (Vec<Seen>, Option<CaptureError>) {
    drain(CaptureFile::from_reader("pipe", Box::new(Cursor::new(bytes.to_vec()))))
}

pub fn whole((frames, error): (Vec<Seen>, Option<CaptureError>)) -> Vec<Seen> {
    assert!(error.is_none(), "{error:?}");
    frames
}
