//! How many files a writer has given the sink for each minute. Readers that list fewer know that some are gone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::late_gaps::minutes_of_path;
use crate::layout::{RecordPath, is_committed_summary, summary_minute};

/// The files of one minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileCount {
    /// Those whose span has the minute.
    pub records: u32,
    /// Without the leader's samples.
    pub summaries: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FileCounts {
    minutes: BTreeMap<u64, FileCount>,
    /// These go by their paths, since several nodes write each.
    late_gaps: BTreeSet<String>,
}

impl FileCounts {
    pub fn add_file(&mut self, path: &str) {
        if let Some(file) = RecordPath::parse(path) {
            file.minutes.for_each(|minute| self.minutes.entry(minute).or_default().records += 1);
        } else if let Some(minute) =
            summary_minute(path).filter(|_| path.rsplit('/').take(1).all(is_committed_summary))
        {
            self.minutes.entry(minute).or_default().summaries += 1;
        } else if minutes_of_path(path).is_some() {
            self.late_gaps.insert(path.into());
        }
    }

    /// Adds what `other` has in these minutes.
    pub fn add(&mut self, other: &FileCounts, minutes: &Range<u64>) {
        for (minute, count) in other.iter().filter(|(minute, _)| minutes.contains(minute)) {
            let own = self.minutes.entry(minute).or_default();
            own.records = own.records.saturating_add(count.records);
            own.summaries = own.summaries.saturating_add(count.summaries);
        }
        let gaps = other.late_gaps().filter(|(_, own)| own.start < minutes.end && minutes.start < own.end);
        self.late_gaps.extend(gaps.map(|(path, _)| path.to_owned()));
    }

    /// How many minutes and late gaps it lists.
    pub fn entries(&self) -> usize {
        self.minutes.len() + self.late_gaps.len()
    }

    /// From its first minute to its last.
    pub fn span(&self) -> Range<u64> {
        let all =
            self.iter().map(|(minute, _)| minute..minute + 1).chain(self.late_gaps().map(|(_, own)| own));
        all.reduce(|all, own| all.start.min(own.start)..all.end.max(own.end)).unwrap_or_default()
    }

    /// Each with the minutes that it marks.
    pub fn late_gaps(&self) -> impl Iterator<Item = (&str, Range<u64>)> {
        self.late_gaps.iter().filter_map(|path| Some((path.as_str(), minutes_of_path(path)?)))
    }

    /// The minutes with files, in order.
    pub fn iter(&self) -> impl Iterator<Item = (u64, FileCount)> {
        self.minutes.iter().map(|(&minute, &count)| (minute, count))
    }
}
