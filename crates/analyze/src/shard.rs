//! One shard's work in a round.

use crosstap_conntrack::{PacketScratch, Rules, Tracker};
use crosstap_packet::{Packet, TapId};
use crosstap_record::Record;

use crate::round::Round;

pub struct Shard {
    index: usize,
    /// Much shorter than the idle timeout, so that connections close while a slow capture is read.
    step_us: u64,
    tracker: Tracker,
}

impl Shard {
    pub fn new(index: usize, rules: Rules, budget_bytes: usize) -> Shard {
        let mut tracker = Tracker::new(rules, rand::random());
        tracker.set_budget(budget_bytes);
        Shard { index, step_us: rules.idle_timeout_us.div_ceil(2).max(1), tracker }
    }

    pub fn evicted(&self) -> u64 {
        self.tracker.stats().evicted
    }

    pub fn run(&mut self, round: &Round, scratch: &mut PacketScratch, out: &mut impl FnMut(&Record)) {
        for (tap, gap) in &round.gaps {
            self.tracker.declare_gap(*tap, gap.clone());
        }
        let mut packets = Vec::new();
        for (tap, pieces) in &round.packets {
            for piece in pieces {
                packets.extend(piece.of_shard(self.index).iter().map(|packet| (*tap, packet)));
            }
        }
        let span_us = round.span_us.clone();
        if span_us.end - span_us.start > self.step_us {
            let step_of = |(_, packet): &(TapId, &Packet)| packet.segment.time_us / self.step_us;
            packets.sort_by_cached_key(step_of);
            for packets in packets.chunk_by(|a, b| step_of(a) == step_of(b)) {
                let start_us = step_of(&packets[0]) * self.step_us;
                let step =
                    start_us.max(span_us.start)..start_us.saturating_add(self.step_us).min(span_us.end);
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
