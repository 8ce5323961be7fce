//! Which node rolls up which minute. The nodes take turns, since one alone would read back all that they publish.
//!
//! Two nodes that briefly disagree both roll a minute up, which does no harm.

use crosstap_export::layout::minute_of;
use crosstap_protocol::status::Status;

/// The newest minutes go by turns. The leader has the earlier ones, and so makes up for a node that fails at its turn.
const SHARED_MINUTES: u64 = 3;

const _: () = assert!(
    SHARED_MINUTES <= crosstap_sink::SETTLED_MINUTES as u64,
    "or the leader's search ends before it reaches a minute that was left"
);

pub struct Rota {
    present: u64,
    leads: bool,
    nodes_up: u64,
    /// This node's place among them.
    place: Option<u64>,
}

impl Rota {
    pub fn of(status: &Status) -> Rota {
        let up = || status.nodes.iter().filter(|node| node.up);
        Rota {
            present: minute_of(status.committed),
            leads: status.is_leaders_view(),
            nodes_up: up().count() as u64,
            place: up().position(|node| node.name == status.node).map(|place| place as u64),
        }
    }

    /// Whether this node need look at the sink at all.
    pub fn has_duty(&self) -> bool {
        self.leads
            || (0..=self.present).rev().take(SHARED_MINUTES as usize).any(|minute| self.is_own(minute, true))
    }

    /// A minute without a health sample is the leader's. A new cluster's leader would take another node's roll-up
    /// there for an earlier cluster's.
    pub fn is_own(&self, minute: u64, has_health_sample: bool) -> bool {
        if has_health_sample && minute + SHARED_MINUTES > self.present {
            self.place.is_some_and(|place| place == minute % self.nodes_up)
        } else {
            self.leads
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The places of the nodes that roll the minute up during minute 100. The first node leads.
    fn rollers(nodes_up: u64, minute: u64, has_health_sample: bool) -> Vec<u64> {
        let rolls = |&place: &u64| {
            let rota = Rota { present: 100, leads: place == 0, nodes_up, place: Some(place) };
            rota.has_duty() && rota.is_own(minute, has_health_sample)
        };
        (0..nodes_up).filter(rolls).collect()
    }

    #[test]
    fn each_recent_minute_has_one_running_node_and_the_leader_has_the_rest() {
        assert_eq!([97, 98, 99, 100].map(|minute| rollers(21, minute, true)), [[0], [14], [15], [16]]);
        assert_eq!(rollers(20, 99, true), [19], "a node has gone down");
        assert_eq!(rollers(21, 99, false), [0]);
    }

    #[test]
    fn a_node_that_is_down_has_no_duty_even_if_all_are() {
        assert!(!Rota { present: 1, leads: false, nodes_up: 0, place: None }.has_duty());
    }
}
