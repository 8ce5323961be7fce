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

/// When a tap is taken to be done with a batch. The two differ by the backlog on a narrow link.
#[derive(Clone, Copy)]
pub(super) enum Release {
    /// Late records are counted from here. A tap cannot tell whether its own link is full or the node's, so a backlog
    /// that holds its watermark back may be the cluster's fault.
    Sealed,
    /// Early exports go by the watermark. Under a long backlog they would otherwise cut every open connection at once.
    Passed,
}

#[derive(Default)]
pub(super) struct Holds {
    /// The capture time in which the cluster waits for the tap. `None` for a recording, which starts no deadline.
    live: Option<Range<CaptureTime>>,
    seals: Seals,
    /// The same batches, dated by when the watermark passed them.
    passes: Seals,
    /// Whether the input has ended with the last of them.
    has_ended: bool,
    /// The incarnation of the last feed that told of a batch.
    incarnation: u32,
    /// The end of that feed's first batch.
    pub began: CaptureTime,
    /// The last heartbeat's watermark, when it was heard, and how long it had been on its way.
    last: Option<(CaptureTime, SteadyTime, Micros)>,
    /// Since when its link has been up.
    linked_at: Option<SteadyTime>,
    /// Time from before the present agent, which this node did not hear the earlier one seal.
    untold: Range<CaptureTime>,
    /// How far the last heartbeat said that the tap had sealed. It tells when only up to its watermark.
    captured: CaptureTime,
    /// The batches that the earlier agent had sealed, and had not told of when it ended.
    backlog: Range<CaptureTime>,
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
            self.began = *first.ends.start();
            // Its predecessor's clock may have been ahead.
            self.seals.forget_after(self.began);
            self.passes.forget_after(self.began);
            let passed = if tap.incarnation > 1 { cluster.highest_position() } else { CaptureTime::ZERO };
            self.untold = self.seals.end()..passed.min(self.began);
            self.backlog = self.seals.end()..self.captured.min(self.began);
        }
        if self.incarnation == tap.incarnation {
            self.captured = beat.buffer.captured;
        }
        let linked = now - *self.linked_at.get_or_insert(now);
        for Seal { ends, age } in std::mem::take(&mut beat.seals).into_iter().take(SEALS_KEPT) {
            let mut age = age.saturating_add(transit);
            self.seals.add(Seal { ends: ends.clone(), age }, now);
            // On a narrow link the watermark trails the batches. But it does not wait for a link that is down.
            if age <= linked {
                age =
                    age.min(self.unpassed_since(ends.end().saturating_sub(MICROSECOND), now).unwrap_or(age));
            }
            self.passes.add(Seal { ends, age }, now);
        }
        self.has_ended = beat.end.is_some_and(|end| end.until == beat.watermark);
        self.last = Some((beat.watermark, now, transit));
    }

    pub fn handle_closed(&mut self) {
        self.linked_at = None;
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
        let noted = self.give_ups.back().map_or(CaptureTime::ZERO, |last| last.span.end);
        if tap.given_up <= noted {
            return;
        }
        if let Some(last) = self.give_ups.back_mut().filter(|_| was_given_up) {
            last.span.end = tap.given_up;
        } else {
            let from = if is_prompt { cluster.highest_position() } else { noted };
            self.give_ups.push_back(GiveUp { span: from..tap.given_up, at });
            self.give_ups.drain(..self.give_ups.len().saturating_sub(GIVE_UPS_KEPT));
        }
    }

    /// How long ago the tap ceased to hold up `seen`, whose step ends at `step_end`. `None` if it is not known to
    /// have held that up at all. `guess` stands for what this node has neither seen nor been told.
    pub fn released_since(
        &self,
        release: Release,
        seen: CaptureTime,
        step_end: CaptureTime,
        guess: Micros,
        now: SteadyTime,
    ) -> Option<Micros> {
        let live = self.live.as_ref().filter(|live| live.start <= seen)?;
        // With its last batch it has passed all later time.
        let last = if self.has_ended { seen.min(self.seals.end().saturating_sub(MICROSECOND)) } else { seen };
        let batches = match release {
            Release::Sealed => &self.seals,
            Release::Passed => &self.passes,
        };
        let passed = batches.age(last, step_end, now).filter(|_| !self.untold.contains(&last));
        let give_up = self.give_ups.iter().rfind(|give_up| give_up.span.contains(&seen));
        let given_up = give_up.map(|give_up| give_up.at.map_or(guess, |at| guess.min(now - at)));
        let is_backlog = self.backlog.contains(&seen) || (self.seals.end()..self.captured).contains(&seen);
        let sealed = (is_backlog && matches!(release, Release::Sealed)).then_some(guess);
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
