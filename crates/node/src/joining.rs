//! What a node waits for before it does any work.

use std::sync::Arc;

use crosstap_cluster::node::Input;
use crosstap_consensus::Readiness;
use futures::FutureExt;
use tokio::sync::{mpsc, watch};

use crate::handle::DriverEvent;
use crate::replica::Replica;

/// Waits until the cluster state is no older than this process and names this node, if only as retired. Returns the
/// store's inputs from that time. Taps that connect are turned away, and try again.
pub async fn await_log(
    name: &str,
    mut readiness: watch::Receiver<Readiness>,
    mut state: watch::Receiver<Arc<Replica>>,
    events: &mut mpsc::UnboundedReceiver<DriverEvent>,
) -> Vec<Input> {
    let is_named = |state: &Arc<Replica>| state.0.current().members.iter().any(|node| node.spec.name == name);
    let known = async {
        readiness.wait_for(|readiness| *readiness == Readiness::Ready).await.map(drop)?;
        // The entry that adds a node comes after the node's start if `add-node` was slow.
        if !is_named(&state.borrow()) {
            tracing::info!("node {name} waits to be added by `crosstap admin add-node`");
        }
        state.wait_for(is_named).await.map(drop)
    };
    let (mut known, mut held) = (std::pin::pin!(known.fuse()), Vec::new());
    loop {
        let event = tokio::select! {
            biased;
            Some(event) = events.recv() => event,
            Ok(()) = &mut known => return held,
        };
        if let DriverEvent::Input(input @ (Input::Holding { .. } | Input::Damaged { .. })) = event {
            held.push(input);
        }
    }
}

#[cfg(test)]
mod tests {
    use crosstap_cluster::settings::{Layout, Rules};
    use crosstap_cluster::state::{ClusterState, StoredState};
    use crosstap_protocol::admin::NodeSpec;
    use crosstap_protocol::status::Membership;
    use crosstap_timing::MICROSECOND;

    use super::*;

    fn state_with(names: &[&str], last: Membership) -> Arc<Replica> {
        let spec = |name: &&str| NodeSpec {
            name: (*name).into(),
            site: "a".into(),
            address: (*name).into(),
            voter: true,
        };
        let rules = Rules { idle_timeout: MICROSECOND, resume_window: MICROSECOND, max_skew: MICROSECOND };
        let layout = Layout { shards: 1, step: MICROSECOND };
        let mut cluster =
            ClusterState::genesis(layout, rules.into(), names.iter().map(spec).collect(), Vec::new());
        Arc::make_mut(cluster.members.last_mut().unwrap()).membership = last;
        Arc::new(Replica(StoredState::from(cluster)))
    }

    #[tokio::test]
    async fn a_node_that_starts_before_it_is_added_waits_for_that() {
        for membership in [Membership::Active, Membership::Retired] {
            let readiness = watch::Sender::new(Readiness::Ready);
            let state = watch::Sender::new(state_with(&["n1"], Membership::Active));
            let (_sender, mut events) = mpsc::unbounded_channel();
            let mut joined =
                std::pin::pin!(await_log("n2", readiness.subscribe(), state.subscribe(), &mut events));
            assert!((&mut joined).now_or_never().is_none(), "it goes on as no member, and exits");
            state.send_replace(state_with(&["n1", "n2"], membership));
            assert!(joined.now_or_never().is_some());
        }
    }
}
