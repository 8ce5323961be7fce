//! Columns of packets that one core writes and another reads.

use crosstap_packet::{CACHE_LINE_BYTES, Extra, Parsed, Row, prefetch_to_write};

use super::group::places;

/// The part of packets that goes to their shards' logs.
#[derive(Default)]
pub struct RowContents {
    /// The [`Row::NUMBER`] of each says how many extras come before its own.
    pub rows: Vec<Row>,
    pub extras: Vec<Extra>,
}

impl RowContents {
    pub fn clear(&mut self) {
        self.rows.clear();
        self.extras.clear();
    }

    #[inline(always)]
    pub fn add(&mut self, packets: &[Parsed], with_extras: u64) {
        let (first, mut extras) = (self.rows.len(), self.extras.len() as u32);
        extend(&mut self.rows, packets.iter().map(|packet| packet.row));
        for (row, packet) in self.rows[first..].iter_mut().zip(packets) {
            row.0[Row::NUMBER] = extras;
            extras += u32::from(packet.row.has(Row::EXTRA));
        }
        extend(&mut self.extras, places(with_extras).map(|at| packets[at].extra));
    }

    #[inline(always)]
    pub fn extra(&self, at: usize) -> &Extra {
        let row = &self.rows[at];
        let next = self.extras.get(row.0[Row::NUMBER] as usize).unwrap_or(&Extra::NONE);
        std::hint::select_unpredictable(row.has(Row::EXTRA), next, &Extra::NONE)
    }
}

/// Adds items, and starts taking the memory for as many more back from the core that has last read it.
#[inline(always)]
pub fn extend<T>(column: &mut Vec<T>, items: impl Iterator<Item = T>) {
    let first = column.len();
    column.extend(items);
    lines(column, column.len(), (column.len() - first).min(column.capacity() - column.len()))
        .for_each(prefetch_to_write);
}

/// Addresses a cache line apart, in so many of a column's places.
#[inline(always)]
pub fn lines<T>(column: &[T], first: usize, count: usize) -> impl Iterator<Item = *const T> {
    let start = column.as_ptr().wrapping_add(first);
    (0..(count * size_of::<T>()).div_ceil(CACHE_LINE_BYTES))
        .map(move |line| start.wrapping_byte_add(line * CACHE_LINE_BYTES))
}
