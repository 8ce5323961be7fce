//! Sums the packets that each tap's agents lost in a range of minutes.

use std::collections::BTreeMap;

use crosstap_export::summary::{MinuteDrops, Summary};

/// The sums of drops, by tap and feed. Minutes must be added in order.
#[derive(Default)]
pub struct DropSums(BTreeMap<String, BTreeMap<u64, MinuteDrops>>);

impl DropSums {
    pub fn add(&mut self, summary: &Summary) {
        for ((tap, _), feeds) in summary.tables.drops.rows() {
            let sums = self.0.entry(summary.names.get(*tap).unwrap_or_default().to_owned()).or_default();
            feeds.iter().for_each(|(&feed, drops)| sums.entry(feed).or_default().add_later(drops));
        }
    }

    pub fn taps(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    /// The packets refused, and those dropped. `None` if no agent of the tap was heard.
    pub fn of(&self, tap: &str) -> Option<[Option<u64>; 2]> {
        let feeds = self.0.get(tap)?.values();
        let sum = |count: fn(&MinuteDrops) -> u64| feeds.clone().map(count).fold(0, u64::saturating_add);
        let is_told = feeds.clone().all(|drops| drops.is_told);
        Some([Some(sum(|drops| drops.refused)), is_told.then(|| sum(|drops| drops.dropped))])
    }
}
