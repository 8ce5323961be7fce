//! One shard's sorted rows, as the codec's writer takes them.

use crosstap_packet::{Extra, KeyWords, Row, Segment, Side};
use crosstap_timing::CaptureTime;

/// One shard's packets of a step, by run and *lane*.
///
/// A run has four lanes: twice the lowest bit of the TTL, plus the sender. So a mirror's two copies of a routed packet
/// take different lanes.
///
/// A row's *tie* restores the order of the lanes within a microsecond: the tap saw a run's packets in the order of
/// time, tie and lane. It is zero in the run's first packet of a microsecond, and grows by one wherever the lane
/// is no higher than that of the run's previous packet.
#[derive(Clone, Copy)]
pub struct Sorted<'a> {
    /// One for each run, in the order of their first packets.
    pub keys: &'a [KeyWords],
    /// Where each run's lanes end in `rows`. A lane may be empty, but no run is.
    pub ends: &'a [[u32; Sorted::LANES]],
    /// One lane after another, each in the tap's order. [`Row::NUMBER`] is the row's place in `extras` if it has
    /// [`Row::EXTRA`], and else its tie. After the `packets` come [`Self::PADDING`] rows of zeros.
    pub rows: &'a [Row],
    pub packets: usize,
    /// Each with its row's tie.
    pub extras: &'a [(Extra, u32)],
}

impl<'a> Sorted<'a> {
    pub const LANES: usize = 4;
    pub const PADDING: usize = 16;

    /// A row's extra, which may be [`Extra::NONE`], and its tie.
    #[inline(always)]
    pub fn extra(&self, row: &Row) -> (Extra, u32) {
        let number = row.0[Row::NUMBER];
        if row.has(Row::EXTRA) { self.extras[number as usize] } else { (Extra::NONE, number) }
    }

    /// Each run's key, and its segments in the tap's order. This is plain rather than fast.
    pub fn runs(self, step_start: CaptureTime) -> impl Iterator<Item = (&'a KeyWords, Vec<Segment>)> {
        let mut start = 0;
        self.keys.iter().zip(self.ends).map(move |(key, ends)| {
            let mut run = Vec::new();
            for (&end, sender) in ends.iter().zip([Side::Low, Side::High].into_iter().cycle()) {
                for row in &self.rows[std::mem::replace(&mut start, end as usize)..end as usize] {
                    let (extra, tie) = self.extra(row);
                    run.push((row.segment(&extra, step_start, sender), tie));
                }
            }
            run.sort_by_key(|&(segment, tie)| (segment.time, tie));
            (key, run.into_iter().map(|(segment, _)| segment).collect())
        })
    }
}
