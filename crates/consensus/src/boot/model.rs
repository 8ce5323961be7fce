//! An exhaustive check of [`Poll::floor`], the production rule, on an abstract openraft.
//!
//! A ballot is a (term, node) pair, ordered as openraft orders them. Each leader writes one entry and sends
//! its whole log at once, so a log is a set of ballots. Any step may be delayed for ever. A candidate or
//! leader keeps counting a grant or an acknowledgement after its sender has forgotten it.
//! The voters do not change. Run the large models with `cargo test --release -p crosstap-consensus -- --ignored`.

use std::collections::{BTreeMap, BTreeSet};

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::rule::{BootReport, Poll};
use crate::types::{LogId, Name, RaftMembership, Vote};

const SAFE: &str = "every later leader has every committed entry";
const RECOVERS: &str = "a voter that lost something helps to commit again";

/// `term * voters + node`.
type Ballot = u8;
/// One bit per ballot. A fresher log is a greater number.
type Log = u32;
/// One bit per node.
type Nodes = u8;

/// The rule as it is, or with one part taken out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Variant {
    Whole,
    NoRule,
    NoVoteFloor,
    NoLogFloor,
    /// The booting node counts towards the quorum that confirms a leader.
    CountsItself,
    /// A candidate at the head of a quorum's answers is taken for a leader.
    TrustsCandidate,
    /// A peer that is booting counts towards the quorum that confirms a leader.
    TrustsBooting,
    NoQuarantine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Disk {
    /// The ballot promised, and whether it is known to have won.
    vote: Option<(Ballot, bool)>,
    log: Log,
}

const FOUNDED: Disk = Disk { vote: Some((0, false)), log: 1 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Booting,
    Behind { floor: Log },
    Follower,
    Candidate { grants: Nodes, open: bool },
    Leader { acks: Nodes },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Node {
    disk: Disk,
    role: Role,
    after_quarantine: bool,
    /// The answers of the present round: each peer's disk, and whether it was trusted.
    reports: [Option<(Disk, bool)>; 5],
}

impl Node {
    fn new(disk: Disk, role: Role) -> Self {
        Self { disk, role, after_quarantine: false, reports: [None; 5] }
    }

    fn is_trusted(&self) -> bool {
        !matches!(self.role, Role::Booting | Role::Behind { .. })
    }

    /// Makes the promise unless it has made a higher one, and so gives up any ballot of its own.
    fn promise(&mut self, vote: (Ballot, bool)) -> bool {
        let possible = self.role != Role::Booting && Some(vote) >= self.disk.vote;
        if possible {
            self.disk.vote = Some(vote);
            self.role = if self.is_trusted() { Role::Follower } else { self.role };
        }
        possible
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    nodes: Vec<Node>,
    /// Each leader's log when it won.
    elected: Vec<Log>,
    /// The ballots whose own entry reached a quorum, which commits the entries before it too.
    committed: Log,
    campaigns: u8,
    boots: u8,
    /// The nodes that have ever lost something.
    forgetful: Nodes,
    recovered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Campaign(usize),
    Grant {
        voter: usize,
        candidate: usize,
    },
    Win(usize),
    Replicate {
        leader: usize,
        follower: usize,
    },
    Boot(usize, Disk),
    EndQuarantine(usize),
    Hear {
        asker: usize,
        peer: usize,
    },
    /// Judges the answers heard so far, with fresh ones from these peers.
    Judge(usize, Nodes),
}

struct Group {
    variant: Variant,
    names: Vec<Name>,
    membership: RaftMembership,
    campaigns: u8,
    boots: u8,
    /// Whether the answers of one round can be from different moments. This costs most of the states.
    staggered: bool,
}

impl Group {
    fn new(variant: Variant, voters: usize, campaigns: u8, boots: u8) -> Self {
        let names: Vec<Name> = (0..voters as u64).map(Name::from).collect();
        let membership =
            RaftMembership::new_with_defaults(vec![names.iter().cloned().collect::<BTreeSet<_>>()], []);
        Self { variant, names, membership, campaigns, boots, staggered: false }
    }

    fn is_quorum(&self, nodes: Nodes) -> bool {
        2 * nodes.count_ones() as usize > self.names.len()
    }

    fn vote(&self, (ballot, committed): (Ballot, bool)) -> Vote {
        let (term, node) = (usize::from(ballot) / self.names.len(), usize::from(ballot) % self.names.len());
        Vote { committed, ..Vote::new(term as u64, self.names[node].clone()) }
    }

    fn report(&self, disk: Disk, trusted: bool) -> BootReport {
        let log_id = |last: u32| {
            LogId::new(self.vote((last as u8, true)).leader_id, u64::from(disk.log.count_ones()) - 1)
        };
        BootReport {
            vote: disk
                .vote
                .map(|(ballot, won)| self.vote((ballot, won || self.variant == Variant::TrustsCandidate))),
            last_log: disk.log.checked_ilog2().map(log_id),
            membership: (disk.log != 0).then(|| (self.membership.clone(), true)),
            trusted,
            ..BootReport::default()
        }
    }

    /// Runs the production rule, and translates its floor back.
    fn floor(&self, me: usize, node: &Node) -> Option<(Option<Ballot>, Log)> {
        let mut answers = node.reports;
        answers[me] = Some((node.disk, self.variant == Variant::CountsItself));
        let disks = || answers.iter().flatten().map(|(disk, _)| *disk);
        let trusts_all = self.variant == Variant::TrustsBooting;
        let reports = self.names.iter().zip(answers).filter_map(|(name, answer)| {
            answer.map(|(disk, trusted)| (name.clone(), self.report(disk, trusted || trusts_all)))
        });
        let poll = Poll {
            me: if self.variant == Variant::CountsItself { Name::default() } else { self.names[me].clone() },
            reports: BTreeMap::from_iter(reports),
            met_another_cluster: false,
            after_quarantine: node.after_quarantine || self.variant == Variant::NoQuarantine,
        };
        let floor = poll.floor().ok()?;
        let leader_id = floor.vote.map(|vote| vote.leader_id);
        let ballot =
            disks().filter_map(|disk| disk.vote).find(|&vote| Some(self.vote(vote).leader_id) == leader_id);
        let log =
            disks().find(|&disk| self.report(disk, false).last_log == floor.log).map_or(0, |disk| disk.log);
        Some((
            ballot.map(|(ballot, _)| ballot).filter(|_| self.variant != Variant::NoVoteFloor),
            if self.variant == Variant::NoLogFloor { 0 } else { log },
        ))
    }
}

impl Model for Group {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let nodes = vec![Node::new(FOUNDED, Role::Follower); self.names.len()];
        vec![World {
            nodes,
            elected: Vec::new(),
            committed: 0,
            campaigns: 0,
            boots: 0,
            forgetful: 0,
            recovered: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        for (me, node) in world.nodes.iter().enumerate() {
            let others = (0..world.nodes.len()).filter(|&other| other != me);
            match node.role {
                Role::Booting | Role::Behind { .. } => {
                    steps.extend((!node.after_quarantine).then_some(Step::EndQuarantine(me)));
                    if self.staggered {
                        steps.extend(others.map(|peer| Step::Hear { asker: me, peer }));
                        steps.push(Step::Judge(me, 0));
                    } else {
                        let sets = (0..1 << world.nodes.len())
                            .filter(|set| set & 1 << me != 0 && self.is_quorum(*set));
                        steps.extend(sets.map(|set| Step::Judge(me, set & !(1 << me))));
                    }
                }
                Role::Candidate { grants, .. } if self.is_quorum(grants) => steps.push(Step::Win(me)),
                Role::Candidate { open: true, .. } => {
                    steps.extend(others.map(|voter| Step::Grant { voter, candidate: me }))
                }
                Role::Leader { .. } => {
                    steps.extend(others.map(|follower| Step::Replicate { leader: me, follower }))
                }
                Role::Candidate { .. } | Role::Follower => {}
            }
            if node.is_trusted() && world.campaigns < self.campaigns {
                steps.push(Step::Campaign(me));
            }
            if world.boots < self.boots {
                steps.push(Step::Boot(me, node.disk));
                let recovering = (0..world.nodes.len()).filter(|&other| !world.nodes[other].is_trusted());
                let recovering: Nodes = recovering.map(|other| 1 << other).sum();
                if !self.is_quorum(world.forgetful & recovering | 1 << me) {
                    let older = [FOUNDED, Disk { log: 1, ..node.disk }, Disk { vote: None, log: 0 }];
                    let older =
                        older.into_iter().filter(|disk| *disk != node.disk && disk.log <= node.disk.log);
                    steps.extend(older.map(|disk| Step::Boot(me, disk)));
                }
            }
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let mut world = before.clone();
        let nodes = &mut world.nodes;
        let ballot_of = |node: usize| before.nodes[node].disk.vote.map(|(ballot, _)| ballot);
        let answer_of = |node: usize| Some((before.nodes[node].disk, before.nodes[node].is_trusted()));
        match step {
            Step::Campaign(me) => {
                let voters = nodes.len() as u8;
                nodes[me].disk.vote =
                    Some(((ballot_of(me).unwrap_or(0) / voters + 1) * voters + me as u8, false));
                nodes[me].role = Role::Candidate { grants: 1 << me, open: true };
                world.campaigns += 1;
            }
            Step::Grant { voter, candidate } => {
                let floor = if let Role::Behind { floor } = nodes[voter].role { floor } else { 0 };
                let fresh = nodes[candidate].disk.log >= nodes[voter].disk.log.max(floor);
                (fresh && nodes[voter].promise((ballot_of(candidate)?, false))).then_some(())?;
                if let Role::Candidate { grants, .. } = &mut nodes[candidate].role {
                    *grants |= 1 << voter;
                }
            }
            Step::Win(me) => {
                let disk = Disk {
                    vote: Some((ballot_of(me)?, true)),
                    log: nodes[me].disk.log | 1 << ballot_of(me)?,
                };
                nodes[me] = Node::new(disk, Role::Leader { acks: 1 << me });
                world.elected.push(disk.log);
                world.elected.sort_unstable();
            }
            Step::Replicate { leader, follower } => {
                nodes[follower].promise((ballot_of(leader)?, true)).then_some(())?;
                nodes[follower].disk.log = nodes[leader].disk.log;
                if let Role::Leader { acks } = &mut nodes[leader].role {
                    *acks |= 1 << follower;
                    if self.is_quorum(*acks) {
                        world.committed |= 1 << ballot_of(leader)?;
                        world.recovered |=
                            !self.is_quorum(*acks & !world.forgetful) && world.forgetful == 1 << follower;
                    }
                }
            }
            Step::Boot(me, disk) => {
                world.forgetful |= Nodes::from(disk != nodes[me].disk) << me;
                nodes[me] = Node::new(
                    disk,
                    if self.variant == Variant::NoRule { Role::Follower } else { Role::Booting },
                );
                world.boots += 1;
            }
            Step::EndQuarantine(me) => {
                nodes[me] = Node { after_quarantine: true, ..Node::new(nodes[me].disk, nodes[me].role) };
                for node in nodes.iter_mut() {
                    if let Role::Candidate { grants, open } = &mut node.role {
                        *open &= *grants & 1 << me == 0;
                    }
                }
            }
            Step::Hear { asker, peer } => nodes[asker].reports[peer] = answer_of(peer),
            Step::Judge(me, peers) => {
                for peer in (0..nodes.len()).filter(|peer| peers & 1 << peer != 0) {
                    nodes[me].reports[peer] = answer_of(peer);
                }
                let (ballot, floor) = self.floor(me, &nodes[me])?;
                let node = &mut nodes[me];
                node.reports = [None; 5];
                node.role = match node.role {
                    Role::Behind { floor: first } => Role::Behind { floor: floor.min(first) },
                    _ => {
                        node.disk.vote = node.disk.vote.max(ballot.map(|ballot| (ballot, false)));
                        Role::Behind { floor }
                    }
                };
            }
        }
        for node in &mut world.nodes {
            if matches!(node.role, Role::Behind { floor } if node.disk.log >= floor) {
                *node = Node::new(node.disk, Role::Follower);
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = |_: &Self, world: &World| {
            let one_leader_a_ballot = world.elected.windows(2).all(|pair| pair[0].ilog2() != pair[1].ilog2());
            one_leader_a_ballot
                && world.elected.iter().all(|log| world.committed & ((1 << log.ilog2()) - 1) & !log == 0)
        };
        vec![Property::always(SAFE, safe), Property::sometimes(RECOVERS, |_, world: &World| world.recovered)]
    }
}

/// Explores the model until it finds a loss, and says whether it did.
fn finds_a_loss(group: Group) -> bool {
    let Group { variant, campaigns, boots, staggered, .. } = group;
    let voters = group.names.len();
    let checker = group.checker().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let loss = checker.discovery(SAFE).map(|path| path.into_actions());
    let states = checker.unique_state_count();
    println!(
        "{variant:?}, {voters} voters, {campaigns} campaigns, {boots} boots, staggered {staggered}: {states} states, loss {loss:?}"
    );
    assert!(loss.is_some() || checker.discovery(RECOVERS).is_some());
    loss.is_some()
}

#[test]
fn three_voters_lose_nothing() {
    assert!(!finds_a_loss(Group { staggered: true, ..Group::new(Variant::Whole, 3, 2, 1) }));
    assert!(!finds_a_loss(Group::new(Variant::Whole, 3, 2, 2)));
}

#[test]
fn three_voters_lose_a_commit_without_the_rule_or_a_part_of_it() {
    for variant in [Variant::NoRule, Variant::NoVoteFloor, Variant::NoLogFloor, Variant::CountsItself] {
        assert!(finds_a_loss(Group::new(variant, 3, 2, 1)), "{variant:?}");
    }
}

#[test]
#[ignore = "takes minutes"]
fn five_voters_need_the_quarantine_and_a_leader_that_has_won() {
    for variant in [Variant::NoQuarantine, Variant::TrustsCandidate] {
        assert!(finds_a_loss(Group::new(variant, 5, 2, 1)), "{variant:?}");
    }
}

#[test]
#[ignore = "takes minutes"]
fn five_voters_lose_nothing() {
    assert!(!finds_a_loss(Group::new(Variant::Whole, 5, 2, 1)));
}

/// Why four of five voters cannot go on while two of them boot. They see the same whether those two restarted on their
/// own disks, or were rolled back after a commit with the fifth.
#[test]
fn two_booting_voters_wait_for_a_fifth_that_may_have_committed_with_them() {
    let play = |variant, steps: &[Step]| {
        let group = Group::new(variant, 5, 4, 2);
        steps.iter().try_fold(group.init_states().remove(0), |world, &step| group.next_state(&world, step))
    };
    let lead = |leader, voters: [usize; 2], followers: &[usize]| {
        let grants = voters.map(|voter| Step::Grant { voter, candidate: leader });
        let appends = followers.iter().map(|&follower| Step::Replicate { leader, follower });
        Vec::from_iter(
            [Step::Campaign(leader)].into_iter().chain(grants).chain([Step::Win(leader)]).chain(appends),
        )
    };
    let first = lead(0, [1, 2], &[1, 2, 3, 4]);
    let old = play(Variant::Whole, &first).unwrap().nodes[2].disk;
    let boots = [Step::Boot(2, old), Step::Boot(3, old), Step::EndQuarantine(2)];
    let restarted = [&first[..], &boots].concat();
    let rolled_back = [&first[..], &lead(4, [2, 3], &[2, 3]), &boots].concat();
    let [innocent, forgetful] = [&restarted, &rolled_back].map(|steps| play(Variant::Whole, steps).unwrap());
    assert_eq!(innocent.nodes[..4], forgetful.nodes[..4]);

    let rejoined = [&rolled_back[..], &[Step::Judge(2, 0b1011)]].concat();
    assert_eq!(play(Variant::Whole, &rejoined), None, "it must wait");
    let elected = [&rejoined[..], &[Step::Campaign(2)], &lead(2, [0, 1], &[])].concat();
    let group = Group::new(Variant::TrustsBooting, 5, 4, 2);
    assert!(!(group.property(SAFE).condition)(&group, &play(group.variant, &elected).unwrap()));
}

#[test]
#[ignore = "takes minutes"]
fn three_voters_lose_nothing_in_longer_runs() {
    assert!(!finds_a_loss(Group::new(Variant::Whole, 3, 3, 3)));
    assert!(!finds_a_loss(Group { staggered: true, ..Group::new(Variant::Whole, 3, 2, 2) }));
}

#[test]
#[ignore = "takes minutes"]
fn two_or_four_voters_lose_nothing() {
    assert!(!finds_a_loss(Group { staggered: true, ..Group::new(Variant::Whole, 2, 3, 3) }));
    assert!(!finds_a_loss(Group::new(Variant::Whole, 4, 2, 1)));
}
