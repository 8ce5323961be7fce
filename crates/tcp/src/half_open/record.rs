//! A half-open connection's record, without the detour through the full state.

use std::hint::select_unpredictable as select;

use crosstap_packet::{FlowKey, TapId};
use crosstap_record::{Bare, BareShape, BareSide, Ending, Handshake, PartialReasons, Path, Record, Taps};
use crosstap_timing::SignedShortMicros;

use super::packing::PackedHalf;
use super::{HalfOpen, UNTIMED};
use crate::Rules;
use crate::dedup::vantages::NearSide;

impl HalfOpen {
    /// The same as [`crate::Connection::record`] of the promoted connection.
    #[inline]
    pub fn record(&self, key: &FlowKey, rules: &Rules) -> Record {
        self.bare(key, rules).record(Taps::new())
    }

    /// The connection's record as a narrow row, which is neither partial nor booked.
    #[inline(always)]
    pub fn bare(&self, key: &FlowKey, rules: &Rules) -> Bare {
        let (head, [client, server], isns) = (self.head, self.halves, self.isns);
        let (answered, refused) = (server.packets() > 0, head.refused() == 1);
        let c2s_retransmissions = client.packets().saturating_sub(1 + head.client_reset());
        let s2c_retransmissions = if refused { 0 } else { server.packets().saturating_sub(1) };
        let server_rtt = self.server_rtt(rules);
        let taps = [sorted_taps(client), if server.tap_count() == 0 { [0; 3] } else { sorted_taps(server) }];
        let has_same_taps = (client.tap_count() == server.tap_count()) & (taps[0] == taps[1]);
        let shape = BareShape {
            handshake: match (answered, refused) {
                (false, _) => Handshake::Unanswered,
                (true, true) => Handshake::Refused,
                (true, false) => Handshake::HalfOpen,
            },
            ending: if self.is_closed() { Ending::Reset } else { Ending::Idle },
            path: Path::seen(client.tap_count() > 0 && server.tap_count() > 0, has_same_taps, answered),
            rtt_mixes_clocks: server_rtt.map(|(_, mixes_clocks)| mixes_clocks),
            partial_reasons: PartialReasons::default(),
            is_only_booking: false,
            is_booked: false,
            scope: None,
            sides: [side(client, c2s_retransmissions), side(server, s2c_retransmissions)],
        };
        Bare {
            shape,
            key: *key,
            client: self.client(),
            isns: isns.map(|isn| isn.0),
            first_seen: self.first_seen(),
            span_us: (self.last_seen() - self.first_seen()).as_narrow(),
            server_rtt_us: server_rtt.map_or(0, |(time, _)| time.as_micros()),
            rtt_taps: [client.tap(0), server.tap(0)],
            taps,
        }
    }

    /// With whether two clocks gave it.
    #[inline]
    fn server_rtt(&self, rules: &Rules) -> Option<(SignedShortMicros, bool)> {
        let (head, [client, server], reply) = (self.head, self.halves, self.reply());
        if client.packets() != 1 + head.client_reset() || server.packets() == 0 || reply == UNTIMED {
            return None;
        }
        let (time, answer_tap) = (reply.shorten().cast_signed(), server.tap(0));
        if head.server_first() == 0 {
            let passes = || (0..client.tap_count()).any(|index| client.tap(index) == answer_tap);
            let near = self.passage_of_syn().and_then(|passage| passage.rest_of(time, answer_tap, passes));
            return near.unwrap_or(NearSide { time, tap: client.tap(0) }).read_at(answer_tap);
        }
        let credible = client.tap(0) != answer_tap && reply <= rules.lag();
        credible.then_some((-time, true))
    }
}

#[inline(always)]
fn side(half: PackedHalf, retransmissions: u64) -> BareSide {
    BareSide {
        sightings: half.sightings() as u8,
        packets: half.packets() as u8,
        retransmissions: retransmissions as u8,
        taps: half.tap_count() as u8,
    }
}

#[inline(always)]
fn sorted_taps(half: PackedHalf) -> [TapId; 3] {
    let count = half.tap_count();
    if count == 1 {
        return [half.tap(0), 0, 0];
    }
    let tap = |at| select(at < count, half.tap(at), TapId::MAX);
    let (low, high) = (tap(0).min(tap(1)), tap(0).max(tap(1)));
    [low.min(tap(2)), high.min(low.max(tap(2))), high.max(tap(2))].map(|tap| select(tap < TapId::MAX, tap, 0))
}
