//! Decides whether a direction that a tap has [lost](LostDirection) has only taken another route.
//!
//! Then another tap shows it. If none does, the mirror may have failed, and that time is a gap of the tap. One shard may
//! have too few of the tap's connections to tell, so all the shards of a process count them together. They count again
//! at growing intervals, until the direction has shown elsewhere.
//!
//! Endpoints go on without a mirror, but stall before a dead link. Stalled connections thus say nothing of the mirror,
//! and where there are many, the shards count for as long as the tap lacks the direction.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_packet::{FlowKey, TapId};
use crosstap_record::{Direction, Ending, Path, Record};
use crosstap_slice::LostDirection;
use crosstap_tcp::Connection;
use crosstap_timing::{CaptureTime, MICROSECOND, MINUTE, Micros, SECOND};

use crate::lost_parts::{PartCount, PartHistory};
use crate::{Inspector, ScanCursor, Tracker};

/// The loss began within this time of its span's start. The count is of the connections that have had a packet since.
const ONSET: Micros = Micros::from_secs(2);
/// A tap may take so long to tell of it.
const UNTOLD: Micros = LostDirection::TOLD_WITHIN.plus(ONSET);
/// A tap's gap that has begun so long before leaves too few whole connections to compare with.
const LONG_GAP: Micros = Micros::from_secs(5);
const FIRST_COUNT: Micros = SECOND;
/// A shard counts about so many at most.
const PLENTY: u32 = 64;
/// For a part of a tap, it looks at a sample of about so many of all its connections.
const PART_SAMPLE: u64 = 8192;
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
pub struct LostDirections(BTreeMap<(TapId, CaptureTime), Inquiry>);

/// Where do the connections of a tap have the direction that it has lost `since` some time?
#[derive(Clone, Copy, Debug)]
pub struct Question {
    tap: TapId,
    since: CaptureTime,
    /// Only those count that have had a packet from this time on.
    from: CaptureTime,
    part: Option<PartQuestion>,
}

#[derive(Clone, Copy, Debug)]
struct PartQuestion {
    /// The part may be whole again from this time on.
    until: CaptureTime,
    /// Where the shard stands, in the first count.
    first_at: Option<CaptureTime>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Whereabouts {
    elsewhere: u32,
    nowhere: u32,
    /// New connections that the tap shows both ways after all.
    here: u32,
    /// Those whose endpoints are themselves waiting for a packet. They are in none of the above.
    stalled: u32,
    /// Those that it showed both ways until the loss, and which have ended with nothing missing or have not.
    ended: u32,
    broken: u32,
    /// Those that it showed one way before the loss.
    earlier_elsewhere: u32,
    earlier_nowhere: u32,
    part: PartCount,
}

struct Inquiry {
    span: Range<CaptureTime>,
    both_ways_percent: Option<u8>,
    part: PartHistory,
    /// `None` once the direction has shown elsewhere, or was not lost.
    count: Option<Count>,
    gap: Option<Gap>,
    /// A count has found many connections stalled. The mirror may yet stay without the direction when they go on.
    has_outage: bool,
}

struct Count {
    from: CaptureTime,
    due: CaptureTime,
    answers: BTreeMap<u16, Whereabouts>,
}

/// What a count says of the direction.
#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Found,
    Lost,
    Unsure,
    /// No connection too many lacks it so far, but there is an outage or has been.
    Blocked,
}

struct Gap {
    /// The end of time, until two counts in a row have found the direction.
    until: CaptureTime,
    is_doubted: bool,
    /// Each shard has been given it up to some time.
    given: BTreeMap<u16, CaptureTime>,
}

impl LostDirections {
    /// `heard_at` is the capture time of the packets that it came with.
    pub fn handle_loss(&mut self, tap: TapId, lost: &LostDirection, heard_at: CaptureTime) {
        let start = lost.span.start.max(heard_at.saturating_sub(REACH));
        let (from, due) = match lost.both_ways_percent {
            Some(_) => (ONSET, ONSET + FIRST_COUNT),
            None => (Micros::ZERO, LostDirection::TOLD_WITHIN),
        };
        // A tap's only mirror may tell of it a moment before the whole tap does.
        let is_whole_taps = |known: &Inquiry| {
            lost.both_ways_percent.is_some() && known.both_ways_percent.is_none() && known.part.is_new()
        };
        if self.0.get(&(tap, lost.span.start)).is_some_and(is_whole_taps) {
            self.0.remove(&(tap, lost.span.start));
        }
        let inquiry = self.0.entry((tap, lost.span.start)).or_insert(Inquiry {
            span: start..start,
            both_ways_percent: lost.both_ways_percent,
            part: PartHistory::default(),
            count: Some(Count::new(start.saturating_add(from), start.saturating_add(due))),
            gap: None,
            has_outage: false,
        });
        inquiry.span.end = inquiry.span.end.max(lost.span.end);
    }

    /// The earliest position at which a shard has a question to answer.
    pub fn next_due(&self) -> Option<CaptureTime> {
        self.0.values().filter_map(Inquiry::next_count).map(|count| count.due).min()
    }

    /// No gap will be found to begin before this time, once the taps have told all that they know at `position`.
    pub fn undecided_from(&self, position: CaptureTime) -> CaptureTime {
        let open = self.0.values().filter(|inquiry| inquiry.next_count().is_some() && inquiry.gap.is_none());
        let earliest = open.map(|inquiry| inquiry.span.start).fold(position.saturating_sub(UNTOLD), Ord::min);
        earliest.max(position.saturating_sub(REACH))
    }

    pub fn questions(&self, shard: u16, position: CaptureTime) -> Vec<Question> {
        let ask = |(&(tap, since), inquiry): (&_, &Inquiry)| {
            let count = inquiry.next_count()?;
            let part = PartQuestion {
                until: inquiry.span.end.min(position),
                first_at: inquiry.part.is_new().then_some(position),
            };
            (count.due <= position && !count.answers.contains_key(&shard)).then_some(Question {
                tap,
                since,
                from: count.from,
                part: inquiry.both_ways_percent.is_none().then_some(part),
            })
        };
        self.0.iter().filter_map(ask).collect()
    }

    /// Takes what one of so many `shards` has counted at its `position`.
    pub fn handle_answer(
        &mut self,
        (question, answer): (Question, Whereabouts),
        (shard, shards): (u16, usize),
        position: CaptureTime,
    ) {
        let Some(inquiry) = self.0.get_mut(&(question.tap, question.since)) else { return };
        let Some(count) = inquiry.count.as_mut().filter(|count| count.from == question.from) else { return };
        count.answers.insert(shard, answer);
        let age = position.saturating_since(inquiry.span.start);
        let (is_complete, has_gap) = (count.answers.len() >= shards, inquiry.gap.is_some());
        let finding = match inquiry.both_ways_percent {
            Some(percent) => count.finding(percent.into(), age, is_complete, has_gap, inquiry.has_outage),
            None if !is_complete => None,
            None => {
                let mut sum = PartCount::default();
                count.answers.values().for_each(|answer| sum += answer.part);
                let span = inquiry.span.end.min(position).saturating_since(count.from);
                let is_lost = inquiry.part.is_lost(&sum, span, if age >= PATIENCE { FEW } else { SURE });
                // The connections from before so old a loss are gone, so only the shards' own gaps can tell.
                let is_stale = inquiry.span.start > question.since && sum.had_gap == 0;
                Some(match has_gap {
                    true if inquiry.part.is_found(&sum, SURE) => Finding::Found,
                    false if is_lost && !is_stale => Finding::Lost,
                    false if age >= PATIENCE => Finding::Found,
                    _ if sum.is_plenty(PLENTY) && has_gap => Finding::Lost,
                    _ => Finding::Unsure,
                })
            }
        };
        let Some(finding) = finding else { return };
        if finding == Finding::Blocked {
            let wait = (position.saturating_since(question.since) / 2).min(PATIENCE);
            (inquiry.span.start, inquiry.has_outage) = (count.from, true);
            inquiry.count = Some(Count::new(position, position.saturating_add(wait)));
            return;
        }
        let (is_found, is_lost) = (finding == Finding::Found, finding == Finding::Lost);
        // A count that decides nothing is repeated for a longer time. Its start tells each count's answers from the last's.
        let from = if is_found || is_lost { position } else { count.from + MICROSECOND };
        inquiry.count = Some(Count::new(from, position.saturating_add(age / 2)));
        match &mut inquiry.gap {
            None if is_found => inquiry.count = None,
            None if is_lost => {
                inquiry.gap = Some(Gap { until: CaptureTime::MAX, is_doubted: false, given: BTreeMap::new() })
            }
            Some(gap) if is_found && gap.is_doubted => (gap.until, inquiry.count) = (position, None),
            Some(gap) => gap.is_doubted = is_found,
            None => {}
        }
    }

    /// The gaps before `to` that a shard has yet to be given.
    pub fn gaps(&mut self, shard: u16, to: CaptureTime) -> Vec<(TapId, Range<CaptureTime>)> {
        let mut gaps = Vec::new();
        for (&(tap, _), Inquiry { span, gap, .. }) in &mut self.0 {
            let Some(gap) = gap else { continue };
            let (from, until) =
                (gap.given.entry(shard).or_insert(span.start), span.end.min(gap.until).min(to));
            if *from < until {
                gaps.push((tap, std::mem::replace(from, until)..until));
            }
        }
        self.0.retain(|_, inquiry| to.saturating_since(inquiry.span.end) < KEPT);
        gaps
    }
}

impl Inquiry {
    /// There is none for a time in which the tap had both ways again.
    fn next_count(&self) -> Option<&Count> {
        self.count
            .as_ref()
            .filter(|count| (self.gap.is_none() && !self.has_outage) || count.from < self.span.end)
    }
}

impl Count {
    fn new(from: CaptureTime, due: CaptureTime) -> Count {
        Count { from, due, answers: BTreeMap::new() }
    }

    /// For a whole tap, which showed so many `percent` of its connections both ways. `None` while it needs more answers.
    fn finding(
        &self,
        percent: u32,
        age: Micros,
        is_complete: bool,
        has_gap: bool,
        had_outage: bool,
    ) -> Option<Finding> {
        let sum = |part: fn(&Whereabouts) -> u32| self.answers.values().map(part).sum::<u32>();
        // A return after a short loss must not make up for it.
        let here = if has_gap || had_outage { sum(|answer| answer.here) } else { 0 };
        let nowhere = sum(|answer| answer.nowhere);
        let all = nowhere + here + sum(|answer| answer.elsewhere);
        // Some connections always had a direction at no tap. A failure adds all that the tap showed both ways.
        let allowed = all * (percent / 2).clamp(1, MOST_LACKING_PERCENT) / 100;
        if !is_complete && allowed < 4 * SURE {
            return None;
        }
        // Two-way traffic may simply be over, and leave those that always lacked a direction.
        let earlier_nowhere = sum(|answer| answer.earlier_nowhere);
        let earlier = earlier_nowhere + sum(|answer| answer.earlier_elsewhere);
        let is_as_before = sum(|answer| answer.broken) == 0
            && sum(|answer| answer.ended) >= FEW
            && earlier_nowhere >= SURE
            && 2 * u64::from(nowhere) * u64::from(earlier) <= 3 * u64::from(earlier_nowhere) * u64::from(all);
        let is_sure = nowhere >= SURE || (age >= PATIENCE && nowhere >= FEW.min(all));
        let has_outage = !has_gap && (had_outage || sum(|answer| answer.stalled) >= FEW.max(allowed));
        Some(match () {
            _ if nowhere <= allowed && has_outage => Finding::Blocked,
            _ if (nowhere <= allowed && allowed >= SURE) || (is_as_before && !has_gap && !has_outage) => {
                Finding::Found
            }
            _ if nowhere > allowed && is_sure => Finding::Lost,
            _ => Finding::Unsure,
        })
    }
}

impl Tracker {
    /// It reads the open connections until it has found plenty of the tap's.
    pub fn answer(&mut self, question: Question) -> (Question, Whereabouts) {
        if let Some(part) = question.part {
            return (
                question,
                Whereabouts { part: self.count_for(question, part), ..Whereabouts::default() },
            );
        }
        let (mut cursor, mut answer) =
            (ScanCursor::default(), Answer { question, found: Whereabouts::default(), is_stalled: false });
        while !self.inspect(&mut cursor, &mut answer)
            && answer.found.elsewhere + answer.found.nowhere + answer.found.here < PLENTY
        {}
        (question, answer.found)
    }

    fn count_for(&mut self, Question { tap, since, from, .. }: Question, part: PartQuestion) -> PartCount {
        let mut answer = PartAnswer {
            tap,
            spans: [since..since.saturating_add(ONSET), from..part.until],
            one_in: (self.stats().half_open + self.stats().established).div_ceil(PART_SAMPLE).max(1),
            unanswered: None,
            count: PartCount::default(),
        };
        let mut cursor = ScanCursor::default();
        while !self.inspect(&mut cursor, &mut answer) {}
        let marks = &mut self.state.marks;
        match part.first_at {
            // Another node has judged it.
            Some(now) if now.saturating_since(since) > PATIENCE => {
                let had_gap = marks.has_lost_direction(tap, now.saturating_sub(2 * PATIENCE)..now);
                answer.count.had_gap = had_gap.into();
            }
            // The part has not come back with the rest of its tap.
            Some(_) if marks.has_gap_at(tap, since) => {
                answer.count.began_in_gap = 1;
                answer.count.had_gap = marks.has_gap_at(tap, since.saturating_sub(LONG_GAP)).into();
            }
            _ => {}
        }
        answer.count
    }
}

fn is_stray(record: &Record) -> bool {
    record.path == Path::NoReply || record.c2s.packets + record.s2c.packets < 2
}

struct PartAnswer {
    tap: TapId,
    spans: [Range<CaptureTime>; 2],
    one_in: u64,
    /// Of the connection that is taken next.
    unanswered: Option<u32>,
    count: PartCount,
}

impl Inspector for PartAnswer {
    fn wants(&self, key: &FlowKey) -> bool {
        let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        key.as_bytes().iter().fold(0, mix) <= u64::MAX / self.one_in
    }

    fn look_at(&mut self, connection: &Connection) {
        self.unanswered = connection.unanswered_bytes();
    }

    fn take(&mut self, _: (FlowKey, u8), record: Record) {
        let unanswered = self.unanswered.take();
        if !is_stray(&record) {
            self.count.add(&record, unanswered, self.tap, self.spans.clone());
        }
    }
}

struct Answer {
    question: Question,
    found: Whereabouts,
    /// Of the connection that is taken next.
    is_stalled: bool,
}

impl Inspector for Answer {
    fn wants(&self, _: &FlowKey) -> bool {
        true
    }

    fn look_at(&mut self, connection: &Connection) {
        self.is_stalled = connection.is_stalled();
    }

    fn take(&mut self, _: (FlowKey, u8), record: Record) {
        let Answer { question: Question { tap, since, from, .. }, found, is_stalled } = self;
        let Record { c2s, s2c, .. } = &record;
        let is_stalled = std::mem::take(is_stalled) || record.handshake.is_pending();
        let is_here = |side: &Direction| side.taps.contains(tap);
        if !(is_here(c2s) || is_here(s2c)) {
            return;
        }
        if is_stray(&record) {
            found.stalled += u32::from(is_stalled && c2s.packets > 1 && record.last_seen >= *from);
            return;
        }
        // A tap in series with this one has always shown the lost direction. One that shares its packets may have all now.
        let is_elsewhere = |(kept, lost): (&Direction, &Direction)| {
            let is_sprayed = kept.taps.len() > 1 && 2 * kept.sightings < 3 * kept.packets;
            let shows_it =
                |other| !kept.taps.contains(other) || (other != tap && is_sprayed && !record.lacks_bytes());
            is_here(kept) && lost.taps.iter().any(shows_it)
        };
        let is_elsewhere = [(c2s, s2c), (s2c, c2s)].into_iter().any(is_elsewhere);
        let (has_both, is_new) =
            (is_here(c2s) && is_here(s2c), record.first_seen >= since.saturating_add(ONSET));
        if has_both && !is_new && record.last_seen >= *since {
            let has_ended =
                record.ending != Ending::Idle && !record.lacks_bytes() && record.last_seen < *from;
            *if has_ended { &mut found.ended } else { &mut found.broken } += 1;
        } else if !has_both && record.first_seen < *since {
            *if is_elsewhere { &mut found.earlier_elsewhere } else { &mut found.earlier_nowhere } += 1;
        }
        *match () {
            _ if record.last_seen < *from => return,
            _ if is_stalled => &mut found.stalled,
            _ if is_elsewhere => &mut found.elsewhere,
            _ if is_new && has_both && !record.lacks_bytes() => &mut found.here,
            _ => &mut found.nowhere,
        } += 1;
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
            &LostDirection { span: LOST_AT..CaptureTime::MAX, both_ways_percent: Some(50) },
            LOST_AT,
        );
        (0..100).find_map(|second| {
            let (position, &(_, elsewhere, nowhere)) =
                (LOST_AT + second * SECOND, counts.iter().rfind(|count| count.0 <= second)?);
            for shard in 0..2 {
                for question in inquiries.questions(shard, position) {
                    inquiries.handle_answer(
                        (question, Whereabouts { elsewhere, nowhere, ..Whereabouts::default() }),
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
    fn many_connections_decide_at_once() {
        assert_eq!(first_gap(&[(0, 10, 10)]), Some((3, LOST_AT)));
        assert_eq!(first_gap(&[(0, 18, 2), (10, 0, 20)]), None);
    }

    #[test]
    fn a_few_connections_at_another_tap_prove_no_change_of_route() {
        assert!(matches!(first_gap(&[(0, 2, 0), (20, 1, 2)]), Some((20..=32, LOST_AT))));
        assert_eq!(first_gap(&[(0, 2, 0)]), None);
    }
}
