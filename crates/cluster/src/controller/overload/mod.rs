//! Decides when to defer the high shards and how many to pause, so that the others stay whole and on time under lasting overload.
//!
//! It goes by the outcome: the committed position moves, but steadily more slowly than time does. So it need not know
//! whether processors or links are short. A fault looks different, since the position stands and then catches up.
//! `journal/overload.md` and `journal/low-shards-first.md` have the reasons and the measurements.

mod feeds;
mod pace;
mod positions;
#[cfg(test)]
mod tests;

use crosstap_protocol::messages::Report;
use crosstap_timing::{CaptureTime, Micros, SteadyTime};
pub(crate) use feeds::Feeds;
use pace::{Advance, CommitPace};
use positions::Positions;

use super::capacity::busy_percent;
use crate::state::{ClusterState, Command, Pause};

/// Overload is lasting once ground is lost in each of so many parts of this time. The SYN burst that the cluster is
/// built for loads it for 60 s and an idle timeout.
const LASTING: Micros = Micros::from_secs(120);
const LASTING_PARTS: u64 = 6;
/// A buffer is going to overflow if it will be full within this time. Under 1.5 times the load, each second that a pause
/// waits makes records late for two to four more.
const THREATENED_WITHIN: Micros = Micros::from_secs(300);
/// A buffer that drops slices is at least this full, also just after an acknowledgement.
const OVERFLOWING_PERCENT: u8 = 90;
/// Commits that are slower than this make no room in a full buffer.
const GAINING_SPEED: f64 = 1.03;
/// A pause that seems needed waits this long, to see whether the overload has just ended.
const CONFIRMED_AFTER: Micros = Micros::from_secs(6);

/// Deferring loses no packet, so it is enough that late commits lose ground in each of so many parts of this time.
const SLIPPING: Micros = Micros::from_secs(30);
const SLIPPING_PARTS: u64 = 3;
/// With more backlog than this all records are late, so deferring some makes none late that would have been on time.
const ALL_LATE: Micros = Micros::from_secs(12);
/// A SYN burst raises the open connections for each established one at least so many times. At full load it doubles them.
const BURST_RISE: f64 = 1.5;

/// A pause leaves so many shards running that they catch up in this time. They may turn out slower, since not all of a
/// node's work is for its running shards, and since the load may grow.
const AIMED_CATCH_UP: Micros = Micros::from_secs(120);
/// They may take this long if no more than a bare majority runs. A shard that is paused has no whole records for about
/// as long after its return.
const LONGEST_CATCH_UP: Micros = Micros::from_secs(300);
/// A pause makes room for at least this backlog, so that the shards have some to spare once they are punctual.
const LEAST_BACKLOG: Micros = Micros::from_secs(20);
/// A longer backlog gets more time in proportion. A pause refuses its shards' part of it, which may be hours of traffic.
const MOST_BACKLOG: Micros = Micros::from_secs(60);
/// One shard in this many always runs.
const LEAST_ONE_IN: u16 = 16;

/// With no more backlog than this at a commit, records are on time and there is room for a failover.
pub const PUNCTUAL: Micros = Micros::from_secs(4);
/// With more than this they are late, or nearly so.
const LATE: Micros = Micros::from_secs(8);
/// Shards return once commits have been punctual for this long, and have slipped by less than that.
const CALM: Micros = Micros::from_secs(30);
const CALM_SLIP: Micros = Micros::from_millis(500);
/// A return adds one shard for so many that run. Three careful returns use up the room for catching up. If they hold,
/// the load has fallen, and further ones are bold.
const CAREFUL_ONE_FOR: u16 = 8;
const CAREFUL_RETURNS: u32 = 3;
const BOLD_ONE_FOR: u16 = 4;
/// A return has failed if commits slip by this much soon after it, and have lost ground over this time. A few seconds
/// more would make the records of the other shards late.
const FAILED_SLIP: Micros = Micros::from_millis(1500);
const FAILING: Micros = Micros::from_secs(8);
/// Commits may slip for this long after a node has come or gone.
const FAILOVER: Micros = Micros::from_secs(12);
/// A shorter slip may come of one large batch.
const SLIPPED_FOR: Micros = Micros::from_secs(4);

#[derive(Default)]
pub struct Overload {
    /// As of the last review.
    paused: u16,
    running: u16,
    majority: u16,
    position: CaptureTime,
    epochs: u64,
    /// Since the last change of `paused`, and the last time that something other than load held the shards up.
    pace: CommitPace,
    need: Option<Need>,
    /// How many were paused before the returns that have followed one another since.
    paused_before_returns: u16,
    returns: u32,
    /// The last return is on trial until then.
    trial_until: SteadyTime,
    /// No return is tried before this, because the last one failed.
    next_return: SteadyTime,
    /// Until then, commits may slip because a node has come or gone.
    failover_until: SteadyTime,
}

/// A pause that seems needed, and waits to be confirmed.
#[derive(Clone, Copy)]
struct Need {
    since: SteadyTime,
    /// Of the commits until then.
    speed: f64,
}

impl Overload {
    /// What should change, if anything.
    pub fn review(
        &mut self,
        cluster: &ClusterState,
        feeds: Option<Feeds>,
        reports: &[&Report],
        now: SteadyTime,
    ) -> Option<Command> {
        let (shards, defers) = self.decide(cluster, feeds, reports, now);
        let Pause { changed_version, .. } = cluster.pause;
        ((shards, defers) != (cluster.pause.shards, cluster.pause.defers)).then_some(Command::Pause {
            changed_version,
            shards,
            defers,
        })
    }

    /// How many shards should be paused, and whether any should be deferred.
    fn decide(
        &mut self,
        cluster: &ClusterState,
        feeds: Option<Feeds>,
        reports: &[&Report],
        now: SteadyTime,
    ) -> (u16, bool) {
        if !cluster.has_live_tap() {
            *self = Overload::default();
            return (0, false);
        }
        self.follow(cluster, now);
        let Positions { trailing, mean, of_prompt } = Positions::of(cluster);
        let position = trailing.max(self.position);
        let has_moved = std::mem::replace(&mut self.position, position) < position;
        let backlog = feeds.map_or(Micros::ZERO, |feeds| feeds.captured.saturating_since(position));
        let waits_for_one = |feeds: &Feeds| feeds.straggles > PUNCTUAL.max(backlog / 2);
        let awaits_sink = reports.iter().any(|report| report.awaits_sink);
        let Some(feeds) = feeds.filter(|feeds| !awaits_sink && !waits_for_one(feeds)) else {
            (self.pace, self.need) = Default::default();
            return (self.paused, false);
        };
        if has_moved {
            self.pace.add(Advance {
                at: now,
                position,
                mean,
                backlog,
                open_per_established: open_per_established(reports),
            });
        }
        let prompt_backlog = backlog.min(feeds.captured.saturating_since(of_prompt));
        let paused = if let Some(speed) = self.speed_of_failed_return(now) {
            self.paused_for(speed, backlog, prompt_backlog).min(self.paused_before_returns)
        } else if let Some(speed) = self.speed_under_confirmed_overload(feeds, backlog, now) {
            self.paused_for(speed, backlog, prompt_backlog)
        } else {
            self.paused - self.returning(reports, now)
        };
        let defers = if cluster.pause.defers { !self.is_punctual() } else { self.is_slipping(backlog) };
        (paused, defers || paused.max(self.paused) > 0)
    }

    /// Whether all records are late, and get steadily later for another cause than a SYN burst.
    fn is_slipping(&self, backlog: Micros) -> bool {
        let speeds = || self.pace.speeds(SLIPPING, SLIPPING_PARTS, Advance::gain_of_cluster);
        backlog > ALL_LATE
            && self.pace.backlogs(SLIPPING).is_some_and(|mut all| all.all(|duration| duration > LATE))
            && speeds().is_some_and(|all| all.iter().all(|&speed| speed < 1.0))
            && self.pace.rise_in_open_per_established(SLIPPING) < Some(BURST_RISE)
    }

    fn is_punctual(&self) -> bool {
        self.pace.backlogs(CALM).is_some_and(|mut all| all.all(|duration| duration <= PUNCTUAL))
    }

    /// Notes what any leader has changed.
    fn follow(&mut self, cluster: &ClusterState, now: SteadyTime) {
        let epochs = cluster.members.iter().map(|member| member.epoch).sum();
        if std::mem::replace(&mut self.epochs, epochs) != epochs {
            self.failover_until = now + FAILOVER;
        }
        let before = std::mem::replace(&mut self.paused, cluster.pause.shards);
        (self.running, self.majority) = (cluster.layout.shards - self.paused, cluster.majority_of_shards());
        if self.paused == before {
            return;
        }
        (self.pace, self.need) = Default::default();
        if self.paused < before {
            (self.returns, self.trial_until) = (self.returns + 1, now + LASTING);
            return;
        }
        if now < std::mem::take(&mut self.trial_until) {
            self.next_return = now + LASTING;
        }
        (self.returns, self.paused_before_returns) = (0, self.paused);
    }

    /// The shards that have just returned have no whole records yet. So it costs little to pause them again, and that
    /// is done before the others are late.
    fn speed_of_failed_return(&self, now: SteadyTime) -> Option<f64> {
        let is_on_trial = (self.failover_until..self.trial_until).contains(&now);
        let speed = self.pace.speeds(FAILING, 1, Advance::gain_of_slowest)?.pop()?;
        (is_on_trial && speed < 1.0 && self.pace.slip(SLIPPED_FOR) >= FAILED_SLIP).then_some(speed)
    }

    /// The first commit after a stall can complete the picture of an overload, although it comes of that overload's end.
    /// And the usual speed stays low for a minute afterwards. So the commits that follow have to be too slow as well.
    fn speed_under_confirmed_overload(
        &mut self,
        feeds: Feeds,
        backlog: Micros,
        now: SteadyTime,
    ) -> Option<f64> {
        self.need = self
            .need
            .or_else(|| Some(Need { since: now, speed: self.speed_under_overload(feeds, backlog)? }));
        let Need { since, speed } = self.need.take_if(|need| now >= need.since + CONFIRMED_AFTER)?;
        let has_ended =
            self.pace.speed_since(since).is_some_and(|lately| lately >= self.least_speed(backlog));
        (!has_ended).then_some(speed)
    }

    /// Slower commits do not count as catching up. Only a buffer's overflow justifies a first pause, but lateness does
    /// a further one.
    fn least_speed(&self, backlog: Micros) -> f64 {
        if self.paused == 0 {
            return GAINING_SPEED;
        }
        let within = if self.running > self.majority { AIMED_CATCH_UP } else { LONGEST_CATCH_UP };
        speed_to_clear(backlog.saturating_sub(LATE), within)
    }

    fn speed_under_overload(&self, feeds: Feeds, backlog: Micros) -> Option<f64> {
        let speeds = self.pace.speeds(LASTING, LASTING_PARTS, Advance::gain_of_cluster)?;
        // A failover may have slowed one part, and one commit more or less changes any part's speed by a tenth.
        let [_worst, ref middle @ .., best] = speeds[..] else { return None };
        let usual = middle.iter().sum::<f64>() / middle.len() as f64;
        let loses_steadily = usual < 1.0 && 1.0 - best >= (1.0 - usual) / 2.0 && backlog > LATE;
        let stays_late =
            usual < self.least_speed(backlog) && self.pace.backlogs(LASTING)?.all(|duration| duration > LATE);
        let is_needed = if self.paused > 0 {
            loses_steadily || stays_late
        } else {
            // A full buffer drops as much as the nodes cannot take, so the backlog ceases to grow.
            (loses_steadily && is_going_to_overflow(feeds.fullest_percent, backlog, usual))
                || (stays_late && feeds.fullest_percent >= OVERFLOWING_PERCENT)
        };
        is_needed.then_some(usual)
    }

    /// How many shards to pause, if those that run now go at `speed`. A bare majority has only `prompt_backlog`.
    fn paused_for(&self, speed: f64, backlog: Micros, prompt_backlog: Micros) -> u16 {
        let (all, majority) = (self.paused + self.running, f64::from(self.majority));
        let carried = f64::from(self.running) * speed;
        let catching_up =
            |backlog: Micros, within| carried / speed_to_clear(backlog.max(LEAST_BACKLOG), within);
        let least = if majority <= catching_up(prompt_backlog, LONGEST_CATCH_UP) { majority } else { 0.0 };
        let fitting = catching_up(backlog, AIMED_CATCH_UP).round().max(least) as u16;
        all - fitting.min(self.running - 1).max(all.div_ceil(LEAST_ONE_IN))
    }

    /// How many shards may return. A link's spare room shows only when it is used, so a return is a trial.
    fn returning(&self, reports: &[&Report], now: SteadyTime) -> u16 {
        let running = self.running;
        let one_for = if self.returns < CAREFUL_RETURNS { CAREFUL_ONE_FOR } else { BOLD_ONE_FOR };
        let more = (running / one_for).max(1).min(self.paused);
        let typical_percent = crate::median(reports.iter().copied().filter_map(busy_percent)).unwrap_or(0);
        let may_fit = typical_percent * u64::from(running + more) < 100 * u64::from(running);
        let is_calm = self.is_punctual() && self.pace.slip(SLIPPED_FOR) < CALM_SLIP;
        if is_calm && may_fit && now >= self.next_return { more } else { 0 }
    }
}

fn open_per_established(reports: &[&Report]) -> f64 {
    let total = |count: fn(&Report) -> u64| reports.iter().copied().map(count).sum::<u64>().max(1) as f64;
    total(|report| report.load.half_open + report.load.established) / total(|report| report.load.established)
}

/// The speed at which `backlog` is gone `within` that time.
fn speed_to_clear(backlog: Micros, within: Micros) -> f64 {
    1.0 + backlog.min(MOST_BACKLOG).share_of(within)
}

/// Whether a buffer that `backlog` fills so far is going to overflow, if the shards go on at `speed`.
fn is_going_to_overflow(full_percent: u8, backlog: Micros, speed: f64) -> bool {
    let later_us = backlog.as_micros() as f64 + (1.0 - speed) * THREATENED_WITHIN.as_micros() as f64;
    f64::from(full_percent) * later_us >= 100.0 * backlog.as_micros() as f64
}
