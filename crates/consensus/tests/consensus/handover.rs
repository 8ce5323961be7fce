//! A leader that gives up its office.

use std::time::{Duration, Instant};

use crate::harness::{Cluster, wait_until};

const STAND_BACK: Duration = Duration::from_secs(4);

/// A busy machine only makes the wait longer. It may also spoil a try, since a leader rightly does not stand back
/// while the others seem silent. So the test tries until it has seen it once.
#[test]
fn a_leader_that_has_handed_over_stays_out_of_elections_for_a_while_and_then_stands_again() {
    let mut cluster = Cluster::running(3, 0);
    wait_until("a leader has stayed out", || {
        cluster.heal();
        cluster.add(0);
        let (leader, others) = cluster.roles(3);
        let (consensus, began) = (cluster.node(leader), Instant::now());
        cluster.join(cluster.spawn(leader, async move { consensus.step_down(None).await }));
        let leads_within = |limit: Duration, is_wanted: &dyn Fn(usize) -> bool| {
            let leads = || cluster.leader_seen_by(leader).is_some_and(is_wanted);
            wait_until("the leader changes or the try is over", || leads() || began.elapsed() > limit);
            leads()
        };
        if !leads_within(STAND_BACK, &|now| now != leader) {
            return false;
        }
        // Now only it can call, so it wins as soon as it stands, unless it has missed an entry.
        cluster.cut(others.iter().flat_map(|&caller| (0..3).map(move |callee| (caller, callee))));
        leads_within(2 * STAND_BACK, &|now| now == leader) && began.elapsed() >= STAND_BACK
    });
}

/// Its lease outlasts the request by over a second. A node that led meanwhile would go on deciding, and its proposals
/// would reach the next leader.
#[test]
fn a_leader_whose_request_to_take_over_is_lost_stops_leading_at_once() {
    let mut cluster = Cluster::running(3, 0);
    wait_until("a leader has stopped within its lease", || {
        cluster.heal();
        cluster.add(0);
        cluster.converge(0..3);
        let (leader, _) = cluster.roles(3);
        let (consensus, began) = (cluster.node(leader), Instant::now());
        let leads = || cluster.leader_seen_by(leader) == Some(leader);
        let has_led = leads();
        cluster.isolate(&[leader]);
        cluster.join(cluster.spawn(leader, async move { consensus.step_down(None).await }));
        has_led && !leads() && began.elapsed() < crosstap_timing::ELECTION_MAX.to_duration()
    });
}
