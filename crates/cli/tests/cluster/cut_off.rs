//! A node that is retired while it hears nothing.

use std::time::Duration;

use rustix::process::Signal;

use crate::harness::*;

#[test]
fn a_node_that_never_gets_the_entry_that_retires_it_exits_and_does_not_start_again() {
    let mut rig = Rig::start(2, &[""; 0], Duration::from_secs(1));
    succeed(&mut rig.command("admin drain-node n2"));
    rig.cluster.nodes[1].signal(Signal::STOP).unwrap();
    // With its links open, the entry would wait for it in a socket.
    rig.cluster.nodes[0].kill().unwrap();
    rig.cluster.nodes[0].start().unwrap();
    rig.cluster.wait_for("serve again", LIMIT, |status| status.ready).unwrap();
    succeed(&mut rig.command("admin retire-node n2"));
    let log = rig.cluster.nodes[0].log.clone();
    let has_left = |_: &_| std::fs::read_to_string(&log).unwrap().contains("RemoveNodes");
    rig.cluster.wait_for("drop n2 from its Raft group", LIMIT, has_left).unwrap();

    rig.cluster.nodes[1].signal(Signal::CONT).unwrap();
    rig.cluster.nodes[1].finish(LIMIT).unwrap();
    assert!(rig.cluster.nodes[1].output().contains("node n2 is retired"));
    fail_with(
        &mut rig.command("node --name n2 --workers 1 --memory 512MiB"),
        "is not a member, or is retired",
    );
    rig.cluster.check_nodes().unwrap();
}
