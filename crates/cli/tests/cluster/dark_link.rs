//! One tap's packets to one node vanish.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use crosstap_config::Config;
use crosstap_protocol::status::Status;
use crosstap_testkit::{enter_namespace, find_program};
use crosstap_timing::SECOND;

use crate::harness::*;

/// The firewall knows the tap's sockets by this group.
const TAP_GROUP: u32 = 4242;

#[test]
fn one_dark_link_between_a_tap_and_a_node_fences_nobody_and_is_used_again_when_it_is_back() {
    if !enter_namespace() || find_program("nft").is_none() {
        return;
    }
    let [batch, failure_timeout] = [250, 4000].map(Duration::from_millis);
    let mut rig = Rig::with_settings(3, &["a"], Config { batch, failure_timeout, ..Config::default() });
    let words = "tap --name a --generate demo,taps=1,pps=1k,established=10,duration=10m --live";
    let tap = Job::start(rig.command(words).gid(TAP_GROUP));
    let is_even = |status: &Status| status.nodes.iter().all(|node| node.shards == 8);
    let is_fed = |status: &Status| status.totals.packets > 0 && is_even(status);
    let before = rig.cluster.wait_for("hear its tap", LIMIT, is_fed).unwrap().committed;

    let port = rig.cluster.config.nodes[2].address.rsplit(':').next().unwrap();
    succeed(Command::new("nft").arg(format!(
        "add table ip dark; add chain ip dark out {{ type filter hook output priority 0; }};
        add chain ip dark in {{ type filter hook input priority 0; }};
        add rule ip dark out meta skgid {TAP_GROUP} tcp dport {port} meta mark set 1;
        add rule ip dark in meta mark 1 drop"
    )));
    let has_gone_on = |status: &Status| status.committed > before + 8 * SECOND;
    let status = rig.cluster.wait_for("go on", LIMIT, has_gone_on).unwrap();
    assert!(
        rig.cluster.nodes.iter().all(|node| !node.output().contains("fencing node")),
        "a node was fenced"
    );
    assert!(is_even(&status) && status.totals.partial_records == 0, "{status:?}");
    assert!(tap.has_printed("the way to node n3 is dark"));

    succeed(Command::new("nft").arg("delete table ip dark"));
    rig.cluster.wait_for("end the detour", LIMIT, |_| tap.has_printed("no longer needed")).unwrap();
    let now = rig.cluster.status().unwrap().committed;
    rig.cluster
        .wait_for("go on", LIMIT, |status| status.committed > now + SECOND && is_even(status))
        .unwrap();
}

/// The old link stays dark here, as it does while TCP waits to retransmit.
#[test]
fn a_link_that_stays_silent_after_a_cut_is_replaced_before_its_timeout() {
    if !enter_namespace() || find_program("nft").is_none() {
        return;
    }
    let mut rig = Rig::start(1, &["a"], Duration::from_secs(2));
    let words = "tap --name a --generate demo,taps=1,pps=1k,established=10,duration=10m --live";
    let tap = Job::start(rig.command(words).gid(TAP_GROUP));
    rig.cluster.wait_for("hear its tap", LIMIT, |status| status.totals.packets > 0).unwrap();

    // The kernel ends the cut, and from then on lets through each port that it has seen a SYN from.
    let port = rig.cluster.config.nodes[0].address.rsplit(':').next().unwrap();
    succeed(Command::new("nft").arg(format!(
        "add table ip dark; add chain ip dark out {{ type filter hook output priority 0; }};
        add chain ip dark in {{ type filter hook input priority 0; }};
        add set ip dark cut {{ type inet_service; flags timeout; elements = {{ {port} timeout 2500ms }}; }};
        add set ip dark fresh {{ type inet_service; flags dynamic; }};
        add rule ip dark out meta skgid {TAP_GROUP} tcp dport {port} meta mark set 1;
        add rule ip dark in meta mark 1 tcp dport @cut drop;
        add rule ip dark in tcp flags syn add @fresh {{ tcp sport }};
        add rule ip dark in meta mark 1 tcp sport != @fresh drop"
    )));
    rig.cluster.wait_for("lose its tap", LIMIT, |_| tap.has_printed("lost node")).unwrap();
    assert!(tap.has_printed("has not recovered from a cut"), "{}", tap.process.output());
    let now = rig.cluster.status().unwrap().committed;
    rig.cluster.wait_for("go on", LIMIT, |status| status.committed > now + SECOND).unwrap();
}
