//! How many files a writer has given the sink for each minute. Readers that list fewer know that some are gone.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::layout::{RecordPath, summary_minute};

/// The files of one minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileCount {
    /// Those whose span has the minute.
    pub records: u32,
    /// Without those of the taps' health.
    pub summaries: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileCounts(BTreeMap<u64, FileCount>);

impl FileCounts {
    pub fn add_file(&mut self, path: &str) {
        if let Some(file) = RecordPath::parse(path) {
            file.minutes.for_each(|minute| self.0.entry(minute).or_default().records += 1);
        } else if let Some(minute) = summary_minute(path).filter(|_| !path.ends_with(".health.summary")) {
            self.0.entry(minute).or_default().summaries += 1;
        }
    }

    /// Adds what `other` has in these minutes.
    pub fn add(&mut self, other: &FileCounts, minutes: &Range<u64>) {
        for (minute, count) in other.iter().filter(|(minute, _)| minutes.contains(minute)) {
            let own = self.0.entry(minute).or_default();
            own.records = own.records.saturating_add(count.records);
            own.summaries = own.summaries.saturating_add(count.summaries);
        }
    }

    /// The minutes with files, in order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u64, FileCount)> + ExactSizeIterator {
        self.0.iter().map(|(&minute, &count)| (minute, count))
    }
}
