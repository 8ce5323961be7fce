mod correction;
mod disk;
mod roster;
mod takeovers;
mod turns;

use bytes::Bytes;
use crosstap_packet::TrafficSource;
use crosstap_slice::{Batch, Slice};

use super::{AckStatus, Capacity, TapBuffer};
use crate::ids::ShardId;
use crate::messages::BusySources;
use crate::messages::{Hello, NodeAddress, ShardAck, ToNode, ToTap};
use crate::messages::{MAX_FEED_FRAME_BYTES, Part};
use crate::spans::Spans;
use crate::tier::Tier;
use crate::turn::Turn;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND, SteadyTime};

#[test]
fn the_default_buffer_outlasts_the_longest_max_lag_that_it_has_heard_of_at_40_gb_s() {
    let seconds = |capacity, max_lags_s: &[u64]| {
        let hello =
            Hello { feed: 1, live: true, shards: 1, step: SECOND, max_skew: Micros::ZERO, span: None };
        let node = NodeAddress { name: "n".into(), address: "n".into() };
        let mut buffer = TapBuffer::new(hello, vec![node], capacity);
        buffer.handle_connected(0);
        for max_lag in max_lags_s.iter().map(|&max_lag_s| max_lag_s * SECOND) {
            buffer.hear(
                0,
                ToTap::Welcome {
                    took_over: false,
                    has_predecessor: false,
                    given_up: CaptureTime::ZERO,
                    from: CaptureTime::ZERO,
                    until: None,
                    nodes: Vec::new(),
                    version: 0,
                    max_lag,
                },
            );
        }
        buffer.room_bytes() / (6_250_000 * 12)
    };
    let default = |max_lag_s| Capacity::for_max_lag(max_lag_s * SECOND, 15_000_000_000);
    assert_eq!([10, 30, 120].map(|max_lag_s| seconds(default(max_lag_s), &[])), [30, 50, 140]);
    assert_eq!(seconds(default(30), &[120, 10]), 140);
    assert_eq!(seconds(default(30), &[3600]), 200, "the machine's limit");
    assert_eq!(seconds(Capacity::fixed(750_000_000), &[120]), 10);
}

/// A tap with one shard and steps of a second, which knows two nodes.
fn tap(live: bool) -> TapBuffer {
    let hello = Hello { feed: 1, live, shards: 1, step: SECOND, max_skew: Micros::ZERO, span: None };
    let nodes = ["a", "b"].map(|name| NodeAddress { name: name.into(), address: name.into() });
    TapBuffer::new(hello, nodes.into(), Capacity::fixed(1 << 30))
}

fn welcome(took_over: bool) -> ToTap {
    ToTap::Welcome {
        took_over,
        has_predecessor: took_over,
        given_up: CaptureTime::ZERO,
        from: CaptureTime::ZERO,
        until: None,
        nodes: Vec::new(),
        version: 0,
        max_lag: Micros::ZERO,
    }
}

impl TapBuffer {
    fn hear(&mut self, node: usize, message: ToTap) {
        self.handle_message(node, message, SteadyTime::ZERO);
    }
}

fn connect(buffer: &mut TapBuffer, node: usize) {
    buffer.handle_connected(node);
    buffer.hear(node, welcome(false));
}

/// One packet in the step that begins at `second`.
fn push(buffer: &mut TapBuffer, second: u64) {
    let slices = vec![Slice { shard: 0, packets: 1, bytes: Bytes::from_static(b"tiny") }];
    let (from, to) = (buffer.captured(), at(second + 1));
    buffer.push(
        Batch { from, to, lossy: false, slices, ..Batch::default() },
        SteadyTime::ZERO + to.since_zero(),
    );
}

fn at(second: u64) -> CaptureTime {
    CaptureTime::from_secs(second)
}

fn ack(assigned_version: u64, committed_s: u64, refused: Spans) -> ToTap {
    let committed = at(committed_s);
    ToTap::ShardAcks(vec![ShardAck {
        shard: ShardId(0),
        assigned_version,
        committed,
        refused,
        tier: Default::default(),
    }])
}

/// What it sends if the node gives it every turn that it asks for.
fn sent(buffer: &mut TapBuffer, node: usize) -> Vec<ToNode> {
    let next = || {
        let message = buffer.poll_transmit(node, SteadyTime::ZERO)?;
        if let ToNode::Ask(ask) = message {
            buffer.hear(node, ToTap::Turn { turn: Turn::new(ask.step_bytes), waited: Micros::ZERO });
        }
        Some(message)
    };
    std::iter::from_fn(next).collect()
}

#[test]
fn a_tap_that_leaves_sends_every_node_its_last_counters_without_waiting_for_a_heartbeat_to_be_due() {
    let buffer = &mut tap(false);
    push(buffer, 0);
    for node in 0..2 {
        connect(buffer, node);
        sent(buffer, node);
    }
    buffer.hear(0, ack(1, 1, Spans::default()));
    buffer.leave();
    for node in 0..2 {
        assert!(buffer.is_welcome_anywhere() && !buffer.has_left(node));
        let last = sent(buffer, node);
        assert!(matches!(&last[..], [ToNode::Heartbeat(beat)] if beat.counters.counted == 1), "{last:?}");
        assert!(buffer.has_left(node));
        buffer.handle_disconnected(node);
    }
    assert!(!buffer.is_welcome_anywhere());
}

fn data_parts(messages: &[ToNode]) -> Vec<&Part> {
    messages
        .iter()
        .flat_map(|sent| if let ToNode::Data(data) = sent { &data.parts[..] } else { &[] })
        .collect()
}

#[test]
fn provisional_batches_reach_no_node_and_can_be_taken_back() {
    let buffer = &mut tap(true);
    buffer.is_provisional = true;
    push(buffer, 3600);
    connect(buffer, 0);
    buffer.hear(0, ack(1, 0, Spans::default()));
    let tells_nothing = |message: &ToNode| match message {
        ToNode::Heartbeat(beat) => beat.watermark == CaptureTime::ZERO,
        other => matches!(other, ToNode::Hello(_)),
    };
    assert!(sent(buffer, 0).iter().all(tells_nothing));
    buffer.start_over();
    assert_eq!(buffer.poll_ack().unwrap().status, AckStatus::Dropped);
    push(buffer, 5);
    buffer.is_provisional = false;
    let messages = sent(buffer, 0);
    let parts: Vec<_> =
        data_parts(&messages).iter().map(|part| (part.covers / SECOND, part.packets)).collect();
    assert_eq!(parts, [(5, 0), (1, 1)]);
    assert_eq!((buffer.counters().dropped, buffer.counters().pending), (1, 1));
}

#[test]
fn a_live_tap_withholds_a_paused_shards_slices_and_keeps_them_for_the_spool() {
    let paused = ShardAck {
        shard: ShardId(0),
        assigned_version: 1,
        committed: CaptureTime::ZERO,
        refused: Spans::default(),
        tier: Tier::Paused,
    };
    for (live, packets, status) in [(true, 0, AckStatus::Refused), (false, 1, AckStatus::Overlap)] {
        let buffer = &mut tap(live);
        push(buffer, 0);
        connect(buffer, 0);
        buffer.hear(0, ToTap::ShardAcks(vec![paused.clone()]));
        let messages = sent(buffer, 0);
        let part = data_parts(&messages)[0];
        assert_eq!((part.gaps.is_withheld, part.packets, buffer.counters().pending), (live, packets, 1));
        buffer.leave_to_other_agent(CaptureTime::ZERO);
        assert_eq!(buffer.poll_ack().unwrap().status, status);
    }
}

#[test]
fn a_slice_that_no_frame_can_hold_is_dropped_and_leaves_a_gap() {
    let buffer = &mut tap(false);
    let slices = vec![Slice { shard: 0, packets: 7, bytes: vec![0; MAX_FEED_FRAME_BYTES].into() }];
    buffer.push(
        Batch { from: CaptureTime::ZERO, to: at(1), lossy: false, slices, ..Batch::default() },
        SteadyTime::ZERO,
    );
    connect(buffer, 0);
    buffer.hear(0, ack(1, 0, Spans::default()));
    let messages = sent(buffer, 0);
    let parts: Vec<_> =
        data_parts(&messages).iter().map(|part| (part.slice.len(), part.gaps.missed.clone())).collect();
    assert_eq!(parts, [(0, Spans::before(at(1)))]);
    assert_eq!((buffer.counters().dropped, buffer.counters().pending), (7, 0));
}

#[test]
fn a_refusal_is_doubtful_if_a_predecessor_or_a_lost_state_may_have_counted_the_packets() {
    let doubtful = |took_over, assigned_version| {
        let buffer = &mut tap(true);
        (1..5).for_each(|second| push(buffer, second));
        connect(buffer, 0);
        buffer.hear(0, welcome(took_over));
        buffer.hear(0, ack(1, 0, Spans::default()));
        sent(buffer, 0);
        let mut refused = Spans::before(at(3));
        refused.insert(at(4)..at(5));
        buffer.hear(0, ack(assigned_version, 5, refused));
        std::iter::from_fn(|| buffer.poll_ack()).map(|ack| ack.is_doubtful).collect::<Vec<_>>()
    };
    assert_eq!(doubtful(false, 1), [false; 4]);
    assert_eq!(doubtful(true, 1), [true, true, false, false]);
    assert_eq!(doubtful(false, 2), [true, true, false, false], "the shard was abandoned");
}

/// Where the gaps begin in what the node is sent next.
fn sent_gaps(buffer: &mut TapBuffer) -> Vec<CaptureTime> {
    let messages = sent(buffer, 0);
    let gaps = data_parts(&messages)
        .into_iter()
        .flat_map(|part| part.gaps.missed.within(CaptureTime::ZERO..CaptureTime::MAX));
    gaps.map(|gap| gap.start).collect()
}

#[test]
fn a_recording_that_began_before_its_tap_was_declared_has_a_gap_there() {
    let gaps = |first_s, position_s, is_read_first: bool| {
        let buffer = &mut tap(false);
        let read = |buffer: &mut TapBuffer| (first_s..6).for_each(|second| push(buffer, second));
        is_read_first.then(|| read(buffer));
        connect(buffer, 0);
        let mut message = welcome(false);
        if let ToTap::Welcome { from, .. } = &mut message {
            *from = at(3);
        }
        buffer.hear(0, message);
        buffer.hear(0, ack(1, position_s, Spans::before(at(position_s))));
        (!is_read_first).then(|| read(buffer));
        sent_gaps(buffer)
    };
    assert_eq!([gaps(2, 3, true), gaps(2, 3, false)], [[at(3)]; 2]);
    assert_eq!([gaps(2, 1, true), gaps(2, 1, false)], [[at(3)]; 2], "the shard is not there yet");
    assert!(gaps(3, 3, true).is_empty() && gaps(4, 3, false).is_empty());
}

#[test]
fn a_recording_has_no_gap_where_an_abandoned_shard_goes_on() {
    for is_restarted in [false, true] {
        let buffer = &mut tap(false);
        (1..6).for_each(|second| push(buffer, second));
        connect(buffer, 0);
        if !is_restarted {
            buffer.hear(0, ack(1, 0, Spans::default()));
            sent(buffer, 0);
        }
        buffer.hear(0, ack(2, 3, Spans::before(at(3))));
        assert_eq!(sent_gaps(buffer), []);
        assert_eq!(buffer.counters().refused, 2);
    }
}

#[test]
fn a_shard_that_has_gone_back_to_an_older_state_is_fed_again_with_a_gap() {
    let buffer = &mut tap(true);
    (0..9).for_each(|second| push(buffer, second));
    connect(buffer, 0);
    buffer.hear(0, ack(50, 8, Spans::default()));
    buffer.handle_disconnected(0);
    connect(buffer, 1);
    buffer.hear(1, ack(7, 3, Spans::default()));
    let messages = sent(buffer, 1);
    let parts: Vec<_> =
        data_parts(&messages).iter().map(|part| (part.packets, part.gaps.missed.clone())).collect();
    assert_eq!(parts, [(0, Spans::before(at(8)).clipped(at(3)..CaptureTime::MAX)), (1, Spans::default())]);

    // The other node was only out of date.
    connect(buffer, 0);
    buffer.hear(0, ack(50, 8, Spans::default()));
    buffer.hear(1, ack(7, 3, Spans::default()));
    push(buffer, 9);
    assert_eq!([0, 1].map(|node| data_parts(&sent(buffer, node)).len()), [2, 0]);
}

/// A node could otherwise commit records before it knows that their tap was stalled.
#[test]
fn on_a_new_link_and_after_a_stall_a_tap_tells_where_it_stands_before_it_sends_batches() {
    let hello = Hello { feed: 1, live: true, shards: 1, step: SECOND, max_skew: Micros::ZERO, span: None };
    let node = NodeAddress { name: "n".into(), address: String::new() };
    let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
    let steady = SteadyTime::from_secs;
    let push = |buffer: &mut TapBuffer, step, second| {
        let batch = Batch { from: at(step), to: at(step + 1), lossy: false, ..Batch::default() };
        buffer.push(batch, steady(second));
    };
    let ages_s = |buffer: &mut TapBuffer, second| match buffer.poll_transmit(0, steady(second)) {
        Some(ToNode::Heartbeat(beat)) => beat.seals.iter().map(|seal| seal.age / SECOND).collect::<Vec<_>>(),
        other => panic!("{other:?}"),
    };
    push(&mut buffer, 0, 1);
    push(&mut buffer, 1, 4);
    for second in [10, 20] {
        buffer.handle_connected(0);
        assert_eq!(buffer.poll_transmit(0, steady(second)), Some(ToNode::Hello(hello)));
        assert!(ages_s(&mut buffer, second).is_empty());
        buffer.hear(
            0,
            ToTap::Welcome {
                took_over: false,
                has_predecessor: false,
                given_up: CaptureTime::ZERO,
                from: CaptureTime::ZERO,
                until: None,
                nodes: Vec::new(),
                version: 0,
                max_lag: Micros::ZERO,
            },
        );
        assert_eq!(ages_s(&mut buffer, second), [second - 1, second - 4]);
    }
    let ack = ShardAck {
        shard: ShardId(0),
        assigned_version: 1,
        committed: at(2),
        refused: Spans::default(),
        tier: Default::default(),
    };
    buffer.hear(0, ToTap::ShardAcks(vec![ack]));
    push(&mut buffer, 2, 24);
    assert_eq!(ages_s(&mut buffer, 24), [0]);
    assert!(matches!(buffer.poll_transmit(0, steady(24)), Some(ToNode::Ask(_))));
}

#[test]
fn a_new_agent_of_a_dark_tap_has_a_gap_until_its_first_frame() {
    // Who knows of the darkness, whether there was an agent before, and the second in which the gap ends.
    for (agent, node, took_over, until_s) in [
        (true, false, true, 6),
        (false, true, true, 6),
        (false, false, true, 1),
        (false, true, false, 6),
        (false, false, false, 0),
    ] {
        for welcomed_after_s in [0, 3, 7] {
            let buffer = &mut tap(true);
            agent.then(|| {
                buffer
                    .expected
                    .recall(super::LeftSources { sources: [TrafficSource::Any].into(), revision: 0 })
            });
            buffer.expected.handle_seen([], [].into());
            buffer.handle_connected(0);
            for second in 0..8 {
                if second == 5 {
                    buffer.expected.handle_seen([(TrafficSource::Port, at(5) + 7 * MICROSECOND)], [].into());
                }
                let (from, to) = (at(second), at(second + 1));
                buffer.push(Batch { from, to, lossy: false, ..Batch::default() }, SteadyTime::ZERO);
                if second == welcomed_after_s {
                    node.then(|| buffer.hear(0, busy(&[TrafficSource::Port], 0, 1)));
                    buffer.hear(0, welcome(took_over));
                    assert_eq!(buffer.expected.awaits_frame(), until_s == 6 && second < 5);
                }
            }
            buffer.hear(0, ack(1, 0, Spans::default()));
            let messages = sent(buffer, 0);
            let has_gap = (0..8).map(|second| data_parts(&messages)[0].gaps.missed.contains(at(second)));
            assert!(has_gap.eq((0..8).map(|second| second < until_s)), "{agent} {node} {messages:?}");
        }
    }
}

fn busy(sources: &[TrafficSource], forgotten: u32, revision: u64) -> ToTap {
    ToTap::Busy { busy: BusySources { sources: sources.iter().copied().collect(), forgotten }, revision }
}

#[test]
fn what_the_cluster_could_not_note_reaches_the_next_agent_unless_it_has_noted_more_since() {
    let earlier = &mut tap(true);
    earlier.handle_connected(0);
    earlier.hear(0, busy(&[], 0, 4));
    earlier.hear(0, welcome(true));
    earlier.expected.handle_seen([(TrafficSource::Port, at(1))], [TrafficSource::Port].into());
    // A cluster that is founded anew begins at zero.
    for (revision, is_expected) in [(4, true), (0, true), (5, false)] {
        let next = &mut tap(true);
        next.expected.recall(earlier.expected.for_next_agent().unwrap());
        next.expected.handle_seen([], [].into());
        next.expected.handle_new_cluster();
        next.handle_connected(0);
        next.hear(0, busy(&[], 0, revision));
        next.hear(0, welcome(true));
        assert_eq!(next.expected.awaits_frame(), is_expected, "revision {revision}");
    }
}

#[test]
fn a_node_with_an_older_state_brings_back_no_old_darkness_and_the_operator_ends_any() {
    let buffer = &mut tap(true);
    buffer.expected.handle_seen([], [].into());
    (0..2).for_each(|node| buffer.handle_connected(node));
    let reported =
        |buffer: &TapBuffer| buffer.expected.for_heartbeat().map(|busy| Vec::from_iter(busy.sources));
    buffer.hear(0, busy(&[TrafficSource::Tunnels], 3, 9));
    buffer.hear(1, busy(&[TrafficSource::Port], 2, 7));
    buffer.hear(0, welcome(true));
    buffer.hear(1, busy(&[TrafficSource::Port], 2, 7));
    assert_eq!(
        (buffer.expected.poll_forget(), reported(buffer)),
        (false, Some(vec![TrafficSource::Tunnels]))
    );
    buffer.hear(1, busy(&[], 4, 10));
    assert_eq!(
        (reported(buffer), buffer.expected.poll_forget(), reported(buffer)),
        (None, true, Some(vec![]))
    );
}

#[test]
fn a_node_with_an_older_state_does_not_undo_a_move() {
    let mut buffer = tap(true);
    (0..2).for_each(|node| buffer.handle_connected(node));
    let mut address_after = |node, version, address: &str| {
        let nodes = vec![NodeAddress { name: "a".into(), address: address.into() }];
        let welcome = ToTap::Welcome {
            took_over: false,
            has_predecessor: false,
            given_up: CaptureTime::ZERO,
            from: CaptureTime::ZERO,
            until: None,
            nodes,
            version,
            max_lag: Micros::ZERO,
        };
        buffer.hear(node, welcome);
        buffer.nodes()[0].address.clone()
    };
    assert_eq!(address_after(0, 9, "new"), "new");
    assert_eq!(address_after(1, 5, "old"), "new");
    assert_eq!(address_after(1, 12, "old"), "old");
}

#[test]
fn a_gap_that_is_found_late_is_repeated_until_the_shard_has_counted_a_part_with_it() {
    let buffer = &mut tap(true);
    connect(buffer, 0);
    push(buffer, 0);
    buffer.push(
        Batch { from: at(1), to: at(2), earlier_gap: Some(at(0)..at(1)), ..Batch::default() },
        SteadyTime::ZERO,
    );
    let is_told = [(2, 2), (3, 2)].map(|(committed_s, refused_s)| {
        push(buffer, committed_s);
        buffer.hear(0, ack(1, committed_s, Spans::before(at(refused_s))));
        sent(buffer, 0).iter().any(
            |message| matches!(message, ToNode::Data(data) if data.parts[0].gaps.earlier.contains(at(0))),
        )
    });
    assert_eq!(is_told, [true, false]);
}

#[test]
fn a_gap_in_an_earlier_agents_time_outlasts_the_commits_of_that_agents_batches() {
    let buffer = &mut tap(true);
    buffer.declare_inherited_gap(at(0)..at(1), at(3));
    connect(buffer, 0);
    let is_told = [2, 3, 4].map(|committed_s| {
        push(buffer, committed_s);
        buffer.hear(0, ack(1, committed_s, Spans::default()));
        sent(buffer, 0).iter().any(
            |message| matches!(message, ToNode::Data(data) if data.parts[0].gaps.earlier.contains(at(0))),
        )
    });
    assert_eq!(is_told, [true, true, false]);
}
