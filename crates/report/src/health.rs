//! Turns samples of the feeds' running totals into what happened within a range of time.

use std::collections::BTreeMap;

use crosstap_export::summary::{HealthSample, Summary};

use crate::measures::{Cells, count};
use crate::text::Value;

/// Give it the minutes in order. It keeps no sample.
#[derive(Default)]
pub struct Feeds {
    taps: BTreeMap<String, Feed>,
    /// The time of the earliest sample of any tap.
    first_us: Option<u64>,
}

#[derive(Clone, Copy, Default)]
struct Feed {
    is_sampled: bool,
    max_lag_us: Option<u64>,
    /// Of gaps, refusals and drops.
    totals: [Total; 3],
}

#[derive(Clone, Copy, Default)]
struct Total {
    latest: Option<u64>,
    gained: Option<u64>,
    /// Its first sample was not zero, and how much of that came before the range is not known.
    lacks_beginning: bool,
}

impl Feeds {
    /// Starts from the totals of the latest minute before the range.
    pub fn after(before: Option<&Summary>) -> Feeds {
        let mut feeds = Feeds::default();
        before.inspect(|before| feeds.add(before));
        for feed in feeds.taps.values_mut() {
            let totals = feed.totals.map(|Total { latest, .. }| Total { latest, ..Total::default() });
            *feed = Feed { totals, ..Feed::default() };
        }
        feeds
    }

    pub fn add(&mut self, summary: &Summary) {
        let name = |tap| summary.names.get(tap).unwrap_or_default().to_owned();
        let rows = summary.tables.health.rows();
        let times_us = || rows.iter().flat_map(|(_, samples)| samples).map(|sample| sample.time_us);
        self.first_us = self.first_us.or_else(|| times_us().min());
        // A retired tap has no samples, and is not new when it returns.
        for ((tap, _), _) in summary.tables.absences.rows().iter().filter(|(_, absence)| absence.retired) {
            self.taps.entry(name(*tap)).or_default();
        }
        for ((tap, _), samples) in rows {
            let mut samples = samples.clone();
            samples.sort_unstable();
            // A tap that was not sampled when others were is new, so its totals began at zero.
            let is_new = samples.first().map(|sample| sample.time_us) > self.first_us;
            let totals = [Total { latest: is_new.then_some(0), ..Total::default() }; 3];
            let feed = self.taps.entry(name(*tap)).or_insert(Feed { totals, ..Feed::default() });
            samples.iter().for_each(|sample| feed.add(sample));
        }
    }

    /// The taps that have a sample in the range.
    pub fn sampled(&self) -> impl Iterator<Item = &str> {
        self.taps.iter().filter(|(_, feed)| feed.is_sampled).map(|(name, _)| name.as_str())
    }

    pub fn cells(&self, tap: &str) -> Cells {
        let feed = self.taps.get(tap).copied().unwrap_or_default();
        let [gap_us, refused, dropped] =
            feed.totals.map(|total| total.gained.filter(|_| !total.lacks_beginning));
        let show =
            |value: Option<u64>, unit: u64| value.map_or(Value::Null, |value| count(value.div_ceil(unit)));
        vec![
            ("max_lag_ms", show(feed.max_lag_us, 1000)),
            ("feed_gap_ms", show(gap_us, 1000)),
            ("refused", show(refused, 1)),
            ("dropped", show(dropped, 1)),
        ]
    }
}

impl Feed {
    fn add(&mut self, sample: &HealthSample) {
        self.is_sampled = true;
        self.max_lag_us = self.max_lag_us.max(sample.lag_us);
        for (total, now) in self.totals.iter_mut().zip([Some(sample.gap_us), sample.refused, sample.dropped])
        {
            let Some(now) = now else { continue };
            let previous = total.latest.replace(now);
            // A total that fell has started again from zero.
            let step = previous.map_or(0, |previous| now.checked_sub(previous).unwrap_or(now));
            if step > 0 || !sample.is_opening() {
                total.lacks_beginning |= previous.is_none() && now > 0;
                total.gained = Some(total.gained.unwrap_or(0).saturating_add(step));
            }
        }
    }
}
