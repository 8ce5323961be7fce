//! Matches D-SACKs (RFC 2883, section 4) with the retransmissions that they report.
//!
//! A D-SACK says which bytes arrived twice. That makes a retransmission of those bytes spurious, and says nothing of
//! any other: the network may have duplicated them. So a direction remembers its latest repeats until they are reported.
//! It remembers reports too, since a fast clock shows them before their repeats, and retransmissions into holes, whose
//! originals may yet come.

mod cut;
mod observe;
mod packed;

use crosstap_packet::Segment;
use crosstap_timing::ShortMicros;
use smallvec::SmallVec;

use crate::seq::{MAX_WINDOW, SegmentExt, SeqNumber, ShortTime};

pub use self::cut::{CutSacks, may_hide_dsack};
pub use self::packed::{PackedRuns, Unmatched};

/// No search covers more runs than this.
const MAX_RUNS: usize = 256;
/// A retransmission can wait in a queue for this long after its original was acknowledged.
const MAX_REPORT_DELAY: ShortMicros = ShortMicros::from_secs(3);
/// [`Unmatched`] runs in the form in which they can be changed, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ResentRuns {
    runs: SmallVec<[ResentRun; 8]>,
    /// The end of the last run of repeats that was given up because the list was full.
    forgotten: Option<SeqNumber>,
}

/// Adjoining segments of one size that were retransmitted, or bytes that were reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResentRun {
    start: SeqNumber,
    end: SeqNumber,
    /// Its segments, or the bytes of a report.
    count: u32,
    kind: RunKind,
    /// When it was first found acknowledged.
    acked: Option<ShortTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RunKind {
    Repeat,
    Report,
    /// A retransmission into a hole. Its D-SACK takes nothing from the loss behind the taps.
    Fill,
    /// A repeat that is known to be spurious. It takes the next report of its bytes, which then counts for nothing.
    Needless,
}

impl ResentRun {
    fn len(&self) -> u64 {
        (self.end - self.start).into()
    }

    fn segment_len(&self) -> u32 {
        (self.end - self.start) / self.count.max(1)
    }

    /// How many of its segments lie mostly before `seq`. Those of a merged frame may differ in length.
    fn count_before(&self, seq: SeqNumber) -> u32 {
        let bytes = u64::from(seq - self.start).min(self.len());
        ((bytes * u64::from(self.count) + self.len() / 2) / self.len().max(1)) as u32
    }

    /// Its parts before, in and after `start..end`, which lies within it. Any may be empty. A lone segment that is only
    /// partly in that range stays outside it, since its other bytes may have been needed.
    fn split(self, start: SeqNumber, end: SeqNumber) -> [ResentRun; 3] {
        let (first, last) = match self.count {
            1 if start != self.start => (1, 1),
            1 if end != self.end => (0, 0),
            _ => (self.count_before(start), self.count_before(end)),
        };
        [
            ResentRun { end: start, count: first, ..self },
            ResentRun { start, end, count: last.saturating_sub(first), ..self },
            ResentRun { start: end, count: self.count - last, ..self },
        ]
    }

    fn overlaps(&self, start: SeqNumber, end: SeqNumber) -> bool {
        self.end.is_after(start) && end.is_after(self.start)
    }

    fn has_resent(&self, segment: &Segment) -> bool {
        self.kind != RunKind::Report && self.overlaps(segment.seq(), segment.end())
    }

    /// The number and length of its segments, if they were retransmitted and end at `seq`.
    pub(super) fn resent_up_to(&self, seq: SeqNumber) -> Option<(u32, u32)> {
        (self.kind != RunKind::Report && self.end == seq).then(|| (self.count, self.segment_len()))
    }

    /// Its start, if it has retransmitted segments of `len` bytes, and one of them ends at `seq`.
    pub(super) fn leads_to(&self, seq: SeqNumber, len: u32) -> Option<SeqNumber> {
        let is_even = self.segment_len() == len && (seq - self.start).is_multiple_of(len);
        (self.kind != RunKind::Report && is_even && seq.is_within(self.start, self.end)).then_some(self.start)
    }

    /// Takes in the `next` run if that continues it.
    fn try_join(&mut self, next: &ResentRun) -> bool {
        let continues = (self.end, self.kind, self.acked) == (next.start, next.kind, None)
            && self.len() * u64::from(next.count) == next.len() * u64::from(self.count);
        if continues {
            (self.end, self.count) = (next.end, self.count.saturating_add(next.count));
        }
        continues
    }
}

impl ResentRuns {
    /// Newest first.
    pub(super) fn iter(&self) -> impl Iterator<Item = ResentRun> {
        self.runs.iter().rev().copied()
    }

    /// Takes in a run. Returns how many repeated segments it has shown to be spurious, and whether a part of
    /// a report may be of repeats that were given up.
    fn add(&mut self, mut new: ResentRun) -> (u32, bool) {
        let (mut reported, mut is_unsure) = (0u32, false);
        while new.count > 0 {
            let overlapping = self.runs.iter().enumerate().filter(|(_, old)| {
                matches!(
                    (old.kind, new.kind),
                    (RunKind::Repeat | RunKind::Needless, RunKind::Report)
                        | (RunKind::Report, RunKind::Repeat)
                        | (RunKind::Repeat, RunKind::Needless)
                ) && old.overlaps(new.start, new.end)
            });
            let Some((at, &old)) = overlapping.min_by_key(|(_, old)| {
                (old.start.later(new.start) - new.start, old.kind != RunKind::Needless)
            }) else {
                break;
            };
            let (start, end) = (old.start.later(new.start), old.end.earlier(new.end));
            let ([old_head, of_old, old_tail], [head, of_new, tail]) =
                (old.split(start, end), new.split(start, end));
            reported = reported.saturating_add(match old.kind {
                RunKind::Needless => 0,
                RunKind::Report => of_new.count,
                _ => of_old.count,
            });
            let needless =
                ResentRun { count: if new.kind == RunKind::Needless { of_old.count } else { 0 }, ..of_new };
            self.runs.remove(at);
            self.runs.insert_many(at, [old_head, needless, old_tail].into_iter().filter(|run| run.count > 0));
            is_unsure |= self.keep(head);
            new = tail;
        }
        is_unsure |= self.keep(new);
        let excess = self.runs.len().saturating_sub(MAX_RUNS);
        for oldest in self.runs.drain(..excess).filter(|run| run.kind == RunKind::Repeat) {
            self.forgotten = Some(self.forgotten.map_or(oldest.end, |end| end.later(oldest.end)));
        }
        (reported, is_unsure)
    }

    /// Keeps a run that nothing matches. Returns whether it may report repeats that were given up.
    fn keep(&mut self, run: ResentRun) -> bool {
        if run.count == 0 || run.kind == RunKind::Needless {
            return false;
        }
        if !self.runs.last_mut().is_some_and(|last| last.try_join(&run)) {
            self.runs.push(run);
        }
        run.kind == RunKind::Report && self.forgotten.is_some_and(|end| end.is_after(run.start))
    }

    /// Drops the runs that nothing will match any more. Where no acknowledgements are seen, that is all of them.
    pub(super) fn sweep(
        &mut self,
        next: SeqNumber,
        ack: Option<SeqNumber>,
        now: ShortTime,
        lag: ShortMicros,
    ) {
        self.runs.retain_mut(|run| {
            if ack.is_none_or(|ack| !run.end.is_after(ack)) {
                run.acked.get_or_insert(now);
            }
            // A report can trail the stream by two windows, and a fast clock can put it one ahead.
            (next + MAX_WINDOW) - run.end <= 3 * MAX_WINDOW + MAX_WINDOW / 2
                && run.acked.is_none_or(|acked| now - acked <= lag + MAX_REPORT_DELAY)
        });
        self.forgotten = self.forgotten.filter(|&end| next - end <= MAX_WINDOW);
    }
}
