//! Counts the bytes that reached the receiver and that a tap in a series did not show. Its mirror lost them, not the network.

use crosstap_packet::TapId;
use crosstap_record::Passage;

use super::Vantages;
use super::extras::LinkLoss;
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
