//! Attempts that never became a connection.

use crosstap_packet::Flags;

use crate::finding::Finding;
use crate::flow::Flow;

pub(crate) fn failure(up: &Flow, down: &Flow) -> Option<Finding> {
    let syn = up.syn()?;
    // Anything else from the client shows that it had an answer, even if no tap saw that.
    if !down.sent.is_empty() || !up.sent.iter().all(|sent| sent.rung.segment.flags.any(Flags::SYN)) {
        return None;
    }
    let furthest = syn.tries.iter().map(|sent| sent.rung.last().column).max()?;
    match down.reset {
        Some(reset) => Some(Finding::Refused { first_seen_at: down.tap(reset.first().column) }),
        // Only a repeat shows that the client heard nothing.
        None => (syn.tries.len() > 1)
            .then(|| Finding::NoAnswer { syns: syn.tries.len(), after: up.tap(furthest) }),
    }
}
