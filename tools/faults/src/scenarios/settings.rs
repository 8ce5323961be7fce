//! An operator changes settings under load.

use anyhow::ensure;
use crosstap_timing::Micros;

use super::steps::{FAULT_AT, Role, await_return};
use super::{nodes, taps};
use crate::evidence::{Note, now};
use crate::rig::Rig;

/// New timeouts hold no later than this after the order, apart from the rest of a batch.
const TIMEOUTS_DELAY: Micros = Micros::from_secs(5);

/// The nodes restart with their old files, and then a tap stalls for a time between the two values.
pub fn max_lag(rig: &mut Rig, max_lag: &str, stall_seconds: u64) -> anyhow::Result<()> {
    rig.at(FAULT_AT - 15);
    set(rig, &["--max-lag", max_lag])?;
    let from = rig.fault("kill all nodes, and start them")?;
    rig.nodes().iter().try_for_each(|node| rig.process(node).crash())?;
    rig.nodes().iter().try_for_each(|node| rig.process(node).start())?;
    rig.note(Note::Outage { from, until: now() })?;
    taps::stall(rig, stall_seconds)
}

/// Each change is an idle timeout and a resume window. The leader dies before the first holds, and another node
/// just after the second has begun to.
pub fn timeouts(rig: &mut Rig, changes: [[&str; 2]; 2]) -> anyhow::Result<()> {
    for ([idle_timeout, resume_window], (second, delay, role)) in
        changes.into_iter().zip([(FAULT_AT + 8, 1, Role::Leader), (FAULT_AT + 40, 5, Role::Follower)])
    {
        rig.at(second);
        set(rig, &["--idle-timeout", idle_timeout, "--resume-window", resume_window])?;
        rig.at(second + delay);
        let node = nodes::kill_now(rig, role)?;
        rig.at(second + delay + 6);
        rig.process(&node).start()?;
        await_return(rig, &node)?;
    }
    Ok(())
}

/// The window is so short that a gap stops excusing anything within the run.
pub fn resume_window_and_gap(rig: &mut Rig) -> anyhow::Result<()> {
    rig.note(Note::ConnectionsResume)?;
    rig.at(5);
    set(rig, &["--resume-window", "10s"])?;
    taps::restart(rig)
}

/// Notes the options as they were given, and from the cluster only the time from which they hold.
fn set(rig: &Rig, options: &[&str]) -> anyhow::Result<()> {
    let value = |name: &str| {
        let given = options.chunks(2).find(|pair| pair[0] == name);
        given.map(|pair| humantime::parse_duration(pair[1]).map(Micros::from_duration)).transpose()
    };
    let wall = now();
    rig.operate(&[&["admin", "set"], options].concat())?;
    let shown = rig.wait_for("answer", |status| status.is_leaders_view())?.settings;
    let [idle_timeout, resume_window, max_lag] =
        [value("--idle-timeout")?, value("--resume-window")?, value("--max-lag")?];
    ensure!(
        idle_timeout.is_none_or(|duration| duration == shown.idle_timeout)
            && resume_window.is_none_or(|duration| duration == shown.resume_window)
            && max_lag.is_none_or(|duration| duration == shown.max_lag),
        "after {options:?}, status shows {shown:?}"
    );
    // The deadlines go by it, so the cluster cannot be left to name any time that it likes.
    let latest = now() + TIMEOUTS_DELAY + Micros::from_duration(rig.config.batch);
    ensure!(shown.from <= latest, "after {options:?}, status shows too late a start: {shown:?}");
    rig.note(Note::Set { wall, from: shown.from, idle_timeout, resume_window, max_lag })
}
