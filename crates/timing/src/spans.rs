//! Sets of capture time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{CaptureTime, Micros};

/// Disjoint intervals of capture time, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans(Vec<Range<CaptureTime>>);

impl Spans {
    /// All time before `end`.
    pub fn before(end: CaptureTime) -> Spans {
        let mut spans = Spans::default();
        spans.insert(CaptureTime::ZERO..end);
        spans
    }

    pub fn insert(&mut self, span: Range<CaptureTime>) {
        if span.is_empty() {
            return;
        }
        let first = self.0.partition_point(|s| s.end < span.start);
        let last = self.0.partition_point(|s| s.start <= span.end);
        let merged = self.0[first..last].iter().fold(span, |a, b| a.start.min(b.start)..a.end.max(b.end));
        self.0.splice(first..last, [merged]);
    }

    /// The same, and it fills the time since the last interval, if that is shorter than `near`.
    pub fn insert_joining(&mut self, span: Range<CaptureTime>, near: Micros) {
        let is_near =
            !self.0.is_empty() && !span.is_empty() && span.start.saturating_since(self.end()) < near;
        self.insert(if is_near { span.start.min(self.end())..span.end } else { span });
    }

    pub fn remove(&mut self, span: Range<CaptureTime>) {
        if !span.is_empty() {
            let rest =
                self.within(CaptureTime::ZERO..span.start).chain(self.within(span.end..CaptureTime::MAX));
            self.0 = rest.collect();
        }
    }

    /// The end of the last interval, or zero.
    pub fn end(&self) -> CaptureTime {
        self.0.last().map_or(CaptureTime::ZERO, |last| last.end)
    }

    /// Removes all that lies before `end`.
    pub fn take_before(&mut self, end: CaptureTime) -> Spans {
        let taken = self.clipped(CaptureTime::ZERO..end);
        *self = self.clipped(end..CaptureTime::MAX);
        taken
    }

    pub fn contains(&self, time: CaptureTime) -> bool {
        self.0.iter().any(|span| span.contains(&time))
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<CaptureTime>> {
        self.within(CaptureTime::ZERO..CaptureTime::MAX)
    }

    /// The parts that lie inside `window`.
    pub fn within(&self, window: Range<CaptureTime>) -> impl Iterator<Item = Range<CaptureTime>> {
        self.0.iter().map(move |s| s.start.max(window.start)..s.end.min(window.end)).filter(|s| !s.is_empty())
    }

    pub fn clipped(&self, window: Range<CaptureTime>) -> Spans {
        Spans(self.within(window).collect())
    }

    /// Drops the intervals that end at or before `time`.
    pub fn forget_before(&mut self, time: CaptureTime) {
        self.0.retain(|span| span.end > time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn touching_and_overlapping_intervals_merge() {
        let at = CaptureTime::from_micros;
        let mut spans = Spans::default();
        for span in [
            at(10)..at(20),
            at(40)..at(50),
            at(20)..at(25),
            at(0)..at(5),
            at(7)..at(7),
            at(24)..at(41),
            at(60)..at(70),
        ] {
            spans.insert(span);
        }
        assert_eq!(spans.0, [at(0)..at(5), at(10)..at(50), at(60)..at(70)]);
        assert_eq!(spans.clipped(at(3)..at(60)).0, [at(3)..at(5), at(10)..at(50)]);
        assert!(spans.contains(at(10)) && !spans.contains(at(50)));
    }
}
