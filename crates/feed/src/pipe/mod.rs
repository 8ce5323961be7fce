//! Makes rounds of what a running capture tool writes to a pipe.

mod lead;
mod merge;
mod pace;

use crosstap_packet::{Frame, FrameNotes, LiveFrame, TrafficSource};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use self::merge::PipeMerge;
use self::pace::{PIPE_DELAY, PipeDoubt, PipePace, PipeProgress};
use crate::{LiveFeed, LiveSettings, Loss, Round};

/// Give it what the pipe tells as that arrives, and the [time](Self::handle_time) many times a second.
pub struct PipeRounds {
    tap: String,
    pace: PipePace,
    /// How late the tool's statistics may be.
    delay: Micros,
    /// Only the frames of several interfaces go through it.
    merge: PipeMerge,
    /// The latest time of a frame that has left it.
    merged: CaptureTime,
    /// The interfaces' labels, by number.
    labels: Vec<String>,
    /// What the operator was last told.
    doubt: Option<PipeDoubt>,
    /// Frames that are out of order all the time must not fill the log.
    steps_back: u64,
    /// `None` until the pipe tells.
    pub drops: Option<u64>,
}

/// A frame as the pipe's reader gives it.
pub struct PipeFrame<'f> {
    pub frame: Frame<'f>,
    pub notes: FrameNotes,
    pub interface: u32,
    /// Its own, if it has one.
    pub stamp: Option<CaptureTime>,
    /// Frames may be missing since the one before.
    pub after_gap: bool,
}

impl PipeRounds {
    pub fn new(
        tap: &str,
        settings: &LiveSettings,
        max_lag: Micros,
        may_have_statistics: bool,
        now: CaptureTime,
    ) -> PipeRounds {
        PipeRounds {
            tap: tap.into(),
            pace: PipePace::new(settings.step, settings.max_skew, max_lag, now),
            delay: if may_have_statistics { PIPE_DELAY } else { Micros::ZERO },
            merge: PipeMerge::default(),
            merged: CaptureTime::ZERO,
            labels: Vec::new(),
            doubt: None,
            steps_back: 0,
            drops: None,
        }
    }

    pub fn interfaces(&self) -> usize {
        self.labels.len()
    }

    pub fn handle_interface(&mut self, label: String) {
        self.labels.push(label);
        self.merge.add_interface();
        self.pace.handle_interfaces(self.labels.len());
    }

    #[inline]
    pub fn handle_frame(&mut self, live: &mut LiveFeed, piped: PipeFrame) {
        let (PipeFrame { frame, notes, interface, stamp, after_gap }, latest) = (piped, live.clock.latest());
        if after_gap {
            live.lose_open_step(live.clock.time_of(frame.time).saturating_add(MICROSECOND));
        }
        if let Some(stamp) = stamp.filter(|&stamp| stamp <= latest) {
            self.note_stamp(live, interface, stamp);
        }
        if self.labels.len() > 1 && frame.time <= latest {
            self.merge.handle_frame(&frame, interface, notes);
            self.release_merged(live, CaptureTime::ZERO);
        } else {
            live.handle_round(Round::of(std::iter::once((frame, notes))));
        }
    }

    /// Takes the only interface's frames, which are in order, faster than one by one. It stops at one from the future,
    /// and returns that.
    pub fn handle_burst<'f>(
        &mut self,
        live: &mut LiveFeed,
        frames: impl Iterator<Item = LiveFrame<'f>>,
    ) -> Option<Frame<'f>> {
        let (latest, mut stamps, mut ahead) = (live.clock.latest(), None, None);
        let timely = frames.map_while(|(frame, notes)| {
            if frame.time > latest {
                ahead = Some(frame);
                return None;
            }
            stamps.get_or_insert([frame.time; 2])[1] = frame.time;
            Some((frame, notes))
        });
        live.handle_round(Round::of(timely.fuse()));
        stamps.into_iter().flatten().for_each(|stamp| self.note_stamp(live, 0, stamp));
        ahead
    }

    #[inline]
    fn note_stamp(&mut self, live: &mut LiveFeed, interface: u32, stamp: CaptureTime) {
        if let Some(from) = self.pace.handle_frame(interface as usize, stamp) {
            live.lose_open_step(live.clock.time_of(from).saturating_add(MICROSECOND));
            self.steps_back += 1;
            if self.steps_back.is_power_of_two() {
                let (tap, so_far) = (&self.tap, self.steps_back);
                tracing::warn!(tap, so_far, "its capture's clock has stepped back, which is a gap");
            }
        }
    }

    fn release_merged(&mut self, live: &mut LiveFeed, reached: CaptureTime) {
        while let Some(held) = self.merge.poll_frame(reached) {
            let frame = held.frame();
            live.handle_moved_frame(self.merged.saturating_since(frame.time));
            self.merged = self.merged.max(frame.time);
            let round = Round::of(std::iter::once((frame, held.notes)));
            live.handle_round(Round { interface: Some(held.interface), ..round });
        }
    }

    /// Another capture begins, so nothing shows that the time since the last frame was captured.
    pub fn handle_new_capture(&mut self, live: &mut LiveFeed, now: CaptureTime) {
        self.pace.began = self.pace.fresh();
        live.handle_round(Round::losing(Loss::Before(now)));
        tracing::warn!(tap = self.tap, "its capture has begun anew, and the time between is a gap");
    }

    /// The drops lie after their interface's last frame or statistics, and the batches from there on have not left.
    pub fn handle_drops(&mut self, live: &mut LiveFeed, frames: u64, now: CaptureTime) {
        let before = self.drops.unwrap_or(0);
        let total = *self.drops.insert(before.saturating_add(frames));
        live.handle_round(Round { loss: (frames > 0).then_some(Loss::Before(now)), ..Round::empty() });
        if total.checked_ilog2() > before.checked_ilog2() {
            tracing::warn!(tap = self.tap, "its capture has dropped {total} frames so far, which are gaps");
        }
    }

    /// An interface has dropped so many frames since its last statistics, which may be none.
    pub fn handle_statistics(&mut self, live: &mut LiveFeed, interface: u32, frames: u64, now: CaptureTime) {
        self.handle_drops(live, frames, now);
        if let Some(since) = self.pace.handle_statistics(interface as usize, now).filter(|_| frames > 0) {
            live.handle_round(Round::losing(Loss::During(since..now)));
            tracing::warn!(
                tap = self.tap,
                "its capture tells of {frames} dropped frames late; records that have left get their marks only \
                 from the readers that join late gaps"
            );
        }
    }

    /// `max_lag` is how long the cluster now waits for a tap, if it has said so.
    pub fn handle_time(&mut self, live: &mut LiveFeed, now: CaptureTime, max_lag: Option<Micros>) {
        self.pace.max_lag = max_lag.unwrap_or(self.pace.max_lag);
        let is_busy = live.feed.owing_sources(live.clock.reached()).iter().any(TrafficSource::has_frames);
        let PipeProgress { vouched, reached, doubt, steps } = self.pace.handle_round(now, is_busy);
        if !steps.is_empty() {
            tracing::warn!(tap = self.tap, "its capture's clock has stepped forward, which is a gap");
        }
        for loss in steps.into_iter().chain(doubt.map(|_| Loss::Before(now))) {
            live.handle_round(Round::losing(loss));
        }
        live.is_stuck = matches!(doubt, Some((PipeDoubt::Overdue, _)))
            && live.feed.last_frame() >= live.clock.time_of(self.pace.fresh());
        // The order of frames in a gap is not worth a wait.
        self.release_merged(live, if doubt.is_some() { now } else { reached });
        let vouched = vouched.min(now.max(reached).saturating_sub(self.delay));
        live.handle_round(Round { vouched: Some(vouched), ..Round::reaching(reached) });
        self.report(doubt);
    }

    fn report(&mut self, doubt: Option<(PipeDoubt, usize)>) {
        let (tap, kind) = (&self.tap, doubt.map(|(kind, _)| kind));
        if std::mem::replace(&mut self.doubt, kind) == kind {
            return;
        }
        let source = |number: usize| match &self.labels[..] {
            [] | [_] => "its pipe".into(),
            labels => format!("interface {} of its pipe", labels[number]),
        };
        match doubt {
            Some((PipeDoubt::OldFrames, number)) => tracing::warn!(
                tap,
                "{} gives frames that are older than max-skew allows, which is a gap; is their clock behind, or does \
                 the tool hold them back (use tcpdump -U --immediate-mode)?",
                source(number)
            ),
            Some((PipeDoubt::Overdue, number)) => tracing::warn!(
                tap,
                "{} has given no fresh frame for nearly max-lag, which is a gap; is its capture stuck? If its link is \
                 quiet, let control frames through the capture filter, or use --interface",
                source(number)
            ),
            None => tracing::info!(tap, "its pipe's frames are fresh again"),
        }
    }

    /// The tool has yet to say whether it has dropped frames since this time.
    pub fn unreported_from(&self, live: &LiveFeed) -> CaptureTime {
        live.clock.time_of(self.pace.unreported_from())
    }

    /// No frame will vouch for what has yet to leave.
    pub fn close(&mut self, live: &mut LiveFeed) {
        self.release_merged(live, CaptureTime::MAX);
        live.handle_round(Round::losing(Loss::Before(CaptureTime::ZERO)));
    }
}
