//! From the compact state to the full one.

use crosstap_packet::{Flags, Marks, Segment};

use super::packing::Stamp;
use super::{CLIENT, HalfOpen, UNTIMED};
use crate::Rules;
use crate::sender::Shown;
use crate::tally::Mss;
use crate::tracked::Tracked;

impl HalfOpen {
    /// The full state, made by playing back packets like the ones that were seen.
    pub(crate) fn expand(&self, rules: &Rules) -> Tracked {
        let (head, legs) = (self.head, self.legs);
        let mut tracked = Tracked::starting_at(self.first_seen_us());
        let first = head.server_first() as usize;
        let reply_at_us = self.first_seen_us() + self.reply_us();
        for (at, time_us) in [(first, self.first_seen_us()), (1 - first, reply_at_us)] {
            if legs[at].packets() > 0 {
                self.play_round(&mut tracked, at, 0, time_us, rules);
            }
        }
        for (at, leg) in legs.iter().enumerate() {
            (1..leg.packets())
                .for_each(|round| self.play_round(&mut tracked, at, round, self.last_seen_us(), rules));
            let side = if at == CLIENT { self.client() } else { self.client().other() };
            let sender = &mut tracked.senders[side as usize];
            sender.shown.set(Shown::OWN_IDS, leg.is_linux() == 1);
            sender.shown.set(Shown::QUICK_RETRY, leg.stamp() == Stamp::QUICK_RETRY && leg.mirrored() == 0);
            if leg.sightings() > sender.sightings {
                sender.add_mirror_copies(leg.sightings() - sender.sightings, leg.mirrored() == 1);
            }
        }
        tracked.last_us = self.last_seen_us();
        tracked
    }

    fn play_round(&self, tracked: &mut Tracked, at: usize, round: u64, time_us: u64, rules: &Rules) {
        let (head, legs, [client_isn, server_isn]) = (self.head, self.legs, self.isns);
        let (leg, after_syn) = (legs[at], client_isn.wrapping_add(1));
        let is_latest = round + 1 == leg.packets();
        let (flags, seq, ack) = match at {
            CLIENT if is_latest && head.abandoned() == 1 => (Flags::RST, after_syn, 0),
            CLIENT => (Flags::SYN, client_isn, 0),
            _ if head.refused() == 1 => (Flags::RST | Flags::ACK, server_isn, after_syn),
            _ => (Flags::SYN | Flags::ACK, server_isn, after_syn),
        };
        let untimed = round == 0 && at != head.server_first() as usize && self.reply_us() == UNTIMED;
        let segment = Segment {
            time_us,
            seq,
            ack,
            flags,
            sender: if at == CLIENT { self.client() } else { self.client().other() },
            mss: Mss(leg.mss() as u8).bytes(),
            // The window differs so that rounds are not taken for each other's copies. The TTL stays unknown.
            window: round as u16 + 1,
            marks: if untimed { Marks::RESTAMPED } else { Marks::default() },
            ..Segment::default()
        };
        for index in (0..leg.tap_count()).filter(|index| !is_latest || leg.shown_at() >> index & 1 == 1) {
            tracked.observe(leg.tap(index), &segment, rules);
        }
    }
}
