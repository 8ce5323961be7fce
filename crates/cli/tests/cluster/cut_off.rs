//! A node that is retired while it hears nothing, and one that a tap has not reached.

use std::time::Duration;

use crosstap_protocol::status::Status;
use rustix::process::Signal;

use crate::harness::*;

#[test]
fn a_node_that_never_gets_the_entry_that_retires_it_exits_and_does_not_start_again() {
    let mut rig = Rig::start(2, &[""; 0], Duration::from_secs(1));
    succeed(&mut rig.command("admin drain-node n2"));
    rig.cluster.nodes[1].signal(Signal::STOP).unwrap();
    // With its links open, the entry would wait for it in a socket.
    rig.cluster.nodes[0].kill().unwrap();
    // The only voter starts without an answer from n2 only if it is told to.
    let mut voter = Job::start(&mut rig.command("node --name n1 --workers 1 --memory 512MiB --force-vote"));
    rig.cluster.wait_for("serve again", LIMIT, |status| status.ready).unwrap();
    succeed(&mut rig.command("admin retire-node n2"));
    let has_left = |_: &_| voter.has_printed("RemoveNodes");
    rig.cluster.wait_for("drop n2 from its Raft group", LIMIT, has_left).unwrap();

    rig.cluster.nodes[1].signal(Signal::CONT).unwrap();
    rig.cluster.nodes[1].finish(LIMIT).unwrap();
    assert!(rig.cluster.nodes[1].output().contains("node n2 is retired"));
    fail_with(
        &mut rig.command("node --name n2 --workers 1 --memory 512MiB"),
        "is not a member, or is retired",
    );
    assert!(voter.is_running());
}

#[test]
fn a_node_that_a_dead_tap_has_not_reached_idles_until_it_is_admitted() {
    let mut rig = Rig::start(2, &["a"], Duration::from_secs(1));
    let tap =
        Job::start(&mut rig.command("tap --name a --generate demo,taps=1,pps=1k,established=10 --live"));
    rig.cluster.wait_for("hear its tap", LIMIT, |status| status.totals.packets > 0).unwrap();
    succeed(&mut rig.command("admin drain-node n2"));
    drop(tap);

    // The node comes back at an address that the tap has never called.
    let (port, path) = (crosstap_local::reserve_port().unwrap(), rig.cluster.config_path());
    let (old, new) = (&rig.cluster.config.nodes[1].address, port.local_addr().unwrap().to_string());
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace(old, &new)).unwrap();
    rig.cluster.nodes[1].stop().unwrap();
    succeed(&mut rig.command("admin add-node n2"));
    rig.cluster.nodes[1].start().unwrap();
    let is_idle = |status: &Status| status.nodes[1].up && status.nodes[1].awaited_taps == ["a"];
    rig.cluster.wait_for("say why n2 idles", LIMIT, is_idle).unwrap();
    std::thread::sleep(2 * crosstap_timing::PROBATION.to_duration());
    assert_eq!(rig.cluster.status().unwrap().nodes[1].shards, 0);
    assert!(succeed(&mut rig.command("status")).contains("`crosstap admin admit-node n2`"));

    succeed(&mut rig.command("admin admit-node n2"));
    rig.cluster.wait_for("give n2 shards", LIMIT, |status| status.nodes[1].shards > 0).unwrap();
}
