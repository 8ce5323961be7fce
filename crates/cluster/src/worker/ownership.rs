//! Checks whether stored connections were sharded under a given key, which shows whether a data directory is this cluster's.

use std::collections::BTreeSet;

use bytes::Bytes;
use crosstap_protocol::ids::ShardId;
use crosstap_slice::Sharding;
use crosstap_timing::CaptureTime;

use super::ShardState;
use super::tables::ShardTables;
use crate::state::{ClusterState, ShardMode};

/// Under another key, all of so many connections would be in their shards once in 2^32 times at most.
const PROOF: usize = 32;

/// What fits under another key less than once in so many times is not put down to chance.
const CHANCE: u64 = 1 << 20;

/// Whether the connections in `deltas` are in the shards that `hash_key` gives them. `None` if they are too few to tell.
///
/// The newest come first. Earlier releases founded a cluster over another's deltas, and kept those.
pub fn is_sharded_under(
    hash_key: [u8; 16],
    cluster: &ClusterState,
    deltas: impl Iterator<Item = (ShardId, Bytes)>,
) -> Option<bool> {
    let sharding = Sharding::new(hash_key, cluster.layout.shards);
    let mut fitting = BTreeSet::new();
    for (id, delta) in deltas {
        let state = ShardState {
            shard: id,
            position: CaptureTime::ZERO,
            deltas: vec![delta],
            mode: ShardMode::Running,
        };
        let Ok((tables, _)) = ShardTables::load(&state, cluster.settings.schedule.clone().into(), hash_key)
        else {
            continue;
        };
        for key in tables.tracker.some_keys() {
            if sharding.shard_of(&key) != id.0 {
                let odds = u64::from(cluster.layout.shards).saturating_pow(fitting.len() as u32);
                return (odds < CHANCE).then_some(false);
            }
            fitting.insert(key);
            if fitting.len() == PROOF {
                // One shard has them all under any key.
                return (cluster.layout.shards > 1).then_some(true);
            }
        }
    }
    None
}
