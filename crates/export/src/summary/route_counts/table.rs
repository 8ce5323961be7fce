//! Connections by place and route, in bounded room.
//!
//! When the table is full, all rows but the leading ones are *folded*: into their place's rest if that place is busy, and
//! otherwise into the table's. So the sum stays exact. The most that a folded row or place had is remembered, which bounds
//! what a row can lack.

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::key::{RouteKey, RoutePlace, Sight};
use crate::summary::append::append;
use crate::summary::leaders::{bar, rank};
use crate::summary::links::widen;
use crate::summary::{Count, Merge, NameId};

/// The most rows with taps that a worker holds for a minute, and that a file has.
pub const WRITTEN_ROUTES: usize = 4096;
/// The most that a reader holds between two files.
const MERGED_ROUTES: usize = 2 * WRITTEN_ROUTES;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CountTable {
    routes: Vec<RouteKey>,
    rows: Vec<(RowId, RouteRow)>,
    /// Summed over every time that rows were folded: the most that one of them, or one place, had.
    folded: u64,
    #[serde(skip)]
    route_indexes: foldhash::HashMap<RouteKey, u32>,
    #[serde(skip)]
    row_indexes: foldhash::HashMap<RowId, u32>,
    /// How many rows hold what was folded. Only the leaders' places and half as many others have one.
    #[serde(skip)]
    rests: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct RowId {
    /// In a table of revisions, the minute that the row revises. Otherwise zero.
    minute: u32,
    place: RoutePlace,
    /// A position in [`CountTable::routes`].
    route: u32,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct RouteRow {
    connections: Count,
    /// The part of [`CountTable::folded`] from the times at which this row was kept.
    survived: u64,
    minutes: Option<(u32, u32)>,
}

/// A row as a report reads it.
pub struct RouteCount<'a> {
    pub place: RoutePlace,
    pub route: &'a RouteKey,
    /// Negative if the count that a row takes back has been folded.
    pub connections: i64,
    /// The most by which folding can have changed `connections`, or the sum of its place.
    pub error: u64,
    /// The first and the last minute in which a connection began on it, once the table has been dated.
    pub minutes: Option<(u64, u64)>,
}

impl Merge for RouteRow {
    fn merge(&mut self, other: &RouteRow) {
        self.connections.merge(&other.connections);
        self.survived = self.survived.saturating_add(other.survived);
        widen(&mut self.minutes, other.minutes);
    }
}

impl CountTable {
    pub fn rows(&self) -> impl Iterator<Item = RouteCount<'_>> {
        self.entries().map(|(id, route, row)| RouteCount {
            place: id.place,
            route,
            connections: row.connections.0,
            error: self.folded.saturating_sub(row.survived),
            minutes: row.minutes.map(|(first, last)| (first.into(), last.into())),
        })
    }

    /// The most connections that a route or a place without a row can have.
    pub fn most_unlisted(&self) -> u64 {
        self.folded
    }

    #[inline]
    pub(super) fn add(&mut self, minute: u32, place: RoutePlace, route: &RouteKey, connections: i64) {
        self.row(minute, place, route).connections.add(connections);
        self.limit(WRITTEN_ROUTES, WRITTEN_ROUTES / 2);
    }

    /// Adds the `other`'s rows of these `minutes`. `name` turns its names into this one's.
    pub(super) fn merge(
        &mut self,
        other: &CountTable,
        minutes: &Range<u64>,
        name: &mut impl FnMut(NameId) -> NameId,
    ) {
        self.add_table(other, minutes, name);
        self.limit(MERGED_ROUTES, WRITTEN_ROUTES);
    }

    fn add_table(
        &mut self,
        other: &CountTable,
        minutes: &Range<u64>,
        name: &mut impl FnMut(NameId) -> NameId,
    ) {
        self.folded = self.folded.saturating_add(other.folded);
        for (id, route, row) in other.entries().filter(|(id, ..)| minutes.contains(&id.minute.into())) {
            self.row(id.minute, id.place.renamed(name), &route.renamed(name)).merge(row);
        }
    }

    /// Adds the rows of a table of revisions to its own.
    pub(super) fn revise(&mut self, revisions: &CountTable) {
        self.folded = self.folded.saturating_add(revisions.folded);
        for (id, route, row) in revisions.entries() {
            let minutes = (row.connections.0 > 0).then_some((id.minute, id.minute));
            self.row(0, id.place, route).merge(&RouteRow { minutes, ..*row });
        }
        self.settle();
    }

    /// Says that all its rows are of this minute.
    pub(super) fn date(&mut self, minute: u32) {
        self.settle();
        let counted = self.rows.iter_mut().filter(|(_, row)| row.connections.0 > 0);
        counted.for_each(|(_, row)| row.minutes = Some((minute, minute)));
    }

    /// A count is taken back with the order that its connection shows by then, which need not be the one that it was made
    /// with. So this takes what a row has below zero off the largest rows that have the same taps.
    fn settle(&mut self) {
        if self.rows.iter().all(|(_, row)| row.connections.0 >= 0) {
            return;
        }
        let mut alike = foldhash::HashMap::<_, Vec<usize>>::default();
        for (at, (id, _)) in self.rows.iter().enumerate() {
            alike.entry((id.place, self.routes[id.route as usize].unordered())).or_default().push(at);
        }
        for mut rows in alike.into_values() {
            rows.sort_by_key(|&at| Reverse(self.rows[at].1.connections));
            let mut sum = Count::default();
            rows.iter().for_each(|&at| sum.merge(&self.rows[at].1.connections));
            for &at in rows[1..].iter().rev() {
                let own = &mut self.rows[at].1.connections;
                own.0 = own.0.min(sum.0).max(0);
                sum.add(-own.0);
            }
            self.rows[rows[0]].1.connections = sum;
        }
    }

    /// Moves each row to the key that `change` gives it.
    pub(super) fn rekey(&mut self, change: impl Fn(&RouteKey) -> RouteKey) {
        let old = std::mem::replace(self, CountTable { folded: self.folded, ..CountTable::default() });
        for (id, route, row) in old.entries() {
            let own = self.row(id.minute, id.place, &change(route));
            *own = RouteRow { survived: own.survived.max(row.survived), ..*own };
            own.connections.merge(&row.connections);
        }
    }

    /// Empty for a table that holds nothing.
    pub(super) fn encode(&self, name: &mut impl FnMut(NameId) -> NameId) -> postcard::Result<Vec<u8>> {
        if self.rows.is_empty() && self.folded == 0 {
            return Ok(Vec::new());
        } else if self.rows.len() - self.rests > WRITTEN_ROUTES {
            return self.with_leaders(WRITTEN_ROUTES).encode(name);
        }
        let routes = Vec::from_iter(self.routes.iter().map(|route| route.renamed(name)));
        let rows = self.rows.iter().filter(|(_, row)| row.connections.0 != 0);
        let rows =
            Vec::from_iter(rows.map(|&(id, row)| (RowId { place: id.place.renamed(name), ..id }, row)));
        append(&CountTable { routes, rows, folded: self.folded, ..CountTable::default() }, Vec::new())
    }

    pub(super) fn add_encoded(
        &mut self,
        bytes: &[u8],
        name: &mut impl FnMut(NameId) -> NameId,
    ) -> postcard::Result<()> {
        if !bytes.is_empty() {
            let other: CountTable = postcard::from_bytes(bytes)?;
            if other.rows.iter().any(|(id, _)| id.route as usize >= other.routes.len()) {
                return Err(postcard::Error::DeserializeBadEncoding);
            }
            self.merge(&other, &(0..u64::MAX), name);
        }
        Ok(())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.routes.capacity() * size_of::<RouteKey>()
            + self.route_indexes.capacity() * size_of::<(RouteKey, u64)>()
            + self.rows.capacity() * size_of::<(RowId, RouteRow)>()
            + self.row_indexes.capacity() * size_of::<(RowId, u64)>()
    }

    /// The rows that count anything.
    fn entries(&self) -> impl Iterator<Item = (RowId, &RouteKey, &RouteRow)> {
        let rows = self.rows.iter().filter(|(_, row)| row.connections.0 != 0);
        rows.map(|(id, row)| (*id, &self.routes[id.route as usize], row))
    }

    #[inline]
    fn row(&mut self, minute: u32, place: RoutePlace, key: &RouteKey) -> &mut RouteRow {
        let route = self.route_indexes.get(key).copied().unwrap_or_else(|| {
            self.route_indexes.insert(key.clone(), self.routes.len() as u32);
            self.routes.push(key.clone());
            self.routes.len() as u32 - 1
        });
        let id = RowId { minute, place, route };
        let at = *self.row_indexes.entry(id).or_insert_with(|| {
            self.rests += usize::from(key.sight == Sight::Folded);
            self.rows.push((id, RouteRow::default()));
            self.rows.len() as u32 - 1
        });
        &mut self.rows[at as usize].1
    }

    /// Keeps only so many `leaders`, if it has over `most` rows.
    #[inline]
    fn limit(&mut self, most: usize, leaders: usize) {
        if self.rows.len() - self.rests >= most {
            *self = self.with_leaders(leaders);
        }
    }

    #[inline(never)]
    fn with_leaders(&self, leaders: usize) -> CountTable {
        let size = |row: &RouteRow| row.connections.0.unsigned_abs();
        let rank_of = |(id, route, row): (RowId, &RouteKey, &RouteRow)| match route.sight {
            Sight::Folded => 0,
            _ => rank(size(row), id),
        };
        let least = bar(self.entries().map(rank_of).collect(), leaders);
        let (leading, others): (Vec<_>, Vec<_>) = self.entries().partition(|&entry| rank_of(entry) > least);

        // A busy place keeps its sum also if that is spread over too many routes for any to lead.
        let mut lost = foldhash::HashMap::<_, u64>::default();
        for (id, _, row) in others.iter().filter(|(id, ..)| id.place != RoutePlace::Folded) {
            let sum = lost.entry((id.minute, id.place)).or_default();
            *sum = sum.saturating_add(size(row));
        }
        leading.iter().for_each(|(id, ..)| _ = lost.remove(&(id.minute, id.place)));
        let least = bar(lost.iter().map(|(place, &sum)| rank(sum, place)).collect(), leaders / 2);
        lost.retain(|place, sum| rank(*sum, place) <= least);

        let (mut table, mut most) = (CountTable::default(), lost.values().copied().max().unwrap_or(0));
        for (id, route, row) in others {
            let place = if lost.contains_key(&(id.minute, id.place)) { RoutePlace::Folded } else { id.place };
            most = most.max(if route.sight == Sight::Folded { 0 } else { size(row) });
            table.row(id.minute, place, &route.blank(Sight::Folded)).connections.merge(&row.connections);
        }
        for (id, route, row) in leading {
            let survived = row.survived.saturating_add(most);
            *table.row(id.minute, id.place, route) = RouteRow { survived, ..*row };
        }
        CountTable { folded: self.folded.saturating_add(most), ..table }
    }
}
