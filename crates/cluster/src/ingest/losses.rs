//! What the taps' agents have said that they refused and dropped in each minute, for the leader to write down.

use std::collections::BTreeMap;

use crosstap_export::summary::{FeedDrops, Merge, MinuteDrops};
use crosstap_packet::TapId;
use crosstap_protocol::messages::{Heartbeat, MinuteLosses};
use crosstap_timing::{HOUR, Micros, SteadyTime};

/// A count is kept for this long after it was last heard, for a new leader to write. Outages of the sink do not count,
/// since no leader can write then.
const KEPT: Micros = HOUR;

/// By minute and tap.
pub type DropsByMinute = BTreeMap<(u64, TapId), FeedDrops>;

#[derive(Default)]
pub struct LossHistory {
    taps: BTreeMap<TapId, TapLosses>,
    /// For how long in all the sink has been away.
    outages: Micros,
    /// When the sink was last noted to be away, unless it has been back since.
    away_at: Option<SteadyTime>,
}

#[derive(Default)]
struct TapLosses {
    /// The feed that was heard last, and whether it told its capture's drops.
    latest: (u64, bool),
    /// By minute and feed, each with when it was heard, less the outages until then.
    counts: BTreeMap<(u64, u64), (MinuteDrops, SteadyTime)>,
}

impl LossHistory {
    pub(crate) fn note_sink(&mut self, is_away: bool, now: SteadyTime) {
        if let Some(since) = std::mem::replace(&mut self.away_at, is_away.then_some(now)) {
            self.outages += now - since;
        }
    }

    pub fn add(&mut self, tap: TapId, feed: u64, beat: &Heartbeat, now: SteadyTime) {
        let now = now - self.outages;
        let (own, is_told) = (self.taps.entry(tap).or_default(), beat.counters.capture_drops.is_some());
        own.latest = (feed, is_told);
        for &MinuteLosses { minute, refused, dropped } in &beat.losses {
            let (drops, heard) = own.counts.entry((minute, feed)).or_insert((MinuteDrops::default(), now));
            drops.merge(&MinuteDrops { refused, dropped, is_told });
            *heard = now;
            if own.counts.len() > MinuteLosses::MOST_KEPT {
                own.counts.pop_first();
            }
        }
        own.counts.retain(|_, (_, heard)| now < *heard + KEPT);
    }

    /// All that is known. Every tap that has been heard has a count in the `present` minute, if only of zero.
    pub fn drops(&self, present: u64) -> DropsByMinute {
        let mut all = DropsByMinute::new();
        for (&tap, TapLosses { latest: (feed, is_told), counts }) in &self.taps {
            let none = ((present, *feed), MinuteDrops { is_told: *is_told, ..MinuteDrops::default() });
            for ((minute, feed), drops) in counts.iter().map(|(&key, &(drops, _))| (key, drops)).chain([none])
            {
                all.entry((minute, tap)).or_default().entry(feed).or_default().merge(&drops);
            }
        }
        all
    }
}
