//! Decides where a node publishes, and whether it may.
//!
//! The cluster state [names the sink](crate::state::StatedSink). But one address can mean different places on two hosts.
//! So a node first writes a random mark there, and asks the others whether they see it. It does so at its start, after a
//! move, and when its directory has been remounted. Whatever they answer, it only waits: a mount that caches its reads
//! looks like a wrong one for a while.

mod agreement;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

pub use agreement::MarkAnswer;
use agreement::{Verdict, judge};
use crosstap_protocol::ids::NodeId;
use crosstap_timing::{Micros, RETRY, SteadyTime};

use crate::sink_identity::serial::SinkAge;
use crate::state::{ClusterState, Command, SinkId};

/// How long the others get to read a mark, at first.
const SHORTEST_ANSWER: Micros = Micros::from_secs(2);
/// They get longer each time that the answers are late, up to this, since a slow sink is still a sink.
pub const LONGEST_ANSWER: Micros = Micros::from_secs(30);
/// The pause between attempts is a quarter of the time since the first, within these bounds.
const SHORTEST_PAUSE: Micros = Micros::from_millis(50);
const LONGEST_PAUSE: Micros = Micros::from_millis(500);
/// While no node publishes, all that are up get this long to answer. Then a majority will do.
const OBJECTION_WAIT: Micros = Micros::from_secs(2);
/// Too few answers are usual for this long, while the other nodes start.
const QUIET_WAIT: Micros = Micros::from_secs(10);

/// What the driver tells the check of the sink.
pub enum SinkEvent {
    /// The sink in this node's configuration file. Due once, at the start.
    Configured(String),
    /// The sink lacks the last record files of these nodes. Due before `Marked`.
    Missed {
        mark: u64,
        nodes: Vec<NodeId>,
    },
    Marked {
        mark: u64,
        outcome: MarkOutcome,
    },
    /// There is no answer from a node that is silent, or cannot read its sink.
    Answered {
        mark: u64,
        node: NodeId,
        answer: Option<MarkAnswer>,
    },
    /// The directory at the sink's address is no longer the one that took the mark.
    Swapped,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MarkOutcome {
    Failed,
    Written,
    /// It was written to a copy of the sink that was made before this node last published.
    InOlderCopy,
    /// It was written to a sink that this node cannot tell from such a copy.
    InUnprovenSink,
}

impl From<SinkAge> for MarkOutcome {
    fn from(age: SinkAge) -> MarkOutcome {
        match age {
            SinkAge::Current => MarkOutcome::Written,
            SinkAge::Older => MarkOutcome::InOlderCopy,
            SinkAge::LacksFiles | SinkAge::Unproven => MarkOutcome::InUnprovenSink,
        }
    }
}

/// What the check of the sink asks of the driver, which answers each `Mark` and `Ask` in bounded time.
#[derive(Debug, PartialEq)]
pub enum SinkJob {
    /// From now on, publish and answer other nodes' questions by this.
    Use(SinkUse),
    /// Write this node's mark to the sink in use.
    Mark { mark: u64 },
    /// Ask a node whether its sink has this node's mark.
    Ask { mark: u64, node: NodeId, limit: Micros },
    /// End the process with this error. The node has not booted.
    Refuse(String),
}

#[derive(Clone, Debug, PartialEq)]
pub struct SinkUse {
    pub id: SinkId,
    pub address: String,
    /// Whether it is known to be the other nodes' sink. Until then it gets nothing but this node's mark.
    pub is_shared: bool,
}

/// Pass it each event and cluster state, call `tick` often, and then carry out what `poll` yields.
pub(crate) struct SinkCheck {
    me: NodeId,
    configured: Option<String>,
    /// `None` while the configuration contradicts the cluster state.
    using: Option<SinkUse>,
    /// The number that this node writes to the sink. It is new for each check, since a copy of the sink has the last one.
    mark: u64,
    /// The node is new to the cluster, and has yet to finish an attempt in which no publishing node lacks its mark.
    is_on_trial: bool,
    /// Where the last mark went. All nodes may share an older copy, so their answers do not clear one.
    marked: MarkOutcome,
    /// The nodes whose last record files it lacks. Each must answer, since its own note tells whether they were collected.
    missed: Vec<NodeId>,
    stage: CheckStage,
    began_at: SteadyTime,
    /// How long the slower of the last write and the last round of questions took.
    slowest: Micros,
    obstacle: Option<String>,
    jobs: VecDeque<SinkJob>,
}

enum CheckStage {
    Idle,
    Resting {
        until: SteadyTime,
    },
    Marking {
        since: SteadyTime,
    },
    Asking(CheckRound),
    /// The others see the mark. The node publishes once the cluster state has its address.
    Stating {
        due: SteadyTime,
    },
}

struct CheckRound {
    since: SteadyTime,
    is_marked: bool,
    awaited: usize,
    answers: Vec<(NodeId, MarkAnswer)>,
}

impl SinkCheck {
    /// `first_mark` must be random.
    pub fn new(me: NodeId, first_mark: u64) -> SinkCheck {
        SinkCheck {
            me,
            configured: None,
            using: None,
            mark: first_mark,
            is_on_trial: false,
            marked: MarkOutcome::Failed,
            missed: Vec::new(),
            stage: CheckStage::Idle,
            began_at: SteadyTime::ZERO,
            slowest: Micros::ZERO,
            obstacle: None,
            jobs: VecDeque::new(),
        }
    }

    pub fn poll(&mut self) -> Option<SinkJob> {
        self.jobs.pop_front()
    }

    /// The sink to which the node may publish now.
    pub fn cleared(&self) -> Option<SinkId> {
        self.using.as_ref().filter(|using| using.is_shared).map(|using| using.id)
    }

    /// Why the node publishes nothing, in words for the operator. An outage of the sink is the driver's to report.
    pub fn obstacle(&self) -> Option<&str> {
        self.obstacle.as_deref()
    }

    /// Whether the node may have a wrong sink in its file, and so must get no shards and no vote.
    pub fn holds_boot(&self) -> bool {
        self.is_on_trial || (self.using.is_none() && matches!(self.stage, CheckStage::Asking(_)))
    }

    pub fn handle(&mut self, cluster: &ClusterState, now: SteadyTime, event: SinkEvent) {
        match (event, &mut self.stage) {
            (SinkEvent::Configured(address), _) => {
                let me = cluster.member(self.me);
                self.is_on_trial = me.boot_nonce == 0 && cluster.sink.address(&me.spec.name).is_none();
                self.configured = Some(address);
                self.handle_state(cluster, now);
                if self.using.is_none() {
                    self.ask(cluster, now, false);
                }
            }
            (SinkEvent::Marked { mark, outcome }, &mut CheckStage::Marking { since })
                if mark == self.mark =>
            {
                let is_written = outcome != MarkOutcome::Failed;
                self.marked = outcome;
                if is_written || self.is_on_trial {
                    self.slowest = self.slowest.max(now - since);
                    self.ask(cluster, now, is_written);
                } else {
                    self.rest(now);
                }
            }
            (SinkEvent::Answered { mark, node, answer }, CheckStage::Asking(round)) if mark == self.mark => {
                round.awaited -= 1;
                let answer = answer.filter(|answer| answer.sink == cluster.sink.id());
                round.answers.extend(answer.map(|answer| (node, answer)));
                // One publishing peer's yes ends the round, so that a peer that hangs holds nothing up.
                if round.awaited == 0 || answer.is_some_and(|answer| answer.is_sure && answer.sees_mark) {
                    self.end_round(cluster, now);
                }
            }
            (SinkEvent::Missed { mark, nodes }, _) if mark == self.mark => self.missed = nodes,
            (SinkEvent::Swapped, _) => {
                if let Some(SinkUse { id, address, is_shared: true }) = self.using.clone() {
                    tracing::warn!(
                        "the sink was remounted or replaced, so the other nodes are asked about it"
                    );
                    self.begin(id, address, now);
                }
            }
            _ => {}
        }
    }

    pub fn handle_state(&mut self, cluster: &ClusterState, now: SteadyTime) {
        let Some(configured) = &self.configured else { return };
        let (id, stated) = (cluster.sink.id(), cluster.sink.address(&cluster.member(self.me).spec.name));
        let address = stated.unwrap_or(configured);
        let is_contradicted = address != configured && !cluster.sink.is_former(configured);
        match &mut self.using {
            Some(using) if using.id == id && using.address == address => {
                if stated.is_some() && matches!(self.stage, CheckStage::Stating { .. }) {
                    (using.is_shared, self.stage) = (true, CheckStage::Idle);
                    self.jobs.push_back(SinkJob::Use(using.clone()));
                }
            }
            None if is_contradicted => self.set_obstacle(format!(
                "the configuration names the sink {configured}, but the cluster's is {address}; correct the file, \
                 or to move the cluster there, run `crosstap admin move-sink`"
            )),
            _ => {
                if address != configured {
                    tracing::warn!(
                        "the sink is {address} by `crosstap admin move-sink`; the configuration's {configured} is ignored"
                    );
                }
                self.begin(id, address.into(), now);
            }
        }
    }

    /// Returns a command to propose.
    pub fn tick(&mut self, now: SteadyTime) -> Option<Command> {
        match self.stage {
            CheckStage::Resting { until } if now >= until => self.write_mark(now),
            CheckStage::Stating { due } if now >= due => {
                self.stage = CheckStage::Stating { due: now + RETRY };
                let SinkUse { id, address, .. } = self.using.clone()?;
                return Some(Command::SinkAddress { sink: id, node: self.me, address });
            }
            _ => {}
        }
        None
    }

    fn begin(&mut self, id: SinkId, address: String, now: SteadyTime) {
        let using = SinkUse { id, address, is_shared: false };
        self.jobs.push_back(SinkJob::Use(using.clone()));
        (self.using, self.mark, self.obstacle) = (Some(using), self.mark.wrapping_add(1), None);
        (self.began_at, self.slowest) = (now, Micros::ZERO);
        self.write_mark(now);
    }

    /// Each attempt writes the mark again, since a write of an earlier one may have arrived late.
    fn write_mark(&mut self, now: SteadyTime) {
        self.stage = CheckStage::Marking { since: now };
        self.jobs.push_back(SinkJob::Mark { mark: self.mark });
    }

    fn ask(&mut self, cluster: &ClusterState, now: SteadyTime, is_marked: bool) {
        let (mark, limit) = (self.mark, (2 * self.slowest).clamp(SHORTEST_ANSWER, LONGEST_ANSWER));
        let awaited = self.others(cluster).count();
        self.jobs.extend(self.others(cluster).map(|node| SinkJob::Ask { mark, node, limit }));
        self.stage = CheckStage::Asking(CheckRound { since: now, is_marked, awaited, answers: Vec::new() });
        if awaited == 0 {
            self.end_round(cluster, now);
        }
    }

    fn others<'a>(&self, cluster: &'a ClusterState) -> impl Iterator<Item = NodeId> + use<'a> {
        let me = self.me;
        cluster
            .nodes()
            .filter(move |&(node, member)| node != me && cluster.counts_on(member))
            .map(|(node, _)| node)
    }

    fn end_round(&mut self, cluster: &ClusterState, now: SteadyTime) {
        let CheckStage::Asking(CheckRound { since, is_marked, answers, .. }) =
            std::mem::replace(&mut self.stage, CheckStage::Idle)
        else {
            return;
        };
        let another_publishes = answers.iter().any(|(_, answer)| answer.is_sure);
        let Some(SinkUse { address, .. }) = &self.using else {
            // Moving the sink takes a leader, so the node exits only if the others can elect one. With under three voters
            // they cannot. If none of them publishes, all may have the new file, and all would exit.
            let voters = cluster.nodes().filter(|(_, member)| member.spec.voter).count();
            let is_vote_needed = cluster.member(self.me).spec.voter && voters < 3;
            if another_publishes && !is_vote_needed {
                self.jobs.extend(self.obstacle.clone().map(SinkJob::Refuse));
            }
            return;
        };
        self.slowest = now - since;
        let others_up = self.others(cluster).filter(|&node| cluster.member(node).up).count();
        let verdict = match self.others(cluster).next() {
            Some(_) => judge(&Vec::from_iter(answers.iter().map(|&(_, answer)| answer)), others_up),
            None => Verdict::Shared,
        };
        self.is_on_trial &= another_publishes && verdict == Verdict::Foreign;
        let is_doubted =
            self.marked == MarkOutcome::InUnprovenSink || answers.iter().any(|(_, answer)| answer.objects);
        let is_silent = |node| answers.iter().all(|&(answerer, _)| answerer != node);
        let unexplained = self.others(cluster).find(|&node| self.missed.contains(&node) && is_silent(node));
        match verdict {
            _ if !(is_marked || self.is_on_trial) => {}
            Verdict::Shared | Verdict::Unknown if self.marked == MarkOutcome::InOlderCopy => self.set_obstacle(format!(
                "the sink {address} is an older copy of the one that this node has published to; mount that one \
                 there, or to go on in the copy, run `crosstap admin move-sink` and add the files that it lacks"
            )),
            Verdict::Shared if is_doubted && !another_publishes => {
                self.set_obstacle(format!(
                    "the sink {address} may be an older copy: it lacks a node's serial number or latest files, or the \
                     data directory's sink-serial is damaged; mount the right one there, or to go on in this one, run \
                     `crosstap admin move-sink`"
                ))
            }
            // One that has yet to answer may object.
            Verdict::Shared if !another_publishes && answers.len() < others_up && now - self.began_at < OBJECTION_WAIT => {}
            Verdict::Shared if !another_publishes && let Some(node) = unexplained => self.set_obstacle(format!(
                "the sink {address} may be an older copy: it lacks the last records of node {}; start that node, or \
                 mount the right sink there, or to go on in this one, run `crosstap admin move-sink`",
                cluster.member(node).spec.name
            )),
            Verdict::Shared => {
                if self.marked == MarkOutcome::InUnprovenSink {
                    tracing::warn!(
                        "this node cannot show that the sink {address} has all its files, but others publish there; if \
                         it was restored from a backup, add the files that it lacks"
                    );
                }
                if self.obstacle.take().is_some() {
                    tracing::info!("the other nodes share the sink {address}");
                }
                self.stage = CheckStage::Stating { due: now };
                return self.handle_state(cluster, now);
            }
            Verdict::Foreign => {
                let strangers = answers.iter().filter(|(_, answer)| !answer.sees_mark);
                let mut names = Vec::from_iter(strangers.map(|&(node, _)| &*cluster.member(node).spec.name));
                names.sort_unstable();
                let is_stated = cluster.sink.address(&cluster.member(self.me).spec.name).is_some();
                self.set_obstacle(format!(
                    "the sink {address} is not the one that {} can see; mount theirs there, or if the address is \
                     wrong, correct the configuration and {}",
                    names.join(", "),
 if is_stated { "run `crosstap admin move-sink`" } else { "restart this node" }
                ));
            }
            Verdict::Unknown if now - self.began_at > QUIET_WAIT => self.set_obstacle(format!(
                "too few other nodes can say that {address} is their sink; start them, or see their logs"
            )),
            Verdict::Unknown => {}
        }
        self.rest(now);
    }

    fn rest(&mut self, now: SteadyTime) {
        let pause = ((now - self.began_at) / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.stage = CheckStage::Resting { until: now + pause };
    }

    fn set_obstacle(&mut self, obstacle: String) {
        if self.obstacle.as_ref() != Some(&obstacle) {
            tracing::warn!("this node publishes nothing: {obstacle}");
            self.obstacle = Some(obstacle);
        }
    }
}
