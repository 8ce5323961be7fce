//! Keeps batches back while the capture may still report that it lost frames in their time, or to pace the watermark.

use std::collections::VecDeque;

use crosstap_slice::{Batch, Grid};

pub(super) struct Holdback {
    /// How late the interface's counters may be.
    delay_us: u64,
    /// Batches wait at least this long, even if no loss can be reported for them.
    trail_us: u64,
    held: VecDeque<Batch>,
    /// Every report from before this time has been heard, though the capture's frames may trail it.
    heard_us: u64,
}

impl Holdback {
    pub fn new(delay_us: u64) -> Holdback {
        Holdback { delay_us, trail_us: 0, held: VecDeque::new(), heard_us: 0 }
    }

    pub fn handle_time(&mut self, now_us: u64) {
        self.heard_us = now_us;
    }

    /// Has batches wait for `trail_us`. The quiet steps that a batch begins with need not wait for its last.
    pub fn trail(&mut self, trail_us: u64, grid: Grid) {
        self.trail_us = trail_us;
        let line_us = grid.floor(self.heard_us.saturating_sub(trail_us));
        let spans_line =
            |batch: &&mut Batch| trail_us > 0 && batch.from_us < line_us && line_us < batch.to_us;
        if let Some(batch) = self.held.front_mut().filter(spans_line) {
            let from_us = std::mem::replace(&mut batch.from_us, line_us);
            let quiet = Batch { from_us, to_us: line_us, lossy: batch.lossy, slices: Vec::new() };
            self.held.push_front(quiet);
        }
    }

    /// The interface has reported a loss, which may lie in any batch that is held.
    pub fn handle_loss(&mut self) {
        if self.delay_us > 0 {
            self.held.iter_mut().for_each(|batch| batch.lossy = true);
        }
    }

    /// Whether all losses of the oldest batch are known once the capture has come to `reached_us`.
    pub fn is_due(&self, reached_us: u64) -> bool {
        let reached_us = self.held.back().map_or(0, |last| last.to_us).max(reached_us).max(self.heard_us);
        self.held.front().is_some_and(|batch| batch.to_us + self.delay_us.max(self.trail_us) <= reached_us)
    }

    /// Takes the next batches, and returns those whose losses are all known.
    pub fn pass(&mut self, batches: Vec<Batch>, reached_us: u64) -> Vec<Batch> {
        self.held.extend(batches);
        std::iter::from_fn(|| self.is_due(reached_us).then(|| self.held.pop_front())?).collect()
    }

    /// Takes the last batches, and returns all. What the held ones lack will never be known.
    pub fn close(&mut self, batches: Vec<Batch>) -> Vec<Batch> {
        self.handle_loss();
        self.held.drain(..).chain(batches).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of ten batches of 100 µs are lossy, if a loss is reported after the fifth.
    fn lossy(delay_us: u64) -> Vec<u64> {
        let batch =
            |at: u64| Batch { from_us: 100 * at, to_us: 100 * at + 100, lossy: false, slices: Vec::new() };
        let (mut holdback, mut passed) = (Holdback::new(delay_us), Vec::new());
        for at in 0..10 {
            if at == 5 {
                holdback.handle_loss();
            }
            passed.extend(holdback.pass(vec![batch(at)], 0));
        }
        passed.extend(holdback.close(Vec::new()));
        assert!(passed.iter().map(|batch| batch.from_us / 100).eq(0..10));
        passed.iter().filter(|batch| batch.lossy).map(|batch| batch.from_us / 100).collect()
    }

    #[test]
    fn a_late_report_marks_all_the_time_that_it_may_be_about() {
        assert_eq!(lossy(150), [3, 4, 8, 9]);
        assert!(lossy(0).is_empty());
    }

    #[test]
    fn a_batch_that_only_trails_is_whole_after_a_later_loss_and_at_the_end() {
        let mut holdback = Holdback { trail_us: 250, ..Holdback::new(0) };
        let batch = Batch { from_us: 0, to_us: 200, lossy: false, slices: Vec::new() };
        assert!(holdback.pass(vec![batch], 449).is_empty());
        holdback.handle_loss();
        assert!(matches!(holdback.close(Vec::new())[..], [Batch { lossy: false, .. }]));
    }

    #[test]
    fn a_batch_that_comes_late_has_waited_already() {
        let mut holdback = Holdback::new(250);
        holdback.handle_time(450);
        let batch = |from_us| Batch { from_us, to_us: from_us + 200, lossy: false, slices: Vec::new() };
        assert_eq!(holdback.pass(vec![batch(0), batch(200)], 400).len(), 1);
    }

    #[test]
    fn a_batch_does_not_wait_for_the_end_of_a_later_one() {
        let mut holdback = Holdback::new(250);
        let batch = |from_us| Batch { from_us, to_us: from_us + 200, lossy: false, slices: Vec::new() };
        assert!(holdback.pass(vec![batch(0), batch(200)], 449).is_empty());
        assert_eq!(holdback.pass(Vec::new(), 450).len(), 1);
    }
}
