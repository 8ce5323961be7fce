//! Decides how far a live pipe has come.
//!
//! A quiet link and a capture tool that is held up both give no byte, and a slow clock and a buffer both give old frames.
//! So only a frame that arrives fresh vouches for the time before it, and only on its own interface.

use crosstap_timing::{CaptureTime, Micros, SECOND};

/// How long a capture tool may buffer a frame. libpcap hands frames over at least once a second.
pub(super) const PIPE_DELAY_US: Micros = Micros::from_secs(2);
/// A frame is fresh if it is no older than this and `max-skew`.
const TRANSIT_US: Micros = Micros::from_millis(200);
/// Rounds that are this far apart show that the agent did not run, and so heard no silence.
const ASLEEP_US: Micros = SECOND.divided_by(2);

/// What a round has found.
pub(super) struct Progress {
    /// Batches that end by this time may leave as they are. Later ones wait, unless they are a gap.
    pub vouched_us: CaptureTime,
    /// No frame from before this time is waited for.
    pub reached_us: CaptureTime,
    /// An interface that makes a gap of all that has not left, up to the present.
    pub doubt: Option<(Doubt, usize)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Doubt {
    /// No fresh frame has followed an old one within [`PIPE_DELAY_US`]. Either their clock is behind, or the tool was held
    /// up, and its own buffer may have overflowed.
    OldFrames,
    /// It has given no fresh frame for as long as the cluster can wait.
    Overdue,
}

#[derive(Default)]
struct Interface {
    /// The stamp of its latest fresh frame.
    fresh_us: CaptureTime,
    /// The oldest and newest stamps since that frame's round.
    stamps_us: Option<(CaptureTime, CaptureTime)>,
    /// Where `fresh_us` stood at its last statistics. The next may report drops from there on.
    statistics_us: Option<CaptureTime>,
    /// Its last two statistics were too far apart to be waited for.
    has_rare_statistics: bool,
}

/// All times are the wall clock's.
pub(super) struct PipePace {
    step_us: Micros,
    max_skew_us: Micros,
    pub max_lag_us: Micros,
    /// The first is there from the start, since a capture has one before it is described.
    interfaces: Vec<Interface>,
    round_us: CaptureTime,
    has_frame: bool,
    silent_from_us: CaptureTime,
}

impl PipePace {
    pub fn new(step_us: Micros, max_skew_us: Micros, max_lag_us: Micros, now_us: CaptureTime) -> PipePace {
        let first = Interface { fresh_us: now_us.saturating_sub(PIPE_DELAY_US), ..Interface::default() };
        let (interfaces, round_us, silent_from_us) = (vec![first], now_us, now_us);
        PipePace { step_us, max_skew_us, max_lag_us, interfaces, round_us, has_frame: false, silent_from_us }
    }

    /// The pipe has described so many interfaces. Each is waited for, since one that drops everything gives no frame.
    pub fn handle_interfaces(&mut self, count: usize) {
        let fresh_us = self.interfaces[0].fresh_us;
        self.interfaces.resize_with(count, || Interface { fresh_us, ..Interface::default() });
    }

    /// Takes every frame, be it TCP or not.
    #[inline]
    pub fn handle_frame(&mut self, interface: usize, stamp_us: CaptureTime) {
        let stamps_us = &mut self.interfaces[interface].stamps_us;
        let (oldest_us, newest_us) = stamps_us.unwrap_or((stamp_us, stamp_us));
        (*stamps_us, self.has_frame) = (Some((oldest_us.min(stamp_us), newest_us.max(stamp_us))), true);
    }

    /// Returns whether all the time since the interface's last statistics has waited for these.
    pub fn handle_statistics(&mut self, interface: usize, now_us: CaptureTime) -> bool {
        let (patience_us, interface) = (self.patience_us(), &mut self.interfaces[interface]);
        let were_awaited = interface.awaits_statistics_from_us(now_us, patience_us).is_some();
        let last_us = interface.statistics_us.replace(interface.fresh_us);
        interface.has_rare_statistics = last_us.is_some_and(|us| us.abs_diff(now_us) > patience_us);
        were_awaited
    }

    /// Call it many times a second. The silence of a tap that `is_busy` is a gap in any case, so it is not waited out.
    pub fn handle_round(&mut self, now_us: CaptureTime, is_busy: bool) -> Progress {
        let has_slept = std::mem::replace(&mut self.round_us, now_us).abs_diff(now_us) > ASLEEP_US;
        if std::mem::take(&mut self.has_frame) || has_slept {
            self.silent_from_us = now_us;
        }
        let (patience_us, mut vouched_us, mut doubt) = (self.patience_us(), CaptureTime::MAX, None);
        for (number, interface) in self.interfaces.iter_mut().enumerate() {
            let own_doubt = interface.review(now_us, self.max_skew_us, patience_us);
            doubt = doubt.max(own_doubt.map(|doubt| (doubt, number)));
            let awaited_us = interface.awaits_statistics_from_us(now_us, patience_us);
            vouched_us = vouched_us.min(interface.fresh_us).min(awaited_us.unwrap_or(CaptureTime::MAX));
        }
        // A backlog comes in pieces. Passing one would give its frames wrong times.
        let is_silent = now_us.abs_diff(self.silent_from_us) >= PIPE_DELAY_US;
        let wait_us = if is_silent && (is_busy || doubt.is_some()) { PIPE_DELAY_US } else { patience_us };
        Progress { vouched_us, reached_us: vouched_us.max(now_us.saturating_sub(wait_us)), doubt }
    }

    /// The latest stamp for which every interface has given a fresh frame.
    pub fn fresh_us(&self) -> CaptureTime {
        self.interfaces.iter().map(|interface| interface.fresh_us).min().unwrap_or(CaptureTime::ZERO)
    }

    /// How long a batch can be held. It must leave before the cluster gives the tap up, or it would be refused.
    fn patience_us(&self) -> Micros {
        let room_us = self.max_lag_us.saturating_sub(self.step_us);
        room_us - SECOND.min(room_us / 2)
    }
}

impl Interface {
    fn review(&mut self, now_us: CaptureTime, max_skew_us: Micros, patience_us: Micros) -> Option<Doubt> {
        let due_us = now_us.saturating_sub(max_skew_us);
        let has_old_frames = self.stamps_us.is_some_and(|(oldest_us, _)| oldest_us + PIPE_DELAY_US < due_us);
        if let Some((_, stamp_us)) =
            self.stamps_us.take_if(|(_, newest_us)| due_us <= *newest_us + TRANSIT_US)
        {
            self.fresh_us = stamp_us;
        }
        // The host's clock can be set back.
        let is_overdue = self.fresh_us.abs_diff(now_us) > patience_us;
        is_overdue.then_some(Doubt::Overdue).or(has_old_frames.then_some(Doubt::OldFrames))
    }

    /// Statistics that do not come in time make no gap. The pipe is then like one that never tells its drops.
    fn awaits_statistics_from_us(&self, now_us: CaptureTime, patience_us: Micros) -> Option<CaptureTime> {
        self.statistics_us.filter(|us| !self.has_rare_statistics && us.abs_diff(now_us) <= patience_us)
    }
}
