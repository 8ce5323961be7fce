//! Turns the gaps and the owed time that a worker passes into each minute's [`Absence`] rows.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_record::DebtNews;
use crosstap_timing::{CaptureTime, MINUTE};

use super::{Absence, Count, Merge, NO_NAME, SummaryTables, file};
use crate::Labels;
use crate::layout::{minute_of, minute_start, minutes_until};

/// The gaps that one worker has passed.
#[derive(Default)]
pub struct GapMinutes {
    /// The absences since the last cut, by minute and tap.
    minutes: BTreeMap<u64, BTreeMap<TapId, Absence>>,
    /// Each tap's latest gap, which comes in many pieces. With its start in every minute, a report need not read them all.
    latest: BTreeMap<TapId, Range<CaptureTime>>,
}

impl GapMinutes {
    pub fn note(&mut self, tap: TapId, gap: Range<CaptureTime>) {
        let since = self.join(tap, &gap);
        for part in by_minute(gap) {
            let earlier_minutes = part.start.floor(MINUTE).saturating_since(since) / MINUTE;
            let missing_seconds = Absence::seconds_of(part.clone());
            self.add(tap, part.start, Absence { missing_seconds, earlier_minutes, ..Absence::default() });
        }
    }

    pub fn note_debt(&mut self, tap: TapId, news: DebtNews) {
        let doubts = |count| Absence { doubts: Count(count), ..Absence::default() };
        match news {
            DebtNews::Passed(time) => by_minute(time).for_each(|part| {
                let behind_seconds = Absence::seconds_of(part.clone());
                self.add(tap, part.start, Absence { behind_seconds, ..Absence::default() });
            }),
            DebtNews::Doubted(minute) => self.add(tap, minute, doubts(1)),
            DebtNews::Settled(minute) => self.add(tap, minute, doubts(-1)),
        }
    }

    fn add(&mut self, tap: TapId, time: CaptureTime, absence: Absence) {
        self.minutes.entry(minute_of(time)).or_default().entry(tap).or_default().merge(&absence);
    }

    /// Returns the start of the gap that `piece` is a part of, as far as this worker has seen it.
    fn join(&mut self, tap: TapId, piece: &Range<CaptureTime>) -> CaptureTime {
        let latest = self.latest.entry(tap).or_insert(piece.clone());
        if piece.end < latest.start {
            return piece.start;
        }
        *latest = match piece.start <= latest.end {
            true => latest.start.min(piece.start)..latest.end.max(piece.end),
            false => piece.clone(),
        };
        latest.start
    }

    /// Takes a summary file for each minute.
    pub fn cut(&mut self, labels: &Labels) -> Vec<(u64, Vec<u8>)> {
        let encode = |(minute, taps): (u64, BTreeMap<TapId, Absence>)| {
            let mut tables = SummaryTables::default();
            for (tap, absence) in taps {
                *tables.absences.row((labels.name_ids(tap).tap, NO_NAME)) = absence;
            }
            (minute, file::encode_labelled(&tables, labels))
        };
        std::mem::take(&mut self.minutes).into_iter().map(encode).collect()
    }
}

/// The parts of `time` in its first minute, and in its [last ones](Absence::LAST_MINUTES).
fn by_minute(time: Range<CaptureTime>) -> impl Iterator<Item = Range<CaptureTime>> {
    let last_minutes = minute_start(minutes_until(time.end).saturating_sub(Absence::LAST_MINUTES));
    let part = move |from: CaptureTime| {
        (from < time.end).then(|| from..time.end.min(from.floor(MINUTE).saturating_add(MINUTE)))
    };
    std::iter::successors(part(time.start), move |own| part(own.end.max(last_minutes)))
}

#[cfg(test)]
mod tests {
    use crosstap_timing::MICROSECOND;

    use super::*;

    fn at(second: u64) -> CaptureTime {
        CaptureTime::from_secs(second)
    }

    #[test]
    fn a_gap_marks_every_second_that_it_touches_in_each_minute() {
        let mut gaps = GapMinutes::default();
        gaps.note(3, at(58) + MICROSECOND..at(122));
        gaps.note(3, at(125)..at(125) + MICROSECOND);
        let seconds: Vec<_> =
            gaps.minutes.iter().map(|(&minute, taps)| (minute, taps[&3].missing_seconds)).collect();
        assert_eq!(seconds, [(0, 0b11 << 58), (1, (1 << 60) - 1), (2, 0b10_0011)]);
    }

    #[test]
    fn a_gap_of_years_takes_an_hour_of_rows() {
        let mut gaps = GapMinutes::default();
        gaps.note(0, at(0)..at(1_800_000_030));
        assert_eq!(gaps.minutes.len(), 62);
        assert!(gaps.minutes.iter().all(|(&minute, taps)| taps[&0].earlier_minutes == minute));
    }
}
