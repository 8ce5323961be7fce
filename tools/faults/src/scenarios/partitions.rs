//! Links that drop every packet for a while, with no reset to tell anyone.

use super::steps::{FAULT_AT, Role, await_return, pick};
use crate::rig::network::TAPS;
use crate::rig::{Rig, TAP};

const HEAL_AT: u64 = FAULT_AT + 25;

/// What a node is cut off from.
#[derive(Clone, Copy, Debug)]
pub enum Cut {
    Everything,
    Nodes,
    Taps,
    Leader,
    /// It hears everyone, and nobody hears it.
    Outbound,
    Inbound,
}

pub fn cut(rig: &mut Rig, role: Role, cut: Cut) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let node = cut_now(rig, role, cut)?;
    heal(rig, &[node])
}

pub fn cut_now(rig: &Rig, role: Role, cut: Cut) -> anyhow::Result<String> {
    let node = [pick(rig, role)?];
    let mut others = others(rig, &node);
    match cut {
        Cut::Everything | Cut::Outbound | Cut::Inbound => {}
        Cut::Nodes => others.retain(|host| host != TAPS && host != TAP),
        Cut::Taps => others = vec![TAPS.into(), TAP.into()],
        Cut::Leader => others = vec![pick(rig, Role::Leader)?],
    }
    let both = [(&node[..], &others[..]), (&others[..], &node[..])];
    rig.network.cut(match cut {
        Cut::Outbound => &both[..1],
        Cut::Inbound => &both[1..],
        _ => &both,
    })?;
    rig.failure(&format!("cut {} ({role:?}): {cut:?}", node[0]))?;
    Ok(node[0].clone())
}

/// While held-up records come due, a node hears nothing for a second at a time, and so no answer to its stores.
pub fn short_cuts_in_a_stall(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let node = [pick(rig, Role::Follower)?];
    let others = others(rig, &node);
    let from = rig.fault("pause a tap for 21 s")?;
    let pause = rig.pause(TAP)?;
    for second in [8, 13, 18] {
        rig.at(FAULT_AT + second);
        rig.fault(&format!("cut the way to {} for 1 s", node[0]))?;
        rig.network.cut(&[(&others, &node)])?;
        rig.at(FAULT_AT + second + 1);
        rig.network.heal()?;
    }
    rig.at(FAULT_AT + 21);
    pause.end()?;
    rig.note_silent(from)
}

/// The first site has a voter and a member, which still hear each other.
pub fn cut_site(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let site = rig.config.nodes.iter().filter(|node| node.site == rig.config.nodes[0].site);
    let site: Vec<_> = site.map(|node| node.name.clone()).collect();
    let others = others(rig, &site);
    rig.network.cut(&[(&site, &others), (&others, &site)])?;
    rig.failure(&format!("cut off {}", site.join(" and ")))?;
    heal(rig, &site)
}

/// The site of a node in this role goes, with its nodes and a third of the taps.
pub fn cut_site_with_taps(rig: &mut Rig, role: Role, seconds: u64) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    let (node, nodes) = (pick(rig, role)?, &rig.config.nodes);
    let site = nodes.iter().find(|entry| entry.name == node).map(|entry| &entry.site);
    let nodes: Vec<_> =
        nodes.iter().filter(|entry| Some(&entry.site) == site).map(|entry| entry.name.clone()).collect();
    let hosts = [&nodes[..], &[TAP.into()]].concat();
    let others = others(rig, &hosts);
    let from =
        rig.fault(&format!("cut off {} ({role:?}) and their taps for {seconds} s", nodes.join(" and ")))?;
    rig.network.cut(&[(&hosts, &others), (&others, &hosts)])?;
    rig.at(FAULT_AT + seconds);
    rig.failure("heal")?;
    rig.network.heal()?;
    rig.note_silent(from)?;
    nodes.iter().try_for_each(|node| await_return(rig, node))
}

fn others(rig: &Rig, hosts: &[String]) -> Vec<String> {
    rig.nodes().into_iter().chain([TAPS.into(), TAP.into()]).filter(|host| !hosts.contains(host)).collect()
}

fn heal(rig: &Rig, nodes: &[String]) -> anyhow::Result<()> {
    rig.at(HEAL_AT);
    rig.failure("heal")?;
    rig.network.heal()?;
    nodes.iter().try_for_each(|node| await_return(rig, node))
}
