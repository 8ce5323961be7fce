//! The `Control` service: every node's reports, sent one way to each voter.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use crosstap_cluster::state::ClusterState;
use crosstap_net::{Link, Service, Tls};
use crosstap_protocol::admin::NodeSpec;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages;
use crosstap_protocol::messages::Report;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::handle::{Event, Handle};

const MAX_REPORT_BYTES: usize = 16 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_micros(crosstap_timing::NEW_LINK_US);

pub async fn serve(from: &str, link: Link, node: &Handle) -> anyhow::Result<()> {
    let (mut reader, _writer) = link.split();
    while let Some(frame) = reader.recv(MAX_REPORT_BYTES).await? {
        node.send(Event::Report { from: from.into(), report: messages::decode(&frame)? });
    }
    Ok(())
}

pub struct Reporter {
    tls: Tls,
    /// Only the latest report matters, so none queue up behind a voter that is slow.
    voters: HashMap<NodeId, (NodeSpec, watch::Sender<Bytes>)>,
}

impl Reporter {
    pub fn new(tls: Tls) -> Reporter {
        Reporter { tls, voters: HashMap::new() }
    }

    pub fn send(&mut self, cluster: &ClusterState, me: NodeId, report: &Report) {
        let frame = messages::encode(report);
        let mut former = std::mem::take(&mut self.voters);
        for (node, member) in cluster.nodes().filter(|&(node, member)| member.spec.voter && node != me) {
            let voter = former.remove(&node).filter(|(spec, _)| *spec == member.spec).unwrap_or_else(|| {
                let (sender, latest) = watch::channel(Bytes::new());
                tokio::spawn(forward(self.tls.clone(), member.spec.clone(), latest));
                (member.spec.clone(), sender)
            });
            voter.1.send_replace(frame.clone());
            self.voters.insert(node, voter);
        }
    }
}

async fn forward(tls: Tls, voter: NodeSpec, mut latest: watch::Receiver<Bytes>) {
    while latest.changed().await.is_ok() {
        let connect = tls.connect(&voter.address, &voter.name, Service::Control);
        let Ok(Ok(link)) = timeout(CONNECT_TIMEOUT, connect).await else { continue };
        let (mut reader, mut writer) = link.split();
        loop {
            let frame = latest.borrow_and_update().clone();
            if writer.send(&[frame]).await.is_err() {
                break;
            }
            tokio::select! {
                changed = latest.changed() => if changed.is_err() { return },
                _ = reader.recv(0) => break,
            }
        }
    }
}
