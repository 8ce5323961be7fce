use std::sync::Arc;

use crosstap_export::PrefixGroups;
use crosstap_protocol::ids::NodeId;
use crosstap_protocol::messages::{FeedEnd, Hello, NodeAddress};
use crosstap_protocol::tap_buffer::{Capacity, TapBuffer};
use crosstap_timing::{CaptureTime, DEFAULT_FAILURE_TIMEOUT, SECOND, SteadyTime, TICK};

use crate::node::{Input, LinkId, Node, Output};
use crate::settings::Tuning;
use crate::state::{ClusterState, Command, TapChange};

const FIRST: LinkId = 0;
const NEXT: LinkId = 1;

/// A node and two agents of one tap. The first has announced the end of its recording.
struct Case {
    node: Node,
    agents: [TapBuffer; 2],
    is_heard: [bool; 2],
}

fn start_node(now: SteadyTime) -> Node {
    let mut cluster = ClusterState::sample(&[CaptureTime::from_secs(1)]);
    cluster.change_tap_now(0, TapChange::Register { feed: 2, live: false });
    let end = FeedEnd { until: CaptureTime::from_secs(99), broken: false, missing_from: None };
    cluster.change_tap_now(0, TapChange::Finish { feed: 2, end });
    let tuning = Tuning {
        max_lag: 24 * SECOND,
        commit_interval: 2 * SECOND,
        failure_timeout: DEFAULT_FAILURE_TIMEOUT,
        workers: 1,
        memory_bytes: 1 << 30,
        usable_bytes: 1 << 30,
        outbox_bytes: 1 << 30,
    };
    Node::new(NodeId(0), Arc::new(cluster), tuning, PrefixGroups::default(), 1, now)
}

impl Case {
    fn with_links(links: &[LinkId]) -> Case {
        let agents = [2, 4].map(|feed| {
            let nodes = vec![NodeAddress { name: "a".into(), address: "a".into() }];
            TapBuffer::new(
                Hello {
                    feed,
                    live: false,
                    shards: 1,
                    step: SECOND,
                    max_skew: Default::default(),
                    span: None,
                },
                nodes,
                Capacity::fixed(1),
            )
        });
        let mut case = Case { node: start_node(SteadyTime::ZERO), agents, is_heard: [false; 2] };
        links.iter().for_each(|&link| case.connect(link));
        assert_eq!(case.takeover_within(2), None);
        case
    }

    fn connect(&mut self, link: LinkId) {
        self.node.handle(self.node.now(), Input::TapOpened { link, name: "t".into() });
        self.agents[link as usize].handle_connected(0);
        self.is_heard[link as usize] = true;
    }

    fn close(&mut self, link: LinkId, by_agent: bool, by_peer: bool) {
        self.node.handle(self.node.now(), Input::TapClosed { link, by_agent, by_peer });
        self.is_heard[link as usize] = false;
    }

    /// In which of the next seconds the node first calls the tap vacant.
    fn takeover_within(&mut self, seconds: u64) -> Option<u64> {
        (0..seconds * SECOND / TICK).find(|_| self.tick()).map(|ticks| ticks * TICK / SECOND)
    }

    fn tick(&mut self) -> bool {
        let now = self.node.now() + TICK;
        for link in [FIRST, NEXT].into_iter().filter(|&link| self.is_heard[link as usize]) {
            while let Some(message) = self.agents[link as usize].poll_transmit(0, now) {
                self.node.handle(now, Input::FromTap { link, message });
            }
        }
        self.node.handle(now, Input::Tick);
        let mut is_vacant = false;
        while let Some(output) = self.node.poll() {
            match output {
                Output::ToTap { link, message } => {
                    self.agents[link as usize].handle_message(0, message, self.node.now())
                }
                Output::Propose(Command::Taps { changes, .. }) => {
                    is_vacant |= matches!(changes[..], [(_, TapChange::Join { is_vacant: true, .. })]);
                }
                _ => {}
            }
        }
        is_vacant
    }
}

#[test]
fn a_paused_recording_is_not_taken_over_by_one_that_waits_its_turn() {
    let mut case = Case::with_links(&[FIRST, NEXT]);
    case.is_heard[FIRST as usize] = false;
    assert_eq!(case.takeover_within(60), None);
    // It wakes, resets the link on which it has heard nothing, and makes another.
    case.close(FIRST, false, true);
    assert_eq!(case.takeover_within(3), None);
    case.connect(FIRST);
    assert_eq!(case.takeover_within(60), None);
}

#[test]
fn a_recording_that_is_cut_off_is_not_taken_over_by_one_that_waits_its_turn() {
    let mut case = Case::with_links(&[FIRST, NEXT]);
    case.close(FIRST, false, false);
    assert_eq!(case.takeover_within(100), None);
}

#[test]
fn an_agent_goes_on_waiting_its_turn_at_a_node_that_has_restarted() {
    let mut case = Case::with_links(&[FIRST, NEXT]);
    (case.node, case.is_heard) = (start_node(case.node.now()), [false; 2]);
    case.connect(NEXT);
    assert_eq!(case.takeover_within(100), None);
}

#[test]
fn the_one_that_waits_takes_over_from_an_agent_that_has_died() {
    for (by_agent, second) in [(true, 0), (false, 24)] {
        let mut case = Case::with_links(&[FIRST, NEXT]);
        case.close(FIRST, by_agent, true);
        assert_eq!(case.takeover_within(100), Some(second));
    }
}

#[test]
fn one_that_is_started_in_the_others_absence_takes_over_unless_that_is_reconnecting() {
    assert_eq!(Case::with_links(&[NEXT]).takeover_within(100), Some(1));
    let mut case = Case::with_links(&[NEXT]);
    case.connect(FIRST);
    assert_eq!(case.takeover_within(100), None);
}
