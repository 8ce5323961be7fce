//! The packets that a tap's agents lost in one minute.
//!
//! An agent counts them by minute, and a count only grows. So the highest is the latest, and any number of leaders may
//! write what they know.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Merge;

/// What one feed lost in one minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MinuteDrops {
    /// Packets that reached the cluster too late.
    pub refused: u64,
    /// Packets lost at the tap, in its capture or its buffer.
    pub dropped: u64,
    /// Whether the capture told its own drops. A live pipe may not.
    pub is_told: bool,
}

impl MinuteDrops {
    /// Adds what the feed lost in a later minute.
    pub fn add_later(&mut self, later: &MinuteDrops) {
        self.refused = self.refused.saturating_add(later.refused);
        self.dropped = self.dropped.saturating_add(later.dropped);
        // A pipe that tells its drops late tells all since its start.
        self.is_told = later.is_told;
    }
}

impl Merge for MinuteDrops {
    fn merge(&mut self, other: &MinuteDrops) {
        self.refused = self.refused.max(other.refused);
        self.dropped = self.dropped.max(other.dropped);
        self.is_told |= other.is_told;
    }
}

/// A tap's drops, by the id of the feed.
pub type FeedDrops = BTreeMap<u64, MinuteDrops>;

impl Merge for FeedDrops {
    fn merge(&mut self, other: &FeedDrops) {
        other.iter().for_each(|(&feed, drops)| self.entry(feed).or_default().merge(drops));
    }
}
