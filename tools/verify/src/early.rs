//! Decides whether a record that was exported early, with the reason `tap_behind`, had cause to be, and whether its
//! pieces add up. The limits here are the tests' own, and do not follow the system's.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_conntrack::Schedule;
use crosstap_export::CommitName;
use crosstap_packet::{FlowKey, TapId};
use crosstap_record::{Ending, Inferred, PartialReason, Record};
use crosstap_timing::{CaptureTime, Micros};

use crate::connections::{by_endpoint, origin};
use crate::entry::key_of;
use crate::{DEADLINE, Deadline};

/// A tap that holds the cluster up for no longer than this is no reason.
pub const HARMLESS: Micros = Micros::from_secs(4);
/// No record is exported early while it has more than this left of its time.
const LEAD: Micros = Micros::from_secs(5);
/// A busy node may export so much sooner still, since it can foresee that it will not close the record in time.
const BUSY_LEAD: Micros = Micros::from_secs(4);
/// A node is busy if its workers need at least this long for their backlog.
const LONG_BACKLOG: Micros = Micros::from_secs(2);

/// A time in which a tap held the cluster up, in capture time.
pub struct Wait {
    pub tap: TapId,
    pub span: Range<CaptureTime>,
    /// From where the shards may have stood when it began, until they must have caught up.
    pub backlog: Range<CaptureTime>,
}

pub struct EarlyExports {
    pub waits: Vec<Wait>,
    pub schedule: Schedule,
    pub deadline: Deadline,
    pub workers: Workers,
}

/// How busy each node's workers were, and which node exported each early record.
#[derive(Clone, Default)]
pub struct Workers {
    /// By node: at each of these times, it needed this many percent of a batch's length to analyse it.
    samples: BTreeMap<String, Vec<(CaptureTime, u64)>>,
    /// The commit of each early record, by its key and its last packet.
    commits: BTreeMap<(Option<FlowKey>, CaptureTime), String>,
}

pub fn is_behind(record: &Record) -> bool {
    record.partial_reasons.contains(PartialReason::TapBehind)
}

impl Wait {
    pub(crate) fn is_long(&self) -> bool {
        self.span.end - self.span.start > HARMLESS
    }

    /// Whether what happened in `times` can have come due before it was booked.
    pub(crate) fn may_book_early(&self, times: Range<CaptureTime>) -> bool {
        self.is_long() && self.backlog.start < times.end + DEADLINE && times.start < self.backlog.end
    }
}

impl Workers {
    pub fn add_sample(&mut self, node: &str, time: CaptureTime, percent: u64) {
        self.samples.entry(node.into()).or_default().push((time, percent));
    }

    /// Takes a record with the name of its commit.
    pub fn add_record(&mut self, commit: &str, record: &Record) {
        if is_behind(record) {
            self.commits.insert((key_of(record), record.last_seen), commit.into());
        }
    }

    fn of(&self, record: &Record) -> &[(CaptureTime, u64)] {
        let commit = self.commits.get(&(key_of(record), record.last_seen));
        let node = commit.and_then(|commit| CommitName::parse(commit)?.series.rsplitn(3, '-').nth(2));
        node.and_then(|node| self.samples.get(node)).map_or(&[], Vec::as_slice)
    }
}

/// How much sooner than others a node with these `samples` may export, by the time `arrived`, a record that takes `backlog` to close.
fn extra_lead(samples: &[(CaptureTime, u64)], backlog: Range<CaptureTime>, arrived: CaptureTime) -> Micros {
    let meanwhile = samples.iter().filter(|(time, _)| (backlog.start..arrived).contains(time));
    let percent = meanwhile.map(|&(_, percent)| percent).max().unwrap_or(0);
    let work = backlog.end.saturating_since(backlog.start) * percent / 100;
    if work < LONG_BACKLOG { Micros::ZERO } else { work.min(BUSY_LEAD) }
}

impl EarlyExports {
    /// Whether a record with that reason was exported when it was nearly late, while one of the taps that it names
    /// held it up. Or else it must hold the packets that came after such a record, among those `of_key`.
    pub fn has_cause<'a>(
        &self,
        record: &Record,
        arrived: CaptureTime,
        of_key: impl IntoIterator<Item = &'a Record>,
    ) -> bool {
        let seen = record.last_seen;
        let was_due =
            record.missing_taps.iter().any(|&tap| self.was_due(self.workers.of(record), tap, seen, arrived));
        let goes_on = |earlier: &Record| {
            is_behind(earlier)
                && earlier.last_seen < seen
                && record.first_seen < self.schedule.deadline(earlier.last_seen)
        };
        was_due || of_key.into_iter().any(goes_on)
    }

    /// Whether a record may name `tap` for that reason.
    pub fn may_name(&self, tap: TapId, record: &Record) -> bool {
        // Waits that follow each other closely are named together.
        let since = self.schedule.silent_before(self.schedule.silent_before(record.first_seen));
        let until = record.last_seen + self.deadline.allowed(record.last_seen);
        is_behind(record) && self.waits_over(tap, since..until).next().is_some()
    }

    /// Whether a record that was last `seen` then, and that `tap` held up, was nearly late when it `arrived`.
    fn was_due(
        &self,
        samples: &[(CaptureTime, u64)],
        tap: TapId,
        seen: CaptureTime,
        arrived: CaptureTime,
    ) -> bool {
        let left = (seen + self.deadline.least_allowed(seen)).saturating_since(arrived);
        let closing = self.schedule.deadline(seen);
        let extra_lead = |wait: &Wait| extra_lead(samples, wait.backlog.start..closing.min(arrived), arrived);
        self.waits_over(tap, seen..closing).any(|wait| left <= LEAD + extra_lead(wait))
    }

    /// The waits for `tap` that can have held up the analysis of any of `times`.
    fn waits_over(&self, tap: TapId, times: Range<CaptureTime>) -> impl Iterator<Item = &Wait> {
        self.waits.iter().filter(move |wait| {
            wait.tap == tap
                && wait.is_long()
                && wait.backlog.start < times.end
                && times.start < wait.backlog.end
        })
    }
}

/// Whether `later` may hold packets of `earlier`'s connection, although no silence lies between them.
pub fn may_split(earlier: &Record, later: &Record) -> bool {
    // A connection can be evicted after its export, with no record left to say so.
    is_behind(earlier) && (is_behind(later) || later.partial_reasons.contains(PartialReason::AfterEviction))
}

/// Whether a record admits that a count of the early ones before it may have proved unknowable.
pub(crate) fn may_void(record: &Record) -> bool {
    record.partial_reasons.contains(PartialReason::Ambiguous)
}

/// Holds one key's records with that reason against those of a run without the wait. It says nothing of a key that
/// has also lost packets or state.
pub fn early_pieces_add_up(exported: &[&Record], reference: &[&Record]) -> Result<(), String> {
    use PartialReason::{Ambiguous, Overflow, TapBehind};
    let total = |records: &[&Record]| records.iter().map(|r| r.c2s.sightings + r.s2c.sightings).sum::<u64>();
    let mut reasons = exported.iter().flat_map(|record| record.partial_reasons.iter());
    if !exported.iter().any(|record| is_behind(record))
        || !reasons.all(|reason| matches!(reason, TapBehind | Ambiguous | Overflow))
        || total(exported) != total(reference)
    {
        return Ok(());
    }
    let lies_in = |piece: &Record, whole: &Record| {
        whole.first_seen <= piece.first_seen && piece.last_seen <= whole.last_seen
    };
    let mut pieces: Vec<_> = exported.iter().copied().filter(|record| is_behind(record)).collect();
    pieces.sort_by_key(|piece| piece.first_seen);
    let cut: Vec<_> = reference.iter().copied().filter(|whole| !exported.contains(whole)).collect();
    // Two records of one direction each can turn out to be one connection. Its pieces then have two origins.
    let is_own = |piece: &Record, whole: &Record| lies_in(piece, whole) && origin(piece) == origin(whole);
    let owners = |piece: &Record| cut.iter().filter(|whole| is_own(piece, whole)).count();
    if let Some(stray) = pieces.iter().find(|piece| {
        let is_one_way = piece.c2s.sightings == 0 || piece.s2c.sightings == 0;
        owners(piece) == 0 && !(is_one_way && cut.iter().any(|whole| lies_in(piece, whole)))
    }) {
        return Err(format!("{stray:?} is a piece of none of {cut:?}"));
    }
    if pieces.iter().any(|piece| owners(piece) != 1) {
        return Ok(());
    }
    cut.iter().try_for_each(|whole| {
        let own: Vec<_> = pieces.iter().copied().filter(|piece| is_own(piece, whole)).collect();
        add_up(&own, whole).then_some(()).ok_or_else(|| format!("{own:?} do not add up to {whole:?}"))
    })
}

/// `pieces` are in time order.
fn add_up(pieces: &[&Record], whole: &Record) -> bool {
    // A record that was exported as it stood cannot know how the feed ends, or what its neighbours do later.
    let ending =
        |record: &Record| if record.ending == Ending::EndOfFeed { Ending::Idle } else { record.ending };
    let unmarked = |record: &Record| Record {
        ending: ending(record),
        partial_reasons: Default::default(),
        missing_taps: Default::default(),
        ..record.clone()
    };
    let (first, last) = match pieces {
        [] => return false,
        [only] => return unmarked(only) == unmarked(whole),
        [first, .., last] => (first, last),
    };
    let sender_adds_up = |sender: usize| {
        let (all, each) =
            (by_endpoint(whole)[sender], || pieces.iter().map(|piece| by_endpoint(piece)[sender]));
        let adds_up = |count| {
            let sum: i64 = each().filter_map(|own| own.signed(count)).sum();
            let is_void = by_endpoint(last)[sender].signed(count).is_none();
            // A count that was once unknowable starts afresh.
            let was_void = pieces[1..]
                .iter()
                .any(|own| may_void(own) && by_endpoint(own)[sender].signed(count).is_none());
            match all.signed(count) {
                Some(wanted) => sum == wanted || (was_void && pieces.len() > 2 && sum > wanted),
                None => is_void && (sum == 0 || was_void),
            }
        };
        (all.sightings, all.sighted_bytes)
            == (each().map(|own| own.sightings).sum(), each().map(|own| own.sighted_bytes).sum())
            && Inferred::ALL.into_iter().all(adds_up)
    };
    let follows = |pair: &[&Record]| {
        pair[0].last_seen < pair[1].first_seen
            && pair[1].resumed_from.is_some()
            && (pair[1].client, pair[1].client_isn) == (first.client, first.client_isn)
    };
    (first.first_seen, first.resumed_from) == (whole.first_seen, whole.resumed_from)
        && (last.last_seen, ending(last)) == (whole.last_seen, ending(whole))
        && pieces.windows(2).all(follows)
        && [0, 1].into_iter().all(sender_adds_up)
}

#[cfg(test)]
mod tests {
    use crosstap_conntrack::Rules;

    use super::*;

    #[test]
    fn a_measured_node_may_export_sooner_only_by_what_a_long_backlog_takes() {
        let at = CaptureTime::from_secs;
        let lead_s = |second, percent| extra_lead(&[(at(second), percent)], at(20)..at(40), at(40)).as_secs();
        assert_eq!([0, 9, 10, 15, 20, 300].map(|percent| lead_s(30, percent)), [0, 0, 2, 3, 4, 4]);
        assert_eq!([19, 41].map(|second| lead_s(second, 300)), [0, 0], "it was busy at another time");
    }

    #[test]
    fn traffic_from_after_a_records_closing_is_no_reason_to_export_it_sooner() {
        let at = CaptureTime::from_secs;
        let [idle_timeout, resume_window, max_skew] = [18, 0, 0].map(Micros::from_secs);
        let was_due = |percent| {
            let exports = EarlyExports {
                waits: vec![Wait { tap: 0, span: at(100)..at(120), backlog: at(95)..at(132) }],
                schedule: Schedule::from(Rules { idle_timeout, resume_window, max_skew }),
                deadline: Deadline::default(),
                workers: Workers::default(),
            };
            // It goes 3 s sooner than on an idle node, and closes 15 s into the backlog.
            exports.was_due(&[(at(112), percent)], 0, at(92), at(114))
        };
        assert_eq!([19, 20].map(was_due), [false, true]);
    }
}
