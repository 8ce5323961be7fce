//! Finds the closed connection that a late segment would have joined, so that it begins a later piece and is not counted again.

use crosstap_packet::{Segment, TapId};
use crosstap_record::PartialReason;
use crosstap_tcp::{Connection, LateClaim, MAX_RETRY_SILENCE, Rules};
use crosstap_timing::CaptureTime;

use super::{Dormant, OVERTAKEN};
use crate::schedule::timeline::Timeline;
use crate::table::dormant::DormantTable;
use crate::table::dormant::entry::DormantEntry;
use crate::table::entry::Full;

impl Dormant {
    /// Whether a record on `key` has closed that was still open at `time`.
    #[inline]
    pub fn has_closed_since(&self, key: &[u8], hash: u64, time: CaptureTime, timeline: &Timeline) -> bool {
        let mut has_closed = false;
        self.find_all(key, hash, |_, entry| has_closed |= timeline.deadline(entry.last_seen()) > time);
        has_closed
    }

    /// The piece that a late segment begins, if a closed connection has a surer claim to it than `rival`. It has yet to take it.
    pub fn resume_late(
        &mut self,
        (key, hash): (&[u8], u64),
        (tap, segment): (TapId, &Segment),
        rival: Option<LateClaim>,
        time: &Timeline,
    ) -> Option<Full> {
        let mut claims = Vec::new();
        self.find_all(key, hash, |place, entry| {
            let (closed, rules) = (entry.connection(), time.rules());
            let claim = if time.deadline(entry.last_seen()) > segment.time {
                closed
                    .late_piece(segment.time)
                    .and_then(|piece| Some((piece.late_claim(tap, segment, rules)?, piece)))
            } else if place.0 != OVERTAKEN
                && entry.last_seen() >= time.forgotten_before(segment.time)
                && closed.is_only_near(tap, segment, rules)
            {
                closed.late_piece(segment.time).map(|piece| (LateClaim::NEAR, piece))
            } else {
                None
            };
            claims.extend(
                claim.map(|(claim, piece)| ((claim, entry.age_order()), place, entry.exposed_since(), piece)),
            );
        });
        let ((claim, _), place, exposed_since, piece) = claims.into_iter().max_by_key(|claim| claim.0)?;
        let yields = claim == LateClaim::NEAR && self.would_resume(key, hash, tap, segment, time);
        (Some(claim) > rival && !yields).then(|| self.take(hash, place, exposed_since, piece))
    }

    /// Takes out the closed connection on `key` that is the same as an `open` one, as its next piece. The key has had late
    /// packets `since` then.
    pub fn take_same(
        &mut self,
        key: (&[u8], u64),
        (open, since): (&Connection, CaptureTime),
        time: &Timeline,
    ) -> Option<Full> {
        self.take_newest(key, since, |piece, has_ended| {
            can_join(open, piece, time) && are_one([(open, !open.may_go_on()), (piece, has_ended)], time)
        })
    }

    /// The same for the one whose direction a late segment ties to that of an `open` one.
    pub fn take_other_half(
        &mut self,
        key: (&[u8], u64),
        open: &Connection,
        late: (TapId, &Segment),
        time: &Timeline,
    ) -> Option<Full> {
        self.take_newest(key, late.1.time, |piece, _| {
            can_join(open, piece, time) && open.is_tied_to(piece, late, time.rules())
        })
    }

    /// `is_wanted` gets the piece that would begin at `time`, and whether the connection has ended for good.
    fn take_newest(
        &mut self,
        (key, hash): (&[u8], u64),
        time: CaptureTime,
        is_wanted: impl Fn(&Connection, bool) -> bool,
    ) -> Option<Full> {
        let mut found = Vec::new();
        self.find_all(key, hash, |place, entry| {
            let piece =
                entry.connection().late_piece(time).filter(|piece| is_wanted(piece, place.0 == OVERTAKEN));
            found.extend(piece.map(|piece| (entry.age_order(), place, entry.exposed_since(), piece)));
        });
        let (_, place, exposed_since, piece) = found.into_iter().max_by_key(|found| found.0)?;
        Some(self.take(hash, place, exposed_since, piece))
    }

    fn take(
        &mut self,
        hash: u64,
        (kind, slot): (usize, u32),
        exposed_since: CaptureTime,
        piece: Connection,
    ) -> Full {
        let Dormant { established, attempts, strays, overtaken, hasher, .. } = self;
        [established, attempts, strays, overtaken][kind].remove(hash, slot, hasher);
        Full { exposed_since, ..Full::new(piece) }
    }

    /// Shows `visit` each entry with its table and its slot.
    #[inline]
    fn find_all<'a>(&'a self, key: &[u8], hash: u64, mut visit: impl FnMut((usize, u32), DormantEntry<'a>)) {
        for (kind, table) in self.all_tables().enumerate() {
            table.find(key, hash, |slot, entry| visit((kind, slot), entry));
        }
    }

    pub fn holds_any(&self, key: &[u8], hash: u64) -> bool {
        self.all_tables().any(|table| table.holds(key, hash))
    }

    /// False if no closed connection with this hash is remembered.
    pub fn may_hold(&self, hash: u64) -> bool {
        self.all_tables().any(|table| table.may_hold(hash))
    }

    pub(super) fn all_tables(&self) -> impl Iterator<Item = &DormantTable> {
        self.tables().into_iter().chain([&self.overtaken])
    }

    /// Whether a late packet at `time` might have found a closed connection, had that not been evicted.
    pub fn may_have_evicted(&self, hash: u64, time: CaptureTime) -> bool {
        self.evicted_overtaken.contains(hash, time)
    }

    /// Evicts about `bytes` of those that only late packets can resume. False if there was none.
    pub(super) fn evict_overtaken(&mut self, bytes: usize, time: &Timeline) -> bool {
        let count = self.overtaken.len();
        if count > 0 {
            self.overtaken.evict(bytes, &self.hasher, |entry| {
                self.evicted_overtaken.insert(entry.hash(&self.hasher), time.deadline(entry.last_seen()))
            });
            self.count_evicted(count - self.overtaken.len());
        }
        count > 0
    }
}

/// Whether a connection with late packets may resume.
pub(super) fn may_resume(connection: &Connection, time: &Timeline) -> bool {
    connection.may_go_on()
        && (!connection.is_half_open() || connection.may_have_succeeded() || may_back_off(connection, time))
}

/// By the timeout that ends its record, which need not be the present one.
fn may_back_off(connection: &Connection, time: &Timeline) -> bool {
    let latest = connection.latest();
    connection.may_back_off(&Rules {
        idle_timeout: time.deadline(latest).saturating_since(latest),
        ..*time.rules()
    })
}

/// Whether it began before the piece that it resumes had closed. That one then has `tap_behind`.
pub(crate) fn is_late_piece(piece: &Connection, time: &Timeline) -> bool {
    piece.silent_since().is_some_and(|last| time.deadline(last) > piece.first_seen())
}

/// Whether readers would take an `open` piece and a `closed` connection for one, if they were joined. If both have records
/// already, the younger must be a half, and have `tap_behind`. What an eviction has split stays apart.
fn can_join(open: &Connection, closed: &Connection, time: &Timeline) -> bool {
    let younger = std::cmp::max_by_key(open, closed, |piece| piece.resumed_from());
    open.resumed_from().is_none()
        || (is_late_piece(younger, time)
            && open.can_carry_half(younger)
            && !younger.inherited_reasons().contains(PartialReason::AfterEviction)
            && open.count().and(closed.count()).is_some())
}

/// Whether two connections would have been one, had their packets come in order. Each comes with whether it has ended for good.
fn are_one(mut both: [(&Connection, bool); 2], time: &Timeline) -> bool {
    both.sort_by_key(|(connection, _)| connection.began());
    let [(earlier, has_ended), (later, _)] = both;
    let (last, next) = (earlier.latest(), later.began());
    let resumes = || match later.has_syn() {
        true => may_back_off(earlier, time) && next.saturating_since(last) <= MAX_RETRY_SILENCE,
        false => may_resume(earlier, time),
    };
    (next < time.deadline(last) || (!has_ended && last >= time.forgotten_before(next) && resumes()))
        && later.continues(earlier, time.rules())
}

/// Whether an `open` piece would be joined to an `other` one, if that closed now. Of two later pieces only the older may close,
/// since the younger might then be a half no more.
pub(crate) fn joins_once_closed(open: &Connection, other: &Connection, time: &Timeline) -> bool {
    let is_younger = other.resumed_from().is_some() && other.resumed_from() < open.resumed_from();
    (open.resumed_from().is_none() || is_younger)
        && can_join(open, other, time)
        && are_one([open, other].map(|connection| (connection, !connection.may_go_on())), time)
}
