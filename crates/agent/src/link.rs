//! A tap's connection to one node.

use std::io::{self, ErrorKind};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crosstap_net::{LinkReader, LinkWriter, Retry, Session, TargetNode, TlsLink};
use crosstap_protocol::messages::{self, ToNode, ToTap};
use crosstap_timing::{MICROSECOND, Micros};
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::detour::Detours;
use crate::link_log::{LinkLog, Trouble};
use crate::shared::SharedTap;

/// A node sends more than a message a second, so a link that is silent for this long is dead.
pub const LINK_TIMEOUT: Duration = crosstap_timing::LINK_TIMEOUT.to_duration();
/// After so long a silence, the tap looks for another way to the node.
const DOUBTFUL: Duration = crosstap_timing::SILENT.plus(crosstap_timing::TRANSMIT_POLL).to_duration();
/// Idle links wake at multiples of this on the wall clock. So all of a process's do so together, and a node gets the
/// heartbeats of many taps in one wake-up.
const WAKE_GRID: Micros = crosstap_timing::TRANSMIT_POLL;
/// Messages that are ready together leave in one write, until it is this large.
const SMALL_WRITE_BYTES: usize = 4 << 10;
const MAX_FRAME_BYTES: usize = 64 << 20;
/// A handshake that took longer than this allows was held up by something other than distance.
const MAX_TRANSIT: Micros = Micros::from_millis(200);

/// Carries messages between the tap's buffer and one node, for as long as its task runs.
pub struct NodeLink {
    shared: Arc<SharedTap>,
    detours: Arc<Detours>,
    /// An index into the buffer's nodes.
    node: usize,
    /// Whether trouble is logged as a warning. One tap of a process does so, since all would say the same.
    warns: bool,
    log: LinkLog,
}

impl NodeLink {
    pub fn new(shared: Arc<SharedTap>, detours: Arc<Detours>, node: usize, warns: bool) -> NodeLink {
        NodeLink { shared, detours, node, warns, log: LinkLog::default() }
    }

    /// Uses a link until it fails, or until there is a better way. Returns the detour that takes its place, if any.
    async fn carry(&mut self, link: TlsLink, handshake: Duration) -> Option<(TlsLink, Duration)> {
        let (shared, detours, node) = (&*self.shared, &*self.detours, self.node);
        // An upper bound on the time that a message spends on the link.
        let transit =
            MAX_TRANSIT.min(Micros::from_duration(handshake) / crosstap_timing::HANDSHAKE_ROUND_TRIPS);
        let name = {
            let mut state = shared.state.lock();
            state.incompatible_nodes.remove(&node);
            state.answering_nodes.insert(node);
            state.buffer.nodes()[node].name.clone()
        };
        let (resetter, is_relayed) = (link.resetter(), link.is_relayed());
        if is_relayed && self.warns {
            tracing::warn!(
                tap = shared.name,
                "the way to node {name} is dark, and goes through another node"
            );
        }
        let (doubt, mut next) = (watch::Sender::new(false), None);
        let ((mut reader, writer), heard) = (link.split(), Notify::new());
        let handle_heard = |may_free_data| {
            if may_free_data {
                heard.notify_one();
            }
            if self.log.handle_message() && self.warns {
                tracing::info!(tap = shared.name, "connected to node {name}");
            }
        };
        let (trouble, error) = match meet(shared, node, &mut reader).await {
            Ok(true) => tokio::select! {
                Err(error) = receive(shared, node, reader, transit, &doubt, handle_heard) => (Trouble::Lost, error),
                detour = find_detour(detours, node, transit.to_duration(), is_relayed, doubt.subscribe()) => {
                    next = Some(detour);
                    (Trouble::Lost, io::Error::other("it does not answer"))
                }
                () = until_stale(detours, node, transit.to_duration(), doubt.subscribe()), if !is_relayed => {
                    (Trouble::Lost, io::Error::other("its link has not recovered from a cut"))
                }
                () = detours.until_needless(node), if is_relayed => {
                    (Trouble::Lost, io::Error::other("the detour is no longer needed"))
                }
                Err(error) = transmit(shared, node, writer, is_relayed, &heard) => (Trouble::Lost, error),
            },
            Ok(false) => {
                (Trouble::OtherCluster, io::Error::other("it is in another cluster than this tap feeds"))
            }
            Err(error) => (Trouble::Lost, error),
        };
        detours.set_relay(node, None);
        // A node that still hears this agent would take a close for its death.
        if let Err(error) = resetter.and_then(|reset| reset()) {
            tracing::debug!(tap = shared.name, "cannot reset the link to node {name}: {error}");
        }
        let mut state = shared.state.lock();
        state.buffer.handle_disconnected(node);
        // A node ends the link of a successor that holds for long, as it does any that it has not welcomed.
        let is_expected = state.buffer.is_leaving()
            || !state.buffer.is_called(node)
            || state.buffer.is_holding()
            || state.buffer.rejection().is_some()
            || state.buffer.replaced_from().is_some();
        drop(state);
        shared.changed.notify_all();
        if !is_expected {
            self.log(trouble, &format!("lost node {name}: {error}"));
        }
        next
    }

    fn log(&mut self, trouble: Trouble, text: &str) {
        if !self.log.handle_trouble(trouble) {
            return;
        }
        if self.warns {
            tracing::warn!(tap = self.shared.name, "{text}");
        } else {
            tracing::debug!(tap = self.shared.name, "{text}");
        }
    }
}

impl Session for NodeLink {
    const RETRY: Retry = Retry::Persistent;

    fn target(&self) -> TargetNode {
        self.shared.target(self.node)
    }

    async fn wait_for_demand(&mut self) -> bool {
        !self.shared.state.lock().buffer.is_leaving()
    }

    async fn use_link(&mut self, link: TlsLink, handshake: Duration) {
        let mut next = Some((link, handshake));
        while let Some((link, handshake)) = next {
            next = self.carry(link, handshake).await;
        }
    }

    fn detour(&self) -> impl Future<Output = (TlsLink, Duration)> + Send + use<> {
        let (detours, node) = (Arc::clone(&self.detours), self.node);
        async move {
            sleep(DOUBTFUL / 2).await;
            detours.find(node, Duration::ZERO).await
        }
    }

    fn handle_connect_error(&mut self, error: io::Error) {
        let trouble = Trouble::Unreachable(error.kind());
        if error.kind() == ErrorKind::Unsupported && self.shared.state.lock().buffer.is_holding() {
            self.shared.state.lock().has_met_other_release = true;
            self.shared.state.lock().answering_nodes.insert(self.node);
            return self.log(trouble, &format!("holding packets until the nodes are upgraded: {error}"));
        }
        self.log(trouble, &format!("cannot reach {error}; trying on"));
        let mut state = self.shared.state.lock();
        if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) {
            state.incompatible_nodes.insert(self.node);
        }
        state.answering_nodes.remove(&self.node);
        state.connect_error = Some(error.to_string());
    }
}

/// Hands the link to the buffer once the tap follows the node's cluster. Returns false if that does not happen soon.
async fn meet(shared: &SharedTap, node: usize, reader: &mut LinkReader) -> io::Result<bool> {
    let introduction = next_message(reader).await?;
    let (mut pushed, began) = (shared.pushed.subscribe(), Instant::now());
    while began.elapsed() < LINK_TIMEOUT {
        if shared.try_to_connect(node, introduction) {
            return Ok(true);
        }
        tokio::select! {
            _ = pushed.changed() => {}
            () = sleep(WAKE_GRID.to_duration()) => {}
            ignored = next_message::<ToTap>(reader) => drop(ignored?),
        }
    }
    Ok(false)
}

async fn next_message<T: DeserializeOwned>(reader: &mut LinkReader) -> io::Result<T> {
    let silent = |_| io::Error::other(format!("it has said nothing for {LINK_TIMEOUT:?}"));
    let frame = timeout(LINK_TIMEOUT, reader.recv(MAX_FRAME_BYTES)).await.map_err(silent)??;
    let frame = frame.ok_or_else(|| io::Error::other("it closed the connection"))?;
    messages::decode(&frame).map_err(io::Error::other)
}

async fn receive(
    shared: &SharedTap,
    node: usize,
    mut reader: LinkReader,
    transit: Micros,
    doubt: &watch::Sender<bool>,
    mut handle_heard: impl FnMut(bool),
) -> io::Result<()> {
    let set_doubt =
        |is_doubtful| doubt.send_if_modified(|was| std::mem::replace(was, is_doubtful) != is_doubtful);
    loop {
        let mut next = pin!(next_message(&mut reader));
        let message = match timeout(DOUBTFUL, &mut next).await {
            Ok(message) => message?,
            Err(_) => {
                set_doubt(true);
                next.await?
            }
        };
        set_doubt(matches!(message, ToTap::Unheard));
        let may_free_data = !matches!(message, ToTap::Clocks(_));
        shared.handle_message(node, message, transit);
        handle_heard(may_free_data);
    }
}

/// Looks for another way to the node whenever `doubt` is set. Meanwhile the node is no relay for others.
async fn find_detour(
    detours: &Detours,
    node: usize,
    round_trip: Duration,
    is_relayed: bool,
    mut doubt: watch::Receiver<bool>,
) -> (TlsLink, Duration) {
    loop {
        detours.set_relay(node, (!is_relayed).then_some(round_trip));
        _ = doubt.wait_for(|&is_doubtful| is_doubtful).await;
        detours.set_relay(node, None);
        tokio::select! {
            biased;
            _ = doubt.wait_for(|&is_doubtful| !is_doubtful) => {}
            detour = detours.find(node, round_trip) => return detour,
        }
    }
}

/// Returns if the link is doubtful after a cut has healed, since TCP may wait for seconds before it repeats what was lost.
/// The node's old messages may come first.
async fn until_stale(detours: &Detours, node: usize, round_trip: Duration, mut doubt: watch::Receiver<bool>) {
    loop {
        _ = doubt.wait_for(|&is_doubtful| is_doubtful).await;
        if detours.wait_out_cut(node, round_trip).await
            && timeout(DOUBTFUL, doubt.wait_for(|&is_doubtful| is_doubtful)).await.is_ok()
        {
            return;
        }
        _ = doubt.wait_for(|&is_doubtful| !is_doubtful).await;
    }
}

/// Asks for a message only when the last one has left, so that a slow node's backlog stays in the buffer.
async fn transmit(
    shared: &SharedTap,
    node: usize,
    mut writer: LinkWriter,
    is_relayed: bool,
    heard: &Notify,
) -> io::Result<()> {
    let mut pushed = shared.pushed.subscribe();
    while shared.state.lock().buffer.is_connected(node) {
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while bytes < SMALL_WRITE_BYTES
            && let Some(mut message) = shared.poll_transmit(node)
        {
            if let ToNode::Heartbeat(beat) = &mut message {
                beat.is_relayed = is_relayed;
            }
            let frame = message.encode();
            bytes += frame.iter().map(|part| part.len()).sum::<usize>();
            frames.push(frame);
        }
        if !frames.is_empty() {
            writer.send_all(&frames).await?;
        } else if shared.state.lock().buffer.has_left(node) {
            // The node closes the link once it has read everything, and that ends the other half.
            writer.finish().await?;
            std::future::pending().await
        } else {
            tokio::select! {
                _ = pushed.changed() => {}
                () = heard.notified() => {}
                () = sleep(until_heartbeat(shared, node)) => {}
            }
        }
    }
    Err(io::Error::other("it is not in the cluster that this tap now feeds"))
}

fn until_heartbeat(shared: &SharedTap, node: usize) -> Duration {
    let (due, now) = (shared.state.lock().buffer.next_heartbeat(node), crosstap_host::clock::steady());
    let wall = crosstap_host::clock::wall_time();
    ((wall + due.saturating_since(now) + MICROSECOND).ceil(WAKE_GRID) - wall).to_duration()
}
