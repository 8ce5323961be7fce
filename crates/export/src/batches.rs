//! Gathers bare connections by shape and minute, so that each batch has one record and one booking in common.

use std::collections::hash_map::Entry;

use crosstap_packet::{FlowKey, TapId, prefetch_bytes};
use crosstap_record::{Bare, BareShape, NatLeg, Record, Taps};

use crate::layout::minute_of;

/// A batch pays for every column once, and has few enough rows to stay in the cache while they are read by column.
const BATCH_ROWS: usize = 512;
/// How many rows ahead a batch fetches its room.
const ROWS_AHEAD: usize = 3;
/// Once the batches take more memory than this, all of them must be [drained](BareBatches::drain).
const MAX_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct BareBatches {
    places: foldhash::HashMap<BareBatchKey, u32>,
    batches: Vec<BareBatch>,
    /// Numbers the lists of missing taps from one on. Zero stands for none.
    missing: foldhash::HashMap<Taps, u32>,
    /// The latest row's key and the place of its batch, since the next row often has the same.
    latest: Option<(BareBatchKey, usize)>,
    memory_bytes: usize,
    sorter: IsnSorter,
}

/// The shape's number with the IP version, the minute, and the numbers of the leg and of the missing taps.
type BareBatchKey = (u128, u64, u64);

/// What a batch's rows have in common beside their shape.
#[derive(Default)]
pub struct Common {
    missing_taps: Taps,
    nat: Option<NatLeg>,
}

impl Common {
    #[inline(always)]
    pub fn record(&self, row: &Bare) -> Record {
        Record { nat: self.nat, ..row.record(self.missing_taps.clone()) }
    }
}

#[derive(Default)]
struct BareBatch {
    rows: Vec<Bare>,
    common: Common,
    /// A row that stands for those that have left the batch.
    like: Option<Bare>,
    /// How many of those had each [route](Bare::route), and the least of their RTTs.
    routes: foldhash::HashMap<u128, (u32, i32)>,
}

/// Takes what leaves the batches.
pub trait Taker {
    /// Rows of one shape, IP version and minute.
    fn rows(&mut self, rows: &[Bare], common: &Common);
    /// Later, for every route among them: a row that has the least RTT, and their number. Its endpoints are any row's.
    fn route(&mut self, like: &Bare, connections: u32, common: &Common);
}

impl BareBatches {
    /// `leg_of` says which leg of a NAT a row is.
    #[inline(always)]
    pub fn push<T: Taker>(
        &mut self,
        rows: &[Bare],
        missing_taps: &[TapId],
        taker: &mut T,
        leg_of: impl Fn(&T, &Bare) -> Option<NatLeg>,
    ) {
        let new = self.missing.len() as u32 + 1;
        let missing =
            if missing_taps.is_empty() { 0 } else { *self.missing.entry(missing_taps.into()).or_insert(new) };
        for row in rows {
            let is_v6 = matches!(row.key, FlowKey::V6(_));
            let nat = leg_of(taker, row);
            let leg = nat.map_or(0, |NatLeg { nat, leg, end }| {
                1 + (u64::from(nat) << 2 | (leg as u64) << 1 | end as u64)
            });
            let kind = (
                row.shape.number() | u128::from(is_v6) << 120,
                minute_of(row.last_seen()),
                leg << 32 | u64::from(missing),
            );
            let place = match self.latest {
                Some((latest, place)) if latest == kind => place,
                _ => self.find(kind, missing_taps, nat),
            };
            let batch = &mut self.batches[place];
            if batch.rows.len() == batch.rows.capacity() {
                self.memory_bytes -= batch.memory_bytes();
                match batch.rows.len() {
                    BATCH_ROWS.. => batch.flush(&mut self.sorter, taker),
                    len => batch.rows.reserve_exact((3 * len).max(BATCH_ROWS / 64)),
                }
                self.memory_bytes += batch.memory_bytes();
            }
            // Many batches fill in turn, more than the processor's own prefetcher follows.
            prefetch_bytes(batch.rows.as_ptr_range().end.wrapping_add(ROWS_AHEAD).cast(), size_of::<Bare>());
            batch.rows.push(*row);
        }
        if self.memory_bytes() > MAX_BYTES {
            self.drain(taker);
        }
    }

    #[inline]
    fn find(&mut self, kind: BareBatchKey, missing_taps: &[TapId], nat: Option<NatLeg>) -> usize {
        let place = match self.places.entry(kind) {
            Entry::Occupied(known) => *known.get() as usize,
            Entry::Vacant(new) => {
                new.insert(self.batches.len() as u32);
                let common = Common { missing_taps: missing_taps.into(), nat };
                self.batches.push(BareBatch { common, ..BareBatch::default() });
                self.memory_bytes += 2 * size_of_val(missing_taps);
                self.batches.len() - 1
            }
        };
        self.latest = Some((kind, place));
        place
    }

    /// Hands over all the rest. Like shapes follow each other, so that columns stay constant for longer.
    pub fn drain(&mut self, taker: &mut impl Taker) {
        let BareBatches { places, mut batches, .. } = std::mem::take(self);
        for (_, place) in sorted(places) {
            let mut batch = std::mem::take(&mut batches[place as usize]);
            batch.flush(&mut self.sorter, taker);
            let mut like = batch.like.expect("a batch begins with a row");
            for (route, (connections, rtt_us)) in sorted(batch.routes) {
                let [a, b, c, d, e, f, g, h] = std::array::from_fn(|at| (route >> (16 * at)) as TapId);
                (like.taps, like.rtt_taps, like.server_rtt_us) = ([[a, b, c], [d, e, f]], [g, h], rtt_us);
                taker.route(&like, connections, &batch.common);
            }
        }
        self.sorter = IsnSorter::default();
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
            + self.sorter.rows.capacity() * size_of::<Bare>()
            + self.batches.capacity() * size_of::<(BareBatch, BareBatchKey, BareBatchKey)>()
    }
}

impl BareBatch {
    #[inline(never)]
    fn flush(&mut self, sorter: &mut IsnSorter, taker: &mut impl Taker) {
        let Some(&first) = self.rows.first() else { return };
        taker.rows(sorter.by_isn(&self.rows), &self.common);
        self.like = Some(first);
        let BareShape { is_booked, rtt_mixes_clocks, .. } = first.shape;
        // Any other row adds nothing to the summaries.
        if !is_booked || rtt_mixes_clocks == Some(true) || !self.common.missing_taps.is_empty() {
            // A step's connections close tap by tap, so most have the route of the one before.
            for rows in self.rows.chunk_by(|a, b| a.route() == b.route()) {
                let route = rows[0].route().iter().rev().fold(0, |route, &tap| route << 16 | u128::from(tap));
                let (connections, least_us) = self.routes.entry(route).or_insert((0, i32::MAX));
                *connections += rows.len() as u32;
                *least_us = rows.iter().fold(*least_us, |least_us, row| row.server_rtt_us.min(least_us));
            }
        }
        self.rows.clear();
    }

    fn memory_bytes(&self) -> usize {
        self.rows.capacity() * size_of::<Bare>() + self.routes.capacity() * size_of::<(u128, u64)>()
    }
}

/// A client's ISN is random and fills three columns, which are stored as differences from row to row. In order, each
/// takes 26 bits and not 33.
#[derive(Default)]
struct IsnSorter {
    rows: Vec<Bare>,
    /// The sort order for unanswered and for answered connections. It alternates from batch to batch, so that no jump
    /// lies between two batches.
    is_descending: [bool; 2],
}

impl IsnSorter {
    /// A counting sort by the highest bits.
    fn by_isn(&mut self, rows: &[Bare]) -> &[Bare] {
        let is_descending = &mut self.is_descending[usize::from(rows[0].shape.sides[1].sightings > 0)];
        let turn = u32::from(std::mem::replace(is_descending, !*is_descending)).wrapping_neg();
        let class = |row: &Bare| ((row.isns[0] ^ turn) >> (u32::BITS - BATCH_ROWS.ilog2())) as usize;
        let mut places = [0u16; BATCH_ROWS];
        rows.iter().for_each(|row| places[class(row)] += 1);
        places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        self.rows.resize(rows.len().max(self.rows.len()), rows[0]);
        for row in rows {
            let place = &mut places[class(row)];
            self.rows[usize::from(*place)] = *row;
            *place += 1;
        }
        &self.rows[..rows.len()]
    }
}

/// A map's order differs from run to run, and files must not.
fn sorted<K: Ord + Copy, V>(map: foldhash::HashMap<K, V>) -> Vec<(K, V)> {
    let mut entries = Vec::from_iter(map);
    entries.sort_unstable_by_key(|(key, _)| *key);
    entries
}
