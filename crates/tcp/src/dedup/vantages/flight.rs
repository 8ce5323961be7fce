//! What was in flight when a link died.
//!
//! Its retransmissions belong to that link, whichever route they take in the end. Differences between the taps' counts
//! cannot say so: while the direction recovers, taps join, leave and change places, each at its own clock's time.

use crosstap_packet::{Flags, Marks, Segment};

use super::Vantages;
use super::extras::{Extras, Link};
use super::route::{Hop, unordered_links};
use super::set::VantageSet;
use super::sighting::PlacedSighting;
use super::vantage::Vantage;
use crate::connection::{HalfConnection, SeenFlags};
use crate::dedup::same_tap::lacks_id_and_timestamp;
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::{RETRANSMITTED_AFTER, SegmentContext};

impl Hop<'_> {
    /// Whether a retransmitted segment begins a flight that entered the link, and of which nothing has come out in time.
    pub(super) fn has_swallowed(&self, segment: &Segment, context: &SegmentContext) -> bool {
        let (down, awaited) = (self.down, context.ack.map_or(segment.seq(), |ack| ack.later(segment.seq())));
        // Otherwise the retransmission was the first to enter it.
        let had_original =
            !down.has_missed_retry() || self.up.missed_repeats > 0 || self.up.repeats() > down.repeats();
        (down.stream.next == awaited && self.holds_up(Some(awaited)) && had_original)
            && down
                .is_overdue(segment.short_time(), down.timing.trails_by().saturating_add(RETRANSMITTED_AFTER))
    }
}

impl Vantages {
    /// The link that holds a flight, and where that flight ends. States before version 5 have the end in their join.
    pub(super) fn held_flight(&self) -> Option<(Link, SeqNumber)> {
        let entry = self.link_losses().iter().find(|entry| entry.holds_flight)?;
        Some((entry.link, entry.flight_end.or(self.join().map(|join| join.front))?))
    }

    pub(super) fn is_in_held_flight(&self, segment: &Segment) -> bool {
        self.held_flight().is_some_and(|(_, end)| end.is_after(segment.seq()))
    }

    /// Takes in a retransmission that is no copy, while the receiver waits for `awaited`. The direction's bytes go up to `end`.
    /// Two taps keep their places, so only among more does a flight need holding before the route changes.
    pub(super) fn note_retry(
        &mut self,
        segment: &Segment,
        [awaited, end]: [SeqNumber; 2],
        context: &SegmentContext,
    ) {
        let is_stop = |hop: &Hop| {
            hop.stops() && hop.down.awaits(awaited) && hop.down.is_overdue(segment.short_time(), context.lag)
        };
        // A flight that has crossed its link after all can stop again on the next.
        let has_moved_on = |((_, down), _): (Link, _)| {
            self.join().is_none() && self.active().any(|own| own.tap == down && !own.has_yet_to_show(awaited))
        };
        let may_hold = !self.is_in_held_flight(segment) || self.held_flight().is_some_and(has_moved_on);
        if may_hold && self.on_route().count() > 2 && self.active().any(|own| own.is_cut_off()) {
            self.hold_flight(is_stop, end, context.ack);
        }
    }

    /// Call it before vantage `at` takes a segment. If that is a retransmission which has gone round an earlier vantage,
    /// the route has changed although no vantage joins. The direction's bytes go up to `end`.
    pub(super) fn note_skipped_tap(
        &mut self,
        at: usize,
        segment: &Segment,
        end: SeqNumber,
        context: &SegmentContext,
    ) {
        let own = &self.list[at];
        if !(own.has_missed_retry() && own.stream.next == segment.seq() && self.list.len() > 2)
            || self.is_in_held_flight(segment)
        {
            return;
        }
        let has_missed_it = |earlier: &Vantage| {
            earlier.missed_repeats > 0 && segment.short_time() - earlier.latest > RETRANSMITTED_AFTER
        };
        let has_skipped = {
            let hops = self.hops(None);
            let last = hops.iter().position(|hop| hop.at[1] == at);
            last.is_some_and(|last| hops[..last].iter().any(|hop| has_missed_it(hop.down)))
        };
        if has_skipped {
            self.hold_flight(|hop| hop.has_swallowed(segment, context), end, context.ack);
        }
    }

    /// Lets the first link that `is_stop` hold all before `end`.
    pub(super) fn hold_flight(
        &mut self,
        is_stop: impl Fn(&Hop) -> bool,
        end: SeqNumber,
        ack: Option<SeqNumber>,
    ) {
        let hops = self.firm_hops();
        let Some(stop) = hops.iter().position(is_stop) else { return };
        let (link, behind) =
            (hops[stop].link(), VantageSet::from_iter(hops[stop..].iter().map(|hop| hop.at[1])));
        let suspects = if hops[stop].may_skip_tap { unordered_links(&hops) } else { Default::default() };
        drop(hops);
        // A vantage before the link may have yet to show the latest retransmissions. Those begin the flight's count.
        let before = self.list.iter().enumerate();
        let before = Vec::from_iter(before.map(|(at, own)| {
            // One that came late and has missed what arrived owes nothing: it shows only samples, or has been left.
            let skips = self.tally(at).is_late() && ack.is_some_and(|ack| ack.is_after(own.stream.next));
            (
                if skips { 0 } else { own.missed_repeats },
                own.active && !own.is_cut_off() && !behind.contains(at),
            )
        }));
        let owed = |at: usize| before[at].1.then_some(u32::from(before[at].0));
        let most = (0..before.len()).filter_map(owed).max().unwrap_or(0);
        let shown = |at: usize| owed(at).map_or(0, |owed| most - owed);
        self.edit_extras(|extras| {
            for at in 0..before.len() {
                extras.leave_out(at, shown(at));
                extras.drop_due(at, owed(at).unwrap_or(0));
            }
        });
        self.list.iter_mut().for_each(|own| own.missed_repeats = 0);
        self.keep_losses(ack, false);
        self.list.iter_mut().zip(&before).for_each(|(own, &(missed, _))| own.missed_repeats = missed);
        self.edit_extras(|extras| {
            extras.release_flight();
            for at in 0..before.len() {
                let tally = extras.tally(at);
                (tally.stranded, tally.is_behind_cut) = (shown(at), owed(at).is_none());
            }
            let entry = extras.link(link);
            (entry.holds_flight, entry.flight_end) = (true, Some(end));
            suspects.into_iter().for_each(|link| extras.link(link).may_hold_flight = true);
            extras.edit_flights_loss(|lost| lost.saturating_add(most));
        });
    }

    /// The vantage whose count a joining one carries on. That is so if it joins with a retransmission which no vantage with
    /// the original has shown, since those may all be off the route. It would take the rest of the flight for originals.
    pub(super) fn predecessor(
        &self,
        sighting: &PlacedSighting,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) -> Option<usize> {
        let PlacedSighting { segment, fingerprint, joins, coverage, .. } = *sighting;
        if !(joins && self.series_score.is_firm() && coverage.repeated > 0) {
            return None;
        }
        if segment.flags.any(Flags::SYN) {
            let is_retry = !(sighting.timely || sender.has(SeenFlags::PLAIN_ACK));
            let active = (0..self.list.len()).filter(|&at| is_retry && self.list[at].active);
            return active.max_by_key(|&at| self.list[at].repeats());
        }
        let is_held = self.is_in_held_flight(segment);
        let has_original = |at: &usize| {
            let own = &self.list[*at];
            (own.active && own.stream.next.is_after(segment.seq()) && !own.awaits(segment.seq()))
                && !(is_held && self.tally(*at).is_behind_cut)
        };
        // Bare headers cannot be newer.
        let is_awaited = is_held && lacks_id_and_timestamp(segment) && context.ack == Some(segment.seq());
        let has_missed_it = |at: usize| {
            let own = &self.list[at];
            let is_newer = (own.ts_val.0 != 0
                && segment.marks.any(Marks::TIMESTAMPS)
                && segment.ts_val().is_after(own.ts_val))
                || (!sender.traits.ids_may_be_random() && fingerprint.is_numbered_after(own.fingerprint));
            let silence = segment.short_time() - own.latest;
            (is_held && silence > context.lag) || ((is_awaited || is_newer) && silence > RETRANSMITTED_AFTER)
        };
        let holders = (0..self.list.len()).filter(has_original);
        holders
            .clone()
            .max_by_key(|&at| self.list[at].repeats())
            .filter(|_| holders.clone().all(has_missed_it))
    }

    /// Whether a segment of the held flight had crossed its link before that died, so that only the answer was lost.
    pub(super) fn had_crossed(&self, segment: &Segment) -> bool {
        self.is_in_held_flight(segment)
            && self.active().any(|own| own.is_cut_off() && !own.has_yet_to_show(segment.seq()))
    }

    /// Takes back the held flight's latest retransmission, which turns out to have taken a new route without need.
    pub(super) fn take_back_retry(&mut self) {
        self.edit_extras(|extras| extras.edit_flights_loss(|lost| lost.saturating_sub(1)));
    }

    /// Lets a vantage that has a [predecessor](Self::predecessor) carry on the count of the held flight.
    pub(super) fn carry_on_flight(&mut self, at: usize, repeats: u32, context: &SegmentContext) {
        self.edit_extras(|extras| {
            let most = extras.most_stranded(false);
            let tally = extras.tally(at);
            (tally.stranded, tally.is_behind_cut) = (most, false);
        });
        self.add_stranded(at, repeats, context);
    }

    /// Takes in a segment of the held flight, of which vantage `at` has just counted `repeats`.
    pub(super) fn add_stranded(&mut self, at: usize, repeats: u32, context: &SegmentContext) {
        // On a new route, no vantage may be left that saw a needless retransmission's original arrive.
        if !(self.join().is_some() && context.is_acked_here) {
            self.edit_extras(|extras| extras.add_stranded(at, repeats));
        }
    }

    /// Forgets a flight of which no vantage will show more. Bytes before `arrived` have.
    pub(super) fn review_flight(&mut self, arrived: SeqNumber) {
        let is_open = |(_, end): (Link, SeqNumber)| {
            end.is_after(arrived)
                || self.active().any(|own| own.pending_copies > 0 && !own.stream.next.is_after(end))
        };
        if self.link_losses().iter().any(|entry| entry.holds_flight)
            && !(self.active().count() > 1 && self.held_flight().is_some_and(is_open))
        {
            self.edit_extras(Extras::release_flight);
        }
    }
}

impl Extras {
    /// The link has lost what is repeated before it and not behind it. The route may have left its own taps, so on each side the
    /// vantage with the most repeats decides.
    fn add_stranded(&mut self, at: usize, repeats: u32) {
        if !self.links.iter().any(|entry| entry.holds_flight) {
            return;
        }
        let is_behind = self.tally(at).is_behind_cut;
        let most = self.most_stranded(is_behind);
        let tally = self.tally(at);
        tally.stranded = tally.stranded.saturating_add(repeats);
        let more = tally.stranded.saturating_sub(most);
        self.edit_flights_loss(
            |lost| if is_behind { lost.saturating_sub(more) } else { lost.saturating_add(more) },
        );
    }

    /// Among taps whose order is unknown, the held flight's loss is on no link.
    fn edit_flights_loss(&mut self, edit: impl Fn(u32) -> u32) {
        for entry in &mut self.links {
            match (entry.holds_flight, entry.may_hold_flight) {
                (true, false) => entry.settled = edit(entry.settled),
                (true, true) => self.unplaced = edit(self.unplaced),
                _ => {}
            }
            if entry.may_hold_flight {
                entry.maybe_settled = edit(entry.maybe_settled);
            }
        }
    }

    fn most_stranded(&self, is_behind_cut: bool) -> u32 {
        let side = self.repeats.iter().filter(|tally| tally.is_behind_cut == is_behind_cut);
        side.map(|tally| tally.stranded).max().unwrap_or(0)
    }

    fn release_flight(&mut self) {
        for entry in &mut self.links {
            (entry.holds_flight, entry.may_hold_flight, entry.flight_end) = (false, false, None);
        }
        self.repeats.iter_mut().for_each(|tally| (tally.stranded, tally.is_behind_cut) = (0, false));
    }
}
