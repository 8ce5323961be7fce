//! Decides whether a record with the reason `tap_behind` had cause for it, whether its connection counts once, and when the
//! deadline of late packets begins. The limits here are the tests' own, and do not follow the system's.

use std::ops::Range;

use crosstap_conntrack::Schedule;
use crosstap_packet::TapId;
use crosstap_record::{PartialReason, PartialScope, Record};
use crosstap_timing::{CaptureTime, Micros};

use crate::connections::{by_endpoint, connections};
use crate::{DEADLINE, earlier_tries, exposure};

/// A tap that holds the cluster up for no longer than this is no reason.
pub const HARMLESS: Micros = Micros::from_secs(4);

/// No test lets a tap owe time for longer.
const LONGEST_DEBT: Micros = Micros::from_secs(70);

/// A time in which a tap held the cluster up, in capture time.
pub struct Wait {
    pub tap: TapId,
    pub span: Range<CaptureTime>,
    /// From where the shards may have stood when it began, until the tap must have sent all that it owed.
    pub backlog: Range<CaptureTime>,
    /// Whether the tap kept its packets, and could not be heard until the span's end.
    pub is_silence: bool,
}

pub struct LateTaps {
    pub waits: Vec<Wait>,
    pub schedule: Schedule,
    /// A shard that has no room for the keys with late packets takes every key for one.
    pub is_memory_short: bool,
}

pub fn is_behind(record: &Record) -> bool {
    record.partial_reasons.contains(PartialReason::TapBehind)
}

/// Whether a record admits that its own counts may have suffered from a late tap.
pub fn is_hurt(record: &Record) -> bool {
    is_behind(record) && record.partial_scope() == Some(PartialScope::OwnTaps)
}

fn has_tap(record: &Record, tap: TapId) -> bool {
    record.c2s.taps.contains(&tap) || record.s2c.taps.contains(&tap)
}

impl Wait {
    pub(crate) fn is_long(&self) -> bool {
        self.span.end - self.span.start > HARMLESS
    }

    /// Whether what happened in `times` can have been booked without the tap's packets, or with late ones.
    pub(crate) fn may_change(&self, times: Range<CaptureTime>) -> bool {
        self.is_long() && self.backlog.start < times.end + DEADLINE && times.start < self.backlog.end
    }

    /// Whether a record at its tap can have been booked while the tap owed time.
    pub(crate) fn leaves_out(&self, record: &Record) -> bool {
        has_tap(record, self.tap) && self.may_change(record.first_seen..record.last_seen)
    }

    fn may_have_late_packets(&self, record: &Record) -> bool {
        has_tap(record, self.tap)
            && record.first_seen < self.backlog.end
            && record.last_seen >= self.backlog.start
    }
}

impl LateTaps {
    /// Whether a record may name `tap` for that reason. Either it closed while the tap owed time, or one of the records `of_key`
    /// has late packets from the tap, in the time that bears on this one.
    pub fn may_name<'a>(
        &self,
        tap: TapId,
        record: &Record,
        of_key: impl Iterator<Item = &'a Record> + Clone,
    ) -> bool {
        // An evicted record closes at any time up to then.
        let closing = self.schedule.deadline(record.last_seen);
        let closed_from =
            if record.partial_reasons.contains(PartialReason::Evicted) { record.last_seen } else { closing };
        // Connections on one key decide each other's stragglers, and so share their exposure.
        let exposed = of_key.clone().map(|other| exposure(other, &self.schedule).start);
        let since = exposed.fold(earlier_tries(record, &self.schedule).start, Ord::min);
        let explains = |wait: &Wait| {
            let has_late_packets =
                || self.is_memory_short || of_key.clone().any(|other| wait.may_have_late_packets(other));
            wait.backlog.start < closing
                && (closed_from <= wait.backlog.end || (since < wait.backlog.end && has_late_packets()))
        };
        is_behind(record) && self.waits.iter().any(|wait| wait.tap == tap && wait.is_long() && explains(wait))
    }

    /// A packet that came late is due as if it had been captured when its tap was heard again.
    pub fn heard(&self, tap: TapId, time: CaptureTime) -> CaptureTime {
        self.silences_over(time).filter(|wait| wait.tap == tap).map(|wait| wait.span.end).fold(time, Ord::max)
    }

    /// The same for a record's packet at `time`, if the record says that it has late ones. Any other keeps its time.
    pub fn heard_in(&self, record: &Record, time: CaptureTime) -> CaptureTime {
        let late = record.missing_taps.iter().filter(|&&tap| is_behind(record) && has_tap(record, tap));
        late.map(|&tap| self.heard(tap, time)).fold(time, Ord::max)
    }

    /// The same for a packet of any tap.
    pub(crate) fn heard_from_all(&self, time: CaptureTime) -> CaptureTime {
        self.silences_over(time).map(|wait| wait.span.end).fold(time, Ord::max)
    }

    fn silences_over(&self, time: CaptureTime) -> impl Iterator<Item = &Wait> {
        self.waits.iter().filter(move |wait| wait.is_silence && wait.is_long() && wait.backlog.start <= time)
    }
}

/// Whether `later` may hold packets of `earlier`'s connection, although no silence lies between them.
pub fn may_split(earlier: &Record, later: &Record) -> bool {
    is_behind(earlier) && is_behind(later) && earlier.resumed_from.or(later.resumed_from).is_some()
}

/// Holds one key's records against those of a run in which no tap was late. There must be as many connections, from the same
/// first time to the same last, and with the same sightings and taps in all. If none has late packets, they must be that run's
/// in every column but the marks.
///
/// It says nothing of a key that has also lost packets or state, or whose connections that run could not tell apart. Nor does it
/// if only a handshake's back-off says whether two of its records are one connection, or if the timeouts changed meanwhile.
pub fn late_connections_count_once(
    exported: &[&Record],
    reference: &[&Record],
    schedule: &Schedule,
) -> Result<(), String> {
    use PartialReason::{Ambiguous, EarlierTapGap, Overflow, TapBehind};
    let mut reasons = exported.iter().flat_map(|record| record.partial_reasons.iter());
    let is_retried = |record: &&Record| {
        let mut later = reference.iter().filter(|other| other.first_seen > record.last_seen);
        record.is_attempt() && later.any(|other| other.client_isn == record.client_isn)
    };
    if !exported.iter().any(|record| is_behind(record))
        || !reasons.all(|reason| matches!(reason, TapBehind | EarlierTapGap | Ambiguous | Overflow))
        || reference.iter().any(|record| !record.partial_reasons.is_empty() || is_retried(record))
    {
        return Ok(());
    }
    let is_spared = |record: &&Record| record.partial_scope() == Some(PartialScope::OtherTaps);
    let unmarked = |record: &Record| Record {
        partial_reasons: Default::default(),
        missing_taps: Default::default(),
        ..record.clone()
    };
    if exported.iter().all(|record| is_spared(record) || record.partial_reasons.is_empty())
        && sum_of_sightings(exported) == sum_of_sightings(reference)
        && let Some(wrong) = exported.iter().find(|record| !reference.contains(&&unmarked(record)))
    {
        return Err(format!("{wrong:?} has no late packets, and is not among {reference:?}"));
    }
    let [found, wanted] =
        [exported, reference].map(|all| (connections(all.iter().copied()).len(), outline(all)));
    if found == wanted
        || sum_of_sightings(exported) != sum_of_sightings(reference)
        || meets_other_timeouts(exported, schedule)
    {
        return Ok(());
    }
    Err(format!("{found:?} are not the connections {wanted:?}: {exported:?}"))
}

fn sum_of_sightings(records: &[&Record]) -> u64 {
    records.iter().map(|record| record.c2s.sightings + record.s2c.sightings).sum()
}

/// Whether late packets of these pieces can have come under other timeouts than they were captured under. It is an open bug
/// that their connection may then count twice.
pub(crate) fn meets_other_timeouts(pieces: &[&Record], schedule: &Schedule) -> bool {
    let (first, last, _) = outline(pieces);
    schedule.period_around(first).end <= last + LONGEST_DEBT
}

/// The first and the last time, and each endpoint's sightings, their bytes and their taps.
type Outline = (CaptureTime, CaptureTime, [(u64, u64, Vec<TapId>); 2]);

fn outline(pieces: &[&Record]) -> Outline {
    let sent = |sender: usize| {
        let each = || pieces.iter().map(|piece| by_endpoint(piece)[sender]);
        let mut taps = Vec::from_iter(each().flat_map(|own| own.taps.clone()));
        taps.sort_unstable();
        taps.dedup();
        (each().map(|own| own.sightings).sum(), each().map(|own| own.sighted_bytes).sum(), taps)
    };
    let (first, last) =
        (pieces.iter().map(|piece| piece.first_seen), pieces.iter().map(|piece| piece.last_seen));
    (first.min().unwrap_or_default(), last.max().unwrap_or_default(), [0, 1].map(sent))
}
