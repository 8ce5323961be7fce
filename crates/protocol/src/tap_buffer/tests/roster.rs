//! Retired nodes, and nodes of other clusters.

use super::*;
use crate::messages::Introduction;

const OWN: u64 = 1;
const OTHER: u64 = 2;

fn addresses(names: &str) -> Vec<NodeAddress> {
    names.chars().map(|name| NodeAddress { name: name.into(), address: name.into() }).collect()
}

fn list(new_version: u64, names: &str) -> ToTap {
    let mut message = welcome(false);
    let ToTap::Welcome { nodes, version, .. } = &mut message else { unreachable!() };
    (*nodes, *version) = (addresses(names), new_version);
    message
}

fn new_tap() -> TapBuffer {
    TapBuffer::new(tap(true).hello, addresses("abcd"), Capacity::fixed(1 << 30))
}

/// Its file has the nodes a to d, and the cluster that it follows has `names`.
fn following(names: &str) -> TapBuffer {
    let mut buffer = new_tap();
    assert_eq!(wait_s(&mut buffer, &[0, 1, 2], OWN, 0), Some(0));
    (0..names.len()).for_each(|node| buffer.handle_connected(node));
    buffer.hear(0, list(10, names));
    buffer
}

/// After how many whole seconds the tap follows `nodes`, which answer from `from_s` on.
fn wait_s(buffer: &mut TapBuffer, nodes: &[usize], cluster: u64, from_s: u64) -> Option<u64> {
    (0..300).find(|second| {
        let now = SteadyTime::from_secs(from_s + second);
        nodes.iter().any(|&node| buffer.follows(node, Introduction { cluster }, now))
    })
}

fn called(buffer: &TapBuffer) -> String {
    let nodes = buffer.nodes().iter().enumerate();
    nodes.filter(|&(node, _)| buffer.is_called(node)).map(|(_, node)| &*node.name).collect()
}

#[test]
fn a_node_that_has_left_the_cluster_is_not_called_for_ever() {
    let buffer = &mut following("abcd");
    let mut called_after = |version, names| {
        buffer.hear(0, list(version, names));
        called(buffer)
    };
    assert_eq!(called_after(20, "abce"), "abce");
    assert_eq!(called_after(15, "abc"), "abce", "an older state retires nothing");
    assert_eq!(called_after(5, "abcd"), "abcde", "the cluster may have gone back to that state");
    assert_eq!(called_after(6, "abc"), "abce");
}

#[test]
fn a_retired_node_can_neither_acknowledge_packets_nor_end_the_agent() {
    let buffer = &mut following("abcd");
    push(buffer, 0);
    buffer.hear(0, list(11, "abc"));
    assert_eq!([OWN, OTHER].map(|cluster| wait_s(buffer, &[3], cluster, 10)), [None; 2]);
    buffer.handle_connected(3);
    buffer.hear(3, ack(99, 1, Spans::default()));
    buffer.hear(3, ToTap::Rejected("go".into()));
    assert_eq!((buffer.counters().pending, buffer.rejection()), (1, None));
    assert_eq!(sent(buffer, 3), []);
}

#[test]
fn a_node_that_only_the_file_still_has_cannot_win_the_tap_in_an_outage() {
    assert_eq!(wait_s(&mut following("abc"), &[3], OTHER, 10), None);
}

#[test]
fn a_member_that_turns_up_in_another_cluster_is_ignored_while_the_taps_own_answers() {
    let buffer = &mut following("abcd");
    for now in (0..300).map(SteadyTime::from_secs) {
        buffer.handle_message(0, ToTap::ShardAcks(Vec::new()), now);
        assert!(![2, 3].into_iter().any(|node| buffer.follows(node, Introduction { cluster: OTHER }, now)));
    }
}

#[test]
fn a_cluster_that_is_founded_anew_is_followed_at_once_on_most_nodes_and_after_a_minute_on_fewer() {
    for (nodes, expected_s) in [(&[0, 1, 2][..], 0), (&[0], 60)] {
        let buffer = &mut following("abcd");
        assert!(!buffer.follows(0, Introduction { cluster: OTHER }, SteadyTime::from_secs(5)));
        assert_eq!(wait_s(buffer, nodes, OTHER, 100), Some(expected_s));
        assert!(!buffer.is_connected(3));
        buffer.handle_connected(0);
        [list(1, "ab"), list(2, "a")].into_iter().for_each(|list| buffer.hear(0, list));
        assert_eq!(called(buffer), "acd", "its versions count anew");
    }
}

#[test]
fn a_new_agent_goes_by_most_of_its_files_nodes() {
    let buffer = &mut new_tap();
    assert_eq!(wait_s(buffer, &[3], OTHER, 0), Some(2), "the others get their time to answer");
    buffer.handle_connected(3);
    buffer.hear(3, list(1, "d"));
    assert_eq!(wait_s(buffer, &[0, 1, 2], OWN, 10), Some(0));
    assert!(!buffer.is_connected(3));
}

#[test]
fn a_new_agent_goes_on_with_the_cluster_that_its_predecessor_followed() {
    let followed = following("abc").followed().unwrap();
    let wait_after_restart_s = |nodes, cluster| {
        let mut buffer = new_tap();
        buffer.recall_followed(&followed);
        assert_eq!(buffer.followed(), None, "it would replace what it recalls");
        wait_s(&mut buffer, nodes, cluster, 0)
    };
    assert_eq!(wait_after_restart_s(&[3], OTHER), None, "a retired node wins the tap");
    assert_eq!([&[0][..], &[3]].map(|nodes| wait_after_restart_s(nodes, OWN)), [Some(0); 2]);
    // The cluster has been founded anew.
    assert_eq!([&[0, 1, 2][..], &[0]].map(|nodes| wait_after_restart_s(nodes, OTHER)), [Some(0), Some(60)]);
}

#[test]
fn a_restored_cluster_moves_and_retires_nodes_although_its_versions_are_lower() {
    let buffer = &mut following("abcd");
    buffer.hear(0, list(500, "abcd"));
    let moved = |version| {
        let mut nodes = addresses("abc");
        nodes[0].address = "new".into();
        ToTap::Nodes { nodes, version }
    };
    let known = |buffer: &TapBuffer| format!("{} {}", buffer.nodes()[0].address, called(buffer));
    (1..4).for_each(|node| buffer.hear(node, moved(20)));
    assert_eq!(known(buffer), "a abcd", "a node with a newer state is still there");

    (0..4).for_each(|node| buffer.handle_connected(node));
    (0..2).for_each(|node| buffer.hear(node, moved(20)));
    assert_eq!(known(buffer), "a abcd", "half of the nodes may just lag");
    buffer.hear(2, list(19, "abcd"));
    assert_eq!(known(buffer), "new abcd");
    buffer.hear(1, moved(21));
    assert_eq!(known(buffer), "new abc");
}
