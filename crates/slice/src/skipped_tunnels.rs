//! The times at which a tap skipped TCP in tunnels that may be real. The missing direction of a one-way connection
//! may have been among it.

use std::ops::Range;

use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};

/// Frames this close together make one span. A record's window is longer, so none can tell.
const JOINED: Micros = SECOND;

/// Spans in time order, each from one such frame to just after another.
#[derive(Default)]
pub struct SkippedTunnels {
    spans: Vec<Range<CaptureTime>>,
    end: CaptureTime,
}

impl SkippedTunnels {
    pub fn add(&mut self, time: CaptureTime) {
        self.end = self.end.max(time.saturating_add(MICROSECOND));
        match self.spans.last_mut().filter(|last| time < last.end.saturating_add(JOINED)) {
            Some(last) => last.end = self.end,
            None => self.spans.push(time..self.end),
        }
    }

    /// Just after the last such frame, or zero.
    pub fn end(&self) -> CaptureTime {
        self.end
    }

    /// Removes all that lies before `end`.
    pub fn take_before(&mut self, end: CaptureTime) -> Vec<Range<CaptureTime>> {
        take_before(&mut self.spans, end)
    }
}

pub(crate) fn take_before(spans: &mut Vec<Range<CaptureTime>>, end: CaptureTime) -> Vec<Range<CaptureTime>> {
    let whole = spans.partition_point(|span| span.end <= end);
    let mut taken = Vec::from_iter(spans.drain(..whole));
    if let Some(straddling) = spans.first_mut().filter(|span| span.start < end) {
        taken.push(std::mem::replace(&mut straddling.start, end)..end);
    }
    taken
}
