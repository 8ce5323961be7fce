//! Taps that lag, stall, die, come and go.

use std::time::Duration;

use anyhow::ensure;
use crosstap_protocol::status::Status;
use crosstap_timing::CaptureTime;
use crosstap_traffic::Traffic;

use super::steps::{FAULT_AT, Role, pick};
use crate::evidence::{Note, now};
use crate::rig::network::TAPS;
use crate::rig::{ON_TIME, Rig, TAP};

pub fn late_and_leader_dies(rig: &mut Rig) -> anyhow::Result<()> {
    super::nodes::kill(rig, Role::Leader).map(drop)
}

pub fn stall(rig: &mut Rig, seconds: u64) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from = rig.fault(&format!("pause a tap for {seconds} s"))?;
    let pause = rig.pause(TAP)?;
    rig.at(FAULT_AT + seconds);
    pause.end()?;
    rig.note_silent(from)
}

/// All nodes are restarted in the middle of the wait, which must still end after `max-lag`.
pub fn stall_through_restart(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from = rig.fault("pause a tap for 50 s")?;
    let pause = rig.pause(TAP)?;
    rig.at(FAULT_AT + 14);
    let killed = rig.fault("kill all nodes, and start them at once")?;
    rig.nodes().iter().try_for_each(|node| rig.process(node).crash())?;
    rig.nodes().iter().try_for_each(|node| rig.process(node).start())?;
    rig.note(Note::Outage { from: killed, until: now() })?;
    rig.wait_for("give the tap up", |status| status.taps.iter().any(|tap| tap.waived.is_some()))?;
    let waited = (now() - from).to_duration();
    ensure!(waited < rig.config.max_lag + Duration::from_secs(2), "the tap was waited for {waited:.1?}");
    rig.at(FAULT_AT + 50);
    pause.end()?;
    rig.note_silent(from)
}

/// A stall so short that it may cause neither loss nor late records.
pub fn hiccup(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    rig.fault("pause a tap for 3 s")?;
    let pause = rig.pause(TAP)?;
    rig.at(FAULT_AT + 3);
    pause.end()
}

/// It is further behind than `max-lag` throughout.
pub fn too_late(rig: &mut Rig) -> anyhow::Result<()> {
    super::steps::leave_alone(rig)?;
    rig.note(Note::TapTooLate { tap: rig.last_tap() })
}

/// A second agent starts while the first hangs. The first then wakes, and must be turned away.
pub fn replace(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from = rig.fault("pause a tap's agent for 4 s, and start another")?;
    let pause = rig.pause(TAP)?;
    rig.at(FAULT_AT + 1);
    rig.launch_taps("successor", &rig.last_tap(), ON_TIME)?;
    note_down(rig, from)?;
    rig.at(FAULT_AT + 4);
    pause.end()?;
    let first = rig.process(TAP);
    let is_fenced = first.wait(Duration::from_secs(20))?.is_some_and(|status| !status.success());
    ensure!(is_fenced, "the first agent was not turned away: {}", first.last_line());
    Ok(())
}

/// The nodes are down for longer than the tap's buffer lasts.
pub fn overflow(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from = now();
    super::nodes::kill_all(rig)?;
    note_down(rig, from)?;
    let dropped =
        |status: &Status| status.taps.iter().flat_map(|tap| &tap.books).any(|counters| counters.dropped > 0);
    rig.wait_for("show dropped packets", dropped).map(drop)
}

/// The nodes are down for many times as long as the tap's buffer lasts, and its agent is killed meanwhile.
pub fn outlast_outage(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from = rig.fault("kill all nodes for 50 s, and meanwhile a tap for 2 s")?;
    rig.nodes().iter().try_for_each(|node| rig.process(node).crash())?;
    rig.at(FAULT_AT + 30);
    let killed = now();
    rig.process(TAP).crash()?;
    rig.at(FAULT_AT + 32);
    rig.process(TAP).start()?;
    note_down(rig, killed)?;
    rig.at(FAULT_AT + 50);
    rig.nodes().iter().try_for_each(|node| rig.process(node).start())?;
    rig.note(Note::Outage { from, until: now() })
}

/// Open connections must be exported on time although no tap moves the clock.
pub fn all_die(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from = rig.fault("kill all taps for 40 s")?;
    [TAP, TAPS].iter().try_for_each(|taps| rig.process(taps).crash())?;
    rig.at(FAULT_AT + 40);
    [TAP, TAPS].iter().try_for_each(|taps| rig.process(taps).start())?;
    let (mut taps, until) = (Traffic::new(&rig.profile).tap_names().into_iter(), now());
    taps.try_for_each(|tap| rig.note(Note::TapDown { tap, from, until }))
}

/// It is still missing when the other taps end.
pub fn dead(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from = rig.fault("kill a tap")?;
    rig.process(TAP).crash()?;
    rig.note(Note::TapDown { tap: rig.last_tap(), from, until: rig.profile.end() })
}

/// The leader dies just before or after it gives up on the tap, so that the two delays add up.
pub fn dead_before_leader(rig: &mut Rig, after_ms: u64) -> anyhow::Result<()> {
    dead(rig)?;
    let node = pick(rig, Role::Leader)?;
    std::thread::sleep(Duration::from_millis(after_ms));
    rig.fault(&format!("kill {node} (Leader)"))?;
    rig.process(&node).crash()
}

/// It is back before the cluster has given up on it.
pub fn restart(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let from = rig.fault("kill a tap, and start it after 1 s")?;
    rig.process(TAP).crash()?;
    rig.at(FAULT_AT + 1);
    rig.process(TAP).start()?;
    note_down(rig, from)
}

pub fn die_with(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let node = pick(rig, role)?;
    let from = rig.fault(&format!("kill a tap and {node} ({role:?}), and start both after 15 s"))?;
    rig.process(TAP).crash()?;
    rig.process(&node).crash()?;
    rig.at(FAULT_AT + 15);
    rig.process(TAP).start()?;
    rig.process(&node).start()?;
    note_down(rig, from)
}

pub fn add(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let tap = rig.last_tap();
    rig.operate(&["init", &rig.config.dir.to_string_lossy(), "--issue-tap", &tap])?;
    let from = rig.fault("add a tap")?;
    rig.operate(&["admin", "add-tap", &tap, "--site", "new"])?;
    let until = now();
    rig.launch_taps(TAP, &tap, ON_TIME)?;
    rig.note(Note::TapAdded { tap, from, until })
}

pub fn retire(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let (tap, from) = (rig.last_tap(), rig.fault("stop a tap and retire it")?);
    rig.process(TAP).stop()?;
    rig.operate(&["admin", "retire-tap", &tap])?;
    rig.note(Note::TapRetired { tap })?;
    note_down(rig, from)
}

fn note_down(rig: &Rig, from: CaptureTime) -> anyhow::Result<()> {
    rig.note(Note::TapDown { tap: rig.last_tap(), from, until: now() })
}
