//! One shard's packets of a step, as they came.

use crosstap_packet::{Extra, KeyWords, Row, Side};

#[derive(Default)]
pub struct Log {
    /// The rows in time order. The [`Row::NUMBER`] of each is its opening's.
    pub chunks: Vec<Vec<Row>>,
    /// In the order of their first rows. A direction may have any number of them.
    pub openings: Vec<Opening>,
    /// In the order of their rows.
    pub extras: Vec<Extra>,
}

/// Names the direction of some rows.
#[derive(Clone, Copy)]
pub struct Opening {
    pub key: KeyWords,
    /// Nobody who sends packets may be able to make it collide.
    pub key_hash: u32,
    pub sender: Side,
}

impl Log {
    /// From its first row to its last.
    pub fn span_us(&self) -> usize {
        let mut times = self.chunks.iter().flatten().map(Row::time);
        times.next().zip(times.next_back()).map_or(0, |(first, last)| last.saturating_sub(first) as usize)
    }

    pub fn packets(&self) -> usize {
        self.chunks.iter().map(Vec::len).sum()
    }
}
