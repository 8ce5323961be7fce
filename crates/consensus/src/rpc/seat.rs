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
        let is_settled = self.is_settled.load(Ordering::Relaxed)
            || store.image().membership().is_some_and(|(group, committed)| {
                committed && group.get_node(name).is_some_and(|address| address == own)
            });
        self.is_settled.fetch_or(is_settled, Ordering::Relaxed);
        let answers = callee == own || !is_settled;
        if !answers && !self.has_warned.swap(true, Ordering::Relaxed) {
            tracing::warn!(
                "a peer has this node at {callee}, not {own}, and gets no answer. If that address is right, stop this \
                 process, or restart it with the new file"
            );
        }
        answers
    }
}
