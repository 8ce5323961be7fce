//! Tells the names that crosstap gives its files from any that a person might, so that only its own are deleted.

use crosstap_export::layout::{PAUSED, WITHOUT_RECORDS, is_commit, is_name, minute_of};
use crosstap_timing::CaptureTime;

/// A file of crosstap's among a minute's summaries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SummaryFile {
    RollUp,
    /// Gaps, pauses or drops, which may have been written at a later time.
    Health,
    /// A leader wrote it while the cluster's time was in this minute.
    Sample,
    Traffic,
}

impl SummaryFile {
    /// `None` if the file at `path`, in the folder of `minute`, is not crosstap's.
    pub fn of(path: &str, minute: u64) -> Option<SummaryFile> {
        let name = path.rsplit('/').next().filter(|name| is_name(name))?;
        if let Some(name) = name.strip_suffix(".rollup") {
            let (count, checksum) = name.split_once('-')?;
            return (is_decimal(count) && is_hex(checksum) && checksum.len() == 8)
                .then_some(SummaryFile::RollUp);
        }
        let name = name.strip_suffix(".summary")?;
        match name.strip_suffix(PAUSED).or(name.strip_suffix(".health")) {
            None => {
                is_commit(name.strip_suffix(WITHOUT_RECORDS).unwrap_or(name)).then_some(SummaryFile::Traffic)
            }
            Some(name) if is_commit(name) => Some(SummaryFile::Health),
            Some(name) => {
                let time = CaptureTime::from_micros(name.rsplit_once('-')?.1.parse().ok()?);
                Some(if minute_of(time) == minute { SummaryFile::Sample } else { SummaryFile::Health })
            }
        }
    }
}

fn is_decimal(text: &str) -> bool {
    text.parse::<u64>().is_ok()
}

fn is_hex(text: &str) -> bool {
    u64::from_str_radix(text, 16).is_ok()
}

#[cfg(test)]
mod tests {
    use super::SummaryFile::*;
    use super::*;

    #[test]
    fn the_names_of_every_release_are_known_and_no_others() {
        for (name, file) in [
            ("dc-1-5bb685d854b93886-1-3.summary", Some(Traffic)),
            ("n1-5bb685d854b93886-1-3-2.summary", Some(Traffic)),
            ("n2-29130d0796b0ae9f-1-3.open.summary", Some(Traffic)),
            ("analyze.summary", Some(Traffic)),
            ("analyze-0-12.open.summary", Some(Traffic)),
            ("n2-29130d0796b0ae9f-1-3.health.summary", Some(Health)),
            ("n2-29130d0796b0ae9f-1-3.paused.health.summary", Some(Health)),
            ("n1-723724fe-1767225900000000.health.summary", Some(Health)),
            ("n1-723724fe-1767225600000000.health.summary", Some(Sample)),
            ("n1-1767225600000000.health.summary", Some(Sample)),
            ("636-5e1c09aa.rollup", Some(RollUp)),
            ("billing.rollup", None),
            ("2027-01.rollup", None),
            ("incident-2027-01-05.summary", None),
            ("my.health.summary", None),
            ("n1-5bb685d854b93886-1-3 (copy).summary", None),
        ] {
            assert_eq!(SummaryFile::of(name, 1_767_225_600 / 60), file, "{name}");
        }
    }
}
