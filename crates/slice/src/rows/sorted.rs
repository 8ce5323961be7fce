//! What the codec's writer takes.

use crosstap_packet::{Extra, KeyWords, Row, Segment, Side};

/// One shard's packets of a step, by run and direction.
#[derive(Clone, Copy)]
pub struct Sorted<'a> {
    /// One for each key.
    pub runs: &'a [SortedRun],
    /// For one run after another: its first sender's rows in time order, and then the other's. The first row of a
    /// direction is a [`Row::HEAD`]. After the `packets`, empty heads fill them up to a multiple of [`Self::LANES`].
    pub rows: &'a [Row],
    pub packets: usize,
    /// By the [`Row::NUMBER`] of the rows that have one. In any other row that word means nothing.
    pub extras: &'a [Extra],
}

#[derive(Clone, Copy, Debug)]
pub struct SortedRun {
    pub key: KeyWords,
    /// Who sent the run's first packet.
    pub sender: Side,
    /// Where that sender's rows end, and the other's. They are equal if the other sent nothing.
    pub ends: [u32; 2],
}

impl Sorted<'_> {
    pub const LANES: usize = 16;

    /// A row's own, or else [`Extra::NONE`].
    #[inline(always)]
    pub fn extra(&self, row: &Row) -> &Extra {
        if row.has(Row::EXTRA) { &self.extras[row.0[Row::NUMBER] as usize] } else { &Extra::NONE }
    }

    /// Appends the segments of one run after another, each run's in the order in which the tap saw them.
    pub fn append_segments(&self, step_start_us: u64, out: &mut Vec<Segment>) {
        // Within a microsecond a row without a turn goes first. Of two with a turn, the other sender's does.
        let rank = |row: &Row| row.time() << 1 | u32::from(row.has(Row::TURN));
        out.reserve(self.packets);
        let mut start = 0;
        for run in self.runs {
            let [middle, end] = run.ends.map(|end| end as usize);
            let (mut own, mut other) = (&self.rows[start..middle], &self.rows[middle..end]);
            let mut sender = run.sender;
            while let ([row, rest @ ..], [waiting, ..]) = (own, other) {
                out.push(row.segment(self.extra(row), step_start_us, sender));
                let goes_on = rest.first().is_some_and(|next| rank(next) < rank(waiting));
                (own, other, sender) = std::hint::select_unpredictable(
                    goes_on,
                    (rest, other, sender),
                    (other, rest, sender.other()),
                );
            }
            out.extend(own.iter().map(|row| row.segment(self.extra(row), step_start_us, sender)));
            start = end;
        }
    }
}
