//! How a feed's batches leave it.

use crosstap_slice::{Batch, Batcher, Sharding};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros};

use crate::{FeedBuilder, GapLog, Witness};

impl FeedBuilder {
    pub fn new(sharding: Sharding, step: Micros) -> FeedBuilder {
        let mut feed = FeedBuilder::with(Batcher::new(sharding, step));
        feed.gaps = GapLog::new(step);
        feed
    }

    /// The next batch, once its gaps are known or it is lossy in any case.
    #[inline]
    pub fn poll_batch(&mut self) -> Option<Batch> {
        self.poll_batch_within(usize::MAX)
    }

    /// See [`Batcher::poll_batch_within`].
    #[inline]
    pub fn poll_batch_within(&mut self, items: usize) -> Option<Batch> {
        self.cutter.write_within(items);
        if self.next_batch.is_none() {
            self.next_batch = Some(self.cutter.poll_batch_within(0)?);
        }
        self.gaps.mark(&mut self.next_batch, self.cutter.grid())
    }

    /// Moves on to this time without asking whether a silence is darkness, since the source knows what it is.
    pub fn skip_to(&mut self, time: CaptureTime) {
        self.gaps.vouch(Witness::Darkness, time.max(self.gaps.vouched()));
        self.cutter.advance(time);
    }

    /// Returns the batches that are left. They reach to the last packet, skipped tunnel or gap. No round may follow.
    pub fn finish(&mut self) -> Vec<Batch> {
        self.flush();
        let end = self.cutter.end().max(self.gaps.tunnels_end());
        if self.gaps.end() > end {
            self.cutter.advance(self.cutter.grid().ceil(self.gaps.end()));
        }
        self.cutter.finish_at(end);
        self.gaps.vouch(Witness::Capture, CaptureTime::MAX);
        std::iter::from_fn(|| self.poll_batch()).collect()
    }

    /// See [`Batcher::shed_parts`]. The open step is then a gap.
    pub(crate) fn shed(&mut self, room_bytes: u64) -> Vec<Batch> {
        let shed = self.cutter.shed_parts(room_bytes);
        shed.first().into_iter().for_each(|part| self.gaps.lose(part.from..part.from + MICROSECOND));
        shed
    }
}
