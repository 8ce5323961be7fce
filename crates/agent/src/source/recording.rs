//! Traffic that can be read at any speed: files, pipes and any [`FrameSource`].

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::time::Duration;

use crosstap_capture::{Burst, CaptureError, CaptureFile, FrameOrigin, Listener, Repair};
use crosstap_config::{Config, Identity};
use crosstap_feed::{FeedBuilder, ParseCounters};
use crosstap_inputs::{CapturedTap, Grouped, Pipe, PrescanReader, Prescanned};
use crosstap_packet::Frame;
use crosstap_slice::{Batch, Batcher, Sharding};
use crosstap_timing::{CaptureTime, Micros};
use rayon::prelude::*;
use siphasher::sip::SipHasher13;

use super::playback::FrameSink;

/// Frames that the caller supplies, in time order.
pub trait FrameSource: Send {
    /// The capture time that the frames lie in.
    fn span(&self) -> Range<CaptureTime>;

    /// Pushes every frame, unless `sink` refuses more. Returns the CPU time that making the frames took.
    fn run(&self, sink: &mut FrameSink) -> Duration;
}

pub struct Recording {
    /// Equal for equal traffic. A pipe has none.
    pub(super) id: Option<u64>,
    /// A hash of the steps of its clock that are corrected, if it has any.
    pub(super) steps: Option<u64>,
    pub(super) frames: RecordedFrames,
}

pub(super) enum RecordedFrames {
    Captured(Box<CapturedTap>, Box<Prescanned<PrescannedBatches>>),
    Supplied(Box<dyn FrameSource>),
}

/// What an agent would make of a whole capture.
pub(super) struct PrescannedBatches {
    pub batches: Vec<Batch>,
    pub counters: ParseCounters,
}

struct IntoBatches<'a>(&'a Config);

impl PrescanReader for IntoBatches<'_> {
    type Cutter = Batcher;
    type Output = PrescannedBatches;

    fn start(&self, tap: &CapturedTap) -> Option<FeedBuilder> {
        let IntoBatches(config) = self;
        let key = config.credentials(&Identity::Tap(tap.name.clone())).ok()?.hash_key();
        let mut feed =
            FeedBuilder::new(Sharding::new(key, config.shards), Micros::from_duration(config.batch));
        feed.set_tunnel_depth(tap.tunnel_depth);
        Some(feed)
    }

    fn finish(&self, _: &CapturedTap, mut feed: FeedBuilder) -> Option<PrescannedBatches> {
        Some(PrescannedBatches { batches: feed.finish(), counters: feed.counters().clone() })
    }
}

pub(super) fn hash(bytes: &[u8]) -> u64 {
    SipHasher13::new().hash(bytes)
}

impl Recording {
    pub fn captured(tap: CapturedTap) -> anyhow::Result<Recording> {
        Recording::of_capture(tap, None)
    }

    /// Makes a recording of each captured tap. Small files are cut into batches here, so the recordings suit only the
    /// cluster of `config`.
    pub fn aligned(grouped: Grouped, config: &Config) -> anyhow::Result<Vec<Recording>> {
        let (inputs, prescanned) = grouped.align_reading(&IntoBatches(config));
        inputs
            .captured
            .into_par_iter()
            .zip(prescanned)
            .map(|(tap, prescanned)| Recording::of_capture(tap, prescanned))
            .collect()
    }

    fn of_capture(tap: CapturedTap, prescanned: Prescanned<PrescannedBatches>) -> anyhow::Result<Recording> {
        let mut hasher = SipHasher13::new();
        let is_recognised = tap.identify(&mut hasher)?;
        if is_recognised && tap.first().is_none() {
            // An idle link's captures all have the same bytes, and each is of another run.
            for path in tap.paths().filter(|path| path.is_file()) {
                (path.canonicalize()?, path.metadata()?.modified()?).hash(&mut hasher);
            }
        }
        let id = is_recognised.then(|| hasher.finish());
        let steps = (is_recognised && tap.identify_steps(&mut hasher)).then(|| hasher.finish());
        Ok(Recording { id, steps, frames: RecordedFrames::Captured(Box::new(tap), Box::new(prescanned)) })
    }

    /// `identity` must be equal for two sources only if their frames are. An agent that is started again
    /// with the same identity resumes where the last one stopped.
    pub fn supplied(identity: &str, source: impl FrameSource + 'static) -> Recording {
        Recording {
            id: Some(hash(identity.as_bytes())),
            steps: None,
            frames: RecordedFrames::Supplied(Box::new(source)),
        }
    }

    /// When the traffic begins, unless there is none.
    pub fn first(&self) -> Option<CaptureTime> {
        match &self.frames {
            RecordedFrames::Captured(capture, _) => capture.first(),
            RecordedFrames::Supplied(source) => Some(source.span().start),
        }
    }
}

/// A live pipe, whose frames are passed on as they come.
pub(super) struct Capture {
    file: CaptureFile,
    first: Option<CaptureTime>,
}

impl Capture {
    /// Waits for the capture's header.
    pub fn new(pipe: Pipe, first: Option<CaptureTime>) -> Result<Capture, CaptureError> {
        Ok(Capture { file: CaptureFile::from_reader(pipe.name.clone(), Box::new(pipe))?, first })
    }

    /// The first frame's timestamp, if it had come when the pipe was opened.
    pub fn first(&self) -> Option<CaptureTime> {
        self.first
    }

    /// See [`CaptureFile::may_have_statistics`].
    pub fn may_have_statistics(&self) -> bool {
        self.file.may_have_statistics()
    }

    /// See [`CaptureFile::listen`].
    pub fn listen(&mut self, listener: Listener) {
        self.file.listen(listener);
    }

    /// Passes on every frame, until `each` returns false. After each, `rest` may take those that have arrived with it and
    /// need no repair, with their own timestamps.
    #[inline]
    pub fn read(
        mut self,
        mut each: impl FnMut(&Frame, Repair, FrameOrigin) -> bool,
        mut rest: impl FnMut(Burst),
    ) -> Result<(), CaptureError> {
        while let Some((frame, repair, origin)) = self.file.next_with_origin()?
            && each(&frame, repair, origin)
        {
            if let Some(burst) = self.file.burst() {
                rest(burst.corrected(repair.shift.signed()));
            }
        }
        Ok(())
    }
}
