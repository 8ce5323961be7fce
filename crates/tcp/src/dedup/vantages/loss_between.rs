//! Loss between taps in series.
//!
//! If a segment is lost between two taps and retransmitted, the upstream tap sees its bytes twice and the downstream
//! tap once. So the loss is the difference between their counts of repeats. That holds only for bytes that were sent
//! while the route crossed both, so other repeats are left out of it.

use std::cell::LazyCell;
use std::cmp::Reverse;

use crosstap_packet::{Flags, Segment, TapId};
use crosstap_timing::ShortMicros;
use smallvec::SmallVec;

use super::Vantages;
use super::balance::Balance;
use super::extras::{Link, LinkLoss};
use super::mirrors::past_leaky_mirrors;
use super::neighbours::Certainty;
use super::repeat_tally::RepeatTally;
use super::route::{Hop, UNSEEN_FLIGHT, order_by_round_trip, unordered_links};
use super::vantage::Vantage;
use crate::connection::{HalfConnection, SeenFlags};
use crate::seq::{SegmentExt, SeqNumber, ShortTime};
use crate::sequence::{CaptureLoss, SegmentContext, SequenceCounters, Stream};
use crate::work;

/// Segments that one tap saw and a tap downstream of it did not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossBetweenTaps {
    pub lost: u32,
    /// The link that lost the most, if any is known to have lost something. It may span a mirror that drops packets.
    pub worst: Option<Link>,
    /// It was all lost between two of three or more taps, which have shown every byte.
    pub is_of_whole_taps: bool,
}

/// A packet that equals a tap's latest after a longer time is a retransmission without IP ID or timestamp.
const LONGEST_LEAD: ShortMicros = ShortMicros::from_secs(1);

/// A vantage that lacks more than one byte in this many is taken to see only a share of the packets, as
/// behind a load balancer. A lossy mirror port lacks fewer.
pub(super) const PARTIAL_SHARE: u64 = 5;
/// Fewer bytes than this may be missing by chance.
const PARTIAL_BYTES: u64 = 6_000;
/// Fewer ranges than this may be missing through a tap's outages.
const PARTIAL_RANGES: u32 = 3;
/// A vantage beside another shows that in its oldest holes already.
const TELLING_HOLES: usize = 64;

impl Vantages {
    /// Whether the vantages are in series and yet each lacks much of `union`. That happens when packets cross
    /// one set of parallel taps and then another. Copies then cannot be told from retransmissions.
    pub fn all_see_part_of(&self, union: &Stream) -> bool {
        self.in_series() && self.active().count() > 2 && self.all_lack_much_of(union)
    }

    fn all_lack_much_of(&self, union: &Stream) -> bool {
        let stream_len = u64::from(union.next - union.start).max(self.copied_bytes);
        self.active().all(|vantage| vantage.lacks(union) > PARTIAL_BYTES.max(stream_len / PARTIAL_SHARE))
    }

    /// How many of the direction's `unclassified` segments are explained by the `lost` ones: a tap upstream
    /// of the loss saw both transmissions, and so knew them for retransmissions.
    pub fn classified_upstream(&self, unclassified: u32, lost: u32) -> u32 {
        let everywhere =
            self.active().map(|vantage| vantage.stream.counters().unclassified).min().unwrap_or(0);
        unclassified.saturating_sub(everywhere).min(lost)
    }

    /// `None` unless the direction has crossed two taps in series. A quick retry can make sprayed taps seem so, but
    /// they then lack each other's bytes. A tap that `may_merge` frames shows fewer packets without missing any.
    pub fn loss_between(
        &self,
        sender: &HalfConnection,
        peer: &HalfConnection,
        may_merge: bool,
    ) -> Option<LossBetweenTaps> {
        let union = &sender.stream;
        let hops = self.hops(peer.vantages.as_deref());
        if !hops.is_empty() && self.all_lack_much_of(union) {
            return None;
        }
        let Balance { links: losses, spanned, rest, .. } = self.balance(&hops, peer.highest_ack());
        let is_unknown = |hop: &Hop| hop.is_sprayed && !spanned.contains(&hop.link());
        if hops.iter().any(|hop| is_unknown(hop) || self.may_hide_proxy(hop, sender, peer)) {
            return None;
        }
        // Of equals, the one nearest the sender. The list's own order would depend on when the links were booked.
        let place = |link: Link| hops.iter().position(|hop| hop.link() == link).unwrap_or(usize::MAX);
        let &(worst, most) = losses.iter().min_by_key(|&&(link, lost)| (Reverse(lost), place(link), link))?;
        let unordered = self.lost_among_unordered(&hops, peer.highest_ack());
        let sees_all = hops.first().is_none_or(|hop| hop.up.lacks(union) == 0);
        let unnamed = if sees_all { self.unplaced() } else { 0 }.saturating_add(rest);
        let lost =
            losses.iter().fold(unnamed.saturating_add(unordered), |sum, &(_, lost)| sum.saturating_add(lost));
        let is_of_whole_taps =
            !spanned.is_empty() && losses.iter().all(|(link, lost)| *lost == 0 || spanned.contains(link));
        let is_doubtful = |hop: &Hop| {
            hop.link() == worst && self.adjacency(hop, peer.vantages.as_deref()) == Certainty::Doubtful
        };
        let missed = |before: TapId, hop @ &Hop { up, down, .. }: &Hop| {
            let fewer = sender
                .fewer_packets_at(up.tap, down.tap)
                .saturating_add(peer.fewer_packets_at(up.tap, before));
            // The retransmission that has filled a hole behind the tap must have passed it.
            let unshown = filled_behind(up, down).saturating_sub(self.unrepeated(hop));
            unshown.max(if may_merge { 0 } else { fewer })
        };
        let worst = (most > 0 && !hops.iter().any(is_doubtful))
            .then(|| past_leaky_mirrors(worst, most, &hops, union, peer.highest_ack(), missed));
        Some(LossBetweenTaps { lost, worst, is_of_whole_taps })
    }

    /// Whether a link's repeats may be those of a proxy between its taps, whose fresh TTL puts them in the wrong order.
    /// The holes then do not fit that order.
    fn may_hide_proxy(&self, hop: &Hop, sender: &HalfConnection, peer: &HalfConnection) -> bool {
        (self.lacks_hole(hop, sender, peer) || hop.loses_backwards(&sender.stream))
            && hop.may_be_reversed(peer)
    }

    /// A link's loss leaves a hole behind it, unless all later segments were lost too. A
    /// [selective](super::repeat_tally) repeat that only the first tap shows rules that out. A SACK does not, since it
    /// may be of other bytes.
    fn lacks_hole(
        &self,
        hop @ Hop { up, down, at, .. }: &Hop,
        sender: &HalfConnection,
        peer: &HalfConnection,
    ) -> bool {
        if up.repeats() <= down.repeats() {
            return false;
        }
        let is_selective = self.tally(at[0]).may_be_more_selective_than(&self.tally(at[1]))
            && up.lacks(&sender.stream) == 0
            && !up.stream.next.is_after(down.stream.next);
        is_selective && !down.has_more_holes_than(up) && self.lost_on(hop, peer.highest_ack()) > 0
    }

    /// Whether both a proxy and its sender seem to have retransmitted. Each tap then shows only one's repeats, so the
    /// counts do not say where anything was lost.
    pub fn has_loss_around_proxy(&self, sender: &HalfConnection, peer: &HalfConnection) -> bool {
        let hops = self.hops(peer.vantages.as_deref());
        hops.iter().any(|hop| hop.loses_backwards(&sender.stream) && hop.may_be_reversed(peer))
    }

    pub(super) fn tally(&self, at: usize) -> RepeatTally {
        self.extras.as_ref().and_then(|extras| extras.repeats.get(at)).copied().unwrap_or_default()
    }

    /// Takes in a segment that vantage `at` has just counted as retransmitted or unclassified.
    #[cold]
    pub(super) fn tally_retransmission(&mut self, at: usize, segment: &Segment, context: &SegmentContext) {
        let reaches_front = segment.end() == self.list[at].stream.next;
        if segment.flags.any(Flags::SYN) || (reaches_front && !self.tally(at).is_in_run()) {
            return;
        }
        let count = context.mss.segments_in(segment.len);
        self.edit_extras(|extras| extras.tally(at).add(segment, count, reaches_front, context.was_resent));
    }

    pub fn has_crossed_link(&self) -> bool {
        !self.losses(&self.hops(None), None).is_empty()
    }

    pub(super) fn link_losses(&self) -> &[LinkLoss] {
        self.extras.as_ref().map_or(&[], |extras| &extras.links)
    }

    /// Each link that the direction has crossed, with all that it has lost there. `ack` is the receiver's.
    pub(super) fn losses(&self, hops: &[Hop], ack: Option<SeqNumber>) -> SmallVec<[(Link, u32); 4]> {
        let known = self.link_losses().iter().filter(|entry| !entry.is_only_booked);
        let mut losses: SmallVec<[_; 4]> = known.map(|entry| (entry.link, entry.settled)).collect();
        for hop in hops.iter().filter(|hop| !self.has_sampled_end(hop, ack)) {
            let lost = if hop.may_skip_tap { 0 } else { self.lost_on(hop, ack) };
            match losses.iter_mut().find(|(link, _)| *link == hop.link()) {
                Some((_, sum)) => *sum = sum.saturating_add(lost),
                None => losses.push((hop.link(), lost)),
            }
        }
        losses
    }

    /// What [`Self::losses`] leaves out, because it may have been lost on another link.
    pub(super) fn lost_among_unordered(&self, hops: &[Hop], ack: Option<SeqNumber>) -> u32 {
        let unordered = hops.iter().filter(|hop| hop.may_skip_tap && !self.is_half_seen(hop, ack));
        unordered.fold(0, |sum, hop| sum.saturating_add(self.lost_on(hop, ack)))
    }

    /// How much of a link's loss may only be retransmissions that have taken the route of a tap that joins.
    fn maybe_rerouted(&self, hop @ Hop { up, down, .. }: &Hop, ack: Option<SeqNumber>) -> u32 {
        // The old route's last packets may come out after the first have taken the new one.
        let trails = down.missed == 0 && up.stream.next.is_after(down.stream.next);
        let unseen = match trails {
            true => down.pending_copies.saturating_sub(up.pending_copies),
            false => down.missed.saturating_sub(up.missed).into(),
        };
        if down.is_cut_off() || unseen == 0 || hop.may_skip_tap || self.has_sampled_end(hop, ack) {
            return 0;
        }
        let certain = self.unrepeated(hop).saturating_sub(unseen);
        self.lost_on(hop, ack).saturating_sub(certain.max(filled_behind(up, down)))
    }

    /// Whether a link's taps do not both see all packets.
    pub(super) fn is_half_seen(&self, hop: &Hop, ack: Option<SeqNumber>) -> bool {
        hop.is_sprayed || hop.is_half_seen || self.has_sampled_end(hop, ack)
    }

    pub(super) fn unplaced(&self) -> u32 {
        self.extras.as_ref().map_or(0, |extras| extras.unplaced)
    }

    /// Whether one of a link's taps keeps skipping bytes that arrive, and that the other shows. Its repeats then say
    /// nothing of loss.
    pub(super) fn has_sampled_end(&self, hop: &Hop, ack: Option<SeqNumber>) -> bool {
        let [up, down] = [&hop.up.stream, &hop.down.stream].map(|stream| skipped(stream, ack));
        let stream_len = u64::from(hop.up.stream.next - hop.up.stream.start).max(self.copied_bytes);
        up.count.abs_diff(down.count) >= PARTIAL_RANGES
            && up.bytes.abs_diff(down.bytes) > stream_len / PARTIAL_SHARE
    }

    /// Keeps the losses so far, before the route changes. The vantages' repeats then count anew. `joined_at` is the time
    /// of a new tap's first packet, if that is the change.
    pub(super) fn settle_losses(&mut self, ack: Option<SeqNumber>, joined_at: Option<ShortTime>) {
        let crossed: SmallVec<[_; 4]> =
            self.firm_hops().into_iter().map(|hop| (hop.link(), hop.down.since)).collect();
        self.keep_losses(ack, joined_at.is_some());
        self.edit_extras(|extras| {
            for (link, since) in crossed {
                if let Some(entry) =
                    extras.links.iter_mut().find(|own| own.link == link && !own.is_only_booked)
                {
                    entry.may_be_left = true;
                    entry.left_at.get_or_insert(joined_at.unwrap_or(since));
                }
            }
        });
    }

    /// What is kept of a link would outlast a series that only a chance match has made.
    pub(super) fn firm_hops(&self) -> SmallVec<[Hop<'_>; 2]> {
        if self.series_score.is_firm() { self.hops(None) } else { SmallVec::new() }
    }

    /// Keeps the losses so far with their links, and lets the vantages' repeats count anew.
    pub(super) fn keep_losses(&mut self, ack: Option<SeqNumber>, is_joined: bool) {
        let hops = self.firm_hops();
        let mut losses = self.losses(&hops, ack);
        for (link, lost) in losses.iter_mut().filter(|_| is_joined) {
            let own = hops.iter().filter(|hop| hop.link() == *link);
            *lost = own.fold(*lost, |rest, hop| rest.saturating_sub(self.maybe_rerouted(hop, ack)));
        }
        let unordered = self.lost_among_unordered(&hops, ack);
        let suspects = unordered_links(&hops);
        drop(hops);
        self.edit_extras(|extras| {
            extras.unplaced = extras.unplaced.saturating_add(unordered);
            for (link, lost) in losses {
                let entry = extras.link(link);
                (entry.settled, entry.is_only_booked) = (lost, false);
                if suspects.contains(&link) {
                    entry.maybe_settled = entry.maybe_settled.saturating_add(unordered);
                }
            }
        });
        self.count_anew(u32::MAX);
    }

    /// Leaves each vantage's repeats so far out of the links' loss, up to `most`.
    pub(super) fn count_anew(&mut self, most: u32) {
        self.list.iter_mut().for_each(|vantage| vantage.missed_repeats = 0);
        let repeats: SmallVec<[_; 4]> = self.list.iter().map(Vantage::repeats).collect();
        self.edit_extras(|extras| {
            extras.clear_tallies();
            repeats.iter().enumerate().for_each(|(at, &own)| extras.leave_out(at, own.min(most)));
        });
    }

    /// Gives the direction's state to the vantage that has been alone, since another joins.
    pub(super) fn give_stream_to_sole_vantage(&mut self, sender: &HalfConnection) {
        let Some(at) = self.list.iter().position(|vantage| vantage.active) else { return };
        self.list[at].inherit(sender);
        let counters = sender.stream.counters();
        if counters != SequenceCounters::default() {
            self.disordered.insert(at);
        }
        let has_selective = sender.traits.repeats_selectively();
        if has_selective || counters.late_fills() > 0 {
            self.edit_extras(|extras| extras.tally(at).start_with(&counters, has_selective));
        }
    }

    /// Lets a vantage that has just joined go on from where its [twin](Self::twin_of) stands.
    pub(super) fn count_like(&mut self, at: usize, twin: usize) {
        self.list[at].stream = self.list[twin].stream.clone();
        let tally = self.tally(twin);
        if tally != self.tally(at) {
            self.edit_extras(|extras| *extras.tally(at) = tally);
        }
    }

    /// Call it once a sighting has been counted that has made its vantage a part of the series.
    pub(super) fn begin_series(
        &mut self,
        segment: &Segment,
        sender: &HalfConnection,
        context: &SegmentContext,
    ) {
        if !self.is_late(sender, segment, context) {
            return;
        }
        // One that joins with the SYN will show all data, however much of it a fast clock has shown already.
        let has_data_repeats = segment.flags.any(Flags::SYN) && sender.has(SeenFlags::PLAIN_ACK);
        let most = if has_data_repeats { context.syn_repeats } else { u32::MAX };
        if segment.flags.any(Flags::SYN) {
            // The earlier tries were lost behind the first tap. But nothing shows that they took this route.
            let repeats = self.on_route().map(|(_, vantage)| vantage.repeats().min(most));
            let lost = repeats.clone().max().unwrap_or(0) - repeats.min().unwrap_or(0);
            if self.on_route().count() == self.active().count() {
                self.edit_extras(|extras| extras.unplaced = extras.unplaced.max(lost));
            }
        }
        self.count_anew(most);
    }

    /// Takes in a segment of which vantage `at` has just counted `repeats`. It `is_first` to show the packet,
    /// or shows a copy.
    #[cold]
    pub(super) fn note_repeats(
        &mut self,
        at: usize,
        segment: &Segment,
        repeats: u32,
        is_first: bool,
        context: &SegmentContext,
    ) {
        let (next, precedes_join) = (self.list[at].stream.next, self.precedes_join(segment));
        self.extras.iter_mut().for_each(|extras| extras.drop_due(at, repeats));
        let is_stranded = self.is_in_held_flight(segment);
        if is_stranded {
            self.add_stranded(at, repeats, context);
        }
        if is_stranded || (precedes_join && !self.is_behind_new_first_tap(at)) {
            self.edit_extras(|extras| extras.leave_out(at, repeats));
        }
        if precedes_join {
            return self.edit_extras(|extras| {
                // An early clock has shown this retransmission as the joining packet, so its whole flight is older.
                if let Some(join) = extras
                    .join
                    .as_mut()
                    .filter(|join| join.end == segment.end() && usize::from(join.vantage) != at)
                {
                    join.front = join.front.later(next);
                }
            });
        }
        // If the receiver waits for bytes that passed a vantage, the stall began further on.
        let awaited = context.ack.map_or(segment.seq(), |ack| ack.later(segment.seq()));
        for (other, vantage) in self.list.iter_mut().enumerate() {
            if is_first && other != at && vantage.active {
                vantage.miss_repeats(repeats, awaited);
            }
        }
        if is_first {
            self.note_retry(segment, [awaited, next], context);
        }
    }

    /// Whether another vantage has joined before two or more, which leaves the links among those as they were.
    fn is_behind_new_first_tap(&self, at: usize) -> bool {
        let Some(joined) = self.join().map(|join| usize::from(join.vantage)).filter(|&joined| joined != at)
        else {
            return false;
        };
        let is_behind =
            |own: &&Vantage| self.list.get(joined).is_some_and(|new| (1..new.ttl).contains(&own.ttl));
        let behind = self.active().filter(is_behind).count();
        behind > 1 && behind + 1 == self.active().count()
    }

    /// The repeats that only a link's upstream tap has shown since the route last changed.
    fn unrepeated(&self, &Hop { up, down, at, .. }: &Hop) -> u32 {
        let counted = |vantage: &Vantage, at: usize| {
            let RepeatTally { due, left_out, .. } = self.tally(at);
            i64::from(vantage.repeats()) + i64::from(due) - i64::from(left_out)
        };
        (counted(up, at[0]) - counted(down, at[1])).clamp(0, u32::MAX.into()) as u32
    }

    /// What a link has lost since the route last changed.
    fn lost_on(&self, hop: &Hop, ack: Option<SeqNumber>) -> u32 {
        self.believed(self.unrepeated(hop), hop, ack)
    }

    /// How many of the repeats that only the upstream tap has shown are loss.
    pub(super) fn believed(
        &self,
        unrepeated: u32,
        hop @ Hop { up, down, .. }: &Hop,
        ack: Option<SeqNumber>,
    ) -> u32 {
        // With an early clock, the downstream tap only seems to miss the packets that it has shown already.
        let is_level = hop.is_level() && !down.is_overdue(up.since, LONGEST_LEAD);
        if unrepeated == 0 || is_level || down.is_cut_off() || hop.holds_up(ack) {
            return unrepeated;
        }
        // What a silent tap misses is not loss, since it may have left the route. If that is certain, only the holes
        // that it saw filled are evidence.
        let has_left =
            up.stream.next != down.stream.next && ack.is_none_or(|ack| ack.is_after(down.stream.next));
        let doubted = if has_left || down.missed_repeats == u8::MAX {
            unrepeated
        } else {
            down.missed_repeats.saturating_sub(up.missed_repeats).into()
        };
        unrepeated.saturating_sub(doubted).max(unrepeated.min(filled_behind(up, down)))
    }

    /// How much of a link's loss may only be retransmissions that are still on their way. Only `new_loss` can be, and
    /// none once the downstream tap has shown the other's latest packet.
    pub(super) fn maybe_in_flight(
        &self,
        hop @ Hop { up, down, .. }: &Hop,
        ack: Option<SeqNumber>,
        new_loss: u32,
    ) -> u32 {
        const MOST: u32 = 3;
        let is_behind = down.pending_copies > 0 && !down.is_cut_off();
        let has_caught_up = down.missed == 0 && hop.is_level();
        let most = if has_caught_up { 0 } else { MOST.min(new_loss) } + hop.retries_so_far(ack);
        if is_behind { self.lost_on(hop, ack).saturating_sub(filled_behind(up, down)).min(most) } else { 0 }
    }
}

impl Hop<'_> {
    /// Whether its taps' latest packets are alike.
    fn is_level(&self) -> bool {
        (self.up.fingerprint, self.up.stream.next) == (self.down.fingerprint, self.down.stream.next)
    }

    /// Whether the receiver waits for bytes that entered the link and never came out. Then nothing has gone round the
    /// downstream tap. With the receiver's `ack` unseen, a retransmission of those bytes says so.
    pub(super) fn holds_up(&self, ack: Option<SeqNumber>) -> bool {
        let Hop { up, down, .. } = self;
        match ack {
            Some(ack) => down.awaits(ack) && up.stream.next.is_after(ack) && !up.awaits(ack),
            None => down.has_missed_retry(),
        }
    }

    /// What it has lost of a direction that it [holds up](Self::holds_up), and has not yet been seen to stop.
    pub(super) fn retries_so_far(&self, ack: Option<SeqNumber>) -> u32 {
        if self.holds_up(ack) && !self.down.is_cut_off() { self.down.missed_repeats.into() } else { 0 }
    }

    /// Whether the tap that seems downstream has repeats, and the other more holes. So it is if segments are lost on
    /// the way to a proxy. The holes that a lossy mirror makes prove nothing.
    fn loses_backwards(&self, union: &Stream) -> bool {
        let Hop { up, down, .. } = self;
        down.repeats() > 0
            && up.has_more_holes_than(down)
            && !down.has_more_holes_than(up)
            && up.lacks(union) == 0
    }

    /// Whether neither a round trip nor a dead link confirms the taps' order. A tap that has shown all bytes only
    /// seems cut off, since a slow clock shows the other's repeats after the end.
    fn may_be_reversed(&self, peer: &HalfConnection) -> bool {
        let Hop { up, down, .. } = self;
        let is_dead =
            down.is_cut_off() && (up.stream.next.is_after(down.stream.next) || down.has_more_holes_than(up));
        // A round trip that ends with an optimiser's bare ACK has the wrong sign.
        let may_be_forged = peer.has_bare_headers() && up.ttl < down.ttl;
        !is_dead && (may_be_forged || order_by_round_trip(up, down, peer.vantages.as_deref()) == 0)
    }
}

impl Vantage {
    /// The segments that it has shown reordered, and its other holes, open or not.
    fn holes_ever(&self) -> [u32; 2] {
        let (counters, open) = (self.stream.counters(), self.stream.open_holes() as u32);
        let others =
            [counters.retransmissions_into_holes(), counters.unclassified, self.stream.capture_loss().count];
        [counters.reordered, others.into_iter().fold(open, u32::saturating_add)]
    }

    /// In either kind.
    fn has_more_holes_than(&self, other: &Vantage) -> bool {
        self.holes_ever().into_iter().zip(other.holes_ever()).any(|(own, others)| own > others)
    }

    #[inline]
    pub(super) fn repeats(&self) -> u32 {
        self.stream.counters().repeats
    }

    /// Whether it and `other` stand side by side, and share out what one of `all` shows: each has shown bytes that the other
    /// awaits, or has given up much. Behind a lossy link, two in series await the same bytes.
    pub(super) fn shares_out_with<'a>(
        &self,
        other: &Vantage,
        all: impl Iterator<Item = &'a Vantage>,
    ) -> bool {
        if self.tap == other.tap || self.ttl != other.ttl {
            return false;
        }
        let ends = [(self, other), (other, self)].map(|(own, other)| {
            let search = (other.stream.open_holes() + 1).ilog2() as usize;
            let mut oldest =
                own.stream.holes().take(TELLING_HOLES).inspect(move |_| work::count_steps(search));
            (own, LazyCell::new(move || oldest.any(|hole| !other.has_yet_to_show(hole.start))))
        });
        all.inspect(|_| work::count_step()).filter(|full| full.ttl != self.ttl).any(|full| {
            let much = u64::from(full.stream.next - full.stream.start) / PARTIAL_SHARE;
            ends.iter().all(|(own, awaits_shown_bytes)| {
                own.lacks(&full.stream) > 0
                    && (own.stream.capture_loss().bytes
                        > full.stream.capture_loss().bytes.saturating_add(much)
                        || **awaits_shown_bytes)
            })
        })
    }

    /// The bytes that it has skipped and other vantages have shown.
    pub(super) fn lacks(&self, union: &Stream) -> u64 {
        self.stream.missing_bytes().saturating_sub(union.missing_bytes())
    }
}

/// What has arrived and is not in `stream`. `ack` is the receiver's.
pub(super) fn skipped(stream: &Stream, ack: Option<SeqNumber>) -> CaptureLoss {
    let (arrived, mut skipped) = (ack.unwrap_or(stream.next - UNSEEN_FLIGHT), stream.capture_loss());
    let holes = stream.holes().filter(|hole| !hole.end.is_after(arrived));
    holes.for_each(|hole| skipped.add(hole.end - hole.start));
    skipped
}

/// The holes that opened between two taps, and that the second saw filled.
pub(super) fn filled_behind(up: &Vantage, down: &Vantage) -> u32 {
    down.stream.counters().late_fills().saturating_sub(up.stream.counters().late_fills())
}
