//! One shard's packets of a step, as they came.

use crosstap_packet::{Extra, KeyWords, Row, Side};

#[derive(Default)]
pub struct RowLog {
    /// The rows in time order. The [`Row::NUMBER`] of each is its opening's.
    pub rows: Chunks<Row>,
    /// In the order of their first rows. A direction may have any number of them.
    pub openings: Chunks<DirectionOpening>,
    /// In the order of their rows.
    pub extras: Chunks<Extra>,
}

/// Names the direction of some rows.
#[derive(Clone, Copy)]
pub struct DirectionOpening {
    pub key: KeyWords,
    /// Nobody who sends packets may be able to make it collide.
    pub key_hash: u32,
    pub sender: Side,
}

impl RowLog {
    /// From its first row to its last.
    pub fn span_us(&self) -> usize {
        let mut times = self.rows.chunks().flatten().map(Row::time);
        times.next().zip(times.next_back()).map_or(0, |(first, last)| last.saturating_sub(first) as usize)
    }

    pub fn packets(&self) -> usize {
        self.rows.len()
    }
}

/// A list in chunks, none of which is empty.
pub struct Chunks<T>(Vec<Vec<T>>);

impl<T> Default for Chunks<T> {
    fn default() -> Chunks<T> {
        Chunks(Vec::new())
    }
}

impl<T> Chunks<T> {
    pub fn push(&mut self, chunk: Vec<T>) {
        self.0.extend(Some(chunk).filter(|chunk| !chunk.is_empty()));
    }

    #[inline(always)]
    pub fn chunks(&self) -> std::slice::Iter<'_, Vec<T>> {
        self.0.iter()
    }

    /// Each chunk with the address of the next, which has left the cache since it was written.
    #[inline(always)]
    pub fn with_next(&self) -> impl Iterator<Item = (&[T], *const T)> {
        let mut later = self.chunks().skip(1);
        self.chunks().map(move |chunk| (&chunk[..], later.next().unwrap_or(chunk).as_ptr()))
    }

    pub fn into_chunks(self) -> impl Iterator<Item = Vec<T>> {
        self.0.into_iter()
    }

    pub fn len(&self) -> usize {
        self.chunks().map(Vec::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
