//! Decides whether a record with the reason `tap_behind` had cause for it, whether its connection counts once, and when the
//! deadline of late packets begins. The limits here are the tests' own, and do not follow the system's.

use std::ops::Range;

use crosstap_conntrack::Schedule;
use crosstap_packet::TapId;
use crosstap_record::{Direction, PartialReason, PartialScope, Record};
use crosstap_timing::{CaptureTime, DEFAULT_IDLE_TIMEOUT, MINUTE, Micros};

use crate::connections::{by_endpoint, connections};
use crate::{DEADLINE, earlier_tries, exposure};

/// A tap that holds the cluster up for no longer than this is no reason.
pub const HARMLESS: Micros = Micros::from_secs(4);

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

    /// How many more connections a key with late packets has than in the `reference`. Zero unless that has one of two causes.
    ///
    /// - Fewer: the reference has split a connection at a silence, as its numbers show, and late packets have not.
    /// - More: under short timeouts, a second record had to leave before the packets came that tie it to the first.
    pub(crate) fn surplus(&self, exported: &[&Record], reference: &[&Record]) -> i64 {
        let [found, wanted] = [exported, reference].map(|all| connections(all.iter().copied()).len() as i64);
        let is_split_off = |first: &Record| reference.iter().any(|earlier| is_continued(earlier, first));
        let was_forced = |first: &Record| {
            let (closing, rules) =
                (self.schedule.deadline(first.last_seen), self.schedule.rules_at(first.first_seen));
            let forgotten = self.schedule.forgotten_before(first.first_seen);
            let is_short = rules.idle_timeout < DEFAULT_IDLE_TIMEOUT || first.first_seen - forgotten < MINUTE;
            is_short
                && self.waits.iter().any(|wait| wait.is_long() && closing <= wait.backlog.end)
                && exported.iter().any(|other| other.first_seen < first.first_seen && is_behind(first))
        };
        let count = |all: &[&Record], is_cause: &dyn Fn(&Record) -> bool| {
            all.iter().filter(|own| own.resumed_from.is_none() && is_cause(own)).count() as i64
        };
        let explained = -count(reference, &is_split_off)..=count(exported, &was_forced);
        if exported.iter().any(|own| is_hurt(own)) && explained.contains(&(found - wanted)) {
            found - wanted
        } else {
            0
        }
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

/// Holds one key's records against those of a run in which no tap was late. Each connection must have the same first and last
/// time, sightings and taps. If none has late packets, the records must be that run's in every column but the marks. If their
/// number [may differ](LateTaps::surplus), or they are `ambiguous`, the key's connections are compared as a whole.
///
/// It says nothing of a key that has also lost packets or state, or whose connections that run could not tell apart.
pub fn late_connections_count_once(
    exported: &[&Record],
    reference: &[&Record],
    late: &LateTaps,
) -> Result<(), String> {
    use PartialReason::{Ambiguous, EarlierTapGap, Overflow, TapBehind};
    let reasons = || exported.iter().flat_map(|record| record.partial_reasons.iter());
    if !exported.iter().any(|record| is_behind(record))
        || !reasons().all(|reason| matches!(reason, TapBehind | EarlierTapGap | Ambiguous | Overflow))
        || reference.iter().any(|record| !record.partial_reasons.is_empty())
        || sum_of_sightings(exported) != sum_of_sightings(reference)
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
        && let Some(wrong) = exported.iter().find(|record| !reference.contains(&&unmarked(record)))
    {
        return Err(format!("{wrong:?} has no late packets, and is not among {reference:?}"));
    }
    let [mut found, mut wanted] = [exported, reference].map(|all| {
        let mut outlines = Vec::from_iter(connections(all.iter().copied()).iter().map(|own| outline(own)));
        outlines.sort_unstable();
        outlines
    });
    let is_mixed = found.len() == wanted.len() && reasons().any(|reason| reason == Ambiguous);
    if is_mixed || late.surplus(exported, reference) != 0 {
        [found, wanted] = [exported, reference].map(|all| vec![outline(all)]);
    }
    if found == wanted {
        Ok(())
    } else {
        Err(format!("{found:?} are not the connections {wanted:?}: {exported:?}"))
    }
}

/// Whether a `later` record has the ISN of an `earlier` one, or is picked up where that ended.
fn is_continued(earlier: &Record, later: &Record) -> bool {
    let sides = || by_endpoint(earlier).into_iter().zip(by_endpoint(later));
    let touches = |(old, new): (&Direction, &Direction)| {
        old.last_seq
            .zip(new.first_seq)
            .is_some_and(|(end, start)| end.wrapping_sub(start).wrapping_add(1) <= 2)
    };
    earlier.last_seen < later.first_seen
        && later.client_isn.map_or_else(|| sides().any(touches), |isn| earlier.client_isn == Some(isn))
}

fn sum_of_sightings(records: &[&Record]) -> u64 {
    records.iter().map(|record| record.c2s.sightings + record.s2c.sightings).sum()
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
