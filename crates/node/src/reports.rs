//! The `Control` service: every node's reports, sent one way to each voter, and to all nodes if shards may have stopped or
//! budgets differ.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use crosstap_cluster::state::ClusterState;
use crosstap_net::{Client, Retry, Service, Session, TargetNode, Tls, TlsLink};
use crosstap_protocol::admin::NodeSpec;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages;
use crosstap_protocol::messages::Report;
use tokio::sync::watch;

use crate::handle::{DriverEvent, Handle};

const MAX_REPORT_BYTES: usize = 16 << 20;

pub async fn serve(from: &str, link: TlsLink, node: &Handle) -> anyhow::Result<()> {
    let (mut reader, _writer) = link.split();
    while let Some(frame) = reader.recv(MAX_REPORT_BYTES).await? {
        node.send(DriverEvent::Report { from: from.into(), report: messages::decode(&frame)? });
    }
    Ok(())
}

pub struct Reporter {
    client: Client,
    /// Those that Raft counts. One may still lead although it is no longer declared a voter.
    pub acting_voters: Vec<NodeId>,
    /// Only the latest report matters, so none queue up behind a voter that is slow.
    voters: HashMap<NodeId, (NodeSpec, watch::Sender<Bytes>)>,
}

impl Reporter {
    pub fn new(tls: Tls) -> Reporter {
        Reporter {
            client: Client::new(tls, Service::Control),
            acting_voters: Vec::new(),
            voters: HashMap::new(),
        }
    }

    pub fn send(&mut self, cluster: &ClusterState, me: NodeId, report: &Report) {
        let frame = messages::encode(report);
        let mut former = std::mem::take(&mut self.voters);
        // Every node's health goes by this. In an idle cluster, only the holders' reports show that a shard is lost.
        let is_for_all = !report.unreadable_shards.is_empty()
            || !report.undecodable_shards.is_empty()
            || report.least_usable_bytes.is_some()
            || cluster.is_idle();
        let voters = cluster
            .nodes()
            .filter(|(node, member)| is_for_all || member.spec.voter || self.acting_voters.contains(node));
        for (node, member) in voters.filter(|&(node, _)| node != me) {
            let voter = former.remove(&node).filter(|(spec, _)| *spec == member.spec).unwrap_or_else(|| {
                let (sender, latest) = watch::channel(Bytes::new());
                let voter = TargetNode::new(&member.spec.name, &member.spec.address);
                tokio::spawn(self.client.clone().run(ReportSession { voter, latest }));
                (member.spec.clone(), sender)
            });
            voter.1.send_replace(frame.clone());
            self.voters.insert(node, voter);
        }
    }
}

/// Sends each new report to one voter. It ends when the [`Reporter`] drops the sender.
struct ReportSession {
    voter: TargetNode,
    latest: watch::Receiver<Bytes>,
}

impl Session for ReportSession {
    const RETRY: Retry = Retry::OnDemand;

    fn target(&self) -> TargetNode {
        self.voter.clone()
    }

    async fn wait_for_demand(&mut self) -> bool {
        self.latest.changed().await.is_ok()
    }

    async fn use_link(&mut self, link: TlsLink, _: Duration) {
        let (mut reader, mut writer) = link.split();
        loop {
            let frame = self.latest.borrow_and_update().clone();
            if writer.send(&[frame]).await.is_err() {
                return;
            }
            // The voter sends nothing, so a read returns only when the link has ended.
            tokio::select! {
                changed = self.latest.changed() => if changed.is_err() { return },
                _ = reader.recv(0) => return,
            }
        }
    }

    /// The next report brings the next attempt.
    fn handle_connect_error(&mut self, _: io::Error) {}
}
