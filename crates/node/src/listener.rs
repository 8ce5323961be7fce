//! Accepts connections and serves each according to who is calling.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::Mutex;
use std::time::Duration;

use crosstap_cluster::node::{Input, LinkId};
use crosstap_config::Config;
use crosstap_consensus::Consensus;
use crosstap_net::{Identity, Link, Service, Tls};
use crosstap_protocol::messages;
use crosstap_protocol::messages::{MAX_FEED_FRAME_BYTES, ToNode};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::disk::Disk;
use crate::handle::{Event, Handle};
use crate::replica::Replica;
use crate::sink::NodeSink;
use crate::stripes::Joiner;
use crate::{admin, copies, reports};

/// A tap that leaves this many messages unread is cut off. It catches up when it reconnects.
const TAP_BACKLOG: usize = 1024;

const SENDING_INTERVAL: Duration = Duration::from_micros(2 * crosstap_timing::HEARTBEAT_US);

const MAX_HOSTS_NAMED: usize = 4096;

#[derive(Clone)]
pub struct Services {
    pub config: Arc<Config>,
    pub tls: Tls,
    pub node: Handle,
    pub consensus: Consensus<Replica>,
    pub disk: Disk,
    pub sink: NodeSink,
    pub joiner: Arc<Mutex<Joiner>>,
}

pub async fn accept(listener: TcpListener, services: Services) {
    for link in 0.. {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(serve(socket, link, services.clone()))),
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn serve(socket: TcpStream, id: LinkId, services: Services) {
    let Services { config, tls, node, consensus, disk, sink, joiner } = services;
    let address = socket.peer_addr();
    let (identity, service, link) = match tls.accept(socket).await {
        Ok(accepted) => accepted,
        Err(error) if error.kind() == std::io::ErrorKind::Unsupported => {
            return address.into_iter().for_each(|address| warn_of_other_release(address.ip(), &error));
        }
        Err(error) => return tracing::debug!("turned {address:?} away: {error}"),
    };
    let served = match (&identity, service) {
        (Identity::Tap(name), Service::Feed) => serve_tap(name, id, link, &node).await,
        (Identity::Node(name), Service::Raft) => {
            consensus.serve(name.clone(), link).await;
            Ok(())
        }
        (Identity::Node(name), Service::Control) => reports::serve(name, link, &node).await,
        (Identity::Node(name), Service::Copies) => copies::serve(name, link, disk, sink, &joiner).await,
        (Identity::Admin, Service::Admin) => admin::serve(link, &config, &node, &consensus).await,
        _ => Err(anyhow::anyhow!("may not use {service:?}")),
    };
    match served {
        Err(error)
            if error
                .downcast_ref::<std::io::Error>()
                .is_none_or(|e| e.kind() == std::io::ErrorKind::InvalidData) =>
        {
            tracing::warn!("dropped a link from {identity}: {error:#}");
        }
        Err(error) => tracing::debug!("lost a link from {identity}: {error:#}"),
        Ok(()) => {}
    }
}

/// Such a peer tries again several times a second, so each host is named once.
fn warn_of_other_release(host: IpAddr, error: &std::io::Error) {
    static NAMED: Mutex<BTreeSet<IpAddr>> = Mutex::new(BTreeSet::new());
    let mut named = NAMED.lock().expect("no panic happens under this lock");
    if named.len() < MAX_HOSTS_NAMED && named.insert(host) {
        tracing::warn!("turned {host} away: {error}");
    }
}

async fn serve_tap(name: &str, id: LinkId, link: Link, node: &Handle) -> anyhow::Result<()> {
    let (mut reader, mut writer) = link.split();
    let (outbound, mut messages) = mpsc::channel(TAP_BACKLOG);
    node.send(Event::TapOpened { link: id, name: name.into(), outbound });
    let read = async {
        let mut silent = Duration::ZERO;
        loop {
            let before_bytes = reader.partial_bytes();
            let received = timeout(SENDING_INTERVAL, reader.recv(MAX_FEED_FRAME_BYTES)).await;
            if received.is_err() && reader.partial_bytes() == before_bytes {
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
    };
    let write = async {
        let mut waiting = Vec::new();
        while messages.recv_many(&mut waiting, TAP_BACKLOG).await > 0 {
            let frames: Vec<_> = waiting.drain(..).map(|message| [messages::encode(&message)]).collect();
            writer.send_all(&frames).await?;
        }
        anyhow::Ok(())
    };
    let result = tokio::select! {
        result = read => result,
        result = write => result,
    };
    node.input(Input::TapClosed { link: id });
    result
}
