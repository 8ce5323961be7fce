//! The client of the `Admin` service: status, and changes to nodes and taps.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use crosstap_config::{Config, NodeEntry};
use crosstap_protocol::admin::{Admin, AdminCommand, AdminOutcome, AdminReply, AdminRequest};
use crosstap_protocol::messages;
use crosstap_protocol::status::{NodeStatus, Status};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{Client, Identity, Service, TargetNode, Tls};

pub const MAX_ADMIN_FRAME_BYTES: usize = 64 << 20;
pub(crate) const STATUS_TIMEOUT: Duration = crosstap_timing::STATUS_TIMEOUT.to_duration();

/// Long enough to outlast an election.
const CHANGE_TIMEOUT: Duration = crosstap_timing::CHANGE_TIMEOUT.to_duration();
/// Long enough for nodes that are started together with the command.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) const RETRY: Duration = Duration::from_millis(200);

/// How many nodes are asked what is revoked, how long they have, and for how long their word is enough.
const WITNESSES: usize = 5;
const WITNESS_TIMEOUT: Duration = crosstap_timing::NEW_LINK.to_duration();
const WITNESS_INTERVAL: Duration = Duration::from_secs(20);

/// A failure that waiting may cure, unlike a refused connection or certificate.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct NotYet(String);

#[derive(Clone)]
pub struct AdminClient {
    tls: Tls,
    nodes: Vec<NodeEntry>,
    revocations_heard_at: Arc<Mutex<Option<Instant>>>,
}

impl AdminClient {
    pub fn new(config: &Config) -> anyhow::Result<AdminClient> {
        Self::open(config, &Identity::Admin)
    }

    /// A client that only reads, for which the console's credentials do as well as the administrator's.
    pub fn reader(config: &Config, preferred: Identity) -> anyhow::Result<AdminClient> {
        Self::open(config, &config.reader(preferred))
    }

    /// The console's client. It serves a network, so it never holds a key that can change the cluster.
    pub fn console(config: &Config) -> anyhow::Result<AdminClient> {
        Self::open(config, &Identity::Console).context(
            "the console needs its own credentials, which `crosstap init DIR --renew console` issues",
        )
    }

    fn open(config: &Config, party: &Identity) -> anyhow::Result<AdminClient> {
        Ok(AdminClient {
            tls: Tls::open(config, party)?,
            nodes: config.nodes.clone(),
            revocations_heard_at: Arc::default(),
        })
    }

    pub fn tls(&self) -> &Tls {
        &self.tls
    }

    /// The nodes in the configuration.
    pub fn listed_nodes(&self) -> &[NodeEntry] {
        &self.nodes
    }

    /// The configuration may reach a node under another address than its peers do.
    pub fn target_of(&self, node: &NodeStatus) -> TargetNode {
        let listed = self.nodes.iter().filter(|entry| entry.name == node.name);
        listed.fold(TargetNode::new(&node.name, &node.address), |target, entry| target.or_at(&entry.address))
    }

    /// Shakes hands with most of a few nodes, unless it has lately. A node whose key is stolen would not say that it
    /// is revoked, and may be the quickest to answer.
    pub async fn hear_revocations(&self) {
        let mut heard_at = self.revocations_heard_at.lock().await;
        if heard_at.is_some_and(|at| at.elapsed() < WITNESS_INTERVAL) {
            return;
        }
        let mut witnesses = Vec::from_iter(&self.nodes);
        witnesses.sort_by_key(|node| !node.voter);
        let mut calls = FuturesUnordered::new();
        for node in witnesses.into_iter().take(WITNESSES) {
            calls.push(self.tls.connect(&node.address, &node.name, Service::Admin));
        }
        let (mut needed, deadline) = (calls.len() / 2 + 1, Instant::now() + WITNESS_TIMEOUT);
        while needed > 0
            && let Ok(Some(call)) = timeout_at(deadline, calls.next()).await
        {
            needed -= usize::from(call.is_ok());
        }
        *heard_at = Some(Instant::now());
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

    /// Orders the voters to found a cluster, until one of them is in one. Only the founder acts on it.
    pub async fn found(&self) -> anyhow::Result<()> {
        let deadline = Instant::now() + FOUNDING_TIMEOUT;
        let order = async |node: &NodeEntry| loop {
            match self.ask_status(&node.name, &node.address, &AdminRequest::Found).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY).await,
                outcome => return outcome,
            }
        };
        let mut orders: FuturesUnordered<_> =
            self.nodes.iter().filter(|node| node.voter).map(order).collect();
        let mut causes = Vec::new();
        while let Some(outcome) = orders.next().await {
            let Err(error) = outcome else { return Ok(()) };
            causes.push(format!("{error:#}"));
        }
        bail!("no cluster has formed; repeat this once the nodes can go on:\n  {}", causes.join("\n  "))
    }

    /// Returns once the change is committed. However often it has to be sent, it takes effect at most once.
    pub async fn change(&self, change: Admin) -> anyhow::Result<()> {
        see_through(change, |request| async move {
            let status = self.status().await?;
            let Some(leader) = status.leading_node() else { return Ok(None) };
            let reply = self.ask(&leader.name, &leader.address, &request, CHANGE_TIMEOUT).await;
            Ok(Some(reply.unwrap_or_else(|error| AdminReply::Unavailable(format!("{error:#}")))))
        })
        .await
    }

    pub(crate) async fn ask(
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
        let target =
            listed.fold(TargetNode::new(name, address), |target, entry| target.or_at(&entry.address));
        let client = Client::new(self.tls.clone(), Service::Admin);
        let others_word = async {
            if self.nodes.iter().any(|other| other.name != name) {
                self.hear_revocations().await
            }
        };
        let (link, ()) = tokio::join!(timeout_at(deadline, client.connect(&target)), others_word);
        let (mut reader, mut writer) = link.ok().with_context(silence)??.split();
        let exchange = async {
            writer.send(&[messages::encode(request)]).await?;
            let frame = reader.recv(MAX_ADMIN_FRAME_BYTES).await?.context("it closed the link")?;
            let mut reply = messages::decode(&frame)?;
            // A node with a stolen key could claim to have the renewed one.
            if let AdminReply::Certificates(in_use) = &mut reply
                && let Some(own) = in_use.first_mut()
            {
                own.generation = reader.peers_generation();
            }
            anyhow::Ok(reply)
        };
        timeout_at(deadline, exchange).await.ok().with_context(silence)?.context(node)
    }
}

/// Repeats a change until it is decided. `ask_leader` gives `None` if there is no leader, and fails if no node answers.
async fn see_through<F: Future<Output = anyhow::Result<Option<AdminReply>>>>(
    change: Admin,
    mut ask_leader: impl FnMut(AdminRequest) -> F,
) -> anyhow::Result<()> {
    let (id, mut deadline, mut sequence) = (rand::random(), Instant::now() + CHANGE_TIMEOUT, None);
    // Whether an attempt may be on its way, and why a later one was refused.
    let (mut is_in_doubt, mut refusal) = (false, None::<String>);
    loop {
        // A leader refuses a risky change without using up its number, so an earlier attempt could still apply.
        // Only one command with that number counts, and one that names no node is refused in the log.
        let change = if refusal.is_some() { Admin::RetireNode(String::new()) } else { change.clone() };
        let request = sequence.map_or(AdminRequest::NextSequence, |sequence| {
            AdminRequest::Change(AdminCommand { sequence, id, change })
        });
        let reason = match ask_leader(request).await {
            Err(error) if sequence.is_none() => return Err(error),
            Err(error) => format!("{error:#}"),
            Ok(None) => "there is no leader".into(),
            Ok(Some(reply)) => match (reply, &refusal) {
                (AdminReply::Decided(AdminOutcome::Done), _) => return Ok(()),
                (AdminReply::Decided(AdminOutcome::Forgotten), _) => bail!(
                    "so many other changes have followed that this one's outcome is lost; see `crosstap status`"
                ),
                (AdminReply::Decided(_), Some(refusal)) => bail!(refusal.clone()),
                (AdminReply::Decided(AdminOutcome::Refused(reason)), None) => {
                    ensure!(is_in_doubt, reason);
                    (refusal, deadline) = (Some(reason), Instant::now() + CHANGE_TIMEOUT);
                    continue;
                }
                (AdminReply::NextSequence(next_sequence), _)
                | (AdminReply::Decided(AdminOutcome::Overtaken { next_sequence }), None) => {
                    (sequence, deadline) = (Some(next_sequence), Instant::now() + CHANGE_TIMEOUT);
                    is_in_doubt = false;
                    continue;
                }
                (AdminReply::Unavailable(reason), _) => {
                    is_in_doubt = sequence.is_some();
                    reason
                }
                (other, _) => bail!("the leader answered {other:?}"),
            },
        };
        if Instant::now() > deadline {
            ensure!(sequence.is_some(), "the change was not made: {reason}");
            let reason = refusal.unwrap_or(reason);
            bail!(
                "the change was not confirmed, and may yet take effect unless another comes first: {reason}"
            );
        }
        sleep(RETRY).await;
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Error, ErrorKind};

    use crosstap_config::TapEntry;
    use crosstap_host::names::Names;

    use super::*;

    /// How a drain ends that gets these replies, and how many it has left unread.
    async fn end_of(replies: &[AdminReply]) -> (Result<(), String>, usize) {
        let (mut replies, mut first) = (replies.iter().cloned(), None);
        let end = see_through(Admin::DrainNode("n1".into()), |request| {
            std::future::ready(Ok(match request {
                AdminRequest::Change(AdminCommand { sequence, id, .. }) => {
                    assert_eq!(*first.get_or_insert((sequence, id)), (sequence, id));
                    Some(replies.next().expect("it asks no more"))
                }
                _ => Some(AdminReply::NextSequence(7)),
            }))
        });
        (end.await.map_err(|error| error.to_string()), replies.len())
    }

    #[tokio::test]
    async fn a_change_is_called_refused_only_once_no_earlier_attempt_can_apply() {
        let refused = |reason: &str| AdminReply::Decided(AdminOutcome::Refused(reason.into()));
        let doubt = [AdminReply::Unavailable("no answer".into()), refused("too risky")];
        let then = |outcome| [&doubt[..], &[AdminReply::Decided(outcome)]].concat();
        assert_eq!(end_of(&doubt[1..]).await, (Err("too risky".into()), 0));
        assert_eq!(end_of(&then(AdminOutcome::Done)).await, (Ok(()), 0));
        for outcome in [AdminOutcome::Refused("no node".into()), AdminOutcome::Overtaken { next_sequence: 8 }]
        {
            assert_eq!(end_of(&then(outcome)).await, (Err("too risky".into()), 0));
        }
    }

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
