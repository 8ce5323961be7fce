//! How a leader gives up its office.

use std::time::Duration;

use openraft::RaftMetrics;
use openraft::async_runtime::WatchReceiver;

use crate::Consensus;
use crate::backlog::others_could_lead;
use crate::interface::Machine;
use crate::local::Local;
use crate::machine::Raft;
use crate::membership::hand_over;
use crate::types::Types;

/// How long it then stays out of elections, which its longer log would win.
const STAND_BACK: Duration = Duration::from_secs(4);
/// Time for the entries that are on their way to reach the heir, which declines without them.
const LAST_ENTRIES: Duration = crosstap_timing::ROUND_TRIP.to_duration();

impl<M: Machine> Consensus<M> {
    /// If this node leads, asks another voter to take over: `heir`, unless that is behind or not given. If the others
    /// can have a leader, this node no longer counts itself as one, however long they take.
    pub async fn step_down(&self, heir: Option<&str>) {
        let Some(raft) = self.local.raft.get().filter(|raft| raft.is_leader()) else { return };
        let can_be_succeeded =
            others_could_lead(&raft.metrics().borrow_watched(), &self.local.dialer.slow_disks);
        if can_be_succeeded && resign(&self.local, raft) {
            let (local, raft) = (self.local.clone(), raft.clone());
            tokio::spawn(async move { await_successor(&local, &raft, LAST_ENTRIES).await });
        }
        hand_over(raft, heir).await;
    }
}

/// Returns false if it has resigned already. Otherwise [`await_successor`] must follow.
pub fn resign<M: Machine>(local: &Local<M>, raft: &Raft<M>) -> bool {
    if local.has_resigned.send_replace(true) {
        return false;
    }
    local.publish_leader(None);
    let raft = raft.clone();
    raft.runtime_config().elect(false);
    tokio::spawn(async move {
        tokio::time::sleep(STAND_BACK).await;
        raft.runtime_config().elect(true);
    });
    true
}

/// Falls silent after `grace`. There may be no heir, or it may decline or never hear of it, and then any message that
/// trickles through would put the election off. If no successor comes, this node leads again.
pub async fn await_successor<M: Machine>(local: &Local<M>, raft: &Raft<M>, grace: Duration) {
    let is_succeeded = |metrics: &RaftMetrics<Types>| !metrics.state.is_leader();
    if raft.wait(Some(grace)).metrics(is_succeeded, "the heir").await.is_err() {
        local.dialer.is_mute.send_replace(true);
        _ = raft.wait(Some(STAND_BACK - grace)).metrics(is_succeeded, "a successor").await;
        local.dialer.is_mute.send_replace(false);
    }
    local.has_resigned.send_replace(false);
}
