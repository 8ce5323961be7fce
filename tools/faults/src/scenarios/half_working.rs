//! Faults that leave a node half working. No record may be late, and no other node may be fenced.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use crosstap_timing::SECOND;

use super::disks::hold_up;
use super::steps::{FAULT_AT, Role, await_return, pick};
use crate::evidence::now;
use crate::rig::Rig;

/// Longer than a record may take, so that waiting for the fault to end makes records late.
const FAULT_SECONDS: u64 = 35;
const END_AT: u64 = FAULT_AT + FAULT_SECONDS;
const NARROW_KBIT_S: u32 = 300;
const LOST_PERCENT: u8 = 30;

/// Nobody can call the node, but its own calls work.
pub fn blocked_port(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    let node = choose(rig, role)?;
    rig.network.block_port(&node)?;
    rig.fault(&format!("block the port of {node} ({role:?})"))?;
    heal(rig)?;
    ensure!(fenced_by_the_end(rig, &node)?, "{node} kept its shards");
    Ok(())
}

/// The node still reaches the taps and one voter, which is the leader unless it leads itself.
pub fn cut_from_some(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    let node = [choose(rig, role)?];
    let friend = pick(rig, if matches!(role, Role::Leader) { Role::Follower } else { Role::Leader })?;
    let mut others = rig.nodes();
    others.retain(|other| *other != node[0] && *other != friend);
    rig.network.cut(&[(&node, &others), (&others, &node)])?;
    rig.fault(&format!("cut {} ({role:?}) from all nodes but {friend}", node[0]))?;
    heal(rig)?;
    fenced_by_the_end(rig, &node[0]).map(drop)
}

/// The node's uplink carries its heartbeats, but only a small part of its copies.
pub fn narrow_uplink(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    let node = choose(rig, role)?;
    rig.network.narrow(&node, NARROW_KBIT_S)?;
    rig.fault(&format!("narrow the uplink of {node} ({role:?})"))?;
    rig.at(END_AT);
    rig.fault("heal")?;
    rig.network.widen(&node)?;
    fenced_by_the_end(rig, &node).map(drop)
}

/// The node's links stall for seconds at a time, each at other times.
pub fn lossy_link(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    let node = choose(rig, role)?;
    rig.network.lose(&node, LOST_PERCENT)?;
    rig.fault(&format!("the link of {node} ({role:?}) loses packets"))?;
    heal(rig)?;
    fenced_by_the_end(rig, &node).map(drop)
}

/// The node is never away for long enough to count as silent.
pub fn crash_loop(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    let node = choose(rig, role)?;
    rig.fault(&format!("kill {node} ({role:?}) every second"))?;
    for second in FAULT_AT..END_AT {
        rig.at(second);
        rig.process(&node).crash()?;
        std::thread::sleep(Duration::from_millis(600));
        rig.process(&node).start()?;
    }
    ensure!(fenced_by_the_end(rig, &node)?, "{node} kept its shards");
    Ok(())
}

/// No read or sync of the node's own files returns until the fault is over. It may go on with the others' disks.
pub fn hung_disk(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    let node = choose(rig, role)?;
    rig.fault(&format!("the disk of {node} ({role:?}) hangs"))?;
    hold_up(rig, &node, "pread64,fdatasync", &format!("{FAULT_SECONDS}s"), END_AT)?;
    fenced_by_the_end(rig, &node).map(drop)
}

/// The node runs for so long between pauses of a second, which are too short for it to count as silent.
pub fn crawl(rig: &mut Rig, role: Role, runs_ms: u64) -> anyhow::Result<()> {
    let node = choose(rig, role)?;
    let from = rig.fault(&format!("{node} ({role:?}) runs for {runs_ms} ms each second"))?;
    while now() < from + FAULT_SECONDS * SECOND {
        let pause = rig.pause(&node)?;
        std::thread::sleep(Duration::from_secs(1));
        pause.end()?;
        std::thread::sleep(Duration::from_millis(runs_ms));
    }
    fenced_by_the_end(rig, &node).map(drop)
}

/// Each sync and each read of the node's own files takes so long.
pub fn slow_disk(rig: &mut Rig, role: Role, delay: &str) -> anyhow::Result<()> {
    let node = choose(rig, role)?;
    rig.fault(&format!("the disk of {node} ({role:?}) takes {delay}"))?;
    hold_up(rig, &node, "pread64,fdatasync", delay, END_AT)?;
    fenced_by_the_end(rig, &node).map(drop)
}

fn choose(rig: &Rig, role: Role) -> anyhow::Result<String> {
    rig.at(FAULT_AT);
    pick(rig, role)
}

fn heal(rig: &Rig) -> anyhow::Result<()> {
    rig.at(END_AT);
    rig.fault("heal")?;
    rig.network.heal()
}

/// Waits for the faulty node to be given work again, and says whether it was fenced. Fails if another was.
fn fenced_by_the_end(rig: &mut Rig, faulty: &str) -> anyhow::Result<bool> {
    await_return(rig, faulty)?;
    let mut fenced = fenced_nodes(rig);
    let was_fenced = fenced.remove(faulty);
    ensure!(fenced.is_empty(), "healthy nodes were fenced: {fenced:?}");
    Ok(was_fenced)
}

/// The traffic floods one key, and so one thread of one node.
pub fn flood(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    rig.fault("flood one pair of ports")?;
    rig.at(FAULT_AT + 40);
    let fenced = fenced_nodes(rig);
    ensure!(fenced.is_empty(), "healthy nodes were fenced: {fenced:?}");
    Ok(())
}

fn fenced_nodes(rig: &mut Rig) -> BTreeSet<String> {
    let logs: String = rig.nodes().iter().map(|node| rig.process(node).output()).collect();
    let named = logs.split("fencing node ").skip(1).filter_map(|rest| rest.split_once(':'));
    named.map(|(node, _)| node.to_owned()).collect()
}
