//! How far behind each tap is, as one node hears it.
//!
//! A packet cannot be captured again, so the cluster waits for a live tap until it is `max-lag` behind or its
//! agent is gone. From then on it waits for none of the tap's time until the tap is back. A node only reports
//! what it hears; the leader decides (`controller/tap_monitor.rs`).

mod holds;
#[cfg(test)]
mod tests;
mod transit;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use crosstap_packet::TapId;

use super::deadlines::BothClocks;
use crate::median;
use crate::state::{ClusterState, Tap};
use crate::worker::Dates;
use crosstap_protocol::messages::{Heartbeat, LagReport, Predecessor};
use crosstap_slice::Grid;
use crosstap_timing::{
    CaptureTime, DEFAULT_IDLE_TIMEOUT_US, EXPORT_ALLOWANCE_US, HEARTBEAT_US, LINK_TIMEOUT_US, LONG_WAIT_US,
    MICROSECOND, Micros, PROMPT_CLOSE_US, RECONNECT_US, RUN_ON_US, SILENT_US, SteadyTime, WallTime,
};
use holds::{Holds, Release};
use transit::Transit;

/// A review adds at most one pass, so these cover over an hour.
const PASSES_KEPT: usize = 1 << 14;
/// At how many of its open records' batches a commit looks for the least lag.
const LAG_SAMPLES: u64 = 32;
/// The most that a tap is allowed for its source's delay.
const MAX_SOURCE_DELAY_US: Micros = Micros::from_secs(3);

pub(crate) struct LagTracker {
    max_lag_us: Micros,
    /// The length of a batch.
    step_us: Micros,
    taps: Vec<TapLag>,
    /// Since when the process has run without a pause.
    awake_since: SteadyTime,
    /// When this node last lacked a leader or an epoch. Until then a tap's silence may have been this node's
    /// own fault.
    out_of_touch_at: SteadyTime,
    /// The present in capture time. It runs on by itself while no tap is heard.
    present: Option<Observation>,
    /// Whether `present` has been set by a watermark that came since the node woke.
    is_present_fresh: bool,
    /// The progress of the slowest live tap, in ascending order.
    passes: VecDeque<Pass>,
    /// Whether a shard had gone further than this node had heard at the last review. Other nodes then hear a tap
    /// that this one does not.
    is_outrun: bool,
    /// The least by which the slowest tap has trailed the wall clock, over the time of the open records. It dates
    /// what no tap has told. It includes the age of replayed traffic, and is committed with each shard.
    least_lag_us: Option<Micros>,
    /// The [held batches](Dates::held_us) that loaded shards were committed with.
    held_us: BTreeSet<(CaptureTime, WallTime)>,
}

/// A capture time, and when this node learnt of it.
#[derive(Clone, Copy)]
struct Observation {
    capture_us: CaptureTime,
    at: SteadyTime,
}

impl Observation {
    /// Where capture time is now if it has run on like the wall clock.
    fn advanced_to(self, now: SteadyTime) -> CaptureTime {
        self.capture_us + (now - self.at)
    }
}

/// Every live tap had passed a capture time, or had been given up on.
struct Pass {
    observation: Observation,
    /// Whether the node was listening before this pass, and had no sign that others heard more. If not, earlier
    /// capture time may have been passed sooner than this.
    witnessed: bool,
}

#[derive(Default)]
pub(crate) struct TapLag {
    declared_version: u64,
    last: Option<Heartbeat>,
    heard_at: SteadyTime,
    /// When part of a long message last arrived. On a full link, heartbeats wait behind it for seconds.
    sending_at: SteadyTime,
    /// A live feed's watermark, and when it last moved.
    watermark: Option<Observation>,
    holds: Holds,
    /// Whether the cluster was going on without it at the last review.
    is_given_up: bool,
    /// How long the last heartbeat waited for this node's pause to end. The tap may have gone on meanwhile.
    paused_us: Micros,
    transit: Transit,
    /// When a tap that has shown no watermark was first missed. It is not in capture time, because the present
    /// leaps when a node that started from an old position first hears another tap.
    missed_since: Option<SteadyTime>,
    /// Where such a tap stood, if a shard was already waiting for it when this node loaded that.
    awaited_from_us: Option<CaptureTime>,
    /// The tap's `given_up_us` when it was last found to be back. That give-up no longer counts, even if the
    /// watermark has yet to pass it.
    recovered_from_us: CaptureTime,
    /// Whether the link closed just after a heartbeat, as happens when the agent's process dies. A cut link
    /// or a stalled agent is silent for a while first.
    hung_up: bool,
    /// Whether the agent's own host did that. A firewall's reset or a proxy's end comes as promptly.
    closed_by_agent: bool,
}

impl TapLag {
    pub fn last_heartbeat(&self) -> Option<&Heartbeat> {
        self.last.as_ref()
    }

    pub fn watermark_us(&self) -> Option<CaptureTime> {
        self.last
            .as_ref()
            .map(|beat| beat.watermark_us)
            .filter(|&watermark_us| watermark_us > CaptureTime::ZERO)
    }

    fn has_ended(&self) -> bool {
        self.last.as_ref().is_some_and(|beat| beat.end.is_some_and(|end| end.until_us == beat.watermark_us))
    }

    /// How far a live tap lets the shards go, as far as this node has heard. `None` if it has no more to capture.
    pub fn reach_us(&self, tap: &Tap) -> Option<CaptureTime> {
        let heard_us = self.watermark.map_or(CaptureTime::ZERO, |watermark| watermark.capture_us);
        (tap.until_us.is_none() && !self.has_ended() && tap.feed.is_none_or(|feed| feed.live))
            .then_some(heard_us.max(tap.given_up_us).max(tap.from_us))
    }

    /// Call it before any sign of life is noted. A narrow link is never silent for long, so what waited out such a silence
    /// was no backlog, even if the link has outlasted it.
    fn end_silence(&mut self, now: SteadyTime) {
        if now - self.heard_at.max(self.sending_at) > LINK_TIMEOUT_US {
            self.holds.handle_closed();
        }
    }

    fn is_back(&self, present_us: CaptureTime, now: SteadyTime, step_us: Micros, max_lag_us: Micros) -> bool {
        now - self.heard_at <= SILENT_US
            && self.watermark_us().is_some()
            && self.behind_us(present_us, now, step_us) <= max_lag_us
    }

    fn behind_us(&self, present_us: CaptureTime, now: SteadyTime, step_us: Micros) -> Micros {
        match self.watermark {
            // It has no more to capture, and only has to stay until the cluster has what it holds.
            _ if self.has_ended() => now - self.heard_at,
            // A watermark moves by batches, and the capture goes on between them.
            Some(own) => {
                let delay_us = self
                    .last
                    .as_ref()
                    .map_or(Micros::ZERO, |beat| beat.source_delay_us.min(MAX_SOURCE_DELAY_US));
                let reached_us = own.capture_us + (now - own.at).min(step_us) + self.paused_us + delay_us;
                let trails_us = present_us.saturating_since(reached_us);
                // An agent that is back may need that long to move its watermark. One that stays silent gets no more time.
                let waking_us = if now - self.heard_at <= SILENT_US { delay_us } else { Micros::ZERO };
                let stopped_at = self.heard_at.min(own.at + step_us.min(RUN_ON_US) + waking_us);
                trails_us.max(now - stopped_at)
            }
            None => match self.awaited_from_us {
                Some(from_us) => present_us.saturating_since(from_us + step_us.min(RUN_ON_US)),
                None => self.missed_since.map_or(Micros::ZERO, |missed_since| now - missed_since),
            },
        }
    }
}

impl LagTracker {
    pub fn new(max_lag_us: Micros) -> LagTracker {
        let (taps, passes) = Default::default();
        LagTracker {
            max_lag_us,
            step_us: MICROSECOND,
            taps,
            awake_since: SteadyTime::ZERO,
            out_of_touch_at: SteadyTime::ZERO,
            present: None,
            is_present_fresh: false,
            passes,
            is_outrun: false,
            least_lag_us: None,
            held_us: BTreeSet::new(),
        }
    }

    pub fn max_lag_us(&self) -> Micros {
        self.max_lag_us
    }

    pub fn set_max_lag(&mut self, max_lag_us: Micros) {
        self.max_lag_us = max_lag_us;
    }

    pub fn is_present_fresh(&self) -> bool {
        self.is_present_fresh
    }

    pub fn least_lag_us(&self) -> Option<Micros> {
        self.least_lag_us
    }

    /// Restarts every tap's timers after a start or a pause, since silence during that time is not the taps'
    /// fault.
    pub fn wake(&mut self, now: SteadyTime) {
        (self.awake_since, self.out_of_touch_at, self.present) = (now, now, None);
        self.is_present_fresh = false;
        self.taps.iter_mut().for_each(|lag| lag.missed_since = None);
    }

    /// Makes room for new taps, and forgets the past of those that were declared anew.
    pub fn sync(&mut self, cluster: &ClusterState, now: SteadyTime) {
        self.step_us = cluster.layout.step_us;
        self.taps.resize_with(cluster.taps.len(), TapLag::default);
        let is_settled = self.is_settled(now);
        for (lag, tap) in self.taps.iter_mut().zip(cluster.taps.iter()) {
            if lag.declared_version != tap.declared_version {
                *lag = TapLag { declared_version: tap.declared_version, heard_at: now, ..TapLag::default() };
            }
            lag.holds.follow(cluster, tap, lag.is_given_up, is_settled, now);
        }
    }

    pub fn handle_heartbeat(
        &mut self,
        cluster: &ClusterState,
        now: SteadyTime,
        tap: TapId,
        mut beat: Heartbeat,
    ) {
        let is_live = cluster.taps[usize::from(tap)].feed.is_some_and(|feed| feed.live);
        let lag = &mut self.taps[usize::from(tap)];
        lag.end_silence(now);
        let capture_us = beat.watermark_us;
        let transit_us = beat.clock.map_or(Micros::ZERO, |sample| lag.transit.handle_sample(sample, now));
        if capture_us > CaptureTime::ZERO && lag.watermark.is_none_or(|known| known.capture_us != capture_us)
        {
            lag.watermark = is_live.then_some(Observation { capture_us, at: now });
        }
        lag.holds.handle_heartbeat(cluster, &cluster.taps[usize::from(tap)], &mut beat, transit_us, now);
        lag.paused_us = if now < self.awake_since + SILENT_US { transit_us } else { Micros::ZERO };
        (lag.last, lag.heard_at, lag.hung_up, lag.closed_by_agent) = (Some(beat), now, false, false);
    }

    pub fn handle_sending(&mut self, now: SteadyTime, tap: TapId) {
        let lag = &mut self.taps[usize::from(tap)];
        lag.end_silence(now);
        lag.sending_at = now;
    }

    pub fn handle_closed(&mut self, now: SteadyTime, tap: TapId, by_agent: bool) {
        let lag = &mut self.taps[usize::from(tap)];
        lag.holds.handle_closed();
        // A heartbeat that is read just after a pause may have waited in the socket for any length of time.
        lag.hung_up |= now - lag.heard_at < PROMPT_CLOSE_US && lag.heard_at >= self.awake_since + SILENT_US;
        lag.closed_by_agent |= by_agent;
    }

    /// What to commit of where a tap stands that lets the shards go to `reach_us`. Zero if that is unknown: one that
    /// this node has never heard may have been far ahead of the shards when the last node stopped.
    pub fn stand_us(&self, tap: TapId, reach_us: CaptureTime, now: SteadyTime) -> CaptureTime {
        let lag = &self.taps[usize::from(tap)];
        if lag.watermark.is_some() || lag.awaited_from_us.is_some() {
            return reach_us;
        }
        let missed = self.present_us(now).zip(lag.missed_since).filter(|_| self.is_present_fresh);
        missed.map_or(CaptureTime::ZERO, |(present_us, since)| {
            reach_us.max(present_us.saturating_sub(now - since))
        })
    }

    /// Takes up a wait that a shard has committed: from where `tap` stood, unless that is zero, until the present of
    /// that commit.
    pub fn resume_wait(&mut self, now: SteadyTime, tap: TapId, waited_us: Range<CaptureTime>) {
        let from_us = &mut self.taps[usize::from(tap)].awaited_from_us;
        *from_us = Some(waited_us.start).filter(|&start_us| start_us > CaptureTime::ZERO).max(*from_us);
        if self.present_us(now) < Some(waited_us.end) {
            self.present = Some(Observation { capture_us: waited_us.end, at: now });
        }
    }

    /// The present in capture time, if any open tap is known to be live.
    pub fn present_us(&self, now: SteadyTime) -> Option<CaptureTime> {
        self.present.map(|present| present.advanced_to(now))
    }

    /// Whether a tap has shown how long this node was away, or has had time to.
    pub fn knows_present(&self, now: SteadyTime) -> bool {
        self.is_present_fresh || self.has_heard(now)
    }

    /// When this node started or its last pause ended, in capture time. Zero if it does not know the present.
    pub fn woke_us(&self, now: SteadyTime) -> CaptureTime {
        self.present_us(now)
            .map_or(CaptureTime::ZERO, |present_us| present_us.saturating_sub(now - self.awake_since))
    }

    pub fn of(&self, tap: usize) -> &TapLag {
        &self.taps[tap]
    }

    pub fn silence_us(&self, tap: usize, now: SteadyTime) -> Micros {
        now - self.taps[tap].heard_at.max(self.taps[tap].sending_at).max(self.awake_since)
    }

    /// Whether the running taps have had time to show their watermarks since the node woke.
    pub fn has_heard(&self, now: SteadyTime) -> bool {
        now >= self.awake_since + RECONNECT_US
    }

    /// Whether this node has had a leader for long enough that waiting agents have been able to register.
    pub fn is_settled(&self, now: SteadyTime) -> bool {
        now >= self.out_of_touch_at + RECONNECT_US
    }

    /// The median watermark of the running taps, so that a few wrong clocks cannot drag it along.
    pub fn typical_watermark_us(&self, cluster: &ClusterState) -> Option<CaptureTime> {
        median(self.running_watermarks_us(cluster))
    }

    /// How far the median of the live taps that are heard has captured. Unlike the present, no narrow link holds it back.
    pub fn typical_captured_us(&self, cluster: &ClusterState, now: SteadyTime) -> Option<CaptureTime> {
        let is_heard = |&id: &usize| cluster.taps[id].is_live() && self.silence_us(id, now) <= LONG_WAIT_US;
        let beats = (0..self.taps.len()).filter(is_heard).filter_map(|id| self.taps[id].last.as_ref());
        median(beats.filter(|beat| beat.watermark_us > CaptureTime::ZERO).map(|beat| beat.buffer.captured_us))
    }

    /// The watermark that a tap's lag is measured against: the foremost, since most taps may trail. Beyond `latest_us`
    /// a clock is wrong, and counts only if most taps are that far.
    pub fn front_us(&self, cluster: &ClusterState, latest_us: Option<CaptureTime>) -> Option<CaptureTime> {
        let credible =
            self.running_watermarks_us(cluster).filter(|&us| us <= latest_us.unwrap_or(CaptureTime::MAX));
        credible.max().max(self.typical_watermark_us(cluster))
    }

    fn running_watermarks_us(&self, cluster: &ClusterState) -> impl Iterator<Item = CaptureTime> {
        let running = self.taps.iter().zip(cluster.taps.iter()).filter(|(_, tap)| tap.until_us.is_none());
        running.filter_map(|(lag, _)| lag.watermark_us())
    }

    /// How long ago this node heard the slowest live tap's watermark pass `last_seen_us`, or that tap was given up on.
    /// The time that the news took counts against no tap.
    pub fn delay_us(&self, last_seen_us: CaptureTime, at: SteadyTime) -> Micros {
        // A review may have come a heartbeat after the news.
        let sent_us = self.batch_end_us(last_seen_us).saturating_sub(HEARTBEAT_US).max(last_seen_us);
        self.delay_since_us(self.pass_after(last_seen_us), sent_us, at)
    }

    /// How much of a record's deadline has gone by, for the decision to export it early. What this node has not witnessed
    /// is worked back no further than the taps say, so that a stall is not taken for time that has been used up.
    pub fn used_us(&self, last_seen_us: CaptureTime, now: SteadyTime) -> Micros {
        let (index, delay_us) = (self.pass_after(last_seen_us), self.delay_us(last_seen_us, now));
        let is_witnessed = index > 0 && self.passes.get(index).is_some_and(|pass| pass.witnessed);
        // The search for what is due needs older times to be older, which those of an agent's first batch are not.
        if is_witnessed || self.taps.iter().any(|lag| last_seen_us < lag.holds.began_us) {
            delay_us
        } else {
            delay_us.min(self.released_since_us(Release::Passed, last_seen_us, delay_us, now))
        }
    }

    /// How long ago all taps are known to have sealed `seen_us`, less any backlog on a narrow link. Zero if any has not told.
    pub fn sealed_since_us(&self, seen_us: CaptureTime, now: SteadyTime) -> Micros {
        self.released_since_us(Release::Passed, seen_us, Micros::ZERO, now)
    }

    /// The time from the pass at `index` until `at`. If nobody saw it come, it is worked back to `sent_us`.
    fn delay_since_us(&self, index: usize, sent_us: CaptureTime, at: SteadyTime) -> Micros {
        let Some(Pass { observation, witnessed }) = self.passes.get(index) else {
            // A shard has the packet, so it was passed, although this node has not heard that.
            let age_us =
                self.present_us(at).map_or(Micros::ZERO, |present_us| present_us.saturating_since(sent_us));
            return self.passes.back().map_or(age_us, |last| age_us.min(at - last.observation.at));
        };
        let earlier_us = if *witnessed && index > 0 {
            Micros::ZERO
        } else {
            observation.capture_us.saturating_since(sent_us)
        };
        (at + earlier_us).saturating_since(observation.at)
    }

    /// When a record's deadline began, by the wall clock: once every live tap had sealed its last packet's batch,
    /// heard or not, or the cluster had gone on without that tap.
    pub fn start_us(&self, last_seen_us: CaptureTime, now: BothClocks) -> WallTime {
        let end_us = self.batch_end_us(last_seen_us);
        // An agent that is gone tells nothing to a node that has started since.
        let usual_us = self.least_lag_us.map(|lag_us| {
            now.wall_us.saturating_since((end_us - MICROSECOND).as_wall().saturating_add(lag_us))
        });
        let heard_us = self.delay_since_us(self.pass_after(last_seen_us), end_us - MICROSECOND, now.steady);
        let held_until_us =
            self.held_us.range(..=(last_seen_us, WallTime::MAX)).map(|&(_, start_us)| start_us).max();
        let most_us = now.wall_us.saturating_since(held_until_us.unwrap_or(WallTime::ZERO));
        let guess_us = heard_us.max(usual_us.unwrap_or(Micros::ZERO)).min(most_us);
        now.wall_us.saturating_sub(self.released_since_us(
            Release::Sealed,
            last_seen_us,
            guess_us,
            now.steady,
        ))
    }

    /// How long ago the last tap ceased to hold up `seen_us`.
    fn released_since_us(
        &self,
        release: Release,
        seen_us: CaptureTime,
        guess_us: Micros,
        now: SteadyTime,
    ) -> Micros {
        let end_us = self.batch_end_us(seen_us);
        let ages_us = self
            .taps
            .iter()
            .filter_map(|lag| lag.holds.released_since_us(release, seen_us, end_us, guess_us, now));
        ages_us.min().unwrap_or(guess_us)
    }

    /// Brings the dates up to date for a commit whose open records are from `oldest_us` on, and returns them.
    pub fn renew_dates(&mut self, oldest_us: CaptureTime, now: BothClocks) -> Dates {
        let passed_us = self.passes.back().map_or(CaptureTime::ZERO, |pass| pass.observation.capture_us);
        let stride_us =
            (passed_us.saturating_since(oldest_us) / LAG_SAMPLES / self.step_us + 1) * self.step_us;
        let ends_us = std::iter::successors(Some(passed_us), |end_us| Some(end_us.saturating_sub(stride_us)));
        let starts_us: Vec<_> = ends_us
            .take_while(|&end_us| end_us > oldest_us)
            .map(|end_us| (end_us - MICROSECOND, self.start_us(end_us - MICROSECOND, now)))
            .collect();
        let lag_us = |&(seen_us, start_us): &(CaptureTime, WallTime)| {
            start_us.saturating_since(seen_us.max(oldest_us).as_wall())
        };
        self.least_lag_us = starts_us.iter().map(lag_us).min().or(self.least_lag_us);
        let usual_us = self.least_lag_us.unwrap_or(Micros::ZERO) + LONG_WAIT_US;
        self.held_us.retain(|held_us| lag_us(held_us) > usual_us);
        let grid = Grid::new(self.step_us);
        let held_us = starts_us.iter().filter(|batch| lag_us(batch) > usual_us);
        let held_us = held_us.map(|&(seen_us, start_us)| (grid.floor(seen_us), start_us));
        let mut held_us = Vec::from_iter(held_us.chain(self.held_us.iter().copied()));
        held_us.sort_unstable();
        // A batch whose deadline began no later than an earlier one's says nothing new.
        held_us.dedup_by(|later, earlier| later.1 <= earlier.1);
        Dates { least_lag_us: self.least_lag_us, held_us }
    }

    /// Takes in the dates that a loaded shard was committed with.
    pub fn inherit(&mut self, dates: Dates) {
        self.least_lag_us = self.least_lag_us.into_iter().chain(dates.least_lag_us).min();
        self.held_us.extend(dates.held_us);
    }

    /// When a punctual tap's watermark passes a packet: at the end of its batch.
    fn batch_end_us(&self, seen_us: CaptureTime) -> CaptureTime {
        Grid::new(self.step_us).floor(seen_us) + self.step_us
    }

    fn pass_after(&self, capture_us: CaptureTime) -> usize {
        self.passes.partition_point(|pass| pass.observation.capture_us <= capture_us)
    }

    /// The taps that were given up on and are back. A shard that is behind must not skip the slices that they have
    /// kept for it.
    pub fn returned_taps(&self, cluster: &ClusterState, now: SteadyTime) -> Vec<TapId> {
        let present_us = self.present_us(now).unwrap_or(CaptureTime::ZERO);
        let has_returned = |(_, (lag, tap)): &(TapId, (&TapLag, &Tap))| {
            tap.given_up_us > CaptureTime::ZERO
                && !tap.retired
                && lag.is_back(present_us, now, self.step_us, self.max_lag_us)
        };
        (0..).zip(self.taps.iter().zip(cluster.taps.iter())).filter(has_returned).map(|(id, _)| id).collect()
    }

    /// The answer to a successor of `tap` that has been connected `since` that time. What has kept the successor away may
    /// have kept the running agent away too, so a silence counts only from then.
    pub fn predecessor(
        &self,
        cluster: &ClusterState,
        tap: Option<TapId>,
        since: SteadyTime,
        now: SteadyTime,
    ) -> Predecessor {
        let is_awaited =
            |&id: &usize| cluster.taps[id].is_live() && !self.taps[id].is_given_up && !self.taps[id].hung_up;
        let awaited = tap.map(usize::from).filter(is_awaited);
        let heard = awaited.filter(|&id| self.silence_us(id, now) <= RECONNECT_US);
        Predecessor {
            is_running: heard.is_some() || (awaited.is_some() && now - since <= RECONNECT_US),
            host: heard.and_then(|id| Some(self.taps[id].last.as_ref()?.clock?.id.host)),
            committed_us: cluster.lowest_position_us(),
        }
    }

    /// Whether this process has heard every live tap, those that are given up on included.
    pub fn has_heard_all(&self, cluster: &ClusterState) -> bool {
        self.taps.iter().zip(cluster.taps.iter()).all(|(lag, tap)| !tap.is_live() || lag.last.is_some())
    }

    /// Names the taps that are silent or too far behind. `in_touch` says that this node has a leader and an epoch.
    pub fn review(&mut self, cluster: &ClusterState, now: SteadyTime, in_touch: bool) -> Vec<LagReport> {
        if !in_touch {
            self.out_of_touch_at = now;
        }
        let (lowest_us, highest_us) = (cluster.lowest_position_us(), cluster.highest_position_us());
        let open: Vec<_> = (0..self.taps.len()).filter(|&id| !cluster.taps[id].is_over(lowest_us)).collect();
        self.present = self.find_present(cluster, &open, highest_us, now);
        self.is_present_fresh |=
            self.taps.iter().any(|lag| lag.watermark.is_some_and(|own| own.at >= self.awake_since));
        // The next live feed may be a replay of another age.
        self.least_lag_us = self.least_lag_us.filter(|_| self.present.is_some());
        self.held_us.retain(|_| self.present.is_some());
        self.note_pass(cluster, highest_us, now);
        open.into_iter().filter_map(|id| self.report(&cluster.taps[id], id, highest_us, now)).collect()
    }

    /// `None` while no open tap is known to be live, since one that was never heard may turn out to be a file.
    fn find_present(
        &self,
        cluster: &ClusterState,
        open: &[usize],
        position_us: CaptureTime,
        now: SteadyTime,
    ) -> Option<Observation> {
        let was_live = |tap: &Tap| tap.feed.map_or(tap.given_up_us > CaptureTime::ZERO, |feed| feed.live);
        if !open.iter().any(|&id| was_live(&cluster.taps[id])) {
            return None;
        }
        let watermarks = open.iter().filter_map(|&id| self.taps[id].watermark);
        // A tap that the shards have left behind says nothing of the present, however many there are like it. Only if
        // there is no other does the cluster wait for them, since it would otherwise refuse all packets for good.
        let is_current =
            |own: &Observation| own.advanced_to(now) + self.step_us + RECONNECT_US >= position_us;
        // When the last current tap falls silent, the present runs on until its records are out.
        let runs_on_us = self.max_lag_us + DEFAULT_IDLE_TIMEOUT_US + EXPORT_ALLOWANCE_US;
        // So it does if no such tap has been heard. A shard that is stuck gains nothing by that.
        let has_open_records = cluster.shards().any(|(id, shard)| {
            shard.chain.last().is_some_and(|delta| delta.open_connections > 0)
                && shard.position_us + self.max_lag_us >= position_us
                && !cluster.stopped.contains_key(&id)
        });
        let runs_on =
            has_open_records || watermarks.clone().any(|own| is_current(&own) && now - own.at <= runs_on_us);
        let recent =
            watermarks.filter(|own| now - own.at <= self.max_lag_us && (is_current(own) || !runs_on));
        let observation = |capture_us| Observation { capture_us, at: now };
        let heard = median(recent.map(|watermark| watermark.advanced_to(now))).map(observation);
        heard.or(self.present).or((position_us > CaptureTime::ZERO).then(|| observation(position_us)))
    }

    fn note_pass(&mut self, cluster: &ClusterState, position_us: CaptureTime, now: SteadyTime) {
        let Some(present) = self.present else { return };
        let taps = self.taps.iter().zip(cluster.taps.iter());
        // An old give-up says nothing of where a tap stands that this process has not heard.
        let lowest_us = cluster.lowest_position_us();
        let reach_us = |(lag, tap): (&TapLag, &Tap)| {
            lag.reach_us(tap)
                .map(|us| if lag.watermark.is_none() && us < lowest_us { CaptureTime::ZERO } else { us })
        };
        let slowest_us = taps.filter_map(reach_us).min();
        let capture_us = slowest_us.unwrap_or(present.advanced_to(now));
        let was_outrun = std::mem::replace(&mut self.is_outrun, capture_us < position_us);
        if capture_us > self.passes.back().map_or(CaptureTime::ZERO, |pass| pass.observation.capture_us) {
            let observation = Observation { capture_us, at: now };
            let witnessed = self.is_settled(now) && !was_outrun;
            // Heartbeats that waited for this node showed the taps further behind than they were.
            let is_stale = |pass: &mut Pass| {
                !witnessed && !pass.witnessed && pass.observation.advanced_to(now) < capture_us
            };
            while self.passes.pop_back_if(is_stale).is_some() {}
            self.passes.push_back(Pass { observation, witnessed });
            self.passes.drain(..self.passes.len().saturating_sub(PASSES_KEPT));
        }
    }

    fn report(
        &mut self,
        tap: &Tap,
        id: usize,
        position_us: CaptureTime,
        now: SteadyTime,
    ) -> Option<LagReport> {
        let silence_us = self.silence_us(id, now);
        let silent_us = if tap.feed.is_some() && silence_us > SILENT_US { silence_us } else { Micros::ZERO };
        let is_settled = self.is_settled(now);
        let mut report =
            LagReport { tap: id as TapId, silent_us, hung_up: false, give_up_us: CaptureTime::ZERO };
        // Recorded traffic can wait, so it is never given up on.
        if let Some(present) = self.present.filter(|_| tap.feed.is_none_or(|feed| feed.live)) {
            let (lag, present_us) = (&mut self.taps[id], present.advanced_to(now));
            lag.missed_since.get_or_insert(now);
            let is_far_behind = lag.behind_us(present_us, now, self.step_us) > self.max_lag_us;
            let is_away = silence_us > RECONNECT_US;
            if lag.is_back(present_us, now, self.step_us, self.max_lag_us) {
                lag.recovered_from_us = tap.given_up_us;
            }
            lag.is_given_up = tap.given_up_us > lag.recovered_from_us.max(tap.recovered_from_us)
                && tap.is_given_up(lag.watermark_us(), position_us);
            let is_overdue = if lag.is_given_up {
                is_away || (is_far_behind && now >= self.awake_since + RECONNECT_US)
            } else {
                // When a partition heals, a leader may be found before the taps have their links again.
                is_far_behind && is_settled
            };
            report.hung_up = lag.hung_up && is_away && !is_overdue;
            if is_overdue || report.hung_up && lag.closed_by_agent {
                report.give_up_us = present_us;
            }
        }
        (report.silent_us > Micros::ZERO || report.give_up_us > CaptureTime::ZERO).then_some(report)
    }
}

impl Tap {
    /// Whether it was given up on, and neither its watermark nor any shard has passed `given_up_us` since.
    pub(crate) fn is_given_up(
        &self,
        watermark_us: Option<CaptureTime>,
        highest_position_us: CaptureTime,
    ) -> bool {
        self.given_up_us > watermark_us.unwrap_or(CaptureTime::ZERO)
            && self.given_up_us >= highest_position_us
    }

    /// Whether it has newly been given up on. While a tap stays away, `given_up_us` advances by a small step
    /// with every heartbeat, so only a jump counts.
    pub fn was_given_up_since(&self, before: &Tap) -> bool {
        self.given_up_us > before.given_up_us + RECONNECT_US
    }
}
