//! The shards that the cluster state gives this node: loading them, passing their slices to the workers, and
//! making their acks.

use std::collections::BTreeMap;

use bytes::Bytes;
use crosstap_packet::TapId;

use super::io::{Context, Output};
use crate::budget::{Smallest, StepSizes};
use crate::copies::Fetcher;
use crate::object::Object;
use crate::settings::Tuning;
use crate::worker::{AckState, Job, ShardCut, ShardState};
use crosstap_protocol::ids::{Content, ObjectId, ShardId};
use crosstap_protocol::messages::{Data, ShardAck};
use crosstap_timing::{CaptureTime, HEARTBEAT, SteadyTime};

pub(crate) struct Shards {
    tuning: Tuning,
    pub smallest: Option<Smallest>,
    owned: BTreeMap<ShardId, Owned>,
    /// The next two follow from `owned`. They are needed for each shard that is loaded, so they are kept at hand.
    /// The committed positions of the served shards, each with how many are at it.
    positions: BTreeMap<CaptureTime, usize>,
    /// Those that the leader wants elsewhere.
    moving: Vec<ShardId>,
    /// The budget that the workers have been given for each shard.
    shard_bytes: Option<usize>,
    next_budget: SteadyTime,
    pub list_bytes: u64,
    step_sizes: StepSizes,
    /// The same for one shard, in 65,536ths of a byte. Moves leave these as they are.
    step_sizes_each: StepSizes,
}

struct Owned {
    assigned_version: u64,
    state: LoadState,
}

enum LoadState {
    /// Waiting for its turn to load.
    Queued,
    Fetching {
        deltas: BTreeMap<ObjectId, Bytes>,
    },
    Loading,
    /// `ack_states` are the committed ones, as of `committed`.
    Serving {
        committed: CaptureTime,
        ack_states: Vec<AckState>,
    },
    /// Handed over in a commit in flight.
    Released,
    /// Its deltas are intact but this release cannot decode them.
    Unreadable,
}

impl Shards {
    pub fn new(tuning: Tuning) -> Shards {
        Shards {
            tuning,
            smallest: None,
            owned: BTreeMap::new(),
            positions: BTreeMap::new(),
            moving: Vec::new(),
            shard_bytes: None,
            next_budget: SteadyTime::ZERO,
            list_bytes: 0,
            step_sizes: StepSizes::default(),
            step_sizes_each: StepSizes::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.owned.len()
    }

    pub fn count_below(&self, end: ShardId) -> usize {
        self.owned.range(..end).count()
    }

    pub fn loaded(&self) -> usize {
        self.positions.values().sum()
    }

    pub fn step_bytes_each(&self) -> u64 {
        self.step_sizes_each.largest_bytes() >> 16
    }

    pub fn assigned_version_of(&self, shard: ShardId) -> u64 {
        self.owned.get(&shard).map_or(0, |owned| owned.assigned_version)
    }

    /// Follows the shard map. Returns false if it has changed under a shard that the workers have, and the node must then start over.
    pub fn sync(&mut self, cx: &mut Context) -> bool {
        let before = self.owned.len();
        let mut intact = true;
        self.owned.retain(|&id, owned| {
            let current = cx.cluster.shard(id).owner == Some(cx.me)
                && cx.cluster.shard(id).assigned_version == owned.assigned_version;
            intact &= current || !matches!(owned.state, LoadState::Loading | LoadState::Serving { .. });
            current
        });
        for (id, shard) in cx.cluster.shards().filter(|(_, shard)| shard.owner == Some(cx.me)) {
            self.owned
                .entry(id)
                .or_insert(Owned { assigned_version: shard.assigned_version, state: LoadState::Queued });
        }
        self.moving = self.ids();
        self.moving.retain(|&id| cx.cluster.shard(id).moving_to.is_some());
        if self.owned.len() != before || cx.now >= self.next_budget {
            self.share_memory(cx);
        }
        intact
    }

    /// What all the node's tables may take.
    pub fn table_budget_bytes(&self) -> u64 {
        (self.shard_bytes.unwrap_or(0) * self.owned.len()) as u64
    }

    fn share_memory(&mut self, cx: &mut Context) {
        self.next_budget = cx.now + HEARTBEAT;
        let step_bytes = self.step_sizes.largest_bytes();
        let shard_bytes = self.tuning.shard_bytes(
            self.smallest,
            &cx.cluster,
            self.owned.len(),
            step_bytes,
            self.list_bytes,
        ) as usize;
        if self.shard_bytes.replace(shard_bytes) != Some(shard_bytes) {
            cx.emit(Output::ToWorker(Job::Budget { shard_bytes }));
        }
    }

    /// Starts loading as many shards as the memory for one commit has room for.
    pub fn start_loading(&mut self, cx: &mut Context, fetcher: &mut Fetcher) {
        let cluster = cx.cluster.clone();
        let queued = self.owned.iter().filter(|(_, owned)| matches!(owned.state, LoadState::Queued));
        let queued: Vec<_> = queued.map(|(&id, _)| id).collect();
        let mut busy_bytes = self.loading_bytes(cx, fetcher);
        for id in queued {
            if busy_bytes > self.tuning.commit_bytes() {
                break;
            }
            busy_bytes += cluster.shard(id).state_bytes();
            tracing::debug!(lacking_bytes = cluster.shard(id).lacking_bytes(cx.me), "fetching shard {id}");
            cluster.shard(id).chain.iter().for_each(|delta| fetcher.want(cx, delta.object.id));
            self.set_state(id, LoadState::Fetching { deltas: BTreeMap::new() });
            self.load_if_fetched(cx, id);
        }
    }

    /// The size of the deltas on their way to the workers.
    pub fn loading_bytes(&self, cx: &Context, fetcher: &Fetcher) -> u64 {
        let stuck: Vec<_> = self.unreadable(fetcher).collect();
        let loading = self.owned.iter().filter(|(id, owned)| {
            matches!(owned.state, LoadState::Fetching { .. } | LoadState::Loading)
                && stuck.binary_search(id).is_err()
        });
        loading.map(|(&id, _)| cx.cluster.shard(id).state_bytes()).sum()
    }

    pub fn handle_fetched(&mut self, cx: &mut Context, object: &Object) {
        if let Content::Delta(id) = object.id.content
            && let Some(Owned { state: LoadState::Fetching { deltas }, .. }) = self.owned.get_mut(&id)
        {
            deltas.insert(object.id, object.bytes.clone());
            self.load_if_fetched(cx, id);
        }
    }

    fn load_if_fetched(&mut self, cx: &mut Context, id: ShardId) {
        let LoadState::Fetching { deltas } = &self.owned[&id].state else { return };
        let shard = cx.cluster.shard(id);
        let Some(deltas) = shard.chain.iter().map(|delta| deltas.get(&delta.object.id).cloned()).collect()
        else {
            return;
        };
        let state = ShardState { shard: id, position: shard.position, deltas, mode: cx.cluster.mode(id) };
        tracing::debug!("loading shard {id}");
        cx.emit(Output::ToWorker(Job::LoadShard(state)));
        self.set_state(id, LoadState::Loading);
    }

    pub fn handle_loaded(&mut self, cx: &Context, id: ShardId, ack_states: Result<Vec<AckState>, String>) {
        tracing::debug!("loaded shard {id}");
        let state = match ack_states {
            Ok(ack_states) => LoadState::Serving { committed: cx.cluster.shard(id).position, ack_states },
            Err(reason) => {
                tracing::error!("shard {id} cannot be loaded: {reason}");
                LoadState::Unreadable
            }
        };
        self.set_state(id, state);
    }

    pub fn handle_committed(&mut self, cuts: Vec<ShardCut>) {
        for cut in cuts {
            if let Some(&Owned { state: LoadState::Serving { .. }, .. }) = self.owned.get(&cut.shard) {
                let (committed, ack_states) = (cut.position, cut.ack_states);
                self.set_state(cut.shard, LoadState::Serving { committed, ack_states });
            }
        }
    }

    /// The committed position of the served shard that is furthest behind.
    pub fn committed(&self) -> Option<CaptureTime> {
        self.positions.keys().next().copied()
    }

    /// The shards that the leader wants elsewhere.
    pub fn leaving(&self, cx: &Context) -> Vec<ShardId> {
        let is_served = |id: &ShardId| matches!(self.owned[id].state, LoadState::Serving { .. });
        self.moving
            .iter()
            .copied()
            .filter(|&id| cx.cluster.shard(id).moving_to.is_some())
            .filter(is_served)
            .collect()
    }

    pub fn release(&mut self, shards: &[ShardId]) {
        shards.iter().for_each(|&id| self.set_state(id, LoadState::Released));
    }

    pub fn unreadable<'a>(&'a self, fetcher: &'a Fetcher) -> impl Iterator<Item = ShardId> + 'a {
        let mut lacking: Vec<_> = fetcher.unreadable().map(|id| id.content).collect();
        lacking.sort();
        self.owned.iter().filter_map(move |(&id, owned)| match owned.state {
            LoadState::Fetching { .. } => lacking.binary_search(&Content::Delta(id)).ok().map(|_| id),
            LoadState::Unreadable => Some(id),
            _ => None,
        })
    }

    pub fn undecodable(&self) -> impl Iterator<Item = ShardId> {
        self.owned.iter().filter(|(_, owned)| matches!(owned.state, LoadState::Unreadable)).map(|(&id, _)| id)
    }

    /// The ack for one feed, or `None` if the shard is not being served or the feed has been replaced.
    pub fn shard_ack(&self, cx: &Context, shard: ShardId, tap: TapId, incarnation: u32) -> Option<ShardAck> {
        let Owned { assigned_version, state: LoadState::Serving { committed, ack_states, .. } } =
            self.owned.get(&shard)?
        else {
            return None;
        };
        let unknown = AckState::default();
        let ack_state = ack_states.get(usize::from(tap)).unwrap_or(&unknown);
        let committed = ack_state.answered(*committed);
        let refused = ack_state.refused(incarnation, committed)?;
        Some(ShardAck {
            shard,
            assigned_version: *assigned_version,
            committed,
            refused,
            tier: cx.cluster.tiers().of(shard),
        })
    }

    pub fn ids(&self) -> Vec<ShardId> {
        self.owned.keys().copied().collect()
    }

    /// Passes the parts for served shards to the workers. Parts for other shards are dropped: the tap sends them again
    /// when their owner sends it an ack.
    pub fn route(&mut self, cx: &mut Context, tap: TapId, incarnation: u32, mut data: Data) {
        let bytes = data.parts.iter().map(|part| part.slice.len() as u64).sum();
        self.step_sizes.add(data.step_start, bytes);
        self.step_sizes_each
            .add(data.step_start, (bytes << 16).checked_div(self.owned.len() as u64).unwrap_or(0));
        let is_served = |owned: &Owned| matches!(owned.state, LoadState::Serving { .. });
        data.parts.retain(|part| self.owned.get(&part.shard).is_some_and(is_served));
        cx.emit(Output::ToWorker(Job::Data { tap, incarnation, data }));
    }

    fn set_state(&mut self, id: ShardId, state: LoadState) {
        let Some(owned) = self.owned.get_mut(&id) else { return };
        let old = std::mem::replace(&mut owned.state, state);
        for (state, change) in [(&old, -1), (&owned.state, 1)] {
            if let LoadState::Serving { committed, .. } = *state {
                let count = self.positions.entry(committed).or_default();
                *count = count.strict_add_signed(change);
                if *count == 0 {
                    self.positions.remove(&committed);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_protocol::ids::NodeId;
    use crosstap_protocol::messages::Part;
    use crosstap_timing::MICROSECOND;

    use super::*;
    use crate::state::ClusterState;

    const MIB: u64 = 1 << 20;

    #[test]
    fn tables_give_way_to_a_step_that_outgrows_the_memory_for_slices_and_get_it_back() {
        let tuning = Tuning::with_usable_bytes(160 * MIB);
        let (mut shards, mut cx) =
            (Shards::new(tuning), Context::for_test(NodeId(0), ClusterState::sample(&[CaptureTime::ZERO])));
        let slice = Bytes::from(vec![0; MIB as usize]);
        let mut table_bytes_after = |steps: std::ops::Range<u64>, taps: TapId| {
            for (step_start, tap) in
                steps.flat_map(|step| (0..taps).map(move |tap| (CaptureTime::from_micros(step), tap)))
            {
                let part = Part {
                    shard: ShardId(0),
                    covers: MICROSECOND,
                    gaps: Default::default(),
                    slice: slice.clone(),
                    packets: 0,
                };
                shards.route(
                    &mut cx,
                    tap,
                    0,
                    Data { step_start, settled: CaptureTime::ZERO, is_steered: false, parts: vec![part] },
                );
            }
            cx.now += HEARTBEAT;
            shards.sync(&mut cx);
            shards.shard_bytes.unwrap() as u64
        };
        let roomy_bytes = table_bytes_after(0..1, 42);
        let given_up_mib = (roomy_bytes - table_bytes_after(1..2, 62)) / MIB;
        assert!((16..=20).contains(&given_up_mib), "{given_up_mib} MiB for the 20 beyond the reserve");
        let given_up_mib = (roomy_bytes - table_bytes_after(2..3, 920)) / MIB;
        assert!((28..=32).contains(&given_up_mib), "{given_up_mib} MiB for the 32 that commits have lent");
        assert_eq!(table_bytes_after(3..30, 42), roomy_bytes);
    }
}
