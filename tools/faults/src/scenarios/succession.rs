//! Faults that follow each other closely, and the cut of one link between two sites. No record may be late.

use std::thread::sleep;
use std::time::Duration;

use crosstap_timing::CaptureTime;

use super::nodes::kill_now;
use super::steps::{FAULT_AT, Role, await_return, pick};
use crate::rig::network::TAPS;
use crate::rig::{Rig, TAP};

/// A tap's link fails for 18 s, works for a while, and fails for 20 s.
pub fn two_cuts(rig: &mut Rig, apart_ms: u64) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    cut_tap(rig, 18).and_then(|from| rig.note_silent(from))?;
    sleep(Duration::from_millis(apart_ms));
    cut_tap(rig, 20).and_then(|from| rig.note_silent(from))
}

/// The leader dies while the cluster catches up with a tap that was cut off.
pub fn cut_then_kill(rig: &mut Rig, apart_ms: u64) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    cut_tap(rig, 15).and_then(|from| rig.note_silent(from))?;
    sleep(Duration::from_millis(apart_ms));
    kill_now(rig, Role::Leader).map(drop)
}

/// While held-up records come due, all of a node's links die and neither end is told.
pub fn dead_links_in_a_stall(rig: &mut Rig, role: Role, after_ms: u64) -> anyhow::Result<()> {
    rig.at(FAULT_AT + 1);
    let node = pick(rig, role)?;
    let from = rig.fault("pause a tap for 20 s")?;
    let pause = rig.pause(TAP)?;
    sleep(Duration::from_millis(after_ms));
    rig.fault(&format!("the links of {node} ({role:?}) die"))?;
    rig.network.forget_links(&node)?;
    rig.at(FAULT_AT + 21);
    pause.end()?;
    rig.note_silent(from)
}

fn cut_tap(rig: &Rig, seconds: u64) -> anyhow::Result<CaptureTime> {
    let (tap, nodes) = ([TAP.into()], rig.nodes());
    let from = rig.fault(&format!("cut a tap off for {seconds} s"))?;
    rig.network.cut(&[(&tap, &nodes), (&nodes, &tap)])?;
    sleep(Duration::from_secs(seconds));
    rig.network.heal().map(|()| from)
}

/// The leader's site and another, which have all the taps between them, cannot reach each other for longer than
/// `max-lag`. The third site hears every tap, so nothing may be lost or partial.
pub fn cut_link(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let site_of = |role, taps: &str| {
        let (node, nodes) = (pick(rig, role)?, &rig.config.nodes);
        let site = nodes.iter().find(|entry| entry.name == node).map(|entry| &entry.site);
        let beside = nodes.iter().filter(|entry| Some(&entry.site) == site).map(|entry| entry.name.clone());
        anyhow::Ok(Vec::from_iter(beside.chain([taps.into()])))
    };
    let (one, other) = (site_of(Role::Leader, TAP)?, site_of(Role::Follower, TAPS)?);
    rig.fault(&format!("cut the link between {one:?} and {other:?}"))?;
    rig.network.cut(&[(&one, &other), (&other, &one)])?;
    rig.at(FAULT_AT + 35);
    rig.fault("heal")?;
    rig.network.heal()?;
    await_return(rig, &one[0])
}
