//! The two periods that are compared, and the blocks that they are cut into.

use std::ops::Range;

use crosstap_export::layout::{DAY_MINUTES, minute_of, minute_start};
use crosstap_timing::{CaptureTime, MINUTE, Micros};

use crate::query::BACKWARDS;
use crate::{Query, ReportError};

const DEFAULT_MINUTES: u64 = 15;
/// A shorter period before would not show how figures usually vary.
const LEAST_MINUTES_BEFORE: u64 = 60;
/// These are the lengths of digests. The shortest is taken that cuts the period after into at most [`MOST_BLOCKS`].
const BLOCK_MINUTES: [u64; 4] = [1, 10, 60, 360];
const MOST_BLOCKS: u64 = 60;

/// All in minutes.
#[derive(Debug, PartialEq)]
pub struct Periods {
    pub before: Range<u64>,
    pub after: Range<u64>,
    pub block: u64,
    sinks_end: u64,
}

impl Periods {
    /// `latest` is the sink's latest minute.
    pub fn of(query: &Query, latest: Option<CaptureTime>) -> Result<Periods, ReportError> {
        let asked = query.time.minutes();
        if query.time.is_backwards() {
            return Err(ReportError::Question(BACKWARDS));
        }
        let sinks_end = latest.map_or(0, |latest| minute_of(latest) + 1);
        let end = if query.time.to.is_some() { asked.end } else { sinks_end };
        let start = if query.time.from.is_some() { asked.start } else { end.saturating_sub(DEFAULT_MINUTES) };
        let after = start..end.max(start + 1);
        let length = after.end - start;
        let before = match query.compare.map(Micros::from_duration) {
            None => start.saturating_sub(length.max(LEAST_MINUTES_BEFORE))..start,
            Some(shift) if (shift % MINUTE).is_zero() && shift / MINUTE >= length => {
                start.saturating_sub(shift / MINUTE)..after.end.saturating_sub(shift / MINUTE)
            }
            Some(_) => {
                return Err(ReportError::Question(
                    "--compare must be whole minutes, and at least as long as the range, so that the two do not overlap",
                ));
            }
        };
        let filled = after.end.min(sinks_end).saturating_sub(start);
        let block =
            BLOCK_MINUTES.into_iter().find(|block| filled <= block * MOST_BLOCKS).unwrap_or(DAY_MINUTES);
        Ok(Periods { before, after, block, sinks_end })
    }

    /// The part of a minute's block that lies in its `period`, and has begun.
    pub fn block_around(&self, minute: u64, period: &Range<u64>) -> Range<u64> {
        let start = minute - minute % self.block;
        start.max(period.start)..(start + self.block).min(period.end).min(self.sinks_end).max(minute + 1)
    }

    pub fn blocks_after(&self) -> u64 {
        (self.after.end - self.after.start).div_ceil(self.block)
    }
}

pub fn times(minutes: &Range<u64>) -> Range<CaptureTime> {
    minute_start(minutes.start)..minute_start(minutes.end)
}
