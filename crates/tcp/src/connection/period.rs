//! The taps and round trips that a connection has shown since its last booking. Summaries use them, and records do not.

use crosstap_packet::Side;
use crosstap_record::Taps;
use crosstap_timing::ShortMicros;

use super::{Connection, SeenFlags};
use crate::rtt::NO_SAMPLES;

/// What fits into an Ethernet frame, and into a jumbo frame.
const USUAL_SEGMENT_BYTES: u16 = 1_500;
const JUMBO_SEGMENT_BYTES: u16 = 9_216;

impl Connection {
    #[inline]
    pub fn begin_period(&mut self) {
        if let Some(full) = self.full_mut() {
            full.rtt.begin_period();
            full.payloads.iter_mut().for_each(|payloads| _ = payloads.take_unshared());
            full.halves.iter_mut().flat_map(|sender| &mut sender.vantages).for_each(|all| all.begin_period());
        }
    }

    /// Narrows a direction's `taps` to those that have seen it in this period, or if it was silent, to those that are
    /// on its route.
    #[inline]
    pub fn keep_period_taps(&self, sender: Side, taps: &mut Taps) {
        if let Some(vantages) = self.full().ok().and_then(|full| full.pair(sender).0.vantages.as_ref()) {
            vantages.keep_period_taps(taps);
        }
    }

    /// The lowest and the highest RTT sample in this period. With none, the first is the higher.
    #[inline]
    pub fn period_rtt(&self) -> (ShortMicros, ShortMicros) {
        self.full().map_or(NO_SAMPLES, |full| full.rtt.period)
    }

    /// Whether this period's RTT samples may have missed a rise.
    #[inline]
    pub fn period_may_hide_rise(&self) -> bool {
        self.full().is_ok_and(|full| full.rtt.may_hide_recent_rise())
    }

    /// At most so many of a direction's packets in this period had data or a FIN.
    #[inline]
    pub fn period_segments(&self, sender: Side) -> u32 {
        let Ok(full) = self.full() else { return 0 };
        let vantages = full.pair(sender).0.vantages.as_ref();
        vantages.map_or(full.payloads[sender as usize].unshared(), |all| all.segments())
    }

    /// How often a side has sent its SYN again.
    pub fn syn_repeats(&self, sender: Side) -> u16 {
        self.full().map_or(0, |full| full.payloads[sender as usize].syn_repeats() as u16)
    }

    /// Whether the peer has acknowledged more than any tap has shown of `sender`.
    pub fn is_outrun_by_acks(&self, sender: Side) -> bool {
        self.full().is_ok_and(|full| {
            let (sender, peer) = full.pair(sender);
            peer.ack.is_after(sender.stream.next)
        })
    }

    /// A frame with more payload than this was merged from several segments, or may have been if no handshake says
    /// that it is a jumbo frame.
    #[inline]
    pub fn largest_segment_bytes(&self, sender: Side) -> u16 {
        let Ok(full) = self.full() else { return USUAL_SEGMENT_BYTES };
        let (sender, peer) = full.pair(sender);
        match sender.mss_towards(peer).bytes() {
            largest @ 1.. => largest,
            _ if (sender.seen | peer.seen).intersects(SeenFlags::ANY_SYN) => JUMBO_SEGMENT_BYTES,
            _ => USUAL_SEGMENT_BYTES,
        }
    }
}
