//! Traffic that can be read at any speed: files, pipes and any [`FrameSource`].

use std::hash::Hasher;
use std::io::Read;
use std::ops::Range;
use std::time::Duration;

use crosstap_capture::{CaptureError, CaptureFile, Repair};
use crosstap_inputs::CapturedTap;
use crosstap_packet::Frame;
use siphasher::sip::SipHasher13;

use super::playback::FrameSink;

/// Frames that the caller supplies, in time order.
pub trait FrameSource: Send {
    /// The capture time that the frames lie in.
    fn span_us(&self) -> Range<u64>;

    /// Pushes every frame, unless `sink` refuses more. Returns the CPU time that making the frames took.
    fn run(&self, sink: &mut FrameSink) -> Duration;
}

pub struct Recording {
    /// Equal for equal traffic. A pipe has none.
    pub(super) id: Option<u64>,
    pub(super) frames: Frames,
}

pub(super) enum Frames {
    Captured(Box<CapturedTap>),
    Supplied(Box<dyn FrameSource>),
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

    /// `identity` must be equal for two sources only if their frames are. An agent that is started again
    /// with the same identity resumes where the last one stopped.
    pub fn supplied(identity: &str, source: impl FrameSource + 'static) -> Recording {
        Recording { id: Some(hash(identity.as_bytes())), frames: Frames::Supplied(Box::new(source)) }
    }

    /// When the traffic begins, unless there is none.
    pub fn first_us(&self) -> Option<u64> {
        match &self.frames {
            Frames::Captured(capture) => capture.first_us(),
            Frames::Supplied(source) => Some(source.span_us().start),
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
