//! How many packets and bytes each vantage has shown, which takes no matching of headers.
//!
//! A direction has no fewer packets than any one vantage has shown, whatever the others merge, drop or rewrite.
//!
//! In a plain series, a vantage has shown all that was counted but for the copies that it awaits. Only the differences from
//! that are kept. So most directions keep nothing, and the fast path and trains need not count.

use std::cmp::Ordering;

use crosstap_packet::{Flags, Segment, set_bits};
use smallvec::{SmallVec, smallvec};

use super::Volume;
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::vantages::Vantages;
use crate::dedup::vantages::set::VantageSet;
use crate::dedup::vantages::vantage::Vantage;
use crate::seq::{SegmentExt, SeqNumber};

/// Every set of so many vantages is tried.
const MOST_SHARES: usize = 6;

/// By vantage. A FIN moves a stream on, so it counts as a byte until the census is [read](Vantages::read_census).
pub type Census = SmallVec<[Volume; INLINE]>;
const INLINE: usize = 3;

/// What a sighting adds to a vantage's census.
pub struct CensusEntry(usize, Volume);

impl HalfConnection {
    #[inline]
    pub fn census(&self) -> Census {
        match &self.vantages {
            Some(vantages) => vantages.census(self),
            None => smallvec![self.sighted()],
        }
    }

    /// Call it once the general path has taken a sighting, with the census from before. A copy at its own vantage has no `entry`.
    #[inline]
    pub fn amend_census(&mut self, census: &mut Census, entry: Option<CensusEntry>) {
        let Some(mut vantages) = self.vantages.take() else { return };
        if census.len() != vantages.list.len() {
            census.resize(vantages.list.len(), Volume::NONE);
        }
        if let Some(CensusEntry(at, volume)) = entry {
            census[at] = census[at] + volume;
        }
        vantages.set_census(census, self);
        self.vantages = Some(vantages);
    }

    fn sighted(&self) -> Volume {
        Volume::of(self.sightings, self.sighted_bytes.wrapping_add(self.has(SeenFlags::FIN).into()))
    }
}

impl Vantage {
    /// One that `is_alone` keeps no stream.
    #[inline(always)]
    fn position(&self, is_alone: bool, sender: &HalfConnection) -> SeqNumber {
        if is_alone || !self.has_position { sender.stream.next } else { self.stream.next }
    }
}

impl Vantages {
    /// Call it before vantage `at` takes the segment.
    #[inline]
    pub(in crate::dedup::vantages) fn census_entry(
        &self,
        at: usize,
        segment: &Segment,
        sender: &HalfConnection,
    ) -> CensusEntry {
        let (own, end) = (&self.list[at], segment.end());
        let is_at = |seq| own.active && self.position(own, sender) == seq;
        let skips_fin = (sender.has(SeenFlags::FIN) && end == sender.stream.next) && !is_at(segment.seq());
        let is_first_fin = (segment.flags.any(Flags::FIN) || skips_fin) && !is_at(end);
        CensusEntry(at, Volume::of(1, u64::from(segment.len) + u64::from(is_first_fin)))
    }

    fn position(&self, own: &Vantage, sender: &HalfConnection) -> SeqNumber {
        own.position(self.active().count() == 1, sender)
    }

    #[inline]
    fn census(&self, sender: &HalfConnection) -> Census {
        let mut census = match self.list.len() {
            len @ ..=INLINE => Census::from_buf_and_len([Volume::NONE; INLINE], len),
            len => smallvec![Volume::NONE; len],
        };
        let differences = self.recount.as_ref().map_or(&[][..], |recount| &recount.census);
        for (at, (own, plain)) in census.iter_mut().zip(self.plain_census(sender)).enumerate() {
            *own = differences
                .get(at)
                .map_or(plain, |&(packets, bytes)| plain + Volume { packets, bytes, repeats: 0 });
        }
        census
    }

    /// For a later piece, in which none has shown anything.
    pub(in crate::dedup::vantages) fn begin_census(&mut self, sender: &HalfConnection) {
        let census = self.list.iter().map(|own| Volume::of(0, self.has_shown_fin(own, sender).into()));
        self.set_census(&mut Census::from_iter(census), sender);
    }

    /// It leaves the differences in `census`.
    #[inline]
    fn set_census(&mut self, census: &mut [Volume], sender: &HalfConnection) {
        let mut is_plain = true;
        for (own, plain) in census.iter_mut().zip(self.plain_census(sender)) {
            *own = *own - plain;
            is_plain &= *own == Volume::NONE;
        }
        if !is_plain && !self.has_duplicates() {
            let differences = &mut self.recount.get_or_insert_default().census;
            if differences.len() != census.len() {
                *differences = vec![(0, 0); census.len()].into();
            }
            differences.iter_mut().zip(census).for_each(|(kept, own)| *kept = (own.packets, own.bytes));
        } else if let Some(recount) = &mut self.recount {
            recount.census = Box::default();
            self.recount.take_if(|recount| recount.is_empty());
        }
    }

    #[inline(always)]
    fn plain_census(&self, sender: &HalfConnection) -> impl Iterator<Item = Volume> {
        let counted = sender.sighted() - Volume::of(self.copies, self.copied_bytes);
        let is_alone = self.active().count() == 1;
        self.list.iter().map(move |own| {
            let behind = sender.stream.next.offset_from(own.position(is_alone, sender));
            let awaited = Volume { packets: own.pending_copies.into(), bytes: behind.into(), repeats: 0 };
            if own.active { counted - awaited } else { Volume::NONE }
        })
    }

    /// `None` in a plain series, and if it does not add up. It does not if a vantage has shown a packet twice.
    pub(super) fn read_census(&self, sender: &HalfConnection) -> Option<Census> {
        self.recount.as_ref().and_then(|_| self.census_of_payload(sender))
    }

    pub(in crate::dedup::vantages) fn census_of_payload(&self, sender: &HalfConnection) -> Option<Census> {
        let mut census = self.census(sender);
        for (shown, own) in census.iter_mut().zip(self.list.iter()) {
            shown.bytes = shown.bytes.wrapping_sub(self.has_shown_fin(own, sender).into());
        }
        let sum = census.iter().fold(Volume::NONE, |sum, &own| sum + own);
        (sum == Volume::of(sender.sightings, sender.sighted_bytes) && census.iter().all(|own| own.bytes >= 0))
            .then_some(census)
    }

    /// The fewest packets and bytes that the direction can have had. It has counted so many `bytes`, and `has_frames` that
    /// may have been merged.
    pub fn least_volume(&self, sender: &HalfConnection, bytes: u64, has_frames: bool) -> Volume {
        let Some(census) = self.read_census(sender) else { return Volume::NONE };
        let shared = if has_frames { self.most_in_shares(&census, sender, bytes) } else { Volume::NONE };
        let (old, old_bytes) = sender.stream.counters().old.add_to(0, 0);
        (census.into_iter().fold(shared, Volume::at_least) - Volume::of(old, old_bytes))
            .at_least(Volume::NONE)
    }

    /// Vantages whose bytes add up to the direction's have shared its packets out, if they have one TTL or the route has left
    /// the first. Two of the latter kind may also lack some bytes, which were lost before them.
    fn most_in_shares(&self, census: &Census, sender: &HalfConnection, bytes: u64) -> Volume {
        let latecomers = self.recount.as_ref().map(|own| own.latecomers).unwrap_or_default();
        let is_left = |at: usize| !self.is_at_end(&self.list[at], sender);
        let sum_of = |set: u64| {
            let sum = set_bits(set).fold(Volume::NONE, |sum, at| sum + census[at]);
            let ttl = self.list[set.ilog2() as usize].ttl;
            let is_sprayed = set_bits(set).all(|at| self.list[at].ttl == ttl && census[at].bytes > 0);
            let mut early = set_bits(set).filter(|&at| !latecomers.contains(at));
            let has_moved = early.next().is_some_and(is_left) && !set_bits(set).all(is_left);
            let is_shared = match sum.bytes.cmp(&bytes.cast_signed()) {
                Ordering::Equal => {
                    is_sprayed || (has_moved && set_bits(set).filter(|&at| !is_left(at)).count() == 1)
                }
                Ordering::Less => has_moved && set.count_ones() == 2,
                Ordering::Greater => false,
            };
            (is_shared && early.next().is_none()).then_some(sum)
        };
        (1..1 << census.len().min(MOST_SHARES)).filter_map(sum_of).fold(Volume::NONE, Volume::at_least)
    }

    /// Whether all vantages were there from the start, and one has shown just what they have counted.
    pub(in crate::dedup::vantages) fn has_whole_vantage(&self, sender: &HalfConnection) -> bool {
        let counted = Volume { repeats: 0, ..self.counted(sender, None) };
        !self.has_latecomers() && self.read_census(sender).is_some_and(|census| census.contains(&counted))
    }

    /// Whether a vantage has missed the direction's start.
    pub(in crate::dedup::vantages) fn has_latecomers(&self) -> bool {
        self.recount.as_ref().is_some_and(|own| own.latecomers != VantageSet::default())
    }

    /// Whether a vantage has neither shown some packets nor awaits them.
    pub(in crate::dedup::vantages) fn has_given_up_copies(&self, at: usize) -> bool {
        self.recount.as_ref().and_then(|own| own.census.get(at)).is_some_and(|&(packets, _)| packets < 0)
    }

    fn has_shown_fin(&self, own: &Vantage, sender: &HalfConnection) -> bool {
        sender.has(SeenFlags::FIN) && self.is_at_end(own, sender)
    }

    pub(super) fn is_at_end(&self, own: &Vantage, sender: &HalfConnection) -> bool {
        own.active && self.position(own, sender) == sender.stream.next
    }
}
