//! One shard's work in a round.

use crosstap_conntrack::{Output, PacketScratch, Rules, Tracker};
use crosstap_packet::{Packet, TapId};
use crosstap_slice::Grid;

use crate::round::Round;

pub struct Shard {
    index: usize,
    /// Its step is half the idle timeout, so that connections close while a slow capture is read.
    grid: Grid,
    tracker: Tracker,
}

impl Shard {
    pub fn new(index: usize, rules: Rules, budget_bytes: usize) -> Shard {
        let mut tracker = Tracker::new(rules, rand::random());
        tracker.set_budget(budget_bytes);
        Shard { index, grid: Grid::new(rules.idle_timeout_us.div_ceil(2).max(1)), tracker }
    }

    pub fn evicted(&self) -> u64 {
        self.tracker.stats().evicted
    }

    pub fn run(&mut self, round: &Round, scratch: &mut PacketScratch, out: &mut impl Output) {
        for (tap, gap) in &round.gaps {
            self.tracker.declare_gap(*tap, gap.clone());
        }
        let mut packets = Vec::new();
        for (tap, ranges) in &round.packets {
            for range in ranges {
                packets.extend(range.of_shard(self.index).iter().map(|packet| (*tap, packet)));
            }
        }
        let span_us = round.span_us.clone();
        if span_us.end - span_us.start > self.grid.step_us() {
            let step_of = |(_, packet): &(TapId, &Packet)| self.grid.floor(packet.segment.time_us);
            packets.sort_by_cached_key(step_of);
            for packets in packets.chunk_by(|a, b| step_of(a) == step_of(b)) {
                let step = self.grid.step_at(packets[0].1.segment.time_us);
                let step = step.start.max(span_us.start)..step.end.min(span_us.end);
                self.tracker.analyse_packets(scratch, step, packets, out);
            }
        } else if !packets.is_empty() {
            self.tracker.analyse_packets(scratch, span_us, &packets, out);
        }
        if round.is_last {
            self.tracker.finish(round.horizon_us, out);
        } else {
            self.tracker.advance(round.horizon_us, out);
        }
    }
}
