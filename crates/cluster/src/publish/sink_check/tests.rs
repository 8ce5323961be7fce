use crosstap_protocol::admin::{Admin, AdminCommand, NodeSpec};
use crosstap_timing::{CaptureTime, SECOND};

use super::*;

const NOW: SteadyTime = SteadyTime::ZERO;

/// The first node of a cluster whose nodes are all up.
struct Rig {
    cluster: ClusterState,
    check: SinkCheck,
    now: SteadyTime,
}

impl Rig {
    fn start(stated: Option<&str>, configured: &str) -> Rig {
        Rig::with_nodes(3, stated, configured)
    }

    fn with_nodes(nodes: usize, stated: Option<&str>, configured: &str) -> Rig {
        let ClusterState { layout, settings, .. } = ClusterState::sample(&[CaptureTime::ZERO]);
        let spec =
            |name: String| NodeSpec { name: name.clone(), site: "a".into(), address: name, voter: true };
        let specs = (0..nodes).map(|node| spec(format!("n{node}")));
        let mut cluster = ClusterState::genesis(layout, settings.schedule, specs.collect(), Vec::new());
        for node in NodeId::all().take(nodes) {
            cluster.apply(&Command::Boot { node, epoch: 0, nonce: 1 });
            stated.iter().for_each(|&address| {
                cluster.apply(&Command::SinkAddress { sink: SinkId::FIRST, node, address: address.into() })
            });
        }
        let mut rig = Rig { cluster, check: SinkCheck::new(NodeId(0), 7), now: NOW };
        rig.handle(SinkEvent::Configured(configured.into()));
        rig
    }

    fn handle(&mut self, event: SinkEvent) {
        self.check.handle(&self.cluster, self.now, event);
    }

    fn apply(&mut self, command: Command) {
        self.cluster.apply(&command);
        self.check.handle_state(&self.cluster, self.now);
    }

    fn move_to(&mut self, address: &str) {
        let change = Admin::MoveSink { address: address.into(), own_addresses: Default::default() };
        self.apply(Command::Admin(AdminCommand {
            sequence: self.cluster.admin_log.next_sequence(),
            id: 0,
            change,
        }));
    }

    /// Carries out one attempt, in which both others answer alike. Returns the jobs that take no answer.
    fn attempt(&mut self, answer: Option<MarkAnswer>) -> Vec<SinkJob> {
        self.now += SECOND;
        let mut rest = Vec::new();
        self.check.tick(self.now).into_iter().for_each(|command| self.apply(command));
        while let Some(job) = self.check.poll() {
            match job {
                SinkJob::Mark { mark } => {
                    self.handle(SinkEvent::Marked { mark, outcome: MarkOutcome::Written })
                }
                SinkJob::Ask { mark, node, .. } => self.handle(SinkEvent::Answered { mark, node, answer }),
                job => rest.push(job),
            }
        }
        rest
    }

    fn answer(&self, sees_mark: bool, is_sure: bool) -> Option<MarkAnswer> {
        Some(MarkAnswer { sink: self.cluster.sink.id(), sees_mark, is_sure, objects: false })
    }
}

fn refuses(jobs: Vec<SinkJob>) -> bool {
    jobs.iter().any(|job| matches!(job, SinkJob::Refuse(_)))
}

#[test]
fn a_first_address_is_committed_before_anything_is_published_there() {
    let mut rig = Rig::start(None, "old");
    rig.attempt(rig.answer(true, false));
    assert_eq!(rig.check.cleared(), None);
    rig.attempt(None);
    assert_eq!((rig.cluster.sink.address("n0"), rig.check.cleared()), (Some("old"), Some(SinkId::FIRST)));
    rig.apply(Command::SinkAddress { sink: SinkId::FIRST, node: NodeId(0), address: "other".into() });
    assert_eq!(rig.cluster.sink.address("n0"), Some("old"));
}

#[test]
fn a_new_node_boots_unless_the_others_publish_to_a_sink_that_lacks_its_mark() {
    let mut rig = Rig::start(None, "wrong");
    std::sync::Arc::make_mut(&mut rig.cluster.members[0]).boot_nonce = 0;
    rig.check = SinkCheck::new(NodeId(0), 70);
    rig.handle(SinkEvent::Configured("wrong".into()));
    assert!(!refuses(rig.attempt(rig.answer(false, true))) && rig.check.holds_boot());
    // The sink is away.
    rig.attempt(None);
    assert!(!rig.check.holds_boot() && rig.check.cleared().is_none());
}

#[test]
fn cached_reads_do_not_end_a_node() {
    let mut rig = Rig::start(Some("old"), "old");
    for _ in 0..100 {
        assert!(!refuses(rig.attempt(rig.answer(false, true))), "a node with the right sink has exited");
        assert!(rig.check.cleared().is_none() && rig.check.obstacle().unwrap().contains("n1, n2 can see"));
    }
    rig.attempt(rig.answer(true, true));
    assert!(rig.check.cleared().is_some() && rig.check.obstacle().is_none());
}

#[test]
fn a_file_that_names_another_sink_is_refused_if_the_others_publish_and_else_waits_for_a_move() {
    let mut rig = Rig::start(Some("old"), "new");
    assert!(rig.check.holds_boot() && refuses(rig.attempt(rig.answer(false, true))));

    let mut rig = Rig::start(Some("old"), "new");
    assert!(rig.attempt(None).is_empty() && !rig.check.holds_boot());
    assert!(rig.check.obstacle().unwrap().contains("`crosstap admin move-sink`"));
    rig.move_to("new");
    rig.attempt(rig.answer(true, false));
    assert!(rig.check.cleared() == Some(rig.cluster.sink.id()) && rig.check.obstacle().is_none());
}

#[test]
fn a_sink_that_only_some_nodes_have_left_vouches_for_nobody() {
    let mut rig = Rig::start(Some("old"), "old");
    let unmoved = rig.answer(true, true);
    rig.attempt(unmoved);
    // The address may stay, if another directory is mounted there.
    for address in ["old", "new"] {
        rig.move_to(address);
        let using = SinkUse { id: rig.cluster.sink.id(), address: address.into(), is_shared: false };
        assert_eq!(rig.attempt(unmoved), [SinkJob::Use(using)]);
        assert_eq!(rig.check.cleared(), None, "the nodes that have not moved confirm each other");
    }
    rig.attempt(rig.answer(true, false));
    assert_eq!(rig.check.cleared(), Some(rig.cluster.sink.id()));
}

#[test]
fn a_move_outranks_a_file_that_names_an_earlier_sink() {
    let mut rig = Rig::start(Some("old"), "old");
    ["second", "third"].into_iter().for_each(|address| rig.move_to(address));
    rig.check = SinkCheck::new(NodeId(0), 70);
    rig.handle(SinkEvent::Configured("old".into()));
    let using = SinkUse { id: rig.cluster.sink.id(), address: "third".into(), is_shared: true };
    assert_eq!(rig.attempt(rig.answer(true, true)).pop(), Some(SinkJob::Use(using)));
}

#[test]
fn a_swapped_directory_is_checked_with_a_new_mark() {
    let mut rig = Rig::start(Some("old"), "old");
    rig.attempt(rig.answer(true, true));
    let mark = rig.check.mark;
    rig.handle(SinkEvent::Swapped);
    assert!(rig.check.cleared().is_none() && rig.check.mark != mark);
    rig.attempt(rig.answer(true, true));
    assert!(rig.check.cleared().is_some());
}

#[test]
fn the_others_get_twice_as_long_to_read_a_mark_as_it_took_to_write() {
    for (written_s, limit_s) in [(0, 2), (3, 6), (60, 30)] {
        let mut rig = Rig::start(Some("old"), "old");
        rig.now = NOW + written_s * SECOND;
        rig.handle(SinkEvent::Marked { mark: rig.check.mark, outcome: MarkOutcome::Written });
        assert!(
            matches!(rig.check.jobs.back(), Some(&SinkJob::Ask { limit, .. }) if limit == limit_s * SECOND)
        );
    }
}

/// Each question needs a link of its own, so a start of all nodes costs two handshakes for each pair. On saturated cores
/// that can cost the leader its lease. See journal/idle-links-and-many-nodes.md.
#[test]
#[should_panic(expected = "a starting node calls 159 others")]
fn a_starting_node_of_160_first_calls_only_a_few_peers() {
    let mut rig = Rig::with_nodes(160, Some("sink"), "sink");
    let mut calls = 0;
    while let Some(job) = rig.check.poll() {
        match job {
            SinkJob::Mark { mark } => rig.handle(SinkEvent::Marked { mark, outcome: MarkOutcome::Written }),
            SinkJob::Ask { .. } => calls += 1,
            _ => {}
        }
    }
    assert!(calls <= 16, "a starting node calls {calls} others");
}

#[test]
fn the_first_to_publish_gives_a_silent_node_time_to_object() {
    let mut rig = Rig::start(Some("old"), "old");
    for is_cleared in [false, false, true] {
        rig.check.tick(rig.now);
        while let Some(job) = rig.check.poll() {
            match job {
                SinkJob::Mark { mark } => {
                    rig.handle(SinkEvent::Marked { mark, outcome: MarkOutcome::Written })
                }
                SinkJob::Ask { mark, node, .. } => {
                    let answer = rig.answer(true, false).filter(|_| node == NodeId(1));
                    rig.handle(SinkEvent::Answered { mark, node, answer });
                }
                _ => {}
            }
        }
        assert_eq!(rig.check.cleared().is_some(), is_cleared);
        rig.now += SECOND;
    }
}
