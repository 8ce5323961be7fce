//! Nodes whose addresses are host names.

use std::fs;
use std::time::{Duration, Instant};

use crosstap_config::NodeEntry;
use crosstap_protocol::admin::Admin;

use crate::harness::{Job, LIMIT, Rig};
use crate::monitoring::await_reply;

#[test]
fn a_starting_node_looks_up_the_two_names_that_it_listens_on_side_by_side() {
    let mut rig = Rig::start(1, &[""; 0], Duration::from_secs(1));
    rig.cluster.nodes[0].kill().unwrap();
    let named = |address: &str, host| address.replace("127.0.0.1", &format!("{host}.pair.test"));
    let (entry, path) = (&rig.cluster.config.nodes[0], rig.cluster.config_path());
    let (metrics, text) = (entry.metrics.as_ref().unwrap(), fs::read_to_string(&path).unwrap());
    fs::write(&path, text.replace(metrics, &named(metrics, "metrics"))).unwrap();
    let mut node = rig.command("node --name n1 --workers 1 --memory 512MiB");
    node.args(["--listen", &named(&entry.address, "node")]).env("LD_PRELOAD", rig.library("paired_names"));
    let _node = Job::start(&mut node);
    await_reply(&rig, 0, "/metrics", "\ncrosstap_node_sink_up 1");
}

#[track_caller]
fn await_output(node: &mut Job, text: &str) {
    let began = Instant::now();
    while !node.has_printed(text) {
        assert!(node.is_running() && began.elapsed() < LIMIT, "no {text:?} in:\n{}", node.process.output());
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_starting_node_looks_up_the_other_nodes_while_it_waits_for_its_own_name() {
    let mut rig = Rig::start(2, &[""; 0], Duration::from_secs(1));
    rig.cluster.nodes.iter_mut().for_each(|node| node.kill().unwrap());
    let named = |node: &NodeEntry| node.address.replace("127.0.0.1", &format!("{}.pair.test", node.name));
    let (nodes, path) = (&rig.cluster.config.nodes, rig.cluster.config_path());
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace(&nodes[1].address, &named(&nodes[1]))).unwrap();
    let mut node = rig.command("node --name n1 --workers 1 --memory 512MiB");
    node.args(["--listen", &named(&nodes[0])]).env("LD_PRELOAD", rig.library("paired_names"));
    await_output(&mut Job::start(&mut node), "is listening");
}

#[test]
fn a_follower_looks_up_an_added_node_before_it_has_any_reason_to_call_it() {
    let mut rig = Rig::start(2, &[""; 0], Duration::from_secs(1));
    rig.cluster.nodes[1].kill().unwrap();
    let mut node = rig.command("node --name n2 --workers 1 --memory 512MiB");
    let mut node = Job::start(node.env("LD_PRELOAD", rig.library("logged_names")));
    // A node that is joining calls all that it knows of.
    await_output(&mut node, "the leader changed");
    let port = crosstap_local::reserve_port().unwrap();
    let (name, address) = ("n3".into(), format!("localhost:{}", port.local_addr().unwrap().port()));
    let added = NodeEntry { name, address, voter: false, ..rig.cluster.config.nodes[1].clone() };
    rig.cluster.change(Admin::AddNode(crosstap_node::node_spec(&added))).unwrap();
    await_output(&mut node, "looking up localhost");
}
