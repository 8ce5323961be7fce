//! Keeps a process out of Raft once the group has given its name to one at another address.
//!
//! A node that was replaced may only have hung. Callers also try the addresses in their files, and keep old links, so
//! it would still be asked. Two processes with one vote can elect two leaders.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::store::Store;
use crate::types::Name;

#[derive(Default)]
pub struct Seat {
    /// The group has had this process's address. Until then it may have moved, and callers cannot know where to.
    is_settled: AtomicBool,
    has_warned: AtomicBool,
}

impl Seat {
    /// Whether this process, which is at `own`, may answer a call for its name at `callee`.
    pub fn answers(&self, store: &Store, name: &Name, own: &str, callee: &str) -> bool {
        let is_listed = |at: &str, if_committed: bool| {
            store.image().membership().is_some_and(|(group, committed)| {
                (committed || !if_committed) && group.get_node(name).is_some_and(|address| address == at)
            })
        };
        let is_settled = self.is_settled.load(Ordering::Relaxed) || is_listed(own, true);
        self.is_settled.fetch_or(is_settled, Ordering::Relaxed);
        // If it was there to take the entry with the new address, that was mistyped or is another name for its own.
        let answers = callee == own || !is_settled || is_listed(callee, false);
        if !answers && !self.has_warned.swap(true, Ordering::Relaxed) {
            tracing::warn!(
                "a peer has this node at {callee}, not {own}, so it may be left out. If that address is right, stop this \
                 process, or restart it with the new file; if not, correct it with `admin add-node`"
            );
        }
        answers
    }
}

/// Whether a caller with this log must do without a process that is [elsewhere](super::Response::Elsewhere). A new
/// address that is not committed may need that process's vote. Two voters cannot form two majorities.
pub fn shuns_others(store: &Store) -> bool {
    store.image().membership().is_some_and(|(group, committed)| committed && group.voter_ids().count() > 2)
}
