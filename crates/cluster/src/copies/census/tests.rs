use std::sync::Arc;

use super::*;
use crate::copies::rule::tests::cluster;
use crate::state::Delta;
use crosstap_protocol::admin::TapSpec;
use crosstap_protocol::ids::{CommitId, CommitRange, Content, ObjectId};
use crosstap_protocol::messages::{DiskState, LagReport};
use crosstap_protocol::status::Membership;
use crosstap_timing::CaptureTime;

const COMMIT: CommitId = CommitId { node: NodeId(2), epoch: 0, sequence: 1 };
const DELTA: ObjectId = ObjectId { commit: COMMIT, content: Content::Delta(ShardId(0)) };

/// Node 2 owns the only shard, whose delta was written to nodes 0 and 1. All is well.
struct Case {
    cluster: ClusterState,
    reports: Vec<Option<Report>>,
    voters: Vec<NodeId>,
}

impl Case {
    fn new(sites: &str) -> Case {
        let mut cluster = cluster(sites);
        let object = ObjectRef { id: DELTA, len: 1, checksum: 0, holders: [0, 1].map(NodeId).into() };
        let shard = Arc::make_mut(&mut cluster.shards[0]);
        shard.chain = vec![Delta { object, position: CaptureTime::ZERO, open_connections: 0 }];
        shard.owner = Some(NodeId(2));
        let disk = DiskState::Sound { room_bytes: 2 };
        let inventory = Some(Inventory { is_checked: true, disk, ..Inventory::default() });
        let voters = Vec::from_iter(NodeId::all().take(sites.len()));
        let report =
            Report { epoch: Some(0), inventory, hears: voters.clone(), publishes: true, ..Report::default() };
        Case { cluster, reports: vec![Some(report); sites.len()], voters }
    }

    fn census(&self) -> Census<'_> {
        Census::new(&self.cluster, &self.voters, |node| self.reports[node.index()].as_ref())
    }

    fn restart_obstacle(&self) -> Option<String> {
        self.census().restart_obstacle()
    }

    fn demote(&mut self, node: usize) {
        Arc::make_mut(&mut self.cluster.members[node]).spec.voter = false;
        self.voters.retain(|voter| voter.index() != node);
    }

    fn report(&mut self, node: usize) -> &mut Report {
        self.reports[node].as_mut().unwrap()
    }

    fn inventory(&mut self, node: usize) -> &mut Inventory {
        self.report(node).inventory.as_mut().unwrap()
    }

    fn stop(&mut self, node: usize) {
        (self.reports[node], Arc::make_mut(&mut self.cluster.members[node]).up) = (None, false);
    }
}

#[test]
fn a_copy_counts_only_on_the_word_of_its_holders_present_process() {
    assert_eq!(Case::new("abc").restart_obstacle(), None);
    let doubts: [fn(&mut Case); 6] = [
        |case| case.inventory(0).lacking.push(DELTA),
        |case| case.inventory(0).is_checked = false,
        |case| case.inventory(0).doubtful.push(CommitRange { first: COMMIT, count: 1 }),
        |case| case.report(0).inventory = None,
        |case| Arc::make_mut(&mut case.cluster.members[0]).epoch += 1,
        |case| case.reports[0] = None,
    ];
    for doubt in doubts {
        let mut case = Case::new("abc");
        doubt(&mut case);
        assert_eq!(case.census().short_of_copies(), 1);
        assert!(case.restart_obstacle().is_some());
    }
}

#[test]
fn no_restart_is_allowed_that_would_leave_commits_only_a_disk_that_they_go_around() {
    for (sites, is_safe) in [("abc", false), ("abcd", true)] {
        let mut case = Case::new(sites);
        case.report(0).laggards.push(NodeId(1));
        let why = case.restart_obstacle();
        assert_eq!(why.is_none(), is_safe, "{sites}");
        assert!(why.is_none_or(|why| why.starts_with("without node n2, commits would wait for node n1")));
    }
}

#[test]
fn no_restart_is_allowed_that_would_lose_the_quorum_or_a_commit_under_way() {
    let mut case = Case::new("abcd");
    case.stop(3);
    assert!(case.restart_obstacle().unwrap().contains("n3 is down"));
    case.demote(3);
    assert_eq!(case.restart_obstacle(), None);

    let commits =
        |sequence, count| CommitRange { first: CommitId { node: NodeId(2), sequence, ..COMMIT }, count };
    case.inventory(0).doubtful.push(commits(2, 4));
    assert_eq!(case.restart_obstacle(), None);
    // Node 2 may not have seen yet that its first commit was accepted.
    for (committing, is_doubted) in
        [(commits(1, 1), false), (commits(1, 2), true), (commits(5, 4), true), (commits(6, 4), false)]
    {
        case.report(2).committing = Some(committing);
        assert_eq!(case.restart_obstacle().is_some_and(|why| why.contains("a commit")), is_doubted);
    }

    let mut case = Case::new("abc");
    case.voters.pop();
    assert!(case.restart_obstacle().unwrap().contains("change of voters"));
    case.demote(2);
    assert!(case.restart_obstacle().unwrap().contains("fewer than three voters"));
}

#[test]
fn a_shard_that_its_owner_cannot_fetch_is_abandoned_only_once_each_holder_lacks_it_or_is_retired() {
    let abandon = Admin::Abandon { shards: vec![(ShardId(0), 0)], files: Vec::new() };
    let mut case = Case::new("abc");
    case.report(2).unreadable_shards.push(ShardId(0));
    assert!(case.census().refusal_reason(&abandon).is_some());
    case.stop(0);
    case.inventory(1).is_checked = false;
    assert!(case.census().refusal_reason(&abandon).is_some());
    case.inventory(1).lacking.push(DELTA);
    assert!(case.census().refusal_reason(&abandon).unwrap().contains("may still be on n0,"));

    // It is fenced, but running.
    let retire = Admin::RetireLostNode("n0".into());
    case.reports[0] = Some(Report::default());
    assert!(case.census().refusal_reason(&abandon).is_some());
    assert!(case.census().refusal_reason(&retire).is_some());

    case.reports[0] = None;
    assert_eq!(case.census().refusal_reason(&retire), None);
    case.cluster.administer_now(retire);
    assert_eq!(case.census().refusal_reason(&abandon), None);
}

#[test]
fn a_loaded_shard_without_copies_can_be_abandoned_once_no_traffic_will_replace_them() {
    let abandon = Admin::Abandon { shards: vec![(ShardId(0), 0)], files: Vec::new() };
    let mut case = Case::new("abc");
    case.cluster.administer_now(Admin::AddTaps(vec![TapSpec { name: "t".into(), site: "a".into() }]));
    case.inventory(0).lacking.push(DELTA);
    case.inventory(1).lacking.push(DELTA);
    assert!(case.census().refusal_reason(&abandon).is_some());
    Arc::make_mut(&mut case.cluster.taps)[0].until = Some(CaptureTime::ZERO);
    assert_eq!(case.census().refusal_reason(&abandon), None);
    case.reports[0] = Some(Report::default());
    assert!(case.census().refusal_reason(&abandon).is_some());
}

#[test]
fn a_node_is_not_retired_while_it_may_hold_a_last_copy() {
    let retire = Admin::RetireNode("n0".into());
    let mut case = Case::new("abc");
    case.stop(0);
    assert_eq!(case.census().refusal_reason(&retire), None);
    case.inventory(1).lacking.push(DELTA);
    assert!(case.census().refusal_reason(&retire).unwrap().contains("last copy of 1 pieces"));
}

#[test]
fn a_running_voter_keeps_its_vote_unless_most_of_the_others_run() {
    for (sites, down, is_refused) in
        [("ab", 0, false), ("ab", 1, true), ("abc", 1, true), ("abcd", 1, false), ("abcde", 2, true)]
    {
        let mut case = Case::new(sites);
        (1..=down).for_each(|node| case.stop(node));
        let spec = case.cluster.member(NodeId(0)).spec.clone();
        let demoted = crosstap_protocol::admin::NodeSpec { voter: false, ..spec.clone() };
        let is_stopped_by =
            |change| case.census().refusal_reason(&change).is_some_and(|why| why.contains("would stop"));
        for change in [Admin::RetireNode("n0".into()), Admin::AddNode(demoted)] {
            assert_eq!(is_stopped_by(change), is_refused, "{sites}, {down} down");
        }
        assert!(!is_stopped_by(Admin::AddNode(spec)));
        assert!(!is_stopped_by(Admin::RetireNode("n1".into())));
    }
}

#[test]
fn a_node_is_drained_only_once_the_other_copies_are_confirmed() {
    let mut case = Case::new("abc");
    Arc::make_mut(&mut case.cluster.members[0]).membership = Membership::Draining;
    Arc::make_mut(&mut case.cluster.shards[0]).chain[0].object.holders.push(NodeId(2));
    assert!(case.census().is_drained(NodeId(0)));
    case.inventory(1).lacking.push(DELTA);
    assert!(!case.census().is_drained(NodeId(0)));
    assert!(case.census().refusal_reason(&Admin::RetireNode("n0".into())).is_some());
}

#[test]
fn the_last_node_but_one_is_not_drained_until_the_others_are_retired() {
    let mut case = Case::new("abc");
    let mut refusal_after = |membership| {
        Arc::make_mut(&mut case.cluster.members[2]).membership = membership;
        case.census().refusal_reason(&Admin::DrainNode("n1".into()))
    };
    assert!(refusal_after(Membership::Draining).unwrap().contains("node n2 is draining too"));
    assert_eq!((refusal_after(Membership::Active), refusal_after(Membership::Retired)), (None, None));
}

#[test]
fn restarts_and_retirements_need_the_same_of_the_nodes_that_stay() {
    const SILENT: LagReport = LagReport {
        tap: 0,
        silent: crosstap_timing::MINUTE,
        hung_up: false,
        is_unsure: false,
        may_be_cut_off: false,
        give_up: CaptureTime::ZERO,
    };
    type Fault = fn(&mut Case, usize);
    let faults: [(Fault, &str); 8] = [
        (|case, node| case.inventory(node).disk = DiskState::Refusing, "is full"),
        (|case, node| case.inventory(node).disk = DiskState::Silent, "has not answered"),
        (|case, node| case.inventory(node).disk = DiskState::Damaging, "does not return"),
        (|case, node| case.report(node).hears = vec![NodeId(2)], "too few voters"),
        (|case, node| case.report(node).lags.push(SILENT), "no admitted node"),
        (|case, node| Arc::make_mut(&mut case.cluster.members[node]).admitted = false, "no admitted node"),
        (|case, node| case.report(node).relayed_taps.push(0), "would reach no node"),
        (|case, node| case.report(node).publishes = false, "cannot publish"),
    ];
    for (fault, words) in faults {
        let mut case = Case::new("abc");
        case.cluster.taps = ClusterState::sample(&[CaptureTime::ZERO]).taps;
        Arc::make_mut(&mut case.cluster.members[2]).membership = Membership::Draining;
        Arc::make_mut(&mut case.cluster.shards[0]).owner = Some(NodeId(0));
        let obstacles = |case: &Case| {
            [case.restart_obstacle(), case.census().refusal_reason(&Admin::RetireNode("n2".into()))]
        };
        assert_eq!(obstacles(&case), [None, None]);
        (0..2).for_each(|node| fault(&mut case, node));
        for obstacle in obstacles(&case) {
            assert!(obstacle.as_ref().is_some_and(|why| why.contains(words)), "{obstacle:?}, not {words}");
        }
    }
}

#[test]
fn a_relay_may_be_restarted_if_another_node_can_stand_in_for_it() {
    let mut case = Case::new("abc");
    case.cluster.taps = ClusterState::sample(&[CaptureTime::ZERO]).taps;
    case.report(0).relayed_taps.push(0);
    assert_eq!(case.restart_obstacle(), None);
}

#[test]
fn a_disk_without_room_stands_in_the_way_only_if_no_other_can_take_its_place() {
    for (sites, is_safe) in [("abc", false), ("abcd", true)] {
        for disk in [DiskState::Refusing, DiskState::Sound { room_bytes: 1 }] {
            let mut case = Case::new(sites);
            case.inventory(2).disk = disk;
            assert_eq!(case.restart_obstacle().is_none(), is_safe, "{sites}, {disk:?}");
        }
    }
}

#[test]
fn the_only_voter_is_not_retired_until_raft_counts_another() {
    let mut case = Case::new("abcd");
    Arc::make_mut(&mut case.cluster.members[3]).membership = Membership::Draining;
    let retire = Admin::RetireNode("n3".into());
    case.voters = vec![NodeId(3)];
    assert!(case.census().refusal_reason(&retire).unwrap().contains("still has the only vote"));
    case.voters.push(NodeId(0));
    assert_eq!(case.census().refusal_reason(&retire), None);
}
