//! The shortest round trip of a connection whose packets are spread over parallel taps.
//!
//! One tap for each direction sees too little of such a connection. So every pair of taps is timed: data at
//! one, and its acknowledgement at the other. Each of these times holds the offset between two clocks, and
//! the offsets cancel in any chain that ends at the tap where it began.

mod observe;

use std::collections::VecDeque;

use crosstap_packet::{Flags, Marks, Segment, Side, TapId};
use crosstap_timing::{ShortMicros, SignedMicros, SignedShortMicros};

use super::INITIAL_TIMEOUT;
use super::sample::{Awaits, RttSample};
use crate::ageing::Ageing;
use crate::seq::{SegmentExt, SeqNumber, ShortTime};
use crate::sequence::{AckEffect, DataOrder, Observation};
use crate::stored::{Stored, stored_struct};

/// Two packets that were sent together cross parallel taps at most this far apart.
pub const BACK_TO_BACK: ShortMicros = ShortMicros::from_millis(3);
/// After this many measurements the minimum has settled, and the connection goes back to the fast path.
const ENOUGH_TIMES: u8 = 48;
const MAX_PAIRS: usize = 16;
/// Of one direction's segments at one tap, and of its acknowledgements.
const SAMPLES_PER_TAP: usize = 8;
const MAX_SAMPLES: usize = 64;

/// The samples in progress at each tap, and the least time for each pair of taps.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ParallelRtt {
    /// Oldest first.
    samples: VecDeque<TapSample>,
    pairs: VecDeque<Pair>,
    times: u8,
    /// By sender: the tap of its latest packet...
    latest_taps: (TapId, TapId),
    /// ...and whether packets that it sent together were stamped together at two taps.
    clocks_agree: (bool, bool),
    /// A segment was stamped after its acknowledgement, so any agreement was chance.
    clocks_disagree: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct TapSample {
    /// The sender of the data, also in the sample of an acknowledgement.
    from_high: bool,
    tap: TapId,
    sample: RttSample,
}

/// The shortest time from one side's data at one tap to its acknowledgement at another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Pair {
    from_high: bool,
    data_tap: TapId,
    ack_tap: TapId,
    least: SignedShortMicros,
}

stored_struct!(ParallelRtt { samples, pairs, times, latest_taps, clocks_agree, clocks_disagree });
stored_struct!(TapSample { from_high, tap, sample });
stored_struct!(Pair { from_high, data_tap, ack_tap, least });

/// Where a sender stood before a packet.
#[derive(Clone, Copy)]
pub struct PriorState {
    next: SeqNumber,
    ack: Option<SeqNumber>,
    peer_ack: Option<SeqNumber>,
    last: ShortTime,
    /// The timing tap and its sample: the sender's, then its peer's.
    timing: [(TapId, RttSample); 2],
}

fn pick<T>(by_side: &mut (T, T), high: bool) -> &mut T {
    if high { &mut by_side.1 } else { &mut by_side.0 }
}

impl ParallelRtt {
    pub fn heap_bytes(&self) -> usize {
        self.samples.capacity() * size_of::<TapSample>() + self.pairs.capacity() * size_of::<Pair>()
    }

    pub fn age(&mut self, ageing: Ageing) {
        self.samples.iter_mut().for_each(|own| own.sample.age(ageing));
    }

    fn observe(
        &mut self,
        tap: TapId,
        segment: &Segment,
        observed: Observation,
        before: PriorState,
        lag: ShortMicros,
    ) {
        let from_high = segment.sender == Side::High;
        let usable = !segment.flags.any(Flags::RST) && !segment.marks.any(Marks::RESTAMPED);
        let is_next = usable && segment.seq() == before.next && before.ack == Some(segment.ack());
        let changes_tap = std::mem::replace(pick(&mut self.latest_taps, from_high), tap) != tap;
        *pick(&mut self.clocks_agree, from_high) |= is_next
            && changes_tap
            && observed.data == DataOrder::InOrder
            && segment.short_time() - before.last <= BACK_TO_BACK;

        self.clocks_disagree |= observed.data == DataOrder::InOrder
            && before.peer_ack.is_some_and(|ack| !segment.end().is_after(ack));

        let max_age = INITIAL_TIMEOUT + lag;
        self.samples.retain(|own| own.sample.age_at(segment) <= max_age);
        // A reply that carries data may have waited for its application.
        let is_answer = usable
            && observed.ack == AckEffect::Advances
            && (segment.seq_len() == 0 || segment.flags.any(Flags::SYN))
            && !segment.marks.any(Marks::SACK);
        if is_answer {
            self.pair_or_keep(!from_high, tap, RttSample::of_early_ack(segment), segment, lag);
        }
        match observed.data {
            DataOrder::OutOfOrder => {
                let is_before = |own: &TapSample| !own.sample.awaited_ack().is_after(segment.seq());
                self.samples.retain(|own| own.from_high != from_high || is_before(own));
                // An early clock may have shown the answer to this SYN before it.
                if segment.flags.any(Flags::SYN) {
                    self.pairs.retain(|pair| pair.from_high != from_high);
                }
            }
            DataOrder::InOrder if usable => {
                self.pair_or_keep(from_high, tap, RttSample::of_data(segment), segment, lag)
            }
            _ => {}
        }
    }

    /// Pairs a segment with the acknowledgement of exactly its end. A clock that is ahead may show either one
    /// first, and many others between them, so each tap keeps a few of both kinds.
    fn pair_or_keep(
        &mut self,
        from_high: bool,
        tap: TapId,
        sample: RttSample,
        segment: &Segment,
        lag: ShortMicros,
    ) {
        let is_counterpart = |own: &TapSample| {
            (own.from_high, own.sample.awaited_ack()) == (from_high, sample.awaited_ack())
                && own.sample.awaits != sample.awaits
        };
        if let Some(other) =
            self.samples.iter().position(is_counterpart).and_then(|at| self.samples.remove(at))
        {
            let is_data = sample.awaits == Awaits::Ack;
            let (data_tap, ack_tap) = if is_data { (tap, other.tap) } else { (other.tap, tap) };
            let earliest = if tap == other.tap { SignedMicros::ZERO } else { -lag.signed() };
            if let Some(least) =
                other.sample.side_rtt(segment).filter(|&duration| duration.signed() >= earliest)
            {
                self.add(Pair { from_high, data_tap, ack_tap, least });
            }
            return;
        }
        let is_alike =
            |own: &&TapSample| (own.from_high, own.tap, own.sample.awaits) == (from_high, tap, sample.awaits);
        if self.samples.iter().filter(is_alike).count() < SAMPLES_PER_TAP && self.samples.len() < MAX_SAMPLES
        {
            self.samples.push_back(TapSample { from_high, tap, sample });
        }
    }

    fn add(&mut self, pair: Pair) {
        self.times = self.times.saturating_add(1);
        let is_same = |known: &Pair| Pair { least: pair.least, ..*known } == pair;
        if let Some(known) = self.pairs.iter_mut().find(|known| is_same(known)) {
            known.least = known.least.min(pair.least);
        } else if self.pairs.len() < MAX_PAIRS {
            self.pairs.push_back(pair);
        }
    }

    /// Every time of the low side's data, with every time of the high side's.
    fn round_trips(&self) -> impl Iterator<Item = (&Pair, &Pair)> {
        let of = |from_high| self.pairs.iter().filter(move |pair| pair.from_high == from_high);
        of(false).flat_map(move |low| of(true).map(move |high| (low, high)))
    }

    /// The least mean of two round trips whose taps form a cycle, so that all clock offsets cancel. The two
    /// may be the same round trip.
    fn chained_rtt(&self) -> Option<ShortMicros> {
        let joined = || self.round_trips().filter(|(low, high)| low.ack_tap == high.data_tap);
        let chains = joined().flat_map(|first| joined().map(move |second| (first, second)));
        chains
            .filter(|((a, b), (c, d))| b.ack_tap == c.data_tap && d.ack_tap == a.data_tap)
            .filter_map(|((a, b), (c, d))| ShortMicros::try_from((sum(a, b) + sum(c, d)) / 2).ok())
            .min()
    }

    /// The shortest round trip. Without a cycle, taps whose clocks were seen to agree are treated as one.
    fn least(&self) -> Option<ShortMicros> {
        let (low_agree, high_agree) = if self.clocks_disagree { (false, false) } else { self.clocks_agree };
        let closes = |(low, high): &(&Pair, &Pair)| {
            (low_agree || low.data_tap == high.ack_tap) && (high_agree || high.data_tap == low.ack_tap)
        };
        let sums = self.round_trips().filter(closes).filter_map(|(low, high)| sum(low, high).try_into().ok());
        self.chained_rtt().or_else(|| sums.min())
    }
}

fn sum(low: &Pair, high: &Pair) -> SignedMicros {
    low.least.signed() + high.least.signed()
}
