//! The order of a direction's taps, as the reports of routes may state it.

use crosstap_packet::{Side, TapId};
use crosstap_record::TapOrder;

use super::neighbours::Certainty;
use super::route::Hop;
use crate::Connection;

impl Connection {
    /// The order of those of `taps` that the direction passes now. It has nothing that only clocks say, or that stamps
    /// contradict, and no two taps of which one has a third beside it.
    #[inline]
    pub fn tap_order(&self, sender: Side, taps: &[TapId]) -> TapOrder {
        let Ok((sender, peer)) = self.full().map(|full| full.pair(sender)) else {
            return TapOrder::default();
        };
        let Some(vantages) = sender.vantages.as_deref() else { return TapOrder::default() };
        let peer = peer.vantages.as_deref();
        let hops = vantages.hops(peer);
        let is_shown = |hop: &&Hop| {
            !(hop.is_guessed || hop.may_skip_tap)
                && (hops.len() == 1 || vantages.adjacency(hop, peer) > Certainty::Doubtful)
        };
        TapOrder::among(taps, hops.iter().filter(is_shown).map(Hop::link))
    }
}
