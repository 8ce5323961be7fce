//! The client of the `Admin` service: status, and changes to nodes and taps.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use crosstap_config::{Config, NodeEntry};
use crosstap_protocol::admin::{Admin, AdminCommand, AdminOutcome, AdminReply, AdminRequest};
use crosstap_protocol::messages;
use crosstap_protocol::status::Status;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Client, Identity, Service, Target, Tls};

pub const MAX_ADMIN_FRAME_BYTES: usize = 64 << 20;
const STATUS_TIMEOUT: Duration = Duration::from_micros(crosstap_timing::STATUS_TIMEOUT_US);

/// Long enough to outlast an election.
const CHANGE_TIMEOUT: Duration = Duration::from_micros(crosstap_timing::CHANGE_TIMEOUT_US);
const RETRY: Duration = Duration::from_millis(200);

/// A failure that waiting may cure, unlike a refused connection or certificate.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct NotYet(String);

#[derive(Clone)]
pub struct AdminClient {
    tls: Tls,
    nodes: Vec<NodeEntry>,
}

impl AdminClient {
    pub fn new(config: &Config) -> anyhow::Result<AdminClient> {
        Ok(AdminClient {
            tls: Tls::new(&config.credentials(&Identity::Admin)?)?,
            nodes: config.nodes.clone(),
        })
    }

    /// Like [`Self::status_now`], but outlasts nodes that are slow or still joining.
    pub async fn status(&self) -> anyhow::Result<Status> {
        let deadline = Instant::now() + CHANGE_TIMEOUT;
        loop {
            match self.status_now().await {
                Err(error) if error.is::<NotYet>() && Instant::now() < deadline => sleep(RETRY).await,
                outcome => return outcome,
            }
        }
    }

    /// The leader's view, or else that of whichever node answers. Each is asked once.
    pub async fn status_now(&self) -> anyhow::Result<Status> {
        let attempts = self.nodes.iter().map(|node| async move {
            // A slow resolver is not the node's silence.
            _ = timeout(CHANGE_TIMEOUT, self.tls.wait_for_name(&node.address)).await;
            // Voters are asked first: they know more, and a large cluster then gets few connections.
            if !node.voter {
                sleep(STATUS_TIMEOUT / 6).await;
            }
            self.status_of(&node.name, &node.address).await
        });
        let mut attempts: FuturesUnordered<_> = attempts.collect();
        let mut failures = Vec::new();
        let mut status = loop {
            match attempts.next().await {
                Some(Ok(status)) => break status,
                Some(Err(error)) => failures.push(error),
                None => {
                    let causes: Vec<_> = failures.iter().take(7).map(|error| format!("{error:#}")).collect();
                    let text = format!("no node can give the cluster's status:\n  {}", causes.join("\n  "));
                    ensure!(!failures.iter().any(|error| error.is::<NotYet>()), NotYet(text));
                    bail!(text)
                }
            }
        };
        // The quickest node may be one that is cut off. If none has a leader, each knows who else is running.
        let deadline = Instant::now() + STATUS_TIMEOUT / 3;
        while status.leader.is_none()
            && let Ok(Some(attempt)) = timeout_at(deadline, attempts.next()).await
        {
            match attempt {
                Ok(other) if other.leader.is_some() => status = other,
                Ok(other) => {
                    let is_up = |name: &str| other.nodes.iter().any(|node| node.name == name && node.up);
                    status.nodes.iter_mut().for_each(|node| node.up |= is_up(&node.name));
                }
                Err(_) => {}
            }
        }
        let leader = status.leading_node().filter(|_| !status.is_leaders_view());
        let leaders_view = match leader {
            Some(leader) => {
                timeout(STATUS_TIMEOUT / 3, self.status_of(&leader.name, &leader.address)).await.ok()
            }
            None => None,
        };
        Ok(leaders_view.and_then(Result::ok).unwrap_or(status))
    }

    /// Like [`Self::status_now`], but copies and votes count only if their nodes are heard after this call. It is
    /// the one to act on, since a process that has just died is otherwise still believed.
    pub async fn fresh_status(&self) -> anyhow::Result<Status> {
        let status = self.status_now().await?;
        let node = status.nodes.iter().find(|node| node.name == status.node);
        let address = &node.with_context(|| format!("node {} is retired", status.node))?.address;
        // The configuration may reach it under another address than its peers do.
        let listed = self.nodes.iter().find(|node| node.name == status.node);
        let address = listed.map_or(address, |node| &node.address);
        let fresh = self.ask_status(&status.node, address, &AdminRequest::FreshStatus).await;
        Ok(fresh.unwrap_or_else(|error| Status {
            may_restart: false,
            restart_obstacle: Some(format!("{error:#}")),
            ..status
        }))
    }

    /// One node's own view.
    pub async fn status_of(&self, name: &str, address: &str) -> anyhow::Result<Status> {
        self.ask_status(name, address, &AdminRequest::Status).await
    }

    async fn ask_status(&self, name: &str, address: &str, request: &AdminRequest) -> anyhow::Result<Status> {
        match self.ask(name, address, request, STATUS_TIMEOUT).await? {
            AdminReply::Status(status) => Ok(*status),
            AdminReply::Unavailable(reason) => bail!(NotYet(format!("node {name} has not joined: {reason}"))),
            other => bail!("node {name} answered {other:?}"),
        }
    }

    /// Returns once the change is committed. However often it has to be sent, it takes effect at most once.
    pub async fn change(&self, change: Admin) -> anyhow::Result<()> {
        let (id, mut deadline, mut sequence) = (rand::random(), Instant::now() + CHANGE_TIMEOUT, None);
        loop {
            let request = sequence.map_or(AdminRequest::NextSequence, |sequence| {
                AdminRequest::Change(AdminCommand { sequence, id, change: change.clone() })
            });
            let reply = match self.status().await {
                Ok(status) => match status.leading_node() {
                    Some(leader) => self.ask(&leader.name, &leader.address, &request, CHANGE_TIMEOUT).await,
                    None => Ok(AdminReply::Unavailable("there is no leader".into())),
                },
                Err(error) if sequence.is_none() => return Err(error),
                Err(error) => Err(error),
            };
            let reason = match reply {
                Ok(AdminReply::NextSequence(next_sequence))
                | Ok(AdminReply::Decided(AdminOutcome::Overtaken { next_sequence })) => {
                    (sequence, deadline) = (Some(next_sequence), Instant::now() + CHANGE_TIMEOUT);
                    continue;
                }
                Ok(AdminReply::Decided(AdminOutcome::Done)) => return Ok(()),
                Ok(AdminReply::Decided(AdminOutcome::Refused(refusal))) => bail!(refusal),
                Ok(AdminReply::Decided(AdminOutcome::Forgotten)) => {
                    bail!(
                        "so many other changes have followed that this one's outcome is lost; see `crosstap status`"
                    )
                }
                Ok(AdminReply::Unavailable(reason)) => reason,
                Ok(AdminReply::Status(_)) => bail!("the leader answered with its status"),
                Err(error) => format!("{error:#}"),
            };
            if Instant::now() > deadline {
                ensure!(sequence.is_some(), "the change was not made: {reason}");
                bail!(
                    "the change was not confirmed, and may yet take effect unless another comes first: {reason}"
                );
            }
            sleep(RETRY).await;
        }
    }

    async fn ask(
        &self,
        name: &str,
        address: &str,
        request: &AdminRequest,
        limit: Duration,
    ) -> anyhow::Result<AdminReply> {
        let (node, deadline) = (format!("node {name} at {address}"), Instant::now() + limit);
        let silence = || NotYet(format!("{node}: no answer"));
        // The cluster learns that its leader has moved only by a command to that leader.
        let listed = self.nodes.iter().filter(|entry| entry.name == name);
        let target = listed.fold(Target::new(name, address), |target, entry| target.or_at(&entry.address));
        let client = Client::new(self.tls.clone(), Service::Admin);
        let link = timeout_at(deadline, client.connect(&target));
        let (mut reader, mut writer) = link.await.ok().with_context(silence)??.split();
        let exchange = async {
            writer.send(&[messages::encode(request)]).await?;
            anyhow::Ok(messages::decode(
                &reader.recv(MAX_ADMIN_FRAME_BYTES).await?.context("it closed the link")?,
            )?)
        };
        timeout_at(deadline, exchange).await.ok().with_context(silence)?.context(node)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Error, ErrorKind};

    use crosstap_config::TapEntry;
    use crosstap_names::Names;

    use super::*;

    #[tokio::test]
    async fn a_slow_look_up_is_waited_for_and_not_taken_for_the_nodes_silence() {
        let dir = tempfile::tempdir().unwrap();
        let (name, site) = (String::from("n1"), String::from("main"));
        let taps = vec![TapEntry { name: name.clone(), site: site.clone() }];
        let nodes =
            vec![NodeEntry { name, site, address: "n1.invalid:1".into(), voter: true, metrics: None }];
        crosstap_config::create(dir.path(), &Config { nodes, taps, ..Config::default() }).unwrap();
        let client = AdminClient::new(&Config::load(dir.path()).unwrap()).unwrap();
        let first = std::sync::Once::new();
        let names = Names::new(move |_| {
            first.call_once(|| std::thread::sleep(STATUS_TIMEOUT + RETRY));
            Err(Error::new(ErrorKind::NotFound, "the resolver's answer"))
        });
        let client = AdminClient { tls: client.tls.with_names(names), ..client };
        let error = format!("{:#}", client.status_now().await.unwrap_err());
        assert!(error.contains("the resolver's answer"), "{error}");
    }
}
