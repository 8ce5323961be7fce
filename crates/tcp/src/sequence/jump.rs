//! Sequence numbers that jump far, as they do when a tap misses megabytes of a fast transfer.
//!
//! One such segment, an outlier, may be corrupt or forged. The stream moves once a second segment or the
//! receiver's acknowledgement confirms it.

use crosstap_packet::{Flags, Segment};

use super::coverage::SeqCoverage;
use super::holes::{Hole, HoleOpener};
use super::stream::Stream;
use crate::connection::{HalfConnection, SeenFlags};
use crate::fit::timestamps::echoes_unseen;
use crate::seq::{LARGEST_FLIGHT, MAX_JUMP, SegmentExt, SeqNumber};

impl Stream {
    /// The start and end of the segment that waits to be confirmed.
    #[inline]
    pub(super) fn outlier(&self) -> Option<(SeqNumber, SeqNumber)> {
        self.loss.boxed()?.holes.outlier
    }

    #[cold]
    pub(super) fn mark_outlier(&mut self, segment: &Segment) -> SeqCoverage {
        let (end, opener) = (segment.end(), HoleOpener::of(segment, 0));
        match self.outlier() {
            Some(outlier) if outlier == (segment.seq(), end) => {
                return SeqCoverage { repeated: segment.seq_len(), ..SeqCoverage::default() };
            }
            Some((start, outlier_end)) if segment.seq() - outlier_end <= MAX_JUMP => {
                self.jump_to((start, outlier_end), opener);
                if outlier_end != segment.seq() {
                    self.loss.edit_holes(|holes, capture_loss| {
                        holes.insert(Hole::new(outlier_end, segment.seq(), opener), capture_loss)
                    });
                }
                self.next = end;
            }
            _ => self.loss.edit_holes(|holes, _| holes.outlier = Some((segment.seq(), end))),
        }
        SeqCoverage { ahead: segment.seq_len(), jumped: true, ..SeqCoverage::default() }
    }

    /// Lets one tap's stream make the jump that its `direction` has made since.
    #[inline]
    pub fn follow_jump_of(&mut self, direction: &Stream, segment: &Segment) {
        let is_made = |&outlier: &(SeqNumber, SeqNumber)| {
            direction.outlier() != Some(outlier) && self.outlier_reached_by(direction.next).is_some()
        };
        if let Some(outlier) = self.outlier().filter(is_made).filter(|_| segment.seq() != self.next) {
            self.jump_to(outlier, HoleOpener::of(segment, 0));
        }
    }

    fn jump_to(&mut self, (start, end): (SeqNumber, SeqNumber), opener: HoleOpener) {
        let next = std::mem::replace(&mut self.next, end);
        self.loss.edit_holes(|holes, capture_loss| {
            holes.outlier = None;
            // Nothing so far back will be sent again, and its numbers may soon come round a second time.
            if start - next > LARGEST_FLIGHT {
                holes.give_up(capture_loss);
            }
            if start.is_after(next) {
                holes.insert(Hole::new(next, start, opener), capture_loss);
            } else {
                capture_loss.add(start - next);
            }
        });
    }

    /// The outlier, if an acknowledgement has come close to it or passed it.
    fn outlier_reached_by(&self, ack: SeqNumber) -> Option<(SeqNumber, SeqNumber)> {
        self.outlier().filter(|&(start, _)| {
            let is_passed = start.is_within(self.next, ack) && ack.is_after(self.next);
            start.distance_to(self.next) > MAX_JUMP
                && (is_passed || ack.distance_to(start) < ack.distance_to(self.next).min(MAX_JUMP))
        })
    }
}

impl HalfConnection {
    /// Follows a jump in either direction that a segment, which has just been observed, confirms. `ack_jumps`
    /// says that its acknowledgement is far from the one before.
    #[inline]
    pub fn follow_jumps(&mut self, segment: &Segment, ack_jumps: bool, peer: &mut HalfConnection) {
        if segment.flags.any(Flags::SYN | Flags::RST) {
            return;
        }
        if ack_jumps {
            let is_confirmed = echoes_unseen(segment, peer) || self.goes_on_from_outlier_ack(segment);
            let is_ahead = segment.ack().is_after(self.ack) && is_confirmed;
            if is_ahead || peer.stream.outlier_reached_by(segment.ack()).is_some() {
                self.ack = segment.ack();
                self.stream.loss.edit_holes(|holes, _| holes.outlier_ack = None);
                peer.follow_ack(self.ack, segment);
            } else if segment.ack().distance_to(peer.stream.next) > MAX_JUMP && self.is_new_ack(segment) {
                self.stream.loss.edit_holes(|holes, _| holes.outlier_ack = Some(segment.ack()));
            }
        }
        if self.stream.outlier() == Some((segment.seq(), segment.end())) {
            self.seen.set(SeenFlags::OUTLIER_FIN, segment.flags.any(Flags::FIN));
            if let Some(ack) = peer.outlier_ack().filter(|&ack| self.stream.outlier_reached_by(ack).is_some())
            {
                peer.ack = ack;
                peer.stream.loss.edit_holes(|holes, _| holes.outlier_ack = None);
            }
            peer.highest_ack().into_iter().for_each(|ack| self.follow_ack(ack, segment));
        }
        self.settle_fin();
    }

    fn outlier_ack(&self) -> Option<SeqNumber> {
        self.stream.loss.boxed()?.holes.outlier_ack
    }

    /// On an early clock, a fast transfer's acknowledgements stay far ahead of its stream, which never confirms them.
    fn goes_on_from_outlier_ack(&self, segment: &Segment) -> bool {
        self.outlier_ack().is_some_and(|ack| segment.ack().is_within(ack, ack + MAX_JUMP))
    }

    /// Whether an acknowledgement was not believed, and is no lagging tap's copy of one that was.
    fn is_new_ack(&self, segment: &Segment) -> bool {
        segment.ack() != self.ack && (segment.ack().is_after(self.ack) || self.vantages.is_none())
    }

    fn follow_ack(&mut self, ack: SeqNumber, segment: &Segment) {
        if let Some(outlier) = self.stream.outlier_reached_by(ack) {
            let ts_val = self.has(SeenFlags::TIMESTAMPS).then_some(self.ts_val);
            self.stream
                .jump_to(outlier, HoleOpener { time: segment.short_time(), ts_val, ..HoleOpener::default() });
            self.settle_fin();
        }
    }

    #[inline]
    fn settle_fin(&mut self) {
        if self.has(SeenFlags::OUTLIER_FIN) && self.stream.outlier().is_none() {
            self.seen.toggle(SeenFlags::OUTLIER_FIN);
            self.seen.insert(SeenFlags::FIN);
        }
    }
}
