//! Reads stored objects back in turn, so that damage is found while the other copy is still there.

use std::collections::BTreeMap;

use super::io::{Context, Output, PackId};
use crosstap_protocol::ids::ObjectId;
use crosstap_timing::{SECOND, SteadyTime};

/// Each second, one pack file in this many is read, but no more than `BYTES_PER_US` allows.
const ONE_IN: usize = 4;
const BYTES_PER_US: u64 = 8;

#[derive(Default)]
pub(super) struct Scrubber {
    next_pack: PackId,
    due: SteadyTime,
    /// When the reads under way began.
    started_at: Option<SteadyTime>,
}

impl Scrubber {
    pub fn tick(&mut self, cx: &mut Context, held: &BTreeMap<PackId, Vec<ObjectId>>) {
        if self.started_at.is_some() || cx.now < self.due || held.is_empty() {
            return;
        }
        let in_turn = held.range(self.next_pack..).chain(held.range(..self.next_pack));
        let (mut packs, mut bytes) = (Vec::new(), 0);
        for (&pack, object_ids) in in_turn.take(held.len().div_ceil(ONE_IN)) {
            bytes += object_ids
                .iter()
                .filter_map(|&id| cx.cluster.object(id))
                .map(|object| object.len)
                .sum::<u64>();
            packs.push(pack);
            self.next_pack = pack + 1;
            if bytes >= BYTES_PER_US * SECOND {
                break;
            }
        }
        (self.started_at, self.due) = (Some(cx.now), cx.now + SECOND.max(bytes / BYTES_PER_US));
        cx.emit(Output::Scrub { packs });
    }

    /// A slow disk is left alone for nine tenths of the time.
    pub fn handle_scrubbed(&mut self, now: SteadyTime) {
        let took_us = self.started_at.take().map_or(0, |started_at| now - started_at);
        self.due = self.due.max(now + 9 * took_us);
    }
}
