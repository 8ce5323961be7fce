//! Tells which rises of an interface's `rx_dropped` are frames that the capture lacks.
//!
//! The counter may also rise for the first captured frames of a protocol, until it has a
//! [handler](super::handlers). So each rise waits until the frames from before it have been collected, and
//! only what they do not explain is a loss.

use std::collections::VecDeque;

#[derive(Default)]
pub(super) struct Losses {
    /// The times between readings of the counter that are not settled yet.
    intervals: VecDeque<Interval>,
    last_reading_ns: u64,
    /// Unhandled frames stamped after the last reading.
    unhandled_since: u64,
    /// Unhandled frames stamped just before a reading, and counted after it.
    carried: u64,
    unhandled_in_last: u64,
}

struct Interval {
    from_ns: u64,
    /// The counter was read before this time.
    to_ns: u64,
    dropped: u64,
    unhandled: u64,
}

impl Losses {
    /// The counter has risen by `dropped`. The clock was read before it and after it.
    pub fn handle_reading(&mut self, dropped: u64, before_ns: u64, after_ns: u64) {
        let (from_ns, unhandled) = (self.last_reading_ns, std::mem::take(&mut self.unhandled_since));
        self.intervals.push_back(Interval { from_ns, to_ns: after_ns, dropped, unhandled });
        self.last_reading_ns = before_ns;
    }

    /// A captured frame that the kernel may go on to count as dropped.
    #[inline]
    pub fn handle_unhandled(&mut self, stamp_ns: u64) {
        match self.intervals.iter_mut().find(|interval| stamp_ns <= interval.to_ns) {
            Some(interval) => interval.unhandled += 1,
            None => self.unhandled_since += 1,
        }
    }

    /// Every frame before `covered_ns` has been collected. Returns how many have turned out to be lost.
    pub fn settle(&mut self, covered_ns: u64) -> u64 {
        let mut lost = 0;
        while let Some(interval) = self.intervals.pop_front_if(|interval| interval.to_ns <= covered_ns) {
            let explained = self.carried + interval.unhandled;
            lost += interval.dropped.saturating_sub(explained);
            // What the counter does not soon show was handled after all, and must not hide a later loss.
            let recent = interval.unhandled + self.unhandled_in_last;
            self.carried = explained.saturating_sub(interval.dropped).min(recent);
            self.unhandled_in_last = interval.unhandled;
        }
        lost
    }

    /// The earliest time at which a frame may yet turn out to be lost. The watermark must not pass it.
    pub fn unsettled_from_ns(&self) -> u64 {
        self.intervals
            .iter()
            .find(|interval| interval.dropped > 0)
            .map_or(u64::MAX, |interval| interval.from_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Readings at 10, 20, 30 and so on.
    fn after_readings(rises: &[u64]) -> Losses {
        let mut losses = Losses::default();
        rises.iter().zip(1..).for_each(|(&rise, n)| losses.handle_reading(rise, n * 10, n * 10));
        losses
    }

    #[test]
    fn a_rise_holds_the_watermark_until_its_frames_are_in() {
        let mut losses = after_readings(&[0, 3, 0]);
        assert_eq!((losses.settle(19), losses.unsettled_from_ns()), (0, 10));
        losses.handle_unhandled(15);
        assert_eq!((losses.settle(20), losses.unsettled_from_ns()), (2, u64::MAX));
    }

    #[test]
    fn a_frame_may_be_counted_a_reading_later_but_not_earlier() {
        let mut losses = after_readings(&[0, 1, 1, 0]);
        losses.handle_unhandled(9);
        losses.handle_unhandled(31);
        assert_eq!([20, 30].map(|covered_ns| losses.settle(covered_ns)), [0, 1]);
    }

    #[test]
    fn frames_that_were_never_counted_hide_no_later_loss() {
        let mut losses = after_readings(&[0, 0, 0, 1]);
        (0..100).for_each(|_| losses.handle_unhandled(5));
        assert_eq!(losses.settle(40), 1);
    }
}
