//! For how long one tap held each capture time up: until its watermark passed, or the cluster went on without it.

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
    live_us: Option<Range<CaptureTime>>,
    seals: Seals,
    /// The same batches, dated by when the watermark passed them.
    passes: Seals,
    /// Whether the input has ended with the last of them.
    has_ended: bool,
    /// The incarnation of the last feed that told of a batch.
    incarnation: u32,
    /// The end of that feed's first batch.
    pub began_us: CaptureTime,
    /// The last heartbeat's watermark, when it was heard, and how long it had been on its way.
    last: Option<(CaptureTime, SteadyTime, Micros)>,
    /// Since when its link has been up.
    linked_at: Option<SteadyTime>,
    /// Time from before the present agent, which this node did not hear the earlier one seal.
    untold_us: Range<CaptureTime>,
    give_ups: VecDeque<GiveUp>,
    /// Set once the tap is finished or retired, to when that was if this node saw it.
    closed_at: Option<Option<SteadyTime>>,
}

/// The capture time for which a tap was given up on without a break, and when that began if this node saw it.
struct GiveUp {
    span_us: Range<CaptureTime>,
    at: Option<SteadyTime>,
}

impl Holds {
    pub fn handle_heartbeat(
        &mut self,
        cluster: &ClusterState,
        tap: &Tap,
        beat: &mut Heartbeat,
        transit_us: Micros,
        now: SteadyTime,
    ) {
        // An agent's first batch reaches back to time zero, but it has not held up what the shards have passed.
        if let Some(first) = beat.seals.first()
            && std::mem::replace(&mut self.incarnation, tap.incarnation) != tap.incarnation
        {
            self.began_us = *first.ends_us.start();
            // Its predecessor's clock may have been ahead.
            self.seals.forget_after(self.began_us);
            self.passes.forget_after(self.began_us);
            let passed_us =
                if tap.incarnation > 1 { cluster.highest_position_us() } else { CaptureTime::ZERO };
            self.untold_us = self.seals.end_us()..passed_us.min(self.began_us);
        }
        let linked_us = now - *self.linked_at.get_or_insert(now);
        for Seal { ends_us, age_us } in std::mem::take(&mut beat.seals).into_iter().take(SEALS_KEPT) {
            let mut age_us = age_us.saturating_add(transit_us);
            self.seals.add(Seal { ends_us: ends_us.clone(), age_us }, now);
            // On a narrow link the watermark trails the batches. But it does not wait for a link that is down.
            if age_us <= linked_us {
                age_us = age_us.min(
                    self.unpassed_since_us(ends_us.end().saturating_sub(MICROSECOND), now).unwrap_or(age_us),
                );
            }
            self.passes.add(Seal { ends_us, age_us }, now);
        }
        self.has_ended = beat.end.is_some_and(|end| end.until_us == beat.watermark_us);
        self.last = Some((beat.watermark_us, now, transit_us));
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
        self.live_us = is_live.then(|| tap.from_us..tap.until_us.unwrap_or(CaptureTime::MAX));
        self.closed_at = tap.until_us.and(self.closed_at.or(Some(at)));
        let noted_us = self.give_ups.back().map_or(CaptureTime::ZERO, |last| last.span_us.end);
        if tap.given_up_us <= noted_us {
            return;
        }
        if let Some(last) = self.give_ups.back_mut().filter(|_| was_given_up) {
            last.span_us.end = tap.given_up_us;
        } else {
            let from_us = if is_prompt { cluster.highest_position_us() } else { noted_us };
            self.give_ups.push_back(GiveUp { span_us: from_us..tap.given_up_us, at });
            self.give_ups.drain(..self.give_ups.len().saturating_sub(GIVE_UPS_KEPT));
        }
    }

    /// How long ago the tap ceased to hold up `seen_us`, whose step ends at `step_end_us`. `None` if it is not known to
    /// have held that up at all. `guess_us` stands for what this node has neither seen nor been told.
    pub fn released_since_us(
        &self,
        release: Release,
        seen_us: CaptureTime,
        step_end_us: CaptureTime,
        guess_us: Micros,
        now: SteadyTime,
    ) -> Option<Micros> {
        let live_us = self.live_us.as_ref().filter(|live_us| live_us.start <= seen_us)?;
        // With its last batch it has passed all later time.
        let last_us = if self.has_ended {
            seen_us.min(self.seals.end_us().saturating_sub(MICROSECOND))
        } else {
            seen_us
        };
        let batches = match release {
            Release::Sealed => &self.seals,
            Release::Passed => &self.passes,
        };
        let passed_us =
            batches.age_us(last_us, step_end_us, now).filter(|_| !self.untold_us.contains(&last_us));
        let give_up = self.give_ups.iter().rfind(|give_up| give_up.span_us.contains(&seen_us));
        let given_up_us = give_up.map(|give_up| give_up.at.map_or(guess_us, |at| guess_us.min(now - at)));
        let known_us = passed_us.max(given_up_us);
        if live_us.end <= seen_us {
            return known_us.max(self.closed_at.flatten().map(|at| now - at));
        }
        known_us.or_else(|| Some(guess_us.min(self.unpassed_since_us(seen_us, now).unwrap_or(Micros::MAX))))
    }

    /// How long ago the tap was last known not to have passed `seen_us`.
    fn unpassed_since_us(&self, seen_us: CaptureTime, now: SteadyTime) -> Option<Micros> {
        let last = self.last.filter(|&(watermark_us, ..)| watermark_us <= seen_us);
        last.map(|(_, heard_at, transit_us)| now - heard_at + transit_us)
    }
}
