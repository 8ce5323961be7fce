//! How a node divides its memory. `journal/memory-through-a-failover.md` has the measurements.

use std::collections::BTreeMap;

use crosstap_export::PrefixGroups;
use crosstap_packet::batch::SegmentBatch;
use crosstap_timing::{CaptureTime, DEFAULT_IDLE_TIMEOUT};

use crate::settings::Tuning;
use crate::state::ClusterState;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// The program's code, its other threads' heaps, the leader's roll-ups, and the links of [`RESERVED_TAPS`] taps.
const PROGRAM_BYTES: u64 = 52 * MIB;
/// The resident code has outgrown its part of that by so much. A larger budget has slack for it, so the margin shrinks by
/// one byte for every [`MARGIN_ONE_IN`] beyond the least budget. See `journal/bugs/code-outgrew-its-reserve.md`.
const MARGIN_BYTES: u64 = 8 * MIB;
const MARGIN_ONE_IN: u64 = 4;
const WORKER_BYTES: u64 = 2 * MIB;
const BUDGET_BYTES_PER_WORKER: u64 = 64 * MIB;
/// For each of the cluster's shards: its share of the Raft log, and [`RESERVED_DELTAS`] times [`OBJECT_REF_BYTES`].
const SHARD_BYTES: u64 = 22 * KIB;
/// The allocator's half-empty pages take one part in this many.
const FRAGMENTATION_ONE_IN: u64 = 32;

/// A shard makes at most one delta a step, so with steps of 250 ms it keeps up to 73.
const RESERVED_DELTAS: u64 = 76;
/// Beyond one for each step of the idle timeout.
const SPARE_DELTAS: u64 = 4;
/// The memory for the references to one stored object: in two versions of the cluster state, its snapshots,
/// and the disk's indexes.
const OBJECT_REF_BYTES: u64 = 220;

/// For each file in any node's outbox: in the cluster state, its snapshots, and its holders' indexes.
const OUTBOX_FILE_BYTES: u64 = KIB;
const RESERVED_OUTBOX_FILES: u64 = 1024;
/// For one node. At two and a half files a commit they last over an hour.
const MOST_OUTBOX_FILES: u64 = 5120;

/// For each prefix in a table of autonomous systems: in the table, and while its next version is read.
const PREFIX_BYTES: u64 = 200;

const RESERVED_TAPS: u64 = 16;
/// A tap's link, and its ack state at each shard that the node owns.
const LINK_BYTES: u64 = 64 * KIB;
const ACK_STATE_BYTES: u64 = 256;

/// For one node. A restarted node relies on this limit to know which commits may count on its earlier disk, so all nodes
/// of a cluster must have the same.
pub const MAX_COMMITS_IN_FLIGHT: usize = 4;

/// With less, commits would be too small to keep up with any traffic.
const LEAST_USABLE_BYTES: u64 = 12 * MIB;

#[derive(Debug, thiserror::Error)]
#[error(
    "memory: {} MiB cannot be kept; a node with {shards} shards, {taps} taps and {workers} workers needs at least {} MiB",
    memory_bytes / MIB, least_bytes.div_ceil(MIB)
)]
pub struct TooLittleMemory {
    memory_bytes: u64,
    least_bytes: u64,
    shards: u16,
    taps: usize,
    workers: usize,
}

/// The part of a budget that is left for tables, slices and commits.
pub fn usable_bytes(
    memory_bytes: u64,
    shards: u16,
    taps: usize,
    workers: usize,
) -> Result<u64, TooLittleMemory> {
    let fixed_bytes = PROGRAM_BYTES + workers as u64 * WORKER_BYTES + u64::from(shards) * SHARD_BYTES;
    // The taps take their memory from the tables, which are over 9/16 of what is usable and give up 7/8 at most.
    let needed_bytes =
        fixed_bytes + MARGIN_BYTES + LEAST_USABLE_BYTES + tap_bytes(taps, shards.into()) * 9 / 4;
    let least_bytes = (needed_bytes * FRAGMENTATION_ONE_IN).div_ceil(FRAGMENTATION_ONE_IN - 1);
    if memory_bytes < least_bytes {
        return Err(TooLittleMemory { memory_bytes, least_bytes, shards, taps, workers });
    }
    // Only a key with thousands of packets in a step touches all of a worker's batch, so the least budget does without its reserve.
    let batch_bytes = (workers * SegmentBatch::RESERVED_BYTES) as u64;
    Ok(memory_bytes
        - memory_bytes / FRAGMENTATION_ONE_IN
        - fixed_bytes
        - MARGIN_BYTES.saturating_sub((memory_bytes - least_bytes) / MARGIN_ONE_IN)
        - batch_bytes.min((memory_bytes - least_bytes) / 2))
}

/// The most workers, up to `wanted`, that a budget affords. Each has buffers of its own.
pub fn affordable_workers(memory_bytes: u64, shards: u16, taps: usize, wanted: usize) -> usize {
    let most = wanted.min((memory_bytes / BUDGET_BYTES_PER_WORKER) as usize);
    (1..=most).rfind(|&workers| usable_bytes(memory_bytes, shards, taps, workers).is_ok()).unwrap_or(1)
}

/// What the operator's address lists take from the tables.
pub fn list_bytes(groups: &PrefixGroups) -> u64 {
    groups.systems().map_or(0, |systems| systems.prefixes() as u64 * PREFIX_BYTES)
}

fn tap_bytes(taps: usize, owned_shards: usize) -> u64 {
    (taps as u64).saturating_sub(RESERVED_TAPS) * (LINK_BYTES + owned_shards as u64 * ACK_STATE_BYTES)
}

/// A node with much less memory than this one.
#[derive(Clone, Copy)]
pub(crate) struct Smallest {
    pub tuning: Tuning,
    /// Its even share, as of when it was last heard of.
    pub shards: usize,
}

/// How many bytes of slices the latest steps have brought.
#[derive(Default)]
pub(crate) struct StepSizes(BTreeMap<CaptureTime, u64>);

impl StepSizes {
    /// Enough to span the steps that are still arriving, and a lull.
    const KEPT: usize = 16;

    pub fn add(&mut self, step_start: CaptureTime, bytes: u64) {
        *self.0.entry(step_start).or_default() += bytes;
        if self.0.len() > StepSizes::KEPT {
            self.0.pop_first();
        }
    }

    pub fn largest_bytes(&self) -> u64 {
        self.0.values().copied().max().unwrap_or(0)
    }
}

impl Tuning {
    /// For slices that wait to be analysed. Past a second or two of traffic they wait as well at the tap.
    pub fn queue_bytes(&self) -> u64 {
        (self.usable_bytes / 16).min(1 << 30)
    }

    /// For late slices that wait for their shards' next steps. More are analysed at once.
    pub fn late_bytes(&self) -> u64 {
        self.queue_bytes() / 2
    }

    /// For one commit. Six times this may be in memory: the commit being made; those being stored; the newest one's
    /// files, from when they are joined until there is room among those; copies from other nodes; shards being loaded or
    /// repaired; and files being published.
    pub fn commit_bytes(&self) -> u64 {
        (self.usable_bytes / 20).clamp(self.usable_bytes.min(LEAST_USABLE_BYTES) / 16, 512 << 20)
    }

    /// For the step that the node waits for. A step waits before its commit is made, so it can use most of the
    /// memory for commits. A larger one comes in parts, as its shards are analysed.
    pub fn window_bytes(&self) -> u64 {
        self.queue_bytes() + 4 * self.commit_bytes()
    }

    /// For the servers of a roll-up. [`PROGRAM_BYTES`] has room for only a few, and the rest is slack that small budgets lack.
    pub fn roll_up_bytes(&self) -> u64 {
        self.usable_bytes / 6
    }

    /// How many files one node's outbox may hold. Every node keeps the list of all.
    pub(crate) fn outbox_files(&self, nodes: usize) -> usize {
        let list_bytes = self.usable_bytes.max(LEAST_USABLE_BYTES) / 2;
        (list_bytes / OUTBOX_FILE_BYTES / nodes.max(1) as u64).min(MOST_OUTBOX_FILES) as usize
    }

    /// Each shard's share of the tables. Any shard may have to be loaded whole by the `smallest` node, so it gets no
    /// more than it would there with an even share of the shards, or than that node can spare.
    pub(crate) fn shard_bytes(
        &self,
        smallest: Option<Smallest>,
        cluster: &ClusterState,
        owned_shards: usize,
        step_bytes: u64,
        list_bytes: u64,
    ) -> u64 {
        let share = |tuning: &Tuning, shards| {
            tuning.table_bytes(cluster, shards, step_bytes, list_bytes) / shards.max(1) as u64
        };
        let limit = |Smallest { tuning, shards }| share(&tuning, shards).max(tuning.usable_bytes / 16);
        share(self, owned_shards).min(smallest.map_or(u64::MAX, limit))
    }

    /// The memory for connection tables: what slices and commits leave. Some things can outgrow their
    /// reserves as the cluster runs, and take the excess from here: a step of `step_bytes`, many taps, long chains of deltas,
    /// a long outbox, address lists of `list_bytes`, and a shard that is larger than two commits, since it is loaded whole.
    pub(crate) fn table_bytes(
        &self,
        cluster: &ClusterState,
        owned_shards: usize,
        step_bytes: u64,
        list_bytes: u64,
    ) -> u64 {
        let rest_bytes = self.usable_bytes - self.queue_bytes() - 6 * self.commit_bytes();
        // Longer steps make fewer deltas, and leave their reserve to the tables. The least budgets need it all the same.
        let shards = u64::from(cluster.layout.shards);
        let spared_deltas =
            RESERVED_DELTAS.saturating_sub(DEFAULT_IDLE_TIMEOUT / cluster.layout.step + SPARE_DELTAS);
        let spared_bytes = (spared_deltas * shards * OBJECT_REF_BYTES)
            .min(self.usable_bytes.saturating_sub(LEAST_USABLE_BYTES) / 8);
        let rest_bytes = rest_bytes + spared_bytes;
        // The rest of a step that comes in parts waits while its first shards are committed.
        let overlap_bytes = step_bytes.saturating_sub(self.window_bytes()).min(4 * self.commit_bytes());
        let deltas: u64 = cluster.shards().map(|(_, shard)| shard.chain.len() as u64).sum();
        let outbox_files: u64 = cluster.members.iter().map(|member| member.outbox.len() as u64).sum();
        let grown_bytes = tap_bytes(cluster.taps.iter().filter(|tap| !tap.retired).count(), owned_shards)
            + overlap_bytes
            + list_bytes
            + outbox_files.saturating_sub(RESERVED_OUTBOX_FILES) * OUTBOX_FILE_BYTES
            + (deltas * OBJECT_REF_BYTES)
                .saturating_sub(RESERVED_DELTAS * shards * OBJECT_REF_BYTES - spared_bytes)
            + cluster
                .shards()
                .map(|(_, shard)| shard.state_bytes())
                .max()
                .unwrap_or(0)
                .saturating_sub(2 * self.commit_bytes());
        // Rounded to 32nds, so that the shards' budgets seldom change.
        let part_bytes = (rest_bytes / 32).max(1);
        rest_bytes - (grown_bytes / part_bytes).min(28) * part_bytes
    }
}

#[cfg(test)]
impl Tuning {
    pub(crate) fn with_usable_bytes(usable_bytes: u64) -> Tuning {
        Tuning {
            max_lag: Default::default(),
            commit_interval: Default::default(),
            failure_timeout: Default::default(),
            workers: 1,
            memory_bytes: 0,
            usable_bytes,
            outbox_bytes: 0,
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::state::{Delta, ObjectRef, OutboxFile};
    use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId, ShardId};
    use crosstap_timing::Micros;

    #[test]
    fn the_least_budget_that_the_error_names_is_accepted() {
        for (shards, taps, workers, least_mib) in [(96, 4, 1, 79), (1024, 4, 1, 100), (1024, 140, 8, 204)] {
            let error = usable_bytes((least_mib - 1) * MIB, shards, taps, workers).unwrap_err();
            assert!(error.to_string().ends_with(&format!("at least {least_mib} MiB")), "{error}");
            assert!(usable_bytes(least_mib * MIB, shards, taps, workers).unwrap() >= LEAST_USABLE_BYTES);
        }
    }

    /// Nodes with 16 shards, two workers and 12.5 MiB usable have had up to 78 MiB resident.
    #[test]
    fn a_small_budget_has_room_for_the_code_and_a_larger_one_pays_nothing_for_that() {
        for mib in 64..256 {
            let Ok(usable) = usable_bytes(mib * MIB, 16, 4, 2) else { continue };
            assert!(mib >= 78 && usable >= LEAST_USABLE_BYTES, "{mib} MiB are accepted");
            assert!(usable < usable_bytes((mib + 1) * MIB, 16, 4, 2).unwrap());
        }
        let fixed_bytes =
            PROGRAM_BYTES + 2 * (WORKER_BYTES + SegmentBatch::RESERVED_BYTES as u64) + 16 * SHARD_BYTES;
        assert_eq!(usable_bytes(128 * MIB, 16, 4, 2).unwrap(), 124 * MIB - fixed_bytes);
    }

    #[test]
    fn a_budget_that_is_enough_for_one_worker_is_not_refused_for_the_default_number() {
        assert_eq!(
            [190, 192, 512, 4096].map(|mib| affordable_workers(mib * MIB, 1024, 140, 16)),
            [1, 2, 8, 16]
        );
        assert!(usable_bytes(190 * MIB, 1024, 140, 1).is_ok());
    }

    /// Its first shard has so many deltas, each of this length.
    pub fn cluster_with_chain(deltas: usize, len: u64) -> ClusterState {
        let id = ObjectId {
            commit: CommitId { node: NodeId(0), epoch: 0, sequence: 0 },
            content: Content::Delta(ShardId(0)),
        };
        let object = ObjectRef { id, len, checksum: 0, holders: Default::default() };
        let mut cluster = ClusterState::sample(&[CaptureTime::ZERO, CaptureTime::ZERO]);
        std::sync::Arc::make_mut(&mut cluster.shards[0]).chain =
            vec![Delta { object, position: CaptureTime::ZERO, open_connections: 0 }; deltas];
        cluster
    }

    #[test]
    fn tables_make_room_for_a_large_shard_and_for_long_chains() {
        let tuning = Tuning::with_usable_bytes(512 * MIB);
        let table_mib = |deltas, len| tuning.table_bytes(&cluster_with_chain(deltas, len), 1, 0, 0) / MIB;
        assert_eq!([table_mib(9, KIB), table_mib(9, 10 * MIB), table_mib(100_000, 0)], [326, 295, 306]);
    }

    #[test]
    fn tables_make_room_for_the_longest_outbox_and_for_address_lists() {
        let (tuning, mut cluster) = (Tuning::with_usable_bytes(16 * MIB), cluster_with_chain(1, 0));
        let [whole, beside_lists] = [0, 4 * MIB].map(|lists| tuning.table_bytes(&cluster, 1, 0, lists) / MIB);
        let object = cluster.shards[0].chain[0].object.clone();
        for number in 0..9 * tuning.outbox_files(9) {
            let id = ObjectId { content: Content::File(number as _), ..object.id };
            let file = OutboxFile { object: object.clone(), path: String::new(), deadlines: Vec::new() };
            std::sync::Arc::make_mut(&mut cluster.members[0]).outbox.insert(id, file.into());
        }
        assert_eq!([whole, beside_lists, tuning.table_bytes(&cluster, 1, 0, 0) / MIB], [10, 6, 3]);
        assert_eq!(Tuning::with_usable_bytes(256 * MIB).outbox_files(21), 5120);
    }

    /// See journal/bugs/small-node-among-large.md.
    #[test]
    fn a_small_node_has_room_for_a_shard_of_a_large_one() {
        let [small, large] =
            [96, 768].map(|mib| Tuning::with_usable_bytes(usable_bytes(mib * MIB, 12, 4, 2).unwrap()));
        // It is one of four, and its deltas take half as much as its table may.
        let shard_bytes = large.shard_bytes(
            Some(Smallest { tuning: small, shards: 4 }),
            &cluster_with_chain(0, 0),
            4,
            0,
            0,
        ) / 2;
        let table_bytes = small.table_bytes(&cluster_with_chain(1, shard_bytes), 6, 0, 0);
        assert!(table_bytes + shard_bytes <= small.usable_bytes, "a large node's shard does not fit");
    }

    /// An open bug, in the same journal file.
    #[test]
    #[should_panic(expected = "a large node's commit does not fit")]
    fn a_small_node_has_room_for_a_commit_of_a_large_one() {
        let [small, large] =
            [96, 2048].map(|mib| Tuning::with_usable_bytes(usable_bytes(mib * MIB, 12, 4, 2).unwrap()));
        // With two nodes, the other gets a copy of all of it.
        assert!(large.commit_bytes() <= small.usable_bytes, "a large node's commit does not fit");
    }

    #[test]
    fn the_guides_smallest_budget_holds_its_tables_with_batches_of_two_seconds() {
        let (tuning, mut cluster) = (
            Tuning::with_usable_bytes(usable_bytes(256 * MIB, 1024, 14, 2).unwrap()),
            ClusterState::sample(&[CaptureTime::ZERO; 1024]),
        );
        let table_mib = [250, 2000].map(Micros::from_millis).map(|step| {
            cluster.layout.step = step;
            tuning.table_bytes(&cluster, 512, 0, 0) / MIB
        });
        assert_eq!(table_mib, [106, 120]);
    }
}
