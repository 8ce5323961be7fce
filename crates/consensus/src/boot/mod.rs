//! A node's start in Raft. Its disk may be old or empty, so it first asks its peers until it has a *floor*: a bound
//! on the votes and entries that it may have forgotten. Only then does it take part.

mod claim;
mod founding;
mod lone;
#[cfg(test)]
mod model;
mod rule;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::storage::RaftStateMachine;

pub use self::founding::Founding;
pub use self::lone::SinkMarks;
pub use self::rule::{BootReport, CAMPAIGN_LIMIT, Floor, is_majority, is_quorum};
use self::rule::{Obstacle, Poll, QUARANTINE};
use crate::interface::{Machine, Readiness};
use crate::local::Local;
use crate::machine::StateMachine;
use crate::rpc::{CallTimeouts, RaftRequest, RaftResponse};
use crate::store::LogRecord;
use crate::types::{Address, Name, Vote, list};

/// The pause between rounds is a tenth of the time since the boot, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// Waiting is usual for a moment, while the other nodes start. After this it is worth a warning.
const QUIET_WAIT: Duration = Duration::from_secs(5);
const REMOVAL_CHECK: Duration = Duration::from_secs(2);

pub fn report<M: Machine>(local: &Local<M>) -> BootReport {
    let (started, trusted) = (local.raft.get().is_some(), local.gate.is_open());
    let home = claim::home(local).cloned();
    let image = local.store.image();
    BootReport {
        cluster: image.cluster(),
        tenure: local.dialer.seats.own(),
        vote: image.vote.clone(),
        last_log: image.last_held(),
        committed: image.last_committed(),
        membership: image.membership(),
        damaged: local.store.damaged && !started,
        trusted,
        home,
        has_leftovers: local.founding.has_leftovers,
    }
}

pub struct Boot<'a, M: Machine> {
    local: &'a Local<M>,
    force_vote: bool,
    began: Instant,
    /// The voters that have answered since this process took its seat, and when the last of them first did.
    told: (BTreeSet<Name>, Instant),
    rounds: usize,
    /// The state after all entries of this node's own log, as it was at the start.
    state: Option<M>,
    /// The peers that spoke another version of the protocol when they were last asked.
    other_release: BTreeSet<Name>,
    /// It was the leader, and the others can elect another. Known once it has settled.
    pub can_be_succeeded: bool,
    /// It has just founded the cluster. Known once it has settled.
    pub has_founded: bool,
}

impl<'a, M: Machine> Boot<'a, M> {
    pub fn new(local: &'a Local<M>, force_vote: bool) -> Self {
        let (began, other_release) = (Instant::now(), BTreeSet::new());
        let told = (BTreeSet::new(), began);
        Self {
            local,
            force_vote,
            began,
            told,
            rounds: 0,
            state: None,
            other_release,
            can_be_succeeded: false,
            has_founded: false,
        }
    }

    /// Polls until there is a floor, founding the cluster if that falls to this node, and stores its vote.
    pub async fn settle(&mut self, machine: &mut StateMachine<M>) -> io::Result<Floor> {
        let local = self.local;
        // The disk learns only with the next write that an entry is committed.
        self.state = Some(machine.latest()?);
        let mut warned = None;
        let floor = loop {
            let seats = &local.dialer.seats;
            if seats.is_ousted() {
                seats.leave();
            }
            let is_seated = seats.own().is_some();
            let poll = self.poll().await;
            self.can_be_succeeded = poll.can_be_succeeded();
            let verdict = match self.judge(&poll) {
                Ok(floor) => self.check_seat(&poll).await.map(|()| Some(floor)),
                Err(Obstacle::NoCluster) if self.check_consent(&poll).is_ok() => Ok(None),
                // No other node makes up for the log, and the next process may be able to read it.
                Err(Obstacle::NoCluster | Obstacle::DisksLost(_))
                    if let Some(error) = &local.store.read_error
                        && !self.force_vote
                        && self.began.elapsed() > QUIET_WAIT =>
                {
                    return Err(io::Error::other(format!("{error}; if that is for good, see --force-vote")));
                }
                Err(obstacle) => Err(self.explain(obstacle, &poll)),
            };
            let standing = match verdict {
                _ if !is_seated => match self.claim(&poll, verdict.err()).await {
                    Some(standing) => standing,
                    None => continue,
                },
                _ if seats.is_ousted() => Readiness::Waiting("another process starts under its name".into()),
                Ok(Some(floor)) => break floor,
                Ok(None) => match (local.founding.prepare)().await {
                    Ok(()) => {
                        self.has_founded = true;
                        break self.found(&poll, machine).await?;
                    }
                    Err(reason) => Readiness::Waiting(reason),
                },
                Err(reason) => Readiness::Waiting(reason),
            };
            if self.began.elapsed() > QUIET_WAIT && warned.as_ref() != Some(&standing) {
                tracing::warn!("waiting to join the cluster: {}", standing.obstacle().unwrap_or_default());
                warned = Some(standing.clone());
            }
            local.set_standing(standing);
            tokio::time::sleep((self.began.elapsed() / 10).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
        };

        // The only voter's later starts look for its mark.
        while lone::is_new(&report(local))
            && self.is_founder()
            && let Err(error) = local.marks.add_voter(local.name.as_str()).await
        {
            local.set_standing(Readiness::Waiting(format!(
                "the sink does not take this node's mark: {error}"
            )));
            tokio::time::sleep(LONGEST_PAUSE).await;
        }

        // The vote is stored without its `committed` mark. With the mark, a vote for this node would make it leader.
        let own = local.store.image().vote.clone();
        if let Some(vote) =
            floor.vote.clone().filter(|vote| own.is_none_or(|own| own.leader_id < vote.leader_id))
        {
            local.store.write_durably(LogRecord::Vote(Vote { committed: false, ..vote })).await?;
        }
        Ok(floor)
    }

    /// Takes the seat, or says why not. It is taken only when nothing else is in the way, since a process that cannot
    /// hear the group cannot know whether it is wanted.
    async fn claim(&mut self, poll: &Poll, obstacle: Option<String>) -> Option<Readiness> {
        let local = self.local;
        let replacement = claim::replacement(local, poll).await;
        if let Some(standing) = replacement.map(Readiness::Aside).or(obstacle.map(Readiness::Waiting)) {
            return Some(standing);
        }
        if let Some(reason) = claim::incumbent(local, poll).await {
            return Some(Readiness::Aside(reason));
        }
        claim::take_seat(local);
        local.set_standing(Readiness::Waiting("the node has only just started".into()));
        self.told = (BTreeSet::new(), Instant::now());
        None
    }

    async fn found(&self, poll: &Poll, machine: &mut StateMachine<M>) -> io::Result<Floor> {
        let (local, genesis) = (self.local, machine.subscribe().borrow().clone());
        let (meta, data) = founding::first_snapshot(&local.name, &local.dialer.seeds, &*genesis)?;
        machine.install_snapshot(&meta, data).await?;
        tracing::info!("founded a new cluster");
        let vote = poll.highest_vote().cloned().unwrap_or_else(|| Vote::new(0, local.name.clone()));
        Ok(Floor { vote: Some(vote), log: meta.last_log_id })
    }

    fn check_consent(&self, poll: &Poll) -> Result<(), String> {
        founding::check_consent(&self.local.dialer.seeds, poll, self.force_vote)
    }

    /// Why this node waits, in words for the operator.
    fn explain(&self, obstacle: Obstacle, poll: &Poll) -> String {
        if !self.other_release.is_empty() {
            let names = list(&Vec::from_iter(self.other_release.iter().cloned()));
            return format!(
                "another release of crosstap runs on {names}; stop it and install the same on all nodes"
            );
        }
        match obstacle {
            Obstacle::NoCluster => self.check_consent(poll).err().unwrap_or_default(),
            Obstacle::TwoClusters => "the nodes belong to two clusters that were founded separately".into(),
            Obstacle::Silent(names) => {
                format!("there is no answer from {}; if that is for good, see --force-vote", list(&names))
            }
            Obstacle::DisksLost(names) => format!(
                "most voters have empty or damaged disks ({}), or those of hosts that they have left; restore them, \
                 or see --force-vote",
                list(&names)
            ),
            Obstacle::Quarantine => "earlier elections may still be under way".into(),
        }
    }

    /// A new floor. It is lower than the first if that rested on entries which their only holder has lost.
    pub async fn poll_again(&mut self) -> Option<Floor> {
        let poll = self.poll().await;
        if let Some(name) = poll.fresher_member().filter(|_| !self.force_vote) {
            let reason = format!(
                "this node is the only voter, and {name} has a fresher Raft log; stop this node, copy \
                 raft/raft.log to it from {name}, and start it again"
            );
            let standing = Readiness::Waiting(reason.clone());
            if *self.local.readiness.borrow() != standing {
                tracing::warn!("waiting to join the cluster: {reason}");
                self.local.set_standing(standing);
            }
        }
        let floor = self.judge(&poll).ok()?;
        self.check_seat(&poll).await.ok().map(|()| floor)
    }

    /// Polls until the group needs this node no longer. Its own log may never tell it that.
    pub async fn await_release(mut self) {
        while !self.poll().await.is_released() {
            tokio::time::sleep(LONGEST_PAUSE).await;
        }
    }

    /// Polls, while no leader is heard, until the group proves to have dropped this node. Nobody would send it that entry.
    pub async fn await_removal(mut self) {
        let local = self.local;
        loop {
            tokio::time::sleep(REMOVAL_CHECK).await;
            let was_in =
                || local.store.image().committed_groups().any(|group| group.get_node(&local.name).is_some());
            if local.leader.borrow().is_none() && was_in() {
                let poll = self.poll().await;
                if poll.is_released() && poll.listed_address().is_none() {
                    return;
                }
            }
        }
    }

    fn judge(&self, poll: &Poll) -> Result<Floor, Obstacle> {
        match poll.forced_floor() {
            Some(floor) if self.force_vote => Ok(floor),
            _ => poll.floor(),
        }
    }

    /// Says why the only voter waits, although it has a floor.
    async fn check_seat(&self, poll: &Poll) -> Result<(), String> {
        match &self.state {
            Some(state) if !self.force_vote && self.decides_alone(poll) => {
                let marks = self.local.marks.read(state.sink(poll.me.as_str())).await;
                lone::check_seat(state, &self.local.dialer.seeds, poll, marks)
            }
            _ => Ok(()),
        }
    }

    fn is_founder(&self) -> bool {
        crosstap_protocol::boot::founder(&self.local.dialer.seeds) == Some(self.local.name.as_str())
    }

    /// Asks the known voters, and the nodes that their reports name, until there is a floor or nobody left to ask.
    async fn poll(&mut self) -> Poll {
        self.rounds += 1;
        let (local, own) = (self.local, report(self.local));
        let (own_cluster, is_seated) = (own.cluster, own.tenure.is_some());
        let mut poll = Poll {
            me: local.name.clone(),
            reports: BTreeMap::from([(local.name.clone(), own)]),
            met_another_cluster: false,
            // A round before the seat is taken gives no floor.
            after_quarantine: !is_seated || self.told.1.elapsed() >= QUARANTINE,
        };
        let mut asked = BTreeSet::new();
        let mut answers = FuturesUnordered::new();
        loop {
            for (name, address) in self.whom_to_ask(&poll) {
                if name != local.name && asked.insert((name.clone(), address.clone())) {
                    answers.push(async move {
                        (
                            local
                                .dialer
                                .call(&name, &address, &RaftRequest::Report, CallTimeouts::REPORT)
                                .await,
                            name,
                        )
                    });
                }
            }
            let answer = answers.next().await;
            match &answer {
                Some((Err(error), name)) if error.kind() == io::ErrorKind::Unsupported => {
                    self.other_release.insert(name.clone());
                }
                Some((_, name)) => _ = self.other_release.remove(name),
                None => {}
            }
            match answer {
                Some((Ok(RaftResponse::Report(report)), name)) => {
                    if own_cluster.zip(report.cluster).is_some_and(|(own, theirs)| own != theirs) {
                        poll.met_another_cluster = true;
                        continue;
                    }
                    poll.reports.insert(name, *report);
                    poll.reports.retain(|name, report| {
                        *name == local.name || !local.dialer.seats.has_lost(name, report.tenure)
                    });
                    if is_seated && self.note_told(&poll) {
                        poll.after_quarantine = false;
                    }
                    if !self.decides_alone(&poll) && poll.floor().is_ok() {
                        return poll;
                    }
                }
                Some((failure, name)) => {
                    tracing::debug!(%name, error = ?failure.err(), "a peer gave no report")
                }
                None => return poll,
            }
        }
    }

    /// Whether a voter has only now heard of this process. Until then it could help a candidate that has the vote of the
    /// process before, which may still run.
    fn note_told(&mut self, poll: &Poll) -> bool {
        let voters = poll.membership().into_iter().flat_map(|(group, _)| group.voter_ids());
        let before = self.told.0.len();
        self.told.0.extend(voters.filter(|name| poll.reports.contains_key(name)));
        let is_news = self.told.0.len() > before;
        if is_news {
            self.told.1 = Instant::now();
        }
        is_news
    }

    /// A founder or a lone voter has no other voter to correct it, so it waits for every node's answer.
    fn decides_alone(&self, poll: &Poll) -> bool {
        match poll.membership() {
            Ok((membership, _)) => membership.voter_ids().all(|name| name == self.local.name),
            Err(_) => self.is_founder(),
        }
    }

    fn whom_to_ask(&self, poll: &Poll) -> Vec<(Name, Address)> {
        let seeds = &self.local.dialer.seeds;
        let everyone = self.decides_alone(poll);
        // One more seed in each round finds the cluster even if all the voters known here have left it.
        let chosen = seeds
            .iter()
            .enumerate()
            .filter(|(at, seed)| everyone || seed.voter || *at == self.rounds % seeds.len());
        let mut peers: Vec<_> =
            chosen.map(|(_, seed)| (seed.name.as_str().into(), seed.address.clone())).collect();
        // A node that the file lacks can be asked once it has called.
        peers.extend(if everyone { self.local.dialer.addresses() } else { Vec::new() });
        if let Ok((membership, _)) = poll.membership() {
            let witnesses: BTreeSet<_> = membership.voter_ids().chain(poll.contenders()).collect();
            let members = membership.nodes().filter(|(name, _)| everyone || witnesses.contains(name));
            peers.extend(members.map(|(name, address)| (name.clone(), address.clone())));
        }
        peers
    }
}
