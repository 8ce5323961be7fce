//! The state of Raft's model: the replicated state, and who leads.

use std::collections::BTreeMap;
use std::sync::Arc;

use crosstap_cluster::state::ClusterState;
use crosstap_timing::SteadyTime;

pub struct Raft {
    pub cluster: Arc<ClusterState>,
    pub is_founded: bool,
    /// `admin found` is running.
    pub founding_is_ordered: bool,
    pub leader: Option<usize>,
    /// When the next leader is elected, while this one lacks a majority.
    pub election: Option<SteadyTime>,
    /// The leader stays, but takes no entry, as if it were overloaded.
    pub is_stalled: bool,
    /// Also those that never arrived.
    pub proposals: u64,
    /// For each file that was committed, how many changes of the settings had been ordered by then.
    pub changes_before: BTreeMap<String, usize>,
}

impl Raft {
    pub fn new(genesis: ClusterState) -> Raft {
        Raft {
            cluster: Arc::new(genesis),
            is_founded: false,
            founding_is_ordered: false,
            leader: None,
            election: None,
            is_stalled: false,
            proposals: 0,
            changes_before: BTreeMap::new(),
        }
    }
}
