//! The leader's judgement: which nodes have failed, and which taps to go on without.
//!
//! Every voter collects all nodes' reports, so a new leader can act as soon as it is elected.

mod handicap;
mod placement;

use std::collections::{BTreeMap, BTreeSet};

use crosstap_packet::TapId;
use handicap::Handicaps;
use placement::Fitness;

use crate::ledger::{Command, Ledger, NodeId, Standing, TapChange};
use crate::settings::{HEARTBEAT_US, RETRY_US, SECOND, Tuning};
use crate::wire::{Lapse, Report};

/// How long a node must be deaf to a tap, beyond the failure timeout, while most others hear it.
const DEAF_US: u64 = SECOND * 3 / 4;

/// How long a commit may take, or a node may be unaware of its shards, while others are doing fine.
const STALL_US: u64 = 5 * SECOND;

/// How long a node must be fit before shards are moved to it, and how long if it has stalled.
const PROBATION_US: u64 = 3 * SECOND;
const STALLED_PROBATION_US: u64 = 30 * SECOND;

/// How long a new cluster's leader waits for all nodes, to save moving shards afterwards.
const MUSTER_US: u64 = 3 * SECOND;

/// A takeover loads the survivors, and they must not be fenced in turn for it. So for this long after any
/// node has gone down, only silence gets another one fenced, and no shards move to even the load.
const RESPITE_US: u64 = 10 * SECOND;

/// The pace at which shards move between running nodes. Their state shares the heir's link with its packets.
const MOVE_BYTES_PER_US: u64 = 50;

pub struct Steward {
    failure_timeout_us: u64,
    awake_us: u64,
    leading_since_us: Option<u64>,
    nodes: BTreeMap<NodeId, Watched>,
    /// The `placed_version` of the last placement proposed, and when it may be proposed again.
    placing: (u64, u64),
    next_waiver_us: u64,
    next_move_us: u64,
    respite_until_us: u64,
    handicaps: Handicaps,
}

#[derive(Default)]
struct Watched {
    report: Option<(u64, Report)>,
    deaf_since_us: Option<u64>,
    unaware_since_us: Option<u64>,
    steady_from_us: u64,
    was_up: bool,
}

impl Steward {
    pub fn new(tuning: &Tuning) -> Steward {
        Steward {
            failure_timeout_us: tuning.failure_timeout_us,
            handicaps: Handicaps::new(tuning.commit_interval_us),
            awake_us: 0,
            leading_since_us: None,
            nodes: BTreeMap::new(),
            placing: (0, 0),
            next_waiver_us: 0,
            next_move_us: 0,
            respite_until_us: 0,
        }
    }

    /// Silence while this node was not running says nothing about the others.
    pub fn wake(&mut self, now_us: u64) {
        (self.awake_us, self.leading_since_us) = (now_us, None);
        self.nodes.clear();
    }

    pub fn handle_report(&mut self, from: NodeId, report: Report, now_us: u64) {
        self.nodes.entry(from).or_default().report = Some((now_us, report));
    }

    pub fn fresh_report(&self, node: NodeId, now_us: u64) -> Option<&Report> {
        let (heard_us, report) = self.nodes.get(&node)?.report.as_ref()?;
        (now_us - heard_us < self.failure_timeout_us).then_some(report)
    }

    /// Without this, the fault may well be this node's own.
    pub fn hears_quorum(&self, ledger: &Ledger, now_us: u64) -> bool {
        let voters = || ledger.nodes().filter(|(_, member)| member.spec.voter);
        voters().filter(|&(node, _)| self.fresh_report(node, now_us).is_some()).count() * 2 > voters().count()
    }

    pub fn tick(&mut self, ledger: &Ledger, leading: bool, now_us: u64) -> Vec<Command> {
        let leading = leading && self.hears_quorum(ledger, now_us);
        self.leading_since_us = leading.then(|| self.leading_since_us.unwrap_or(now_us));
        let Some(leading_since_us) = self.leading_since_us else {
            self.nodes
                .values_mut()
                .for_each(|node| (node.deaf_since_us, node.unaware_since_us) = (None, None));
            return Vec::new();
        };
        // Just after a partition has healed, some reports are still on their way.
        if now_us < leading_since_us + HEARTBEAT_US {
            return Vec::new();
        }
        let (waivers, deaf) = self.hear_taps(ledger, now_us);
        let mut commands = Vec::new();
        if !waivers.is_empty() && now_us >= self.next_waiver_us {
            self.next_waiver_us = now_us + HEARTBEAT_US;
            commands.push(Command::Taps(waivers));
        }

        let fitness = self.assess(ledger, &deaf, now_us - leading_since_us, now_us);
        let is_absent = |(node, _): (NodeId, _)| fitness[usize::from(node)] < Fitness::Fit;
        let mustering = ledger.shard(0).owner.is_none()
            && now_us < leading_since_us + MUSTER_US
            && ledger.nodes().any(is_absent);
        if !mustering && (self.placing.0 != ledger.placed_version || now_us >= self.placing.1) {
            let failed = ledger
                .nodes()
                .filter(|&(node, member)| member.up && fitness[usize::from(node)] == Fitness::Gone);
            let fence: Vec<_> = failed.map(|(node, _)| node).collect();
            let may_move = now_us >= self.next_move_us.max(self.respite_until_us);
            let shards = placement::plan(ledger, &fitness, self.handicaps.update(ledger, now_us), may_move);
            let leaving =
                shards.iter().filter(|p| p.moving_to.is_some() && ledger.shard(p.shard).moving_to.is_none());
            let leaving_bytes: u64 = leaving.map(|p| ledger.shard(p.shard).state_bytes()).sum();
            self.next_move_us = self.next_move_us.max(now_us + leaving_bytes / MOVE_BYTES_PER_US);
            if !(fence.is_empty() && shards.is_empty()) {
                self.placing = (ledger.placed_version, now_us + RETRY_US);
                commands.push(Command::Place { placed_version: ledger.placed_version, fence, shards });
            }
        }
        commands
    }

    /// Where most nodes miss a tap, it is the tap's fault and it is waived. Where few do, they are deaf.
    fn hear_taps(&self, ledger: &Ledger, now_us: u64) -> (Vec<(TapId, TapChange)>, BTreeSet<NodeId>) {
        let reports: Vec<_> =
            ledger.nodes().filter_map(|(node, _)| Some((node, self.fresh_report(node, now_us)?))).collect();
        let mut lapses: BTreeMap<TapId, Vec<(NodeId, Lapse)>> = BTreeMap::new();
        for &(node, report) in &reports {
            report.lapses.iter().for_each(|lapse| lapses.entry(lapse.tap).or_default().push((node, *lapse)));
        }
        let minority = lapses.values().filter(|lapses| lapses.len() * 2 <= reports.len()).flatten();
        let mut deaf: BTreeSet<_> = minority
            .filter(|(_, lapse)| lapse.behind_us > self.failure_timeout_us)
            .map(|&(node, _)| node)
            .collect();

        let watching: BTreeSet<_> =
            reports.iter().filter(|(_, report)| report.watching).map(|&(node, _)| node).collect();
        let mut votes_needed = (watching.len() / 2 + 1).max(reports.len().div_ceil(2));
        if deaf.len() * 2 > reports.len() {
            // Too few nodes would be left to take over, so the taps have to give way.
            deaf.clear();
            votes_needed = 1;
        }
        let waivers = lapses.iter().filter_map(|(&tap, lapses)| {
            let mut votes: Vec<_> =
                lapses.iter().filter(|(node, _)| watching.contains(node)).map(|(_, l)| l.waive_us).collect();
            votes.sort_by(|a, b| b.cmp(a));
            let before_us = ledger.layout.floor(*votes.get(votes_needed - 1)?);
            (before_us > ledger.taps.get(usize::from(tap))?.waived_us)
                .then_some((tap, TapChange::Waive { before_us }))
        });
        (waivers.collect(), deaf)
    }

    fn assess(
        &mut self,
        ledger: &Ledger,
        deaf: &BTreeSet<NodeId>,
        tenure_us: u64,
        now_us: u64,
    ) -> Vec<Fitness> {
        let counts = ledger.shard_counts();
        let owners = ledger.nodes().filter(|&(node, _)| counts[usize::from(node)] > 0);
        let ages: Vec<_> =
            owners.filter_map(|(node, _)| Some(self.fresh_report(node, now_us)?.commit_age_us)).collect();
        // Commits wait for a leader too, so their age means little just after an election.
        let others_commit = tenure_us > 2 * SECOND
            && ages.iter().filter(|&&age| age < STALL_US / 2).count() * 2 >= ages.len();

        let mut fitness = vec![Fitness::Gone; ledger.members.len()];
        let mut failing = Vec::new();
        for (node, member) in ledger.nodes() {
            let index = usize::from(node);
            let state = self
                .fresh_report(node, now_us)
                .map(|r| (r.epoch == Some(member.epoch), r.shards, r.commit_age_us));
            let watched = self.nodes.entry(node).or_default();
            let lasted = |since_us: &mut Option<u64>, holds: bool, limit_us: u64| {
                *since_us = holds.then(|| since_us.unwrap_or(now_us));
                since_us.is_some_and(|since_us| now_us >= since_us + limit_us)
            };
            if std::mem::replace(&mut watched.was_up, member.up) && !member.up {
                self.respite_until_us = now_us + RESPITE_US;
            }
            let is_deaf = lasted(&mut watched.deaf_since_us, deaf.contains(&node), DEAF_US);
            let unaware =
                member.up && state.is_some_and(|(booted, shards, _)| !booted || shards != counts[index]);
            let stalled = lasted(&mut watched.unaware_since_us, unaware, STALL_US)
                || (others_commit && state.is_some_and(|(_, _, age_us)| age_us > STALL_US));
            fitness[index] =
                match state {
                    _ if !member.up => Fitness::Gone,
                    None if now_us >= self.awake_us + self.failure_timeout_us => Fitness::Gone,
                    Some((true, ..)) if !stalled && !deaf.contains(&node) => {
                        if now_us >= watched.steady_from_us { Fitness::Steady } else { Fitness::Fit }
                    }
                    _ => Fitness::Doubtful,
                };
            if fitness[index] < Fitness::Fit {
                let probation_us = if stalled { STALLED_PROBATION_US } else { PROBATION_US };
                watched.steady_from_us = watched.steady_from_us.max(now_us + probation_us);
            }
            failing.extend(((is_deaf || stalled) && counts[index] > 0).then_some(index));
        }
        let can_take_over = |(node, _): (NodeId, _)| {
            fitness[usize::from(node)] >= Fitness::Fit && ledger.member(node).standing == Standing::Active
        };
        if now_us >= self.respite_until_us && ledger.nodes().any(can_take_over) {
            failing.into_iter().take(1).for_each(|index| fitness[index] = Fitness::Gone);
        }
        fitness
    }
}
