//! The `Admin` service: status, and the operator's changes. Its client is [`crosstap_net::AdminClient`].

use std::time::Duration;

use crosstap_cluster::node::Node;
use crosstap_cluster::state::{Command, StoredCommand};
use crosstap_consensus::Readiness;
use crosstap_net::{Identity, LinkReader, MAX_ADMIN_FRAME_BYTES, TlsLink};
use crosstap_protocol::admin::{Admin, AdminCommand, AdminOutcome, AdminReply, AdminRequest};
use crosstap_protocol::messages;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::handle::Handle;
use crate::left_sinks::LeftSink;
use crate::listener::Services;
use crate::{certificates, settings};

/// A node that is cut off cannot know whether the caller's key has been revoked.
const WITHHELD: &str = "(withheld while too few voters can be reached)";
const MARK_WAIT: Duration = Duration::from_secs(3);
const RELEASE_WAIT: Duration = crosstap_timing::PROPOSAL.to_duration();

pub async fn serve(caller: &Identity, link: TlsLink, services: &Services) -> anyhow::Result<()> {
    let (mut reader, mut writer) = link.split();
    while let Some(frame) = reader.recv(MAX_ADMIN_FRAME_BYTES).await? {
        let mut reply = match messages::decode::<AdminRequest>(&frame)? {
            request if *caller != Identity::Admin && !request.only_reads() => {
                AdminReply::Decided(AdminOutcome::Refused(format!("{caller} may only read")))
            }
            AdminRequest::Certificates => AdminReply::Certificates(services.tls.certificates_in_use()),
            AdminRequest::Revoke(successors) => certificates::revoke(successors, services.tls.clone()).await,
            request => answer_as_member(request, &reader, services).await,
        };
        if let AdminReply::Status(status) = &mut reply
            && status.texts_with_addresses().next().is_some()
            && !services.consensus.reaches_most_voters().await
        {
            status.texts_with_addresses().for_each(|text| *text = WITHHELD.into());
        }
        writer.send(&[messages::encode(&reply)]).await?;
    }
    Ok(())
}

/// Answers the requests for which the node must have joined the cluster.
async fn answer_as_member(request: AdminRequest, caller: &LinkReader, services: &Services) -> AdminReply {
    let Services { node, consensus, founder, tls, .. } = services;
    let Some(status) = node.status().await else {
        if let AdminRequest::Found = request {
            founder.order();
        }
        return AdminReply::Unavailable(match consensus.readiness().borrow().clone() {
            Readiness::Waiting(reason) | Readiness::Aside(reason) => reason,
            _ => "it is starting".into(),
        });
    };
    if status.finished && status.is_leaders_view() && services.sink.is_up() {
        let version = consensus.state().borrow().0.current().version;
        services.progress.catch_up(version).await;
    }
    let reply_with = |status| AdminReply::Status(Box::new(certificates::add_to(status, tls)));
    match request {
        AdminRequest::FreshStatus => {
            node.ask_afresh(Node::status_since).await.map_or_else(stopping, reply_with)
        }
        AdminRequest::NextSequence => {
            AdminReply::NextSequence(consensus.state().borrow().0.current().admin_log.next_sequence())
        }
        // The change would outlast this node's absence, in which the caller's key may have been revoked.
        AdminRequest::Change(_) if !consensus.reaches_most_voters().await => {
            AdminReply::Unavailable("it reaches too few voters".into())
        }
        AdminRequest::Change(change) => match caller.check_trust().await {
            Ok(()) => make_change(change, services).await,
            Err(error) => AdminReply::Unavailable(error.to_string()),
        },
        _ => reply_with(status),
    }
}

fn stopping() -> AdminReply {
    AdminReply::Unavailable("it is stopping".into())
}

async fn make_change(command: AdminCommand, services: &Services) -> AdminReply {
    let Services { config, node, consensus, sink, .. } = services;
    if let Admin::Set(change) = command.change
        && let Err(error) = settings::check_change(config, change)
    {
        return AdminReply::Decided(AdminOutcome::Refused(error.to_string()));
    }
    let cluster = || consensus.state().borrow().0.current();
    let outcome = || cluster().admin_log.outcome(&command);
    let left = LeftSink::by(&command.change, &cluster(), sink);
    if outcome().is_none()
        && let Err(reply) = propose(&command, left.as_ref(), services).await
        && outcome().is_none()
    {
        return reply;
    }
    let (version, change) = (cluster().version, command.change.clone());
    if !is_over_soon(node, move |node| node.awaits_witness(version, &change)).await {
        return AdminReply::Unavailable("no other node has the change yet".into());
    }
    if let Some(left) = left
        && let Err(error) = left.note(&cluster()).await
    {
        tracing::warn!("the move is not noted in the earlier sink yet: {error}");
    }
    // A report that follows the answer should have the marks. While the sink is away, they come later.
    if let (Admin::Abandon { .. }, mut state) = (&command.change, consensus.state()) {
        _ = timeout(MARK_WAIT, state.wait_for(|replica| replica.0.current().abandoned_minutes.is_empty()))
            .await;
    }
    // The operator may switch the node off as soon as this is answered.
    if let (Admin::RetireNode(name) | Admin::RetireLostNode(name), Some(AdminOutcome::Done)) =
        (&command.change, outcome())
    {
        let released = await_release(name, consensus.voters(), consensus.leader());
        if timeout(RELEASE_WAIT, released).await.is_err() {
            return AdminReply::Unavailable(format!(
                "node {name} is retired, but its vote is still needed; let it run"
            ));
        }
    }
    outcome().map_or_else(|| AdminReply::Unavailable("it no longer leads".into()), AdminReply::Decided)
}

async fn propose(
    command: &AdminCommand,
    left: Option<&LeftSink>,
    services: &Services,
) -> Result<(), AdminReply> {
    let Services { node, consensus, sink, .. } = services;
    let refuse = |reason| AdminReply::Decided(AdminOutcome::Refused(reason));
    if let Some(reason) = risk_of(command, node).await? {
        return Err(refuse(reason));
    }
    let change = command.change.clone();
    if !is_over_soon(node, move |node| node.lacks_witness(&change)).await {
        return Err(refuse(format!(
            "only the disk of node {} would have the change; start another node, or retire those that are gone",
            sink.node()
        )));
    }
    if let Some(left) = left {
        left.check().await.map_err(refuse)?;
    }
    if let Admin::MoveSink { address, own_addresses } | Admin::MoveFromLostSink { address, own_addresses } =
        &command.change
    {
        let voters = consensus.voters().borrow().clone();
        sink.prepare_move(own_addresses.get(sink.node()).unwrap_or(address), &voters).await.map_err(
            |error| {
                refuse(format!("the sink was not moved, since node {} cannot use it: {error:#}", sink.node()))
            },
        )?;
    }
    let change = command.change.clone();
    let change = node.ask(move |node| (!node.is_too_soon_to_date(&change)).then(|| node.dated(change))).await;
    let too_soon = || AdminReply::Unavailable("it has yet to hear a tap, or to learn the time".into());
    let dated = AdminCommand { change: change.ok_or_else(stopping)?.ok_or_else(too_soon)?, ..*command };
    let proposed = consensus.propose(StoredCommand::from(Command::Admin(dated))).await;
    proposed.map_err(|error| AdminReply::Unavailable(error.to_string()))
}

/// Why the command must not be proposed, or else the reply if this node cannot tell.
async fn risk_of(command: &AdminCommand, node: &Handle) -> Result<Option<String>, AdminReply> {
    // The command applies only right after the change before it, so it must be judged with that one.
    let known = node.ask(|node| node.cluster().admin_log.next_sequence()).await.ok_or_else(stopping)?;
    if known < command.sequence {
        return Err(AdminReply::Unavailable("it has yet to apply the change before".into()));
    }
    let risk = match command.change.clone() {
        change @ (Admin::AddNode(_)
        | Admin::RetireNode(_)
        | Admin::RetireLostNode(_)
        | Admin::Abandon { .. }) => {
            let judge = move |node: &Node, since| match node.risk_of(&change, since) {
                Some(reason) if node.is_risk_passing(&change, since) => Err(AdminReply::Unavailable(reason)),
                risk => Ok(risk),
            };
            node.ask_afresh(judge).await.transpose()?
        }
        change @ (Admin::RetireTap(_) | Admin::RetireTaps(_) | Admin::DrainNode(_)) => {
            node.ask(move |node| node.risk_of(&change, node.now())).await
        }
        _ => Some(None),
    };
    risk.ok_or_else(stopping)
}

async fn is_over_soon(node: &Handle, lasts: impl Fn(&Node) -> bool + Clone + Send + 'static) -> bool {
    let end = async move {
        // A node that has retired itself answers no more.
        while node.ask(lasts.clone()).await.unwrap_or(false) {
            tokio::time::sleep(crosstap_timing::TICK.to_duration()).await;
        }
    };
    timeout(RELEASE_WAIT, end).await.is_ok()
}

async fn await_release(
    name: &str,
    mut voters: watch::Receiver<Vec<String>>,
    mut leader: watch::Receiver<Option<String>>,
) {
    _ = voters.wait_for(|voters| !voters.iter().any(|voter| voter == name)).await;
    // A voter that starts needs the last leader's answer.
    _ = leader.wait_for(|leader| leader.as_ref().is_some_and(|leader| leader != name)).await;
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use crosstap_cluster::settings::Tuning;
    use crosstap_cluster::state::{ClusterState, Delta, ObjectRef};
    use crosstap_config::{Config, NodeEntry};
    use crosstap_protocol::ids::{CommitId, Content, NodeId, ObjectId, ShardId};
    use crosstap_timing::{MICROSECOND, SteadyTime};
    use futures::FutureExt;

    use super::*;
    use crate::handle::DriverEvent;

    /// A node whose logic answers questions by this state.
    fn node_with(cluster: &ClusterState) -> Handle {
        let tuning = Tuning {
            max_lag: MICROSECOND,
            commit_interval: MICROSECOND,
            failure_timeout: MICROSECOND,
            workers: 1,
            memory_bytes: 1 << 30,
            usable_bytes: 1 << 30,
            outbox_bytes: 1 << 30,
        };
        let node =
            Node::new(NodeId(0), Arc::new(cluster.clone()), tuning, Default::default(), 1, SteadyTime::ZERO);
        let (handle, mut events) = Handle::new();
        tokio::spawn(async move {
            while let Some(DriverEvent::Ask(question)) = events.recv().await {
                question(&node);
            }
        });
        handle
    }

    fn three_nodes() -> ClusterState {
        let entry = |name: &str| NodeEntry {
            name: name.into(),
            site: "a".into(),
            address: name.into(),
            voter: true,
            metrics: None,
        };
        let nodes = ["n1", "n2", "n3"].map(entry).into();
        crate::setup::genesis(&Config { nodes, ..Config::default() })
    }

    #[tokio::test]
    async fn a_drain_is_not_judged_by_a_state_that_lacks_the_drain_before_it() {
        let mut cluster = three_nodes();
        let [first, second] = [(0, "n3"), (1, "n2")].map(|(sequence, name)| AdminCommand {
            sequence,
            id: sequence,
            change: Admin::DrainNode(name.into()),
        });
        assert!(matches!(risk_of(&first, &node_with(&cluster)).await, Ok(None)));
        let too_soon = risk_of(&second, &node_with(&cluster)).await;
        assert!(matches!(too_soon, Err(AdminReply::Unavailable(_))), "both drains pass");
        cluster.apply(&Command::Admin(first));
        let reason = risk_of(&second, &node_with(&cluster)).await.unwrap().unwrap();
        assert!(reason.contains("node n3 is draining too"));
    }

    #[test]
    fn a_retired_leader_is_released_only_once_it_has_a_successor() {
        let is_released = |leader: Option<&str>| {
            let (voters, leader) =
                (watch::channel(vec!["n2".into()]), watch::channel(leader.map(String::from)));
            await_release("n1", voters.1, leader.1).now_or_never().is_some()
        };
        assert_eq!([Some("n1"), None, Some("n2")].map(is_released), [false, false, true]);
    }

    #[tokio::test]
    async fn the_retirement_of_a_drained_node_waits_for_a_holder_that_is_silent() {
        let mut cluster = three_nodes();
        let holders = NodeId::all().take(3).collect();
        NodeId::all().take(3).for_each(|node| cluster.apply(&Command::Boot { node, epoch: 0, nonce: 1 }));
        let commit = CommitId { node: NodeId(2), epoch: 1, sequence: 1 };
        let id = ObjectId { commit, content: Content::Delta(ShardId(0)) };
        let object = ObjectRef { id, len: 1, checksum: 0, holders };
        let delta = Delta { object, position: Default::default(), open_connections: 0 };
        Arc::make_mut(&mut cluster.shards[0]).chain.push(delta);

        let retire = AdminCommand { sequence: 0, id: 0, change: Admin::RetireNode("n3".into()) };
        assert!(risk_of(&retire, &node_with(&cluster)).await.unwrap().unwrap().contains("drain it first"));
        cluster.apply(&Command::Admin(AdminCommand { change: Admin::DrainNode("n3".into()), ..retire }));
        let risk = risk_of(&AdminCommand { sequence: 1, ..retire }, &node_with(&cluster)).await;
        assert!(matches!(risk, Err(AdminReply::Unavailable(_))), "{risk:?}");
    }
}
