//! Counts of what a worker has done since its last cut.

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_record::{Ending, Record};

use crate::ledger::{Totals, add_gaps};

/// Last packets are counted in buckets of about a quarter of a second.
const BUCKET_MASK_US: u64 = !((1 << 18) - 1);

/// Only the oldest records of a file can be late, so the buckets of the rest are let go.
const BUCKETS_KEPT: usize = 64;

#[derive(Debug, Default)]
pub struct Tally {
    pub totals: Totals,
    pub gaps_us: BTreeMap<TapId, u64>,
    /// Pairs of a time and a number of records, oldest first.
    pub last_seen: Vec<(u64, u64)>,
}

impl Tally {
    #[inline]
    pub fn count(&mut self, record: &Record) {
        self.totals.records += 1;
        self.totals.partial_records += u64::from(!record.partial_reasons.is_empty());
        self.totals.evicted_records += u64::from(record.ending == Ending::Evicted);
        self.count_last_seen(record.last_seen_us & BUCKET_MASK_US, 1);
    }

    pub fn add(&mut self, other: &Tally) {
        self.totals.add(&other.totals);
        add_gaps(&mut self.gaps_us, other.gaps_us.clone());
        other.last_seen.iter().for_each(|&(bucket_us, records)| self.count_last_seen(bucket_us, records));
    }

    #[inline]
    fn count_last_seen(&mut self, bucket_us: u64, records: u64) {
        match self.last_seen.binary_search_by_key(&bucket_us, |&(time_us, _)| time_us) {
            Ok(index) => self.last_seen[index].1 += records,
            Err(index) => {
                self.last_seen.insert(index, (bucket_us, records));
                self.last_seen.truncate(BUCKETS_KEPT);
            }
        }
    }
}
