//! One tap's packets of a stretch of time, grouped by shard and by key, so that a worker finds its shard's side by side.

use crosstap_packet::batch::RunSource;
use crosstap_packet::{FlowKey, KeyWords, Packet};
use crosstap_slice::{OpenStep, RowRun, RowStore, Sharding};

/// The number of shards is fixed, so that neither evictions nor the order of records depend on the number of
/// threads.
pub const SHARDS: usize = 64;

/// Runs are repeatable, because the hash has no secret key. That is safe, since it only spreads work: the connection
/// tables hash with random keys of their own.
pub fn sharding() -> Sharding {
    Sharding::public(SHARDS as u16)
}

pub struct TapBlock {
    /// Where each shard's runs end.
    shard_ends: [u32; SHARDS],
    keys: Vec<FlowKey>,
    /// Where each run's items start, and then where the last one's end.
    starts: Vec<u32>,
    items: RowStore,
}

impl TapBlock {
    fn without_runs(room: usize, items: RowStore) -> TapBlock {
        let mut starts = Vec::with_capacity(room + 1);
        starts.push(0);
        TapBlock { shard_ends: [0; _], keys: Vec::with_capacity(room), starts, items }
    }

    /// Empties `step`.
    pub fn of_step(step: &mut OpenStep) -> TapBlock {
        let size = step.size();
        let mut block = TapBlock::without_runs(size.openings, RowStore::with_capacity(size.items));
        step.seal(|shard, runs| {
            runs.iter().for_each(|(key, run)| block.add_run(flow_key(key), run.items().len()));
            runs.append_to(&mut block.items);
            block.end_shard(shard);
        });
        block
    }

    /// Takes items of one step, in time order.
    pub fn of_items(mut packets: Vec<Packet>) -> TapBlock {
        let sharding = sharding();
        packets.sort_by_cached_key(|packet| (sharding.shard_of(&packet.key), packet.key));
        let mut block =
            TapBlock::without_runs(0, RowStore::of_segments(packets.iter().map(|packet| &packet.segment)));
        for run in packets.chunk_by(|a, b| a.key == b.key) {
            block.add_run(run[0].key, run.len());
            block.end_shard(sharding.shard_of(&run[0].key));
        }
        block
    }

    #[inline(always)]
    fn add_run(&mut self, key: FlowKey, items: usize) {
        self.starts.push(self.starts[self.keys.len()] + items as u32);
        self.keys.push(key);
    }

    fn end_shard(&mut self, shard: u16) {
        self.shard_ends[shard.into()..].fill(self.keys.len() as u32);
    }

    pub fn bytes(&self) -> usize {
        let runs_bytes = self.keys.capacity() * (size_of::<FlowKey>() + size_of::<u32>());
        size_of::<TapBlock>() + runs_bytes + self.items.bytes()
    }

    #[inline]
    pub fn runs(&self, shard: usize) -> impl Iterator<Item = (&FlowKey, RowRun<'_>)> {
        let TapBlock { shard_ends, keys, starts, items } = self;
        let first = shard.checked_sub(1).map_or(0, |before| shard_ends[before] as usize);
        let items = starts[first..].array_windows().map(|&[start, end]| items.run(start..end));
        keys[first..shard_ends[shard] as usize].iter().zip(items)
    }
}

#[inline(always)]
pub fn flow_key(key: &KeyWords) -> FlowKey {
    key.v6().map_or_else(|| FlowKey::V4(key.v4()), |key| FlowKey::V6(*key))
}
