//! A half-open connection's record, without the detour through the full state.

use crosstap_packet::{FlowKey, TapId};
use crosstap_record::{Direction, Ending, Handshake, Path, Record, Taps};

use super::packing::PackedHalf;
use super::{HalfOpen, UNTIMED};
use crate::Rules;
use crate::seq::SeqNumber;

impl HalfOpen {
    /// The same as [`crate::Connection::record`] of the promoted connection.
    #[inline]
    pub fn record(&self, key: &FlowKey, rules: &Rules) -> Record {
        let (head, [client, server], [client_isn, server_isn]) = (self.head, self.halves, self.isns);
        let (answered, refused) = (server.packets() > 0, head.refused() == 1);
        let accepted = answered && !refused;
        let c2s_retransmissions = client.packets().saturating_sub(1 + head.client_reset());
        let s2c_retransmissions = if accepted { server.packets() - 1 } else { 0 };
        let server_rtt_us = self.server_rtt_us(rules);
        let rtt_taps = server_rtt_us.map(|_| (client.tap(0), server.tap(0)));
        Record {
            client: key.endpoint(self.client()),
            server: key.endpoint(self.client().other()),
            roles_guessed: false,
            client_isn: Some(client_isn.0),
            first_seen_us: self.first_seen_us(),
            last_seen_us: self.last_seen_us(),
            handshake: match (answered, refused) {
                (false, _) => Handshake::Unanswered,
                (true, true) => Handshake::Refused,
                (true, false) => Handshake::HalfOpen,
            },
            ending: if self.is_closed() { Ending::Reset } else { Ending::Idle },
            path: Path::of(&taps(client), &taps(server), answered),
            partial_reasons: Default::default(),
            resumed_from_us: None,
            missing_taps: Taps::new(),
            handshake_rtt_us: None,
            rtt_min_us: None,
            rtt_mean_us: None,
            rtt_max_us: None,
            rtt_samples: 0,
            client_rtt_us: None,
            server_rtt_us,
            rtt_mixes_clocks: rtt_taps.map(|(c2s, s2c)| c2s != s2c),
            rtt_taps,
            // Built last and in place: they are large.
            c2s: direction(client, c2s_retransmissions, Some(client_isn)),
            s2c: direction(server, s2c_retransmissions, accepted.then_some(server_isn)),
        }
    }

    #[inline]
    fn server_rtt_us(&self, rules: &Rules) -> Option<i32> {
        let (head, [client, server], reply_us) = (self.head, self.halves, self.reply_us());
        if client.packets() != 1 + head.client_reset() || server.packets() == 0 || reply_us == UNTIMED {
            return None;
        }
        if head.server_first() == 0 {
            return Some(reply_us as i32);
        }
        let credible = (client.tap(0) != server.tap(0) || reply_us == 0) && reply_us <= rules.lag_us().into();
        credible.then_some(-(reply_us as i32))
    }
}

#[inline(always)]
fn taps(half: PackedHalf) -> Taps {
    let count = half.tap_count();
    let tap = |at| if at < count { half.tap(at) } else { TapId::MAX };
    let (low, high) = (tap(0).min(tap(1)), tap(0).max(tap(1)));
    let sorted = [low.min(tap(2)), high.min(low.max(tap(2))), high.max(tap(2)), 0, 0, 0, 0, 0];
    Taps::from_buf_and_len(sorted, count as usize)
}

#[inline(always)]
fn direction(half: PackedHalf, retransmissions: u64, isn: Option<SeqNumber>) -> Direction {
    let zero = (half.packets() > 0).then_some(0);
    Direction {
        sightings: half.sightings(),
        packets: half.packets(),
        taps: taps(half),
        retransmissions: zero.map(|_| retransmissions as u32),
        retransmitted_bytes: zero.map(u64::from),
        reordered: zero,
        unclassified: zero,
        zero_windows: zero,
        first_seq: isn.map(|isn| isn.0),
        last_seq: isn.map(|isn| (isn + 1).0),
        ..Direction::default()
    }
}
