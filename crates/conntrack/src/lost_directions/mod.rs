//! Decides whether a direction that a tap has [lost](LostDirection) has only taken another route.
//!
//! Then another tap shows it. Unless that is seen, the mirror may have failed, and the time is a gap of the tap. So for as
//! long as a tap lacks a direction, all shards count connections at a fixed interval.
//!
//! | File | Job |
//! |---|---|
//! | this one | One process: asks its shards, adds their answers up, and gives them their gaps |
//! | `scan` | One shard's answers |
//! | `verdicts` | Adds up all processes' counts, and holds what they have shown. A cluster replicates it |
//! | `whole`, `part` | What is counted for a whole tap or a part of one, and what that shows |

mod finding;
mod part;
mod scan;
#[cfg(test)]
mod tests;
mod verdicts;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::TapId;
use crosstap_slice::LostDirection;
use crosstap_timing::{CaptureTime, Micros, SECOND};

use self::finding::ONSET;
pub use self::scan::{Answer, Question};
pub use self::verdicts::{Count, Loss, Verdicts};
use self::verdicts::{KEPT, REACH, Tally};

/// A tap may take so long to tell of a loss.
const UNTOLD: Micros = LostDirection::TOLD_WITHIN.plus(ONSET);
/// Each count after the first is of one such period, the same for all shards and losses.
const INTERVAL: Micros = Micros::from_secs(4);

/// Give it what the taps say. Before a shard moves on, give it that shard's answers to its [`questions`](Self::questions),
/// and declare its [`gaps`](Self::gaps). Its [counts](Self::take_counts) go to the [`Verdicts`].
#[derive(Default)]
pub struct LostDirections {
    pub verdicts: Arc<Verdicts>,
    told: BTreeMap<Loss, Told>,
    counts: Vec<Count>,
}

struct Told {
    /// The tap has lacked the direction up to here.
    until: CaptureTime,
    /// Of the next count, which is due at its end.
    window: Range<CaptureTime>,
    answered: BTreeSet<u16>,
    tally: Tally,
    /// Each shard has been given the gaps before some time.
    given: BTreeMap<u16, CaptureTime>,
}

impl LostDirections {
    pub fn new(verdicts: Arc<Verdicts>) -> LostDirections {
        LostDirections { verdicts, ..LostDirections::default() }
    }

    pub fn handle_loss(&mut self, tap: TapId, lost: &LostDirection) {
        let (since, both_ways_percent) = (lost.span.start, lost.both_ways_percent);
        let loss = Loss { tap, since, both_ways_percent };
        let window = match both_ways_percent {
            Some(_) => since.saturating_add(ONSET)..since.saturating_add(ONSET + SECOND),
            None => since..since.saturating_add(LostDirection::TOLD_WITHIN),
        };
        // A tap's only mirror may tell of it a moment before the whole tap does.
        let part = Loss { both_ways_percent: None, ..loss };
        if part != loss && self.verdicts.is_undecided(&part) {
            self.told.remove(&part);
        }
        let (answered, tally, given) = Default::default();
        let told = self.told.entry(loss).or_insert(Told { until: since, window, answered, tally, given });
        told.until = told.until.max(lost.span.end);
    }

    /// The losses that are still counted. One that has ended is, until there is a verdict.
    fn open(&self) -> impl Iterator<Item = (&Loss, &Told)> {
        self.told
            .iter()
            .filter(|(loss, told)| told.window.start < told.until || self.verdicts.is_undecided(loss))
    }

    /// The earliest position at which a shard has a question to answer.
    pub fn next_due(&self) -> Option<CaptureTime> {
        self.open().map(|(_, told)| told.window.end).min()
    }

    /// No gap will be found to begin before this time, once the taps have told all that they know at `position`.
    pub fn undecided_from(&self, position: CaptureTime) -> CaptureTime {
        let starts = self.open().filter_map(|(loss, _)| self.verdicts.next_gap_from(loss));
        starts.fold(position.saturating_sub(UNTOLD), Ord::min).max(position.saturating_sub(REACH))
    }

    /// A count does not wait for the shards that trail by a whole interval.
    pub fn questions(&mut self, shard: u16, position: CaptureTime) -> Vec<Question> {
        let due = self.open().filter(|(_, told)| told.window.end <= position);
        let mut questions = Vec::new();
        for loss in Vec::from_iter(due.map(|(&loss, _)| loss)) {
            let told = self.told.get_mut(&loss).expect("it is open");
            if told.next_due() <= position {
                self.counts.extend(told.end_count(loss, position.floor(INTERVAL)));
            }
            if !told.answered.contains(&shard) {
                let (window, until) = (told.window.clone(), told.until);
                questions.push(Question { loss, window, until, partners: self.verdicts.partners(&loss) });
            }
        }
        questions
    }

    /// Takes what one of this process's so many `shards` has counted.
    pub fn handle_answer(&mut self, Answer { loss, due, tally }: Answer, (shard, shards): (u16, usize)) {
        let Some(told) = self.told.get_mut(&loss).filter(|told| told.window.end == due) else { return };
        told.answered.insert(shard);
        told.tally += tally;
        if told.answered.len() >= shards {
            self.counts.extend(told.end_count(loss, told.next_due()));
        }
    }

    pub fn take_counts(&mut self) -> Vec<Count> {
        std::mem::take(&mut self.counts)
    }

    /// The gaps before the end of its next `step` that this process has yet to give to a shard.
    pub fn gaps(&mut self, shard: u16, step: Range<CaptureTime>) -> Vec<(TapId, Range<CaptureTime>)> {
        let mut gaps = Vec::new();
        for (loss, told) in &mut self.told {
            // In a backlog the shard may be minutes further on when the verdict comes.
            let given = told.given.entry(shard).or_insert(step.start.saturating_sub(REACH));
            for gap in self.verdicts.gaps(loss) {
                let new = gap.start.max(*given)..gap.end.min(told.until).min(step.end);
                if !new.is_empty() {
                    *given = new.end;
                    gaps.push((loss.tap, new));
                }
            }
        }
        self.told.retain(|_, told| step.start.saturating_since(told.until) < KEPT);
        gaps
    }

    /// Forgets all that the taps have said, and all that its shards have counted and been given.
    pub fn reset(&mut self) {
        (self.told, self.counts) = Default::default();
    }
}

impl Told {
    fn next_due(&self) -> CaptureTime {
        self.window.end.saturating_add(INTERVAL / 2).saturating_add(INTERVAL).floor(INTERVAL)
    }

    fn end_count(&mut self, loss: Loss, next_due: CaptureTime) -> Option<Count> {
        let window = std::mem::replace(&mut self.window, next_due.saturating_sub(INTERVAL)..next_due);
        let shards = std::mem::take(&mut self.answered).len() as u16;
        (shards > 0).then(|| Count { loss, window, shards, tally: std::mem::take(&mut self.tally) })
    }
}
