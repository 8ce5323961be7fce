//! Sequence numbers that jump far, as they do when a tap misses megabytes of a fast transfer.
//!
//! One such segment, a stray, may be corrupt or forged. The stream moves once a second segment or the
//! receiver's acknowledgement bears it out.

use crosstap_packet::{Flags, Segment};

use crate::holes::{Hole, Opener};
use crate::sender::{Sender, Shown};
use crate::seq::{self, LARGEST_FLIGHT, MAX_JUMP, after};
use crate::stream::{Cover, Stream};
use crate::timestamps::echoes_unseen;

impl Stream {
    /// The start and end of the segment that waits to be borne out.
    #[inline]
    pub fn stray(&self) -> Option<(u32, u32)> {
        self.trouble.boxed()?.holes.stray
    }

    #[cold]
    pub fn cover_stray(&mut self, segment: &Segment) -> Cover {
        let (end, opener) = (seq::end(segment), Opener::of(segment, 0));
        match self.stray() {
            Some(stray) if stray == (segment.seq, end) => {
                return Cover { repeated: seq::span(segment), ..Cover::default() };
            }
            Some((start, stray_end)) if segment.seq.wrapping_sub(stray_end) <= MAX_JUMP => {
                self.jump_to((start, stray_end), opener);
                if stray_end != segment.seq {
                    self.trouble.edit_holes(|holes, gaps| {
                        holes.insert(Hole::new(stray_end, segment.seq, opener), gaps)
                    });
                }
                self.next = end;
            }
            _ => self.trouble.edit_holes(|holes, _| holes.stray = Some((segment.seq, end))),
        }
        Cover { ahead: seq::span(segment), jumped: true, ..Cover::default() }
    }

    /// Lets one tap's stream make the jump that its `direction` has made since.
    #[inline]
    pub fn follow_jump_of(&mut self, direction: &Stream, segment: &Segment) {
        let is_made = |&stray: &(u32, u32)| {
            direction.stray() != Some(stray) && self.stray_reached_by(direction.next).is_some()
        };
        if let Some(stray) = self.stray().filter(is_made).filter(|_| segment.seq != self.next) {
            self.jump_to(stray, Opener::of(segment, 0));
        }
    }

    fn jump_to(&mut self, (start, end): (u32, u32), opener: Opener) {
        let next = std::mem::replace(&mut self.next, end);
        self.trouble.edit_holes(|holes, gaps| {
            holes.stray = None;
            // Nothing so far back will be sent again, and its numbers may soon come round a second time.
            if start.wrapping_sub(next) > LARGEST_FLIGHT {
                holes.give_up(gaps);
            }
            if after(start, next) {
                holes.insert(Hole::new(next, start, opener), gaps);
            } else {
                gaps.add(start.wrapping_sub(next));
            }
        });
    }

    /// The stray, if an acknowledgement has come close to it or passed it.
    fn stray_reached_by(&self, ack: u32) -> Option<(u32, u32)> {
        self.stray().filter(|&(start, _)| {
            let is_passed = seq::within(start, self.next, ack) && after(ack, self.next);
            seq::distance(start, self.next) > MAX_JUMP
                && (is_passed || seq::distance(ack, start) < seq::distance(ack, self.next).min(MAX_JUMP))
        })
    }
}

impl Sender {
    /// Follows a jump in either direction that a segment, which has just been observed, bears out. `ack_jumps`
    /// says that its acknowledgement is far from the one before.
    #[inline]
    pub fn follow_jumps(&mut self, segment: &Segment, ack_jumps: bool, peer: &mut Sender) {
        if segment.flags.any(Flags::SYN | Flags::RST) {
            return;
        }
        if ack_jumps {
            let is_ahead = after(segment.ack, self.ack) && echoes_unseen(segment, peer);
            if is_ahead || peer.stream.stray_reached_by(segment.ack).is_some() {
                self.ack = segment.ack;
                peer.follow_ack(self.ack, segment);
            } else if seq::distance(segment.ack, peer.stream.next) > MAX_JUMP && self.is_new_ack(segment) {
                self.stream.trouble.edit_holes(|holes, _| holes.stray_ack = Some(segment.ack));
            }
        }
        if self.stream.stray() == Some((segment.seq, seq::end(segment))) {
            self.shown.set(Shown::STRAY_FIN, segment.flags.any(Flags::FIN));
            let stray_ack = peer.stream.trouble.boxed().and_then(|boxed| boxed.holes.stray_ack);
            if let Some(ack) = stray_ack.filter(|&ack| self.stream.stray_reached_by(ack).is_some()) {
                peer.ack = ack;
                peer.stream.trouble.edit_holes(|holes, _| holes.stray_ack = None);
            }
            peer.highest_ack().into_iter().for_each(|ack| self.follow_ack(ack, segment));
        }
        self.settle_fin();
    }

    /// Whether an acknowledgement was not believed, and is no lagging tap's copy of one that was.
    fn is_new_ack(&self, segment: &Segment) -> bool {
        segment.ack != self.ack && (after(segment.ack, self.ack) || self.lanes.is_none())
    }

    fn follow_ack(&mut self, ack: u32, segment: &Segment) {
        if let Some(stray) = self.stream.stray_reached_by(ack) {
            let ts_val = self.has(Shown::TIMESTAMPS).then_some(self.ts_val);
            self.stream.jump_to(stray, Opener { time_us: seq::clock(segment), ts_val, ..Opener::default() });
            self.settle_fin();
        }
    }

    #[inline]
    fn settle_fin(&mut self) {
        if self.has(Shown::STRAY_FIN) && self.stream.stray().is_none() {
            self.shown.toggle(Shown::STRAY_FIN);
            self.shown.insert(Shown::FIN);
        }
    }
}
