//! Which shard a full buffer gives up.
//!
//! A gap at any one tap makes a shard's records partial. So all taps must give up the same shards, and they do so without
//! talking: the choice goes by the shards' numbers and committed positions, and not by what this tap holds of them.

use std::ops::Range;

use crosstap_timing::CaptureTime;

use super::shard_queue::ShardQueue;

/// The highest of the shards that trail at least half as far as the last one.
///
/// In an outage those are all of them. If only some stand still, their backlog must not crowd out the shards that go on.
/// Only slices from `from` on can be dropped.
pub(super) fn shard_to_give_up(
    queues: &[ShardQueue],
    captured: Range<CaptureTime>,
    from: CaptureTime,
) -> Option<usize> {
    let lag = |queue: &ShardQueue| captured.end.saturating_since(queue.committed.max(captured.start));
    let most = queues.iter().filter(|queue| queue.can_drop(from)).map(lag).max()?;
    queues.iter().rposition(|queue| queue.can_drop(from) && lag(queue) >= most / 2)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crosstap_slice::{Batch, Slice};
    use crosstap_timing::{CaptureTime, Micros, SECOND, SteadyTime};

    use crate::ids::ShardId;
    use crate::messages::{Hello, NodeAddress, ShardAck, ToTap};
    use crate::spans::Spans;
    use crate::tap_buffer::{AckStatus, Capacity, TapBuffer};

    /// The shards of which a buffer of 100 kB drops slices. The cluster commits all but the `stalled` ones at once.
    fn given_up(slice_bytes: [usize; 4], stalled: &[u16], seconds: u64) -> Vec<u16> {
        let hello =
            Hello { feed: 1, live: true, shards: 4, step: SECOND, max_skew: Micros::ZERO, span: None };
        let node = NodeAddress { name: "n".into(), address: "n".into() };
        let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(100_000));
        buffer.handle_connected(0);
        for second in 0..seconds {
            let slice = |(shard, bytes)| Slice { shard, packets: 1, bytes: vec![0; bytes].into() };
            let slices = (0..).zip(slice_bytes).map(slice).collect();
            let (from, to) = (CaptureTime::from_secs(second), CaptureTime::from_secs(second + 1));
            buffer.push(Batch { from, to, slices, ..Batch::default() }, SteadyTime::ZERO);
            let acks = (0..4).filter(|shard| !stalled.contains(shard)).map(|shard| ShardAck {
                shard: ShardId(shard),
                assigned_version: 1,
                committed: to,
                refused: Spans::default(),
                tier: Default::default(),
            });
            buffer.handle_message(0, ToTap::ShardAcks(acks.collect()), SteadyTime::ZERO);
        }
        let dropped = std::iter::from_fn(|| buffer.poll_ack()).filter(|ack| ack.status == AckStatus::Dropped);
        Vec::from_iter(dropped.map(|ack| ack.slice.shard).collect::<BTreeSet<_>>())
    }

    #[test]
    fn in_an_outage_taps_give_up_the_same_shards_whichever_are_busiest() {
        for slice_bytes in [[1200, 900, 900, 600], [600, 1200, 900, 900], [900, 900, 600, 1200]] {
            assert_eq!(given_up(slice_bytes, &[0, 1, 2, 3], 40), [2, 3]);
        }
    }

    #[test]
    fn a_shard_that_stands_still_for_good_costs_the_others_nothing() {
        assert_eq!(given_up([900; 4], &[0], 300), [0]);
    }
}
