//! Nodes whose addresses are host names.

use std::fs;
use std::time::Duration;

use crate::harness::{Job, Rig};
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
