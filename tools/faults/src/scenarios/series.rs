//! One failure after another in one cluster, each at another point of the commit interval.

use std::time::Duration;

use super::nodes::kill_now;
use super::partitions::{Cut, cut_now};
use super::steps::{FAULT_AT, Role, await_return, pick};
use crate::rig::Rig;

const TURNS: u64 = 5;
const TURN_SECONDS: u64 = 14;
const DOWN_SECONDS: u64 = 7;
const PHASE_STEP: Duration = Duration::from_millis(137);
/// A node that was cut off gets shards back only after half a minute, which holds up the next turn.
pub const SECONDS: u64 = 160;

pub fn play(rig: &mut Rig, role: Role) -> anyhow::Result<()> {
    for turn in 0..TURNS {
        rig.at(FAULT_AT + turn * TURN_SECONDS);
        std::thread::sleep(PHASE_STEP * (3 * turn as u32 + role as u32));
        let down = || std::thread::sleep(Duration::from_secs(DOWN_SECONDS));
        let node = match turn {
            0 => {
                let node = kill_now(rig, role)?;
                down();
                rig.process(&node).start().map(|()| node)?
            }
            1 => {
                let node = pick(rig, role)?;
                rig.failure(&format!("pause {node} ({role:?})"))?;
                let pause = rig.pause(&node)?;
                down();
                pause.end().map(|()| node)?
            }
            kind => {
                let node = cut_now(rig, role, [Cut::Everything, Cut::Inbound, Cut::Taps][kind as usize - 2])?;
                down();
                rig.network.heal().map(|()| node)?
            }
        };
        await_return(rig, &node)?;
    }
    Ok(())
}
