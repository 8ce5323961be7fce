//! Rows that wait for a tracker in the same process, which fills its batch straight from them.

use std::ops::Range;

use crosstap_packet::batch::RunSource;
use crosstap_packet::{Extra, Row, Segment, Side};
use crosstap_timing::{CaptureTime, Micros};

/// Packets of one step. A row's [`NUMBER`](Row::NUMBER) has its sender in the lowest bit, and above that the place of its
/// extra, if it has one.
#[derive(Default)]
pub struct RowStore {
    pub(super) origin: CaptureTime,
    pub(super) rows: Vec<Row>,
    pub(super) extras: Vec<Extra>,
}

/// Some consecutive rows of a store.
#[derive(Clone, Copy)]
pub struct RowRun<'a> {
    rows: &'a [Row],
    store: &'a RowStore,
}

#[inline(always)]
pub(super) fn number(extra: usize, sender: Side) -> u32 {
    (extra as u32) << 1 | sender as u32
}

impl RowStore {
    pub fn with_capacity(rows: usize) -> RowStore {
        RowStore { rows: Vec::with_capacity(rows), ..RowStore::default() }
    }

    /// Keeps the order of `segments`, which must lie within one step.
    pub fn of_segments<'a>(segments: impl ExactSizeIterator<Item = &'a Segment> + Clone) -> RowStore {
        let origin = segments.clone().map(|segment| segment.time).min().unwrap_or(CaptureTime::ZERO);
        let mut store = RowStore { origin, ..RowStore::with_capacity(segments.len()) };
        for segment in segments {
            let time = segment.time - origin;
            assert!(time <= Micros::from_narrow(Row::TIME), "the segments are of one step");
            let (mut row, extra) = Row::new(segment, time.as_narrow(), false);
            row.0[Row::NUMBER] = number(store.extras.len(), segment.sender);
            store.rows.push(row);
            store.extras.extend(row.has(Row::EXTRA).then_some(extra));
        }
        store
    }

    /// Adds the first so many `rows` of another store of the same step.
    pub(super) fn append(&mut self, other: &RowStore, rows: usize) {
        let (first, shift) = (self.rows.len(), number(self.extras.len(), Side::Low));
        self.origin = other.origin;
        self.rows.extend_from_slice(&other.rows[..rows]);
        self.rows[first..].iter_mut().for_each(|row| row.0[Row::NUMBER] += shift);
        self.extras.extend_from_slice(&other.extras);
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.rows[..]) + self.extras.capacity() * size_of::<Extra>()
    }

    #[inline(always)]
    pub fn run(&self, places: Range<u32>) -> RowRun<'_> {
        RowRun { rows: &self.rows[places.start as usize..places.end as usize], store: self }
    }
}

impl RunSource for RowRun<'_> {
    type Item = Row;

    #[inline(always)]
    fn items(&self) -> &[Row] {
        self.rows
    }

    #[inline(always)]
    fn segment(&self, row: &Row) -> Segment {
        let number = row.0[Row::NUMBER] as usize;
        let sender = if number & 1 == 0 { Side::Low } else { Side::High };
        // Indexing could panic, so it would stay even where the caller wants no field of the extra.
        if row.has(Row::EXTRA)
            && let Some(extra) = self.store.extras.get(number >> 1)
        {
            std::hint::cold_path();
            return row.segment(extra, self.store.origin, sender);
        }
        row.segment(&Extra::NONE, self.store.origin, sender)
    }

    fn divide(self, count: usize) -> (Self, Self) {
        let (first, others) = self.rows.split_at(count);
        (RowRun { rows: first, ..self }, RowRun { rows: others, ..self })
    }
}
