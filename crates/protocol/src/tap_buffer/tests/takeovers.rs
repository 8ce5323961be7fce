//! A successor's hold, and the overlap on both sides of a takeover.

use crosstap_slice::Movable;

use super::*;
use crate::messages::{Predecessor, Tally};

const HOST: u64 = 7;

/// It has captured the seconds from 10 to 14, and is connected to both nodes.
pub(super) fn successor() -> TapBuffer {
    let mut buffer = tap(true);
    buffer.hold(HOST);
    (10..14).for_each(|second| push(&mut buffer, second));
    buffer.counters_mut().read = 4;
    (0..2).for_each(|node| buffer.handle_connected(node));
    buffer
}

pub(super) fn tally(end_s: u64, packets: u64, digest: u64) -> Tally {
    Tally { end: at(end_s), packets, digest, taken: Default::default() }
}

pub(super) fn running(committed_s: u64) -> Predecessor {
    Predecessor { is_running: true, host: Some(HOST), committed: at(committed_s) }
}

pub(super) fn may_take_over_after(buffer: &mut TapBuffer, node: usize, answer: Predecessor) -> bool {
    buffer.hear(node, ToTap::Predecessor(answer));
    buffer.may_take_over(SteadyTime::ZERO)
}

/// The shard has committed so far. Returns the seconds that it is then sent as gaps.
pub(super) fn take_over(buffer: &mut TapBuffer, welcome: ToTap, committed_s: u64) -> Vec<u64> {
    buffer.take_over();
    buffer.hear(0, welcome);
    buffer.hear(0, ack(1, committed_s, Spans::before(at(committed_s))));
    let messages = sent(buffer, 0);
    let is_gap = |second: &u64| {
        let lacks = |part: &Part| part.gaps.missed.contains(at(*second));
        messages.iter().any(|message| matches!(message, ToNode::Data(data) if data.parts.iter().any(lacks)))
    };
    (0..100).filter(is_gap).collect()
}

#[test]
fn a_successor_says_no_hello_until_the_shards_have_committed_its_first_whole_batch() {
    let buffer = &mut successor();
    assert!(matches!(sent(buffer, 0)[..], [ToNode::Holding(holding)] if holding.from == Some(at(11))));
    assert!(!may_take_over_after(buffer, 0, running(11)) && may_take_over_after(buffer, 0, running(12)));
    assert_eq!(take_over(buffer, welcome(true), 12), [0; 0]);
    let counters = buffer.counters();
    assert_eq!([counters.overlap, counters.read, counters.pending, counters.refused], [2, 2, 2, 0]);
}

#[test]
fn what_a_paused_shard_has_passed_is_spooled_and_not_left_to_the_predecessor() {
    let answers = |tier| {
        let buffer = &mut successor();
        assert!(may_take_over_after(buffer, 0, running(12)));
        buffer.take_over();
        buffer.hear(0, welcome(true));
        let (committed, refused) = (at(13), Spans::before(at(13)));
        let ack = ShardAck { shard: ShardId(0), assigned_version: 1, committed, refused, tier };
        buffer.hear(0, ToTap::ShardAcks(vec![ack]));
        Vec::from_iter(std::iter::from_fn(|| buffer.poll_ack()).map(|ack| (ack.status, ack.is_doubtful)))
    };
    assert_eq!(answers(Tier::Prompt), [(AckStatus::Overlap, false); 3]);
    assert_eq!(answers(Tier::Paused), [(AckStatus::Refused, true); 3]);
}

#[test]
fn a_successor_that_has_sealed_only_the_steps_before_its_start_waits() {
    let buffer = &mut tap(true);
    buffer.hold(HOST);
    buffer.push(Batch { to: at(10), lossy: true, ..Batch::default() }, SteadyTime::ZERO);
    buffer.handle_connected(0);
    assert!(!may_take_over_after(buffer, 0, running(11)) && buffer.holds_from().is_none());
}

#[test]
fn a_tap_is_vacant_only_if_no_node_in_reach_counts_on_its_agent() {
    let (buffer, gone) = (&mut successor(), Predecessor { is_running: false, ..running(5) });
    assert!(!may_take_over_after(buffer, 0, gone), "the other node has yet to answer");
    assert!(buffer.may_take_over(SteadyTime::from_secs(2)), "it is not waited for long");
    assert!(!may_take_over_after(buffer, 1, running(5)) && may_take_over_after(buffer, 1, gone));
    (0..2).for_each(|node| buffer.handle_disconnected(node));
    assert!(!buffer.may_take_over(SteadyTime::from_secs(100)));
}

#[test]
fn losses_and_darkness_put_a_takeover_off_but_not_for_ever() {
    for is_dark in [false, true] {
        let buffer = &mut successor();
        buffer.expected.handle_seen([], [].into());
        is_dark.then(|| buffer.hear(0, busy(&[TrafficSource::Port], 0, 1)));
        let batch = Batch { from: at(14), to: at(90), lossy: !is_dark, ..Batch::default() };
        buffer.push(batch, SteadyTime::ZERO);
        assert!(!may_take_over_after(buffer, 0, running(71)) && may_take_over_after(buffer, 0, running(72)));
    }
}

#[test]
fn a_full_successor_discards_its_oldest_time_which_is_a_gap_only_where_it_was_not_committed() {
    for (committed_s, gaps) in [(17, &[][..]), (15, &[15, 16])] {
        let buffer = &mut successor();
        buffer.capacity = Capacity::fixed(buffer.held_bytes);
        (14..20).for_each(|second| push(buffer, second));
        assert_eq!((buffer.holds_from(), buffer.can_hold()), (Some(at(17)), Some(3 * SECOND)));
        assert_eq!(take_over(buffer, welcome(true), committed_s), gaps);
        assert!(std::iter::from_fn(|| buffer.poll_ack()).map(|ack| ack.status).eq([AckStatus::Overlap; 7]));
    }
}

#[test]
fn time_that_the_cluster_passed_without_the_predecessor_is_refused_and_no_overlap() {
    let (buffer, mut message) = (&mut successor(), welcome(true));
    let ToTap::Welcome { given_up, .. } = &mut message else { unreachable!() };
    *given_up = at(12);
    buffer.hear(0, ToTap::Predecessor(running(13)));
    take_over(buffer, message, 13);
    assert_eq!([buffer.counters().refused, buffer.counters().overlap], [2, 1]);
}

#[test]
fn a_takeover_from_another_hosts_clock_is_a_gap() {
    let buffer = &mut successor();
    assert!(may_take_over_after(buffer, 0, Predecessor { host: Some(HOST + 1), ..running(12) }));
    assert_eq!(take_over(buffer, welcome(true), 12), [12, 13]);
    (14..20).for_each(|second| push(buffer, second));
    assert_eq!(take_over(buffer, welcome(true), 12), [14, 15]);
}

#[test]
fn a_batch_in_which_the_predecessor_had_other_packets_ends_in_a_gap() {
    let buffer = &mut successor();
    let tallies = [(12, 1), (13, 2), (14, 1), (15, 0)].map(|(end_s, packets)| tally(end_s, packets, 0));
    buffer.hear(0, ToTap::Tallies(tallies.into()));
    assert_eq!(take_over(buffer, welcome(true), 12), [13]);
    (14..20).for_each(|second| push(buffer, second));
    assert_eq!(take_over(buffer, welcome(true), 12), [15], "the predecessor was a batch ahead");
}

#[test]
fn a_replaced_agent_keeps_only_what_its_successor_lacks() {
    let buffer = &mut tap(true);
    connect(buffer, 0);
    (10..14).for_each(|second| push(buffer, second));
    buffer.hear(0, ToTap::Replaced { from: at(11) });
    buffer.leave_to_other_agent(buffer.replaced_from().unwrap());
    assert_eq!(Vec::from_iter(buffer.unacked().map(|(step, _)| *step)), [at(10)]);
}

#[test]
fn each_node_hears_from_when_a_successor_is_whole_before_it_hears_its_hello() {
    let buffer = &mut tap(true);
    buffer.hold(HOST);
    push(buffer, 10);
    buffer.handle_connected(0);
    assert!(matches!(sent(buffer, 0)[..], [ToNode::Holding(holding)] if holding.from.is_none()));
    // The capture was held up, and the cluster was not.
    push(buffer, 11);
    assert!(may_take_over_after(buffer, 0, running(12)));
    buffer.take_over();
    buffer.handle_connected(1);
    for node in 0..2 {
        let sent = sent(buffer, node);
        assert!(matches!(sent[..2], [ToNode::Holding(last), ToNode::Hello(_)] if last.from == Some(at(11))));
    }
}

#[test]
fn a_replaced_agent_waits_for_the_nodes_that_may_yet_answer_what_its_successor_lacks() {
    let last_words: [fn(&mut TapBuffer); 3] = [
        |buffer| buffer.hear(1, ack(1, 11, Spans::default())),
        |buffer| buffer.hear(1, ToTap::Replaced { from: at(11) }),
        |buffer| buffer.handle_disconnected(1),
    ];
    for last_word in last_words {
        let buffer = &mut tap(true);
        (0..2).for_each(|node| connect(buffer, node));
        (10..14).for_each(|second| push(buffer, second));
        buffer.hear(0, ToTap::Replaced { from: at(11) });
        assert!(buffer.awaits_last_acks());
        last_word(buffer);
        assert!(!buffer.awaits_last_acks());
    }
}

/// One movable packet in the step that begins at `second`. It may belong to `near_s`, or to just before that.
fn push_movable(buffer: &mut TapBuffer, second: u64, near_s: Option<u64>) {
    let time = near_s.map_or(at(second) + SECOND / 2, at);
    let movable = Movable { digest: second, reach: Some(time - MICROSECOND..time + MICROSECOND) };
    let slices = vec![Slice { shard: 0, packets: 1, bytes: Bytes::from_static(b"tiny") }];
    buffer.push(
        Batch { from: at(second), to: at(second + 1), movable, slices, ..Batch::default() },
        SteadyTime::ZERO,
    );
}

/// After an upgrade that changes the wire, no node has the predecessor's tallies.
#[test]
fn a_takeover_without_the_predecessors_tallies_is_a_gap_if_a_packet_may_have_crossed_the_line() {
    let gaps = |near_s: [Option<u64>; 2], tallies| {
        let buffer = &mut successor();
        (14..).zip(near_s).for_each(|(second, near_s)| push_movable(buffer, second, near_s));
        buffer.hear(0, ToTap::Tallies(tallies));
        take_over(buffer, welcome(true), 15)
    };
    assert_eq!([[Some(15), None], [None, Some(15)]].map(|near_s| gaps(near_s, Vec::new())), [[15]; 2]);
    assert_eq!([[None; 2], [Some(14), Some(16)]].map(|near_s| gaps(near_s, Vec::new())), [[0; 0]; 2]);
    assert_eq!(gaps([Some(15); 2], vec![tally(15, 1, 14)]), [0; 0]);
}

#[test]
fn as_many_packets_but_others_put_a_takeover_off_and_are_a_gap_if_it_cannot_wait() {
    for (committed_s, gaps) in [(15, &[15][..]), (16, &[])] {
        let buffer = &mut successor();
        (14..18).for_each(|second| push_movable(buffer, second, Some(second)));
        let tallies = [(15, 99), (16, 15)].map(|(end_s, digest)| tally(end_s, 1, digest));
        buffer.hear(0, ToTap::Tallies(tallies.into()));
        assert_eq!(may_take_over_after(buffer, 0, running(committed_s)), gaps.is_empty());
        assert_eq!(take_over(buffer, welcome(true), committed_s), gaps);
    }
}

#[test]
fn after_a_difference_a_successor_waits_until_it_has_a_later_batch_to_compare() {
    let buffer = &mut successor();
    push_movable(buffer, 14, None);
    let tallies = [(15, 99), (16, 15)].map(|(end_s, digest)| tally(end_s, 1, digest));
    buffer.hear(0, ToTap::Tallies(tallies.into()));
    assert!(!may_take_over_after(buffer, 0, running(16)));
    push_movable(buffer, 15, None);
    assert!(may_take_over_after(buffer, 0, running(16)));
}

#[test]
fn a_node_is_told_each_tally_once_also_of_batches_that_came_together_or_before_its_link() {
    let buffer = &mut tap(true);
    let told_s = |buffer: &mut TapBuffer| {
        let tallies = sent(buffer, 0).into_iter().flat_map(|message| match message {
            ToNode::Heartbeat(beat) => beat.tallies,
            _ => Vec::new(),
        });
        Vec::from_iter(tallies.map(|tally| tally.end.since_zero() / SECOND))
    };
    (0..2).for_each(|second| push(buffer, second));
    connect(buffer, 0);
    assert_eq!(told_s(buffer), [1, 2]);
    (2..4).for_each(|second| push(buffer, second));
    assert_eq!(told_s(buffer), [3, 4]);
}
