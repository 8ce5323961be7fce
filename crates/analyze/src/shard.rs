//! One shard's work in a round.

use std::ops::Range;

use crosstap_packet::{Packet, TapId};
use crosstap_record::Record;
use crosstap_slice::{Encoder, MAX_STEP_US};
use crosstap_track::{Rules, Scratch, Tracker};

use crate::round::Round;

/// Reusable space, one per thread.
#[derive(Default)]
pub struct Workbench {
    encoder: Encoder,
    encoded: Vec<u8>,
    scratch: Scratch,
}

pub struct Shard {
    index: usize,
    max_step_us: u64,
    tracker: Tracker,
}

impl Shard {
    pub fn new(index: usize, rules: Rules, budget_bytes: usize) -> Shard {
        let mut tracker = Tracker::new(rules, rand::random());
        tracker.set_budget(budget_bytes);
        Shard { index, max_step_us: (rules.idle_timeout_us / 2).clamp(1, MAX_STEP_US), tracker }
    }

    pub fn evicted(&self) -> u64 {
        self.tracker.stats().evicted
    }

    pub fn run(&mut self, round: &Round, bench: &mut Workbench, out: &mut impl FnMut(&Record)) {
        for (tap, gap) in &round.gaps {
            self.tracker.declare_gap(*tap, gap.clone());
        }
        let mut packets = Vec::new();
        let mut waiting = Vec::new();
        for (tap, pieces) in &round.packets {
            let start = packets.len();
            pieces.iter().for_each(|piece| packets.extend(piece.of_shard(self.index)));
            waiting.push((*tap, start..packets.len()));
        }
        while self.run_step(&packets, &mut waiting, bench, out) {}
        if round.is_last {
            self.tracker.finish(round.horizon_us, out);
        } else {
            self.tracker.advance(round.horizon_us, out);
        }
    }

    /// Analyses the earliest of the packets that are `waiting`. False if there were none.
    fn run_step(
        &mut self,
        packets: &[&Packet],
        waiting: &mut Vec<(TapId, Range<usize>)>,
        bench: &mut Workbench,
        out: &mut impl FnMut(&Record),
    ) -> bool {
        waiting.retain(|(_, range)| !range.is_empty());
        let Some(start_us) = waiting.iter().map(|(_, range)| packets[range.start].segment.time_us).min()
        else {
            return false;
        };
        let mut last_us = start_us;
        let mut spans = Vec::new();
        bench.encoded.clear();
        for (tap, range) in waiting {
            let due = &packets[range.clone()];
            let due = &due[..due.partition_point(|p| p.segment.time_us - start_us < self.max_step_us)];
            if let Some(last) = due.last() {
                last_us = last_us.max(last.segment.time_us);
                range.start += due.len();
                let at = bench.encoded.len();
                bench.encoded.extend_from_slice(bench.encoder.encode(due, start_us));
                spans.push((*tap, at..bench.encoded.len()));
            }
        }
        let slices: Vec<_> = spans.into_iter().map(|(tap, span)| (tap, &bench.encoded[span])).collect();
        self.tracker.analyse(&mut bench.scratch, start_us..last_us + 1, &slices, out);
        true
    }
}
