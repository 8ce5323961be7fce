//! A tap's connection to one node.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use crosstap_net::{Link, Reader, Retry, Session, Target, Writer};
use crosstap_protocol::messages;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::desk::Desk;

/// Nodes speak four times a second.
const SILENCE: Duration = Duration::from_micros(crosstap_timing::LINK_TIMEOUT_US);
const TRANSMIT_POLL: Duration = Duration::from_micros(crosstap_timing::TRANSMIT_POLL_US);
const MAX_FRAME_BYTES: usize = 64 << 20;
/// A handshake that took longer than this allows was held up by something other than distance.
const MAX_TRANSIT_US: u64 = 200_000;

/// Carries messages between the tap's buffer and one node, for as long as its task runs.
pub struct NodeSession {
    desk: Arc<Desk>,
    /// An index into the buffer's nodes.
    node: usize,
    /// Whether trouble is logged as a warning. One tap of a process does so, since all would say the same.
    warns: bool,
    has_warned: bool,
    /// The kinds of error that were logged since the last link was made.
    logged: Vec<ErrorKind>,
}

impl NodeSession {
    pub fn new(desk: Arc<Desk>, node: usize, warns: bool) -> NodeSession {
        NodeSession { desk, node, warns, has_warned: false, logged: Vec::new() }
    }

    fn log(&mut self, trouble: &str) {
        if self.warns {
            self.has_warned = true;
            tracing::warn!(tap = self.desk.name, "{trouble}");
        } else {
            tracing::debug!(tap = self.desk.name, "{trouble}");
        }
    }
}

impl Session for NodeSession {
    const RETRY: Retry = Retry::Persistent;

    fn target(&self) -> Target {
        let state = self.desk.state.lock();
        let node = &state.buffer.nodes()[self.node];
        Target::new(&node.name, &node.address)
    }

    async fn wait_for_demand(&mut self) -> bool {
        true
    }

    async fn use_link(&mut self, link: Link, handshake: Duration) {
        let (desk, node) = (&*self.desk, self.node);
        // An upper bound on the time that a message spends on the link.
        let transit_us =
            MAX_TRANSIT_US.min(handshake.as_micros() as u64 / crosstap_timing::HANDSHAKE_ROUND_TRIPS);
        let name = {
            let mut state = desk.state.lock();
            state.strangers.remove(&node);
            state.buffer.handle_connected(node);
            state.buffer.nodes()[node].name.clone()
        };
        self.logged.clear();
        if std::mem::take(&mut self.has_warned) {
            tracing::info!(tap = desk.name, "connected to node {name}");
        }
        let ((reader, writer), heard) = (link.split(), Notify::new());
        let error = tokio::select! {
            Err(error) = receive(desk, node, reader, transit_us, &heard) => error,
            Err(error) = transmit(desk, node, writer, &heard) => error,
        };
        desk.state.lock().buffer.handle_disconnected(node);
        self.log(&format!("lost node {name}: {error}"));
    }

    fn handle_connect_error(&mut self, error: io::Error) {
        if !self.logged.contains(&error.kind()) {
            self.logged.push(error.kind());
            self.log(&format!("cannot reach {error}; trying on"));
        }
        let mut state = self.desk.state.lock();
        if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) {
            state.strangers.insert(self.node);
        }
        state.connect_error = Some(error.to_string());
    }
}

async fn receive(
    desk: &Desk,
    node: usize,
    mut reader: Reader,
    transit_us: u64,
    heard: &Notify,
) -> io::Result<()> {
    loop {
        let silent = |_| io::Error::other(format!("it has said nothing for {SILENCE:?}"));
        let frame = timeout(SILENCE, reader.recv(MAX_FRAME_BYTES)).await.map_err(silent)??;
        let frame = frame.ok_or_else(|| io::Error::other("it closed the connection"))?;
        desk.handle_message(node, messages::decode(&frame).map_err(io::Error::other)?, transit_us);
        heard.notify_one();
    }
}

/// Asks for a message only when the last one has left, so that a slow node's backlog stays in the buffer.
async fn transmit(desk: &Desk, node: usize, mut writer: Writer, heard: &Notify) -> io::Result<()> {
    let mut pushed = desk.pushed.subscribe();
    loop {
        match desk.poll_transmit(node) {
            Some(message) => writer.send(&message.encode()).await?,
            None => tokio::select! {
                _ = pushed.changed() => {}
                () = heard.notified() => {}
                () = sleep(TRANSMIT_POLL) => {}
            },
        }
    }
}
