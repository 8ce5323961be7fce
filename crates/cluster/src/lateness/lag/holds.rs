//! Remembers when the cluster stopped waiting for each of one tap's batches: when the tap was done with it, or was given up on.
//!
//! A record's deadline begins only once that has happened for every live tap.

use std::collections::VecDeque;
use std::ops::Range;

use crosstap_protocol::messages::Heartbeat;
use crosstap_protocol::seals::{SEALS_KEPT, Seal, Seals};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SteadyTime};

use crate::state::{ClusterState, Tap};

const GIVE_UPS_KEPT: usize = 64;

#[derive(Default)]
pub(super) struct Holds {
    /// The capture time in which the cluster waits for the tap. `None` for a recording, which starts no deadline.
    live: Option<Range<CaptureTime>>,
    seals: Seals,
    /// Whether the input has ended with the last of them.
    has_ended: bool,
    /// The incarnation of the last feed that told of a batch.
    incarnation: u32,
    /// The last heartbeat's watermark, when it was heard, and how long it had been on its way.
    last: Option<(CaptureTime, SteadyTime, Micros)>,
    /// Time from before the present agent, which this node did not hear the earlier one seal.
    untold: Range<CaptureTime>,
    /// How far the last heartbeat said that the tap had sealed. It tells when only up to its watermark.
    captured: CaptureTime,
    /// The batches that the earlier agent had sealed, and had not told of when it ended.
    backlog: Range<CaptureTime>,
    /// The rest of the time before the present agent, if it has had a predecessor.
    unknown: Range<CaptureTime>,
    /// How far all taps had sealed, as a loaded shard says.
    inherited: CaptureTime,
    /// Whether its link has ended since its last heartbeat, and not by the agent. That of a stalled agent stays open.
    /// Until this process has heard the tap, it goes by the cluster state.
    pub is_cut_off: bool,
    give_ups: VecDeque<GiveUp>,
    /// Set once the tap is finished or retired, to when that was if this node saw it.
    closed_at: Option<Option<SteadyTime>>,
}

/// The capture time for which a tap was given up on without a break, and when that began if this node saw it.
struct GiveUp {
    span: Range<CaptureTime>,
    at: Option<SteadyTime>,
}

impl Holds {
    pub fn handle_heartbeat(
        &mut self,
        cluster: &ClusterState,
        tap: &Tap,
        beat: &mut Heartbeat,
        transit: Micros,
        now: SteadyTime,
    ) {
        // An agent's first batch reaches back to time zero, but it has not held up what the shards have passed.
        if let Some(first) = beat.seals.first()
            && std::mem::replace(&mut self.incarnation, tap.incarnation) != tap.incarnation
        {
            let began = *first.ends.start();
            // Its predecessor's clock may have been ahead.
            self.seals.forget_after(began);
            let passed = if tap.incarnation > 1 { cluster.highest_settled() } else { CaptureTime::ZERO };
            self.untold = self.seals.end()..passed.min(began);
            self.unknown = self.seals.end().max(passed)..if tap.incarnation > 1 { began } else { passed };
            self.backlog = self.seals.end()..self.captured.min(began);
        }
        if self.incarnation == tap.incarnation {
            self.captured = beat.buffer.captured;
        }
        for Seal { ends, age } in std::mem::take(&mut beat.seals).into_iter().take(SEALS_KEPT) {
            self.seals.add(Seal { ends, age: age.saturating_add(transit) }, now);
        }
        self.has_ended = beat.end.is_some_and(|end| end.until == beat.watermark);
        (self.last, self.is_cut_off) = (Some((beat.watermark, now, transit)), false);
    }

    /// How far beyond `position` its agents are known to have sealed without a break. `None` if it is not waited for.
    pub fn sealed_after(&self, position: CaptureTime) -> Option<CaptureTime> {
        self.live.as_ref().filter(|live| live.end == CaptureTime::MAX)?;
        Some(if position < self.unknown.end { self.backlog.end.max(self.inherited) } else { self.captured })
    }

    /// Whether nothing that this node has seen says that the agent has stalled or ended.
    pub fn may_be_cut_off(&self, tap: &Tap) -> bool {
        tap.feed.is_some() && (self.is_cut_off || self.last.is_none())
    }

    pub fn inherit(&mut self, sealed: CaptureTime) {
        self.inherited = self.inherited.max(sealed);
    }

    /// Notes what the cluster state says of the tap. `is_prompt` says that this node has kept up with that state, and
    /// `was_given_up` that the cluster was going on without the tap already.
    pub fn follow(
        &mut self,
        cluster: &ClusterState,
        tap: &Tap,
        was_given_up: bool,
        is_prompt: bool,
        now: SteadyTime,
    ) {
        let (at, is_live) = (is_prompt.then_some(now), tap.feed.is_none_or(|feed| feed.live));
        self.live = is_live.then(|| tap.from..tap.until.unwrap_or(CaptureTime::MAX));
        self.closed_at = tap.until.and(self.closed_at.or(Some(at)));
        if self.last.is_none() {
            self.is_cut_off = tap.is_cut_off;
        }
        let noted = self.give_ups.back().map_or(CaptureTime::ZERO, |last| last.span.end);
        if tap.given_up <= noted {
            return;
        }
        if let Some(last) = self.give_ups.back_mut().filter(|_| was_given_up) {
            last.span.end = tap.given_up;
        } else {
            let from = if is_prompt { cluster.highest_settled() } else { noted };
            self.give_ups.push_back(GiveUp { span: from..tap.given_up, at });
            self.give_ups.drain(..self.give_ups.len().saturating_sub(GIVE_UPS_KEPT));
        }
    }

    /// Whether the step that ends then is older than all that the tap has ever captured.
    pub fn began_after(&self, step_end: CaptureTime) -> bool {
        let is_told = self.untold.start > CaptureTime::ZERO || self.untold.is_empty();
        self.live.as_ref().is_none_or(|live| step_end <= live.start)
            || (is_told && Some(step_end) < self.seals.first_end())
    }

    /// How long ago the tap ceased to hold up `seen`, whose step ends at `step_end`. `None` if it is not known to
    /// have held that up at all. `guess` stands for what this node has neither seen nor been told.
    pub fn released_since(
        &self,
        seen: CaptureTime,
        step_end: CaptureTime,
        guess: Micros,
        now: SteadyTime,
    ) -> Option<Micros> {
        let live = self.live.as_ref().filter(|live| live.start <= seen)?;
        // With its last batch it has passed all later time.
        let last = if self.has_ended { seen.min(self.seals.end().saturating_sub(MICROSECOND)) } else { seen };
        let passed = self.seals.age(last, step_end, now).filter(|_| !self.untold.contains(&last));
        let give_up = self.give_ups.iter().rfind(|give_up| give_up.span.contains(&seen));
        // A tap that is cut off goes on sealing batches unheard, long before it is given up on.
        let unheard = if self.last.is_some() { self.unpassed_since(seen, now) } else { Some(guess) };
        let unheard = unheard.filter(|_| self.is_cut_off).unwrap_or(Micros::ZERO);
        let given_up = give_up.map(|give_up| give_up.at.map_or(guess, |at| guess.min(unheard.max(now - at))));
        let is_backlog = self.backlog.contains(&seen)
            || (self.seals.end()..self.captured).contains(&seen)
            || (self.unknown.contains(&seen) && seen < self.inherited);
        let sealed = is_backlog.then_some(guess);
        let known = passed.max(given_up).max(sealed);
        if live.end <= seen {
            return known.max(self.closed_at.flatten().map(|at| now - at));
        }
        known.or_else(|| Some(guess.min(self.unpassed_since(seen, now).unwrap_or(Micros::MAX))))
    }

    /// How long ago the tap was last known not to have passed `seen`.
    fn unpassed_since(&self, seen: CaptureTime, now: SteadyTime) -> Option<Micros> {
        let last = self.last.filter(|&(watermark, ..)| watermark <= seen);
        last.map(|(_, heard_at, transit)| now - heard_at + transit)
    }
}
