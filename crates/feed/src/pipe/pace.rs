//! Decides up to which capture time a live pipe's frames are complete, and when its silence or delay is a gap.
//!
//! A quiet link and a capture tool that is held up both give no byte, and a slow clock and a buffer both give old frames.
//! So only a frame that arrives fresh vouches for the time before it, and only on its own interface.

use crosstap_protocol::clock::CLOCK_JUMP;
use crosstap_timing::{CaptureTime, Micros, SECOND};

use super::lead::PipeLead;
use crate::Loss;

/// How long a capture tool may buffer a frame. libpcap hands frames over at least once a second.
pub(super) const PIPE_DELAY: Micros = Micros::from_secs(2);
/// A frame is fresh if it is no older than this and `max-skew`.
const TRANSIT: Micros = Micros::from_millis(200);
/// Rounds that are this far apart show that the agent did not run, and so heard no silence.
const ASLEEP: Micros = SECOND.divided_by(2);

/// What a round has found.
pub(super) struct PipeProgress {
    /// Batches that end by this time may leave as they are. Later ones wait, unless they are a gap.
    pub vouched: CaptureTime,
    /// No frame from before this time is waited for.
    pub reached: CaptureTime,
    /// An interface that makes a gap of all that has not left, up to the present.
    pub doubt: Option<(PipeDoubt, usize)>,
    /// A gap for each interface whose clock has stepped forward.
    pub steps: Vec<Loss>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PipeDoubt {
    /// No fresh frame has followed an old one within [`PIPE_DELAY`]. Either their clock is behind, or the tool was held
    /// up, and its own buffer may have overflowed.
    OldFrames,
    /// It has given no fresh frame for as long as the cluster can wait.
    Overdue,
}

#[derive(Default)]
struct PipeInterface {
    /// The stamp of its latest fresh frame.
    fresh: CaptureTime,
    /// The oldest and newest stamps since that frame's round.
    stamps: Option<(CaptureTime, CaptureTime)>,
    /// Where `fresh` stood at its last statistics. The next may report drops from there on.
    statistics: Option<CaptureTime>,
    /// Its last two statistics were too far apart to be waited for.
    has_rare_statistics: bool,
    lead: PipeLead,
    /// The highest stamp since its clock last stepped back, and whether the last frame was well behind it.
    highest: CaptureTime,
    is_behind: bool,
}

/// All times are the wall clock's.
pub(super) struct PipePace {
    step: Micros,
    max_skew: Micros,
    pub max_lag: Micros,
    /// The first is there from the start, since a capture has one before it is described.
    interfaces: Vec<PipeInterface>,
    /// When the present capture began, or a little earlier.
    pub began: CaptureTime,
    round: CaptureTime,
    has_frame: bool,
    silent_from: CaptureTime,
}

impl PipePace {
    pub fn new(step: Micros, max_skew: Micros, max_lag: Micros, now: CaptureTime) -> PipePace {
        let began = now.saturating_sub(PIPE_DELAY);
        let first = PipeInterface { fresh: began, ..PipeInterface::default() };
        let (interfaces, round, silent_from) = (vec![first], now, now);
        PipePace { step, max_skew, max_lag, interfaces, began, round, has_frame: false, silent_from }
    }

    /// The pipe has described so many interfaces. Each is waited for, since one that drops everything gives no frame.
    pub fn handle_interfaces(&mut self, count: usize) {
        let fresh = self.interfaces[0].fresh;
        self.interfaces.resize_with(count, || PipeInterface { fresh, ..PipeInterface::default() });
    }

    /// Takes every frame, be it TCP or not. If its interface's clock has stepped back, it returns from where.
    #[inline]
    pub fn handle_frame(&mut self, interface: usize, stamp: CaptureTime) -> Option<CaptureTime> {
        let interface = &mut self.interfaces[interface];
        let (oldest, newest) = interface.stamps.unwrap_or((stamp, stamp));
        (interface.stamps, self.has_frame) = (Some((oldest.min(stamp), newest.max(stamp))), true);
        interface.follow_clock(stamp)
    }

    /// Returns the start of the time that they tell of, unless all of it has waited for them.
    pub fn handle_statistics(&mut self, interface: usize, now: CaptureTime) -> Option<CaptureTime> {
        let (patience, interface) = (self.patience(), &mut self.interfaces[interface]);
        let were_awaited = interface.awaits_statistics_from(now, patience).is_some();
        let last = interface.statistics.replace(interface.fresh);
        interface.has_rare_statistics = last.is_some_and(|time| time.abs_diff(now) > patience);
        (!were_awaited).then(|| last.unwrap_or(self.began).max(self.began))
    }

    /// Call it many times a second. The silence of a tap that `is_busy` is a gap in any case, so it is not waited out.
    pub fn handle_round(&mut self, now: CaptureTime, is_busy: bool) -> PipeProgress {
        let has_slept = std::mem::replace(&mut self.round, now).abs_diff(now) > ASLEEP;
        if std::mem::take(&mut self.has_frame) || has_slept {
            self.silent_from = now;
        }
        let (patience, mut vouched, mut doubt) = (self.patience(), CaptureTime::MAX, None);
        let mut steps = Vec::new();
        for (number, interface) in self.interfaces.iter_mut().enumerate() {
            steps.extend(interface.stamps.and_then(|stamps| interface.lead.handle_round(stamps, now)));
            vouched = vouched.min(interface.lead.doubts_from(now).unwrap_or(CaptureTime::MAX));
            let own_doubt = interface.review(now, self.max_skew, patience);
            doubt = doubt.max(own_doubt.map(|doubt| (doubt, number)));
            let awaited = interface.awaits_statistics_from(now, patience);
            vouched = vouched.min(interface.fresh).min(awaited.unwrap_or(CaptureTime::MAX));
        }
        // A backlog comes in pieces. Passing one would give its frames wrong times.
        let is_silent = now.abs_diff(self.silent_from) >= PIPE_DELAY;
        let wait = if is_silent && (is_busy || doubt.is_some()) { PIPE_DELAY } else { patience };
        PipeProgress { vouched, reached: vouched.max(now.saturating_sub(wait)), doubt, steps }
    }

    /// Statistics that come now may report drops from this time on.
    pub fn unreported_from(&self) -> CaptureTime {
        self.interfaces
            .iter()
            .map(|interface| interface.statistics)
            .min()
            .flatten()
            .unwrap_or(self.began)
            .max(self.began)
    }

    /// The latest stamp for which every interface has given a fresh frame.
    pub fn fresh(&self) -> CaptureTime {
        self.interfaces.iter().map(|interface| interface.fresh).min().unwrap_or(CaptureTime::ZERO)
    }

    /// How long a batch can be held. It must leave before the cluster gives the tap up, or it would be refused.
    fn patience(&self) -> Micros {
        let room = self.max_lag.saturating_sub(self.step);
        room - SECOND.min(room / 2)
    }
}

impl PipeInterface {
    /// One late frame is a stray, and two are a step.
    #[inline]
    fn follow_clock(&mut self, stamp: CaptureTime) -> Option<CaptureTime> {
        let is_behind = self.highest.saturating_since(stamp) > CLOCK_JUMP;
        if !(std::mem::replace(&mut self.is_behind, is_behind) && is_behind) {
            self.highest = self.highest.max(stamp);
            return None;
        }
        self.lead.handle_step_back(self.highest - stamp);
        (self.is_behind, self.stamps) = (false, self.stamps.map(|(oldest, _)| (oldest, stamp)));
        Some(std::mem::replace(&mut self.highest, stamp))
    }

    fn review(&mut self, now: CaptureTime, max_skew: Micros, patience: Micros) -> Option<PipeDoubt> {
        let due = now.saturating_sub(max_skew);
        let has_old_frames = self.stamps.is_some_and(|(oldest, _)| oldest + PIPE_DELAY < due);
        if let Some((_, stamp)) = self.stamps.take_if(|(_, newest)| due <= *newest + TRANSIT) {
            self.fresh = stamp;
        }
        // The host's clock can be set back.
        let is_overdue = self.fresh.abs_diff(now) > patience;
        is_overdue.then_some(PipeDoubt::Overdue).or(has_old_frames.then_some(PipeDoubt::OldFrames))
    }

    /// Statistics that do not come in time make no gap. The pipe is then like one that never tells its drops.
    fn awaits_statistics_from(&self, now: CaptureTime, patience: Micros) -> Option<CaptureTime> {
        self.statistics.filter(|time| !self.has_rare_statistics && time.abs_diff(now) <= patience)
    }
}
