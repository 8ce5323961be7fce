//! A generated tap, paced at the speed of capture.

use std::ops::Range;
use std::time::{Duration, Instant};

use crosstap_slice::{Feed, Sharding};
use crosstap_traffic::{Block, TapTraffic};
use tokio::runtime::Handle;

use crate::entry::Entry;
use crate::log::{Queue, enqueue};
use crate::meter::{self, count, timed};
use crate::{HASH_KEY, SHARDS, STEP_US};

/// Returns once everything is acknowledged.
pub fn run(
    tap: u16,
    mut traffic: TapTraffic,
    span_us: Range<u64>,
    nodes: &[Queue],
    began: Instant,
    runtime: &Handle,
) {
    let mut feed = Feed::new(Sharding::new(HASH_KEY, SHARDS), STEP_US);
    let (mut block, mut answers, mut more) = (Block::default(), tokio::task::JoinSet::new(), true);
    while more {
        more = timed(&meter::GENERATOR_NS, || traffic.fill(&mut block));
        timed(&meter::ENCODE_NS, || match more {
            true => block.frames().for_each(|frame| feed.push(&frame, false)),
            false => feed.batcher.advance(span_us.end),
        });
        while let Some(batch) = feed.batcher.poll_batch() {
            if batch.to_us <= span_us.start || batch.to_us > span_us.end {
                continue;
            }
            let due = began + Duration::from_micros(batch.to_us - span_us.start);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            count(&meter::PACKETS, batch.packets() as usize);
            for (node, queue) in nodes.iter().enumerate() {
                let slices =
                    batch.slices.iter().filter(|slice| usize::from(slice.shard) % nodes.len() == node);
                let shards = slices.map(|slice| (slice.shard, slice.bytes.clone())).collect();
                let (sent, entry) = (Instant::now(), Entry { to_us: batch.to_us, tap, shards });
                let acknowledged = enqueue(queue, entry.parts());
                let note = async move {
                    acknowledged.await;
                    meter::ACK_DELAYS.lock().unwrap().push(sent.elapsed());
                };
                answers.spawn_on(note, runtime);
            }
        }
    }
    runtime.block_on(answers.join_all());
}
