//! Gives late packets to a key's connections, with their own times.
//!
//! If the key has had nothing later, and none of its records has closed meanwhile, they go the usual way. Otherwise each goes
//! to the open or closed connection that has the surest claim, which also counts those that carry on from it.

use crosstap_packet::batch::KeyPackets;
use crosstap_packet::{Segment, TapId};
use crosstap_tcp::{Bound, Packets, Siblings};
use crosstap_timing::{CaptureTime, MICROSECOND};

use super::{SiblingSet, Sightings, list_in_order};
use crate::booking::lines::next_line;
use crate::table::entry::{Entry, EntryReasons, MAX_SIBLINGS};

impl<const N: usize> SiblingSet<'_, '_, N> {
    /// Takes the key's packets in one batch of late slices.
    pub fn absorb_late_packets(&mut self, packets: KeyPackets) {
        if self.slots.is_empty() {
            // Without sightings, this only brings a brief connection into the tables.
            self.store.absorb_brief((self.key, self.hash), &[], self.slots, self.state);
        }
        let mut sightings = Sightings::new();
        list_in_order(&packets, &mut sightings);
        match packets {
            KeyPackets::Segments(_) => self.absorb_late(&mut &sightings[..]),
            KeyPackets::Lanes(mut lanes) => self.absorb_late(&mut lanes),
        }
    }

    fn absorb_late(&mut self, packets: &mut impl Packets) {
        while let Some(now) = packets.next_time(Bound::NONE) {
            self.slots.iter().for_each(|&slot| self.store.book_earlier(slot, now, self.state, self.out));
            self.close_expired(now);
            if !self.is_out_of_turn(now) {
                return self.absorb(packets);
            }
            let Some((tap, segment)) = packets.pop(Bound::NONE) else { return };
            if let Some(taker) = self.place_late(tap, &segment) {
                let period = Bound { last: next_line(now) - MICROSECOND, ..Bound::NONE };
                let rules = *self.state.time.rules();
                self.edit(taker, |connection| connection.count_following(&segment, packets, period, &rules));
            }
            if self.slots.len() > 1 {
                self.sort();
            }
        }
    }

    fn is_out_of_turn(&self, now: CaptureTime) -> bool {
        (0..self.slots.len()).any(|member| self.read(member, |known| known.has_passed(now)))
            || self.state.dormant.has_closed_since(self.key, self.hash, now, &self.state.time)
            || (self.slots.is_empty() && self.state.dormant.concerns(self.key, self.hash))
    }

    /// Returns the member that has taken it, unless that is a new connection.
    fn place_late(&mut self, tap: TapId, segment: &Segment) -> Option<usize> {
        let rules = *self.state.time.rules();
        let claim =
            |member| Some((self.read(member, |known| known.late_claim(tap, segment, &rules))?, member));
        let best = (0..self.slots.len()).filter_map(claim).max();
        if self.slots.len() < MAX_SIBLINGS
            && let Some(conn) = self.state.dormant.resume_late(
                (self.key, self.hash),
                (tap, segment),
                best.map(|(claim, _)| claim),
                &self.state.time,
            )
        {
            self.state.marks.note_exposure(conn.exposed_since);
            let entry =
                Entry { key: *self.key, sibling_id: self.free_id(), reasons: EntryReasons::default(), conn };
            self.slots.push(self.store.insert(self.hash, entry, &self.state.hasher));
            Some(self.slots.len() - 1)
        } else if let Some((_, taker)) = best {
            self.begin_piece(taker, segment.time);
            self.prepare_full(taker);
            let mut keeper = self.state.bookkeeper(self.out);
            self.store.tables.full.update(self.slots[taker], |entry| {
                keeper.backdate(entry, segment.time);
                entry.conn.exposed_since = entry.conn.exposed_since.min(segment.time);
            });
            self.edit(taker, |connection| connection.take_late(tap, segment, &rules));
            Some(taker)
        } else {
            self.open_beside(tap, segment);
            None
        }
    }
}
