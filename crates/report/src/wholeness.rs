//! Decides whether all that a question covers has arrived. Commands, the console and the metrics all ask here.
//!
//! The writer's own statement is the evidence. What arrived and was then lost or damaged shows while the files are read.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use crosstap_export::Problem;
use crosstap_export::layout::{minute_of, minute_start, minutes_text, minutes_until};
use crosstap_sink::{FileKind, Pace, Progress, Sink, SinkError, Stated};
use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, DEFAULT_BATCH, EXPORT_ALLOWANCE, Micros, SECOND};

use crate::explain::listed;
use crate::text::Value;
use crate::{RecordFilter, TimeRange};

/// Gather it before the answer is read. A later statement may vouch for files that came too late for that answer.
pub struct Evidence {
    pub writer: Writer,
    /// Where the statement is, as users know it.
    pub location: String,
    pub stated: Stated,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writer {
    /// Of a sink.
    Cluster,
    /// Of a table.
    Shipper,
}

/// What to tell the user besides the answer. With neither part, it is whole.
#[derive(Debug, Default, PartialEq)]
pub struct Verdict {
    /// The answer may lack some of the time that was asked for.
    pub problem: Option<Problem>,
    /// The question has no end, and this gives the time up to which the answer holds.
    pub note: Option<String>,
}

impl Writer {
    /// For how long after its statement a writer counts as running.
    pub const fn patience(self) -> Duration {
        match self {
            // The records that were just then closing are due after this.
            Writer::Cluster => EXPORT_ALLOWANCE.minus(DEFAULT_BATCH).minus(SECOND).to_duration(),
            Writer::Shipper => Duration::from_secs(30),
        }
    }
}

impl RecordFilter {
    /// The times of the files from which a search's answer comes.
    pub fn covered(&self, is_joined: bool) -> Range<CaptureTime> {
        self.time.covered(is_joined || self.active)
    }
}

impl TimeRange {
    /// With `reads_on`, an answer also has files from after this time.
    fn covered(self, reads_on: bool) -> Range<CaptureTime> {
        self.from.unwrap_or(CaptureTime::ZERO)..self.to.filter(|_| !reads_on).unwrap_or(CaptureTime::MAX)
    }
}

impl Evidence {
    pub async fn of_sink(sink: &Sink) -> Result<Evidence, SinkError> {
        let stated = Stated::read(sink).await?;
        Ok(Evidence { writer: Writer::Cluster, location: sink.location(Progress::PATH), stated })
    }

    /// The statement as it holds now. A writer that has fallen silent is behind, unless it had finished.
    pub fn progress(&self) -> Option<Progress> {
        let Stated::Progress { progress, .. } = &self.stated else { return None };
        Some(Progress {
            pace: if self.is_silent() { Pace::Behind } else { progress.pace },
            last_heard: self.last_heard(),
            ..progress.clone()
        })
    }

    /// The first minute of which some shards may have written more than others. A NAT's legs are on different shards.
    pub(crate) fn first_unfinished_minute(&self) -> u64 {
        let is_running = |own: &Progress| own.pace != Pace::Finished && own.gaps_before > CaptureTime::ZERO;
        self.progress().filter(is_running).map_or(u64::MAX, |own| minute_of(own.gaps_before))
    }

    /// Judges an answer from the summaries of these minutes.
    pub fn of_minutes(&self, minutes: Range<u64>) -> Verdict {
        let to = Some(minute_start(minutes.end)).filter(|&end| end < CaptureTime::MAX);
        self.judge(FileKind::Summaries, TimeRange { from: Some(minute_start(minutes.start)), to }, false)
    }

    /// Judges an answer from the records that pass `filter`.
    pub fn of_search(&self, filter: &RecordFilter, is_joined: bool) -> Verdict {
        let mut verdict = self.judge(FileKind::Records, filter.time, is_joined || filter.active);
        let Stated::Progress { progress, .. } = &self.stated else { return verdict };
        let mut notes = Vec::from_iter(verdict.note);
        let end = filter.covered(is_joined).end;
        let owing = || progress.owing_taps.iter().filter(|&(_, &from)| from < end);
        if let Some(&from) = owing().map(|(_, from)| from).min() {
            let cause = match &Vec::from_iter(owing().map(|(name, _)| name.as_str()))[..] {
                [name] => format!("tap {name} is behind"),
                names => format!("taps {} are behind", listed(names)),
            };
            let Verdict { problem, note } = self.unwritten(&cause, from, filter.time);
            verdict.problem = verdict.problem.or(problem);
            notes.extend(note);
        }
        if self.writer == Writer::Shipper {
            let asked = filter.time.covered(false);
            let gaps =
                progress.latest_gaps.iter().filter(|(_, gap)| gap.start < asked.end && asked.start < gap.end);
            notes.extend(gaps.map(|(name, gap)| {
                let [from, to] = [gap.start, gap.end].map(time_text);
                format!("Tap {name} was last missing from {from} to {to}.")
            }));
        }
        Verdict { note: (!notes.is_empty()).then(|| notes.join(" ")), ..verdict }
    }

    fn is_silent(&self) -> bool {
        matches!(&self.stated, Stated::Progress { progress, age }
            if progress.pace != Pace::Finished && *age > self.writer.patience())
    }

    fn last_heard(&self) -> Option<SystemTime> {
        let Stated::Progress { progress, age } = &self.stated else { return None };
        let is_old = progress.pace == Pace::Finished && *age > self.writer.patience();
        progress.last_heard.or(is_old.then(|| SystemTime::now() - *age))
    }

    /// With `reads_on`, the answer also has files from after `time`.
    fn judge(&self, kind: FileKind, time: TimeRange, reads_on: bool) -> Verdict {
        let problem =
            |text| Verdict { problem: Some(Problem { location: self.location.clone(), text }), note: None };
        let progress = match &self.stated {
            Stated::Nothing => return Verdict::default(),
            Stated::Damaged => return problem(DAMAGED.into()),
            Stated::Progress { progress, .. } => progress,
        };
        let asked = time.covered(reads_on);
        let end = asked.end;
        if let Some(minutes) = spans_text(&progress.late(kind).clipped(asked.clone())) {
            return problem(match self.writer {
                Writer::Cluster => {
                    format!("files of {minutes} are overdue, and wait in the cluster's outbox")
                }
                Writer::Shipper => format!("a file with records of {minutes} has not been shipped"),
            });
        }
        if let Some(minutes) = spans_text(&progress.lost_records.clipped(asked)) {
            return problem(format!(
                "it may lack records of {minutes}, which left the sink before it had them"
            ));
        }
        let cause = match (self.writer, self.is_silent()) {
            _ if end <= progress.open_from => return Verdict::default(),
            (_, false) if progress.pace != Pace::Behind => {
                return Verdict { problem: None, note: self.last_heard().map(as_of_note) };
            }
            (Writer::Cluster, false) => "the cluster's commits are behind",
            (Writer::Cluster, true) => "the cluster has stopped, or no longer reaches this sink",
            (Writer::Shipper, false) => "the shipper or its cluster is behind, or that cluster has stopped",
            (Writer::Shipper, true) => "no shipper has reached the table of late",
        };
        self.unwritten(cause, progress.open_from, time)
    }

    /// The verdict on a question about `time`, while files of the time from `open_from` on are yet to be written.
    fn unwritten(&self, cause: &str, open_from: CaptureTime, time: TimeRange) -> Verdict {
        let since = match open_from {
            CaptureTime::ZERO => String::new(),
            from => format!(" from {} on", time_text(from)),
        };
        // A cluster that was switched off, and a backup of its sink, stay silent for good. Reading all of those is no error.
        if time.to > Some(open_from) {
            let text = format!("{cause}, so files may be missing{since}");
            Verdict { problem: Some(Problem { location: self.location.clone(), text }), note: None }
        } else {
            Verdict { problem: None, note: Some(format!("The answer may not be whole{since}: {cause}.")) }
        }
    }
}

const DAMAGED: &str =
    "it is damaged, so nothing shows whether all files have arrived. If its writer no longer runs, delete it";

/// From the first of the spans to the last, if there are any.
pub fn spans_text(spans: &Spans) -> Option<String> {
    let all = spans.iter().reduce(|first, next| first.start..next.end)?;
    Some(match all.end {
        CaptureTime::MAX if all.start == CaptureTime::ZERO => "any time".into(),
        CaptureTime::MAX => format!("{} and later", time_text(all.start)),
        end if all.start == CaptureTime::ZERO => format!("any time before {}", time_text(end)),
        end => minutes_text(minute_of(all.start)..minutes_until(end)),
    })
}

fn as_of_note(last_heard: SystemTime) -> String {
    let since_epoch = last_heard.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let time = time_text(CaptureTime::ZERO + Micros::from_duration(since_epoch));
    format!("The answer is as of {time}, when all input had been written. It lacks any that came later.")
}

fn time_text(time: CaptureTime) -> String {
    Value::Time(time.floor(SECOND)).for_table()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether there is a problem, and a note. The cluster has come to minute 10.
    fn doubts(pace: Pace, age_s: u64, late: Range<u64>, minutes: Range<u64>) -> (bool, bool) {
        let mut progress = Progress { pace, open_from: minute_start(10), ..Progress::default() };
        progress.late_summaries.insert(minute_start(late.start)..minute_start(late.end));
        let stated = Stated::Progress { progress, age: Duration::from_secs(age_s) };
        let verdict =
            Evidence { writer: Writer::Cluster, location: String::new(), stated }.of_minutes(minutes);
        (verdict.problem.is_some(), verdict.note.is_some())
    }

    #[test]
    fn a_cluster_that_is_on_time_or_has_finished_leaves_no_doubt() {
        for minutes in [0..u64::MAX, 0..10, 9..20, 15..u64::MAX] {
            assert_eq!(doubts(Pace::OnTime, 9, 0..0, minutes.clone()), (false, false));
            assert_eq!(doubts(Pace::Finished, 9, 0..0, minutes), (false, false));
        }
    }

    #[test]
    fn an_answer_gives_the_time_at_which_a_finished_writer_was_last_heard_of() {
        let answers = [0..10, 0..11, 0..u64::MAX].map(|minutes| doubts(Pace::Finished, 10, 0..0, minutes));
        assert_eq!(answers, [(false, false), (false, true), (false, true)]);
    }

    #[test]
    fn a_search_names_a_tap_that_owes_time_of_its_range_and_no_other_search_does() {
        let mut progress =
            Progress { pace: Pace::OnTime, open_from: minute_start(10), ..Progress::default() };
        progress.owing_taps.insert("b".into(), minute_start(8));
        progress.latest_gaps.insert("c".into(), minute_start(2)..minute_start(3));
        let ask = |writer, from: u64, to: Option<u64>| {
            let stated = Stated::Progress { progress: progress.clone(), age: Duration::ZERO };
            let time = TimeRange { from: Some(minute_start(from)), to: to.map(minute_start) };
            let filter = RecordFilter { time, ..RecordFilter::default() };
            Evidence { writer, location: String::new(), stated }.of_search(&filter, false)
        };
        for writer in [Writer::Cluster, Writer::Shipper] {
            assert_eq!(ask(writer, 3, Some(8)), Verdict::default());
            assert!(ask(writer, 3, Some(9)).problem.unwrap().text.starts_with("tap b is behind"));
            let Verdict { problem, note } = ask(writer, 3, None);
            assert!(problem.is_none() && note.unwrap().ends_with("00:08:00Z on: tap b is behind."));
        }
        assert!(ask(Writer::Shipper, 0, Some(8)).note.unwrap().starts_with("Tap c was last missing from"));
    }

    #[test]
    fn late_files_spoil_just_the_answers_that_cover_them() {
        let answers =
            [0..3, 0..4, 4..u64::MAX, 5..u64::MAX].map(|minutes| doubts(Pace::OnTime, 0, 3..5, minutes).0);
        assert_eq!(answers, [false, true, true, false]);
    }

    #[test]
    fn behind_a_silent_or_slow_cluster_an_answer_holds_only_as_far_as_that_has_come() {
        for (pace, age_s) in [(Pace::OnTime, 10), (Pace::Behind, 0)] {
            let answers = [0..10, 0..11, 0..u64::MAX].map(|minutes| doubts(pace, age_s, 0..0, minutes));
            assert_eq!(answers, [(false, false), (true, false), (false, true)]);
        }
    }
}
