//! Reads stored objects back in turn, so that damage is found while the other copy is still there.

use std::collections::BTreeMap;

use super::io::{Context, Output, PackId};
use crosstap_protocol::ids::ObjectId;
use crosstap_timing::SECOND;

/// Each second reads this share of the pack files, unless that would pass the pace.
const ONE_IN: usize = 4;
const BYTES_PER_US: u64 = 8;

#[derive(Default)]
pub(super) struct Scrubber {
    next_pack: PackId,
    due_us: u64,
    /// When the reads under way began.
    started_us: Option<u64>,
}

impl Scrubber {
    pub fn tick(&mut self, cx: &mut Context, held: &BTreeMap<PackId, Vec<ObjectId>>) {
        if self.started_us.is_some() || cx.now_us < self.due_us || held.is_empty() {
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
        (self.started_us, self.due_us) = (Some(cx.now_us), cx.now_us + SECOND.max(bytes / BYTES_PER_US));
        cx.emit(Output::Scrub { packs });
    }

    /// A slow disk is left alone for nine tenths of the time.
    pub fn handle_scrubbed(&mut self, now_us: u64) {
        let took_us = self.started_us.take().map_or(0, |started_us| now_us - started_us);
        self.due_us = self.due_us.max(now_us + 9 * took_us);
    }
}
