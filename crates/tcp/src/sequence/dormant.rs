//! The holes that a dormant stream keeps: those that a retransmission may still fill.

use super::{Hole, HoleOpener, Stream};
use crate::dormant::Revival;
use crate::seq::SeqNumber;
use crate::stored::{StateReader, Stored};

impl Stream {
    /// Stores them as distances back from `next`, without what `ack` covers.
    pub fn put_open_holes(&self, next: SeqNumber, ack: Option<SeqNumber>, out: &mut Vec<u8>) {
        let open = || {
            let unacknowledged = |hole: &Hole| {
                let start = ack.map_or(hole.start, |ack| hole.start.later(ack));
                hole.end.is_after(start).then_some((next - start, hole.end - start))
            };
            self.uncounted_holes().filter(|hole| !hole.predates_capture).filter_map(unacknowledged)
        };
        (open().count() as u32).put(out);
        open().for_each(|hole| hole.put(out));
    }

    /// A stream that ends at `next`, with the stored holes and no counts. Whatever fills one of them after a
    /// silence is a retransmission, which its age shows.
    pub fn get_open_holes(next: SeqNumber, revival: Revival, input: &mut StateReader) -> Option<Stream> {
        let mut stream = Stream { start: revival.start, ..Stream::at(next) };
        let opener = HoleOpener { time: revival.last, ..HoleOpener::default() };
        for _ in 0..u32::get(input)? {
            crate::work::count_step();
            let (behind, len): (u32, u32) = Stored::get(input)?;
            let hole = Hole::new(next - behind, next - behind + len, opener);
            stream.loss.edit_holes(|holes, capture_loss| holes.insert(hole, capture_loss));
        }
        Some(stream)
    }
}
