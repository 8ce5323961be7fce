//! Starts a connection's [`ParallelRtt`], gives it packets, and ends it once enough has been measured.

use crosstap_packet::{Segment, Side, TapId};
use crosstap_timing::ShortMicros;

use super::{ENOUGH_TIMES, Pair, ParallelRtt, PriorState, TapSample, pick};
use crate::Rules;
use crate::connection::{FullState, HalfConnection, SeenFlags};
use crate::rtt::RttEstimate;
use crate::rtt::sample::Awaits;
use crate::seq::SegmentExt;
use crate::sequence::Observation;

impl PriorState {
    #[inline]
    pub fn of(sender: &HalfConnection, peer: &HalfConnection) -> PriorState {
        let timing = [(sender.tap, sender.sample), (peer.tap, peer.sample)];
        PriorState {
            next: sender.stream.next,
            ack: sender.highest_ack(),
            peer_ack: peer.highest_ack(),
            last: sender.last,
            timing,
        }
    }
}

impl FullState {
    /// Times a packet at any tap, from when its direction first shows parallel taps until enough is known.
    #[cold]
    pub fn time_parallel(
        &mut self,
        tap: TapId,
        segment: &Segment,
        observed: Observation,
        before: PriorState,
        rules: &Rules,
    ) {
        let mut parallel_rtt = self
            .take_parallel_rtt()
            .unwrap_or_else(|| Box::new(self.start_parallel_rtt(segment.sender, before)));
        parallel_rtt.observe(tap, segment, observed, before, rules.short_lag());
        let is_parallel = self.halves.iter().any(HalfConnection::has_parallel_taps);
        let is_series =
            self.halves.iter().any(|sender| sender.vantages.as_ref().is_some_and(|l| l.in_series()));
        let enough = parallel_rtt.times == u8::MAX
            || (parallel_rtt.times >= ENOUGH_TIMES && (!is_parallel || parallel_rtt.chained_rtt().is_some()));
        let host = self.halves.iter_mut().find_map(|sender| sender.vantages.as_mut());
        let goes_on = match host.filter(|_| !enough && (is_parallel || !is_series)) {
            Some(vantages) => {
                vantages.keep_parallel_rtt(parallel_rtt);
                true
            }
            None => {
                parallel_rtt.least().into_iter().for_each(|round_trip| self.rtt.stats.lower_to(round_trip));
                false
            }
        };
        for sender in &mut self.halves {
            sender.seen.set(SeenFlags::TIMING_PARALLEL, goes_on);
            sender.seen.set(SeenFlags::PARALLEL_TIMED, enough);
        }
    }

    pub fn least_parallel_rtt(&self) -> Option<ShortMicros> {
        self.halves.iter().find_map(|sender| sender.vantages.as_ref()?.parallel_rtt())?.least()
    }

    /// What is known of the round trip. To judge an old segment, a time across parallel taps is better than none.
    #[inline]
    pub fn rtt_estimate_for(&self, segment: &Segment) -> RttEstimate {
        let (sender, _) = self.pair(segment.sender);
        match self.rtt.estimate() {
            vague @ (RttEstimate::Unknown | RttEstimate::AtMost(_))
                if sender.has(SeenFlags::TIMING_PARALLEL) && sender.stream.next.is_after(segment.seq()) =>
            {
                self.least_parallel_rtt().map_or(vague, RttEstimate::About)
            }
            estimate => estimate,
        }
    }

    fn take_parallel_rtt(&mut self) -> Option<Box<ParallelRtt>> {
        self.halves.iter_mut().find_map(|sender| sender.vantages.as_mut()?.take_parallel_rtt())
    }

    /// Takes over what the one tap of each direction has timed so far.
    fn start_parallel_rtt(&self, side: Side, before: PriorState) -> ParallelRtt {
        let mut parallel_rtt = ParallelRtt::default();
        let [own, peer] = before.timing;
        for (side, (tap, sample), (ack_tap, _)) in [(side, own, peer), (side.other(), peer, own)] {
            let from_high = side == Side::High;
            *pick(&mut parallel_rtt.latest_taps, from_high) = tap;
            if !sample.is_free() {
                let tap = if sample.awaits == Awaits::Ack { tap } else { ack_tap };
                parallel_rtt.samples.push_back(TapSample { from_high, tap, sample });
            }
            if let Some(least) = self.rtt.side_rtt(side) {
                parallel_rtt.add(Pair { from_high, data_tap: tap, ack_tap, least });
            }
        }
        parallel_rtt
    }
}
