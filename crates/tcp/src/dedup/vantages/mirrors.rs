//! Counts the bytes that reached the receiver and that a tap in a series did not show. Its mirror lost them, not the network.

use crosstap_packet::TapId;
use crosstap_record::Passage;

use super::Vantages;
use super::extras::{Link, LinkLoss};
use super::loss_between::skipped;
use super::route::Hop;
use super::vantage::Vantage;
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

/// The taps between which a link's `lost` segments were lost. A mirror that misses either transmission of a segment that is
/// lost behind it makes that seem lost before it. So a mirror that has skipped enough to explain the loss is no end.
pub(super) fn past_leaky_mirrors(
    link: Link,
    lost: u32,
    hops: &[Hop],
    union: &Stream,
    ack: Option<SeqNumber>,
) -> Link {
    let is_leaky = |own: &Vantage| {
        let skips = skipped(&own.stream, ack);
        skips.bytes > skipped(union, ack).bytes && lost <= skips.count.saturating_mul(2) && !own.is_cut_off()
    };
    let onward = hops.iter().skip_while(|hop| hop.link() != link).skip(1);
    (link.0, onward.take_while(|hop| is_leaky(hop.up)).last().map_or(link.1, |hop| hop.down.tap))
}
