//! One shard's answers, from a single look at a sample of its open connections.

use std::collections::BTreeSet;
use std::ops::Range;

use crosstap_packet::{FlowKey, TapId};
use crosstap_record::Record;
use crosstap_tcp::Connection;
use crosstap_timing::CaptureTime;

use super::part::{Arrivals, BEFORE, Seen};
use super::verdicts::{Loss, Tally};
use super::whole::is_stray;
use crate::{Inspector, ScanCursor, Tracker};

/// The sample has about so many.
const SAMPLE: u64 = 8192;

/// Where have the connections had a lost direction in a window of time?
#[derive(Clone, Debug)]
pub struct Question {
    pub(super) loss: Loss,
    pub(super) window: Range<CaptureTime>,
    /// The tap may have it again from this time on.
    pub(super) until: CaptureTime,
    pub(super) partners: Option<BTreeSet<TapId>>,
}

pub struct Answer {
    pub(super) loss: Loss,
    pub(super) due: CaptureTime,
    pub(super) tally: Tally,
}

struct Scan<'a> {
    tallies: Vec<(&'a Question, Tally)>,
    one_in: u64,
    /// These two are of the connection that is taken next.
    unanswered: Option<u32>,
    is_stalled: bool,
}

impl Question {
    fn while_lacking(&self) -> Range<CaptureTime> {
        self.window.start..self.window.end.min(self.until)
    }
}

impl Tracker {
    pub fn answer(&mut self, questions: &[Question]) -> Vec<Answer> {
        if questions.is_empty() {
            return Vec::new();
        }
        let one_in = (self.stats().half_open + self.stats().established).div_ceil(SAMPLE).max(1);
        let tallies = questions.iter().map(|question| (question, Tally::default())).collect();
        let (mut cursor, mut scan) =
            (ScanCursor::default(), Scan { tallies, one_in, unanswered: None, is_stalled: false });
        while !self.inspect(&mut cursor, &mut scan) {}
        let answer = |(question, mut tally): (&Question, Tally)| {
            let Loss { tap, since, both_ways_percent } = question.loss;
            let mut note = |arrivals: &mut Arrivals, time: Range<CaptureTime>| {
                arrivals.watched = time.end.saturating_since(time.start) / one_in;
                arrivals.missing = self.state.marks.missing_since(time.start, tap);
            };
            note(&mut tally.part.newer, question.while_lacking());
            if both_ways_percent.is_none() && question.partners.is_none() {
                note(&mut tally.part.before, since.saturating_sub(BEFORE)..since);
            }
            Answer { loss: question.loss, due: question.window.end, tally }
        };
        scan.tallies.into_iter().map(answer).collect()
    }
}

impl Inspector for Scan<'_> {
    fn wants(&self, key: &FlowKey) -> bool {
        let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        key.as_bytes().iter().fold(0, mix) <= u64::MAX / self.one_in
    }

    fn look_at(&mut self, connection: &Connection) {
        (self.unanswered, self.is_stalled) = (connection.unanswered_bytes(), connection.is_stalled());
    }

    fn take(&mut self, _: (FlowKey, u8), record: Record) {
        let is_stalled = std::mem::take(&mut self.is_stalled) || record.handshake.is_pending();
        let seen = Seen { record: &record, unanswered: self.unanswered.take(), is_stalled };
        for (question, tally) in &mut self.tallies {
            let Loss { tap, since, both_ways_percent } = question.loss;
            if both_ways_percent.is_some() {
                tally.whole.add(&record, is_stalled, tap, [since, question.window.start]);
            } else if !is_stray(&record) {
                tally.part.add(&seen, (tap, since), question.while_lacking(), question.partners.as_ref());
            }
        }
    }
}
