//! What all shards' counts have shown of each loss.
//!
//! Only evidence changes a verdict, so the last one stands while there is no traffic. A loss for which there is none at
//! all is a gap. A cluster keeps this in its state, where it is the same for all nodes and outlasts them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{AddAssign, Range};
use std::sync::Arc;

use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, MINUTE, Micros};
use serde::{Deserialize, Serialize};

use super::finding::{Finding, Verdict};
use super::part::{PartCase, PartCount};
use super::whole::{Whereabouts, WholeCase};

/// A verdict waits so long for evidence.
const PATIENCE: Micros = Micros::from_secs(8);
/// A shard's gap begins at most so long before it has heard of the loss. Another node had the shard then.
pub const REACH: Micros = MINUTE;
/// A loss is kept for so long after its end, for shards that trail.
pub const KEPT: Micros = MINUTE.times(10);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdicts(BTreeMap<Loss, Arc<Inquiry>>);

/// Names a [`LostDirection`](crosstap_slice::LostDirection).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Loss {
    pub tap: TapId,
    pub since: CaptureTime,
    pub both_ways_percent: Option<u8>,
}

/// What so many shards have counted in a window of time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Count {
    pub(super) loss: Loss,
    pub(super) window: Range<CaptureTime>,
    pub(super) shards: u16,
    pub(super) tally: Tally,
}

/// Only the one for the kind of loss is used, but for the taps that its newer connections were missing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub whole: Whereabouts,
    pub part: PartCount,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Inquiry {
    case: Case,
    verdict: Verdict,
    /// The start of the first count's window, and the end of the last one's that was judged.
    counted: Range<CaptureTime>,
    /// The count that some shards have yet to add to, and the processes that have.
    open: Option<(Count, BTreeSet<u16>)>,
    /// The direction was not lost before this time, but in the `gaps`.
    cleared_until: CaptureTime,
    /// While it is lost, the last one has no end.
    gaps: Vec<Range<CaptureTime>>,
    /// It takes two counts in a row to end a gap, and the last was the first.
    is_doubted: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Case {
    Whole(WholeCase),
    Part(Box<PartCase>),
}

impl Verdicts {
    /// Takes one process's count. It is judged once all of so many `shards` are in it, or a later one comes. A copy
    /// changes nothing.
    pub fn handle_count(&mut self, process: u16, count: &Count, shards: usize) {
        let inquiry = self.0.entry(count.loss).or_insert_with(|| Arc::new(Inquiry::new(count)));
        let (inquiry, due) = (Arc::make_mut(inquiry), count.window.end);
        if let Some((earlier, _)) = inquiry.open.take_if(|(open, _)| open.window.end < due) {
            inquiry.judge(earlier);
        }
        match &mut inquiry.open {
            None if due > inquiry.counted.end => inquiry.open = Some((count.clone(), [process].into())),
            Some((open, processes)) if open.window.end == due && !processes.contains(&process) => {
                processes.insert(process);
                open.shards = open.shards.saturating_add(count.shards);
                open.tally += count.tally.clone();
            }
            _ => {}
        }
        if let Some((count, _)) = inquiry.open.take_if(|(open, _)| usize::from(open.shards) >= shards) {
            inquiry.judge(count);
        }
    }

    /// Forgets the losses that ended long before every shard's `position`, unless a tap `may_go_on` with them.
    pub fn forget(&mut self, position: CaptureTime, may_go_on: impl Fn(&Loss) -> bool) {
        self.0
            .retain(|loss, inquiry| position.saturating_since(inquiry.counted.end) < KEPT || may_go_on(loss));
    }

    pub(super) fn is_undecided(&self, loss: &Loss) -> bool {
        self.0.get(loss).is_none_or(|inquiry| inquiry.verdict.is_undecided())
    }

    /// The earliest start of a gap that may yet be found. `None` while the direction is lost.
    pub(super) fn next_gap_from(&self, loss: &Loss) -> Option<CaptureTime> {
        let Some(inquiry) = self.0.get(loss) else { return Some(loss.since) };
        (inquiry.verdict != Verdict::Lost).then_some(inquiry.cleared_until)
    }

    /// In order. They hold for as long as the tap says that it lacks the direction.
    pub(super) fn gaps(&self, loss: &Loss) -> &[Range<CaptureTime>] {
        self.0.get(loss).map_or(&[], |inquiry| &inquiry.gaps)
    }

    /// See [`PartCase::partners`].
    pub(super) fn partners(&self, loss: &Loss) -> Option<BTreeSet<TapId>> {
        let Case::Part(case) = &self.0.get(loss)?.case else { return None };
        case.partners.clone()
    }
}

impl Inquiry {
    fn new(Count { loss, window, .. }: &Count) -> Inquiry {
        let whole = loss.both_ways_percent.map(|percent| Case::Whole(WholeCase::new(percent)));
        Inquiry {
            case: whole.unwrap_or_else(|| Case::Part(Box::default())),
            verdict: Verdict::Undecided,
            counted: window.start..window.start,
            open: None,
            cleared_until: loss.since,
            gaps: Vec::new(),
            is_doubted: false,
        }
    }

    fn judge(&mut self, Count { loss, window, tally, .. }: Count) {
        self.counted.end = window.end;
        if self.verdict == Verdict::Undecided && window.end.saturating_since(self.counted.start) >= PATIENCE {
            self.verdict = Verdict::Overdue;
        }
        let finding = match &mut self.case {
            Case::Whole(case) => case.judge(tally.whole, tally.part.newer.missing, self.verdict),
            Case::Part(case) => case.judge(loss.tap, tally.part, self.verdict),
        };
        match (self.verdict, finding) {
            (Verdict::Lost, Finding::Found) if self.is_doubted => {
                (self.verdict, self.cleared_until, self.is_doubted) = (Verdict::Elsewhere, window.end, false);
                self.gaps.last_mut().expect("a lost direction has a gap").end = window.end;
            }
            (Verdict::Lost, Finding::Found | Finding::Lost) => self.is_doubted = finding == Finding::Found,
            (Verdict::Lost, _) => {}
            (_, Finding::Lost) | (Verdict::Overdue, Finding::Unsure) => {
                self.verdict = Verdict::Lost;
                self.gaps.retain(|gap| window.end.saturating_since(gap.end) < KEPT);
                self.gaps.push(self.cleared_until.max(window.end.saturating_sub(KEPT))..CaptureTime::MAX);
            }
            // It may have been lost too late in the window to show.
            (_, Finding::Found) => {
                (self.verdict, self.cleared_until) =
                    (Verdict::Elsewhere, self.cleared_until.max(window.start))
            }
            (_, Finding::Unopposed) => self.verdict = Verdict::Elsewhere,
            (_, Finding::Unsure) => {}
        }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.whole += other.whole;
        self.part += other.part;
    }
}
