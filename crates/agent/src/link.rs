//! A tap's connection to one node.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crosstap_clock::steady;
use crosstap_net::{Link, Reader, Service, Tls, Writer};
use crosstap_protocol::messages;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::desk::Desk;

const RETRY_AFTER_FAILURE: Duration = Duration::from_millis(200);
/// An attempt that hangs goes on, but a fresh one starts beside it.
const RETRY_BESIDE_HUNG: Duration = Duration::from_millis(500);
/// Nodes speak four times a second.
const SILENCE: Duration = Duration::from_micros(crosstap_timing::LINK_TIMEOUT_US);
const TRANSMIT_POLL: Duration = Duration::from_micros(crosstap_timing::TRANSMIT_POLL_US);
const MAX_FRAME_BYTES: usize = 64 << 20;
/// A handshake that took longer than this allows was held up by something other than distance.
const MAX_TRANSIT_US: u64 = 200_000;

/// Keeps the buffer's link to `node` up, for as long as the task runs. Trouble with it is a warning
/// only if the link is `vocal`, since all the taps of a process would say the same.
pub async fn maintain(desk: Arc<Desk>, tls: Tls, node: usize, vocal: bool) {
    let warned = AtomicBool::new(false);
    let report = |trouble: String| {
        if vocal {
            warned.store(true, Ordering::Relaxed);
            tracing::warn!(tap = desk.name, "{trouble}");
        } else {
            tracing::debug!(tap = desk.name, "{trouble}");
        }
    };
    loop {
        let (link, transit_us) = connect(&desk, &tls, node, report).await;
        let name = {
            let mut state = desk.state.lock();
            state.buffer.handle_connected(node);
            state.buffer.nodes()[node].name.clone()
        };
        if warned.swap(false, Ordering::Relaxed) {
            tracing::info!(tap = desk.name, "connected to node {name}");
        }
        let ((reader, writer), heard) = (link.split(), Notify::new());
        let error = tokio::select! {
            Err(error) = receive(&desk, node, reader, transit_us, &heard) => error,
            Err(error) = transmit(&desk, node, writer, &heard) => error,
        };
        desk.state.lock().buffer.handle_disconnected(node);
        report(format!("lost node {name}: {error}"));
        sleep(RETRY_AFTER_FAILURE).await;
    }
}

/// A new link, and an upper bound on the time that a message spends on it.
async fn connect(desk: &Desk, tls: &Tls, node: usize, report: impl Fn(String)) -> (Link, u64) {
    let (mut attempts, mut next_attempt, mut reported) = (JoinSet::new(), Instant::now(), Vec::new());
    loop {
        let attempt = tokio::select! {
            Some(Ok(attempt)) = attempts.join_next() => attempt,
            () = sleep_until(next_attempt) => {
                let (target, tls) = (desk.state.lock().buffer.nodes()[node].clone(), tls.clone());
                attempts.spawn(async move {
                    let began_at = steady();
                    let link = tls.connect(&target.address, &target.name, Service::Feed).await?;
                    io::Result::Ok((link, MAX_TRANSIT_US.min((steady() - began_at) / crosstap_timing::HANDSHAKE_ROUND_TRIPS)))
                });
                next_attempt = Instant::now() + RETRY_BESIDE_HUNG;
                continue;
            }
        };
        match attempt {
            Ok(connected) => {
                desk.state.lock().strangers.remove(&node);
                return connected;
            }
            Err(error) => {
                if !reported.contains(&error.kind()) {
                    reported.push(error.kind());
                    report(format!("cannot reach {error}; trying on"));
                }
                let mut state = desk.state.lock();
                if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) {
                    state.strangers.insert(node);
                }
                state.connect_error = Some(error.to_string());
                next_attempt = next_attempt.min(Instant::now() + RETRY_AFTER_FAILURE);
            }
        }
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
