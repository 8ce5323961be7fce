//! The `Admin` service: status, and the operator's changes. Its client is [`crosstap_net::AdminClient`].

use std::time::Duration;

use crosstap_cluster::node::Node;
use crosstap_cluster::state::{Command, StoredCommand};
use crosstap_config::Config;
use crosstap_consensus::{Consensus, Readiness};
use crosstap_net::{Link, MAX_ADMIN_FRAME_BYTES};
use crosstap_protocol::admin::{Admin, AdminCommand, AdminOutcome, AdminReply, AdminRequest};
use crosstap_protocol::messages;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::handle::Handle;
use crate::replica::Replica;
use crate::settings;

const RELEASE_WAIT: Duration = Duration::from_micros(crosstap_timing::PROPOSAL_US);

pub async fn serve(
    link: Link,
    config: &Config,
    node: &Handle,
    consensus: &Consensus<Replica>,
) -> anyhow::Result<()> {
    let (mut reader, mut writer) = link.split();
    while let Some(frame) = reader.recv(MAX_ADMIN_FRAME_BYTES).await? {
        let Some(status) = node.status().await else {
            let reason = match consensus.readiness().borrow().clone() {
                Readiness::Waiting(reason) | Readiness::Aside(reason) => reason,
                _ => "it is starting".into(),
            };
            writer.send(&[messages::encode(&AdminReply::Unavailable(reason))]).await?;
            continue;
        };
        let reply = match messages::decode(&frame)? {
            AdminRequest::Status => AdminReply::Status(Box::new(status)),
            AdminRequest::FreshStatus => node
                .ask_afresh(Node::status_since)
                .await
                .map_or_else(stopping, |status| AdminReply::Status(Box::new(status))),
            AdminRequest::NextSequence => {
                AdminReply::NextSequence(consensus.state().borrow().0.current().admin_log.next_sequence())
            }
            AdminRequest::Change(change) => make_change(change, config, node, consensus).await,
        };
        writer.send(&[messages::encode(&reply)]).await?;
    }
    Ok(())
}

fn stopping() -> AdminReply {
    AdminReply::Unavailable("it is stopping".into())
}

async fn make_change(
    command: AdminCommand,
    config: &Config,
    node: &Handle,
    consensus: &Consensus<Replica>,
) -> AdminReply {
    if let Admin::Set(change) = command.change
        && let Err(error) = settings::check_change(config, change)
    {
        return AdminReply::Decided(AdminOutcome::Refused(error.to_string()));
    }
    let outcome = || consensus.state().borrow().0.current().admin_log.outcome(&command);
    let risk = match command.change.clone() {
        change @ (Admin::AddNode(_) | Admin::RetireNode(_) | Admin::Abandon { .. }) => {
            node.ask_afresh(move |node, since| node.risk_of(&change, since)).await
        }
        change @ (Admin::RetireTap(_) | Admin::DrainNode(_)) => {
            node.ask(move |node| node.risk_of(&change, node.now())).await
        }
        _ => Some(None),
    };
    match risk {
        None => return stopping(),
        Some(Some(reason)) => return AdminReply::Decided(outcome().unwrap_or(AdminOutcome::Refused(reason))),
        Some(None) => {}
    }
    if outcome().is_none()
        && let Err(error) = consensus.propose(StoredCommand::V2(Command::Admin(command.clone()))).await
    {
        return AdminReply::Unavailable(error.to_string());
    }
    // The operator may switch the node off as soon as this is answered.
    if let (Admin::RetireNode(name), Some(AdminOutcome::Done)) = (&command.change, outcome()) {
        let released = await_release(name, consensus.voters(), consensus.leader());
        if timeout(RELEASE_WAIT, released).await.is_err() {
            return AdminReply::Unavailable(format!(
                "node {name} is retired, but its vote is still needed; let it run"
            ));
        }
    }
    outcome().map_or_else(|| AdminReply::Unavailable("it no longer leads".into()), AdminReply::Decided)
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
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_retired_leader_is_released_only_once_it_has_a_successor() {
        let is_released = |leader: Option<&str>| {
            let (voters, leader) =
                (watch::channel(vec!["n2".into()]), watch::channel(leader.map(String::from)));
            await_release("n1", voters.1, leader.1).now_or_never().is_some()
        };
        assert_eq!([Some("n1"), None, Some("n2")].map(is_released), [false, false, true]);
    }
}
