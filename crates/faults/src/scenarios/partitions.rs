//! Links that drop every packet for 25 s, with no reset to tell anyone.

use super::{FAULT_AT, Role, await_return, pick};
use crate::rig::Rig;
use crate::rig::network::TAPS;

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
        Cut::Nodes => others.retain(|host| host != TAPS),
        Cut::Taps => others = vec![TAPS.into()],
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

fn others(rig: &Rig, nodes: &[String]) -> Vec<String> {
    rig.nodes().into_iter().filter(|node| !nodes.contains(node)).chain([TAPS.into()]).collect()
}

fn heal(rig: &Rig, nodes: &[String]) -> anyhow::Result<()> {
    rig.at(HEAL_AT);
    rig.failure("heal")?;
    rig.network.heal()?;
    nodes.iter().try_for_each(|node| await_return(rig, node))
}
