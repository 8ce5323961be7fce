//! The time by which certificates expire. No single clock can move it forward, so no single clock locks anybody out.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crosstap_config::Identity;

/// A node that has not said its time for this long has no say.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// What other nodes' clocks have read, in Unix seconds, and when.
#[derive(Default)]
pub struct Calendar {
    nodes: BTreeMap<Identity, (u64, Instant)>,
}

impl Calendar {
    pub fn handle_clock(&mut self, party: &Identity, clock_s: u64, now: Instant) {
        if let Identity::Node(_) = party {
            self.nodes.insert(party.clone(), (clock_s, now));
        }
    }

    /// The time by which to judge `peer`: the latest that this host's clock and those of most other nodes have reached.
    /// The peer may lie, so its clock counts only if no other is known.
    pub fn time_s(&self, own_s: u64, peer: &Identity, peers_s: u64, now: Instant) -> u64 {
        let others = self.nodes.iter().filter(|&(node, &(_, at))| node != peer && now - at < FORGET_AFTER);
        let mut clocks_s: Vec<_> =
            others.map(|(_, &(clock_s, at))| clock_s.saturating_add((now - at).as_secs())).collect();
        clocks_s.sort_unstable();
        let lower_median = clocks_s.len().saturating_sub(1) / 2;
        own_s.min(clocks_s.get(lower_median).copied().unwrap_or(peers_s))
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

    /// The price of `no_one_clock_moves_the_time_forward`. See journal/admitted-limits.md.
    #[test]
    #[should_panic(expected = "the peer's clock is believed")]
    fn a_peer_cannot_talk_its_expiry_away_at_a_lone_node() {
        assert_eq!(time_s(&[RIGHT_S, 0]), RIGHT_S, "the peer's clock is believed");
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
