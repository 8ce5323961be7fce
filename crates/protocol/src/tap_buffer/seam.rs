//! Checks that a successor and its predecessor have cut the traffic into the same batches.
//!
//! A shard changes from one agent to the other at the end of some batch. If the two have put a frame on different sides
//! of that line, it counts twice or not at all. That cannot happen while the kernel gives both the same timestamp, but it
//! does not for TCP that arrives over a veth from the same host. Such a frame shows in the batch's number of packets.

use std::collections::BTreeMap;

use crosstap_timing::CaptureTime;

use crate::messages::Tally;

/// The cluster would have to trail by more batches than this for one to be missed. That one then passes for different.
const OWN_KEPT: usize = 1024;

/// Each side's packets, by the end of their batch.
#[derive(Default)]
pub(super) struct Seam {
    own: BTreeMap<CaptureTime, u64>,
    /// Only those that have yet to be compared.
    predecessors: BTreeMap<CaptureTime, u64>,
}

impl Seam {
    pub fn add_own(&mut self, Tally { end, packets }: Tally) {
        self.own.insert(end, packets);
        if self.own.len() > OWN_KEPT {
            self.own.pop_first();
        }
    }

    pub fn add_predecessors(&mut self, tallies: &[Tally]) {
        self.predecessors.extend(tallies.iter().map(|tally| (tally.end, tally.packets)));
    }

    /// The end of the next batch on which the two differ.
    pub fn poll_mismatch(&mut self) -> Option<CaptureTime> {
        let captured = *self.own.last_key_value()?.0;
        loop {
            let next = self.predecessors.first_entry().filter(|next| *next.key() <= captured)?;
            let (end, packets) = next.remove_entry();
            // A quiet step may be part of a longer batch.
            if self.own.get(&end).copied().unwrap_or(0) != packets {
                return Some(end);
            }
        }
    }
}
