//! How a tap asks for turns and uses them, and which of its backlog shows as lag.

use std::collections::VecDeque;

use crosstap_timing::MILLISECOND;

use super::*;
use crate::turn::{Ask, MESSAGES_PER_TURN};

/// A tap that a node has welcomed.
fn tap_of(shards: u16) -> TapBuffer {
    let hello = Hello { feed: 1, live: true, shards, step: SECOND, max_skew: Micros::ZERO, span: None };
    let node = NodeAddress { name: "n".into(), address: String::new() };
    let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(1 << 30));
    connect(&mut buffer, 0);
    buffer
}

fn push_step(buffer: &mut TapBuffer, shards: impl Iterator<Item = u16>, slice_kib: usize) {
    let bytes = Bytes::from(vec![0; slice_kib << 10]);
    let slices = shards.map(|shard| Slice { shard, packets: 1, bytes: bytes.clone() }).collect();
    let (from, to) = (buffer.captured(), buffer.captured() + SECOND);
    buffer.push(Batch { from, to, slices, ..Batch::default() }, SteadyTime::ZERO + to.since_zero());
}

fn assignment(shards: impl Iterator<Item = u16>, committed: CaptureTime) -> ToTap {
    assignment_in(Tier::Prompt, shards, committed)
}

fn assignment_in(tier: Tier, shards: impl Iterator<Item = u16>, committed: CaptureTime) -> ToTap {
    let ack =
        |id| ShardAck { shard: ShardId(id), assigned_version: 1, committed, refused: Spans::default(), tier };
    ToTap::ShardAcks(shards.map(ack).collect())
}

/// What it says about turns and data, after a turn of so many bytes if there is one.
fn said(buffer: &mut TapBuffer, turn_bytes: Option<u64>) -> Vec<ToNode> {
    turn_bytes.inspect(|&bytes| buffer.hear(0, ToTap::Turn { turn: Turn::new(bytes), waited: Micros::ZERO }));
    let messages = std::iter::from_fn(|| buffer.poll_transmit(0, SteadyTime::ZERO));
    messages.filter(|message| !matches!(message, ToNode::Hello(_) | ToNode::Heartbeat(_))).collect()
}

fn only_ask(buffer: &mut TapBuffer) -> Ask {
    match said(buffer, None)[..] {
        [ToNode::Ask(ask)] => ask,
        ref other => panic!("{other:?}"),
    }
}

#[test]
fn a_turn_of_the_size_that_was_asked_for_ends_with_the_step_and_needs_no_further_message() {
    let buffer = &mut tap_of(4);
    push_step(buffer, 1..3, 1);
    buffer.hear(0, assignment(0..4, CaptureTime::ZERO));
    let ask = only_ask(buffer);
    assert!(!ask.has_more && said(buffer, None).is_empty());
    push_step(buffer, 0..4, 1);
    let messages = said(buffer, Some(ask.step_bytes));
    let [ToNode::Data(data), ToNode::Ask(next)] = &messages[..] else { panic!("{messages:?}") };
    assert_eq!((data.parts.len(), next.from), (4, (at(1), ShardId(0))));
    assert!(matches!(said(buffer, Some(next.step_bytes + 1))[..], [ToNode::Data(_), ToNode::Yield]));
}

#[test]
fn small_turns_take_a_step_in_the_order_of_its_shards() {
    let buffer = &mut tap_of(12);
    push_step(buffer, 0..12, 64);
    buffer.hear(0, assignment((0..12).rev(), CaptureTime::ZERO));
    let shards =
        |bytes| Vec::from_iter(data_parts(&said(buffer, Some(bytes))).iter().map(|part| part.shard.0));
    assert_eq!([4 << 16, 0, 1, 2 << 16].map(shards), [vec![0, 1, 2, 3], vec![], vec![4], vec![5, 6]]);
}

/// Has sent three steps of shard 0 in one large turn, and none of the deferred shard 1.
fn tap_with_deferred_backlog() -> TapBuffer {
    let mut buffer = tap_of(2);
    (0..3).for_each(|_| push_step(&mut buffer, 0..2, 1));
    buffer.hear(0, assignment(0..1, CaptureTime::ZERO));
    buffer.hear(0, assignment_in(Tier::Deferred, 1..2, CaptureTime::ZERO));
    only_ask(&mut buffer);
    let messages = said(&mut buffer, Some(1 << 30));
    assert_eq!(Vec::from_iter(data_parts(&messages).iter().map(|part| part.shard.0)), [0; 3]);
    let [.., ToNode::Yield, ToNode::Ask(ask)] = messages[..] else { panic!("{messages:?}") };
    assert_eq!(ask.from, (at(0), ShardId(1)));
    buffer
}

#[test]
fn a_new_batch_of_a_prompt_shard_goes_before_a_deferred_shards_backlog() {
    let buffer = &mut tap_with_deferred_backlog();
    push_step(buffer, 0..2, 1);
    assert_eq!(only_ask(buffer).from, (at(3), ShardId(0)));
}

#[test]
fn a_deferred_shard_that_is_paused_reaches_the_others_in_one_part() {
    let buffer = &mut tap_with_deferred_backlog();
    buffer.hear(0, assignment_in(Tier::Paused, 1..2, CaptureTime::ZERO));
    let messages = said(buffer, Some(1 << 30));
    assert_eq!(Vec::from_iter(data_parts(&messages).iter().map(|part| part.covers)), [3 * SECOND]);
}

#[test]
fn a_large_turn_takes_many_sparse_steps_but_not_all() {
    let buffer = &mut tap_of(1);
    (0..100).for_each(|second| push(buffer, second));
    buffer.hear(0, assignment(0..1, CaptureTime::ZERO));
    assert!(only_ask(buffer).has_more);
    let messages = said(buffer, Some(1 << 30));
    assert_eq!(data_parts(&messages).len(), MESSAGES_PER_TURN as usize);
    assert!(matches!(messages.last(), Some(ToNode::Ask(_))) && !messages.contains(&ToNode::Yield));
}

#[test]
fn a_step_goes_in_eight_messages_unless_they_would_be_small_or_large() {
    let parts_of_messages = |slice_kib| {
        let buffer = &mut tap_of(32);
        push_step(buffer, 0..32, slice_kib);
        buffer.hear(0, assignment(0..32, CaptureTime::ZERO));
        let parts = |message| if let ToNode::Data(data) = message { Some(data.parts.len()) } else { None };
        Vec::from_iter(sent(buffer, 0).into_iter().filter_map(parts))
    };
    assert_eq!([1, 8, 64, 1024].map(parts_of_messages), [vec![32], vec![16; 2], vec![4; 8], vec![2; 16]]);
}

#[test]
fn a_tap_that_waits_for_a_turn_asks_anew_when_the_node_takes_over_a_shard_that_is_further_back() {
    let buffer = &mut tap_of(2);
    (0..4).for_each(|_| push_step(buffer, 0..2, 1));
    buffer.hear(0, assignment(0..1, at(3)));
    assert_eq!(only_ask(buffer).from, (at(3), ShardId(0)));
    buffer.hear(0, assignment(1..2, at(1)));
    assert_eq!(only_ask(buffer).from, (at(1), ShardId(1)));
}

/// A minute in which a tap makes a step of 64 slices each second.
#[derive(Clone, Copy)]
struct Minute {
    /// The most that the node has room for.
    turn_slices: u64,
    /// The link takes `slice_ms` for each slice, and `one_way_ms` more.
    slice_ms: u64,
    one_way_ms: u64,
    /// How long the node takes for each step.
    analysis_ms: u64,
    breaks_every_ms: u64,
}

const CALM: Minute =
    Minute { turn_slices: 99, slice_ms: 1, one_way_ms: 0, analysis_ms: 0, breaks_every_ms: u64::MAX };

impl Minute {
    /// How far the watermark that the node has heard trails at the end, and how far the slices do, in seconds.
    fn lags_s(self) -> (u64, u64) {
        const SHARDS: u16 = 64;
        let buffer = &mut tap_of(SHARDS);
        let (mut to_node, mut to_tap, mut asked) = (VecDeque::new(), VecDeque::new(), None);
        let (mut slices, mut free_ms, mut watermark) = (0, 0, CaptureTime::ZERO);
        for ms in (0..=60_000).step_by(10) {
            let (now, steps) = (SteadyTime::from_millis(ms), slices / u64::from(SHARDS));
            let waited = |since_ms: u64| (ms - since_ms + 2 * self.one_way_ms) * MILLISECOND;
            let mut answers = Vec::new();
            if ms % self.breaks_every_ms == 0 {
                connect(buffer, 0);
                (to_node, to_tap, asked) = Default::default();
                (slices, free_ms) = (steps * u64::from(SHARDS), ms);
            }
            if ms % 1000 == 0 && ms > 0 {
                push_step(buffer, 0..SHARDS, 64);
            }
            while let Some((_, message)) = to_node.pop_front_if(|(due_ms, _)| *due_ms <= ms) {
                match message {
                    ToNode::Data(data) => slices += data.parts.len() as u64,
                    ToNode::Heartbeat(beat) => watermark = beat.watermark,
                    ToNode::Ask(ask) => asked = Some((ask, ms)),
                    _ => {}
                }
            }
            if let Some((ask, since_ms)) = asked.take_if(|_| ms >= steps * self.analysis_ms) {
                let turn = Turn::new(ask.step_bytes.min(self.turn_slices << 16));
                answers.push(ToTap::Turn { turn, waited: waited(since_ms) });
            } else if let Some((_, since_ms)) = asked.filter(|(_, since_ms)| ms == since_ms + 250) {
                answers.push(ToTap::Wait { waited: waited(since_ms) });
            }
            answers.extend((ms % 250 == 0).then(|| assignment(0..SHARDS, at(steps))));
            to_tap.extend(answers.into_iter().map(|message| (ms + self.one_way_ms, message)));
            while let Some((_, message)) = to_tap.pop_front_if(|(due_ms, _)| *due_ms <= ms) {
                buffer.handle_message(0, message, now);
            }
            while let Some(message) = buffer.poll_transmit(0, now) {
                free_ms =
                    free_ms.max(ms) + data_parts(std::slice::from_ref(&message)).len() as u64 * self.slice_ms;
                to_node.push_back((free_ms + self.one_way_ms, message));
            }
        }
        (60 - watermark.since_zero().as_secs(), 60 - slices / u64::from(SHARDS))
    }
}

#[test]
fn a_slow_or_stalled_cluster_does_not_show_as_lag() {
    let stalled = Minute { analysis_ms: 99_000, ..CALM };
    let minutes =
        [Minute { analysis_ms: 2000, ..CALM }, stalled, Minute { breaks_every_ms: 6000, ..stalled }];
    let lags_s = minutes.map(Minute::lags_s);
    assert!(lags_s.iter().all(|&(tap_s, node_s)| tap_s <= 1 && node_s > 20), "{lags_s:?}");
}

#[test]
fn a_distant_node_with_little_memory_does_not_show_as_lag() {
    let lags_s = [(8, 150), (4, 100), (1, 20)]
        .map(|(turn_slices, one_way_ms)| Minute { turn_slices, one_way_ms, ..CALM }.lags_s());
    assert!(lags_s.iter().all(|&(tap_s, node_s)| tap_s <= 2 && node_s > 20), "{lags_s:?}");
}

#[test]
fn a_narrow_link_shows_as_lag_whatever_the_size_of_its_turns() {
    let links = [(99, 32, 0), (32, 32, 0), (48, 20, 0), (16, 50, 0), (8, 32, 0)];
    let lags_s = links.map(|(turn_slices, slice_ms, one_way_ms)| {
        Minute { turn_slices, slice_ms, one_way_ms, ..CALM }.lags_s()
    });
    assert!(lags_s.iter().all(|&(tap_s, node_s)| tap_s + 3 >= node_s && node_s > 10), "{lags_s:?}");
    let [.., (tap_s, node_s)] = lags_s;
    assert!(tap_s > 20 && node_s > 20, "small turns excuse the narrow link: {lags_s:?}");
}

#[test]
fn a_long_and_narrow_link_shows_all_its_lag() {
    let (tap_s, node_s) = Minute { turn_slices: 16, slice_ms: 50, one_way_ms: 150, ..CALM }.lags_s();
    assert!(node_s > 10);
    assert!(tap_s + 3 >= node_s, "part of the lag is excused");
}

#[test]
fn a_narrow_link_shows_as_lag_though_it_is_long_or_keeps_breaking() {
    let breaking = |slice_ms| Minute { slice_ms, breaks_every_ms: 6000, ..CALM };
    let long = Minute { turn_slices: 16, slice_ms: 50, one_way_ms: 150, ..CALM };
    let lags_s = [long, breaking(32), breaking(200)].map(Minute::lags_s);
    assert!(lags_s.iter().all(|&(tap_s, _)| tap_s > 20), "{lags_s:?}");
}

#[test]
fn round_trips_do_not_make_a_link_narrow_and_at_most_double_what_it_loses() {
    let lags_s =
        [12, 17].map(|slice_ms| Minute { turn_slices: 8, slice_ms, one_way_ms: 150, ..CALM }.lags_s());
    let [(wide_s, _), (barely_narrow_s, _)] = lags_s;
    assert!(wide_s <= 1 && lags_s.iter().all(|&(_, node_s)| node_s > 40), "{lags_s:?}");
    // Its 16 steps lose 1.4 s, which counts twice. The step under way and the rounding add a second each.
    assert!(barely_narrow_s <= wide_s + 5, "{lags_s:?}");
}
