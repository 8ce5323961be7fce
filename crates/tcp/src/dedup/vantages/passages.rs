//! Works out a direction's packets, loss, delay and stalls on each of its links since it was last booked.

use crosstap_packet::{Segment, Side, TapId};
use crosstap_record::{Fate, Passage, Passages};
use crosstap_timing::{BOOKING_PERIOD, CaptureTime, ShortMicros, SignedShortMicros};

use super::Vantages;
use super::balance::Balance;
use super::extras::{Link, LinkLoss};
use super::neighbours::{Certainty, add_detours};
use super::route::Hop;
use super::vantage::Vantage;
use crate::connection::{HalfConnection, SeenFlags, is_segment};
use crate::seq::{SeqNumber, ShortTime};
use crate::sequence::LONGEST_TIMER;
use crate::{Connection, Rules};

/// A mirror port drops fewer packets in a row than this while it still works.
const MISSES_TO_BYPASS: u8 = 3;

/// What the caller knows of a direction that it books.
#[derive(Clone, Copy)]
pub struct BookedDirection<'a> {
    pub sender: Side,
    /// Its packets since the last booking.
    pub packets: u64,
    /// Whether its record has a count of the loss between taps.
    pub counts_loss: bool,
    /// By how much that count has grown since the last booking.
    pub new_loss: u32,
    /// Whether reports leave the period out, since one of its taps had a gap.
    pub is_left_out: bool,
    /// Whether a tap has had a gap since a time.
    pub had_gap: &'a dyn Fn(TapId, CaptureTime) -> bool,
    /// Whether a tap owes packets since a time, or has delivered some late.
    pub is_behind: &'a dyn Fn(TapId, CaptureTime) -> bool,
    /// Packets after this time may follow. `CaptureTime::MAX` if none will.
    pub open_after: CaptureTime,
    /// All of its packets before this time have been shown.
    pub now: CaptureTime,
}

impl Connection {
    /// Whether the direction passes `tap`, and its TTL there does not put it before or behind a link.
    pub fn may_stand_between(&self, sender: Side, tap: TapId, (up, down): (TapId, TapId)) -> bool {
        let Some(all) = self.full().ok().and_then(|full| full.pair(sender).0.vantages.as_deref()) else {
            return false;
        };
        let ttls = |tap| all.list.iter().filter(move |own| own.tap == tap).map(|own| own.ttl);
        let is_outside = |ttl| ttl != 0 && (ttls(up).all(|own| own < ttl) || ttls(down).all(|own| own > ttl));
        !ttls(tap).all(is_outside)
    }

    /// What has happened on a direction's links since they were last booked, in the order that it crosses them.
    /// Over all bookings, the losses add up to the record's `lost_between_taps`, less what is on no known link.
    #[inline]
    pub fn passages(&self, mut direction: BookedDirection, rules: &Rules) -> Passages {
        let Ok(full) = self.full() else { return Passages::new() };
        let (sender, peer) = full.pair(direction.sender);
        sender.vantages.as_deref().map_or_else(Passages::new, |vantages| {
            let moment = BookingMoment {
                sender,
                ack: peer.highest_ack(),
                sees_peer: peer.sightings > 0,
                peer: peer.vantages.as_deref(),
                last: full.last,
                lag: rules.short_lag(),
            };
            let layered = vantages.layered_count(sender);
            direction.counts_loss &=
                layered.is_none_or(|own| own.agrees_with(vantages.loss_between(sender, peer, true)));
            let mut passages =
                vantages.passages(&vantages.hops(peer.vantages.as_deref()), &moment, direction);
            let timestamp = peer.has(SeenFlags::TIMESTAMPS).then_some(peer.ts_val.0);
            passages.iter_mut().for_each(|passage| passage.receiver_timestamp = timestamp);
            passages
        })
    }

    /// Whether a direction may have [`Connection::passages`].
    #[inline]
    pub fn has_links(&self) -> bool {
        self.full().is_ok_and(|full| full.halves.iter().any(|sender| sender.vantages.is_some()))
    }

    /// Whether the connection is established, and a direction crosses taps in series.
    #[inline]
    pub fn crosses_link(&self) -> bool {
        let is_in_series =
            |sender: &HalfConnection| sender.vantages.as_deref().is_some_and(Vantages::in_series);
        self.full().is_ok_and(|full| full.halves.iter().any(is_in_series) && !full.is_half_open())
    }

    /// Notes that a direction's [`Connection::passages`] have been booked.
    #[inline]
    pub fn mark_booked(&mut self, sender: Side, passages: &[Passage]) {
        let Some(full) = self.full_mut() else { return };
        if let Some(vantages) = &mut full.halves[sender as usize].vantages {
            vantages.mark_booked(passages, ShortTime::of(full.last));
        }
    }
}

/// A direction as it stands when it is booked.
pub(super) struct BookingMoment<'a> {
    sender: &'a HalfConnection,
    pub(super) ack: Option<SeqNumber>,
    sees_peer: bool,
    peer: Option<&'a Vantages>,
    /// The connection's latest packet.
    last: CaptureTime,
    pub(super) lag: ShortMicros,
}

impl BookingMoment<'_> {
    pub(super) fn full_time(&self, time: ShortTime) -> CaptureTime {
        let age = ShortTime::of(self.last).offset_from(time).max(SignedShortMicros::ZERO);
        self.last.saturating_sub(age.cast_unsigned().widen())
    }

    pub(super) fn period_start(&self) -> CaptureTime {
        self.last.floor(BOOKING_PERIOD)
    }

    fn fate(&self, hop @ Hop { up, down, .. }: &Hop, packets: u64) -> Fate {
        let since = self.full_time(down.since);
        let is_silent = down.missed > up.missed && down.is_overdue(self.sender.last, self.lag);
        let has_arrived = self.ack.is_some_and(|ack| {
            self.sender.stream.next.is_after(down.stream.next) && ack.is_after(down.stream.next)
        });
        match () {
            _ if packets == 0 => Fate::Unknown,
            _ if is_silent && has_arrived && down.missed >= MISSES_TO_BYPASS => Fate::Bypassed,
            _ if is_silent && !has_arrived && hop.is_cut() => Fate::Stopped { since },
            _ if down.missed == u8::MAX || u64::from(down.missed) < packets => Fate::Crossed { until: since },
            _ => Fate::Unknown,
        }
    }

    /// When the first packet that a link's downstream tap has missed was sent, if that was in this period and it has
    /// arrived: it was acknowledged, or no timer has had it sent again.
    fn unseen(&self, Hop { up, down, .. }: &Hop, now: CaptureTime) -> Option<CaptureTime> {
        let (since, start) = (self.full_time(down.since), self.period_start());
        let is_timer_over =
            now.min(start.saturating_add(BOOKING_PERIOD)).saturating_since(since) > LONGEST_TIMER.widen();
        let is_unrepeated = is_timer_over && down.missed_repeats == 0 && !down.has_missed_retry();
        let has_arrived = match up.stream.next.is_after(down.stream.next) {
            true => is_unrepeated || self.ack.is_some_and(|ack| ack.is_after(down.stream.next)),
            false => is_unrepeated && self.sees_peer && up.ack.is_after(down.ack),
        };
        (down.missed > up.missed && since >= start && has_arrived).then_some(since)
    }
}

impl Vantages {
    /// Takes in a packet that is no copy.
    #[inline(always)]
    pub fn count_segment(&mut self, segment: &Segment) {
        self.count_segments(is_segment(segment).into());
    }

    /// The segments since its links were last booked.
    #[inline]
    pub fn segments(&self) -> u32 {
        self.segments
    }

    #[inline(always)]
    pub fn count_segments(&mut self, count: u32) {
        self.segments = self.segments.saturating_add(count);
    }

    fn passages(&self, hops: &[Hop], moment: &BookingMoment, direction: BookedDirection) -> Passages {
        let passage = |hop: &Hop| Passage {
            is_guessed: hop.is_guessed,
            is_unsure: hops.len() > 1 && self.adjacency(hop, moment.peer) < Certainty::Certain,
            may_be_sampled: hop.is_sprayed || hop.is_half_seen || self.may_be_sampled(hop, moment.ack),
            delay_us: hop.delay_us(),
            routers: hop.routers(),
            fate: moment.fate(hop, direction.packets),
            idle_seconds: !self.crossed_seconds(hop),
            unseen: moment.unseen(hop, direction.now).filter(|_| direction.packets > 0),
            ..Passage::between(hop.up.tap, hop.down.tap)
        };
        let mut passages: Passages = hops.iter().map(passage).collect();
        add_detours(hops, &mut passages);
        self.add_losses(hops, moment, direction, &mut passages);
        if direction.counts_loss {
            self.add_missed(hops, &moment.sender.stream, moment.ack, &mut passages);
        }
        let goes_round = |hop: &Hop| {
            hops.last().is_some_and(|last| !last.down.is_cut_off() && last.down.missed < hop.down.missed)
        };
        let mut counts = [direction.packets, direction.packets.min(self.segments.into())];
        for (passage, hop) in passages.iter_mut().zip(hops) {
            if self.spans_two_routes(hop, moment.lag) {
                continue;
            }
            [passage.packets, passage.segments] = counts;
            match passage.fate {
                Fate::Stopped { .. } if goes_round(hop) => passage.fate = Fate::Bypassed,
                Fate::Stopped { .. } if hop.down.missed == u8::MAX => counts = [0; 2],
                Fate::Stopped { .. } => {
                    counts = counts.map(|count| count.saturating_sub(hop.down.missed.into()))
                }
                _ => {
                    counts =
                        counts.map(|count| count.saturating_sub(passage.lost.max(0).cast_unsigned().into()))
                }
            }
        }
        for entry in self.link_losses() {
            if entry.may_be_left && self.on_route().all(|(_, vantage)| vantage.tap != entry.link.1) {
                let passage = passage_on(&mut passages, entry.link);
                let left_at = entry.left_at.map(|time| moment.full_time(time).max(moment.period_start()));
                (passage.fate, passage.unseen) = (Fate::Bypassed, left_at);
            }
            if let Some((since, until)) = entry.ended_stall {
                passage_on(&mut passages, entry.link).ended_stall =
                    Some((moment.full_time(since), moment.full_time(until)));
            }
            if let Some(stalled) = entry.stalled {
                passage_on(&mut passages, entry.link).stalled = Some(moment.full_time(stalled));
            }
        }
        passages.iter_mut().for_each(|passage| self.weigh_gaps(passage, hops, moment, &direction));
        passages
    }

    /// Whether a vantage has just joined, and one end has been silent since well before the other's latest packet. The
    /// retransmissions that end a stall on a new route bring nothing new, so the old route's taps may not have missed any yet.
    fn spans_two_routes(&self, &Hop { up, down, .. }: &Hop, lag: ShortMicros) -> bool {
        let is_left = |old: &Vantage, new: &Vantage| {
            old.missed == 0 && new.latest.offset_from(old.latest) > lag.cast_signed()
        };
        self.join().is_some() && (is_left(up, down) || is_left(down, up))
    }

    /// A downstream vantage that was retired and is back has missed packets that went on without it.
    fn crossed_seconds(&self, hop: &Hop) -> u16 {
        let is_back = self.link_losses().iter().any(|entry| {
            entry.link == hop.link()
                && entry.may_be_left
                && entry.ended_stall.is_none()
                && entry.stalled.is_none()
        });
        hop.down.timing.shown_seconds() | if is_back { hop.up.timing.shown_seconds() } else { 0 }
    }

    fn add_losses(
        &self,
        hops: &[Hop],
        moment: &BookingMoment,
        direction: BookedDirection,
        passages: &mut Passages,
    ) {
        if self.link_losses().is_empty() && self.active().all(|vantage| vantage.repeats() == 0) {
            return;
        }
        // Loss that waited would be booked with the next period, which may not be left out.
        let is_flowing = !direction.is_left_out
            && direction.open_after.saturating_since(moment.last) <= moment.lag.widen();
        let unordered = self.lost_among_unordered(hops, moment.ack);
        let Balance { links: mut losses, spanned, rest, half_seen } = self.balance(hops, moment.ack);
        for link in self.link_losses().iter().map(|entry| entry.link).chain(half_seen.iter().copied()) {
            if losses.iter().all(|&(own, _)| own != link) {
                losses.push((link, 0));
            }
        }
        // What was lost during a tap's gap is left out of its links, and puts them in no doubt.
        let had_gap = |link: &Link| (direction.had_gap)(link.1, CaptureTime::ZERO);
        let rest = if rest > 0 && spanned.iter().any(had_gap) { 0 } else { rest };
        let repeats = self.on_route().map(|(_, vantage)| vantage.repeats()).max().unwrap_or(0);
        for (link, lost) in losses {
            let lost = if direction.counts_loss { lost } else { 0 };
            let LinkLoss { booked, maybe_settled, maybe_booked, .. } =
                self.link_losses().iter().find(|entry| entry.link == link).copied().unwrap_or_default();
            let is_unordered = hops.iter().any(|hop| hop.may_skip_tap && hop.link() == link);
            let is_half_seen = half_seen.contains(&link);
            let maybe_lost = maybe_settled.saturating_add(match () {
                _ if is_half_seen => repeats,
                _ => {
                    let unordered = if is_unordered { unordered } else { 0 };
                    unordered.saturating_add(if spanned.contains(&link) { rest } else { 0 })
                }
            });
            if (direction.counts_loss || is_half_seen) && maybe_lost != maybe_booked {
                passage_on(passages, link).maybe_lost = maybe_lost.wrapping_sub(maybe_booked).cast_signed();
            }
            let flowing = hops.iter().filter(|hop| is_flowing && hop.link() == link);
            let held_back =
                flowing.map(|hop| self.maybe_in_flight(hop, moment.ack, direction.new_loss)).sum();
            let lost = lost.saturating_sub(held_back).max(lost.min(booked));
            if lost != booked {
                let passage = passage_on(passages, link);
                passage.lost = lost.wrapping_sub(booked).cast_signed();
                passage.lossy_directions = i8::from(lost > 0) - i8::from(booked > 0);
            }
        }
    }

    fn mark_booked(&mut self, passages: &[Passage], last: ShortTime) {
        self.segments = 0;
        self.mark_missed_booked(passages);
        self.list.iter_mut().for_each(|vantage| vantage.timing.mark_booked());
        let changes_entry = |own: &&Passage| {
            [own.lost, own.maybe_lost, own.set_aside] != [0; 3] || own.is_of_stall() || own.is_blind
        };
        for passage in passages.iter().filter(changes_entry) {
            let is_cut_off = self.on_route().any(|(_, own)| own.tap == passage.down && own.is_cut_off());
            self.edit_extras(|extras| {
                let entry = extras.link((passage.up, passage.down));
                entry.booked = entry.booked.wrapping_add_signed(passage.lost.wrapping_add(passage.set_aside));
                entry.maybe_booked = entry.maybe_booked.wrapping_add_signed(passage.maybe_lost);
                entry.stalled = passage.is_stopped().then_some(last).or(entry.stalled.filter(|_| is_cut_off));
            });
        }
        for entry in self.extras.iter_mut().flat_map(|extras| &mut extras.links) {
            (entry.may_be_left, entry.left_at, entry.ended_stall) = (false, None, None);
            entry.mark_gaps_booked(passages.iter().find(|own| (own.up, own.down) == entry.link));
        }
    }

    /// Restores a dormant direction's stall. The earlier piece, which ended at `last`, has booked it, unless it was `blind`.
    pub(super) fn resume_stall(&mut self, last: ShortTime, next: SeqNumber, blind: Option<Link>) {
        if self.list.len() > 2 {
            self.hold_flight(|hop| hop.stops() || Some(hop.link()) == blind, next, None);
        }
        if let Some(link) = blind {
            self.edit_extras(|extras| extras.link(link).is_blind = true);
        }
        if let Some(link) = self.cut_link().filter(|&link| Some(link) != blind) {
            self.edit_extras(|extras| extras.link(link).stalled = Some(last));
        }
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
