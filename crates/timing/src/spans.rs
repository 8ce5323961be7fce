//! Sets of capture time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Disjoint intervals of capture time in microseconds, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans(Vec<Range<u64>>);

impl Spans {
    /// All time before `end_us`.
    pub fn before(end_us: u64) -> Spans {
        let mut spans = Spans::default();
        spans.insert(0..end_us);
        spans
    }

    pub fn insert(&mut self, span: Range<u64>) {
        if span.is_empty() {
            return;
        }
        let first = self.0.partition_point(|s| s.end < span.start);
        let last = self.0.partition_point(|s| s.start <= span.end);
        let merged = self.0[first..last].iter().fold(span, |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.0.splice(first..last, [merged]);
    }

    pub fn contains(&self, time_us: u64) -> bool {
        self.0.iter().any(|span| span.contains(&time_us))
    }

    /// The parts that lie inside `window`.
    pub fn within(&self, window: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().map(move |s| s.start.max(window.start)..s.end.min(window.end)).filter(|s| !s.is_empty())
    }

    pub fn clipped(&self, window: Range<u64>) -> Spans {
        Spans(self.within(window).collect())
    }

    /// Drops the intervals that end at or before `time_us`.
    pub fn forget_before(&mut self, time_us: u64) {
        self.0.retain(|span| span.end > time_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn touching_and_overlapping_intervals_merge() {
        let mut spans = Spans::default();
        for span in [10..20, 40..50, 20..25, 0..5, 7..7, 24..41, 60..70] {
            spans.insert(span);
        }
        assert_eq!(spans.0, [0..5, 10..50, 60..70]);
        assert_eq!(spans.clipped(3..60).0, [3..5, 10..50]);
        assert!(spans.contains(10) && !spans.contains(50));
    }
}
