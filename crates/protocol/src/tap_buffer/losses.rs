//! The packets that a feed has lost, by minute of capture time.
//!
//! Only the agent knows those minutes for sure. Every node is told the same counts, so any leader can write them down.

use std::collections::BTreeMap;

use crosstap_timing::{CaptureTime, MINUTE, Micros};

use crate::messages::{MinuteLosses, TapCounters};

/// A new link is not told of what some node has known for this long, since a leader has written it down by then.
const RETOLD: Micros = MINUTE.times(15);

#[derive(Default)]
pub(super) struct LossLog {
    minutes: BTreeMap<u64, LossEntry>,
    /// The sums over all minutes, forgotten ones too.
    refused: u64,
    dropped: u64,
    /// Changes are numbered from one.
    latest_change: u64,
    /// The latest change that any node has been told of.
    latest_told: u64,
}

#[derive(Default)]
struct LossEntry {
    losses: MinuteLosses,
    change: u64,
}

impl LossLog {
    /// Counts packets that were captured at `time`.
    pub fn add(&mut self, time: CaptureTime, refused: u64, dropped: u64) {
        if refused == 0 && dropped == 0 {
            return;
        }
        (self.refused, self.dropped) = (self.refused + refused, self.dropped.saturating_add(dropped));
        self.latest_change += 1;
        let minute = time.since_zero() / MINUTE;
        let LossEntry { losses, change } = self.minutes.entry(minute).or_default();
        *losses = MinuteLosses {
            minute,
            refused: losses.refused + refused,
            dropped: losses.dropped.saturating_add(dropped),
        };
        *change = self.latest_change;
        if self.minutes.len() > MinuteLosses::MOST_KEPT {
            self.minutes.pop_first();
        }
    }

    /// Counts at `time` what `counters` have beyond all that was added. Those packets have no time of their own.
    pub fn catch_up(&mut self, counters: &TapCounters, time: CaptureTime) {
        let dropped = counters.dropped.saturating_add(counters.capture_drops.unwrap_or(0));
        self.add(time, counters.refused.saturating_sub(self.refused), dropped.saturating_sub(self.dropped));
    }

    /// What has changed since a link was last told. `told` is the link's, and `None` for a new one. `committed` gives
    /// how far the cluster has come.
    pub fn news(
        &mut self,
        told: &mut Option<u64>,
        committed: impl FnOnce() -> CaptureTime,
    ) -> Vec<MinuteLosses> {
        let (known, first_retold) = match told.replace(self.latest_change) {
            Some(told) if told == self.latest_change => return Vec::new(),
            Some(told) => (told, u64::MAX),
            None => (self.latest_told, committed().saturating_sub(RETOLD).since_zero() / MINUTE),
        };
        self.latest_told = self.latest_change;
        let is_news = |entry: &&LossEntry| entry.change > known || entry.losses.minute >= first_retold;
        self.minutes.values().filter(is_news).map(|entry| entry.losses).collect()
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use crosstap_slice::{Batch, Slice};
    use crosstap_timing::{SECOND, SteadyTime};

    use super::*;
    use crate::ids::ShardId;
    use crate::messages::{Hello, NodeAddress, ShardAck, ToNode, ToTap};
    use crate::spans::Spans;
    use crate::tap_buffer::{Capacity, TapBuffer};

    fn minute(number: u64) -> CaptureTime {
        CaptureTime::ZERO + number * MINUTE
    }

    fn news(log: &mut LossLog, told: &mut Option<u64>, committed_minute: u64) -> Vec<(u64, u64, u64)> {
        let news = log.news(told, || minute(committed_minute));
        news.iter().map(|own| (own.minute, own.refused, own.dropped)).collect()
    }

    #[test]
    fn a_link_is_told_each_change_and_a_new_one_all_that_is_recent_or_untold() {
        let (mut log, mut link) = (LossLog::default(), None);
        log.add(minute(1), 3, 0);
        let counters =
            TapCounters { refused: 3, dropped: 2, capture_drops: Some(5), ..TapCounters::default() };
        log.catch_up(&counters, minute(50));
        assert_eq!(news(&mut log, &mut link, 60), [(1, 3, 0), (50, 0, 7)]);
        log.catch_up(&counters, minute(51));
        assert_eq!(news(&mut log, &mut link, 60), []);
        log.add(minute(50), 1, 0);
        assert_eq!(news(&mut log, &mut link, 60), [(50, 1, 7)]);
        assert_eq!(news(&mut log, &mut None, 60), [(50, 1, 7)]);
    }

    #[test]
    fn every_node_is_told_the_losses_of_each_minute_however_late_it_is_reached() {
        let hello =
            Hello { feed: 1, live: true, shards: 1, step: SECOND, max_skew: Micros::ZERO, span: None };
        let node = NodeAddress { name: "n".into(), address: "n".into() };
        let mut buffer = TapBuffer::new(hello, vec![node; 2], Capacity::fixed(1 << 30));
        for second in 0..125 {
            buffer.counters_mut().capture_drops = Some(second + 1);
            let slices = vec![Slice { shard: 0, packets: 1, bytes: Bytes::from_static(b"tiny") }];
            buffer.push(
                Batch {
                    from: CaptureTime::from_secs(second),
                    to: CaptureTime::from_secs(second + 1),
                    slices,
                    ..Batch::default()
                },
                SteadyTime::ZERO,
            );
        }
        for node in 0..2 {
            buffer.handle_connected(node);
            let (nodes, until) = (Vec::new(), None);
            buffer.handle_message(
                node,
                ToTap::Welcome {
                    took_over: false,
                    has_predecessor: false,
                    given_up: CaptureTime::ZERO,
                    from: CaptureTime::ZERO,
                    until,
                    nodes,
                    version: 0,
                    max_lag: Micros::ZERO,
                },
                SteadyTime::ZERO,
            );
            let mut refused = Spans::default();
            refused.insert(CaptureTime::from_secs(58)..CaptureTime::from_secs(63));
            let ack = ShardAck {
                shard: ShardId(0),
                assigned_version: 1,
                committed: CaptureTime::from_secs(70),
                refused,
                tier: Default::default(),
            };
            buffer.handle_message(node, ToTap::ShardAcks(vec![ack]), SteadyTime::ZERO);
            let told =
                std::iter::from_fn(|| buffer.poll_transmit(node, SteadyTime::ZERO)).flat_map(|message| {
                    match message {
                        ToNode::Heartbeat(beat) => beat.losses,
                        _ => Vec::new(),
                    }
                });
            let told: Vec<_> = told.map(|own| [own.minute, own.refused, own.dropped]).collect();
            assert_eq!(told, [[0, 2, 60], [1, 3, 60], [2, 0, 5]]);
        }
    }
}
