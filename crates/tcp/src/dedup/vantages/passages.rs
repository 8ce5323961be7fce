//! What a direction met on each of its links since it was last booked.

use crosstap_packet::Side;
use crosstap_record::{Fate, Passage, Passages};

use super::loss_between::{Link, LinkLoss, maybe_in_flight};
use super::{Vantage, Vantages};
use crate::connection::HalfConnection;
use crate::seq::{SeqNumber, ShortTime};
use crate::{Connection, Rules};

/// A mirror port drops fewer packets in a row than this while it still works.
const MISSES_TO_BYPASS: u8 = 3;

/// What the caller knows of a direction that it books.
#[derive(Clone, Copy, Debug)]
pub struct BookedDirection {
    pub sender: Side,
    /// Its packets since the last booking.
    pub packets: u64,
    /// Whether its record has a count of the loss between taps.
    pub counts_loss: bool,
    /// Packets after this time may follow. `u64::MAX` if none will.
    pub open_after_us: u64,
}

impl Connection {
    /// What has happened on a direction's links since they were last booked, in the order that it crosses them.
    /// Over all bookings, the losses add up to the record's `lost_between_taps`.
    #[inline]
    pub fn passages(&self, direction: BookedDirection, rules: &Rules) -> Passages {
        let Ok(full) = self.full() else { return Passages::new() };
        let (sender, peer) = full.pair(direction.sender);
        sender.vantages.as_deref().map_or_else(Passages::new, |vantages| {
            let moment =
                Moment { sender, ack: peer.highest_ack(), last_us: full.last_us, lag_us: rules.lag_us() };
            vantages.passages(&moment, direction)
        })
    }

    /// Whether it is established, and a direction crosses taps in series.
    #[inline]
    pub fn crosses_link(&self) -> bool {
        let is_in_series =
            |sender: &HalfConnection| sender.vantages.as_deref().is_some_and(Vantages::in_series);
        self.full().is_ok_and(|full| full.halves.iter().any(is_in_series) && !full.is_half_open())
    }

    /// Notes that a direction's [`Connection::passages`] have been booked.
    #[inline]
    pub fn mark_booked(&mut self, sender: Side, passages: &[Passage]) {
        let Some(vantages) = self.full_mut().and_then(|full| full.halves[sender as usize].vantages.as_mut())
        else {
            return;
        };
        for passage in passages.iter().filter(|passage| passage.lost != 0) {
            vantages.edit_extras(|extras| {
                let entry = LinkLoss::among(&mut extras.links, (passage.up, passage.down));
                entry.booked = entry.booked.wrapping_add_signed(passage.lost);
            });
        }
        for vantage in &mut vantages.list {
            vantage.was_bypassed = false;
            vantage.timing.mark_booked();
        }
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
    fn passages(&self, moment: &Moment, direction: BookedDirection) -> Passages {
        let (mut passages, mut reaches_last_tap) = (Passages::new(), false);
        for (up, down) in self.neighbours() {
            let (fate, delay_us) = (moment.fate(up, down, direction.packets), down.timing.since(up.timing));
            passages.push(Passage { fate, delay_us, ..Passage::between(up.tap, down.tap) });
            reaches_last_tap = !down.is_cut_off();
        }
        let crossed = passages.len();
        self.add_losses(moment, direction, &mut passages);
        let mut packets = direction.packets;
        for passage in &mut passages[..crossed] {
            passage.packets = packets;
            match passage.fate {
                Fate::Stopped { .. } if reaches_last_tap => passage.fate = Fate::Bypassed,
                Fate::Stopped { .. } => packets = 0,
                _ => packets = packets.saturating_sub(passage.lost.max(0).cast_unsigned().into()),
            }
        }
        for retired in self.list.iter().filter(|vantage| vantage.was_bypassed && !vantage.active) {
            for entry in self.link_losses().iter().filter(|entry| entry.link.1 == retired.tap) {
                passage_on(&mut passages, entry.link).fate = Fate::Bypassed;
            }
        }
        passages
    }

    fn add_losses(&self, moment: &Moment, direction: BookedDirection, passages: &mut Passages) {
        if self.link_losses().is_empty()
            && self.active().all(|vantage| vantage.stream.counters().repeats == 0)
        {
            return;
        }
        let is_flowing = direction.open_after_us.saturating_sub(moment.last_us) <= moment.lag_us.into();
        for (link, lost) in self.losses(moment.ack) {
            let lost = if direction.counts_loss { lost } else { 0 };
            let booked =
                self.link_losses().iter().find(|entry| entry.link == link).map_or(0, |entry| entry.booked);
            let ends = self.neighbours().filter(|(up, down)| is_flowing && (up.tap, down.tap) == link);
            let held_back = ends.map(|(up, down)| maybe_in_flight(up, down, moment.ack)).sum();
            let lost = lost.saturating_sub(held_back).max(lost.min(booked));
            if lost != booked {
                let passage = passage_on(passages, link);
                passage.lost = lost.wrapping_sub(booked).cast_signed();
                passage.lossy_directions = i8::from(lost > 0) - i8::from(booked > 0);
            }
        }
    }

    fn link_losses(&self) -> &[LinkLoss] {
        self.extras.as_ref().map_or(&[], |extras| &extras.links)
    }
}

fn passage_on(passages: &mut Passages, (up, down): Link) -> &mut Passage {
    let at =
        passages.iter().position(|passage| (passage.up, passage.down) == (up, down)).unwrap_or_else(|| {
            passages.push(Passage::between(up, down));
            passages.len() - 1
        });
    &mut passages[at]
}
