//! Says how this node stands now: whether it reaches most voters, and whether its log takes writes. It needs no leader.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::Consensus;
use crate::boot::is_quorum;
use crate::interface::Machine;
use crate::rpc::{CallTimeouts, RaftRequest};

/// A write of the log that takes longer than this is no use to a quorum.
const STUCK: Duration = Duration::from_secs(2);

impl<M: Machine> Consensus<M> {
    /// Whether a write of the log hangs. The node still applies entries from memory, so nothing else shows it.
    pub fn is_log_stuck(&self) -> bool {
        self.local.store.writing_for() > STUCK
    }

    /// Whether the disk returns this node's log as it was written. If not, it is written anew. It blocks.
    pub fn check_log(&self) -> std::io::Result<bool> {
        self.local.store.check()
    }

    /// Whether most voters answer a call that is made now. Their links have then brought the revocations that they know.
    pub async fn reaches_most_voters(&self) -> bool {
        let local = &*self.local;
        let Some((group, _)) = local.store.image().membership() else { return false };
        let call = async |name| {
            let address = group.get_node(&name)?;
            local.dialer.call(&name, address, &RaftRequest::Report, CallTimeouts::REPORT).await.ok()?;
            Some(name)
        };
        let mut answers =
            FuturesUnordered::from_iter(group.voter_ids().filter(|name| *name != local.name).map(call));
        // Until this node has its floor, its own disk may have lost something.
        let mut heard = BTreeSet::from_iter(local.raft.get().map(|_| local.name.clone()));
        while !is_quorum(&group, |name| heard.contains(name)) {
            let Some(answer) = answers.next().await else { return false };
            heard.extend(answer);
        }
        true
    }
}
