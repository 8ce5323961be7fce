//! Why a vantage in series has fallen silent: do the packets go round it, or do they stop before it?
//!
//! After a route change, or if its mirror has gone dark, the receiver goes on acknowledging. Behind a dead
//! link it cannot acknowledge anything that the silent vantage has not shown, and the sender keeps
//! retransmitting from there.

use crosstap_packet::Segment;
use crosstap_record::Taps;
use crosstap_timing::{BOOKING_PERIOD, ShortMicros};

use super::Vantages;
use super::delay::Probe;
use super::extras::Extras;
use super::route::Hop;
use super::series_score::SeriesScore;
use super::set::VantageSet;
use super::sighting::PlacedSighting;
use super::vantage::{SilenceBits, Vantage};
use crate::connection::{HalfConnection, PairMut};
use crate::seq::{SegmentExt, SeqNumber, ShortTime};
use crate::sequence::{LONGEST_TIMER, SegmentContext, Stream};

/// A vantage in series that has missed fewer packets than this may just be behind a lossy link.
const MISSES_TO_RETIRE: u8 = 8;

/// What a counted packet, and the receiver's acknowledgement at its time, say of the direction's progress.
pub(super) struct DirectionProgress {
    pub(super) ack: Option<SeqNumber>,
    pub(super) lag: ShortMicros,
    next: SeqNumber,
    /// The packet has new bytes or a new acknowledgement, so its sender is not just repeating itself.
    advances: bool,
}

impl DirectionProgress {
    pub(super) fn of(
        sighting: &PlacedSighting,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) -> DirectionProgress {
        let advances = sighting.coverage.ahead > 0 || sighting.segment.ack().is_after(sender.ack);
        DirectionProgress { ack: context.ack, lag: context.lag, next: sender.stream.next, advances }
    }

    /// Whether the direction gets through without a vantage that has missed its latest packets.
    pub(super) fn passes(&self, vantage: &Vantage) -> bool {
        let ack = self.ack.filter(|_| self.next.is_after(vantage.stream.next));
        self.advances && ack.is_none_or(|ack| ack.is_after(vantage.stream.next))
    }
}

impl Vantage {
    /// Whether it has been silent for so long that the route no longer crosses it.
    #[inline]
    fn is_gone(&self, series_score: SeriesScore, now: ShortTime, progress: &DirectionProgress) -> bool {
        let is_left_out = match series_score.says_series() {
            true => self.missed >= MISSES_TO_RETIRE && progress.passes(self),
            false => true,
        };
        self.active && is_left_out && self.is_overdue(now, progress.lag)
    }

    /// Whether it may have yet to show the end of a stall, given by how much the last tap trails. The first new packet
    /// after a long one is the probe.
    fn may_trail(&self, now: ShortTime, probe: Probe, trails_by: ShortMicros, lag: ShortMicros) -> bool {
        self.missed < u8::MAX
            && (now - probe.time < trails_by || !self.is_overdue(now, lag.saturating_add(trails_by)))
    }
}

impl Vantages {
    pub fn begin_period(&mut self) {
        self.list.iter_mut().for_each(|vantage| vantage.silence.0 |= SilenceBits::EARLIER_PERIOD);
    }

    /// Call it before vantage `at` takes a packet at `now`. If that ends a stall, the next booking must still learn of it.
    pub(super) fn note_end_of_stall(&mut self, at: usize, now: ShortTime, lag: ShortMicros) {
        if !self.active().any(Vantage::is_cut_off) {
            return;
        }
        let is_over = |hop: &Hop| {
            hop.is_cut() && hop.down.is_overdue(now, lag) && (hop.at[1] == at || !self.list[at].active)
        };
        let hops = self.hops(None);
        let ended = hops.iter().find(|hop| is_over(hop));
        let ended = ended.map(|hop| (hop.link(), hop.down.since, hop.may_hide_later_stop(&hops)));
        // The retries never reached the links further on, so they say nothing of those.
        // Nor is it known that they did if this vantage missed them too, in a gap of its feed.
        let has_missed_all =
            |Hop { up, down, .. }: &Hop| up.is_cut_off() || (down.is_cut_off() && up.missed >= down.missed);
        let further = hops.iter().skip_while(|hop| !(hop.at[0] == at && has_missed_all(hop)));
        let further: VantageSet = further.map(|hop| hop.at[1]).collect();
        drop(hops);
        for (_, vantage) in self.list.iter_mut().enumerate().filter(|(at, _)| further.contains(*at)) {
            vantage.silence = vantage.silence.without_retries();
        }
        if let Some((link, since, may_hide_later_stop)) = ended {
            self.edit_extras(|extras| {
                let entry = extras.link(link);
                (entry.ended_stall, entry.may_hide_later_stop) = (Some((since, now)), may_hide_later_stop);
            });
        }
    }

    /// Call it before vantage `at` takes a segment. If it has skipped bytes that arrived, its silence was only its mirror's.
    pub(super) fn note_end_of_gap(&mut self, at: usize, segment: &Segment, context: &SegmentContext) {
        let (own, now) = (&self.list[at], segment.short_time());
        let has_skipped = own.is_overdue(now, context.lag)
            && own.has_position
            && own.missed_repeats == 0
            && segment.seq().is_after(own.stream.next);
        let silence = now - own.since;
        if has_skipped && context.ack.map_or(silence > LONGEST_TIMER, |ack| ack.is_after(own.stream.next)) {
            let since = segment.time.saturating_sub(silence.widen()).max(segment.time.floor(BOOKING_PERIOD));
            let mut timing = own.timing;
            self.active().for_each(|other| timing.note_seconds_of(other.timing, since));
            self.list[at].timing = timing;
        }
    }

    /// See [`crate::Connection::keep_period_taps`].
    pub fn keep_period_taps(&self, taps: &mut Taps) {
        let has_shown = |vantage: &Vantage| !vantage.silence.is_since_earlier_period();
        let is_silent = !self.list.iter().any(has_shown);
        let is_kept = |vantage| has_shown(vantage) || (is_silent && vantage.active);
        taps.retain(|tap| self.list.iter().any(|vantage| vantage.tap == *tap && is_kept(vantage)));
    }

    /// Makes the other vantages expect copies of the `packets` counted at vantage `at`, and retires those that
    /// have fallen silent.
    pub(super) fn note_missed_by_others(
        &mut self,
        at: usize,
        packets: u32,
        now: ShortTime,
        progress: &DirectionProgress,
        sender: &mut HalfConnection,
    ) {
        let (series_score, probe) = (self.series_score, self.probe);
        let trails_by = self.active().map(|vantage| vantage.timing.trails_by()).max().unwrap_or_default();
        let may_have_moved = self.join().is_some();
        let is_gone = |vantage: &Vantage| {
            vantage.is_gone(series_score, now, progress)
                && (may_have_moved || !vantage.may_trail(now, probe, trails_by, progress.lag))
        };
        for (_, vantage) in
            self.list.iter_mut().enumerate().filter(|(other, vantage)| *other != at && vantage.active)
        {
            vantage.miss(now, packets);
        }
        // The links' losses are about to be settled, and a retransmission that is still on its way is none.
        let awaits_repeat = |own: &Vantage| own.missed_repeats > 0 && !own.is_overdue(now, progress.lag);
        if !self.list.iter().any(is_gone) || self.active().any(awaits_repeat) {
            return;
        }
        // The direction has gone on without them, so the retries that they missed were not in vain.
        for vantage in self.list.iter_mut().filter(|vantage| is_gone(vantage) && !vantage.is_cut_off()) {
            vantage.silence = vantage.silence.without_retries();
        }
        self.settle_balance(progress.ack);
        self.settle_losses(progress.ack, None);
        self.settle_samples(sender, progress.ack);
        self.resends.iter_mut().for_each(|resends| resends.restart(&mut self.list, sender.stream.next));
        self.edit_extras(|extras| (extras.acks, extras.overlap) = Default::default());
        for vantage in self.list.iter_mut().filter(|vantage| is_gone(vantage)) {
            *vantage = Vantage {
                tap: vantage.tap,
                ttl: vantage.ttl,
                silence: vantage.silence.without_retries(),
                ..Vantage::default()
            };
        }
        let pending_at_all = self.active().map(|vantage| vantage.pending_copies).min().unwrap_or(0);
        self.list.iter_mut().for_each(|vantage| {
            vantage.pending_copies = vantage.pending_copies.saturating_sub(pending_at_all)
        });
        if self.active().count() > 1 {
            let lacking = |own: &Vantage| sender.stream.counters().repeats.saturating_sub(own.repeats());
            let raised = Vec::from_iter(self.list.iter().map(lacking));
            self.edit_extras(|extras| {
                raised.iter().enumerate().for_each(|(at, &by)| extras.tally(at).raise(by))
            });
            self.equalize_counters(sender.stream.counters());
        } else {
            self.list[at].stream = Stream::default();
            self.edit_extras(Extras::clear_balance);
        }
        self.edit_extras(|extras| extras.clear_tallies());
    }
}

impl PairMut<'_> {
    /// If a retransmission has been acknowledged already, holds it against the other direction's silent vantages that
    /// missed that acknowledgement.
    #[cold]
    pub fn note_retransmission(&mut self, segment: &Segment) {
        if let (Some(own), Some(peer)) = (&mut self.sender.vantages, &mut self.peer.vantages) {
            own.remember_places(Some(peer));
            peer.remember_places(Some(own));
        }
        let is_acked = self.peer.highest_ack().is_some_and(|ack| !segment.end().is_after(ack));
        let Some(vantages) = self.peer.vantages.as_mut().filter(|own| is_acked && own.in_series()) else {
            return;
        };
        // If the retries do not come as far as a tap, no new acknowledgement has tried to reach it.
        let is_reached = |tap| {
            let mut own = self.sender.vantages.iter().flat_map(|own| own.active());
            !own.any(|own| own.tap == tap && own.missed_repeats > 1)
        };
        let silent = vantages.list.iter_mut().filter(|vantage| vantage.active && vantage.missed > 0);
        for vantage in silent.filter(|vantage| is_reached(vantage.tap)) {
            vantage.count_vain_retry(segment.end().is_after(vantage.ack));
        }
    }
}
