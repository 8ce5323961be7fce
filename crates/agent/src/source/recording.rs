//! Traffic that can be read at any speed: files, pipes and the generator.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::Context;
use crosstap_capture::{CaptureError, CaptureFile, STDIN};
use crosstap_packet::Frame;
use crosstap_traffic::{Profile, Traffic};
use siphasher::sip::SipHasher13;

use super::generator::Generator;

/// A file is known by its length and this much of its start.
const ID_BYTES: u64 = 1 << 20;

pub struct Recording {
    /// Equal for equal traffic. A pipe has none.
    pub(super) id: Option<u64>,
    pub(super) frames: Frames,
}

pub(super) enum Frames {
    Captured(Box<Capture>),
    Generated(Box<Generator>),
}

pub(super) fn hash(bytes: &[u8]) -> u64 {
    SipHasher13::new().hash(bytes)
}

impl Recording {
    /// Opens a capture file, a named pipe, or standard input for `-`, and waits for the first frame.
    pub fn open(path: &Path) -> anyhow::Result<Recording> {
        let (id, mut capture) = Capture::open(path)?;
        capture.peek();
        Ok(Recording { id, frames: Frames::Captured(Box::new(capture)) })
    }

    /// One tap's share of `traffic`, which was made from `profile`.
    pub fn generated(profile: &Profile, traffic: &Traffic, tap: usize) -> Recording {
        // Another release may generate other frames.
        let id = hash(format!("{} {profile} {tap}", env!("CARGO_PKG_VERSION")).as_bytes());
        let generator = Generator::new(profile, traffic, tap);
        Recording { id: Some(id), frames: Frames::Generated(Box::new(generator)) }
    }

    /// When the traffic begins, unless there is none.
    pub fn first_us(&self) -> Option<u64> {
        match &self.frames {
            Frames::Captured(capture) => capture.first_us(),
            Frames::Generated(generator) => Some(generator.span_us.start),
        }
    }
}

fn file_id(path: &Path) -> io::Result<Option<u64>> {
    if path == STDIN || !path.metadata()?.is_file() {
        return Ok(None);
    }
    let mut bytes = path.metadata()?.len().to_le_bytes().to_vec();
    File::open(path)?.take(ID_BYTES).read_to_end(&mut bytes)?;
    Ok(Some(hash(&bytes)))
}

/// A capture whose first frame may have been looked at.
pub(super) struct Capture {
    file: CaptureFile,
    first: Result<Option<OwnedFrame>, CaptureError>,
}

struct OwnedFrame {
    time_us: u64,
    link_type: u16,
    wire_len: u32,
    data: Vec<u8>,
}

impl From<Frame<'_>> for OwnedFrame {
    fn from(Frame { time_us, link_type, wire_len, data }: Frame) -> OwnedFrame {
        OwnedFrame { time_us, link_type, wire_len, data: data.into() }
    }
}

impl OwnedFrame {
    fn borrowed(&self) -> Frame<'_> {
        Frame { time_us: self.time_us, link_type: self.link_type, wire_len: self.wire_len, data: &self.data }
    }
}

/// What a capture's reader did to a frame's timestamp.
#[derive(Clone, Copy)]
pub(super) struct Repair {
    pub restamped: bool,
    pub shift_us: u64,
}

impl Capture {
    /// Waits for the capture's header. The id is that of [`Recording`].
    pub fn open(path: &Path) -> anyhow::Result<(Option<u64>, Capture)> {
        let file = CaptureFile::open(path)?;
        let id = file_id(path).with_context(|| path.display().to_string())?;
        Ok((id, Capture { file, first: Ok(None) }))
    }

    fn peek(&mut self) {
        self.first = self.file.next_frame().map(|frame| frame.map(OwnedFrame::from));
    }

    fn repair(&self) -> Repair {
        Repair { restamped: self.file.restamped(), shift_us: self.file.time_shift_us() }
    }

    pub fn first_us(&self) -> Option<u64> {
        self.first.as_ref().ok()?.as_ref().map(|first| first.time_us)
    }

    /// Passes on every frame, until `each` returns false.
    #[inline]
    pub fn read(mut self, mut each: impl FnMut(&Frame, Repair) -> bool) -> Result<(), CaptureError> {
        let first = std::mem::replace(&mut self.first, Ok(None))?;
        let mut goes_on = first.is_none_or(|frame| each(&frame.borrowed(), self.repair()));
        while goes_on {
            let shift_us = self.file.time_shift_us();
            goes_on = match self.file.next_flagged()? {
                None => false,
                Some((frame, false)) => each(&frame, Repair { restamped: false, shift_us }),
                // The shift changes only with a restamped frame, and cannot be read while that is borrowed.
                Some((frame, true)) => {
                    let frame = OwnedFrame::from(frame);
                    each(&frame.borrowed(), self.repair())
                }
            };
        }
        Ok(())
    }
}
