//! Whether two sinks hold the same records, in every column and however they are divided into files.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use crosstap_export::{Footer, Labels};
use crosstap_record::Record;
use crosstap_sink::{Sink, SinkError, off_thread};
use rayon::slice::ParallelSliceMut;

use crate::Totals;
use crate::entry::key_of;
use crate::scan::Scanner;

/// How many keys with differing records are described.
const EXAMPLES: usize = 3;

#[derive(Clone, Debug, Default)]
pub struct Difference {
    pub first: Unmatched,
    pub second: Unmatched,
}

/// The records of one sink that the other lacks. A record that is there twice needs two matches.
#[derive(Clone, Debug, Default)]
pub struct Unmatched {
    /// Every record of this sink.
    pub all: Totals,
    pub whole: u64,
    pub partial: u64,
    /// This sink's records on a few of the keys that differ.
    pub examples: Vec<Record>,
}

impl Difference {
    pub fn is_empty(&self) -> bool {
        [&self.first, &self.second].iter().all(|side| side.whole + side.partial == 0)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RecordDigest {
    key: u64,
    columns: u64,
    partial: bool,
}

/// Compares by a 64-bit hash of each record, so it keeps only 24 bytes for each.
pub async fn compare_sinks(first: &Sink, second: &Sink) -> Result<Difference, SinkError> {
    let scanner = Scanner::new(Labels::default());
    let (left, left_all) = scanner.collect(first, |record, _| Some(digest(&record))).await?;
    let (right, right_all) = scanner.collect(second, |record, _| Some(digest(&record))).await?;
    let (mut difference, keys) = off_thread(move || subtract(left, right)).await;
    (difference.first.all, difference.second.all) = (left_all, right_all);
    if !keys.is_empty() {
        let pick = move |record, _: &Footer| keys.contains(&hash(key_of(&record))).then_some(record);
        for (sink, side) in [(first, &mut difference.first), (second, &mut difference.second)] {
            side.examples = scanner.collect(sink, pick.clone()).await?.0;
            side.examples.sort_by_key(|record| (key_of(record), record.first_seen));
        }
    }
    Ok(difference)
}

/// Counts what is unmatched, and picks a few of its keys.
fn subtract(mut left: Vec<RecordDigest>, mut right: Vec<RecordDigest>) -> (Difference, Vec<u64>) {
    left.par_sort_unstable();
    right.par_sort_unstable();
    let (mut difference, mut keys) = (Difference::default(), Vec::new());
    while !(left.is_empty() && right.is_empty()) {
        let (side, digest) = match left.last().cmp(&right.last()) {
            Ordering::Equal => {
                left.pop();
                right.pop();
                continue;
            }
            Ordering::Greater => (&mut difference.first, left.pop()),
            Ordering::Less => (&mut difference.second, right.pop()),
        };
        let digest = digest.expect("the greater is not `None`");
        *if digest.partial { &mut side.partial } else { &mut side.whole } += 1;
        if keys.len() < EXAMPLES && !keys.contains(&digest.key) {
            keys.push(digest.key);
        }
    }
    (difference, keys)
}

pub(crate) fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

fn digest(record: &Record) -> RecordDigest {
    RecordDigest {
        key: hash(key_of(record)),
        columns: hash(record),
        partial: !record.partial_reasons.is_empty(),
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sides = [("first", &self.first, &self.second), ("second", &self.second, &self.first)];
        for (name, Unmatched { all, whole, partial, .. }, _) in sides {
            writeln!(f, "{name:<7}{all}; the other lacks {whole} whole and {partial} partial")?;
        }
        for (name, side, other) in sides {
            for record in side.examples.iter().filter(|record| !other.examples.contains(record)) {
                writeln!(f, "only in the {name}: {record:?}")?;
            }
        }
        f.write_str(if self.is_empty() { "EQUAL" } else { "DIFFERENT" })
    }
}
