//! Decides how many shards to pause, so that the others stay whole and on time under lasting overload.
//!
//! It goes by the outcome: the committed position moves, but steadily more slowly than time does. So it need not know
//! whether processors or links are short. A fault looks different, since the position stands and then catches up.
//! `journal/overload.md` has the reasons and the measurements.

mod feeds;
mod pace;
#[cfg(test)]
mod tests;

use crosstap_protocol::messages::Report;
use crosstap_timing::{CaptureTime, Micros, SteadyTime};
pub(crate) use feeds::Feeds;
use pace::{Advance, Pace};

use super::capacity::busy_percent;
use crate::state::ClusterState;

/// Overload is lasting once ground is lost in each of so many parts of this time. The SYN burst that the cluster is
/// built for loads it for 60 s and an idle timeout.
const LASTING: Micros = Micros::from_secs(120);
const LASTING_PARTS: u64 = 6;
/// A buffer is going to overflow if it is this full, and the rest will be gone within this time. To wait longer would
/// leave the remaining shards a backlog that takes them over twice as long to work off as it took to grow.
const THREATENED_PERCENT: u8 = 50;
const THREATENED_WITHIN: Micros = Micros::from_secs(240);
/// A buffer that drops slices is at least this full, also just after an acknowledgement.
const OVERFLOWING_PERCENT: u8 = 90;
/// The remaining shards get this part of what the nodes can carry. The rest is for catching up.
const AIMED_LOAD: f64 = 0.75;
/// They may get up to this part, if that keeps a majority of the connections whole.
const HIGHEST_LOAD: f64 = 0.86;
const MAJORITY: f64 = 0.51;
/// With a lower speed than this, they would be late for an hour.
const CATCHING_UP_SPEED: f64 = 1.03;
/// Nothing is paused while commits have been catching up over this time.
const LATELY: Micros = Micros::from_secs(8);
/// One shard in this many always runs.
const LEAST_ONE_IN: u16 = 16;

/// With no more backlog than this at a commit, records are on time and there is room for a failover.
const PUNCTUAL: Micros = Micros::from_secs(4);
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
/// A return has failed if commits slip by this much soon after it, and are still slipping in both halves of this time.
const FAILED_SLIP: Micros = Micros::from_millis(1500);
const FAILING: Micros = Micros::from_secs(12);
/// A shorter slip may come of one large batch.
const SLIPPED_FOR: Micros = Micros::from_secs(4);

#[derive(Default)]
pub struct Overload {
    /// As of the last review.
    paused: u16,
    position: CaptureTime,
    epochs: u64,
    /// Since the last change of `paused`, and the last time that something other than load held the shards up.
    pace: Pace,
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

impl Overload {
    /// How many shards should be paused.
    pub fn review(
        &mut self,
        cluster: &ClusterState,
        feeds: Option<Feeds>,
        reports: &[&Report],
        now: SteadyTime,
    ) -> u16 {
        if !cluster.has_live_tap() {
            *self = Overload::default();
            return 0;
        }
        self.follow(cluster, now);
        let [trailing, mean] = positions(cluster);
        let position = trailing.max(self.position);
        let has_moved = std::mem::replace(&mut self.position, position) < position;
        let backlog = feeds.map_or(Micros::ZERO, |feeds| feeds.captured.saturating_since(position));
        let waits_for_one = |feeds: &Feeds| feeds.straggles > PUNCTUAL.max(backlog / 2);
        let awaits_sink = reports.iter().any(|report| report.awaits_sink);
        let Some(feeds) = feeds.filter(|feeds| !awaits_sink && !waits_for_one(feeds)) else {
            self.pace = Pace::default();
            return self.paused;
        };
        if has_moved {
            self.pace.add(Advance { at: now, position, mean, backlog });
        }
        let all = cluster.layout.shards;
        if let Some(speed) = self.speed_of_failed_return(now) {
            self.paused_for(speed, all).min(self.paused_before_returns)
        } else if let Some(speed) = self.speed_under_overload(feeds, backlog) {
            self.paused_for(speed, all)
        } else {
            self.paused - self.returning(all, reports, now)
        }
    }

    /// Notes what any leader has changed.
    fn follow(&mut self, cluster: &ClusterState, now: SteadyTime) {
        let epochs = cluster.members.iter().map(|member| member.epoch).sum();
        if std::mem::replace(&mut self.epochs, epochs) != epochs {
            self.failover_until = now + FAILING;
        }
        let before = std::mem::replace(&mut self.paused, cluster.pause.shards);
        if self.paused == before {
            return;
        }
        self.pace = Pace::default();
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
        let best = self.pace.speeds(FAILING, 2, Advance::gain_of_slowest)?.pop()?;
        (is_on_trial && best < 1.0 && self.pace.slip(SLIPPED_FOR) >= FAILED_SLIP).then_some(best)
    }

    fn speed_under_overload(&self, feeds: Feeds, backlog: Micros) -> Option<f64> {
        let speeds = self.pace.speeds(LASTING, LASTING_PARTS, Advance::gain_of_cluster)?;
        // The median, since a failover may have slowed one part further.
        let (usual, best) = (speeds[speeds.len() / 2], speeds[speeds.len() - 1]);
        let loses_steadily = usual < 1.0 && 1.0 - best >= (1.0 - usual) / 2.0 && backlog > LATE;
        let stays_late =
            usual < CATCHING_UP_SPEED && self.pace.backlogs(LASTING)?.all(|duration| duration > LATE);
        let is_needed = if self.paused > 0 {
            loses_steadily || stays_late
        } else {
            // A full buffer drops as much as the nodes cannot take, so the backlog ceases to grow.
            (loses_steadily && is_going_to_overflow(feeds.fullest_percent, backlog, usual))
                || (stays_late && feeds.fullest_percent >= OVERFLOWING_PERCENT)
        };
        // The median tells of an overload for up to a minute after its end.
        let has_ended = self.pace.speeds(LATELY, 1, Advance::gain_of_slowest)?[0] >= CATCHING_UP_SPEED;
        (is_needed && !has_ended).then_some(usual)
    }

    /// How many of `all` shards to pause, if those that run now go at `speed`.
    fn paused_for(&self, speed: f64, all: u16) -> u16 {
        let running = all - self.paused;
        let (carried, majority) = (f64::from(running) * speed, (f64::from(all) * MAJORITY).ceil());
        let least = if majority <= carried * HIGHEST_LOAD { majority } else { 0.0 };
        let fitting = (carried * AIMED_LOAD).round().max(least) as u16;
        all - fitting.min(running - 1).max(all.div_ceil(LEAST_ONE_IN))
    }

    /// How many shards may return. A link's spare room shows only when it is used, so a return is a trial.
    fn returning(&self, all: u16, reports: &[&Report], now: SteadyTime) -> u16 {
        let running = all - self.paused;
        let one_for = if self.returns < CAREFUL_RETURNS { CAREFUL_ONE_FOR } else { BOLD_ONE_FOR };
        let more = (running / one_for).max(1).min(self.paused);
        let typical_percent = crate::median(reports.iter().copied().filter_map(busy_percent)).unwrap_or(0);
        let may_fit = typical_percent * u64::from(running + more) < 100 * u64::from(running);
        let is_punctual =
            self.pace.backlogs(CALM).is_some_and(|mut all| all.all(|duration| duration <= PUNCTUAL));
        let is_calm = is_punctual && self.pace.slip(SLIPPED_FOR) < CALM_SLIP;
        if is_calm && may_fit && now >= self.next_return { more } else { 0 }
    }
}

/// Where the slowest node's shards are, and the mean position. Both leave out the last few shards. Those may be stuck, or
/// too busy for any thread, and would gain nothing by a pause.
fn positions(cluster: &ClusterState) -> [CaptureTime; 2] {
    let running = &cluster.shards[..cluster.unpaused_shards().into()];
    let mut positions = Vec::from_iter(running.iter().map(|shard| shard.position));
    let half_a_node = positions.len() / (2 * cluster.nodes().count().max(1));
    let (_, &mut trailing, ahead) = positions.select_nth_unstable(half_a_node);
    let count = ahead.len() as u64 + 1;
    [trailing, trailing + ahead.iter().map(|&position| (position - trailing) / count).sum::<Micros>()]
}

/// Whether a buffer that `backlog` fills so far is going to overflow, if the shards go on at `speed`.
fn is_going_to_overflow(full_percent: u8, backlog: Micros, speed: f64) -> bool {
    let later_us = backlog.as_micros() as f64 + (1.0 - speed) * THREATENED_WITHIN.as_micros() as f64;
    full_percent >= THREATENED_PERCENT
        && f64::from(full_percent) * later_us >= 100.0 * backlog.as_micros() as f64
}
