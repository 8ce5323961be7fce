//! The steps that many scenarios share: choosing a node by its role, and awaiting its return.

use Role::{Follower, Leader, Member};

use crate::rig::Rig;

/// Tables are full and records are flowing by this second.
pub const FAULT_AT: u64 = 22;

/// Every node owns shards, whatever its role in Raft.
#[derive(Clone, Copy, Debug)]
pub enum Role {
    Leader,
    Follower,
    Member,
}

/// A node that has this role now, and owns shards.
pub fn pick(rig: &Rig, role: Role) -> anyhow::Result<String> {
    let find = |status: &crosstap_protocol::status::Status| {
        let leader = status.leader.as_ref()?;
        let mut owners = status.nodes.iter().filter(|node| node.up && node.shards > 0);
        let node = owners.find(|node| match role {
            Leader => node.name == *leader,
            Follower => node.name != *leader && node.voter,
            Member => !node.voter,
        });
        node.map(|node| node.name.clone())
    };
    let status = rig.wait_for(&format!("have a {role:?} with shards"), |status| find(status).is_some())?;
    Ok(find(&status).expect("just found"))
}

/// Waits until a node that was away has shards again and every object has its two copies.
pub fn await_return(rig: &Rig, name: &str) -> anyhow::Result<()> {
    let status = rig.wait_for(&format!("take {name} back"), |status| {
        let is_back = status.nodes.iter().any(|node| node.name == name && node.up && node.shards > 0);
        status.ready && is_back && status.pieces_short_of_copies == 0
    });
    status.map(drop)
}

pub fn leave_alone(rig: &mut Rig) -> anyhow::Result<()> {
    rig.at(FAULT_AT);
    rig.fault("nothing").map(drop)
}
