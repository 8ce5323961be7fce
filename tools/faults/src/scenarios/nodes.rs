//! Nodes that crash, pause, restart, come and go.

use std::time::Duration;

use rustix::process::Signal;

use super::steps::{FAULT_AT, Role, await_return, pick};
use crate::evidence::{Note, now};
use crate::rig::Rig;

pub fn kill(rig: &mut Rig, role: Role) -> anyhow::Result<String> {
    rig.at(FAULT_AT);
    kill_now(rig, role)
}

pub fn kill_now(rig: &mut Rig, role: Role) -> anyhow::Result<String> {
    let node = pick(rig, role)?;
    rig.failure(&format!("kill {node} ({role:?})"))?;
    rig.process(&node).crash().map(|()| node)
}

/// Restarts the node twice: before the others have noticed its death, and long after.
pub fn restart(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    let node = kill(rig, role)?;
    rig.process(&node).start()?;
    rig.at(FAULT_AT + 15);
    await_return(rig, &node)?;
    let node = kill_now(rig, role)?;
    rig.at(FAULT_AT + 25);
    rig.failure(&format!("start {node}"))?;
    rig.process(&node).start()?;
    await_return(rig, &node)
}

/// By then silent connections have outlived the deltas that they were last open in.
pub fn kill_while_dormant(rig: &mut Rig) -> anyhow::Result<()> {
    rig.note(Note::ConnectionsResume)?;
    rig.at(FAULT_AT + 20);
    let node = kill_now(rig, Role::Leader)?;
    rig.at(FAULT_AT + 30);
    rig.process(&node).start()?;
    await_return(rig, &node)?;
    rig.at(FAULT_AT + 50);
    kill_now(rig, Role::Follower).map(drop)
}

pub fn pause(rig: &mut Rig, role: Role, seconds: u64) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let node = pick(rig, role)?;
    rig.failure(&format!("pause {node} ({role:?}) for {seconds} s"))?;
    let pause = rig.pause(&node)?;
    std::thread::sleep(Duration::from_secs(seconds));
    pause.end()?;
    await_return(rig, &node)
}

/// The second dies as soon as `status` says that the first one's copies have been replaced.
pub fn kill_two_in_turn(rig: &mut Rig) -> anyhow::Result<()> {
    kill(rig, Role::Member)?;
    rig.at(FAULT_AT + 5);
    rig.wait_for("make new copies", |status| status.pieces_short_of_copies == 0)?;
    kill_now(rig, Role::Member).map(drop)
}

/// They stay down for longer than a tap is waited for, and still no tap may be blamed.
pub fn kill_all(rig: &mut Rig) -> anyhow::Result<()> {
    kill_all_and(rig, |_| Ok(()))
}

pub fn kill_all_and(rig: &mut Rig, meanwhile: impl FnOnce(&Rig) -> anyhow::Result<()>) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from = rig.fault("kill all nodes for 12 s")?;
    rig.nodes().iter().try_for_each(|node| rig.process(node).signal(Signal::STOP))?;
    rig.nodes().iter().try_for_each(|node| rig.process(node).crash())?;
    meanwhile(rig)?;
    rig.at(FAULT_AT + 12);
    rig.nodes().iter().try_for_each(|node| rig.process(node).start())?;
    rig.note(Note::Outage { from, until: now() })
}

pub fn rolling_restart(rig: &mut Rig) -> anyhow::Result<()> {
    for (turn, node) in (0..).zip(rig.nodes()) {
        rig.at(FAULT_AT + 8 * turn);
        rig.failure(&format!("stop and start {node}"))?;
        rig.process(&node).stop()?;
        rig.process(&node).start()?;
        await_return(rig, &node)?;
    }
    Ok(())
}

pub fn join_drain_retire(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    rig.failure("add a node")?;
    let added = rig.add_node()?;
    await_return(rig, &added)?;
    drain_and_retire(rig, Role::Member)
}

pub fn drain_and_retire(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    rig.at(FAULT_AT + 12);
    let node = pick(rig, role)?;
    rig.failure(&format!("drain and retire {node} ({role:?})"))?;
    rig.operate(&["admin", "drain-node", &node])?;
    rig.operate(&["admin", "retire-node", &node])?;
    rig.process(&node).finish(Duration::from_secs(20))
}

pub fn evict_and_kill(rig: &mut Rig) -> anyhow::Result<()> {
    rig.note(Note::MemoryShort)?;
    kill(rig, Role::Follower).map(drop)
}
