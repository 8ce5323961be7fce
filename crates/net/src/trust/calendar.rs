//! The time by which certificates expire. No single clock can move it forward, so no single clock locks anybody out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crosstap_config::Identity;

/// A node that has not said its time for this long has no say.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// What others' clocks have read, in Unix seconds, and when.
#[derive(Default)]
pub struct Calendar {
    nodes: BTreeMap<Identity, (u64, Instant)>,
    /// The last word of each party on another host, however long ago.
    other_hosts: BTreeMap<Identity, (u64, Instant)>,
    /// What [`Self::passed_s`] was before this process.
    pub recalled_s: u64,
    /// Their clocks do not count.
    pub retired: BTreeSet<Identity>,
}

impl Calendar {
    pub fn handle_clock(&mut self, party: &Identity, clock_s: u64, now: Instant) {
        if let Identity::Node(_) = party {
            self.nodes.insert(party.clone(), (clock_s, now));
        }
    }

    pub fn handle_other_host(&mut self, party: &Identity, clock_s: u64, now: Instant) {
        self.other_hosts.insert(party.clone(), (clock_s, now));
    }

    /// The time by which to judge `peer`: the latest that this host's clock and those of most other nodes have reached.
    /// If no node is heard, any second clock will do. The peer may lie, so its clock holds no other back.
    pub fn time_s(&self, own_s: u64, peer: &Identity, peers_s: u64, now: Instant) -> u64 {
        let others = self.nodes.iter().filter(|&(node, &(_, at))| node != peer && now - at < FORGET_AFTER);
        let mut clocks_s = Vec::from_iter(self.run_on(others, now));
        clocks_s.sort_unstable();
        let lower_median = clocks_s.get(clocks_s.len().saturating_sub(1) / 2).copied();
        own_s.min(lower_median.unwrap_or_else(|| self.passed_s(own_s, now).max(peers_s)))
    }

    /// The latest time that this host's clock and another host's have both reached.
    pub fn passed_s(&self, own_s: u64, now: Instant) -> u64 {
        self.run_on(self.other_hosts.iter(), now).fold(self.recalled_s, u64::max).min(own_s)
    }

    /// What those of these clocks that count read now.
    fn run_on<'a>(
        &self,
        clocks: impl Iterator<Item = (&'a Identity, &'a (u64, Instant))>,
        now: Instant,
    ) -> impl Iterator<Item = u64> {
        let counted = clocks.filter(|(party, _)| !self.retired.contains(party));
        counted.map(move |(_, &(clock_s, at))| clock_s.saturating_add((now - at).as_secs()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIGHT_S: u64 = 1000;

    fn node(index: usize) -> Identity {
        Identity::Node(index.to_string())
    }

    /// The clocks are this host's, the peer's, and the other nodes'.
    fn time_s(clocks_s: &[u64]) -> u64 {
        let (mut calendar, now) = (Calendar::default(), Instant::now());
        for (index, &clock_s) in clocks_s.iter().enumerate().skip(1) {
            calendar.handle_clock(&node(index), clock_s, now);
        }
        calendar.time_s(clocks_s[0], &node(1), clocks_s[1], now)
    }

    #[test]
    fn no_one_clock_moves_the_time_forward() {
        for count in 2..=6 {
            for wrong in 0..count {
                let mut clocks_s = vec![RIGHT_S; count];
                clocks_s[wrong] = u64::MAX;
                assert_eq!(time_s(&clocks_s), RIGHT_S, "{clocks_s:?}");
            }
        }
        assert_eq!(time_s(&[u64::MAX, u64::MAX, RIGHT_S]), RIGHT_S, "both ends are on one host");
    }

    #[test]
    fn a_peer_cannot_talk_its_expiry_away_while_another_node_is_heard() {
        assert_eq!(time_s(&[RIGHT_S, 0, RIGHT_S]), RIGHT_S);
    }

    #[test]
    fn a_peer_cannot_talk_its_expiry_away_at_a_lone_node_that_has_ever_heard_another_host() {
        let (mut calendar, then) = (Calendar::default(), Instant::now());
        calendar.handle_other_host(&Identity::Tap("a".into()), RIGHT_S - 900, then);
        let now = then + Duration::from_secs(900);
        for (own_s, peers_s) in [(RIGHT_S, 0), (u64::MAX, RIGHT_S), (RIGHT_S, u64::MAX)] {
            assert_eq!(calendar.time_s(own_s, &Identity::Admin, peers_s, now), RIGHT_S);
        }
    }

    #[test]
    fn nor_can_it_after_that_nodes_restart() {
        let (mut earlier, now) = (Calendar::default(), Instant::now());
        earlier.handle_other_host(&Identity::Tap("a".into()), u64::MAX, now);
        let calendar = Calendar { recalled_s: earlier.passed_s(RIGHT_S, now), ..Calendar::default() };
        for (own_s, peers_s) in [(RIGHT_S, 0), (u64::MAX, RIGHT_S), (RIGHT_S, u64::MAX)] {
            assert_eq!(calendar.time_s(own_s, &Identity::Admin, peers_s, now), RIGHT_S);
        }
    }

    /// It is the same to the node as its own clock running ahead. See journal/bugs/expired-key-at-a-lone-node.md.
    #[test]
    #[should_panic(expected = "the peer's clock is believed")]
    fn a_peer_cannot_talk_its_expiry_away_at_a_node_that_has_heard_no_other_host() {
        assert_eq!(time_s(&[RIGHT_S, 0]), RIGHT_S, "the peer's clock is believed");
    }

    #[test]
    fn a_retired_node_cannot_turn_the_time_back() {
        let (mut calendar, now) =
            (Calendar { retired: [node(3)].into(), ..Calendar::default() }, Instant::now());
        calendar.handle_clock(&node(2), RIGHT_S, now);
        calendar.handle_clock(&node(3), 0, now);
        assert_eq!(calendar.time_s(RIGHT_S, &Identity::Admin, 0, now), RIGHT_S);
    }

    #[test]
    fn a_nodes_clock_runs_on_until_it_is_forgotten_and_a_taps_never_counts() {
        let (mut calendar, then) = (Calendar::default(), Instant::now());
        calendar.handle_clock(&node(2), 100, then);
        calendar.handle_clock(&Identity::Tap("a".into()), 0, then);
        let after =
            |seconds| calendar.time_s(RIGHT_S, &node(1), RIGHT_S, then + Duration::from_secs(seconds));
        assert_eq!([after(59), after(60)], [159, RIGHT_S]);
    }
}
