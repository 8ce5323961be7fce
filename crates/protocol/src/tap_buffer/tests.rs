use std::collections::VecDeque;

use bytes::Bytes;
use crosstap_slice::{Batch, Slice};

use super::{AckStatus, Capacity, TapBuffer};
use crate::ids::ShardId;
use crate::messages::{Credit, Hello, MAX_MESSAGES_AHEAD, NodeAddress, ShardAck, ToNode, ToTap};
use crate::messages::{MAX_FEED_FRAME_BYTES, Part, Window};
use crate::spans::Spans;
use crosstap_timing::{SECOND, SteadyTime};

#[test]
fn a_long_sparse_recorded_feed_keeps_few_messages_waiting() {
    const STEPS: u64 = 2000;
    let hello = Hello { feed: 1, live: false, shards: 1, step_us: SECOND, span: None };
    let node = NodeAddress { name: "n".into(), address: String::new() };
    let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
    for step in 0..STEPS {
        let slices = vec![Slice { shard: 0, packets: 1, bytes: Bytes::from_static(b"tiny") }];
        buffer.push(
            Batch {
                from_us: step * SECOND,
                to_us: (step + 1) * SECOND,
                lossy: false,
                slices,
                ..Batch::default()
            },
            SteadyTime::ZERO,
        );
    }
    buffer.handle_connected(0);
    buffer.handle_message(
        0,
        ToTap::Welcome {
            took_over: false,
            has_predecessor: false,
            was_dark: false,
            from_us: 0,
            until_us: None,
            nodes: Vec::new(),
            version: 0,
            max_lag_us: 0,
        },
    );
    let ack = ShardAck { shard: ShardId(0), assigned_version: 1, committed_us: 0, refused: Spans::default() };
    buffer.handle_message(0, ToTap::ShardAcks(vec![ack]));

    let mut sent_us = Vec::new();
    for analysed_us in (0..STEPS).step_by(7).map(|step| step * SECOND) {
        buffer.handle_message(0, credit(analysed_us, 0));
        while let Some(message) = buffer.poll_transmit(0, SteadyTime::ZERO) {
            if let ToNode::Data(data) = message {
                sent_us.push(data.step_start_us);
            }
        }
        let waiting = sent_us.iter().filter(|&&step_start_us| step_start_us >= analysed_us).count();
        assert_eq!(waiting, MAX_MESSAGES_AHEAD.min((STEPS - analysed_us / SECOND) as usize));
    }
    assert!(sent_us.into_iter().eq((0..STEPS).map(|step| step * SECOND)));
}

#[test]
fn the_default_buffer_outlasts_the_longest_max_lag_that_it_has_heard_of_at_40_gb_s() {
    let seconds = |capacity, max_lags_s: &[u64]| {
        let hello = Hello { feed: 1, live: true, shards: 1, step_us: SECOND, span: None };
        let node = NodeAddress { name: "n".into(), address: "n".into() };
        let mut buffer = TapBuffer::new(hello, vec![node], capacity);
        buffer.handle_connected(0);
        for max_lag_us in max_lags_s.iter().map(|max_lag_s| max_lag_s * SECOND) {
            buffer.handle_message(
                0,
                ToTap::Welcome {
                    took_over: false,
                    has_predecessor: false,
                    was_dark: false,
                    from_us: 0,
                    until_us: None,
                    nodes: Vec::new(),
                    version: 0,
                    max_lag_us,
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

#[test]
fn the_last_heartbeat_after_a_live_batch_has_its_watermark() {
    let hello = Hello { feed: 1, live: true, shards: 1, step_us: SECOND, span: None };
    let node = NodeAddress { name: "n".into(), address: "n".into() };
    let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
    buffer.handle_connected(0);
    buffer.handle_message(
        0,
        ToTap::Welcome {
            took_over: false,
            has_predecessor: false,
            was_dark: false,
            from_us: 0,
            until_us: None,
            nodes: Vec::new(),
            version: 0,
            max_lag_us: 0,
        },
    );
    let ack = ShardAck { shard: ShardId(0), assigned_version: 1, committed_us: 0, refused: Spans::default() };
    buffer.handle_message(0, ToTap::ShardAcks(vec![ack]));
    buffer.handle_message(0, credit(9 * SECOND, 0));
    for (step, now_ms) in (0..).zip([0, 100, 350, 600, 2000]) {
        let slices = vec![Slice { shard: 0, packets: 1, bytes: Bytes::from_static(b"tiny") }];
        buffer.push(
            Batch {
                from_us: step * SECOND,
                to_us: (step + 1) * SECOND,
                lossy: false,
                slices,
                ..Batch::default()
            },
            SteadyTime::ZERO,
        );
        let last =
            std::iter::from_fn(|| buffer.poll_transmit(0, SteadyTime::from_micros(now_ms * 1000))).last();
        assert!(
            matches!(&last, Some(ToNode::Heartbeat(beat)) if beat.watermark_us == (step + 1) * SECOND),
            "{last:?}"
        );
    }
}

#[test]
fn a_step_goes_in_eight_messages_unless_they_would_be_small_or_large() {
    let parts_of_messages = |slice_kib: usize| {
        let hello = Hello { feed: 1, live: false, shards: 32, step_us: SECOND, span: None };
        let node = NodeAddress { name: "n".into(), address: "n".into() };
        let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
        let bytes = Bytes::from(vec![0; slice_kib << 10]);
        let slices = (0..32).map(|shard| Slice { shard, packets: 1, bytes: bytes.clone() }).collect();
        buffer.push(
            Batch { from_us: 0, to_us: SECOND, lossy: false, slices, ..Batch::default() },
            SteadyTime::ZERO,
        );
        buffer.handle_connected(0);
        buffer.handle_message(
            0,
            ToTap::Welcome {
                took_over: false,
                has_predecessor: false,
                was_dark: false,
                from_us: 0,
                until_us: None,
                nodes: Vec::new(),
                version: 0,
                max_lag_us: 0,
            },
        );
        let ack = |shard| ShardAck {
            shard: ShardId(shard),
            assigned_version: 1,
            committed_us: 0,
            refused: Spans::default(),
        };
        buffer.handle_message(0, ToTap::ShardAcks((0..32).map(ack).collect()));
        buffer.handle_message(0, credit(0, 0));
        let parts = |message| if let ToNode::Data(data) = message { Some(data.parts.len()) } else { None };
        std::iter::from_fn(|| buffer.poll_transmit(0, SteadyTime::ZERO)).filter_map(parts).collect::<Vec<_>>()
    };
    assert_eq!([1, 8, 64, 1024].map(parts_of_messages), [vec![32], vec![16; 2], vec![4; 8], vec![2; 16]]);
}

/// A tap with one shard and steps of a second, which knows two nodes.
fn tap(live: bool) -> TapBuffer {
    let hello = Hello { feed: 1, live, shards: 1, step_us: SECOND, span: None };
    let nodes = ["a", "b"].map(|name| NodeAddress { name: name.into(), address: name.into() });
    TapBuffer::new(hello, nodes.into(), Capacity::fixed(1 << 30))
}

fn welcome(took_over: bool) -> ToTap {
    ToTap::Welcome {
        took_over,
        has_predecessor: took_over,
        was_dark: false,
        from_us: 0,
        until_us: None,
        nodes: Vec::new(),
        version: 0,
        max_lag_us: 0,
    }
}

fn credit(analysed_us: u64, received_messages: u64) -> ToTap {
    ToTap::Credit(Credit { analysed_us, share_bytes: 1 << 30, received_messages })
}

fn connect(buffer: &mut TapBuffer, node: usize) {
    buffer.handle_connected(node);
    buffer.handle_message(node, welcome(false));
    buffer.handle_message(node, credit(u64::MAX / 2, 0));
}

/// One packet in the step that begins at `second`.
fn push(buffer: &mut TapBuffer, second: u64) {
    let slices = vec![Slice { shard: 0, packets: 1, bytes: Bytes::from_static(b"tiny") }];
    let (from_us, to_us) = (buffer.captured_us(), (second + 1) * SECOND);
    buffer.push(
        Batch { from_us, to_us, lossy: false, slices, ..Batch::default() },
        SteadyTime::from_micros(to_us),
    );
}

fn ack(assigned_version: u64, committed_s: u64, refused: Spans) -> ToTap {
    let committed_us = committed_s * SECOND;
    ToTap::ShardAcks(vec![ShardAck { shard: ShardId(0), assigned_version, committed_us, refused }])
}

fn sent(buffer: &mut TapBuffer, node: usize) -> Vec<ToNode> {
    std::iter::from_fn(|| buffer.poll_transmit(node, SteadyTime::ZERO)).collect()
}

#[test]
fn a_tap_that_leaves_sends_every_node_its_last_counters_without_waiting_for_a_heartbeat_to_be_due() {
    let buffer = &mut tap(false);
    push(buffer, 0);
    for node in 0..2 {
        connect(buffer, node);
        sent(buffer, node);
    }
    buffer.handle_message(0, ack(1, 1, Spans::default()));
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
    buffer.handle_message(0, ack(1, 0, Spans::default()));
    let tells_nothing = |message: &ToNode| match message {
        ToNode::Heartbeat(beat) => beat.watermark_us == 0,
        other => matches!(other, ToNode::Hello(_)),
    };
    assert!(sent(buffer, 0).iter().all(tells_nothing));
    buffer.start_over();
    assert_eq!(buffer.poll_ack().unwrap().status, AckStatus::Dropped);
    push(buffer, 5);
    buffer.is_provisional = false;
    let messages = sent(buffer, 0);
    let parts: Vec<_> =
        data_parts(&messages).iter().map(|part| (part.covers_us / SECOND, part.packets)).collect();
    assert_eq!(parts, [(5, 0), (1, 1)]);
    assert_eq!((buffer.counters().dropped, buffer.counters().pending), (1, 1));
}

#[test]
fn a_slice_that_no_frame_can_hold_is_dropped_and_leaves_a_gap() {
    let buffer = &mut tap(false);
    let slices = vec![Slice { shard: 0, packets: 7, bytes: vec![0; MAX_FEED_FRAME_BYTES].into() }];
    buffer.push(
        Batch { from_us: 0, to_us: SECOND, lossy: false, slices, ..Batch::default() },
        SteadyTime::ZERO,
    );
    connect(buffer, 0);
    buffer.handle_message(0, ack(1, 0, Spans::default()));
    let messages = sent(buffer, 0);
    let parts: Vec<_> =
        data_parts(&messages).iter().map(|part| (part.slice.len(), part.gaps.missed.clone())).collect();
    assert_eq!(parts, [(0, Spans::before(SECOND))]);
    assert_eq!((buffer.counters().dropped, buffer.counters().pending), (7, 0));
}

#[test]
fn a_refusal_is_doubtful_if_a_predecessor_or_a_lost_state_may_have_counted_the_packets() {
    let doubtful = |took_over, assigned_version| {
        let buffer = &mut tap(true);
        (1..5).for_each(|second| push(buffer, second));
        connect(buffer, 0);
        buffer.handle_message(0, welcome(took_over));
        buffer.handle_message(0, ack(1, 0, Spans::default()));
        sent(buffer, 0);
        let mut refused = Spans::before(3 * SECOND);
        refused.insert(4 * SECOND..5 * SECOND);
        buffer.handle_message(0, ack(assigned_version, 5, refused));
        std::iter::from_fn(|| buffer.poll_ack()).map(|ack| ack.is_doubtful).collect::<Vec<_>>()
    };
    assert_eq!(doubtful(false, 1), [false; 4]);
    assert_eq!(doubtful(true, 1), [true, true, false, false]);
    assert_eq!(doubtful(false, 2), [true, true, false, false], "the shard was abandoned");
}

/// Where the gaps begin in what the node is sent next.
fn sent_gaps_us(buffer: &mut TapBuffer) -> Vec<u64> {
    let messages = sent(buffer, 0);
    let gaps = data_parts(&messages).into_iter().flat_map(|part| part.gaps.missed.within(0..u64::MAX));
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
        if let ToTap::Welcome { from_us, .. } = &mut message {
            *from_us = 3 * SECOND;
        }
        buffer.handle_message(0, message);
        buffer.handle_message(0, ack(1, position_s, Spans::before(position_s * SECOND)));
        (!is_read_first).then(|| read(buffer));
        sent_gaps_us(buffer)
    };
    assert_eq!([gaps(2, 3, true), gaps(2, 3, false)], [[3 * SECOND]; 2]);
    assert_eq!([gaps(2, 1, true), gaps(2, 1, false)], [[3 * SECOND]; 2], "the shard is not there yet");
    assert!(gaps(3, 3, true).is_empty() && gaps(4, 3, false).is_empty());
}

#[test]
fn a_recording_has_no_gap_where_an_abandoned_shard_goes_on() {
    for is_restarted in [false, true] {
        let buffer = &mut tap(false);
        (1..6).for_each(|second| push(buffer, second));
        connect(buffer, 0);
        if !is_restarted {
            buffer.handle_message(0, ack(1, 0, Spans::default()));
            sent(buffer, 0);
        }
        buffer.handle_message(0, ack(2, 3, Spans::before(3 * SECOND)));
        assert_eq!(sent_gaps_us(buffer), []);
        assert_eq!(buffer.counters().refused, 2);
    }
}

#[test]
fn a_shard_that_has_gone_back_to_an_older_state_is_fed_again_with_a_gap() {
    let buffer = &mut tap(true);
    (0..9).for_each(|second| push(buffer, second));
    connect(buffer, 0);
    buffer.handle_message(0, ack(50, 8, Spans::default()));
    buffer.handle_disconnected(0);
    connect(buffer, 1);
    buffer.handle_message(1, ack(7, 3, Spans::default()));
    let messages = sent(buffer, 1);
    let parts: Vec<_> =
        data_parts(&messages).iter().map(|part| (part.packets, part.gaps.missed.clone())).collect();
    assert_eq!(parts, [(0, Spans::before(8 * SECOND).clipped(3 * SECOND..u64::MAX)), (1, Spans::default())]);

    // The other node was only out of date.
    connect(buffer, 0);
    buffer.handle_message(0, ack(50, 8, Spans::default()));
    buffer.handle_message(1, ack(7, 3, Spans::default()));
    push(buffer, 9);
    assert_eq!([0, 1].map(|node| data_parts(&sent(buffer, node)).len()), [2, 0]);
}

/// The most by which the watermark trails in 60 s, in seconds. Each second the tap makes a large step. Every so many
/// seconds the link delivers one, the node analyses one, and the link breaks.
fn worst_lag_s(delivers_every: u64, analyses_every: u64, breaks_every: u64) -> u64 {
    let buffer = &mut tap(true);
    let (mut on_link, mut received_messages) = (VecDeque::new(), 0);
    let (mut received_s, mut analysed_s, mut worst_us) = (1, 1, 0);
    push(buffer, 0);
    for second in 1..60 {
        if second == 1 || second % breaks_every == 0 {
            connect(buffer, 0);
            sent(buffer, 0);
            buffer.handle_message(0, ack(1, analysed_s, Spans::default()));
            (on_link, received_messages) = (VecDeque::new(), 0);
        }
        buffer.handle_message(0, credit(analysed_s * SECOND, received_messages));
        let slices = vec![Slice { shard: 0, packets: 1, bytes: vec![0; 300 << 10].into() }];
        let (from_us, to_us) = (second * SECOND, (second + 1) * SECOND);
        let now = SteadyTime::from_micros(to_us);
        buffer.push(Batch { from_us, to_us, lossy: false, slices, ..Batch::default() }, now);
        let mut watermark_us = 0;
        while let Some(message) = buffer.poll_transmit(0, now) {
            match message {
                ToNode::Data(data) => on_link.push_back(data.step_start_us / SECOND),
                ToNode::Heartbeat(beat) => watermark_us = beat.watermark_us,
                ToNode::Hello(_) => {}
            }
        }
        worst_us = worst_us.max(to_us - watermark_us);
        while (delivers_every == 1 || second % delivers_every == 0)
            && let Some(step_s) = on_link.pop_front()
        {
            (received_s, received_messages) = (received_s.max(step_s + 1), received_messages + 1);
            if delivers_every > 1 {
                break;
            }
        }
        analysed_s = received_s.min(analysed_s + u64::from(second % analyses_every == 0));
    }
    worst_us / SECOND
}

#[test]
fn a_narrow_link_shows_as_lag_though_it_uses_up_the_credit_or_keeps_breaking() {
    let lags_s = [worst_lag_s(2, 1, 99), worst_lag_s(2, 1, 6)];
    assert!(lags_s.iter().all(|&lag_s| lag_s > 20), "{lags_s:?}");
}

#[test]
fn a_slow_or_stalled_cluster_does_not_show_as_lag() {
    let lags_s = [worst_lag_s(1, 2, 99), worst_lag_s(1, 99, 99), worst_lag_s(1, 99, 6)];
    assert!(lags_s.iter().all(|&lag_s| lag_s <= 4), "{lags_s:?}");
}

/// See journal/bugs/r3-batch-beyond-the-budget.md.
#[test]
fn the_step_that_a_node_waits_for_is_sent_only_as_far_as_its_credit_reaches() {
    const MIB: usize = 1 << 20;
    let hello = Hello { feed: 1, live: true, shards: 64, step_us: SECOND, span: None };
    let node = NodeAddress { name: "n".into(), address: String::new() };
    let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
    let bytes = Bytes::from(vec![0; MIB]);
    let slices = (0..64).map(|shard| Slice { shard, packets: 1, bytes: bytes.clone() }).collect();
    buffer.push(
        Batch { from_us: 0, to_us: SECOND, lossy: false, slices, ..Batch::default() },
        SteadyTime::ZERO,
    );
    buffer.handle_connected(0);
    buffer.handle_message(0, welcome(false));
    let ack =
        |id| ShardAck { shard: ShardId(id), assigned_version: 1, committed_us: 0, refused: Spans::default() };
    buffer.handle_message(0, ToTap::ShardAcks((0..64).map(ack).collect()));
    buffer.handle_message(
        0,
        ToTap::Credit(Credit { analysed_us: 0, share_bytes: 4 << 20, received_messages: 0 }),
    );

    let parts = sent(&mut buffer, 0).into_iter().flat_map(|message| match message {
        ToNode::Data(data) => data.parts,
        _ => Vec::new(),
    });
    let sent_mib = parts.map(|part| part.slice.len()).sum::<usize>() / MIB;
    assert!(sent_mib > 0, "the node cannot go on");
    assert!(sent_mib <= 16, "the node is sent more than it has memory for: {sent_mib} MiB for a credit of 4");
}

/// A tap with one step of `shards` slices of 64 KiB, and a link to a node.
fn tap_with_a_step(shards: u16) -> TapBuffer {
    let hello = Hello { feed: 1, live: true, shards, step_us: SECOND, span: None };
    let node = NodeAddress { name: "n".into(), address: String::new() };
    let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
    let bytes = Bytes::from(vec![0; 64 << 10]);
    let slices = (0..shards).map(|shard| Slice { shard, packets: 1, bytes: bytes.clone() }).collect();
    buffer.push(
        Batch { from_us: 0, to_us: SECOND, lossy: false, slices, ..Batch::default() },
        SteadyTime::ZERO,
    );
    buffer.handle_connected(0);
    buffer.handle_message(0, welcome(false));
    buffer
}

fn assign(buffer: &mut TapBuffer, shards: impl Iterator<Item = u16>) {
    let ack =
        |id| ShardAck { shard: ShardId(id), assigned_version: 1, committed_us: 0, refused: Spans::default() };
    buffer.handle_message(0, ToTap::ShardAcks(shards.map(ack).collect()));
}

/// The shards whose slices are sent once the node waits for `shard`, and has room for `slices`.
fn sent_in_window(buffer: &mut TapBuffer, shard: u16, slices: u64) -> Vec<u16> {
    let window = Window { shard: ShardId(shard), bytes: slices * (64 << 10) };
    buffer.handle_message(0, ToTap::Awaits(Credit::default(), window));
    let parts = |message| if let ToNode::Data(data) = message { data.parts } else { Vec::new() };
    sent(buffer, 0).into_iter().flat_map(parts).map(|part| part.shard.0).collect()
}

#[test]
fn a_large_step_follows_the_analysis_in_the_order_of_its_shards() {
    let buffer = &mut tap_with_a_step(12);
    assign(buffer, (0..12).rev());
    assert_eq!(sent_in_window(buffer, 0, 4), [0, 1, 2, 3]);
    assert_eq!(sent_in_window(buffer, 0, 4), [0u16; 0]);
    assert_eq!(sent_in_window(buffer, 2, 4), [4, 5]);
    assert_eq!(sent_in_window(buffer, 6, 9), [6, 7, 8, 9, 10, 11]);
}

#[test]
fn the_shard_that_a_node_waits_for_needs_no_credit() {
    let buffer = &mut tap_with_a_step(12);
    assign(buffer, 0..12);
    (0..6).for_each(|shard| assert_eq!(sent_in_window(buffer, shard, 0), [shard]));
    assert_eq!(sent_in_window(buffer, 8, 0), [6, 7, 8]);
}

#[test]
fn shards_that_a_node_takes_over_are_not_held_up_by_later_ones_that_fill_its_window() {
    let buffer = &mut tap_with_a_step(12);
    assign(buffer, 6..12);
    assert_eq!(sent_in_window(buffer, 6, 4), [6, 7, 8, 9]);
    assign(buffer, 0..6);
    assert_eq!(sent_in_window(buffer, 0, 4), [0, 1, 2, 3]);
}

/// After 60 s of steps of 64 slices a second, how far the watermark trails and how far the analysis does, in seconds.
/// The node's window is of `window` slices. The link takes `slice_ms` for each, and `one_way_ms` more.
fn lags_in_parts_s(window: u64, slice_ms: u64, one_way_ms: u64) -> (u64, u64) {
    const SHARDS: u16 = 64;
    let buffer = &mut tap_with_a_step(SHARDS);
    assign(buffer, 0..SHARDS);
    let bytes = Bytes::from(vec![0; 64 << 10]);
    let (mut to_node, mut to_tap) = (VecDeque::new(), VecDeque::new());
    let (mut analysed, mut received_messages, mut free_ms, mut watermark_us) = (0, 0, 0, 0);
    for ms in (1000..=60_000).step_by(10) {
        let now = SteadyTime::from_micros(ms * 1000);
        if ms % 1000 == 0 && ms > 1000 {
            let slices = (0..SHARDS).map(|shard| Slice { shard, packets: 1, bytes: bytes.clone() }).collect();
            buffer.push(
                Batch {
                    from_us: ms * 1000 - SECOND,
                    to_us: ms * 1000,
                    lossy: false,
                    slices,
                    ..Batch::default()
                },
                now,
            );
        }
        let before = received_messages;
        while let Some((_, slices)) = to_node.pop_front_if(|(due_ms, _)| *due_ms <= ms) {
            (analysed, received_messages) = (analysed + slices, received_messages + 1);
        }
        if ms % 250 == 0 || received_messages > before {
            let (step, shard) = (analysed / u64::from(SHARDS), analysed % u64::from(SHARDS));
            let credit = Credit { analysed_us: step * SECOND, share_bytes: window << 14, received_messages };
            let window = Window { shard: ShardId(shard as u16), bytes: window << 16 };
            to_tap.push_back((ms + one_way_ms, ToTap::Awaits(credit, window)));
        }
        while let Some((_, message)) = to_tap.pop_front_if(|(due_ms, _)| *due_ms <= ms) {
            buffer.handle_message(0, message);
        }
        while let Some(message) = buffer.poll_transmit(0, now) {
            match message {
                ToNode::Data(data) => {
                    free_ms = free_ms.max(ms) + data.parts.len() as u64 * slice_ms;
                    to_node.push_back((free_ms + one_way_ms, data.parts.len() as u64));
                }
                ToNode::Heartbeat(beat) => watermark_us = beat.watermark_us,
                ToNode::Hello(_) => {}
            }
        }
    }
    (60 - watermark_us / SECOND, 60 - analysed / u64::from(SHARDS))
}

#[test]
fn a_distant_node_with_a_small_window_does_not_show_as_lag() {
    let lags_s = [lags_in_parts_s(8, 0, 150), lags_in_parts_s(4, 1, 100), lags_in_parts_s(1, 0, 20)];
    assert!(lags_s.iter().all(|&(tap_s, node_s)| tap_s <= 2 && node_s > 20), "{lags_s:?}");
}

#[test]
fn a_narrow_link_shows_as_lag_though_its_steps_come_in_parts() {
    let lags_s = [lags_in_parts_s(32, 32, 0), lags_in_parts_s(48, 20, 0), lags_in_parts_s(16, 50, 150)];
    assert!(lags_s.iter().all(|&(tap_s, node_s)| tap_s + 3 >= node_s && node_s > 10), "{lags_s:?}");
}

#[test]
#[should_panic(expected = "the narrow link is excused")]
fn a_narrow_link_shows_as_lag_though_it_carries_a_window_promptly() {
    let (tap_s, node_s) = lags_in_parts_s(8, 32, 0);
    assert!(node_s > 20);
    assert!(tap_s > 20, "the narrow link is excused");
}

/// A node could otherwise commit records before it knows that their tap was stalled.
#[test]
fn on_a_new_link_and_after_a_stall_a_tap_tells_where_it_stands_before_it_sends_batches() {
    let hello = Hello { feed: 1, live: true, shards: 1, step_us: SECOND, span: None };
    let node = NodeAddress { name: "n".into(), address: String::new() };
    let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
    let at = |second| SteadyTime::from_micros(second * SECOND);
    let push = |buffer: &mut TapBuffer, step, second| {
        let batch =
            Batch { from_us: step * SECOND, to_us: (step + 1) * SECOND, lossy: false, ..Batch::default() };
        buffer.push(batch, at(second));
    };
    let ages_s = |buffer: &mut TapBuffer, second| match buffer.poll_transmit(0, at(second)) {
        Some(ToNode::Heartbeat(beat)) => {
            beat.seals.iter().map(|seal| seal.age_us / SECOND).collect::<Vec<_>>()
        }
        other => panic!("{other:?}"),
    };
    push(&mut buffer, 0, 1);
    push(&mut buffer, 1, 4);
    for second in [10, 20] {
        buffer.handle_connected(0);
        assert_eq!(buffer.poll_transmit(0, at(second)), Some(ToNode::Hello(hello)));
        assert!(ages_s(&mut buffer, second).is_empty());
        buffer.handle_message(
            0,
            ToTap::Welcome {
                took_over: false,
                has_predecessor: false,
                was_dark: false,
                from_us: 0,
                until_us: None,
                nodes: Vec::new(),
                version: 0,
                max_lag_us: 0,
            },
        );
        assert_eq!(ages_s(&mut buffer, second), [second - 1, second - 4]);
    }
    let ack = ShardAck {
        shard: ShardId(0),
        assigned_version: 1,
        committed_us: 2 * SECOND,
        refused: Spans::default(),
    };
    buffer.handle_message(0, ToTap::ShardAcks(vec![ack]));
    buffer.handle_message(0, credit(2 * SECOND, 0));
    push(&mut buffer, 2, 24);
    assert!(ages_s(&mut buffer, 24).is_empty(), "its watermark has yet to pass the batch");
    assert!(matches!(buffer.poll_transmit(0, at(24)), Some(ToNode::Data(_))));
    assert_eq!(ages_s(&mut buffer, 24), [0]);
}

#[test]
fn a_new_agent_of_a_dark_tap_has_a_gap_until_its_first_frame() {
    // Who knows of the darkness, whether there was an agent before, and the second in which the gap ends.
    for (agent, node, took_over, until_s) in
        [(true, false, true, 6), (false, true, true, 6), (false, false, true, 1), (true, false, false, 0)]
    {
        for welcomed_after_s in [0, 3, 7] {
            let buffer = &mut tap(true);
            (buffer.was_busy, buffer.first_frame_us) = (agent, u64::MAX);
            buffer.handle_connected(0);
            for second in 0..8 {
                if second == 5 {
                    buffer.first_frame_us = 5 * SECOND + 7;
                }
                let (from_us, to_us) = (second * SECOND, (second + 1) * SECOND);
                buffer.push(Batch { from_us, to_us, lossy: false, ..Batch::default() }, SteadyTime::ZERO);
                if second == welcomed_after_s {
                    let mut message = welcome(took_over);
                    if let ToTap::Welcome { was_dark, .. } = &mut message {
                        *was_dark = node;
                    }
                    buffer.handle_message(0, message);
                    assert_eq!(buffer.awaits_first_frame(), until_s == 6 && second < 5);
                }
            }
            buffer.handle_message(0, credit(u64::MAX / 2, 0));
            buffer.handle_message(0, ack(1, 0, Spans::default()));
            let messages = sent(buffer, 0);
            let has_gap = (0..8).map(|second| data_parts(&messages)[0].gaps.missed.contains(second * SECOND));
            assert!(has_gap.eq((0..8).map(|second| second < until_s)), "{agent} {node} {messages:?}");
        }
    }
}

#[test]
fn a_node_that_returns_long_after_most_have_answered_does_not_bring_back_old_darkness() {
    for (answered, late_s, is_heeded) in [(2, 3, true), (1, 60, true), (2, 60, false)] {
        let hello = Hello { feed: 1, live: true, shards: 1, step_us: SECOND, span: None };
        let nodes = ["a", "b", "c"].map(|name| NodeAddress { name: name.into(), address: name.into() });
        let buffer = &mut TapBuffer::new(hello, nodes.into(), Capacity::fixed(1 << 30));
        buffer.first_frame_us = u64::MAX;
        (0..3).for_each(|node| buffer.handle_connected(node));
        (0..answered).for_each(|node| buffer.handle_message(node, welcome(true)));
        (0..late_s).for_each(|second| push(buffer, 1000 + second));
        let mut message = welcome(true);
        if let ToTap::Welcome { was_dark, .. } = &mut message {
            *was_dark = true;
        }
        buffer.handle_message(2, message);
        assert_eq!(buffer.awaits_first_frame(), is_heeded, "{late_s} s after {answered} nodes");
    }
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
            was_dark: false,
            from_us: 0,
            until_us: None,
            nodes,
            version,
            max_lag_us: 0,
        };
        buffer.handle_message(node, welcome);
        buffer.nodes()[0].address.clone()
    };
    assert_eq!(address_after(0, 9, "new"), "new");
    assert_eq!(address_after(1, 5, "old"), "new");
    assert_eq!(address_after(1, 12, "old"), "old");
}

/// An open bug: see journal/bugs/growth-in-soaks.md. The agent calls every node in that list.
#[test]
#[should_panic(expected = "a retired node is still called")]
fn a_node_that_has_left_the_cluster_is_not_called_for_ever() {
    let mut buffer = tap(true);
    buffer.handle_connected(0);
    for (new_version, names) in [(1, &["a", "retired"][..]), (2, &["a"])] {
        let mut message = welcome(false);
        if let ToTap::Welcome { nodes, version, .. } = &mut message {
            nodes.extend(names.iter().map(|&name| NodeAddress { name: name.into(), address: name.into() }));
            *version = new_version;
        }
        buffer.handle_message(0, message);
    }
    assert!(buffer.nodes().iter().all(|node| node.name != "retired"), "a retired node is still called");
}

#[test]
fn a_batch_without_credit_is_no_lag_though_the_node_is_heard_before_the_next_poll() {
    let buffer = &mut tap(true);
    let withheld =
        |received_messages| ToTap::Credit(Credit { analysed_us: 0, share_bytes: 0, received_messages });
    push(buffer, 0);
    connect(buffer, 0);
    sent(buffer, 0);
    buffer.handle_message(0, ack(1, 1, Spans::default()));
    buffer.handle_message(0, withheld(0));
    push(buffer, 1);
    buffer.handle_message(0, withheld(0));
    let [ToNode::Heartbeat(beat)] = &sent(buffer, 0)[..] else { panic!("no slice has credit") };
    assert_eq!(beat.watermark_us, 2 * SECOND);
}
