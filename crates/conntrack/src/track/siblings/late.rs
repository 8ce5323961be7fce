//! Gives late packets to a key's connections, with their own times.
//!
//! If the key has had nothing later, and none of its records has closed meanwhile, they go the usual way. Otherwise each goes
//! to the open or closed connection that has the surest claim, which also counts those that carry on from it.

use crosstap_packet::batch::KeyPackets;
use crosstap_packet::{Segment, TapId};
use crosstap_record::PartialReason;
use crosstap_tcp::{Allowance, Bound, Connection, Packets, Siblings};
use crosstap_timing::{CaptureTime, MICROSECOND};

use super::{SiblingSet, Sightings, list_in_order};
use crate::booking::lines::next_line;
use crate::dormant::{is_late_piece, joins_once_closed};
use crate::event::CloseCause;
use crate::schedule::timeline::Timeline;
use crate::table::entry::{Entry, EntryReasons, Full, MAX_SIBLINGS, only_reason};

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
        let _allowance = Allowance::for_packets(packets.left());
        let (first, mut out_of_turn_since) = (packets.next_time(Bound::NONE), None);
        while let Some(now) = packets.next_time(Bound::NONE) {
            self.slots.iter().for_each(|&slot| self.store.book_earlier(slot, now, self.state, self.out));
            self.close_expired(now);
            if !self.is_out_of_turn(now) {
                self.absorb(packets);
                break;
            }
            let Some((tap, segment)) = packets.pop(Bound::NONE) else { break };
            if let Some(taker) = self.place_late(tap, &segment) {
                let period = Bound { last: next_line(now) - MICROSECOND, ..Bound::NONE };
                let rules = *self.state.time.rules();
                let has_rivals = self.has_rivals();
                self.edit(taker, |connection| {
                    connection.count_following((&segment, has_rivals), packets, period, &rules)
                });
            }
            if self.slots.len() > 1 {
                self.sort();
            }
            out_of_turn_since.get_or_insert(now);
        }
        if let Some(since) = out_of_turn_since {
            self.join_pieces(since);
        }
        if first.is_some_and(|first| self.state.dormant.may_have_evicted(self.hash, first)) {
            self.slots
                .iter()
                .for_each(|&slot| self.store.mark(slot, only_reason(PartialReason::AfterEviction)));
        }
    }

    /// Whether the key has more than one connection, open or closed.
    fn has_rivals(&self) -> bool {
        self.slots.len() > 1 || self.state.dormant.holds_any(self.key, self.hash)
    }

    fn is_out_of_turn(&self, now: CaptureTime) -> bool {
        let is_past = |own: &Connection| own.latest() > now || is_late_piece(own, &self.state.time);
        (0..self.slots.len()).any(|member| self.read(member, is_past))
            || self.state.dormant.has_closed_since(self.key, self.hash, now, &self.state.time)
            || (self.slots.is_empty() && self.state.dormant.concerns(self.key, self.hash))
    }

    /// Returns the member that has taken it, unless that is a new connection.
    fn place_late(&mut self, tap: TapId, segment: &Segment) -> Option<usize> {
        let rules = *self.state.time.rules();
        let claim =
            |member| Some((self.read(member, |known| known.late_claim(tap, segment, &rules))?, member));
        let best = (0..self.slots.len()).filter_map(claim).max();
        let mut taker = if self.slots.len() < MAX_SIBLINGS
            && let Some(conn) = self.state.dormant.resume_late(
                (self.key, self.hash),
                (tap, segment),
                best.map(|(claim, _)| claim),
                &self.state.time,
            ) {
            let entry =
                Entry { key: *self.key, sibling_id: self.free_id(), reasons: EntryReasons::default(), conn };
            self.slots.push(self.store.insert(self.hash, entry, &self.state.hasher));
            self.slots.len() - 1
        } else if let Some((_, taker)) = best {
            self.begin_piece(taker, segment.time);
            self.prepare_full(taker);
            taker
        } else {
            self.open_beside(tap, segment);
            return None;
        };
        let other_half = self.take_other_half(&mut taker, (tap, segment));
        let mut keeper = self.state.bookkeeper(self.out);
        self.store.tables.full.update(self.slots[taker], |entry| {
            keeper.backdate(entry, segment.time);
            entry.conn.exposed_since = entry.conn.exposed_since.min(segment.time);
        });
        self.edit(taker, |connection| connection.take_late(tap, segment, &rules));
        if let Some(closed) = other_half {
            self.join(taker, closed);
        }
        Some(taker)
    }

    /// The connection that a late segment shows to be the other direction of its `taker`. If that is open, it closes now.
    fn take_other_half(&mut self, taker: &mut usize, late: (TapId, &Segment)) -> Option<Full> {
        self.read(*taker, Connection::only_sender).filter(|_| self.has_rivals())?;
        let (own, rules) = (self.read(*taker, Connection::clone), *self.state.time.rules());
        self.close_partner(taker, |other, _| own.is_tied_to(other, late, &rules));
        self.state.dormant.take_other_half((self.key, self.hash), &own, late, &self.state.time)
    }

    /// Late packets, which began `since` then, can show by their numbers that two of the key's connections are one. An open
    /// piece then becomes a later piece of the other. That one must have closed, or closes now.
    fn join_pieces(&mut self, since: CaptureTime) {
        let mut member = self.slots.len();
        while member > 0 && self.has_rivals() {
            member -= 1;
            if self.read(member, Connection::is_flooded) {
                continue;
            }
            let own = self.read(member, Connection::clone);
            self.close_partner(&mut member, |other, time| joins_once_closed(&own, other, time));
            if let Some(closed) =
                self.state.dormant.take_same((self.key, self.hash), (&own, since), &self.state.time)
            {
                self.join(member, closed);
            }
        }
    }

    /// Closes the first other member that `is_partner`, and keeps `member` on its connection.
    fn close_partner(&mut self, member: &mut usize, is_partner: impl Fn(&Connection, &Timeline) -> bool) {
        let is_wanted = |&other: &usize| {
            other != *member && self.read(other, |other| is_partner(other, &self.state.time))
        };
        if let Some(other) = (0..self.slots.len()).find(is_wanted) {
            self.close(other, CloseCause::Idle);
            *member -= usize::from(other < *member);
        }
    }

    fn join(&mut self, member: usize, closed: Full) {
        self.prepare_full(member);
        self.state.marks.note_exposure(closed.exposed_since);
        let mut keeper = self.state.bookkeeper(self.out);
        self.store.tables.full.update(self.slots[member], |entry| keeper.join(entry, closed));
    }
}
