//! How far behind each tap is, as one node hears it.
//!
//! A packet cannot be captured again, so the cluster takes a live tap's packets until it is `max-lag` behind or its
//! agent is gone. From then on it refuses the tap's time until the tap is back. A node only reports
//! what it hears; the leader decides (`controller/tap_monitor.rs`).

mod holds;
mod outage;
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
    CaptureTime, DEFAULT_IDLE_TIMEOUT, EXPORT_ALLOWANCE, LONG_WAIT, MICROSECOND, Micros, PROMPT_CLOSE,
    RECONNECT, RUN_ON, SILENT, SteadyTime, WallTime,
};
use holds::Holds;
use outage::Outage;
use transit::Transit;

/// A review adds at most one pass, so these cover over an hour.
const PASSES_KEPT: usize = 1 << 14;
/// A commit estimates the least lag from at most this many batches.
const LAG_SAMPLES: u64 = 32;
/// The most that a tap is allowed for its source's delay.
const MAX_SOURCE_DELAY: Micros = Micros::from_secs(3);
/// The most that a stalled one is allowed for having held its watermark before.
const MAX_HOLD: Micros = Micros::from_secs(4);

pub(crate) struct LagTracker {
    max_lag: Micros,
    /// The length of a batch.
    step: Micros,
    taps: Vec<TapLag>,
    /// Since when the process has run without a pause.
    awake_since: SteadyTime,
    /// When this node last lacked a leader or an epoch. Until then a tap's silence may have been this node's
    /// own fault.
    out_of_touch_at: SteadyTime,
    in_touch_at: Option<SteadyTime>,
    /// The last time for which this node was paused or cut off for longer than an election takes.
    absence: Range<SteadyTime>,
    outage: Outage,
    /// The present in capture time. It runs on by itself while no tap is heard.
    present: Option<HeardTime>,
    /// Whether `present` has been set by a watermark that came since the node woke.
    is_present_fresh: bool,
    /// The progress of the slowest live tap, in ascending order.
    passes: VecDeque<Pass>,
    /// Whether a shard had gone further than this node had heard at the last review. Other nodes then hear a tap
    /// that this one does not.
    is_outrun: bool,
    /// The least by which the slowest tap has trailed the wall clock, over the time of the open records. It dates
    /// what no tap has told. It includes the age of replayed traffic, and is committed with each shard.
    least_lag: Option<Micros>,
    /// The [held batches](Dates::held) that loaded shards were committed with.
    held: BTreeSet<(CaptureTime, WallTime)>,
}

/// A capture time, and when this node learnt of it.
#[derive(Clone, Copy)]
struct HeardTime {
    capture: CaptureTime,
    at: SteadyTime,
}

impl HeardTime {
    /// Where capture time is now if it has run on like the wall clock.
    fn advanced_to(self, now: SteadyTime) -> CaptureTime {
        self.capture + (now - self.at)
    }
}

/// Every live tap had passed a capture time, or had been given up on.
struct Pass {
    observation: HeardTime,
    /// Whether the node was listening before this pass, and had no sign that others heard more. If not, earlier
    /// capture time may have been passed sooner than this.
    witnessed: bool,
}

#[derive(Default)]
pub(crate) struct TapLag {
    declared_version: u64,
    incarnation: u32,
    last: Option<Heartbeat>,
    heard_at: SteadyTime,
    /// When part of a long message last arrived. On a full link, heartbeats wait behind it for seconds.
    sending_at: SteadyTime,
    /// A live feed's watermark, and when it last moved.
    watermark: Option<HeardTime>,
    holds: Holds,
    /// Whether the cluster was going on without it at the last review.
    is_given_up: bool,
    /// How long the last heartbeat waited for this node's pause to end. The tap may have gone on meanwhile.
    paused: Micros,
    /// For how long the agent had held its watermark when it last fell silent, if that has not moved since.
    held: Micros,
    transit: Transit,
    /// When a tap that has shown no watermark was first missed. It is not in capture time, because the present
    /// leaps when a node that started from an old position first hears another tap.
    missed_since: Option<SteadyTime>,
    /// Where such a tap stood, if it was behind already when a shard that this node has loaded was committed.
    awaited_from: Option<CaptureTime>,
    /// The tap's `given_up_us` when it was last found to be back. That give-up no longer counts, even if the
    /// watermark has yet to pass it.
    recovered_from: CaptureTime,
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

    pub fn watermark(&self) -> Option<CaptureTime> {
        self.last.as_ref().map(|beat| beat.watermark).filter(|&watermark| watermark > CaptureTime::ZERO)
    }

    fn has_ended(&self) -> bool {
        self.last.as_ref().is_some_and(|beat| beat.end.is_some_and(|end| end.until == beat.watermark))
    }

    /// How far a live tap lets the shards go, as far as this node has heard. `None` if it has no more to capture.
    pub fn reach(&self, tap: &Tap) -> Option<CaptureTime> {
        let heard = self.watermark.map_or(CaptureTime::ZERO, |watermark| watermark.capture);
        (tap.until.is_none() && !self.has_ended() && tap.feed.is_none_or(|feed| feed.live))
            .then_some(heard.max(tap.given_up).max(tap.from))
    }

    /// An agent holds its watermark while it judges a silence of its link. That takes nothing off a stall's `max-lag`.
    fn held(&self, now: SteadyTime, step: Micros) -> Micros {
        let own = self.watermark.filter(|_| now - self.heard_at > SILENT);
        let held = own.map_or(Micros::ZERO, |own| self.heard_at.saturating_since(own.at + step.min(RUN_ON)));
        self.held.max(held.min(MAX_HOLD))
    }

    fn is_back(&self, present: CaptureTime, now: SteadyTime, step: Micros, max_lag: Micros) -> bool {
        now - self.heard_at <= SILENT
            && self.watermark().is_some()
            && self.behind(present, now, step) <= max_lag
    }

    fn behind(&self, present: CaptureTime, now: SteadyTime, step: Micros) -> Micros {
        match self.watermark {
            // It has no more to capture, and only has to stay until the cluster has what it holds.
            _ if self.has_ended() => now - self.heard_at,
            // A watermark moves by batches, and the capture goes on between them.
            Some(own) => {
                let delay =
                    self.last.as_ref().map_or(Micros::ZERO, |beat| beat.source_delay.min(MAX_SOURCE_DELAY));
                let reached = own.capture + (now - own.at).min(step) + self.paused + delay;
                let trails = present.saturating_since(reached);
                // An agent that is back may need that long to move its watermark. One that stays silent gets no more time.
                let waking = if now - self.heard_at <= SILENT { delay } else { Micros::ZERO };
                let stopped_at = self.heard_at.min(own.at + step.min(RUN_ON) + waking);
                trails.max(now - stopped_at).saturating_sub(self.held(now, step))
            }
            None => match self.awaited_from {
                Some(from) => present.saturating_since(from + step.min(RUN_ON)),
                None => self.missed_since.map_or(Micros::ZERO, |missed_since| now - missed_since),
            },
        }
    }
}

impl LagTracker {
    pub fn new(max_lag: Micros) -> LagTracker {
        let (taps, passes) = Default::default();
        LagTracker {
            max_lag,
            step: MICROSECOND,
            taps,
            awake_since: SteadyTime::ZERO,
            out_of_touch_at: SteadyTime::ZERO,
            in_touch_at: None,
            absence: SteadyTime::ZERO..SteadyTime::ZERO,
            outage: Outage::default(),
            present: None,
            is_present_fresh: false,
            passes,
            is_outrun: false,
            least_lag: None,
            held: BTreeSet::new(),
        }
    }

    pub fn max_lag(&self) -> Micros {
        self.max_lag
    }

    pub fn set_max_lag(&mut self, max_lag: Micros) {
        self.max_lag = max_lag;
    }

    pub fn is_present_fresh(&self) -> bool {
        self.is_present_fresh
    }

    pub fn least_lag(&self) -> Option<Micros> {
        self.least_lag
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
        self.step = cluster.layout.step;
        self.taps.resize_with(cluster.taps.len(), TapLag::default);
        let is_settled = self.is_settled(now);
        for (lag, tap) in self.taps.iter_mut().zip(cluster.taps.iter()) {
            if lag.declared_version != tap.declared_version {
                *lag = TapLag { declared_version: tap.declared_version, heard_at: now, ..TapLag::default() };
            }
            // That the earlier agent has died says nothing of this one.
            if std::mem::replace(&mut lag.incarnation, tap.incarnation) != tap.incarnation {
                (lag.hung_up, lag.closed_by_agent) = (false, false);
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
        let capture = beat.watermark;
        let transit = beat.clock.map_or(Micros::ZERO, |sample| lag.transit.handle_sample(sample, now));
        lag.held = lag.held(now, self.step);
        if capture > CaptureTime::ZERO && lag.watermark.is_none_or(|known| known.capture != capture) {
            lag.held = Micros::ZERO;
            lag.watermark = is_live.then_some(HeardTime { capture, at: now });
        }
        lag.holds.handle_heartbeat(cluster, &cluster.taps[usize::from(tap)], &mut beat, transit, now);
        lag.paused = if now < self.awake_since + SILENT { transit } else { Micros::ZERO };
        (lag.last, lag.heard_at, lag.hung_up, lag.closed_by_agent) = (Some(beat), now, false, false);
    }

    pub fn handle_sending(&mut self, now: SteadyTime, tap: TapId) {
        self.taps[usize::from(tap)].sending_at = now;
    }

    pub fn handle_closed(&mut self, now: SteadyTime, tap: TapId, by_agent: bool) {
        let lag = &mut self.taps[usize::from(tap)];
        // A heartbeat that is read just after a pause may have waited in the socket for any length of time.
        lag.hung_up |= now - lag.heard_at < PROMPT_CLOSE && lag.heard_at >= self.awake_since + SILENT;
        lag.closed_by_agent |= by_agent;
        lag.holds.is_cut_off = !lag.closed_by_agent;
    }

    /// The position to commit for an awaited tap that lets the shards go to `reach`. Zero if it is unknown: a tap that
    /// this node has never heard may have been far ahead of the shards when the last node stopped.
    pub fn stand(&self, tap: TapId, reach: CaptureTime, now: SteadyTime) -> CaptureTime {
        let lag = &self.taps[usize::from(tap)];
        if lag.watermark.is_some() || lag.awaited_from.is_some() {
            return reach;
        }
        let missed = self.present(now).zip(lag.missed_since).filter(|_| self.is_present_fresh);
        missed.map_or(CaptureTime::ZERO, |(present, since)| reach.max(present.saturating_sub(now - since)))
    }

    /// The present in capture time, if any open tap is known to be live.
    pub fn present(&self, now: SteadyTime) -> Option<CaptureTime> {
        self.present.map(|present| present.advanced_to(now))
    }

    pub fn of(&self, tap: usize) -> &TapLag {
        &self.taps[tap]
    }

    pub fn silence(&self, tap: usize, now: SteadyTime) -> Micros {
        now - self.taps[tap].heard_at.max(self.taps[tap].sending_at).max(self.awake_since)
    }

    /// For how long this node has not seen a tap's watermark move, unless the tap is given up on.
    pub fn stood_still(&self, tap: usize, now: SteadyTime) -> Micros {
        let lag = &self.taps[tap];
        let since = lag.watermark.map(|own| own.at).or(lag.missed_since).filter(|_| !lag.is_given_up);
        since.map_or(Micros::ZERO, |since| now - since.max(self.awake_since))
    }

    /// Whether the running taps have had time to show their watermarks since the node woke.
    pub fn has_heard(&self, now: SteadyTime) -> bool {
        now >= self.awake_since + RECONNECT
    }

    /// Whether this node has had a leader for long enough that waiting agents have been able to register.
    pub fn is_settled(&self, now: SteadyTime) -> bool {
        now >= self.out_of_touch_at + RECONNECT
    }

    /// The median watermark of the running taps, so that a few wrong clocks cannot drag it along.
    pub fn typical_watermark(&self, cluster: &ClusterState) -> Option<CaptureTime> {
        median(self.running_watermarks(cluster))
    }

    /// How far the slowest live tap holds the shards behind that.
    pub fn spread(&self, cluster: &ClusterState) -> Micros {
        let slowest = self.taps.iter().zip(cluster.taps.iter()).filter_map(|(lag, tap)| lag.reach(tap)).min();
        self.typical_watermark(cluster)
            .zip(slowest)
            .map_or(Micros::ZERO, |(typical, slowest)| typical.saturating_since(slowest))
    }

    /// How far the median of the live taps that are heard has captured. Unlike the present, no narrow link holds it back.
    pub fn typical_captured(&self, cluster: &ClusterState, now: SteadyTime) -> Option<CaptureTime> {
        let is_heard = |&id: &usize| cluster.taps[id].is_live() && self.silence(id, now) <= LONG_WAIT;
        let beats = (0..self.taps.len()).filter(is_heard).filter_map(|id| self.taps[id].last.as_ref());
        median(beats.filter(|beat| beat.watermark > CaptureTime::ZERO).map(|beat| beat.buffer.captured))
    }

    /// The watermark that a tap's lag is measured against: the foremost, since most taps may trail. Beyond `latest`
    /// a clock is wrong, and counts only if most taps are that far.
    pub fn front(&self, cluster: &ClusterState, latest: Option<CaptureTime>) -> Option<CaptureTime> {
        let credible =
            self.running_watermarks(cluster).filter(|&time| time <= latest.unwrap_or(CaptureTime::MAX));
        credible.max().max(self.typical_watermark(cluster))
    }

    fn running_watermarks(&self, cluster: &ClusterState) -> impl Iterator<Item = CaptureTime> {
        let running = self.taps.iter().zip(cluster.taps.iter()).filter(|(_, tap)| tap.until.is_none());
        running.filter_map(|(lag, _)| lag.watermark())
    }

    /// How long ago the taps passed `seen`, going only by when this node heard their watermarks.
    pub fn heard_since(&self, seen: CaptureTime, now: SteadyTime) -> Micros {
        self.delay_since(self.pass_after(seen), self.batch_end(seen) - MICROSECOND, now)
    }

    /// The time from the pass at `index` until `at`. If this node did not witness that pass, it counts from when `sent` was captured.
    fn delay_since(&self, index: usize, sent: CaptureTime, at: SteadyTime) -> Micros {
        let Some(Pass { observation, witnessed }) = self.passes.get(index) else {
            // A shard has the packet, so it was passed, although this node has not heard that.
            let age = self.present(at).map_or(Micros::ZERO, |present| present.saturating_since(sent));
            return self.passes.back().map_or(age, |last| age.min(at - last.observation.at));
        };
        let earlier =
            if *witnessed && index > 0 { Micros::ZERO } else { observation.capture.saturating_since(sent) };
        (at + earlier).saturating_since(observation.at)
    }

    /// When a record's deadline began, by the wall clock.
    pub fn start(&self, last_seen: CaptureTime, now: BothClocks) -> WallTime {
        now.wall.saturating_sub(self.used(last_seen, now.steady, Some(now.wall)))
    }

    /// How much of a record's deadline has gone by. It began once every live tap had sealed its last packet's batch,
    /// heard or not, or the cluster had gone on without that tap. The leaves and the late count both go by this.
    pub fn used(&self, last_seen: CaptureTime, now: SteadyTime, wall: Option<WallTime>) -> Micros {
        let end = self.batch_end(last_seen);
        let mut guess = self.heard_since(last_seen, now);
        if let Some(wall) = wall {
            // An agent that is gone tells nothing to a node that has started since.
            let usual = self
                .least_lag
                .map(|lag| wall.saturating_since((end - MICROSECOND).as_wall().saturating_add(lag)));
            let held_until = self.held.range(..=(last_seen, WallTime::MAX)).map(|&(_, start)| start).max();
            let most = wall.saturating_since(held_until.unwrap_or(WallTime::ZERO));
            guess = guess.max(usual.unwrap_or(Micros::ZERO)).min(most);
        }
        let ages = self.taps.iter().filter_map(|lag| lag.holds.released_since(last_seen, end, guess, now));
        ages.min().unwrap_or(guess)
    }

    pub fn precedes_all_feeds(&self, seen: CaptureTime) -> bool {
        let end = self.batch_end(seen);
        self.taps.iter().all(|lag| lag.holds.began_after(end))
    }

    /// Brings the dates up to date for a commit whose open records are from `oldest` on, and returns them.
    pub fn renew_dates(&mut self, oldest: CaptureTime, now: BothClocks) -> Dates {
        let passed = self.passes.back().map_or(CaptureTime::ZERO, |pass| pass.observation.capture);
        let stride = (passed.saturating_since(oldest) / LAG_SAMPLES / self.step + 1) * self.step;
        let ends = std::iter::successors(Some(passed), |end| Some(end.saturating_sub(stride)));
        let starts: Vec<_> = ends
            .take_while(|&end| end > oldest)
            .map(|end| (end - MICROSECOND, self.start(end - MICROSECOND, now)))
            .collect();
        let lag =
            |&(seen, start): &(CaptureTime, WallTime)| start.saturating_since(seen.max(oldest).as_wall());
        self.least_lag = starts.iter().map(lag).min().or(self.least_lag);
        let usual = self.least_lag.unwrap_or(Micros::ZERO) + LONG_WAIT;
        self.held.retain(|held| lag(held) > usual);
        let grid = Grid::new(self.step);
        let held = starts.iter().filter(|batch| lag(batch) > usual);
        let held = held.map(|&(seen, start)| (grid.floor(seen), start));
        let mut held = Vec::from_iter(held.chain(self.held.iter().copied()));
        held.sort_unstable();
        // A batch whose deadline began no later than an earlier one's says nothing new.
        held.dedup_by(|later, earlier| later.1 <= earlier.1);
        let awaited = self.taps.iter().filter(|lag| !lag.is_given_up);
        let sealed =
            awaited.filter_map(|lag| lag.holds.sealed_after(oldest)).min().unwrap_or(CaptureTime::ZERO);
        Dates { least_lag: self.least_lag, held, sealed, ..Dates::default() }
    }

    /// Takes in the dates that a loaded shard was committed with.
    pub fn inherit(&mut self, dates: Dates, cluster: &ClusterState, now: SteadyTime) {
        for &(tap, stood) in dates.behind.iter().filter(|&&(_, stood)| stood > CaptureTime::ZERO) {
            // Another shard may have been committed later.
            let from = &mut self.taps[usize::from(tap)].awaited_from;
            *from = Some(stood.max(cluster.highest_settled())).max(*from);
        }
        if !dates.behind.is_empty() && self.present(now) < Some(dates.present) {
            self.present = Some(HeardTime { capture: dates.present, at: now });
        }
        self.least_lag = self.least_lag.into_iter().chain(dates.least_lag).min();
        self.held.extend(dates.held);
        self.outage.ran_until = self.outage.ran_until.max(dates.present);
        self.taps.iter_mut().for_each(|lag| lag.holds.inherit(dates.sealed));
    }

    /// When a punctual tap's watermark passes a packet: at the end of its batch.
    fn batch_end(&self, seen: CaptureTime) -> CaptureTime {
        Grid::new(self.step).floor(seen) + self.step
    }

    fn pass_after(&self, capture: CaptureTime) -> usize {
        self.passes.partition_point(|pass| pass.observation.capture <= capture)
    }

    /// The taps that were given up on and are back. A shard that is behind must not skip the slices that they have
    /// kept for it.
    pub fn returned_taps(&self, cluster: &ClusterState, now: SteadyTime) -> Vec<TapId> {
        let present = self.present(now).unwrap_or(CaptureTime::ZERO);
        let has_returned = |(_, (lag, tap)): &(TapId, (&TapLag, &Tap))| {
            tap.given_up > CaptureTime::ZERO
                && !tap.retired
                && lag.is_back(present, now, self.step, self.max_lag)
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
        let heard = awaited.filter(|&id| self.silence(id, now) <= RECONNECT);
        Predecessor {
            is_running: heard.is_some() || (awaited.is_some() && now - since <= RECONNECT),
            host: heard.and_then(|id| Some(self.taps[id].last.as_ref()?.clock?.id.host)),
            committed: cluster.lowest_settled(),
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
        } else if let Some(since) = self.in_touch_at.replace(now).filter(|&since| now > since + 2 * LONG_WAIT)
        {
            self.absence = since..now;
        }
        let highest = cluster.highest_settled();
        let open = Vec::from_iter(cluster.open_taps().map(|(id, _)| usize::from(id)));
        self.present = self.find_present(cluster, &open, highest, now);
        self.is_present_fresh |=
            self.taps.iter().any(|lag| lag.watermark.is_some_and(|own| own.at >= self.awake_since));
        // The next live feed may be a replay of another age.
        self.least_lag = self.least_lag.filter(|_| self.present.is_some());
        self.held.retain(|_| self.present.is_some());
        self.note_pass(cluster, highest, now);
        open.into_iter().filter_map(|id| self.report(&cluster.taps[id], id, highest, now)).collect()
    }

    /// `None` while no open tap is known to be live, since one that was never heard may turn out to be a file.
    fn find_present(
        &self,
        cluster: &ClusterState,
        open: &[usize],
        position: CaptureTime,
        now: SteadyTime,
    ) -> Option<HeardTime> {
        let was_live = |tap: &Tap| tap.feed.map_or(tap.given_up > CaptureTime::ZERO, |feed| feed.live);
        if !open.iter().any(|&id| was_live(&cluster.taps[id])) {
            return None;
        }
        let watermarks = open.iter().filter_map(|&id| self.taps[id].watermark);
        // A tap that the shards have left behind says nothing of the present, however many there are like it. Only if
        // there is no other does the cluster wait for them, since it would otherwise refuse all packets for good.
        let is_current = |own: &HeardTime| own.advanced_to(now) + self.step + RECONNECT >= position;
        // When the last current tap falls silent, the present runs on until its records are out.
        let run_on = self.max_lag + DEFAULT_IDLE_TIMEOUT + EXPORT_ALLOWANCE;
        // So it does if no such tap has been heard. A shard that is stuck gains nothing by that.
        let has_open_records = cluster.shards().any(|(id, shard)| {
            shard.chain.last().is_some_and(|delta| delta.open_connections > 0)
                && shard.position + self.max_lag >= position
                && !cluster.stopped.contains_key(&id)
        });
        let runs_on =
            has_open_records || watermarks.clone().any(|own| is_current(&own) && now - own.at <= run_on);
        let recent = watermarks.filter(|own| now - own.at <= self.max_lag && (is_current(own) || !runs_on));
        let observation = |capture| HeardTime { capture, at: now };
        let heard = median(recent.map(|watermark| watermark.advanced_to(now))).map(observation);
        heard.or(self.present).or((position > CaptureTime::ZERO).then(|| observation(position)))
    }

    fn note_pass(&mut self, cluster: &ClusterState, position: CaptureTime, now: SteadyTime) {
        let Some(present) = self.present else { return };
        let taps = self.taps.iter().zip(cluster.taps.iter());
        // An old give-up says nothing of where a tap stands that this process has not heard.
        let lowest = cluster.lowest_settled();
        let reach = |(lag, tap): (&TapLag, &Tap)| {
            lag.reach(tap)
                .map(|time| if lag.watermark.is_none() && time < lowest { CaptureTime::ZERO } else { time })
        };
        let slowest = taps.filter_map(reach).min();
        let capture = slowest.unwrap_or(present.advanced_to(now));
        let was_outrun = std::mem::replace(&mut self.is_outrun, capture < position);
        if capture > self.passes.back().map_or(CaptureTime::ZERO, |pass| pass.observation.capture) {
            let observation = HeardTime { capture, at: now };
            let witnessed = self.is_settled(now) && !was_outrun;
            // Heartbeats that waited for this node showed the taps further behind than they were.
            let is_stale = |pass: &mut Pass| {
                !witnessed && !pass.witnessed && pass.observation.advanced_to(now) < capture
            };
            while self.passes.pop_back_if(is_stale).is_some() {}
            self.passes.push_back(Pass { observation, witnessed });
            self.passes.drain(..self.passes.len().saturating_sub(PASSES_KEPT));
        }
    }

    fn report(&mut self, tap: &Tap, id: usize, position: CaptureTime, now: SteadyTime) -> Option<LagReport> {
        let silence = self.silence(id, now);
        let silent = if tap.feed.is_some() && silence > SILENT { silence } else { Micros::ZERO };
        let is_settled = self.is_settled(now) && !self.awaits_all_taps(now);
        let mut report = LagReport {
            tap: id as TapId,
            silent,
            hung_up: false,
            is_unsure: false,
            may_be_cut_off: self.taps[id].holds.may_be_cut_off(tap),
            give_up: CaptureTime::ZERO,
        };
        // Recorded traffic can wait, so it is never given up on.
        if let Some(present) = self.present.filter(|_| tap.feed.is_none_or(|feed| feed.live)) {
            let (lag, present_time) = (&mut self.taps[id], present.advanced_to(now));
            lag.missed_since.get_or_insert(now);
            let behind = lag.behind(present_time, now, self.step);
            let is_far_behind = behind > self.max_lag;
            // The tap may have run all through this node's absence.
            let unwatched = self.absence.end.saturating_since(self.absence.start.max(lag.heard_at));
            let is_away = silence > RECONNECT;
            if lag.is_back(present_time, now, self.step, self.max_lag) {
                lag.recovered_from = tap.given_up;
            }
            lag.is_given_up = tap.given_up > lag.recovered_from.max(tap.recovered_from)
                && tap.is_given_up(lag.watermark(), position);
            let is_overdue = if lag.is_given_up {
                is_away || (is_far_behind && now >= self.awake_since + RECONNECT)
            } else {
                // When a partition heals, a leader may be found before the taps have their links again.
                is_settled && behind > self.max_lag + unwatched
            };
            report.is_unsure = is_far_behind && is_settled && !is_overdue;
            // A dead agent's next one can send a backlog from the disk, and its records are late anyway.
            report.hung_up = lag.hung_up && is_away && !is_overdue && !self.outage.is_catching_up;
            if is_overdue || report.hung_up && lag.closed_by_agent {
                report.give_up = present_time;
            }
        }
        (report.silent > Micros::ZERO || report.give_up > CaptureTime::ZERO).then_some(report)
    }
}

impl Tap {
    /// Whether it was given up on, and neither its watermark nor any shard has passed `given_up_us` since.
    pub(crate) fn is_given_up(&self, watermark: Option<CaptureTime>, highest_position: CaptureTime) -> bool {
        self.given_up > watermark.unwrap_or(CaptureTime::ZERO) && self.given_up >= highest_position
    }

    /// Whether it has newly been given up on. While a tap stays away, `given_up_us` advances by a small step
    /// with every heartbeat, so only a jump counts.
    pub fn was_given_up_since(&self, before: &Tap) -> bool {
        self.given_up > before.given_up + RECONNECT
    }
}
