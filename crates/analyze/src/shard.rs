//! One shard's work in a round.

use crosstap_conntrack::{
    KeyUniqueness, LostDirections, RunScratch, Schedule, Stats, Tracker, TrackerOutput,
};
use crosstap_timing::CaptureTime;

use crate::block::SHARDS;
use crate::portion::SortRoom;
use crate::round::Round;
use crate::undecided::Undecided;

/// A thread's working memory.
#[derive(Default)]
pub struct ThreadScratch {
    runs: RunScratch,
    rooms: Vec<SortRoom>,
}

pub struct ShardTracker {
    index: usize,
    tracker: Tracker,
    undecided: Undecided,
}

impl ShardTracker {
    pub fn new(index: usize, schedule: Schedule, budget_bytes: usize) -> ShardTracker {
        let undecided = Undecided::new(schedule.clone(), budget_bytes / 16);
        let mut tracker = Tracker::new(schedule, rand::random());
        tracker.set_budget(budget_bytes);
        ShardTracker { index, tracker, undecided }
    }

    pub fn stats(&self) -> Stats {
        self.tracker.stats()
    }

    pub fn answer(&mut self, lost_directions: &mut LostDirections, horizon: CaptureTime) {
        for answer in self.tracker.answer(&lost_directions.questions(self.index as u16, horizon)) {
            lost_directions.handle_answer(answer, (self.index as u16, SHARDS));
        }
    }

    pub fn run(&mut self, round: &Round, scratch: &mut ThreadScratch, out: &mut impl TrackerOutput) {
        self.tracker.set_spans(&round.spans);
        for (tap, gap) in &round.gaps {
            self.tracker.declare_gap(*tap, gap.clone());
        }
        for (tap, gap) in &round.lost_directions {
            let late = self.tracker.declare_lost_direction(*tap, gap.clone());
            late.inspect(|late| self.undecided.handle_lost_direction(late));
        }
        let out = &mut self.undecided.keep(round.undecided_from, out);
        round.tunnels.iter().for_each(|span| self.tracker.declare_skipped_tunnels(span.clone()));
        for (tap, clock_move) in &round.clock_moves {
            self.tracker.declare_clock_move(*tap, clock_move.clone(), clock_move.span.start);
        }
        for step in &round.steps {
            scratch.rooms.resize_with(
                step.portions.iter().filter(|(_, portion)| portion.is_unsorted()).count(),
                SortRoom::default,
            );
            let (mut runs, mut rooms) = (Vec::new(), scratch.rooms.iter_mut());
            step.portions
                .iter()
                .for_each(|(tap, portion)| portion.add_runs(*tap, self.index, &mut rooms, &mut runs));
            if !runs.is_empty() {
                let keys =
                    if step.portions.len() == 1 { KeyUniqueness::Distinct } else { KeyUniqueness::Repeated };
                self.tracker.analyse_runs(&mut scratch.runs, step.span.clone(), &runs, keys, out);
            }
            scratch.rooms.iter_mut().for_each(|room| room.runs.end_step());
        }
        if round.is_last {
            self.tracker.finish(round.horizon, out);
        } else {
            self.tracker.advance(round.horizon, out);
        }
    }
}
