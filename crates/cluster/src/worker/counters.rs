//! Counts of what a worker has done since its last cut.

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_record::{Ending, Record};

use crate::state::add_gaps;
use crosstap_protocol::status::Totals;

/// Last packets are counted in buckets of about a quarter of a second.
const BUCKET_BITS: u32 = 18;

/// Over half a minute's worth. A commit that spans more gets wider buckets, since the cluster state holds them all.
const MAX_BUCKETS: usize = 128;

#[derive(Debug, Default)]
pub struct WorkCounters {
    pub totals: Totals,
    pub gaps_us: BTreeMap<TapId, u64>,
    /// Pairs of a time and a number of records, oldest first.
    pub last_seen: Vec<(u64, u64)>,
    /// How often the buckets' width has been doubled.
    doublings: u32,
}

impl WorkCounters {
    #[inline]
    pub fn count(&mut self, record: &Record) {
        self.totals.records += 1;
        self.totals.partial_records += u64::from(!record.partial_reasons.is_empty());
        self.totals.evicted_records += u64::from(record.ending == Ending::Evicted);
        self.count_last_seen(record.last_seen_us, 1);
    }

    pub fn add(&mut self, other: &WorkCounters) {
        self.totals.add(&other.totals);
        add_gaps(&mut self.gaps_us, other.gaps_us.clone());
        other.last_seen.iter().for_each(|&(bucket_us, records)| self.count_last_seen(bucket_us, records));
    }

    /// How much time one entry of `last_seen` stands for.
    pub fn bucket_us(&self) -> u64 {
        1 << (BUCKET_BITS + self.doublings)
    }

    #[inline]
    fn count_last_seen(&mut self, time_us: u64, records: u64) {
        let bucket_us = time_us & u64::MAX << (BUCKET_BITS + self.doublings);
        match self.last_seen.binary_search_by_key(&bucket_us, |&(time_us, _)| time_us) {
            Ok(index) => self.last_seen[index].1 += records,
            Err(index) => self.add_bucket(index, bucket_us, records),
        }
    }

    #[cold]
    fn add_bucket(&mut self, index: usize, bucket_us: u64, records: u64) {
        self.last_seen.insert(index, (bucket_us, records));
        if self.last_seen.len() > MAX_BUCKETS {
            self.doublings += 1;
            for (time_us, records) in std::mem::take(&mut self.last_seen) {
                self.count_last_seen(time_us, records);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crosstap_timing::{MILLISECOND, SECOND};

    #[test]
    fn every_record_of_a_file_can_be_counted_late() {
        let (mut first, mut second) = (WorkCounters::default(), WorkCounters::default());
        (0..60_000).for_each(|ms| first.count_last_seen(ms * MILLISECOND, 1));
        (0..100).for_each(|second_of| second.count_last_seen(second_of * SECOND, 1));
        first.add(&second);
        let before = |time_us| first.last_seen.iter().filter(|b| b.0 < time_us).map(|b| b.1).sum::<u64>();
        assert_eq!(before(u64::MAX), 60_100);
        assert!((30_030..31_200).contains(&before(30 * SECOND)));
        assert!(first.last_seen.len() <= MAX_BUCKETS);
    }
}
