//! Agents that are replaced with `--take-over`. No note excuses a gap, so every record must be whole.

use std::time::Duration;

use anyhow::ensure;

use super::steps::{FAULT_AT, Role, pick};
use crate::rig::network::TAPS;
use crate::rig::{Rig, TAP};

const TAKE_OVER: &str = "--take-over";
/// A failover fits in it.
const LIMIT: Duration = Duration::from_secs(20);

pub fn all_in_turn(rig: &mut Rig) -> anyhow::Result<()> {
    let mut others = crosstap_traffic::Traffic::new(&rig.profile).tap_names();
    others.pop();
    rig.at(FAULT_AT);
    for (process, names) in [(TAP, rig.last_tap()), (TAPS, others.join(","))] {
        rig.fault(&format!("take over {names}"))?;
        rig.launch_taps(&format!("{process}-successor"), &names, TAKE_OVER)?;
        await_clean_exit(rig, process)?;
    }
    Ok(())
}

/// The node dies while the successor holds, so the old agent has to see the failover through.
pub fn kill_before(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    let node = start_successor(rig, role)?;
    rig.at(FAULT_AT + 1);
    kill(rig, &node, role)?;
    await_clean_exit(rig, TAP)
}

/// The node dies as the old agent exits, so the successor has to send again what that one had sent.
pub fn kill_after(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    let node = start_successor(rig, role)?;
    await_clean_exit(rig, TAP)?;
    kill(rig, &node, role)
}

/// Returns a node that has the role.
fn start_successor(rig: &mut Rig, role: Role) -> anyhow::Result<String> {
    rig.at(FAULT_AT);
    let node = pick(rig, role)?;
    rig.fault("take over a tap")?;
    rig.launch_taps("successor", &rig.last_tap(), TAKE_OVER).map(|()| node)
}

fn kill(rig: &mut Rig, node: &str, role: Role) -> anyhow::Result<()> {
    rig.failure(&format!("kill {node} ({role:?})"))?;
    rig.process(node).crash()
}

fn await_clean_exit(rig: &mut Rig, process: &str) -> anyhow::Result<()> {
    let old = rig.process(process);
    let has_succeeded = old.wait(LIMIT)?.is_some_and(|status| status.success());
    ensure!(has_succeeded, "the old agent did not exit with 0: {}", old.last_line());
    Ok(())
}
