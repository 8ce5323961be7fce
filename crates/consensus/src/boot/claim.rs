//! When a starting process takes its node's [seat](crate::rpc::Seats).
//!
//! Taking it is always safe. But it ends the process that had it, which may be the one that the operator wants.

use std::path::PathBuf;
use std::time::SystemTime;

use super::rule::Poll;
use crate::Machine;
use crate::driver::Local;

/// Holds the number of the last tenure, in case the clock goes back and the peers have restarted too. It may be lost.
pub struct LastTenure(pub PathBuf);

impl LastTenure {
    pub async fn take_seat<M: Machine>(&self, local: &Local<M>) {
        let text = tokio::fs::read_to_string(&self.0).await.unwrap_or_default();
        let after = text.parse().map_or(0, |last: u64| last.saturating_add(1));
        let now_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let tenure = local.dialer.seats.take(after.max(now_us));
        if let Err(error) = tokio::fs::write(&self.0, tenure.number.to_string()).await {
            tracing::debug!(%error, "cannot write {}", self.0.display());
        }
    }
}

/// Why this process is taken for one that was replaced: the group has left its address. That is for `admin add-node`
/// to undo, so it is first said only while the other voters can commit without it.
pub fn replacement<M: Machine>(local: &Local<M>, poll: &Poll, was_replaced: bool) -> Option<String> {
    let (name, own) = (&local.name, local.dialer.own_address.as_ref()?);
    let listed = poll.listed_address().filter(|listed| *listed != own)?;
    let was_here = local.store.image().committed_groups().any(|group| group.get_node(name) == Some(own));
    (was_here && (was_replaced || poll.others_can_commit())).then(|| {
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
