//! One link from a tap agent.
//!
//! A key that has leaked still makes links after its tap is retired. So until the node has welcomed the feed, a link
//! gets small frames at a slow pace, and not for long.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use crosstap_cluster::node::{Input, LinkId};
use crosstap_cluster::state::ClusterState;
use crosstap_net::{LinkReader, LinkWriter, Tls, TlsLink, serve_relay};
use crosstap_protocol::messages::{self, Introduction, MAX_FEED_FRAME_BYTES, ToNode, ToTap};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::handle::{DriverEvent, Handle};
use crate::quota::{Limits, Quota};

/// A tap that leaves this many messages unread is cut off. It catches up when it reconnects.
const TAP_BACKLOG: usize = 1024;

const SENDING_INTERVAL: Duration = crosstap_timing::HEARTBEAT.times(2).to_duration();

/// Room for a hello or a heartbeat.
const STRANGER_FRAME_BYTES: usize = 4 << 10;
/// After its first few frames, such a link is read no faster than one frame in this time.
const STRANGER_PACE: Duration = Duration::from_millis(10);
const UNPACED_FRAMES: u64 = 8;
/// How long a link lasts without a welcome, or after a rejection. An agent that waits for a leader connects again.
const STRANGER_TIMEOUT: Duration = crosstap_timing::LINK_TIMEOUT.times(2).to_duration();
/// How many links may wait for a welcome, with one tap's key and with all.
const STRANGERS: Limits = Limits { each: 16, all: 16_384 };
/// How many links a node passes on, for one tap and for all.
const RELAYS: Limits = Limits { each: 16, all: 1024 };

#[derive(Clone, Copy, PartialEq)]
enum LinkStanding {
    Unknown,
    Welcome,
    Rejected,
}

/// `cluster` is the one that the node is in. Without one it closes the link.
pub async fn serve(
    name: &str,
    id: LinkId,
    link: TlsLink,
    node: &Handle,
    cluster: Option<u64>,
) -> anyhow::Result<()> {
    let Some(cluster) = cluster else { return Ok(()) };
    static WAITING: Quota<String> = Quota::new(STRANGERS);
    let Some(ticket) = WAITING.take(name.into()) else {
        tracing::debug!(tap = name, "turned a link away: too many wait for a welcome");
        return Ok(());
    };
    let is_direct = link.is_direct();
    let (mut reader, mut writer) = link.split();
    writer.send(&[messages::encode(&Introduction { cluster })]).await?;
    let (outbound, messages) = mpsc::channel(TAP_BACKLOG);
    let to_tap = outbound.downgrade();
    let tell_unheard = || drop(to_tap.upgrade().map(|outbound| outbound.try_send(ToTap::Unheard)));
    node.send(DriverEvent::TapOpened { link: id, name: name.into(), outbound });
    let standing = watch::Sender::new(LinkStanding::Unknown);
    let expire = async {
        let mut standing = standing.subscribe();
        if timeout(STRANGER_TIMEOUT, standing.wait_for(|&now| now == LinkStanding::Welcome)).await.is_ok() {
            drop(ticket);
            _ = standing.wait_for(|&now| now == LinkStanding::Rejected).await;
            // Closing at once could reset the link before the agent has read the reason.
            sleep(STRANGER_TIMEOUT).await;
        }
    };
    let (is_drained, result) = tokio::select! {
        result = read(name, id, &mut reader, standing.subscribe(), node, tell_unheard) => (result.is_ok(), result),
        result = write(writer, messages, &standing) => (false, result),
        () = expire => (false, Ok(())),
    };
    let by_agent = reader.is_finished() || is_closed_by_host(is_drained, &result, is_direct);
    let by_peer = is_closed(is_drained, &result) || error_kind(&result) == Some(ErrorKind::ConnectionReset);
    node.input(Input::TapClosed { link: id, by_agent, by_peer });
    result
}

/// Passes a tap's link on to another node. That must be admitted, so that no detour hides a new node's firewall.
pub async fn relay(name: &str, link: TlsLink, tls: &Tls, cluster: Arc<ClusterState>) -> anyhow::Result<()> {
    static RELAYED: Quota<String> = Quota::new(RELAYS);
    let is_in_service = cluster.tap_named(name).is_some_and(|tap| !cluster.taps[usize::from(tap)].retired);
    let Some(_ticket) = RELAYED.take(name.into()).filter(|_| is_in_service) else { return Ok(()) };
    let address_of = move |node: &str| {
        let member = cluster.member(cluster.node_named(node)?);
        member.admitted.then(|| member.spec.address.clone())
    };
    Ok(serve_relay(tls, link, address_of).await?)
}

/// Whether the agent's host has closed a link, as it does for a dying process. A reset is no such sign, since a firewall
/// sends those for a live agent. Nor is the close of a link that is not direct: the proxy may have stopped.
fn is_closed_by_host(is_drained: bool, result: &anyhow::Result<()>, is_direct: bool) -> bool {
    is_direct && is_closed(is_drained, result)
}

fn is_closed(is_drained: bool, result: &anyhow::Result<()>) -> bool {
    is_drained || matches!(error_kind(result), Some(ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe))
}

fn error_kind(result: &anyhow::Result<()>) -> Option<ErrorKind> {
    result.as_ref().err()?.downcast_ref().map(io::Error::kind)
}

async fn read(
    name: &str,
    id: LinkId,
    reader: &mut LinkReader,
    mut standing: watch::Receiver<LinkStanding>,
    node: &Handle,
    tell_unheard: impl Fn(),
) -> anyhow::Result<()> {
    let mut frames = 0;
    while *standing.borrow_and_update() == LinkStanding::Unknown {
        // Data follows the welcome at once, so the welcome has to be noticed first.
        let frame = tokio::select! {
            biased;
            _ = standing.changed() => continue,
            frame = reader.recv(STRANGER_FRAME_BYTES) => frame.context("before its welcome")?,
        };
        let Some(frame) = frame else { return Ok(()) };
        node.input(Input::FromTap { link: id, message: ToNode::decode(&frame)? });
        frames += 1;
        if frames > UNPACED_FRAMES {
            sleep(STRANGER_PACE).await;
        }
    }
    tokio::select! {
        biased;
        true = async { standing.wait_for(|&now| now == LinkStanding::Rejected).await.is_ok() } => {}
        result = read_welcome(name, id, reader, node, tell_unheard) => return result,
    }
    Ok(reader.discard().await?)
}

async fn read_welcome(
    name: &str,
    id: LinkId,
    reader: &mut LinkReader,
    node: &Handle,
    tell_unheard: impl Fn(),
) -> anyhow::Result<()> {
    let mut silent = Duration::ZERO;
    loop {
        let before_bytes = reader.partial_bytes();
        let received = timeout(SENDING_INTERVAL, reader.recv(MAX_FEED_FRAME_BYTES)).await;
        if received.is_err() && reader.partial_bytes() == before_bytes {
            // After a cut, the first comes among old messages that end the tap's doubt.
            tell_unheard();
            silent += SENDING_INTERVAL;
        } else if silent > Duration::ZERO {
            tracing::debug!(tap = name, ms = std::mem::take(&mut silent).as_millis(), "silence");
        }
        match received {
            Ok(frame) => {
                let Some(frame) = frame? else { return anyhow::Ok(()) };
                node.input(Input::FromTap { link: id, message: ToNode::decode(&frame)? });
            }
            Err(_) if reader.partial_bytes() > before_bytes => node.input(Input::TapSending { link: id }),
            Err(_) => {}
        }
    }
}

async fn write(
    mut writer: LinkWriter,
    mut messages: mpsc::Receiver<ToTap>,
    standing: &watch::Sender<LinkStanding>,
) -> anyhow::Result<()> {
    let mut waiting = Vec::new();
    while messages.recv_many(&mut waiting, TAP_BACKLOG).await > 0 {
        for message in &waiting {
            match message {
                ToTap::Welcome { .. } => _ = standing.send_replace(LinkStanding::Welcome),
                ToTap::Rejected(_) => _ = standing.send_replace(LinkStanding::Rejected),
                _ => {}
            }
        }
        let frames: Vec<_> = waiting.drain(..).map(|message| [messages::encode(&message)]).collect();
        writer.send_all(&frames).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_orderly_close_of_a_direct_link_is_put_down_to_the_agents_host() {
        let failed = |kind: ErrorKind| Err(io::Error::from(kind).into());
        for is_direct in [true, false] {
            assert_eq!(is_closed_by_host(true, &Ok(()), is_direct), is_direct);
            assert_eq!(is_closed_by_host(false, &failed(ErrorKind::UnexpectedEof), is_direct), is_direct);
            assert_eq!(is_closed_by_host(false, &failed(ErrorKind::BrokenPipe), is_direct), is_direct);
        }
        for result in [Ok(()), failed(ErrorKind::ConnectionReset), failed(ErrorKind::TimedOut)] {
            assert!(!is_closed_by_host(false, &result, true), "{result:?}");
        }
    }
}
