//! The times at which a tap skipped TCP in tunnels that may be real. The missing direction of a one-way connection
//! may have been among it.

use std::ops::Range;

use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND};

/// Frames this close together make one span. A record's window is longer, so none can tell.
const JOINED_US: Micros = SECOND;

/// Spans in time order, each from one such frame to just after another.
#[derive(Default)]
pub struct SkippedTunnels {
    spans_us: Vec<Range<CaptureTime>>,
    end_us: CaptureTime,
}

impl SkippedTunnels {
    pub fn add(&mut self, time_us: CaptureTime) {
        self.end_us = self.end_us.max(time_us.saturating_add(MICROSECOND));
        match self.spans_us.last_mut().filter(|last| time_us < last.end.saturating_add(JOINED_US)) {
            Some(last) => last.end = self.end_us,
            None => self.spans_us.push(time_us..self.end_us),
        }
    }

    /// Just after the last such frame, or zero.
    pub fn end_us(&self) -> CaptureTime {
        self.end_us
    }

    /// Removes all that lies before `end_us`.
    pub fn take_before(&mut self, end_us: CaptureTime) -> Vec<Range<CaptureTime>> {
        take_before(&mut self.spans_us, end_us)
    }
}

pub(crate) fn take_before(
    spans_us: &mut Vec<Range<CaptureTime>>,
    end_us: CaptureTime,
) -> Vec<Range<CaptureTime>> {
    let whole = spans_us.partition_point(|span| span.end <= end_us);
    let mut taken = Vec::from_iter(spans_us.drain(..whole));
    if let Some(straddling) = spans_us.first_mut().filter(|span| span.start < end_us) {
        taken.push(std::mem::replace(&mut straddling.start, end_us)..end_us);
    }
    taken
}
