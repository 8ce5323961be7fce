//! Takes *late* segments, which come after segments that other taps saw later.
//!
//! Out of their order, nothing can be inferred from them, and their record is partial. So they are only counted, and move the
//! numbers on by which the next segments are known. The general path gets those that change what the connection is: a new
//! tap or direction, a step of the handshake, an ending or a jump.

use crosstap_packet::{Segment, TapId};

use super::{Connection, Form, FullState, SeenFlags};
use crate::fit::CLOSE;
use crate::segment_kinds::is_ordinary;
use crate::seq::{MAX_JUMP, SegmentExt};
use crate::{Allowance, Bound, Packets, Rules};

impl Connection {
    /// Takes a late segment that it has claimed. Its record begins no later than that.
    pub fn take_late(&mut self, tap: TapId, segment: &Segment, rules: &Rules) {
        if Allowance::is_spent() {
            self.stop_analysing(rules);
        }
        // The compact form holds only times that ascend.
        self.edit(rules, |full| {
            full.backdate(segment.time);
            full.halves.iter_mut().for_each(|sender| sender.sample = Default::default());
        });
        let is_counted = match &mut self.0 {
            Form::Full(full) => full.count_late(tap, segment, rules),
            _ => false,
        };
        if !is_counted {
            let was_ambiguous = self.is_ambiguous();
            self.observe_by_general_path(tap, segment, rules);
            // It has only come out of turn, and contradicts no clock.
            if let Form::Full(full) = &mut self.0
                && !was_ambiguous
            {
                full.halves.iter_mut().for_each(|sender| sender.seen.remove(SeenFlags::AMBIGUOUS));
            }
        }
    }

    /// Counts the late `packets` within `bound` for as long as their numbers carry on from `taken`, its last late segment.
    /// The next connection on its ports may begin just above those. So if it `has_rivals`, they must also touch its own.
    #[inline]
    pub fn count_following(
        &mut self,
        (taken, has_rivals): (&Segment, bool),
        packets: &mut impl Packets,
        bound: Bound,
        rules: &Rules,
    ) {
        let Form::Full(full) = &mut self.0 else { return };
        let mut numbers = [taken.seq(), taken.ack()];
        numbers.swap(0, taken.sender as usize);
        packets.offer_each(
            bound,
            #[inline(always)]
            |tap, segment| {
                let (own, other) = (segment.sender as usize, segment.sender.other() as usize);
                let follows = segment.seq().distance_to(numbers[own]) <= CLOSE
                    && segment.ack().distance_to(numbers[other]) <= CLOSE;
                (numbers[own], numbers[other]) = (segment.seq(), segment.ack());
                follows
                    && (!has_rivals || full.farthest_number(segment) == 0)
                    && !rules.has_expired(full.last, segment.time)
                    && full.count_late(tap, segment, rules)
            },
        );
    }
}

impl FullState {
    /// False, with nothing changed, if the segment needs the general path.
    #[inline(always)]
    fn count_late(&mut self, tap: TapId, segment: &Segment, rules: &Rules) -> bool {
        if !is_ordinary(segment) || self.must_age_by(segment.time) {
            return false;
        }
        let sender = &mut self.halves[segment.sender as usize];
        // The numbers of a direction that has been seen since can be any distance ahead.
        let is_passed = sender.last.is_after(segment.short_time() + rules.short_lag());
        let jumps = segment.end().distance_to(sender.stream.next).max(segment.ack().distance_to(sender.ack))
            > MAX_JUMP;
        if sender.sightings == 0 || !sender.has(SeenFlags::PLAIN_ACK) || (jumps && !is_passed) {
            return false;
        }
        let has_new_bytes = segment.end().is_after(sender.stream.next) && !sender.has(SeenFlags::FIN);
        let is_new = !is_passed && (has_new_bytes || segment.ack().is_after(sender.ack));
        let knows_tap = match &mut sender.vantages {
            Some(vantages) => vantages.count_late(tap, segment, is_new),
            None => sender.tap == tap,
        };
        if !knows_tap {
            return false;
        }
        sender.count_sightings(1, segment.len);
        if is_new {
            sender.stream.next = if has_new_bytes { segment.end() } else { sender.stream.next };
            sender.ack = sender.ack.later(segment.ack());
        }
        if segment.short_time().is_after(sender.last) {
            sender.note_times(segment);
        }
        self.last = self.last.max(segment.time);
        true
    }
}
