//! What a whole node makes of its parts' findings.

use crosstap_protocol::admin::{Admin, NodeSpec};
use crosstap_protocol::clock::{ClockId, ClockSample, HostClock, Now};
use crosstap_protocol::ids::{CommitId, Content, ObjectId, ShardId};
use crosstap_protocol::messages::{Heartbeat, Hello, Holding, MinuteLosses, NodeAddress, Report, ToNode};
use crosstap_protocol::seals::Seal;
use crosstap_protocol::status::Membership;
use crosstap_protocol::tap_buffer::{Capacity, TapBuffer};
use crosstap_timing::{CaptureTime, DEFAULT_FAILURE_TIMEOUT, MINUTE, Micros, SECOND};

use super::*;
use crate::budget::tests::cluster_with_chain;
use crate::object::Object;
use crate::state::{Deadline, ObjectRef, OutboxFile, Silence, SinkId};
use crate::worker::Leave;
use crate::worker::{Dates, Job};

/// The wall clock when the node starts.
const START: CaptureTime = CaptureTime::from_secs(1_800_000_000);

fn start(cluster: ClusterState) -> Node {
    let tuning = Tuning {
        max_lag: 60 * SECOND,
        commit_interval: 2 * SECOND,
        failure_timeout: DEFAULT_FAILURE_TIMEOUT,
        workers: 1,
        memory_bytes: 1 << 30,
        usable_bytes: 1 << 30,
        outbox_bytes: 1 << 30,
    };
    Node::new(NodeId(0), Arc::new(cluster), tuning, PrefixGroups::default(), 1, SteadyTime::ZERO)
}

fn outputs(node: &mut Node) -> impl Iterator<Item = Output> {
    std::iter::from_fn(|| node.poll())
}

/// The node votes on its own clock and a tap's, which is right.
fn vote(node: &mut Node, own_behind: Micros) {
    let now = node.now();
    let sample = |host, behind| -> ClockSample {
        let uptime = now.since_zero();
        let read = Now { steady: now, uptime, wall: START.as_wall() + uptime - behind };
        HostClock::new(ClockId { host, process: host }, read).sample(read)
    };
    node.clocks.handle_own(sample(99, own_behind), now);
    node.clocks.handle_node(NodeId(0), Some(sample(99, own_behind)), now);
    node.clocks.handle_tap(0, Some(sample(0, Micros::ZERO)), now);
    node.clocks.vote(&node.cx.cluster, now);
}

/// The tap has sent all up to `watermark`, and sealed the last of it `age` ago.
fn hear(node: &mut Node, watermark: CaptureTime, age: Micros) {
    let seals = vec![Seal { ends: watermark..=watermark, age }];
    let beat = Heartbeat { watermark, seals, ..Heartbeat::default() };
    node.lags.handle_heartbeat(&node.cx.cluster, node.cx.now, 0, beat);
}

fn pass_a_second(node: &mut Node) {
    node.lags.review(&node.cx.cluster, node.cx.now, true);
    node.cx.now += SECOND;
}

/// How far it lets its workers go without the tap.
fn leave(node: &mut Node) -> CaptureTime {
    node.review_leaves();
    let until = outputs(node).find_map(|output| match output {
        Output::ToWorker(Job::Leaves(leaves)) => match leaves[..] {
            [Leave::Behind { until }] => Some(until),
            _ => None,
        },
        _ => None,
    });
    until.unwrap_or(CaptureTime::ZERO)
}

#[test]
fn a_welcome_says_how_new_its_list_of_nodes_is() {
    let mut node = start(ClusterState { version: 77, ..ClusterState::sample(&[CaptureTime::ZERO]) });
    let hello = Hello { feed: 1, live: true, shards: 1, step: SECOND, max_skew: Micros::ZERO, span: None };
    let opened = Input::TapOpened { link: 0, name: "t".into() };
    for input in [opened, Input::FromTap { link: 0, message: ToNode::Hello(hello) }, Input::Tick] {
        node.handle(SteadyTime::ZERO, input);
    }
    let version = outputs(&mut node).find_map(|output| match output {
        Output::ToTap { message: ToTap::Welcome { version, .. }, .. } => Some(version),
        _ => None,
    });
    assert_eq!(version, Some(77));
}

/// A node that has not heard it wait would turn its predecessor away.
#[test]
fn a_successor_learns_of_the_nodes_that_its_file_lacks_while_it_waits() {
    let mut node = start(ClusterState::sample(&[CaptureTime::ZERO]));
    let hello = Hello { feed: 2, live: true, shards: 1, step: SECOND, max_skew: Micros::ZERO, span: None };
    let known = NodeAddress { name: "a".into(), address: "a".into() };
    let mut buffer = TapBuffer::new(hello, vec![known], Capacity::fixed(1 << 20));
    buffer.hold(0);
    buffer.handle_connected(0);
    node.handle(SteadyTime::ZERO, Input::TapOpened { link: 0, name: "t".into() });
    while let Some(message) = buffer.poll_transmit(0, SteadyTime::ZERO) {
        node.handle(SteadyTime::ZERO, Input::FromTap { link: 0, message });
    }
    for output in outputs(&mut node) {
        if let Output::ToTap { message, .. } = output {
            buffer.handle_message(0, message, SteadyTime::ZERO);
        }
    }
    assert!(buffer.is_holding() && buffer.rejection().is_none());
    assert_eq!(Vec::from_iter(buffer.nodes().iter().map(|node| &node.name)), ["a", "b"]);
    assert!(buffer.is_called(1));
}

#[test]
fn a_tap_is_not_retired_while_any_shard_trails_it_by_over_a_minute() {
    for (trail_s, is_refused) in [(50, false), (76, true)] {
        let mut node = start(ClusterState::sample(&[START - trail_s * SECOND, START]));
        hear(&mut node, START, Micros::ZERO);
        assert_eq!(node.risk_of(&Admin::RetireTap("t".into()), node.now()).is_some(), is_refused);
    }
}

#[test]
fn an_agent_with_another_max_skew_is_turned_away() {
    let hello = Hello { feed: 1, live: true, shards: 1, step: SECOND, max_skew: 3 * SECOND, span: None };
    for message in [ToNode::Hello(hello), ToNode::Holding(Holding { hello, from: None })] {
        let mut node = start(ClusterState::sample(&[CaptureTime::ZERO]));
        node.handle(SteadyTime::ZERO, Input::TapOpened { link: 0, name: "t".into() });
        node.handle(SteadyTime::ZERO, Input::FromTap { link: 0, message });
        let reason = outputs(&mut node).find_map(|output| match output {
            Output::ToTap { message: ToTap::Rejected(reason), .. } => Some(reason),
            _ => None,
        });
        assert!(reason.unwrap().ends_with("a max-skew of 3000 ms"));
    }
}

fn cluster_with_waiting_file() -> (ClusterState, Object) {
    let commit = CommitId { node: NodeId(0), epoch: 0, sequence: 1 };
    let object = Object::new(ObjectId { commit, content: Content::File(0) }, "records".into());
    let holders = [NodeId(0)].into_iter().collect();
    let file = OutboxFile {
        object: ObjectRef { id: object.id, len: 7, checksum: object.checksum, holders },
        path: "file".into(),
        deadlines: vec![Deadline { start: START.as_wall(), silence: Silence::Length(SECOND), records: 1 }],
    };
    let mut cluster = ClusterState::sample(&[START]);
    Arc::make_mut(&mut cluster.members[0]).outbox.insert(object.id, file.into());
    Arc::make_mut(&mut cluster.members[0]).up = true;
    (cluster, object)
}

#[test]
fn a_new_node_reports_a_file_as_published_as_soon_as_a_tap_confirms_its_clock() {
    let (cluster, object) = cluster_with_waiting_file();
    let mut node = start(cluster);
    node.outbox.sync(&node.cx);
    node.outbox.use_sink(SteadyTime::ZERO, Some(SinkId::FIRST));
    node.poll_outbox();
    node.outbox.handle_fetched(&mut node.cx, object);
    let request = outputs(&mut node).find_map(|output| match output {
        Output::Publish { request, .. } => Some(request),
        _ => None,
    });
    node.handle(
        SteadyTime::ZERO,
        Input::Published { request: request.unwrap(), durable: true, held: Micros::ZERO },
    );
    let is_reported = |node: &mut Node| {
        node.poll_outbox();
        outputs(node).any(|output| matches!(output, Output::Propose(Command::Advance { .. })))
    };
    node.cx.now += SECOND / 10;
    assert!(!is_reported(&mut node));
    vote(&mut node, Micros::ZERO);
    assert!(is_reported(&mut node));
}

#[test]
fn records_come_due_in_a_stall_as_soon_at_a_node_whose_clock_is_behind() {
    let [right, behind] = [Micros::ZERO, 15 * SECOND].map(|own_behind| {
        let mut node = start(ClusterState::sample(&[START]));
        for second in 0..40 {
            let position = START + second.min(10) * SECOND;
            node.cx.cluster = Arc::new(ClusterState::sample(&[position]));
            (second <= 10).then(|| hear(&mut node, position, Micros::ZERO));
            vote(&mut node, own_behind);
            pass_a_second(&mut node);
        }
        leave(&mut node)
    });
    assert!(right > START + (9 + 18) * SECOND);
    assert_eq!(behind, right);
}

#[test]
fn a_stall_brings_nothing_due_at_a_node_that_started_in_it() {
    let stand = START - 20 * SECOND;
    let mut node = start(ClusterState::sample(&[stand]));
    (0..20).for_each(|_| pass_a_second(&mut node));
    hear(&mut node, stand, 40 * SECOND);
    node.cx.now += SECOND;
    hear(&mut node, START + 21 * SECOND, Micros::ZERO);
    pass_a_second(&mut node);
    let seen = stand + 10 * SECOND;
    assert!(node.lags.heard_since(seen, node.now()) > 30 * SECOND, "by what it has witnessed, that is due");
    assert_eq!(leave(&mut node), CaptureTime::ZERO);
}

#[test]
fn workers_fit_the_smallest_node_for_a_while_after_the_leader_has_named_it() {
    let mut node = start(ClusterState::sample(&[CaptureTime::ZERO, CaptureTime::ZERO]));
    let report = |least_usable_bytes| Input::Report {
        from: NodeId(1),
        report: Report { usable_bytes: 40 << 20, least_usable_bytes, ..Report::default() },
    };
    // The memory that its shards must fit, and what the node tells the others.
    let after = |node: &mut Node, ms: u64, input| {
        [input, Input::Tick].into_iter().for_each(|input| node.handle(SteadyTime::from_millis(ms), input));
        let named = outputs(node).fold(None, |named, output| match output {
            Output::Report(report) => report.least_usable_bytes,
            _ => named,
        });
        (node.shards.smallest.map(|smallest| smallest.tuning.usable_bytes), named)
    };
    assert_eq!(after(&mut node, 0, report(None)), (None, None));
    assert_eq!(after(&mut node, 500, report(Some(40 << 20))), (Some(40 << 20), None));
    assert_eq!(after(&mut node, 20_000, Input::Tick), (Some(40 << 20), None));
    assert_eq!(after(&mut node, 40_000, Input::Leader(Some(NodeId(0)))), (None, None));
    assert_eq!(after(&mut node, 40_500, report(None)), (Some(40 << 20), Some(40 << 20)));
}

/// An open bug: see journal/bugs/small-node-among-large.md.
#[test]
#[should_panic(expected = "it loads more than its memory holds")]
fn a_small_node_does_not_load_a_shard_that_outgrew_it_before_it_joined() {
    let [small, large] = [96, 768]
        .map(|mib| Tuning::with_usable_bytes(crate::budget::usable_bytes(mib << 20, 12, 4, 2).unwrap()));
    // It was one of four, and its deltas take half as much as its table might.
    let shard_bytes = large.shard_bytes(None, &cluster_with_chain(0, 0), 4, 0, 0) / 2;
    let mut node = start(cluster_with_chain(1, shard_bytes));
    node.shards = shards::Shards::new(small);
    node.shards.sync(&mut node.cx);
    node.shards.start_loading(&mut node.cx, &mut node.fetcher);
    let loading_bytes = node.shards.loading_bytes(&node.cx, &node.fetcher);
    assert!(loading_bytes <= small.usable_bytes, "it loads more than its memory holds");
}

#[test]
fn a_node_without_shards_reports_no_lag_since_it_cannot_renew_it() {
    let mut node = start(ClusterState::sample(&[START]));
    node.lags.inherit(Dates { least_lag: Some(SECOND), ..Dates::default() }, &node.cx.cluster, node.cx.now);
    let reported = |node: &mut Node| {
        node.report();
        let lag = |output| if let Output::Report(report) = output { Some(report.least_lag) } else { None };
        outputs(node).filter_map(lag).last().unwrap()
    };
    node.shards.sync(&mut node.cx);
    node.shards.handle_loaded(&node.cx, ShardId(0), Ok(Vec::new()));
    assert_eq!(reported(&mut node), Some(SECOND));
    node.shards.release(&[ShardId(0)]);
    assert_eq!(reported(&mut node), None);
}

#[test]
fn shards_get_no_less_room_when_their_node_takes_over_those_of_the_small_one() {
    let mut node = start(ClusterState::sample(&[CaptureTime::ZERO; 8]));
    let report = Report { least_usable_bytes: Some(40 << 20), ..Report::default() };
    node.handle(SteadyTime::ZERO, Input::Report { from: NodeId(1), report });
    let shard_bytes = |node: &mut Node| {
        node.cx.now += SECOND;
        node.fit_smallest_node();
        node.shards.sync(&mut node.cx);
        let budget = |output| match output {
            Output::ToWorker(Job::Budget { shard_bytes }) => Some(shard_bytes),
            _ => None,
        };
        outputs(node).filter_map(budget).last()
    };
    assert!(shard_bytes(&mut node).is_some_and(|bytes| bytes < 10 << 20));
    let cluster = Arc::make_mut(&mut node.cx.cluster);
    cluster.shards.iter_mut().for_each(|shard| Arc::make_mut(shard).owner = Some(NodeId(0)));
    assert_eq!(shard_bytes(&mut node), None, "it is drained or down");
    Arc::make_mut(&mut Arc::make_mut(&mut node.cx.cluster).members[1]).membership = Membership::Retired;
    assert_eq!(shard_bytes(&mut node), None, "it is retired");
}

#[test]
fn a_node_asks_for_admission_once_it_has_heard_every_live_tap_and_only_for_its_own_address() {
    let mut node = start(ClusterState::sample(&[START]));
    let is_admitted = |node: &mut Node| {
        node.cx.now += 10 * SECOND;
        node.ask_for_admission();
        for output in Vec::from_iter(outputs(node)) {
            if let Output::Propose(command) = output {
                Arc::make_mut(&mut node.cx.cluster).apply(&command);
            }
        }
        node.cluster().member(NodeId(0)).admitted
    };
    assert!(!is_admitted(&mut node));
    hear(&mut node, START, Micros::ZERO);
    assert!(is_admitted(&mut node));

    let spec = NodeSpec { address: "elsewhere".into(), ..node.cluster().member(NodeId(0)).spec.clone() };
    Arc::make_mut(&mut node.cx.cluster).administer_now(Admin::AddNode(spec));
    assert!(!is_admitted(&mut node), "the taps have reached only the old address");
    node.set_own_address("elsewhere");
    assert!(is_admitted(&mut node));
}

#[test]
fn drop_counts_are_kept_for_the_next_leader_until_the_sink_has_worked_for_an_hour() {
    let (mut cluster, _) = cluster_with_waiting_file();
    let mut node = start(cluster.clone());
    let (feed, layout) = (cluster.taps[0].feed.unwrap().id, cluster.layout);
    let hello = Hello {
        feed,
        live: true,
        shards: layout.shards,
        step: layout.step,
        max_skew: Micros::ZERO,
        span: None,
    };
    let losses = vec![MinuteLosses { minute: 7, refused: 0, dropped: 5 }];
    for input in [
        Input::TapOpened { link: 1, name: "t".into() },
        Input::FromTap { link: 1, message: ToNode::Hello(hello) },
        Input::Tick,
        Input::FromTap { link: 1, message: ToNode::Heartbeat(Heartbeat { losses, ..Heartbeat::default() }) },
    ] {
        node.handle(SteadyTime::ZERO, input);
    }
    let is_kept_after = |node: &mut Node, minutes| {
        for _ in 0..minutes {
            node.handle(node.now() + MINUTE, Input::Tick);
            node.handle(
                node.now(),
                Input::FromTap { link: 1, message: ToNode::Heartbeat(Heartbeat::default()) },
            );
        }
        node.losses().drops(0).contains_key(&(7, 0))
    };
    assert!(is_kept_after(&mut node, 300), "they are forgotten while the sink is away");
    Arc::make_mut(&mut cluster.members[0]).outbox.clear();
    node.handle(node.now(), Input::ClusterState(cluster.into()));
    assert!(is_kept_after(&mut node, 50) && !is_kept_after(&mut node, 20));
}
