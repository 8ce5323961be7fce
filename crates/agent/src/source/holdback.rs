//! Keeps batches back while the capture may still turn out to have lost frames in their time.

use std::collections::VecDeque;

use crosstap_slice::Batch;
use crosstap_timing::{CaptureTime, Micros};

pub(super) struct Holdback {
    /// How late the interface's counters may be.
    delay: Micros,
    /// A batch that ends after this leaves only as a gap.
    vouched: CaptureTime,
    held: VecDeque<Batch>,
    /// Every report from before this time has been heard, though the capture's frames may trail it.
    heard: CaptureTime,
}

impl Holdback {
    pub fn new(delay: Micros) -> Holdback {
        Holdback { delay, vouched: CaptureTime::MAX, held: VecDeque::new(), heard: CaptureTime::ZERO }
    }

    /// A pipe has vouched for the time before `vouched`.
    pub fn handle_time(&mut self, now: CaptureTime, vouched: CaptureTime) {
        (self.heard, self.vouched) = (now, vouched);
    }

    /// The capture has had a loss, which may lie in any batch that is held.
    pub fn handle_loss(&mut self) {
        self.held.iter_mut().for_each(|batch| batch.lossy = true);
    }

    /// Whether all losses of the oldest batch are known once the capture has come to `reached`.
    pub fn is_due(&self, reached: CaptureTime) -> bool {
        let reached = self.held.back().map_or(CaptureTime::ZERO, |last| last.to).max(reached).max(self.heard);
        self.held.front().is_some_and(|batch| {
            batch.to + self.delay <= reached && (batch.lossy || batch.to <= self.vouched)
        })
    }

    /// Takes the next batches, and returns those whose losses are all known.
    pub fn pass(&mut self, batches: Vec<Batch>, reached: CaptureTime) -> Vec<Batch> {
        for mut batch in batches {
            let earlier_gap = batch.earlier_gap.take();
            self.held.push_back(batch);
            // The sooner the nodes hear of it, the fewer records have left.
            earlier_gap.into_iter().for_each(|gap| self.held[0].add_earlier_gap(gap));
        }
        std::iter::from_fn(|| self.is_due(reached).then(|| self.held.pop_front())?).collect()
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

    fn instant(micros: u64) -> CaptureTime {
        CaptureTime::from_micros(micros)
    }

    /// Which of ten batches of 100 µs are lossy, if a loss is reported after the fifth.
    fn lossy(delay: Micros) -> Vec<u64> {
        let batch = |at: u64| Batch {
            from: instant(100 * at),
            to: instant(100 * at + 100),
            lossy: false,
            ..Batch::default()
        };
        let (mut holdback, mut passed) = (Holdback::new(delay), Vec::new());
        for at in 0..10 {
            if at == 5 {
                holdback.handle_loss();
            }
            passed.extend(holdback.pass(vec![batch(at)], CaptureTime::ZERO));
        }
        passed.extend(holdback.close(Vec::new()));
        assert!(passed.iter().map(|batch| batch.from.as_micros() / 100).eq(0..10));
        passed.iter().filter(|batch| batch.lossy).map(|batch| batch.from.as_micros() / 100).collect()
    }

    #[test]
    fn a_late_report_marks_all_the_time_that_it_may_be_about() {
        assert_eq!(lossy(Micros::from_micros(150)), [3, 4, 8, 9]);
        assert!(lossy(Micros::ZERO).is_empty());
    }

    #[test]
    fn a_batch_that_comes_late_has_waited_already() {
        let mut holdback = Holdback::new(Micros::from_micros(250));
        holdback.handle_time(instant(450), instant(450));
        let batch =
            |from| Batch { from, to: from + Micros::from_micros(200), lossy: false, ..Batch::default() };
        assert_eq!(holdback.pass(vec![batch(CaptureTime::ZERO), batch(instant(200))], instant(400)).len(), 1);
    }

    #[test]
    fn a_batch_does_not_wait_for_the_end_of_a_later_one() {
        let mut holdback = Holdback::new(Micros::from_micros(250));
        let batch =
            |from| Batch { from, to: from + Micros::from_micros(200), lossy: false, ..Batch::default() };
        assert!(holdback.pass(vec![batch(CaptureTime::ZERO), batch(instant(200))], instant(449)).is_empty());
        assert_eq!(holdback.pass(Vec::new(), instant(450)).len(), 1);
    }
}
