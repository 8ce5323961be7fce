//! Where a tap's frames come from.

mod batch_stock;
mod capture_way;
mod crew;
mod limit;
mod live;
mod live_pipe;
mod playback;
mod recording;

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
pub use crew::Crew;
use crosstap_capture::{Interface, InterfaceOptions};
use crosstap_feed::{FeedBuilder, LiveSettings};
use crosstap_host::clock::wall_time;
use crosstap_inputs::{Pipe, is_pipe, open_pipe};
use crosstap_protocol::ids::{new_feed, with_steps};
use crosstap_slice::{Grid, Sharding, StepRoom};
use crosstap_timing::{CaptureTime, Micros, SignedMicros};
pub use playback::{Faults, FrameSink, PlaybackPace};
pub use recording::{FrameSource, Recording};

use crate::shared::SharedTap;
use playback::Playback;
use recording::Capture;

/// A pipe whose first frame is stamped this close to the present is live.
const LIVE_PIPE_WITHIN: Micros = Micros::from_secs(10);

/// One tap's input, open and ready to run.
pub struct Source {
    /// The feed id, if it follows from the input, so that a new agent can resume the feed.
    resumable_feed: Option<u64>,
    random_feed: u64,
    kind: SourceKind,
}

enum SourceKind {
    Played(Recording, Playback),
    LivePipe(Box<Capture>),
    Interface(String, InterfaceOptions, Box<Interface>),
}

/// The cluster's settings for cutting packets into slices, and the clock error and delay that it allows.
#[derive(Clone)]
pub(crate) struct Slicing {
    pub sharding: Sharding,
    pub step: Micros,
    pub room: StepRoom,
    pub max_skew: Micros,
    pub max_lag: Micros,
}

impl Slicing {
    fn feed(&self) -> FeedBuilder {
        let mut feed = FeedBuilder::new(self.sharding.clone(), self.step);
        feed.cutter.set_room(self.room);
        feed
    }

    fn live(&self) -> LiveSettings {
        let settings = LiveSettings::new(self.sharding.clone(), self.step, self.max_skew);
        LiveSettings { room: self.room, sealing_threads: Crew::spare_cores(), ..settings }
    }

    fn floor(&self, time: CaptureTime) -> CaptureTime {
        Grid::new(self.step).floor(time)
    }
}

impl Source {
    /// Plays a recording for a cluster that waits for it: flat out, or no faster than `pace`.
    pub fn recorded(recording: Recording, pace: Option<PlaybackPace>, faults: Faults) -> Source {
        let tunnel_ends =
            crosstap_packet::tunnel_ends().map_or_else(String::new, |ends| format!(" {ends:?}"));
        let ports = crosstap_packet::tunnel_ports().map_or_else(String::new, |ports| format!(" {ports:?}"));
        let outages_us = Vec::from_iter(
            faults.outages.iter().map(|outage| outage.start.as_micros()..outage.end.as_micros()),
        );
        let describe = |id| format!("{id} {outages_us:?}{tunnel_ends}{ports}");
        let resumable_feed =
            recording.id.map(|id| with_steps(recording::hash(describe(id).as_bytes()), recording.steps));
        Source::new(resumable_feed, SourceKind::Played(recording, Playback { pace, live: false, faults }))
    }

    /// Plays a recording as a live tap, which the cluster may give up on.
    pub fn as_if_live(recording: Recording, pace: PlaybackPace, faults: Faults) -> Source {
        Source::new(None, SourceKind::Played(recording, Playback { pace: Some(pace), live: true, faults }))
    }

    /// Reads a pipe for tap `name`. It is live if its first frame is recent, and else a recording.
    pub fn pipe(name: &str, path: &Path, clock_offset: SignedMicros) -> anyhow::Result<Source> {
        let mut pipe = Pipe::open(path, Arc::default());
        let first = pipe.wait_for_frame()?;
        if first.is_some_and(|first| first.abs_diff(wall_time().as_capture()) < LIVE_PIPE_WITHIN) {
            anyhow::ensure!(
                clock_offset == SignedMicros::ZERO,
                "{} is live, so its clock cannot be corrected",
                pipe.name
            );
            return Ok(Source::new(None, SourceKind::LivePipe(Box::new(Capture::new(pipe, first)?))));
        }
        tracing::info!(
            tap = name,
            "{} has no recent first frame, so it is a recording, which is fed once it has ended; \
             a running capture needs --live",
            pipe.name
        );
        let mut tap = open_pipe(name, path, pipe)?;
        tap.clock_offset = clock_offset;
        Ok(Source::recorded(Recording::captured(tap)?, None, Faults::default()))
    }

    /// Reads a pipe as live, without waiting for its first frame.
    pub fn live_pipe(path: &Path) -> anyhow::Result<Source> {
        let is_pipe = is_pipe(path).with_context(|| path.display().to_string())?;
        anyhow::ensure!(is_pipe, "{} is a file; `crosstap replay --live` paces files", path.display());
        Ok(Source::new(
            None,
            SourceKind::LivePipe(Box::new(Capture::new(Pipe::open(path, Arc::default()), None)?)),
        ))
    }

    pub fn interface(name: &str, options: InterfaceOptions) -> anyhow::Result<Source> {
        Ok(Source::new(
            None,
            SourceKind::Interface(name.into(), options, Interface::open(name, options)?.into()),
        ))
    }

    fn new(resumable_feed: Option<u64>, kind: SourceKind) -> Source {
        Source { resumable_feed, random_feed: new_feed(rand::random(), false), kind }
    }

    /// Marks it as one that may not take a tap over from a live agent.
    pub fn into_replay(self) -> Source {
        Source { random_feed: new_feed(self.random_feed, true), ..self }
    }

    /// Equal for two sources only if they make the same batches.
    pub fn feed(&self) -> u64 {
        self.resumable_feed.unwrap_or(self.random_feed)
    }

    pub fn is_live(&self) -> bool {
        !matches!(self.kind, SourceKind::Played(_, Playback { live: false, .. }))
    }

    /// Whether a new agent could take up where this one stops.
    pub(crate) fn is_resumable(&self) -> bool {
        self.resumable_feed.is_some()
    }

    /// Delivers batches until the input ends or the agent stops.
    pub(crate) fn run(self, shared: &Arc<SharedTap>, slicing: &Slicing) -> anyhow::Result<()> {
        match self.kind {
            SourceKind::Played(recording, playback) => playback.play(recording, shared, slicing),
            SourceKind::LivePipe(pipe) => live_pipe::read(*pipe, shared, slicing),
            SourceKind::Interface(name, options, interface) => {
                live::capture(&name, options, *interface, shared, slicing)
            }
        }
    }
}
