//! The name that a node gives a commit's files: `NODE-BOOT-EPOCH-SEQUENCE-EARLIER-MINUTE`.
//!
//! The last two parts name the commit with records before it, so that listings show when all of that one's files are gone.
//! They are left out in an epoch's first, and in all names up to 0.7.0. A large commit's further record files add `-PART`.

use std::fmt;

/// `BOOT` has 64 random bits, so it is all but sure to have more digits than a date.
const FEWEST_BOOT_DIGITS: usize = 9;

#[derive(Debug, PartialEq, Eq)]
pub struct CommitName<'a> {
    /// `NODE-BOOT-EPOCH`. The commits that share it are accepted in order, and none is skipped.
    pub series: &'a str,
    pub sequence: u64,
    pub earlier: Option<EarlierCommit>,
}

/// The latest commit with records, of those before another in its series.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EarlierCommit {
    pub sequence: u64,
    /// The last minute in which any of its records ended.
    pub minute: u64,
}

impl CommitName<'_> {
    pub fn parse(name: &str) -> Option<CommitName<'_>> {
        let is_boot = |part: &str| part.len() >= FEWEST_BOOT_DIGITS && u64::from_str_radix(part, 16).is_ok();
        let after_boot = name.split_once('-')?.1.rsplit('-').position(is_boot)?;
        let numbers: Option<Vec<u64>> =
            name.rsplit('-').take(after_boot).map(|part| part.parse().ok()).collect();
        let (sequence, earlier) = match numbers?[..] {
            [sequence, _epoch] | [_, sequence, _epoch] => (sequence, None),
            [minute, earlier, sequence, _epoch] | [_, minute, earlier, sequence, _epoch] => {
                (sequence, Some(EarlierCommit { sequence: earlier, minute }))
            }
            _ => return None,
        };
        Some(CommitName { series: name.rsplitn(after_boot, '-').last()?, sequence, earlier })
    }
}

impl fmt::Display for CommitName<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.series, self.sequence)?;
        self.earlier.iter().try_for_each(|earlier| write!(f, "-{}-{}", earlier.sequence, earlier.minute))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_reads_back_also_as_that_of_a_part() {
        for earlier in [None, Some(EarlierCommit { sequence: 7, minute: 30_000_000 })] {
            let name = CommitName { series: "dc-1-5bb685d854b93886-2", sequence: 9, earlier };
            for text in [name.to_string(), format!("{name}-3")] {
                assert_eq!(CommitName::parse(&text).as_ref(), Some(&name));
            }
        }
        assert_eq!(["incident-2027-01-05", "5bb685d854b93886-2-9"].map(CommitName::parse), [None, None]);
    }
}
