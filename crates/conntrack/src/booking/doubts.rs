//! The minutes whose bookings a tap's late packets may yet change.
//!
//! Nothing says whose those packets are, so other connections are booked as whole. Readers treat the tap as missing in a
//! minute for as long as any shard doubts it. A shard takes its doubt back once the packets have been booked, and never if
//! they are given up.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_record::{DebtNews, TrackerOutput};
use crosstap_timing::{CaptureTime, MINUTE};

use super::lines::LONGEST_WAIT;
use crate::bytes::{put, put_times, take, take_times};
use crate::marks::owed::OwedTime;

/// A tracker books nothing in the later minutes of a longer step, which only a silence of all taps can make.
const LONGEST_STEP_MINUTES: usize = 60;

#[derive(Default)]
pub(crate) struct DoubtedMinutes {
    /// By tap and the minute's start: when the late packets so far will have been booked.
    until: BTreeMap<(TapId, CaptureTime), CaptureTime>,
}

impl DoubtedMinutes {
    /// Called once the horizon has gone through `step`.
    #[inline]
    pub fn pass(&mut self, step: Range<CaptureTime>, owed: &OwedTime, out: &mut dyn TrackerOutput) {
        if owed.start().is_some() || !self.until.is_empty() {
            self.follow(step, owed, out);
        }
    }

    #[cold]
    fn follow(&mut self, step: Range<CaptureTime>, owed: &OwedTime, out: &mut dyn TrackerOutput) {
        let booked_by = step.end.saturating_add(LONGEST_WAIT);
        for (tap, from) in owed.before(step.end) {
            let passed = from.max(step.start)..step.end;
            for minute in minutes_counting(&passed).take(LONGEST_STEP_MINUTES) {
                if self.until.insert((tap, minute), booked_by).is_none() {
                    out.note_debt(tap, DebtNews::Doubted(minute));
                }
            }
            let unpaid = (tap, first_minute(from))..=(tap, CaptureTime::MAX);
            self.until.range_mut(unpaid).for_each(|(_, until)| *until = booked_by);
            out.note_debt(tap, DebtNews::Passed(passed));
        }
        self.settle(step.end, out);
    }

    /// Takes back the doubts whose late packets have been booked by `time`.
    pub fn settle(&mut self, time: CaptureTime, out: &mut dyn TrackerOutput) {
        for ((tap, minute), _) in self.until.extract_if(.., |_, until| *until <= time) {
            out.note_debt(tap, DebtNews::Settled(minute));
        }
    }

    /// Leaves the doubts standing for good that rest on owed time which will never come.
    pub fn give_up(&mut self, tap: TapId, time: Range<CaptureTime>) {
        let minutes = first_minute(time.start)..time.end;
        self.until.retain(|(own, minute), _| *own != tap || time.is_empty() || !minutes.contains(minute));
    }

    pub fn stored_bytes(&self) -> usize {
        size_of::<u64>() * (1 + 3 * self.until.len())
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put(out, [self.until.len() as u64]);
        for (&(tap, minute), &until) in &self.until {
            put(out, [tap.into()]);
            put_times(out, [minute, until]);
        }
    }

    pub fn take(input: &mut &[u8]) -> Option<DoubtedMinutes> {
        let [count] = take(input)?;
        let doubt = |_| {
            let (tap, [minute, until]) = (take::<1>(input)?[0].try_into().ok()?, take_times(input)?);
            Some(((tap, minute), until))
        };
        Some(DoubtedMinutes { until: (0..count).map(doubt).collect::<Option<_>>()? })
    }
}

/// The first minute in which a connection can have begun that is counted at `time`.
fn first_minute(time: CaptureTime) -> CaptureTime {
    time.saturating_sub(LONGEST_WAIT).floor(MINUTE)
}

/// The starts of the minutes in which the connections have begun that are counted in `time`.
fn minutes_counting(time: &Range<CaptureTime>) -> impl Iterator<Item = CaptureTime> {
    let all = std::iter::successors(Some(first_minute(time.start)), |own| Some(own.saturating_add(MINUTE)));
    all.take_while(|&minute| minute < time.end)
}
