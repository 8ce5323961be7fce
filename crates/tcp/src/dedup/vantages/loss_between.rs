//! Loss between taps in series.

use std::cmp::Reverse;

use crosstap_packet::TapId;
use smallvec::SmallVec;

use super::{Vantage, Vantages};
use crate::seq::SeqNumber;
use crate::sequence::{SequenceCounters, Stream};
use crate::stored::{Reader, Stored, stored_struct};

/// The upstream and the downstream tap.
pub(super) type Link = (TapId, TapId);

/// Segments that one tap saw and a tap downstream of it did not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LossBetweenTaps {
    pub lost: u32,
    /// The link that lost the most, if any lost something.
    pub worst: Option<Link>,
}

/// What the vantages' counts do not say of a link's loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LinkLoss {
    pub(super) link: Link,
    /// Lost before a vantage retired, which resets those counts.
    settled: u32,
    pub(super) booked: u32,
}

stored_struct!(LinkLoss { link, settled, booked });

impl LinkLoss {
    /// Version 1 kept one sum for all links, with the worst link and its share.
    pub(super) fn get_v1(input: &mut Reader) -> Option<LinkLoss> {
        let ((settled, link), _share): (_, u32) = Stored::get(input)?;
        Some(LinkLoss { link, settled, booked: 0 })
    }

    /// A link's entry, which is added if need be.
    pub(super) fn among(links: &mut Vec<LinkLoss>, link: Link) -> &mut LinkLoss {
        let at = links.iter().position(|entry| entry.link == link).unwrap_or_else(|| {
            links.reserve_exact(1);
            links.push(LinkLoss { link, ..LinkLoss::default() });
            links.len() - 1
        });
        &mut links[at]
    }
}

/// A vantage that lacks more than one byte in this many is taken to see only a share of the packets, as
/// behind a load balancer. A lossy mirror port lacks fewer.
const PARTIAL_SHARE: u64 = 5;
/// Fewer bytes than this may be missing by chance.
const PARTIAL_BYTES: u64 = 6_000;

impl Vantages {
    /// Whether the vantages are in series and yet each lacks much of `union`. That happens when packets cross
    /// one set of parallel taps and then another. Copies then cannot be told from retransmissions.
    pub fn all_see_part_of(&self, union: &Stream) -> bool {
        let missing = |stream: &Stream| {
            let open: u64 = stream.holes().map(|hole| u64::from(hole.end - hole.start)).sum();
            stream.capture_loss().bytes.saturating_add(open)
        };
        let sees_part = |vantage: &Vantage| {
            let lacks = missing(&vantage.stream).saturating_sub(missing(union));
            let span = u64::from(union.next - union.start).max(self.copied_bytes);
            lacks > PARTIAL_BYTES.max(span / PARTIAL_SHARE)
        };
        self.in_series() && self.active().count() > 2 && self.active().all(sees_part)
    }

    /// How many of the direction's `unclassified` segments are explained by the `lost` ones: a tap upstream
    /// of the loss saw both transmissions, and so knew them for retransmissions.
    pub fn classified_upstream(&self, unclassified: u32, lost: u32) -> u32 {
        let everywhere =
            self.active().map(|vantage| vantage.stream.counters().unclassified).min().unwrap_or(0);
        unclassified.saturating_sub(everywhere).min(lost)
    }

    /// `None` unless the direction has crossed two taps in series. `ack` is the receiver's acknowledgement.
    pub fn loss_between(&self, ack: Option<SeqNumber>) -> Option<LossBetweenTaps> {
        let losses = self.losses(ack);
        // Of equals, the one nearest the sender. The list's own order would depend on when the links were booked.
        let place = |link: Link| self.neighbours().position(|(up, down)| (up.tap, down.tap) == link);
        let rank = |&&(link, lost): &&(Link, u32)| (Reverse(lost), place(link).unwrap_or(usize::MAX), link);
        let &(worst, most) = losses.iter().min_by_key(rank)?;
        let lost = losses.iter().fold(0, |sum: u32, &(_, lost)| sum.saturating_add(lost));
        Some(LossBetweenTaps { lost, worst: (most > 0).then_some(worst) })
    }

    /// Each link that the direction has crossed, with all that it has lost there.
    pub(super) fn losses(&self, ack: Option<SeqNumber>) -> SmallVec<[(Link, u32); 4]> {
        let known = self.extras.iter().flat_map(|extras| &extras.links);
        let mut losses: SmallVec<[_; 4]> = known.map(|entry| (entry.link, entry.settled)).collect();
        for (up, down) in self.neighbours() {
            let (link, lost) = ((up.tap, down.tap), lost_from(up, down, ack));
            match losses.iter_mut().find(|(other, _)| *other == link) {
                Some((_, sum)) => *sum = sum.saturating_add(lost),
                None => losses.push((link, lost)),
            }
        }
        losses
    }

    /// Keeps the losses so far, before the counts that they come from are reset.
    pub(super) fn settle_losses(&mut self, ack: Option<SeqNumber>) {
        for (link, lost) in self.losses(ack) {
            self.edit_extras(|extras| LinkLoss::among(&mut extras.links, link).settled = lost);
        }
    }

    /// The two ends of each link in the series, from the sender on.
    pub(super) fn neighbours(&self) -> impl Iterator<Item = (&Vantage, &Vantage)> {
        let mut chain: SmallVec<[&Vantage; 4]> = self.active().filter(|_| self.in_series()).collect();
        // A higher TTL is upstream. Across a switch the TTLs are equal, and the tap with more repeats is
        // upstream.
        let ttls_known = chain.iter().all(|vantage| vantage.ttl != 0);
        chain.sort_by_key(|vantage| {
            Reverse((vantage.ttl * u8::from(ttls_known), vantage.stream.counters().repeats))
        });
        (1..chain.len()).map(move |at| (chain[at - 1], chain[at])).filter(|(up, down)| up.tap != down.tap)
    }
}

/// If a segment is lost between two taps and retransmitted, the upstream tap sees its bytes twice and the
/// downstream tap once. So the loss is the difference between their counts of repeats.
fn lost_from(up: &Vantage, down: &Vantage, ack: Option<SeqNumber>) -> u32 {
    let (above, below) = (up.stream.counters(), down.stream.counters());
    let unrepeated = above.repeats.saturating_sub(below.repeats);
    let is_on_route = ack.map_or(down.is_cut_off(), |ack| !ack.is_after(down.stream.next));
    if up.stream.next == down.stream.next || is_on_route {
        return unrepeated;
    }
    // The downstream tap left the route before the end, so only the holes that it saw filled are evidence.
    unrepeated.min(filled_behind(up, down))
}

/// The holes that opened between two taps, and that the second saw filled.
fn filled_behind(up: &Vantage, down: &Vantage) -> u32 {
    let fills = |counters: SequenceCounters| {
        counters.retransmissions_into_holes().saturating_add(counters.unclassified)
    };
    fills(down.stream.counters()).saturating_sub(fills(up.stream.counters()))
}

/// How much of the loss between two taps may only be retransmissions that are still on their way.
pub(super) fn maybe_in_flight(up: &Vantage, down: &Vantage, ack: Option<SeqNumber>) -> u32 {
    const MOST: u32 = 3;
    let is_behind = down.pending_copies > 0 && !down.is_cut_off();
    if is_behind { lost_from(up, down, ack).saturating_sub(filled_behind(up, down)).min(MOST) } else { 0 }
}
