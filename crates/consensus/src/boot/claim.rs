//! Decides when a starting process takes its node's [seat](crate::rpc::Seats), the right to act under that name in
//! Raft.
//!
//! Taking it is always safe. But it ends the process that had it, which may be the one that the operator wants.

use std::time::SystemTime;

use super::rule::Poll;
use crate::interface::Machine;
use crate::local::Local;
use crate::types::Address;

/// The clock keeps the order if all disks have lost the tenures.
pub fn take_seat<M: Machine>(local: &Local<M>) {
    local.dialer.seats.take(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64);
}

/// This process's address, if its log shows that the group has or had it there.
pub fn home<M: Machine>(local: &Local<M>) -> Option<&Address> {
    let own = local.dialer.own_address.as_ref()?;
    local
        .store
        .image()
        .committed_groups()
        .any(|group| group.get_node(&local.name) == Some(own))
        .then_some(own)
}

/// Why this process is taken for one that was replaced: the group has left its address. That is for `admin add-node`
/// to undo, which takes a commit. So it is said only while the other voters can commit, or the successor answers.
pub async fn replacement<M: Machine>(local: &Local<M>, poll: &Poll) -> Option<String> {
    let (name, own) = (&local.name, home(local)?);
    let listed = poll.listed_address().filter(|listed| *listed != own)?;
    (poll.others_can_commit() || local.dialer.is_seated_at(name, listed).await).then(|| {
        format!(
            "node {name} has moved from {own} to {listed}; stop this process, or restart it with the new file, or \
             move the node back with `admin add-node`"
        )
    })
}

/// Why this process leaves the seat to one that runs at the group's address.
pub async fn incumbent<M: Machine>(local: &Local<M>, poll: &Poll) -> Option<String> {
    let (name, listed) = (&local.name, poll.listed_address()?);
    local.dialer.is_seated_at(name, listed).await.then(|| {
        format!(
            "another process runs as node {name} at {listed}; stop one of the two, or see `admin add-node`"
        )
    })
}
