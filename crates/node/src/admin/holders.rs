//! Finds a process that may hold what is to be abandoned. One that is paused or has yet to join sends no reports.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::Duration;

use crosstap_cluster::state::{ClusterState, ShardMode};
use crosstap_net::{Service, Tls};
use crosstap_protocol::admin::{Admin, NodeSpec};
use futures::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

const PORT_WAIT: Duration = Duration::from_micros(crosstap_timing::LINK_TIMEOUT_US);

#[derive(PartialEq)]
enum Finding {
    Runs,
    /// Its host has been called for the whole time limit.
    Silent,
    Off,
}

/// The nodes that are down and hold some of what `change` abandons.
pub fn down<'a>(cluster: &'a ClusterState, change: &Admin) -> Vec<&'a NodeSpec> {
    let Admin::Abandon { shards, files } = change else { return Vec::new() };
    let lost = shards.iter().filter(|&&(id, _)| cluster.mode(id) != ShardMode::Frozen);
    let deltas = lost.filter_map(|(id, _)| cluster.shards.get(id.index())).flat_map(|shard| &shard.chain);
    let objects = deltas.map(|delta| &delta.object).chain(files.iter().filter_map(|&id| cluster.object(id)));
    let holders: BTreeSet<_> = objects.flat_map(|object| &object.holders).collect();
    let down = cluster.nodes().filter(|(node, member)| !member.up && holders.contains(node));
    down.map(|(_, member)| &member.spec).collect()
}

/// Those that are off are called twice, since they can start while a silent one is waited for.
pub async fn first_running<'a>(mut nodes: Vec<&'a NodeSpec>, tls: &Tls) -> Option<&'a NodeSpec> {
    for _ in 0..2 {
        let findings = join_all(nodes.iter().map(|node| call(node, tls))).await;
        if let Some(at) = findings.iter().position(|finding| *finding == Finding::Runs) {
            return Some(nodes[at]);
        }
        let off = nodes.into_iter().zip(findings).filter(|(_, finding)| *finding == Finding::Off);
        nodes = off.map(|(node, _)| node).collect();
    }
    None
}

async fn call(node: &NodeSpec, tls: &Tls) -> Finding {
    // The kernel takes calls for a process that is paused, or is still opening its data directory.
    let is_open = async { matches!(timeout(PORT_WAIT, TcpStream::connect(&node.address)).await, Ok(Ok(_))) };
    match tokio::join!(tls.connect(&node.address, &node.name, Service::Control), is_open) {
        (Err(error), _) if error.kind() != ErrorKind::TimedOut => Finding::Off,
        (Err(_), false) => Finding::Silent,
        _ => Finding::Runs,
    }
}
