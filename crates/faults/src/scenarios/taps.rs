//! Taps that lag, stall, die, come and go.

use crosstap_agent::wall_us;
use rustix::process::Signal;

use super::{FAULT_AT, Role, pick};
use crate::evidence::Note;
use crate::rig::{Rig, TAP};

pub fn late_and_leader_dies(rig: &mut Rig) -> anyhow::Result<()> {
    super::nodes::kill(rig, Role::Leader).map(drop)
}

pub fn stall(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from_us = rig.fault("pause a tap for 12 s")?;
    rig.process(TAP).signal(Signal::STOP)?;
    rig.at(FAULT_AT + 12);
    rig.process(TAP).signal(Signal::CONT)?;
    note_down(rig, from_us)
}

/// It is still missing when the other taps end.
pub fn dead(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from_us = rig.fault("kill a tap")?;
    rig.process(TAP).kill()?;
    rig.note(Note::TapDown { tap: rig.last_tap(), from_us, until_us: rig.profile.end_us() })
}

/// It is back before the cluster has given up on it.
pub fn restart(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from_us = rig.fault("kill a tap, and start it after 1 s")?;
    rig.process(TAP).kill()?;
    rig.at(FAULT_AT + 1);
    rig.process(TAP).start()?;
    note_down(rig, from_us)
}

pub fn die_with(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let node = pick(rig, role)?;
    let from_us = rig.fault(&format!("kill a tap and {node} ({role:?}), and start both after 15 s"))?;
    rig.process(TAP).kill()?;
    rig.process(&node).kill()?;
    rig.at(FAULT_AT + 15);
    rig.process(TAP).start()?;
    rig.process(&node).start()?;
    note_down(rig, from_us)
}

pub fn add(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let (tap, from_us) = (rig.last_tap(), rig.fault("add a tap")?);
    rig.operate(&["init", &rig.config.dir.to_string_lossy(), "--issue-tap", &tap])?;
    rig.operate(&["admin", "add-tap", &tap, "--site", "new"])?;
    rig.launch_taps(TAP, &tap, "0s")?;
    rig.note(Note::TapAdded { tap })?;
    note_down(rig, from_us)
}

pub fn retire(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let (tap, from_us) = (rig.last_tap(), rig.fault("stop a tap and retire it")?);
    rig.process(TAP).stop()?;
    rig.operate(&["admin", "retire-tap", &tap])?;
    rig.note(Note::TapRetired { tap })?;
    note_down(rig, from_us)
}

fn note_down(rig: &Rig, from_us: u64) -> anyhow::Result<()> {
    rig.note(Note::TapDown { tap: rig.last_tap(), from_us, until_us: wall_us() })
}
