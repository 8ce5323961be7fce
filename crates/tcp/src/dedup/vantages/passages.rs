//! What a direction met on each of its links since it was last booked.

use crosstap_record::{Fate, Passage, Passages};

use super::loss_between::LinkLoss;
use super::{Vantage, Vantages};
use crate::connection::{FullState, HalfConnection};
use crate::seq::{SeqNumber, ShortTime};
use crate::{Connection, Rules};

/// A mirror port drops fewer packets in a row than this while it still works.
const MISSES_TO_BYPASS: u8 = 3;

/// What the caller knows of a direction that it books.
#[derive(Clone, Copy, Debug)]
pub struct BookedDirection {
    pub sender: crosstap_packet::Side,
    /// Its packets since the last booking.
    pub packets: u64,
    /// Whether its record has a count of the loss between taps.
    pub counts_loss: bool,
}

impl Connection {
    /// What has happened on a direction's links since the last call, in the order that it crosses them.
    /// Over all calls, the losses add up to the record's `lost_between_taps`.
    pub fn book_links(&mut self, direction: BookedDirection, rules: &Rules) -> Passages {
        let mut passages = Passages::new();
        if let Some(full) = self.full_mut() {
            full.book_links(direction, rules, &mut passages);
        }
        passages
    }
}

impl FullState {
    fn book_links(&mut self, direction: BookedDirection, rules: &Rules, passages: &mut Passages) {
        let last_us = self.last_us;
        let pair = self.pair_mut(direction.sender);
        let Some(mut vantages) = pair.sender.vantages.take() else { return };
        let ack = pair.peer.highest_ack();
        let moment = Moment { sender: pair.sender, ack, last_us, lag_us: rules.lag_us() };
        for (up, down) in vantages.neighbours() {
            let (fate, delay_us) = (moment.fate(up, down, direction.packets), down.timing.since(up.timing));
            passages.push(Passage { fate, delay_us, ..Passage::between(up.tap, down.tap) });
        }
        // What a tap further on has shown has not stopped before it.
        let last = vantages.neighbours().last().map(|(_, down)| down);
        for passage in passages.iter_mut().filter(|_| last.is_some_and(|last| !last.is_cut_off())) {
            if matches!(passage.fate, Fate::Stopped { .. }) {
                passage.fate = Fate::Bypassed;
            }
        }
        let crossed = passages.len();
        vantages.book_losses(ack, direction.counts_loss, passages);
        let mut packets = direction.packets;
        for passage in &mut passages[..crossed] {
            passage.packets = packets;
            packets = packets.saturating_sub(passage.lost.max(0).cast_unsigned().into());
            packets *= u64::from(!matches!(passage.fate, Fate::Stopped { .. }));
        }
        vantages.book_bypasses(passages);
        vantages.list.iter_mut().for_each(|vantage| vantage.timing.mark_booked());
        pair.sender.vantages = Some(vantages);
    }
}

/// A direction as it stands when it is booked.
struct Moment<'a> {
    sender: &'a HalfConnection,
    ack: Option<SeqNumber>,
    /// The connection's latest packet.
    last_us: u64,
    lag_us: u32,
}

impl Moment<'_> {
    fn fate(&self, up: &Vantage, down: &Vantage, packets: u64) -> Fate {
        let age_us = ShortTime::of(self.last_us).offset_from(down.since_us).max(0);
        let since_us = self.last_us.saturating_sub(age_us.cast_unsigned().into());
        let is_silent = down.missed > up.missed && down.is_overdue(self.sender.last_us, self.lag_us);
        let has_arrived = self.ack.is_some_and(|ack| {
            self.sender.stream.next.is_after(down.stream.next) && ack.is_after(down.stream.next)
        });
        match () {
            _ if packets == 0 => Fate::Unknown,
            _ if is_silent && has_arrived && down.missed >= MISSES_TO_BYPASS => Fate::Bypassed,
            _ if is_silent && !has_arrived && down.is_cut_off() && !up.is_cut_off() => {
                Fate::Stopped { since_us }
            }
            _ if down.missed == u8::MAX || u64::from(down.missed) < packets => {
                Fate::Crossed { until_us: since_us }
            }
            _ => Fate::Unknown,
        }
    }
}

impl Vantages {
    fn book_losses(&mut self, ack: Option<SeqNumber>, counts_loss: bool, passages: &mut Passages) {
        for (link, lost) in self.losses(ack) {
            let lost = if counts_loss { lost } else { 0 };
            let entries = self.extras.iter().flat_map(|extras| &extras.links);
            let booked = entries.into_iter().find(|entry| entry.link == link).map_or(0, |entry| entry.booked);
            if lost != booked {
                self.edit_extras(|extras| LinkLoss::among(&mut extras.links, link).booked = lost);
                let passage = passage_on(passages, link);
                passage.lost = lost.wrapping_sub(booked).cast_signed();
                passage.lossy_directions = i8::from(lost > 0) - i8::from(booked > 0);
            }
        }
    }

    /// Books the links that led to a vantage which has been retired since.
    fn book_bypasses(&mut self, passages: &mut Passages) {
        for vantage in self.list.iter_mut().filter(|vantage| vantage.was_bypassed) {
            vantage.was_bypassed = false;
            let links = self.extras.iter().flat_map(|extras| &extras.links);
            for entry in links.filter(|entry| entry.link.1 == vantage.tap && !vantage.active) {
                passage_on(passages, entry.link).fate = Fate::Bypassed;
            }
        }
    }
}

fn passage_on(passages: &mut Passages, (up, down): super::loss_between::Link) -> &mut Passage {
    let at =
        passages.iter().position(|passage| (passage.up, passage.down) == (up, down)).unwrap_or_else(|| {
            passages.push(Passage::between(up, down));
            passages.len() - 1
        });
    &mut passages[at]
}
