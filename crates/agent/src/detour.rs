//! Finds a tap's way to a node through another node, while the direct way is dark.
//!
//! The leader fences a node that misses a tap, so this has to be quicker than that. But a node that is paused or busy is
//! silent too, and no detour helps there. So one is taken only while the node's host does not answer a SYN.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crosstap_net::{Client, TargetNode, TlsLink};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::shared::SharedTap;

/// The pause between two attempts doubles from the first to the second. A dead node is tried by every tap.
const PAUSES: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(16)];
/// The least time that a SYN has for its answer before a relay is called too.
const HEAD_START: Duration = Duration::from_millis(50);
/// Two new links, one inside the other.
const ATTEMPT_LIMIT: Duration = crosstap_timing::NEW_LINK.times(2).to_duration();
/// A detour is kept for so long, since each change of the way sends the uncommitted slices again.
const LEAST_STAY: Duration = Duration::from_secs(10);

/// The way to a host is cut if its SYNs, of which ten go out a second, get no answer for so long.
const CUT: Duration = Duration::from_millis(500);

/// What all links of one tap share.
pub struct Detours {
    shared: Arc<SharedTap>,
    client: Client,
    /// The nodes that are heard on a direct link, each with its round trip.
    relays: Mutex<BTreeMap<usize, Duration>>,
}

impl Detours {
    pub fn new(shared: Arc<SharedTap>, client: Client) -> Detours {
        Detours { shared, client, relays: Mutex::default() }
    }

    /// Says whether `node` is heard on a direct link, and with what round trip.
    pub fn set_relay(&self, node: usize, round_trip: Option<Duration>) {
        match round_trip {
            Some(round_trip) => self.relays.lock().insert(node, round_trip),
            None => self.relays.lock().remove(&node),
        };
    }

    /// Tries the other nodes in turn, the nearest first. Returns a link to `node`, and how long it took to make.
    pub async fn find(&self, node: usize, round_trip: Duration) -> (TlsLink, Duration) {
        let (mut pause, mut failures) = (PAUSES[0], 0);
        loop {
            let attempt = async {
                sleep(HEAD_START + round_trip).await;
                let (relay, began) = (self.shared.target(self.relay(node, failures)?), Instant::now());
                let name = self.shared.state.lock().buffer.nodes()[node].name.clone();
                let link = timeout(ATTEMPT_LIMIT, self.client.connect_through(&relay, &name)).await;
                failures += 1;
                Some((link.ok()?.ok()?, began.elapsed()))
            };
            let target = self.shared.target(node);
            tokio::select! {
                biased;
                true = self.client.is_reachable(&target) => {}
                found = attempt => if let Some(found) = found {
                    return found;
                },
            }
            sleep(pause).await;
            pause = PAUSES[1].min(2 * pause);
        }
    }

    /// Whether the way to `node` is cut. If so, it returns once that is quick again, and a link has had the time to show it.
    pub async fn wait_out_cut(&self, node: usize, round_trip: Duration) -> bool {
        let (target, quick) = (self.shared.target(node), 2 * (HEAD_START + round_trip));
        let began = Instant::now();
        if !self.client.is_reachable(&target).await || began.elapsed() < CUT + quick {
            return false;
        }
        // A full queue answers late too, and then again.
        while tokio::join!(timeout(quick, self.client.is_reachable(&target)), sleep(quick)).0.is_err() {
            sleep(CUT).await;
        }
        true
    }

    /// Returns when a detour to `node` should end.
    pub async fn until_needless(&self, node: usize) {
        sleep(LEAST_STAY).await;
        while !timeout(PAUSES[0], self.client.is_reachable(&self.shared.target(node))).await.unwrap_or(false)
        {
            sleep(4 * PAUSES[0]).await;
        }
    }

    fn relay(&self, node: usize, failures: usize) -> Option<usize> {
        let mut relays = Vec::from_iter(self.relays.lock().iter().map(|(&relay, &trip)| (trip, relay)));
        relays.retain(|&(_, relay)| relay != node && self.shared.state.lock().buffer.is_connected(relay));
        relays.sort_unstable();
        Some(relays[failures.checked_rem(relays.len())?].1)
    }
}

impl SharedTap {
    /// Where to call a node.
    pub fn target(&self, node: usize) -> TargetNode {
        let state = self.state.lock();
        let node = &state.buffer.nodes()[node];
        let other = state.other_addresses.get(&node.name).unwrap_or(&node.address);
        TargetNode::new(&node.name, &node.address).or_at(other)
    }
}
