//! Decides whether a direction that a tap has [lost](LostDirection) has only taken another route.
//!
//! Then another tap shows it. If none does, the mirror may have failed, and that time is a gap of the tap. One shard may
//! have too few of the tap's connections to tell, so all the shards of a process count them together.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_packet::{FlowKey, TapId};
use crosstap_record::{Path, Record};
use crosstap_slice::LostDirection;
use crosstap_timing::{CaptureTime, MINUTE, Micros, SECOND};

use crate::{Inspector, ScanCursor, Tracker};

/// The loss began within this time of its span's start. The count is of the connections that have had a packet since.
const ONSET: Micros = Micros::from_secs(2);
const FIRST_COUNT: Micros = ONSET.plus(SECOND);
/// A shard counts about so many at most.
const PLENTY: u32 = 64;
/// The share that lacks a direction is sure if so many do, or were allowed to. A few will do for a gap after a wait.
const SURE: u32 = 8;
const FEW: u32 = 3;
const PATIENCE: Micros = Micros::from_secs(8);
/// More connections than this lack a direction only if something is wrong.
const MOST_LACKING_PERCENT: u32 = 25;
/// A loss that is first heard of when it is older than this is a gap only so far back. Other nodes had the shards then,
/// or the tap had too little traffic to tell.
const REACH: Micros = MINUTE;
/// A loss is kept for so long after its end, for shards that trail.
const KEPT: Micros = MINUTE.times(10);

/// Give it what the taps say. Before a shard moves on, give it that shard's [`Whereabouts`] for each of its
/// [`questions`](Self::questions), and declare its [`gaps`](Self::gaps).
#[derive(Default)]
pub struct LostDirections(BTreeMap<Question, Inquiry>);

/// Where do the connections of a tap have the direction that it has lost since this time?
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Question {
    tap: TapId,
    since: CaptureTime,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Whereabouts {
    elsewhere: u32,
    nowhere: u32,
}

struct Inquiry {
    span: Range<CaptureTime>,
    both_ways_percent: u32,
    finding: Finding,
}

enum Finding {
    Open {
        due: CaptureTime,
        answers: BTreeMap<u16, Whereabouts>,
    },
    Rerouted,
    /// Each shard has been given the gap up to some time.
    Gap(BTreeMap<u16, CaptureTime>),
}

impl LostDirections {
    /// `heard_at` is the capture time of the packets that it came with.
    pub fn handle_loss(&mut self, tap: TapId, lost: &LostDirection, heard_at: CaptureTime) {
        let start = lost.span.start.max(heard_at.saturating_sub(REACH));
        let inquiry = self.0.entry(Question { tap, since: lost.span.start }).or_insert(Inquiry {
            span: start..start,
            both_ways_percent: lost.both_ways_percent.into(),
            finding: Finding::Open { due: start.saturating_add(FIRST_COUNT), answers: BTreeMap::new() },
        });
        inquiry.span.end = inquiry.span.end.max(lost.span.end);
    }

    /// The earliest position at which a shard has a question to answer.
    pub fn next_due(&self) -> Option<CaptureTime> {
        let due = |inquiry: &Inquiry| {
            if let Finding::Open { due, .. } = inquiry.finding { Some(due) } else { None }
        };
        self.0.values().filter_map(due).min()
    }

    pub fn questions(&self, shard: u16, position: CaptureTime) -> Vec<Question> {
        let is_asked = |finding: &Finding| matches!(finding, Finding::Open { due, answers } if *due <= position && !answers.contains_key(&shard));
        self.0
            .iter()
            .filter(|(_, inquiry)| is_asked(&inquiry.finding))
            .map(|(&question, _)| question)
            .collect()
    }

    /// Takes what one of so many `shards` has counted at its `position`.
    pub fn handle_answer(
        &mut self,
        (question, answer): (Question, Whereabouts),
        (shard, shards): (u16, usize),
        position: CaptureTime,
    ) {
        let Some(Inquiry { span, both_ways_percent, finding }) = self.0.get_mut(&question) else { return };
        let Finding::Open { due, answers } = finding else { return };
        answers.insert(shard, answer);
        let nowhere: u32 = answers.values().map(|answer| answer.nowhere).sum();
        let all = nowhere + answers.values().map(|answer| answer.elsewhere).sum::<u32>();
        // Some connections always had a direction at no tap. A failure adds all that the tap showed both ways.
        let allowed = all * (*both_ways_percent / 2).clamp(1, MOST_LACKING_PERCENT) / 100;
        let (is_complete, age) = (answers.len() >= shards, position.saturating_since(span.start));
        let is_clear = nowhere >= SURE || (is_complete && age >= PATIENCE && nowhere >= FEW.min(all));
        if nowhere > allowed && is_clear && (is_complete || allowed >= SURE) {
            *finding = Finding::Gap(BTreeMap::new());
        } else if nowhere <= allowed && allowed >= SURE {
            *finding = Finding::Rerouted;
        } else if is_complete {
            *due = position.saturating_add(age / 2);
            answers.clear();
        }
    }

    /// The gaps before `to` that a shard has yet to be given.
    pub fn gaps(&mut self, shard: u16, to: CaptureTime) -> Vec<(TapId, Range<CaptureTime>)> {
        self.0.retain(|_, inquiry| to.saturating_since(inquiry.span.end) < KEPT);
        let mut gaps = Vec::new();
        for (question, Inquiry { span, finding, .. }) in &mut self.0 {
            let Finding::Gap(given) = finding else { continue };
            let (from, until) = (given.entry(shard).or_insert(span.start), span.end.min(to));
            if *from < until {
                gaps.push((question.tap, std::mem::replace(from, until)..until));
            }
        }
        gaps
    }
}

impl Tracker {
    /// It reads the open connections until it has found plenty of the tap's.
    pub fn answer(&mut self, question: Question) -> (Question, Whereabouts) {
        let (mut cursor, mut count) = (ScanCursor::default(), Count(question, Whereabouts::default()));
        while !self.inspect(&mut cursor, &mut count) && count.1.elsewhere + count.1.nowhere < PLENTY {}
        (question, count.1)
    }
}

struct Count(Question, Whereabouts);

impl Inspector for Count {
    fn wants(&self, _: &FlowKey) -> bool {
        true
    }

    fn take(&mut self, _: (FlowKey, u8), record: Record) {
        let (Count(Question { tap, since }, whereabouts), taps) =
            (self, [&record.c2s.taps, &record.s2c.taps]);
        let is_counted = record.path != Path::NoReply
            && record.last_seen >= since.saturating_add(ONSET)
            && taps.iter().any(|taps| taps.contains(tap));
        // The tap may have shown the lost direction earlier, and a tap in series shows both.
        let is_elsewhere = |[kept, lost]: [usize; 2]| {
            taps[kept].contains(tap) && taps[lost].iter().any(|other| !taps[kept].contains(other))
        };
        if is_counted {
            let is_found = [[0, 1], [1, 0]].into_iter().any(is_elsewhere);
            *if is_found { &mut whereabouts.elsewhere } else { &mut whereabouts.nowhere } += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOST_AT: CaptureTime = CaptureTime::from_secs(1000);

    /// The first gap that two shards get, if each has these counts from so many seconds after the loss on.
    fn first_gap(counts: &[(u64, u32, u32)]) -> Option<(u64, CaptureTime)> {
        let mut inquiries = LostDirections::default();
        inquiries.handle_loss(
            7,
            &LostDirection { span: LOST_AT..CaptureTime::MAX, both_ways_percent: 50 },
            LOST_AT,
        );
        (0..100).find_map(|second| {
            let (position, &(_, elsewhere, nowhere)) =
                (LOST_AT + second * SECOND, counts.iter().rfind(|count| count.0 <= second)?);
            for shard in 0..2 {
                for question in inquiries.questions(shard, position) {
                    inquiries.handle_answer(
                        (question, Whereabouts { elsewhere, nowhere }),
                        (shard, 2),
                        position,
                    );
                }
            }
            let [first, second_shards] = [0, 1].map(|shard| inquiries.gaps(shard, position));
            assert_eq!(first, second_shards);
            first.first().map(|(_, gap)| (second, gap.start))
        })
    }

    #[test]
    fn many_connections_decide_at_once_and_for_good() {
        assert_eq!(first_gap(&[(0, 10, 10)]), Some((3, LOST_AT)));
        assert_eq!(first_gap(&[(0, 18, 2), (10, 0, 20)]), None);
    }

    #[test]
    fn a_few_connections_at_another_tap_prove_no_change_of_route() {
        assert!(matches!(first_gap(&[(0, 2, 0), (20, 1, 2)]), Some((20..=32, LOST_AT))));
        assert_eq!(first_gap(&[(0, 2, 0)]), None);
    }
}
