//! Finds the closed connection that a late segment would have joined, so that it begins a later piece and is not counted again.

use crosstap_packet::{Segment, TapId};
use crosstap_tcp::LateClaim;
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

    /// The piece that a late segment begins, if a closed connection has a surer claim to it than `rival`.
    pub fn resume_late(
        &mut self,
        (key, hash): (&[u8], u64),
        (tap, segment): (TapId, &Segment),
        rival: Option<LateClaim>,
        time: &Timeline,
    ) -> Option<Full> {
        let mut claims = Vec::new();
        self.find_all(key, hash, |place, entry| {
            let claim = if time.deadline(entry.last_seen()) > segment.time {
                entry.connection().late_claim(tap, segment, time.rules())
            } else if place.0 != OVERTAKEN && entry.last_seen() >= time.forgotten_before(segment.time) {
                entry.connection().late_claim_by_numbers(tap, segment, time.rules())
            } else {
                None
            };
            claims.extend(claim.map(|(claim, piece)| ((claim, entry.age_order()), place, entry, piece)));
        });
        let ((claim, _), (kind, slot), entry, mut piece) = claims.into_iter().max_by_key(|claim| claim.0)?;
        if Some(claim) <= rival {
            return None;
        }
        piece.take_late(tap, segment, time.rules());
        let piece = Full { exposed_since: entry.exposed_since().min(segment.time), ..Full::new(piece) };
        let Dormant { established, attempts, strays, overtaken, hasher, .. } = self;
        [established, attempts, strays, overtaken][kind].remove(hash, slot, hasher);
        Some(piece)
    }

    /// Shows `visit` each entry with its table and its slot.
    #[inline]
    fn find_all<'a>(&'a self, key: &[u8], hash: u64, mut visit: impl FnMut((usize, u32), DormantEntry<'a>)) {
        for (kind, table) in self.all_tables().enumerate() {
            table.find(key, hash, |slot, entry| visit((kind, slot), entry));
        }
    }

    /// False if no closed connection with this hash is remembered.
    pub fn may_hold(&self, hash: u64) -> bool {
        self.all_tables().any(|table| table.may_hold(hash))
    }

    pub(super) fn all_tables(&self) -> impl Iterator<Item = &DormantTable> {
        self.tables().into_iter().chain([&self.overtaken])
    }

    /// Evicts about `bytes` of those that only late packets can resume. They are then counted again, and are partial either
    /// way. False if there was none.
    pub fn evict_overtaken(&mut self, bytes: usize) -> bool {
        let count = self.overtaken.len();
        if count > 0 {
            self.overtaken.evict(bytes, &self.hasher, |_| {});
            self.count_evicted(count - self.overtaken.len());
        }
        count > 0
    }
}
