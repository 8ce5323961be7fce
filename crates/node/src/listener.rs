//! Accepts connections and serves each according to who is calling.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::time::Duration;

use crosstap_cluster::node::Input;
use crosstap_cluster::node::LinkId;
use crosstap_config::Config;
use crosstap_consensus::Consensus;
use crosstap_net::{Background, Identity, Service, Tls};
use tokio::net::{TcpListener, TcpStream};

use crate::disk::Disk;
use crate::founding::Founder;
use crate::handle::Handle;
use crate::packets::ParkedAgents;
use crate::progress::ProgressWriter;
use crate::quota::{Limits, Quota};
use crate::replica::Replica;
use crate::sink::NodeSink;
use crate::stripes::Joiner;
use crate::workers::Threads;
use crate::{admin, connections, copies, reports, tap_link};

/// How many TLS handshakes may be under way, with one host and with all. Each ends within 5 s.
const HANDSHAKES: Limits = Limits { each: 1024, all: 16_384 };

const MAX_HOSTS_NAMED: usize = 4096;

#[derive(Clone)]
pub struct Services {
    pub config: Arc<Config>,
    pub memory_bytes: u64,
    pub tls: Tls,
    pub node: Handle,
    pub consensus: Consensus<Replica>,
    pub disk: Disk,
    pub sink: NodeSink,
    pub founder: Arc<Founder>,
    pub joiner: Arc<Mutex<Joiner>>,
    /// Set once the node has joined the cluster.
    pub workers: Arc<OnceLock<Arc<Threads>>>,
    pub progress: Arc<ProgressWriter>,
    pub parked: ParkedAgents,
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
    let Services { tls, node, consensus, disk, sink, joiner, .. } = services.clone();
    let address = socket.peer_addr();
    static UNDER_WAY: Quota<IpAddr> = Quota::new(HANDSHAKES);
    let Some(handshake) = address.as_ref().ok().and_then(|address| UNDER_WAY.take(address.ip())) else {
        return tracing::debug!("turned {address:?} away: too many handshakes are under way");
    };
    // A new leader is called by every node at once, and must keep up its heartbeats meanwhile.
    static BACKGROUND: LazyLock<Background> = LazyLock::new(Background::default);
    let accepted = BACKGROUND.run(tls.accept(socket)).await;
    drop(handshake);
    let (identity, service, link) = match accepted {
        Ok(accepted) => accepted,
        Err(error) if matches!(error.kind(), ErrorKind::Unsupported | ErrorKind::PermissionDenied) => {
            return address.into_iter().for_each(|address| warn_of_refusal(address.ip(), &error));
        }
        Err(error) => return tracing::debug!("turned {address:?} away: {error}"),
    };
    let served = match (&identity, service) {
        (Identity::Tap(name), Service::Feed) => {
            tap_link::serve(name, id, link, &node, consensus.cluster()).await
        }
        (Identity::Tap(name), Service::Relay) => {
            let cluster = consensus.state().borrow().0.current().clone();
            tap_link::relay(name, link, &tls, cluster).await
        }
        (Identity::Node(name), Service::Raft) => {
            consensus.serve(name.clone(), link).await;
            Ok(())
        }
        (Identity::Node(name), Service::Control) => reports::serve(name, link, &node).await,
        (Identity::Node(name), Service::Copies) => {
            let state = consensus.state();
            let member = || state.borrow().0.current().node_named(name);
            let note_arriving = |duration| {
                member().into_iter().for_each(|from| node.input(Input::CopyArriving { from, duration }))
            };
            copies::serve(name, link, (disk, sink, consensus), &joiner, || member().is_some(), note_arriving)
                .await
        }
        (Identity::Admin | Identity::Console, Service::Admin) => {
            admin::serve(&identity, link, &services).await
        }
        (Identity::Admin | Identity::Console, Service::Connections) => {
            connections::serve(link, &services).await
        }
        (Identity::Tap(name), Service::Parked) => services.parked.park(name, link).await,
        (Identity::Admin | Identity::Console, Service::Packets) => {
            services.parked.relay(&identity, link, &consensus).await
        }
        _ => Err(anyhow::anyhow!("may not use {service:?}")),
    };
    match served {
        Err(error)
            if error.downcast_ref::<std::io::Error>().is_none_or(|e| e.kind() == ErrorKind::InvalidData) =>
        {
            tracing::warn!("dropped a link from {identity}: {error:#}");
        }
        Err(error) => tracing::debug!("lost a link from {identity}: {error:#}"),
        Ok(()) => {}
    }
}

/// Such a peer tries again several times a second, so each host is named once for each reason.
fn warn_of_refusal(host: IpAddr, error: &std::io::Error) {
    static NAMED: Mutex<BTreeSet<(IpAddr, String)>> = Mutex::new(BTreeSet::new());
    let mut named = NAMED.lock().expect("no panic happens under this lock");
    if named.len() < MAX_HOSTS_NAMED && named.insert((host, error.to_string())) {
        tracing::warn!("turned {host} away: {error}");
    }
}
