//! Counts of what a worker has done since its last cut.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_clocks::Evidence;
use crosstap_conntrack::Schedule;
use crosstap_packet::TapId;
use crosstap_record::{Ending, RecordBatch, TrackerOutput};
use crosstap_slice::Grid;
use crosstap_timing::{CaptureTime, Micros};

use crosstap_protocol::spans::Spans;
use crosstap_protocol::status::Totals;

/// Longer steps are cut into several buckets of last packets.
const BUCKET: Micros = Micros::from_millis(250);

/// Over half a minute's worth. A commit that spans more gets wider buckets, since the cluster state holds them all.
const MAX_BUCKETS: usize = 128;

#[derive(Debug)]
pub struct WorkCounters {
    pub totals: Totals,
    pub gaps: BTreeMap<TapId, Spans>,
    /// Spans of time, each with the number of records that were last seen in it, oldest first.
    pub last_seen: Vec<(Range<CaptureTime>, u64)>,
    /// Records that were last seen earlier count as if they had been then.
    pub oldest: CaptureTime,
    /// How long one of those spans is at most.
    bucket: Micros,
    /// A bucket also ends where a change of the timeout makes the deadlines jump.
    pub schedule: Schedule,
    pub clock_evidence: Evidence,
}

impl WorkCounters {
    /// The buckets follow the grid, as watermarks do. Where a tap fell silent, deadlines on the two sides of a
    /// grid line begin far apart.
    pub fn new(step: Micros, schedule: &Schedule) -> WorkCounters {
        let mut bucket = step;
        while bucket > BUCKET && bucket.as_micros().is_multiple_of(2) {
            bucket = bucket / 2;
        }
        WorkCounters {
            totals: Totals::default(),
            gaps: BTreeMap::new(),
            last_seen: Vec::new(),
            oldest: CaptureTime::ZERO,
            bucket,
            schedule: schedule.clone(),
            clock_evidence: Evidence::default(),
        }
    }

    pub fn add(&mut self, other: &WorkCounters) {
        self.totals.add(&other.totals);
        self.clock_evidence.merge(other.clock_evidence.clone());
        for (&tap, gaps) in &other.gaps {
            gaps.within(CaptureTime::ZERO..CaptureTime::MAX)
                .for_each(|gap| self.gaps.entry(tap).or_default().insert(gap));
        }
        other.last_seen.iter().for_each(|(span, records)| self.count_last_seen(span.start, *records));
    }

    /// The buckets mostly follow each other without a hole, and then need no search.
    #[inline(always)]
    fn count_last_seen(&mut self, time: CaptureTime, records: u64) {
        let first = self.last_seen.first().map_or(time, |(span, _)| span.start);
        let guess = time.wrapping_since(first).as_narrow() / self.bucket.as_narrow().max(1);
        match self.last_seen.get_mut(guess as usize).filter(|(span, _)| span.contains(&time)) {
            Some((_, count)) => *count += records,
            None => self.search_and_count(time, records),
        }
    }

    fn search_and_count(&mut self, time: CaptureTime, records: u64) {
        let index = self.last_seen.partition_point(|(span, _)| span.end <= time);
        match self.last_seen.get_mut(index).filter(|(span, _)| span.start <= time) {
            Some((_, count)) => *count += records,
            None => self.add_bucket(index, time, records),
        }
    }

    #[cold]
    fn add_bucket(&mut self, index: usize, time: CaptureTime, records: u64) {
        let start = Grid::new(self.bucket).floor(time);
        let span = self.schedule.jumps().fold(start..start + self.bucket, |span, jump| {
            if jump <= time { span.start.max(jump)..span.end } else { span.start..span.end.min(jump) }
        });
        self.last_seen.insert(index, (span, records));
        if self.last_seen.len() > MAX_BUCKETS + self.schedule.jumps().count() {
            self.bucket = 2 * self.bucket;
            for (span, records) in std::mem::take(&mut self.last_seen) {
                self.count_last_seen(span.start, records);
            }
        }
    }
}

impl TrackerOutput for WorkCounters {
    fn write(&mut self, batch: &RecordBatch) {
        self.totals.records += batch.len() as u64;
        batch.closings().for_each(|row| {
            self.totals.partial_records += u64::from(!row.partial_reasons.is_empty());
            self.totals.evicted_records += u64::from(row.ending == Ending::Evicted);
            self.count_last_seen(row.last_seen.max(self.oldest), 1);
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
        for step in [100, 250, 2000].map(|ms| ms * MILLISECOND) {
            let mut counters = WorkCounters::new(step, &RULES.into());
            let line = CaptureTime::ZERO + 7 * step;
            [line, line - MICROSECOND, line + MICROSECOND]
                .into_iter()
                .for_each(|time| counters.count_last_seen(time, 1));
            let bucket = step.min(BUCKET);
            assert_eq!(counters.last_seen, [(line - bucket..line, 1), (line..line + bucket, 2)]);
        }
    }

    #[test]
    fn every_record_of_a_file_can_be_counted_late() {
        let [mut first, mut second] = [(); 2].map(|()| WorkCounters::new(BUCKET, &RULES.into()));
        (0..60_000).for_each(|ms| first.count_last_seen(CaptureTime::from_millis(ms), 1));
        (0..100).for_each(|second_of| second.count_last_seen(CaptureTime::from_secs(second_of), 1));
        first.add(&second);
        let before = |time| first.last_seen.iter().filter(|b| b.0.start < time).map(|b| b.1).sum::<u64>();
        assert_eq!(before(CaptureTime::MAX), 60_100);
        assert!((30_030..31_200).contains(&before(CaptureTime::from_secs(30))));
        assert!(first.last_seen.len() <= MAX_BUCKETS);
    }
}
