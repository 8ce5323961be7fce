//! Counts of what a worker has done since its last cut.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_conntrack::Schedule;
use crosstap_packet::TapId;
use crosstap_record::{Ending, Output, RecordBatch};
use crosstap_slice::Grid;
use crosstap_timing::{CaptureTime, Micros};

use crosstap_protocol::spans::Spans;
use crosstap_protocol::status::Totals;

/// Longer steps are cut into several buckets of last packets.
const BUCKET_US: Micros = Micros::from_millis(250);

/// Over half a minute's worth. A commit that spans more gets wider buckets, since the cluster state holds them all.
const MAX_BUCKETS: usize = 128;

#[derive(Debug)]
pub struct WorkCounters {
    pub totals: Totals,
    pub gaps: BTreeMap<TapId, Spans>,
    /// Spans of time, each with the number of records that were last seen in it, oldest first.
    pub last_seen: Vec<(Range<CaptureTime>, u64)>,
    /// How long one of those is at most.
    bucket_us: Micros,
    /// A bucket also ends where a change of the timeout makes the deadlines jump.
    pub schedule: Schedule,
}

impl WorkCounters {
    /// The buckets follow the grid, as watermarks do. Where a tap fell silent, deadlines on the two sides of a
    /// grid line begin far apart.
    pub fn new(step_us: Micros, schedule: &Schedule) -> WorkCounters {
        let mut bucket_us = step_us;
        while bucket_us > BUCKET_US && bucket_us.as_micros().is_multiple_of(2) {
            bucket_us = bucket_us / 2;
        }
        WorkCounters {
            totals: Totals::default(),
            gaps: BTreeMap::new(),
            last_seen: Vec::new(),
            bucket_us,
            schedule: schedule.clone(),
        }
    }

    pub fn add(&mut self, other: &WorkCounters) {
        self.totals.add(&other.totals);
        for (&tap, gaps) in &other.gaps {
            gaps.within(CaptureTime::ZERO..CaptureTime::MAX)
                .for_each(|gap| self.gaps.entry(tap).or_default().insert(gap));
        }
        other.last_seen.iter().for_each(|(span_us, records)| self.count_last_seen(span_us.start, *records));
    }

    #[inline]
    fn count_last_seen(&mut self, time_us: CaptureTime, records: u64) {
        let index = self.last_seen.partition_point(|(span_us, _)| span_us.end <= time_us);
        match self.last_seen.get_mut(index).filter(|(span_us, _)| span_us.start <= time_us) {
            Some((_, count)) => *count += records,
            None => self.add_bucket(index, time_us, records),
        }
    }

    #[cold]
    fn add_bucket(&mut self, index: usize, time_us: CaptureTime, records: u64) {
        let start_us = Grid::new(self.bucket_us).floor(time_us);
        let span_us =
            self.schedule.jumps_us().fold(start_us..start_us + self.bucket_us, |span_us, jump_us| {
                if jump_us <= time_us {
                    span_us.start.max(jump_us)..span_us.end
                } else {
                    span_us.start..span_us.end.min(jump_us)
                }
            });
        self.last_seen.insert(index, (span_us, records));
        if self.last_seen.len() > MAX_BUCKETS + self.schedule.jumps_us().count() {
            self.bucket_us = 2 * self.bucket_us;
            for (span_us, records) in std::mem::take(&mut self.last_seen) {
                self.count_last_seen(span_us.start, records);
            }
        }
    }
}

impl Output for WorkCounters {
    fn write(&mut self, batch: &RecordBatch) {
        self.totals.records += batch.len() as u64;
        batch.closings().for_each(|row| {
            self.totals.partial_records += u64::from(!row.partial_reasons.is_empty());
            self.totals.evicted_records += u64::from(row.ending == Ending::Evicted);
            self.count_last_seen(row.last_seen_us, 1);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::RULES;
    use crosstap_timing::{MICROSECOND, MILLISECOND};

    #[test]
    fn no_bucket_holds_packets_of_two_steps() {
        for step_us in [100, 250, 2000].map(|ms| ms * MILLISECOND) {
            let mut counters = WorkCounters::new(step_us, &RULES.into());
            let line_us = CaptureTime::ZERO + 7 * step_us;
            [line_us, line_us - MICROSECOND, line_us + MICROSECOND]
                .into_iter()
                .for_each(|us| counters.count_last_seen(us, 1));
            let bucket_us = step_us.min(BUCKET_US);
            assert_eq!(
                counters.last_seen,
                [(line_us - bucket_us..line_us, 1), (line_us..line_us + bucket_us, 2)]
            );
        }
    }

    #[test]
    fn every_record_of_a_file_can_be_counted_late() {
        let [mut first, mut second] = [(); 2].map(|()| WorkCounters::new(BUCKET_US, &RULES.into()));
        (0..60_000).for_each(|ms| first.count_last_seen(CaptureTime::from_millis(ms), 1));
        (0..100).for_each(|second_of| second.count_last_seen(CaptureTime::from_secs(second_of), 1));
        first.add(&second);
        let before =
            |time_us| first.last_seen.iter().filter(|b| b.0.start < time_us).map(|b| b.1).sum::<u64>();
        assert_eq!(before(CaptureTime::MAX), 60_100);
        assert!((30_030..31_200).contains(&before(CaptureTime::from_secs(30))));
        assert!(first.last_seen.len() <= MAX_BUCKETS);
    }
}
