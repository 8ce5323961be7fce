//! What was in flight when a link died.
//!
//! Its retransmissions belong to that link, whichever route they take in the end. Differences between the taps' counts
//! cannot say so: while the direction recovers, taps join, leave and change places, each at its own clock's time.

use crosstap_packet::{Flags, Marks, Segment};
use crosstap_timing::ShortMicros;

use super::Vantages;
use super::extras::{Extras, Link};
use super::route::Hop;
use super::sighting::PlacedSighting;
use super::vantage::Vantage;
use crate::connection::HalfConnection;
use crate::seq::{SegmentExt, SeqNumber};
use crate::sequence::{RETRANSMITTED_AFTER, SegmentContext};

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
        let is_stopped =
            |own: &Vantage| own.awaits(awaited) && own.is_overdue(segment.short_time(), context.lag);
        if self.on_route().count() > 2 && !self.is_in_held_flight(segment) {
            self.hold_flight(is_stopped, end, context.ack);
        }
    }

    /// If the direction is cut off before a vantage that `is_stopped`, lets that link hold all before `end`.
    pub(super) fn hold_flight(
        &mut self,
        is_stopped: impl Fn(&Vantage) -> bool,
        end: SeqNumber,
        ack: Option<SeqNumber>,
    ) {
        if !(self.series_score.is_firm() && self.active().any(Vantage::is_cut_off)) {
            return;
        }
        let cut = self.hops(None).into_iter().find(Hop::is_cut).filter(|hop| is_stopped(hop.down));
        let Some(link) = cut.map(|hop| hop.link()) else { return };
        // A vantage before the link may have yet to show the latest retransmissions. Those begin the flight's count.
        let before =
            Vec::from_iter(self.list.iter().map(|own| (own.missed_repeats, own.active && !own.is_cut_off())));
        let owed = |at: usize| before[at].1.then_some(u32::from(before[at].0));
        let most = (0..before.len()).filter_map(owed).max().unwrap_or(0);
        let shown = |at: usize| owed(at).map_or(0, |owed| most - owed);
        self.edit_extras(|extras| (0..before.len()).for_each(|at| extras.leave_out(at, shown(at))));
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
            entry.settled = entry.settled.saturating_add(most);
        });
    }

    /// The vantage whose count a joining one carries on. That is so if it joins with a retransmission which no vantage with
    /// the original has shown, since those may all be off the route. It would take the rest of the flight for originals.
    pub(super) fn predecessor(
        &self,
        sighting: &PlacedSighting,
        sender: &HalfConnection,
        lag: ShortMicros,
    ) -> Option<usize> {
        let PlacedSighting { segment, fingerprint, joins, coverage, .. } = *sighting;
        if !(joins && self.series_score.is_firm() && coverage.repeated > 0) || segment.flags.any(Flags::SYN) {
            return None;
        }
        let is_held = self.is_in_held_flight(segment);
        let has_original = |at: &usize| {
            let own = &self.list[*at];
            (own.active && own.stream.next.is_after(segment.seq()) && !own.awaits(segment.seq()))
                && !(is_held && self.tally(*at).is_behind_cut)
        };
        let has_missed_it = |at: usize| {
            let own = &self.list[at];
            let is_newer = (own.ts_val.0 != 0
                && segment.marks.any(Marks::TIMESTAMPS)
                && segment.ts_val().is_after(own.ts_val))
                || (!sender.traits.ids_may_be_random() && fingerprint.is_numbered_after(own.fingerprint));
            let silence = segment.short_time() - own.latest;
            (is_held && silence > lag) || (is_newer && silence > RETRANSMITTED_AFTER)
        };
        let holders = (0..self.list.len()).filter(has_original);
        holders
            .clone()
            .max_by_key(|&at| self.list[at].repeats())
            .filter(|_| holders.clone().all(has_missed_it))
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
        let Some(dead) = self.links.iter().position(|entry| entry.holds_flight) else { return };
        let is_behind = self.tally(at).is_behind_cut;
        let most = self.most_stranded(is_behind);
        let tally = self.tally(at);
        tally.stranded = tally.stranded.saturating_add(repeats);
        let (more, settled) = (tally.stranded.saturating_sub(most), &mut self.links[dead].settled);
        *settled = if is_behind { settled.saturating_sub(more) } else { settled.saturating_add(more) };
    }

    fn most_stranded(&self, is_behind_cut: bool) -> u32 {
        let side = self.repeats.iter().filter(|tally| tally.is_behind_cut == is_behind_cut);
        side.map(|tally| tally.stranded).max().unwrap_or(0)
    }

    fn release_flight(&mut self) {
        self.links.iter_mut().for_each(|entry| (entry.holds_flight, entry.flight_end) = (false, None));
        self.repeats.iter_mut().for_each(|tally| (tally.stranded, tally.is_behind_cut) = (0, false));
    }
}
