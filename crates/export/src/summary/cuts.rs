//! Established connections by prefix group within each link and each autonomous system, in bounded room. Fields and
//! their order are part of the file format.

use std::net::IpAddr;

use crosstap_record::{Booking, LinkBooking, PartialScope, Passage, Traffic};
use serde::{Deserialize, Serialize};

use super::append::{PLAIN_DATA, compress};
use super::bounded::{BoundedTable, Weighed};
use super::extended::Extended;
use super::nats::{LegBooking, Part};
use super::{Aggregate, Count, Merge, NameId, RowKey};
use crate::{FormatError, Labels};

/// The most rows of a table that a worker holds for a minute, and that a file has. Each fills a hash table's slots.
const LINK_ROWS: [usize; 2] = [14_336, 28_672];
const SYSTEM_ROWS: [usize; 2] = [1792, 14_336];
/// A reader holds so many times a file's rows.
const MERGED_FILES: usize = 2;
/// A full table keeps one row in so many by its traffic, and as many by its loss.
const KEPT_SHARE: usize = 3;

/// The amounts of its rows are their traffic and their loss.
pub type CutTable<K, V> = BoundedTable<(K, NameId), V, 2>;

/// Each key ends with a group.
#[derive(Clone, Default)]
pub struct Cuts {
    pub links: CutTable<RowKey, GroupOnLink>,
    pub systems: CutTable<u32, Aggregate>,
}

/// A group's part of the fields of these names in [`super::LinkStats`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GroupOnLink {
    pub segments: Count,
    pub lost: Count,
    pub lossy_directions: Count,
    pub left_out_segments: Count,
}

type Stored<K, V> = ([u64; 2], Vec<((K, NameId), V, [u64; 2])>);
type StoredSystem = (Aggregate, <Aggregate as Extended>::More, <Aggregate as Extended>::Newest);
type StoredCuts = (Stored<RowKey, GroupOnLink>, Stored<u32, StoredSystem>);

impl Cuts {
    /// `system` is that of one of the booking's `ends`.
    #[inline(never)]
    pub(super) fn book(&mut self, booking: &Booking, system: u32, ends: [IpAddr; 2], labels: &Labels) {
        for group in labels.groups().of_either(ends) {
            self.systems.row((system, group)).add(booking, 1);
            self.systems.limit(SYSTEM_ROWS[0], KEPT_SHARE);
        }
    }

    /// A row takes all of a leg if its group or its system gets no other.
    #[inline(never)]
    pub(super) fn book_leg(&mut self, booking: &LegBooking, labels: &Labels) {
        booking.each_group(labels, |group, of_group| {
            booking.each_system(labels, |system, of_system| {
                let part = if of_group == Part::Share { of_system } else { of_group };
                booking.add_to(self.systems.row((system, group)), part, 1);
                self.systems.limit(SYSTEM_ROWS[0], KEPT_SHARE);
            })
        });
    }

    pub(super) fn add_to_link(&mut self, link: RowKey, group: NameId, term: &GroupOnLink) {
        self.links.row((link, group)).merge(term);
        self.links.limit(LINK_ROWS[0], KEPT_SHARE);
    }

    /// `own` translates the names of `other`.
    pub(super) fn merge(&mut self, other: &Cuts, own: impl Fn(NameId) -> NameId) {
        let links = other
            .links
            .rows()
            .map(|(((up, down), group), row, error)| (((own(up), own(down)), own(group)), row, error));
        self.links.add_rows(other.links.most_unlisted(), links);
        let systems =
            other.systems.rows().map(|((system, group), row, error)| ((system, own(group)), row, error));
        self.systems.add_rows(other.systems.most_unlisted(), systems);
        self.limit(MERGED_FILES);
    }

    fn limit(&mut self, files: usize) {
        self.links.limit(files * LINK_ROWS[1], KEPT_SHARE);
        self.systems.limit(files * SYSTEM_ROWS[1], KEPT_SHARE);
    }

    /// `place` gives a name's number in the file.
    pub(super) fn encode(&self, mut place: impl FnMut(NameId) -> NameId) -> Vec<u8> {
        if self.links.rows().next().is_none() && self.systems.rows().next().is_none() {
            return Vec::new();
        }
        let mut written = self.clone();
        written.limit(1);
        let (mut links, mut systems) =
            (Vec::from_iter(written.links.rows()), Vec::from_iter(written.systems.rows()));
        links.sort_unstable_by_key(|(key, ..)| *key);
        systems.sort_unstable_by_key(|(key, ..)| *key);
        let links =
            Vec::from_iter(links.into_iter().map(|(((up, down), group), row, error)| {
                (((place(up), place(down)), place(group)), row, error)
            }));
        let systems = Vec::from_iter(systems.into_iter().map(|((system, group), row, error)| {
            // What follows is only of paths, which no report cuts this way.
            let (more, newest, _) = row.more();
            ((system, place(group)), (row, more, newest), error)
        }));
        let stored = ((written.links.most_unlisted(), links), (written.systems.most_unlisted(), systems));
        compress(&postcard::to_stdvec(&stored).expect(PLAIN_DATA))
    }

    pub(super) fn add_encoded(
        &mut self,
        bytes: &[u8],
        own: impl Fn(NameId) -> NameId,
    ) -> Result<(), FormatError> {
        if bytes.is_empty() {
            return Ok(());
        }
        let plain = zstd::decode_all(bytes).map_err(FormatError::damaged)?;
        let (links, systems): StoredCuts = postcard::from_bytes(&plain).map_err(FormatError::damaged)?;
        let link = |(((up, down), group), row, error)| (((own(up), own(down)), own(group)), row, error);
        self.links.add_rows(links.0, links.1.into_iter().map(link));
        let system = |((system, group), (row, more, newest), error): (_, StoredSystem, _)| {
            ((system, own(group)), row.with(Some(more), Some(newest)), error)
        };
        self.systems.add_rows(systems.0, systems.1.into_iter().map(system));
        self.limit(MERGED_FILES);
        Ok(())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.links.memory_bytes() + self.systems.memory_bytes()
    }
}

impl GroupOnLink {
    /// What a passage adds to the minute of its booking, and to that of its loss.
    pub(super) fn of(passage: &Passage, booking: &LinkBooking) -> [GroupOnLink; 2] {
        let (segments, none) = (Count(passage.segments.cast_signed()), GroupOnLink::default());
        if booking.scope == Some(PartialScope::OwnTaps) && !passage.is_of_stall() {
            return [GroupOnLink { left_out_segments: segments, ..none }, none];
        }
        let (lost, lossy_directions) = (Count(passage.lost.into()), Count(passage.lossy_directions.into()));
        [GroupOnLink { segments, ..none }, GroupOnLink { lost, lossy_directions, ..none }]
    }

    pub(super) fn is_empty(&self) -> bool {
        [self.segments, self.lost, self.left_out_segments] == [Count(0); 3]
    }

    /// As [`super::LinkStats`] does for a gap that was found late.
    pub(super) fn leave_out(&mut self, keeps_loss: bool) {
        self.left_out_segments.merge(&std::mem::take(&mut self.segments));
        if !keeps_loss {
            (self.lost, self.lossy_directions) = Default::default();
        }
    }
}

impl Merge for GroupOnLink {
    fn merge(&mut self, other: &GroupOnLink) {
        self.segments.merge(&other.segments);
        self.lost.merge(&other.lost);
        self.lossy_directions.merge(&other.lossy_directions);
        self.left_out_segments.merge(&other.left_out_segments);
    }
}

impl Weighed<2> for GroupOnLink {
    fn amounts(&self) -> [u64; 2] {
        [self.segments.get().saturating_add(self.left_out_segments.get()), self.lost.0.unsigned_abs()]
    }
}

impl Weighed<2> for Aggregate {
    fn amounts(&self) -> [u64; 2] {
        let amount = |sums: &super::TrafficSums, column: usize| sums.sums[column].unsigned_abs();
        let packets = amount(&self.traffic, Traffic::PACKETS)
            .saturating_add(amount(&self.left_out_traffic, Traffic::PACKETS));
        [packets, amount(&self.traffic, Traffic::RETRANSMISSIONS)]
    }
}
