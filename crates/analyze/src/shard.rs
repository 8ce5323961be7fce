//! One shard's work in a round.

use crosstap_conntrack::{Output, PacketScratch, Schedule, Tracker};
use crosstap_packet::{Packet, TapId};
use crosstap_slice::Grid;

use crate::round::Round;

pub struct Shard {
    index: usize,
    /// Its step is half the idle timeout, so that connections close while a slow capture is read.
    grid: Grid,
    schedule: Schedule,
    tracker: Tracker,
}

impl Shard {
    pub fn new(index: usize, schedule: Schedule, budget_bytes: usize) -> Shard {
        let mut tracker = Tracker::new(schedule.clone(), rand::random());
        tracker.set_budget(budget_bytes);
        let grid = Grid::new(schedule.at(0).idle_timeout_us.div_ceil(2).max(1));
        Shard { index, grid, schedule, tracker }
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
        if span_us.end - span_us.start > self.grid.step_us()
            || span_us.end > self.schedule.period_around(span_us.start).end
        {
            let step_of = |(_, packet): &(TapId, &Packet)| {
                let (step, period) = (
                    self.grid.step_at(packet.segment.time_us),
                    self.schedule.period_around(packet.segment.time_us),
                );
                step.start.max(period.start)..step.end.min(period.end)
            };
            packets.sort_by_cached_key(|sighting| step_of(sighting).start);
            for packets in packets.chunk_by(|a, b| step_of(a) == step_of(b)) {
                let step = step_of(&packets[0]);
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
