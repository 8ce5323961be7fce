//! Holds the links' losses against the count of the two outermost taps that have seen all of a direction.
//!
//! Those two count all that is lost between them, whatever joins, leaves, samples or sprays in between. What their links
//! lack of that is still lost between taps, and may belong to any of those links.

use crosstap_packet::TapId;
use smallvec::SmallVec;

use super::Vantages;
use super::extras::Link;
use super::loss_between::{PARTIAL_SHARE, skipped};
use super::route::Hop;
use super::vantage::Vantage;
use crate::seq::SeqNumber;

/// Where a direction's loss between taps lies.
#[derive(Default)]
pub(super) struct Balance {
    /// Each link that the direction has crossed, with what is known to be lost there.
    pub(super) links: SmallVec<[(Link, u32); 4]>,
    /// The links between the two outermost whole taps. None if there are no such taps.
    pub(super) spanned: SmallVec<[Link; 4]>,
    /// What was lost on one of those, beyond all that is known.
    pub(super) rest: u32,
    /// The links whose taps do not both see all packets. Any repeat may have been lost on them.
    pub(super) half_seen: SmallVec<[Link; 4]>,
}

impl Vantages {
    /// `ack` is the receiver's.
    pub(super) fn balance(&self, hops: &[Hop], ack: Option<SeqNumber>) -> Balance {
        let mut links = self.losses(hops, ack);
        let mut half_seen =
            SmallVec::from_iter(hops.iter().filter(|hop| self.is_half_seen(hop, ack)).map(Hop::link));
        let Some((outer, counted)) = self.outer_hop(hops, ack) else {
            return Balance { links, half_seen, ..Balance::default() };
        };
        let suspects =
            self.link_losses().iter().filter(|entry| entry.maybe_settled > 0).map(|entry| &entry.link);
        for &link in half_seen.iter().chain(suspects) {
            if links.iter().all(|&(own, _)| own != link) {
                links.push((link, 0));
            }
        }
        let spanned = links_between(outer.link(), &links);
        let mut placed = self.lost_among_unordered(hops, ack).saturating_add(self.unplaced());
        let partial = self.partial_taps(hops, &outer);
        let partial = |tap| partial.contains(&tap);
        let all = links.clone();
        for (link, lost) in links.iter_mut().filter(|(link, _)| spanned.contains(link)) {
            // Before a tap was found to miss much, its links' loss was wrong, or its neighbours seemed to have a link.
            let ways = links_between(*link, &all);
            if ways.iter().any(|own| partial(own.1) && ways.iter().any(|next| next.0 == own.1))
                || partial(link.0)
                || partial(link.1)
            {
                *lost = 0;
                half_seen.push(*link);
            }
            placed = placed.saturating_add(*lost);
        }
        let mut rest = self.believed(counted, &outer, ack).saturating_sub(placed);
        if let Some((_, lost)) = links.iter_mut().find(|(link, _)| spanned[..] == [*link]) {
            *lost = lost.saturating_add(std::mem::take(&mut rest));
        }
        Balance { links, spanned, rest, half_seen }
    }

    /// The taps inside `outer` that miss much or have done so, and the other branches at their place.
    fn partial_taps(&self, hops: &[Hop], outer: &Hop) -> SmallVec<[TapId; 4]> {
        let is_partial = |&(at, _): &(usize, &Vantage)| {
            self.tally(at).was_partial || hops.iter().any(|hop| hop.at[1] == at && hop.is_down_partial)
        };
        let stands_with = |own: &Vantage, other: &Vantage| {
            own.tap == other.tap
                || (own.ttl == other.ttl && ![outer.up.ttl, outer.down.ttl].contains(&own.ttl))
        };
        let partial = || self.list.iter().enumerate().filter(is_partial);
        let all = self.list.iter().filter(|own| partial().any(|(_, other)| stands_with(own, other)));
        all.map(|own| own.tap).collect()
    }

    /// The first and the last tap that have been on the route all along and have skipped nothing, and the repeats that only
    /// the first has shown.
    fn outer_hop<'a>(&self, hops: &[Hop<'a>], ack: Option<SeqNumber>) -> Option<(Hop<'a>, u32)> {
        let first = hops.first().filter(|_| self.list.len() > 2)?;
        let chain = [(first.at[0], first.up)].into_iter().chain(hops.iter().map(|hop| (hop.at[1], hop.down)));
        let lacks = |own: &Vantage| skipped(&own.stream, ack.or(Some(own.stream.next))).bytes;
        let least = chain.clone().map(|(_, own)| lacks(own)).min()?;
        let is_partial = |at| hops.iter().any(|hop| hop.at[1] == at && hop.is_down_partial);
        let mut whole =
            chain.filter(|&(at, own)| lacks(own) == least && !is_partial(at)).filter_map(|(at, own)| {
                Some((at, own, own.repeats().saturating_sub(self.tally(at).repeats_not_shown()?)))
            });
        let ((from, up, shown_up), (to, down, shown_down)) = (whole.next()?, whole.next_back()?);
        (up.tap != down.tap)
            .then(|| (Hop::between([from, to], up, down), shown_up.saturating_sub(shown_down)))
    }

    /// Keeps what only the outermost taps have counted, since one of them may be about to leave.
    pub(super) fn settle_balance(&mut self, ack: Option<SeqNumber>) {
        let hops = self.firm_hops();
        let Balance { links, spanned, rest, .. } = self.balance(&hops, ack);
        let partial = SmallVec::<[_; 2]>::from_iter(
            hops.iter().filter(|hop| hop.is_down_partial && hop.down.missed > 0).map(|hop| hop.at[1]),
        );
        let known = self.losses(&hops, ack);
        drop(hops);
        self.edit_extras(|extras| {
            partial.into_iter().for_each(|at| extras.tally(at).was_partial = true);
            extras.unplaced = extras.unplaced.saturating_add(rest);
            for (link, lost) in links.into_iter().filter(|(link, _)| spanned.contains(link)) {
                let before = known.iter().find(|own| own.0 == link).map_or(0, |own| own.1);
                let entry = extras.link(link);
                entry.settled = entry.settled.saturating_add(lost).saturating_sub(before);
                (entry.maybe_settled, entry.is_only_booked) =
                    (entry.maybe_settled.saturating_add(rest), false);
            }
        });
    }

    /// Whether the vantage at a place in the `chain` misses much of what one behind it shows, as a sampled mirror or a sprayed
    /// branch does.
    pub(super) fn misses_much(&self, chain: &[(usize, &Vantage)], place: usize) -> bool {
        let ((at, own), Some(&(_, last))) = (chain[place], chain.last().filter(|_| place + 1 < chain.len()))
        else {
            return false;
        };
        let stream_len =
            u64::from(last.stream.next - last.stream.start).max(self.copied_bytes / chain.len() as u64);
        let behind = last.stream.next.offset_from(own.stream.next).max(0).cast_unsigned();
        let lacks = own.lacks(&last.stream);
        // A tap that has come late with another's TTL stands beside that one, unless both show all.
        let skips = |own: &Vantage| own.missed > last.missed || own.lacks(&last.stream) > 0;
        let is_beside = |&(other_at, other): &(usize, &Vantage)| {
            (other.tap != own.tap && other.ttl == own.ttl && own.ttl > last.ttl)
                && (self.tally(at).is_late() || self.tally(other_at).is_late())
                && (skips(own) || skips(other))
        };
        self.tally(at).was_partial
            || (lacks > 0 && lacks + u64::from(behind) > stream_len / PARTIAL_SHARE)
            || chain[1..].iter().any(is_beside)
    }
}

/// Those of `links` that lead on from one tap without passing another, or none if they never reach that one.
fn links_between((from, to): Link, links: &[(Link, u32)]) -> SmallVec<[Link; 4]> {
    let mut found = SmallVec::<[Link; 4]>::new();
    let is_reached =
        |found: &[Link], tap: TapId| tap == from || (tap != to && found.iter().any(|own| own.1 == tap));
    while let Some(&(link, _)) =
        links.iter().find(|(link, _)| !found.contains(link) && is_reached(&found, link.0))
    {
        found.push(link);
        crate::work::count_steps(links.len() * found.len());
    }
    if found.iter().any(|link| link.1 == to) { found } else { SmallVec::new() }
}
