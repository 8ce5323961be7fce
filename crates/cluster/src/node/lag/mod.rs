//! How far behind each tap is, as one node hears it.
//!
//! A packet cannot be captured again, so the cluster waits for a live tap until it is `max-lag` behind or its
//! agent is gone. From then on it waits for none of the tap's time until the tap is back. A node only reports
//! what it hears; the leader decides (`controller/tap_monitor.rs`).

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use crosstap_packet::TapId;

use crate::median;
use crate::state::{ClusterState, Tap};
use crosstap_protocol::messages::{Heartbeat, LagReport};
use crosstap_timing::{PROMPT_CLOSE_US, RECONNECT_US, SILENT_US, SteadyTime};

/// A review adds at most one pass, so these cover over an hour.
const PASSES_KEPT: usize = 1 << 14;

pub(super) struct LagTracker {
    pub max_lag_us: u64,
    taps: Vec<TapLag>,
    /// Since when the process has run without a pause.
    awake_since: SteadyTime,
    /// When this node last lacked a leader or an epoch. Until then a tap's silence may have been this node's
    /// own fault.
    out_of_touch_at: SteadyTime,
    /// The present in capture time. It runs on by itself while no tap is heard.
    present: Option<Observation>,
    /// The progress of the slowest live tap, in ascending order.
    passes: VecDeque<Pass>,
    /// Whether a shard had gone further than this node had heard at the last review. Other nodes then hear a tap
    /// that this one does not.
    is_outrun: bool,
}

/// A capture time, and when this node learnt of it.
#[derive(Clone, Copy)]
struct Observation {
    capture_us: u64,
    at: SteadyTime,
}

impl Observation {
    /// Where capture time is now if it has run on like the wall clock.
    fn advanced_to(self, now: SteadyTime) -> u64 {
        self.capture_us + (now - self.at)
    }
}

/// Every live tap had passed a capture time, or had been given up on.
struct Pass {
    observation: Observation,
    /// Whether the node was listening before this pass, and had no sign that others heard more. If not, earlier
    /// capture time may have been passed sooner than this.
    witnessed: bool,
    /// Whether some tap was still capturing, so that the observation shows how far behind the taps run.
    is_running: bool,
}

#[derive(Default)]
pub(super) struct TapLag {
    declared_version: u64,
    pub last: Option<Heartbeat>,
    heard_at: SteadyTime,
    /// A live feed's watermark, and when it last moved.
    watermark: Option<Observation>,
    /// When a tap that has shown no watermark was first missed. It is not in capture time, because the present
    /// leaps when a node that started from an old position first hears another tap.
    missed_since: Option<SteadyTime>,
    /// The tap's `given_up_us` when it was last found to be back. That give-up no longer counts, even if the
    /// watermark has yet to pass it.
    recovered_from_us: u64,
    /// Whether the link closed just after a heartbeat, as happens when the agent's process dies. A cut link
    /// or a stalled agent is silent for a while first.
    hung_up: bool,
}

impl TapLag {
    pub fn watermark_us(&self) -> Option<u64> {
        self.last.as_ref().map(|beat| beat.watermark_us).filter(|&watermark_us| watermark_us > 0)
    }

    fn has_ended(&self) -> bool {
        self.last.as_ref().is_some_and(|beat| beat.end.is_some_and(|end| end.until_us == beat.watermark_us))
    }

    fn is_back(&self, present_us: u64, now: SteadyTime, max_lag_us: u64) -> bool {
        now - self.heard_at <= SILENT_US
            && self.watermark_us().is_some()
            && self.behind_us(present_us, now) <= max_lag_us
    }

    fn behind_us(&self, present_us: u64, now: SteadyTime) -> u64 {
        match self.watermark {
            // It has no more to capture, and only has to stay until the cluster has what it holds.
            _ if self.has_ended() => now - self.heard_at,
            Some(own) => present_us.max(own.advanced_to(now)) - own.capture_us,
            None => self.missed_since.map_or(0, |missed_since| now - missed_since),
        }
    }
}

impl LagTracker {
    pub fn new(max_lag_us: u64) -> LagTracker {
        let (taps, passes) = Default::default();
        LagTracker {
            max_lag_us,
            taps,
            awake_since: SteadyTime::ZERO,
            out_of_touch_at: SteadyTime::ZERO,
            present: None,
            passes,
            is_outrun: false,
        }
    }

    /// Restarts every tap's timers after a start or a pause, since silence during that time is not the taps'
    /// fault.
    pub fn wake(&mut self, now: SteadyTime) {
        (self.awake_since, self.out_of_touch_at, self.present) = (now, now, None);
        self.taps.iter_mut().for_each(|lag| lag.missed_since = None);
    }

    /// Makes room for new taps, and forgets the past of those that were declared anew.
    pub fn sync(&mut self, cluster: &ClusterState, now: SteadyTime) {
        self.taps.resize_with(cluster.taps.len(), TapLag::default);
        for (lag, tap) in self.taps.iter_mut().zip(cluster.taps.iter()) {
            if lag.declared_version != tap.declared_version {
                *lag = TapLag { declared_version: tap.declared_version, heard_at: now, ..TapLag::default() };
            }
        }
    }

    pub fn handle_heartbeat(&mut self, cluster: &ClusterState, now: SteadyTime, tap: TapId, beat: Heartbeat) {
        let is_live = cluster.taps[usize::from(tap)].feed.is_some_and(|feed| feed.live);
        let lag = &mut self.taps[usize::from(tap)];
        let capture_us = beat.watermark_us;
        if capture_us > 0 && lag.watermark.is_none_or(|known| known.capture_us != capture_us) {
            lag.watermark = is_live.then_some(Observation { capture_us, at: now });
        }
        (lag.last, lag.heard_at, lag.hung_up) = (Some(beat), now, false);
    }

    pub fn handle_closed(&mut self, now: SteadyTime, tap: TapId) {
        let lag = &mut self.taps[usize::from(tap)];
        // A heartbeat that is read just after a pause may have waited in the socket for any length of time.
        lag.hung_up |= now - lag.heard_at < PROMPT_CLOSE_US && lag.heard_at >= self.awake_since + SILENT_US;
    }

    pub fn of(&self, tap: usize) -> &TapLag {
        &self.taps[tap]
    }

    pub fn silence_us(&self, tap: usize, now: SteadyTime) -> u64 {
        now - self.taps[tap].heard_at.max(self.awake_since)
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
    pub fn typical_watermark_us(&self, cluster: &ClusterState) -> Option<u64> {
        let running = self.taps.iter().zip(cluster.taps.iter()).filter(|(_, tap)| tap.until_us.is_none());
        median(running.filter_map(|(lag, _)| lag.watermark_us()))
    }

    /// How much of a record's deadline had gone by at `at`. It runs from when the slowest live tap's
    /// watermark passed `last_seen_us`, or that tap was given up on. Recorded traffic has none.
    pub fn delay_us(&self, last_seen_us: u64, at: SteadyTime) -> u64 {
        let index = self.pass_after(last_seen_us);
        self.passes.get(index).map_or(0, |Pass { observation, witnessed, .. }| {
            let earlier_us = if *witnessed && index > 0 { 0 } else { observation.capture_us - last_seen_us };
            (at + earlier_us).saturating_since(observation.at)
        })
    }

    /// Whether [`delay_us`](Self::delay_us) can be trusted. It cannot in a node that has only just begun to
    /// listen, or that first heard the taps after their end.
    pub fn knows_delay(&self, last_seen_us: u64, now: SteadyTime) -> bool {
        let pass = self.passes.get(self.pass_after(last_seen_us));
        pass.map_or(self.has_heard(now), |pass| pass.witnessed || pass.is_running)
    }

    fn pass_after(&self, capture_us: u64) -> usize {
        self.passes.partition_point(|pass| pass.observation.capture_us <= capture_us)
    }

    /// The taps that were given up on, and that this node hears within `max-lag` again.
    pub fn returned(&self, cluster: &ClusterState, now: SteadyTime) -> Vec<TapId> {
        let present_us = self.present.map_or(0, |present| present.advanced_to(now));
        let is_back = |&(_, (lag, tap)): &(TapId, (&TapLag, &Tap))| {
            tap.given_up_us > 0 && !tap.retired && lag.is_back(present_us, now, self.max_lag_us)
        };
        (0..).zip(self.taps.iter().zip(cluster.taps.iter())).filter(is_back).map(|(id, _)| id).collect()
    }

    /// Names the taps that are silent or too far behind. `in_touch` says that this node has a leader and an epoch.
    pub fn review(&mut self, cluster: &ClusterState, now: SteadyTime, in_touch: bool) -> Vec<LagReport> {
        if !in_touch {
            self.out_of_touch_at = now;
        }
        let (lowest_us, highest_us) = (cluster.lowest_position_us(), cluster.highest_position_us());
        let open: Vec<_> = (0..self.taps.len()).filter(|&id| !cluster.taps[id].is_over(lowest_us)).collect();
        self.present = self.find_present(cluster, &open, highest_us, now);
        self.note_pass(cluster, highest_us, now);
        open.into_iter().filter_map(|id| self.report(&cluster.taps[id], id, highest_us, now)).collect()
    }

    /// `None` while no open tap is known to be live, since one that was never heard may turn out to be a file.
    fn find_present(
        &self,
        cluster: &ClusterState,
        open: &[usize],
        position_us: u64,
        now: SteadyTime,
    ) -> Option<Observation> {
        let was_live = |tap: &Tap| tap.feed.map_or(tap.given_up_us > 0, |feed| feed.live);
        if !open.iter().any(|&id| was_live(&cluster.taps[id])) {
            return None;
        }
        let watermarks = open.iter().filter_map(|&id| self.taps[id].watermark);
        let recent = watermarks.filter(|watermark| now - watermark.at <= self.max_lag_us);
        let observation = |capture_us| Observation { capture_us, at: now };
        let heard = median(recent.map(|watermark| watermark.advanced_to(now))).map(observation);
        heard.or(self.present).or((position_us > 0).then(|| observation(position_us)))
    }

    fn note_pass(&mut self, cluster: &ClusterState, position_us: u64, now: SteadyTime) {
        let Some(present) = self.present else { return };
        let awaited = self.taps.iter().zip(cluster.taps.iter()).filter(|(lag, tap)| {
            tap.until_us.is_none() && !lag.has_ended() && tap.feed.is_none_or(|feed| feed.live)
        });
        let reach_us = |(lag, tap): (&TapLag, &Tap)| {
            lag.watermark.map_or(0, |watermark| watermark.capture_us).max(tap.given_up_us).max(tap.from_us)
        };
        let slowest_us = awaited.map(reach_us).min();
        let capture_us = slowest_us.unwrap_or(present.advanced_to(now));
        let was_outrun = std::mem::replace(&mut self.is_outrun, capture_us < position_us);
        if capture_us > self.passes.back().map_or(0, |pass| pass.observation.capture_us) {
            let observation = Observation { capture_us, at: now };
            let (witnessed, is_running) = (self.is_settled(now) && !was_outrun, slowest_us.is_some());
            // Heartbeats that waited for this node showed the taps further behind than they were.
            let is_stale = |pass: &mut Pass| {
                is_running && !witnessed && !pass.witnessed && pass.observation.advanced_to(now) < capture_us
            };
            while self.passes.pop_back_if(is_stale).is_some() {}
            self.passes.push_back(Pass { observation, witnessed, is_running });
            self.passes.drain(..self.passes.len().saturating_sub(PASSES_KEPT));
        }
    }

    fn report(&mut self, tap: &Tap, id: usize, position_us: u64, now: SteadyTime) -> Option<LagReport> {
        let silence_us = self.silence_us(id, now);
        let silent_us = if tap.feed.is_some() && silence_us > SILENT_US { silence_us } else { 0 };
        let is_settled = self.is_settled(now);
        let mut report = LagReport { tap: id as TapId, silent_us, hung_up: false, give_up_us: 0 };
        // Recorded traffic can wait, so it is never given up on.
        if let Some(present) = self.present.filter(|_| tap.feed.is_none_or(|feed| feed.live)) {
            let (lag, present_us) = (&mut self.taps[id], present.advanced_to(now));
            lag.missed_since.get_or_insert(now);
            let is_far_behind = lag.behind_us(present_us, now) > self.max_lag_us;
            let is_away = silence_us > RECONNECT_US;
            if lag.is_back(present_us, now, self.max_lag_us) {
                lag.recovered_from_us = tap.given_up_us;
            }
            let is_given_up = tap.given_up_us > lag.recovered_from_us.max(tap.recovered_from_us)
                && tap.is_given_up(lag.watermark_us(), position_us);
            let is_overdue = if is_given_up {
                is_away || (is_far_behind && now >= self.awake_since + RECONNECT_US)
            } else {
                // When a partition heals, a leader may be found before the taps have their links again.
                is_far_behind && is_settled
            };
            report.hung_up = lag.hung_up && is_away && !is_overdue;
            if is_overdue || report.hung_up {
                report.give_up_us = present_us;
            }
        }
        (report.silent_us > 0 || report.give_up_us > 0).then_some(report)
    }
}

impl Tap {
    /// Whether it was given up on, and neither its watermark nor any shard has passed `given_up_us` since.
    pub(super) fn is_given_up(&self, watermark_us: Option<u64>, highest_position_us: u64) -> bool {
        self.given_up_us > watermark_us.unwrap_or(0) && self.given_up_us >= highest_position_us
    }

    /// Whether it has newly been given up on. While a tap stays away, `given_up_us` advances by a small step
    /// with every heartbeat, so only a jump counts.
    pub fn was_given_up_since(&self, before: &Tap) -> bool {
        self.given_up_us > before.given_up_us + RECONNECT_US
    }
}
