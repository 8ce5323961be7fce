//! Counts the bytes that reached the receiver and that a tap in a series did not show. Its mirror lost them, not the network.

use crosstap_packet::TapId;
use crosstap_record::Passage;

use super::Vantages;
use super::extras::{Link, LinkLoss};
use super::loss_between::skipped;
use super::route::Hop;
use super::vantage::Vantage;
use crate::connection::HalfConnection;
use crate::seq::SeqNumber;
use crate::sequence::Stream;

impl Vantages {
    /// Gives the passages of `hops` what their taps have missed since the last booking. `ack` is the receiver's.
    pub(super) fn add_missed(
        &self,
        hops: &[Hop],
        union: &Stream,
        ack: Option<SeqNumber>,
        passages: &mut [Passage],
    ) {
        let unbooked = |vantage: &Vantage| match skipped(&vantage.stream, ack).bytes {
            0 => 0,
            own => {
                own.saturating_sub(skipped(union, ack).bytes).saturating_sub(self.booked_missed(vantage.tap))
            }
        };
        for (at, (hop, passage)) in hops.iter().zip(passages).enumerate() {
            passage.missed_bytes = [if at == 0 { unbooked(hop.up) } else { 0 }, unbooked(hop.down)];
        }
    }

    pub(super) fn mark_missed_booked(&mut self, passages: &[Passage]) {
        for passage in passages.iter().filter(|passage| passage.missed_bytes != [0; 2]) {
            self.edit_extras(|extras| {
                let (up, down) = &mut extras.link((passage.up, passage.down)).booked_missed;
                *up = up.saturating_add(passage.missed_bytes[0]);
                *down = down.saturating_add(passage.missed_bytes[1]);
            });
        }
    }

    /// On all links, since the taps' order can be revised.
    fn booked_missed(&self, tap: TapId) -> u64 {
        let ends = |&LinkLoss { link, booked_missed, .. }: &LinkLoss| {
            [(link.0, booked_missed.0), (link.1, booked_missed.1)]
        };
        let own = self.link_losses().iter().flat_map(ends).filter(|&(end, _)| end == tap);
        own.fold(0, |sum, (_, bytes)| sum.saturating_add(bytes))
    }
}

impl HalfConnection {
    /// How many of the packets that tap `behind` has shown did not show at `tap`.
    pub(super) fn fewer_packets_at(&self, tap: TapId, behind: TapId) -> u32 {
        let Some(all) = self.vantages.as_deref().filter(|all| !all.has_latecomers()) else { return 0 };
        let Some(census) = all.census_of_payload(self) else { return 0 };
        let at = |tap| {
            all.list.iter().zip(&census).filter(|(own, _)| own.tap == tap).map(|(_, own)| own.packets).max()
        };
        at(behind)
            .zip(at(tap))
            .map_or(0, |(more, own)| more.saturating_sub(own).clamp(0, u32::MAX.into()) as u32)
    }
}

/// The taps between which a link's `lost` segments were lost. A mirror that misses either transmission of a segment that is
/// lost behind it makes that seem lost before it. So a mirror that has skipped enough to explain the loss is no end.
/// `missed` gives the packets that a hop's first tap has missed in either direction, given the tap before it.
pub(super) fn past_leaky_mirrors(
    link: Link,
    lost: u32,
    hops: &[Hop],
    union: &Stream,
    ack: Option<SeqNumber>,
    missed: impl Fn(TapId, &Hop) -> u32,
) -> Link {
    let is_leaky = |hop: &&Hop| {
        let skips = skipped(&hop.up.stream, ack);
        let skips = if skips.bytes > skipped(union, ack).bytes { skips.count } else { 0 };
        lost <= skips.max(missed(link.0, hop)).saturating_mul(2) && !hop.up.is_cut_off()
    };
    let onward = hops.iter().skip_while(|hop| hop.link() != link).skip(1);
    (link.0, onward.take_while(is_leaky).last().map_or(link.1, |hop| hop.down.tap))
}
