//! What the taps' agents have said that they refused and dropped in each minute, for the leader to write down.

use std::collections::BTreeMap;

use crosstap_export::summary::{Drops, FeedDrops, Merge};
use crosstap_packet::TapId;
use crosstap_protocol::messages::{Heartbeat, MinuteLosses};
use crosstap_timing::{HOUR, Micros, SteadyTime};

/// A count is kept for this long after it was last heard. That outlasts a change of leader in an outage of the sink.
const KEPT: Micros = HOUR;

/// By minute and tap.
pub type DropsByMinute = BTreeMap<(u64, TapId), FeedDrops>;

#[derive(Default)]
pub struct LossHistory(BTreeMap<TapId, TapLosses>);

#[derive(Default)]
struct TapLosses {
    /// The feed that was heard last, and whether it told its capture's drops.
    latest: (u64, bool),
    /// By minute and feed, each with when it was heard.
    counts: BTreeMap<(u64, u64), (Drops, SteadyTime)>,
}

impl LossHistory {
    pub fn add(&mut self, tap: TapId, feed: u64, beat: &Heartbeat, now: SteadyTime) {
        let (own, is_told) = (self.0.entry(tap).or_default(), beat.counters.capture_drops.is_some());
        own.latest = (feed, is_told);
        for &MinuteLosses { minute, refused, dropped } in &beat.losses {
            let (drops, heard) = own.counts.entry((minute, feed)).or_insert((Drops::default(), now));
            drops.merge(&Drops { refused, dropped, is_told });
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
        for (&tap, TapLosses { latest: (feed, is_told), counts }) in &self.0 {
            let none = ((present, *feed), Drops { is_told: *is_told, ..Drops::default() });
            for ((minute, feed), drops) in counts.iter().map(|(&key, &(drops, _))| (key, drops)).chain([none])
            {
                all.entry((minute, tap)).or_default().entry(feed).or_default().merge(&drops);
            }
        }
        all
    }
}
