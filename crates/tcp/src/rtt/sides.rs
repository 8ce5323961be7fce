//! Each side's shortest round trip, from the taps that are nearest its end.

use crosstap_packet::{Side, TapId};
use crosstap_timing::SignedShortMicros;

use crate::connection::{FullState, PairMut};
use crate::dedup::vantages::NearSide;

/// The columns of a record that describe its sides.
#[derive(Clone, Copy, Default)]
pub struct SideColumns {
    pub server: Option<SignedShortMicros>,
    pub client: Option<SignedShortMicros>,
    /// The taps that time the two directions, the client's first.
    pub taps: Option<(TapId, TapId)>,
    pub mixes_clocks: Option<bool>,
}

impl NearSide {
    /// Its time, and whether two clocks gave it. On one, a side that took no time is shorter than that clock's steps.
    #[inline]
    pub fn read_at(self, answer_tap: TapId) -> Option<(SignedShortMicros, bool)> {
        let mixes_clocks = self.tap != answer_tap;
        (mixes_clocks || !self.time.is_zero()).then_some((self.time, mixes_clocks))
    }
}

impl FullState {
    pub fn side_columns(&self, client: Side) -> SideColumns {
        let taps = (self.pair(client).0.tap, self.pair(client).1.tap);
        let [server, client] = [client, client.other()].map(|side| {
            let (sender, peer) = self.pair(side);
            let time = self.rtt.side_rtt(side)?;
            let near = sender.near_side().unwrap_or(NearSide { time, tap: sender.tap });
            // Otherwise the last tap has missed all the quick samples.
            near.read_at(peer.tap).filter(|_| near.time <= time)
        });
        let mixes_clocks = server.into_iter().chain(client).map(|(_, mixes_clocks)| mixes_clocks).max();
        SideColumns {
            server: server.map(|(time, _)| time),
            client: client.map(|(time, _)| time),
            taps: mixes_clocks.map(|_| taps),
            mixes_clocks,
        }
    }
}

impl PairMut<'_> {
    /// Forgets how long the answers to `sender` have taken.
    pub fn forget_side(&mut self, sender: Side) {
        self.rtt.forget(sender);
        let half = if sender == self.side { &mut *self.sender } else { &mut *self.peer };
        half.forget_near_side();
    }
}
