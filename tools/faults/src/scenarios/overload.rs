//! Narrows the nodes' links for minutes, so that the cluster cannot carry all the traffic.

use anyhow::ensure;
use crosstap_timing::SECOND;

use super::steps::{FAULT_AT, Role, pick};
use crate::evidence::{Note, now};
use crate::rig::network::TAPS;
use crate::rig::{Rig, TAP};

pub const SECONDS: u64 = 360;
/// Each tap has a link to itself, so that both fall behind alike.
pub const TRAFFIC: &str = ",taps=2,pps=300k,packets=288";
/// The links carry this part of the slices that came in the seconds before the fault.
const LINK_PERCENT: u64 = 62;
const MEASURED_S: u64 = 20;

/// The links to the nodes are too narrow until shards are paused. The leader is restarted in the pause, and all shards must return.
///
/// Only the taps' packets are limited. Raft would lose its leader if it shared a link of so few packets.
pub fn narrow_links(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(MEASURED_S + 1);
    let taps = rig.wait_for("answer", |_| true)?.taps;
    let (others, last) = taps.split_at(taps.len() - 1);
    rig.at(FAULT_AT);
    let from = rig.fault("narrow the links from all taps to the nodes")?;
    for (host, taps) in [(TAPS, others), (TAP, last)] {
        let sent_bytes: u64 =
            taps.iter().filter_map(|tap| tap.books.as_ref()).map(|books| books.sent_bytes).sum();
        let usual_kib_s = sent_bytes / 1024 / MEASURED_S / rig.nodes().len() as u64;
        rig.nodes()
            .iter()
            .try_for_each(|node| rig.network.police(host, node, usual_kib_s * LINK_PERCENT / 100))?;
    }
    rig.at(FAULT_AT + 90);
    ensure!(rig.wait_for("answer", |_| true)?.paused_shards == 0, "the overload had not lasted yet");
    rig.wait_for("pause shards", |status| status.paused_shards > 0)?;
    std::thread::sleep(std::time::Duration::from_secs(10));
    rig.network.heal()?;
    rig.wait_for("catch up", |status| status.committed + 4 * SECOND > now())?;
    rig.note(Note::Overload { from, until: now() })?;

    let leader = pick(rig, Role::Leader)?;
    // No failover is timed, since a paused shard counts nothing.
    rig.fault(&format!("restart {leader} while shards are paused"))?;
    rig.process(&leader).crash()?;
    rig.process(&leader).start()?;
    rig.at(SECONDS - 2);
    let paused = rig.wait_for("answer", |_| true)?.paused_shards;
    ensure!(paused == 0, "{paused} shards have not returned");
    Ok(())
}
