//! What a shard's new standby copies in advance.
//!
//! A shard stands still while its next owner fetches its state, and on busy links that takes seconds. So a standby
//! fetches the deltas from before its time while the shard is still running.

use crosstap_protocol::ids::NodeId;

use super::rule::{CopyRule, holders_where};
use crate::state::{ClusterState, ObjectRef};

/// This much is fetched so quickly that it need not be copied in advance.
pub(crate) const QUICK_FETCH_BYTES: u64 = 1 << 20;

/// The deltas that `me` should copy. Each shard's newest come first, since the oldest will soon be replaced.
///
/// Those with a holder that is down are left to the repair, which waits until the failover is over.
pub(super) fn lacking_deltas(cluster: &ClusterState, me: NodeId) -> impl Iterator<Item = &ObjectRef> {
    let rule = CopyRule::of(cluster);
    cluster
        .shards()
        .filter(move |(_, shard)| shard.standby == Some(me) && shard.lacking_bytes(me) > QUICK_FETCH_BYTES)
        .flat_map(|(_, shard)| shard.chain.iter().rev().map(|delta| &delta.object))
        .filter(move |object| !object.holders.contains(&me))
        .filter(move |object| rule.is_met(&holders_where(object, |node| cluster.member(node).up)))
}
