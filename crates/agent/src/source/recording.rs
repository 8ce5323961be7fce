//! Traffic that can be read at any speed: files, pipes and the generator.

use std::hash::Hasher;
use std::io::Read;

use crosstap_capture::{CaptureError, CaptureFile, Repair};
use crosstap_inputs::CapturedTap;
use crosstap_packet::Frame;
use crosstap_traffic::{Profile, Traffic};
use siphasher::sip::SipHasher13;

use super::generator::Generator;

pub struct Recording {
    /// Equal for equal traffic. A pipe has none.
    pub(super) id: Option<u64>,
    pub(super) frames: Frames,
}

pub(super) enum Frames {
    Captured(Box<CapturedTap>),
    Generated(Box<Generator>),
}

pub(super) fn hash(bytes: &[u8]) -> u64 {
    SipHasher13::new().hash(bytes)
}

impl Recording {
    pub fn captured(tap: CapturedTap) -> anyhow::Result<Recording> {
        let mut hasher = SipHasher13::new();
        let id = tap.identify(&mut hasher)?.then(|| hasher.finish());
        Ok(Recording { id, frames: Frames::Captured(Box::new(tap)) })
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

/// A live pipe, whose frames are passed on as they come.
pub(super) struct Capture {
    file: CaptureFile,
    first_us: Option<u64>,
}

impl Capture {
    /// Waits for the capture's header.
    pub fn new(
        name: &str,
        pipe: Box<dyn Read + Send>,
        first_us: Option<u64>,
    ) -> Result<Capture, CaptureError> {
        Ok(Capture { file: CaptureFile::from_reader(name, pipe)?, first_us })
    }

    /// The first frame's timestamp, if it had come when the pipe was opened.
    pub fn first_us(&self) -> Option<u64> {
        self.first_us
    }

    /// Passes on every frame, until `each` returns false.
    #[inline]
    pub fn read(mut self, mut each: impl FnMut(&Frame, Repair) -> bool) -> Result<(), CaptureError> {
        while self.file.next_with_repair()?.is_some_and(|(frame, repair)| each(&frame, repair)) {}
        Ok(())
    }
}
