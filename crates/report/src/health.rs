//! Turns samples of the feeds' running totals into what happened within a range of time.
//!
//! Since version 4 only the gaps are such a total, and refusals and drops are stored by minute.

use std::collections::BTreeMap;

use crosstap_export::TapHealth;
use crosstap_export::layout::{minute_of, minute_start};
use crosstap_export::summary::{HealthSample, NO_NAME, Summary};
use crosstap_timing::{CaptureTime, MILLISECOND, Micros, SECOND};

use crate::drops::DropSums;
use crate::measures::{Cells, count};
use crate::text::Value;

/// The place of the gaps' total among a feed's.
const GAP: usize = 0;

/// Each feed's lag, gaps and drops within a range. Minutes must be added in order, since it keeps no sample.
#[derive(Default)]
pub struct FeedHealth {
    taps: BTreeMap<String, FeedTotals>,
    drops: DropSums,
    /// The time of the earliest sample of any tap.
    first: Option<CaptureTime>,
    /// The time of the latest sample within the range.
    last: Option<CaptureTime>,
    /// The range's start, until its first minute is added.
    start: Option<CaptureTime>,
    have_ceased: bool,
}

#[derive(Clone, Copy, Default)]
struct FeedTotals {
    is_sampled: bool,
    /// A sample in the range has its agent's running totals.
    has_agents_totals: bool,
    max_lag: Option<Micros>,
    /// The running totals of gaps, refusals and drops.
    totals: [Total; 3],
    /// When its latest sample was taken, openings apart.
    taken: CaptureTime,
    /// The end of the latest second in which it had a gap.
    missing_until: CaptureTime,
    /// Whether the tap was missing for all the time between its latest two samples.
    is_away: bool,
}

#[derive(Clone, Copy, Default)]
struct Total {
    latest: Option<u64>,
    gained: Option<u64>,
    /// The latest was sampled so long before the range that a rise from it may lie outside.
    is_stale: bool,
    /// It is not known how much of the total belongs to the range.
    is_unknown: bool,
    /// The agent's latest word was that it does not know.
    is_untold: bool,
}

impl FeedHealth {
    /// Starts from the totals of the latest minute before the range, which starts at `start`.
    pub fn after(before: Option<&(u64, Summary)>, start: CaptureTime) -> FeedHealth {
        let mut feeds = FeedHealth::default();
        before.inspect(|(minute, before)| feeds.add(*minute, before));
        let is_stale = feeds.end_short_of(start);
        (feeds.last, feeds.start, feeds.drops) = (None, Some(start), DropSums::default());
        for feed in feeds.taps.values_mut() {
            let totals =
                feed.totals.map(|Total { latest, .. }| Total { latest, is_stale, ..Total::default() });
            *feed =
                FeedTotals { totals, is_sampled: false, has_agents_totals: false, max_lag: None, ..*feed };
        }
        feeds
    }

    pub fn add(&mut self, minute: u64, summary: &Summary) {
        self.drops.add(summary);
        let start = self.start.take();
        let carried: Vec<_> = (self.taps.iter())
            .filter_map(|(name, feed)| Some((name.clone(), feed.gap_before(start?, name, minute, summary))))
            .collect();
        let name = |tap| summary.names.get(tap).unwrap_or_default().to_owned();
        let rows = summary.tables.health.rows();
        let times = || rows.iter().flat_map(|(_, samples)| samples).map(|sample| sample.time);
        self.first = self.first.or_else(|| times().min());
        self.last = self.last.max(times().max());
        // A retired tap has no samples, and is not new when it returns.
        for ((tap, _), _) in summary.tables.absences.rows().iter().filter(|(_, absence)| absence.retired) {
            self.taps.entry(name(*tap)).or_default();
        }
        for ((tap, _), samples) in rows {
            let mut samples = samples.clone();
            samples.sort_unstable();
            // A tap that was not sampled when others were is new, so its totals began at zero.
            let is_new = samples.first().map(|sample| sample.time) > self.first;
            let totals = [Total { latest: is_new.then_some(0), ..Total::default() }; 3];
            let feed = self.taps.entry(name(*tap)).or_insert(FeedTotals { totals, ..FeedTotals::default() });
            samples.iter().for_each(|sample| feed.add(sample));
        }
        for (tap, carried_gap) in carried {
            self.taps.entry(tap).or_default().totals[GAP].correct(carried_gap, u64::saturating_sub);
        }
        for ((tap, _), absence) in summary.tables.absences.rows() {
            let Some(feed) = self.taps.get_mut(&name(*tap)) else { continue };
            if absence.retired {
                // No further sample will come.
                feed.missing_until = CaptureTime::ZERO;
            } else if let Some(last) = absence.missing_seconds.checked_ilog2() {
                feed.missing_until = minute_start(minute) + u64::from(last + 1) * SECOND;
            }
        }
    }

    pub fn has_unsampled_gap(&self) -> bool {
        self.taps.values().any(FeedTotals::has_unsampled_gap)
    }

    /// Whether the samples cease too soon to give the totals at that time, as they do while the sink is away.
    pub fn end_short_of(&self, time: CaptureTime) -> bool {
        self.last.is_some_and(|last| last.saturating_add(TapHealth::REACH) < time)
    }

    /// Whether the run that took the samples was over before the next minute. `minutes` are the last in the
    /// range that has summaries, and the first after it.
    pub fn end_with_their_run(&self, minutes: [u64; 2]) -> bool {
        let sampled = self.last.map_or(0, minute_of);
        minutes[0] <= sampled && minutes[1] > sampled + 1
    }

    /// Ends the range at `end`, with what the first minute after it shows, if the run has one.
    pub fn close(&mut self, end: CaptureTime, later: Option<&(u64, Summary)>) {
        if self.end_short_of(end) {
            return later.into_iter().for_each(|(_, later)| self.confirm(later));
        }
        for (name, feed) in &mut self.taps {
            let sampled = later.and_then(|(minute, later)| feed.gap_before(end, name, *minute, later));
            // Until the next sample, only a gap that has simply gone on is known.
            let goes_on = feed.is_away && feed.missing_until == end;
            let carried = sampled.unwrap_or(if goes_on { end - feed.taken } else { Micros::ZERO });
            feed.totals[GAP].correct(Some(carried), u64::saturating_add);
        }
    }

    /// Nothing follows the range, whose last minute with a summary is this one. If the samples ceased before that, so did
    /// the knowledge of gaps and drops.
    pub fn end_with(&mut self, minute: u64) {
        self.have_ceased = self.end_short_of(minute_start(minute));
    }

    /// Keeps only the totals that `later` shows unchanged.
    fn confirm(&mut self, later: &Summary) {
        let rows = later.tables.health.rows();
        for (name, feed) in &mut self.taps {
            let own = rows.iter().filter(|((tap, _), _)| later.names.get(*tap) == Some(name));
            let next = own.flat_map(|(_, samples)| samples).min().map_or([None; 3], totals_of);
            for (total, next) in feed.totals.iter_mut().zip(next) {
                total.is_unknown |= next != total.latest;
            }
        }
    }

    /// The taps that have a sample or drops in the range, some of them twice.
    pub fn sampled(&self) -> impl Iterator<Item = &str> {
        let sampled = self.taps.iter().filter(|(_, feed)| feed.is_sampled);
        sampled.map(|(name, _)| name.as_str()).chain(self.drops.taps())
    }

    pub fn cells(&self, tap: &str) -> Cells {
        let feed = self.taps.get(tap).copied().unwrap_or_default();
        let [gap_us, refused, dropped] =
            feed.totals.map(|total| total.gained.filter(|_| !(total.is_unknown || total.is_untold)));
        let [refused, dropped] = match (self.drops.of(tap), feed.has_agents_totals) {
            (Some(stored), true) => {
                [0, 1].map(|at| Some(stored[at]?.saturating_add([refused, dropped][at]?)))
            }
            (Some(stored), false) => stored,
            (None, _) => [refused, dropped],
        };
        let [gap_us, refused, dropped] =
            [gap_us, refused, dropped].map(|sum| sum.filter(|_| !self.have_ceased));
        let show =
            |value: Option<u64>, unit: u64| value.map_or(Value::Null, |value| count(value.div_ceil(unit)));
        vec![
            ("max_lag_ms", show(feed.max_lag.map(Micros::as_micros), 1000)),
            ("feed_gap_ms", show(gap_us, 1000)),
            ("refused", show(refused, 1)),
            ("dropped", show(dropped, 1)),
        ]
    }
}

impl FeedTotals {
    /// The running total of its gaps, as last sampled.
    fn latest_gap(&self) -> Option<Micros> {
        self.totals[GAP].latest.map(Micros::from_micros)
    }

    fn has_unsampled_gap(&self) -> bool {
        self.missing_until > self.taken
    }

    /// How much gap the tap's next sample adds from before `edge`: what the seconds that it misses from there on
    /// cannot hold. `later` is the summary of `minute`, the first from there on.
    fn gap_before(&self, edge: CaptureTime, name: &str, minute: u64, later: &Summary) -> Option<Micros> {
        if !self.has_unsampled_gap() {
            return Some(Micros::ZERO);
        }
        let key = (later.names.find(name)?, NO_NAME);
        let next = later.tables.health.get(key)?.iter().filter(|sample| !sample.is_opening()).min()?;
        let seconds = next.time.saturating_since(minute_start(minute)).div_ceil(SECOND).min(60);
        let missing = later.tables.absences.get(key).map_or(0, |absence| absence.missing_seconds);
        let after = u64::from((missing & ((1 << seconds) - 1)).count_ones()) * SECOND;
        let rise = next.gap.saturating_sub(self.latest_gap()?);
        Some(rise.saturating_sub(after).min(edge.saturating_since(self.taken)))
    }

    fn add(&mut self, sample: &HealthSample) {
        self.is_sampled = true;
        self.has_agents_totals |= sample.refused.or(sample.dropped).is_some();
        // In version 3, one that follows an agent's restart is written as several, microseconds apart.
        if !sample.is_opening() && sample.time > self.taken + MILLISECOND {
            let rise = sample.gap.saturating_sub(self.latest_gap().unwrap_or_default());
            self.is_away = rise + SECOND > sample.time - self.taken;
            self.taken = sample.time;
        }
        self.max_lag = self.max_lag.max(sample.lag);
        for (total, now) in self.totals.iter_mut().zip(totals_of(sample)) {
            // Every agent that has been heard tells its refusals.
            total.is_untold = now.is_none() && (total.is_untold || sample.refused.is_some());
            now.into_iter().for_each(|now| total.add(now, sample));
        }
    }
}

fn totals_of(sample: &HealthSample) -> [Option<u64>; 3] {
    [Some(sample.gap.as_micros()), sample.refused, sample.dropped]
}

impl Total {
    fn correct(&mut self, amount: Option<Micros>, apply: fn(u64, u64) -> u64) {
        self.is_unknown |= amount.is_none();
        self.gained = self.gained.map(|gained| apply(gained, amount.map_or(0, Micros::as_micros)));
    }

    fn add(&mut self, now: u64, sample: &HealthSample) {
        let (previous, was_stale) = (self.latest.replace(now), std::mem::take(&mut self.is_stale));
        // An opening that comes first says what the range began with, and one of zero where a cluster began.
        if sample.is_opening() && (now == 0 || self.gained.is_none()) {
            return;
        }
        // A total falls if its agent was replaced, or if the samples are of two runs that had the same time, before and
        // after `reset-time`. Nothing tells which.
        self.is_unknown |= previous > Some(now);
        let step = previous.map_or(0, |previous| now.saturating_sub(previous));
        if step > 0 || !sample.is_opening() {
            self.is_unknown |= (previous.is_none() && now > 0) || (was_stale && step > 0);
            self.gained = Some(self.gained.unwrap_or(0).saturating_add(step));
        }
    }
}
