//! What the rows of a summary hold. Their fields and order are part of the file format.

use crosstap_packet::prefetch_bytes;
use crosstap_record::{Booking, Handshake, Opening, PartialScope, Path, RttTerms, Traffic};
use crosstap_timing::{CaptureTime, Micros};
use fearless_simd::{Level, dispatch};
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Bursts, Established, LegBalance, Undecided};

/// Merging is commutative and associative, so files can be combined in any grouping.
pub trait Merge: Default {
    fn merge(&mut self, other: &Self);
}

/// A sum whose terms may be negative, since a booking can revise an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Count(pub i64);

impl Count {
    /// The sum, or zero where more was taken back than booked.
    pub fn get(self) -> u64 {
        self.0.max(0).cast_unsigned()
    }

    #[inline(always)]
    pub fn add(&mut self, term: i64) {
        self.0 = self.0.saturating_add(term);
    }

    /// The count, unless it may have passed its limit, as five months of bytes do at 140 full taps. Later corrections
    /// can have taken it a little below that.
    fn unless_full(self) -> Option<Count> {
        (self.0 < i64::MAX - i64::MAX / 128).then_some(self)
    }
}

impl Merge for Count {
    #[inline(always)]
    fn merge(&mut self, other: &Count) {
        self.add(other.0);
    }
}

/// The terms of a mean, counted and summed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mean {
    pub terms: Count,
    pub sum: Count,
}

impl Mean {
    /// The mean, rounded down.
    pub fn get(self) -> Option<u64> {
        self.sum.unless_full()?.get().checked_div(self.terms.get())
    }

    #[inline(always)]
    fn add(&mut self, term: Option<u32>, sign: i64) {
        if let Some(term) = term {
            self.merge(&Mean { terms: Count(sign), sum: Count(sign * i64::from(term)) });
        }
    }
}

impl Merge for Mean {
    #[inline(always)]
    fn merge(&mut self, other: &Mean) {
        self.terms.merge(&other.terms);
        self.sum.merge(&other.sum);
    }
}

/// Sums over bookings. Those whose own taps were not whole count only in `partial`, `left_out` and
/// `left_out_traffic`; the others are *used*.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    /// The number of connections with each [`Handshake`].
    pub handshakes: [Count; Handshake::ALL.len()],
    /// The number of connections with each [`Path`].
    pub paths: [Count; Path::ALL.len()],
    pub undetermined: Undetermined,
    pub traffic: TrafficSums,
    /// The connections that are partial in any scope.
    pub partial: Count,
    pub left_out: Count,
    pub left_out_traffic: TrafficSums,
    /// The number of records that list the row's tap or site in `missing_taps`.
    pub made_partial: u64,
    pub handshake_rtt_us: Mean,
    /// The mean of each connection's lowest RTT.
    pub rtt_base_us: Mean,
    /// The mean of the booked [`crosstap_record::RttTerms`].
    pub rtt_mean_us: Mean,
    pub rtt_min_us: Option<u32>,
    pub rtt_max_us: Option<u32>,
    /// Whether any of it is from version 1, which booked whole records in their last minutes, left out every
    /// partial one, and had handshake retries among the retransmissions.
    pub has_version_1: bool,
    /// The `one_way` connections that are not in `undetermined`, and [may be two-way](Opening::may_be_two_way). It is
    /// stored [after the row](super::extended::Extended), and not for servers.
    #[serde(skip)]
    pub may_be_two_way: Count,
    /// The established connections' part of the row. It is stored after the row too.
    #[serde(skip)]
    pub established: Established,
    /// Stored after the row since version 6, and not for servers.
    #[serde(skip)]
    pub unsure: Unsure,
    /// The handshakes that [`Aggregate::keep_established`] has taken out, although a missing tap may have hidden their
    /// success. It is not stored.
    #[serde(skip)]
    pub undecided: Undecided,
    /// Present if it has legs of a NAT. Stored after the row since version 6.
    #[serde(skip)]
    pub legs: Option<Box<LegBalance>>,
    /// Of `traffic`'s retransmissions, where each direction's are one burst. Stored like `unsure`.
    #[serde(skip)]
    pub bursts: Bursts,
}

/// Counts the connections in `paths` that [may have changed their path unseen](crosstap_record::Standing::is_unsure).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsure {
    pub asymmetric: Count,
    pub others: Count,
    /// Those of both kinds that may also have been answered or established unseen.
    pub unanswered: Count,
}

impl Unsure {
    #[cold]
    fn count(&mut self, opening: &Opening, sign: i64) {
        if opening.path == Path::Asymmetric { &mut self.asymmetric } else { &mut self.others }.add(sign);
        self.unanswered
            .add(sign * i64::from(opening.path == Path::NoReply || opening.handshake.is_attempt()));
    }
}

/// A gap hits certain routes and the longer connections, so what it leaves is no fair sample. Rates are unknown once
/// more than one in ten connections or packets is left out.
pub fn is_much(left_out: u64, used: u64) -> bool {
    left_out.saturating_mul(9) > used
}

/// Counts the connections in `handshakes` and `paths` whose packets a missing tap may have hidden.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Undetermined {
    pub unanswered: Count,
    pub half_open: Count,
    pub one_way: Count,
    pub no_reply: Count,
}

impl Aggregate {
    /// The connections that are used.
    pub fn connections(&self) -> u64 {
        let mut sum = Count::default();
        self.paths.iter().for_each(|path| sum.merge(path));
        sum.get()
    }

    /// Starts loading it into the cache.
    #[inline(always)]
    pub(super) fn prefetch(&self) {
        prefetch_bytes(std::ptr::from_ref(self).cast(), size_of::<Aggregate>());
    }

    /// Adds all of a booking, which stands for so many `connections`.
    #[inline(always)]
    pub(super) fn add(&mut self, booking: &Booking, connections: i64) {
        self.add_connection(booking, connections);
        // A direction that no tap saw has no traffic.
        for direction in (0..2).filter(|&direction| !booking.taps[direction].is_empty()) {
            self.add_direction(booking, direction);
        }
    }

    /// Adds all of the booking but its traffic.
    #[inline(always)]
    pub(super) fn add_connection(&mut self, booking: &Booking, connections: i64) {
        if let Some(opening) = &booking.counted {
            self.count(opening, booking.scope, connections);
        }
        if let Some(opening) = &booking.replaced {
            self.count(opening, booking.scope, -connections);
        }
        if booking.rtt != RttTerms::default() && booking.scope != Some(PartialScope::OwnTaps) {
            let RttTerms { count, sum_us, extremes_us } = booking.rtt;
            self.rtt_mean_us.merge(&Mean { terms: Count(count), sum: Count(sum_us) });
            let (min_us, max_us) = extremes_us.unzip();
            (self.rtt_min_us, self.rtt_max_us) =
                (least(self.rtt_min_us, min_us), self.rtt_max_us.max(max_us));
        }
    }

    /// Adds the traffic of one direction: 0 is client to server.
    #[inline(always)]
    pub(super) fn add_direction(&mut self, booking: &Booking, direction: usize) {
        let is_used = booking.scope != Some(PartialScope::OwnTaps);
        if is_used { &mut self.traffic } else { &mut self.left_out_traffic }.add(&booking.traffic[direction]);
        self.established.add_direction(booking, direction);
        let resent = booking.traffic[direction].counts[Traffic::RETRANSMISSIONS];
        if resent > 0 && is_used {
            let so_far = [&booking.record.c2s, &booking.record.s2c][direction].retransmissions;
            self.bursts.add(resent, i64::from(so_far.unwrap_or(0)) - resent);
        }
    }

    /// Merges the sums of one bare connection, `times` over. It has no RTT, and is neither left out nor established.
    #[inline]
    pub(super) fn merge_times(&mut self, bare: &Aggregate, times: i64) {
        let add = |(own, other): (&mut Count, &Count)| own.add(other.0 * times);
        self.handshakes.iter_mut().zip(&bare.handshakes).for_each(add);
        self.paths.iter_mut().zip(&bare.paths).for_each(add);
        let (Undetermined { unanswered, half_open, one_way, no_reply }, of_bare) =
            (&mut self.undetermined, bare.undetermined);
        let own = [unanswered, half_open, one_way, no_reply, &mut self.partial];
        own.into_iter()
            .zip(&[of_bare.unanswered, of_bare.half_open, of_bare.one_way, of_bare.no_reply, bare.partial])
            .for_each(add);
        let TrafficSums { sums, known, .. } = bare.traffic;
        self.traffic.add(&Traffic { counts: sums.map(|sum| sum * times), known, ..Traffic::default() });
    }

    #[inline(always)]
    pub(super) fn count(&mut self, opening: &Opening, scope: Option<PartialScope>, sign: i64) {
        self.established.count(opening, scope, sign);
        if let Some(scope) = scope {
            self.partial.add(sign);
            if scope == PartialScope::OwnTaps {
                return self.left_out.add(sign);
            } else if scope == PartialScope::OtherTaps {
                self.undetermined.count(opening, sign);
            }
        }
        if opening.may_be_two_way && scope != Some(PartialScope::OtherTaps) {
            self.may_be_two_way.add(sign);
        }
        if opening.is_unsure {
            self.unsure.count(opening, sign);
        }
        self.handshakes[opening.handshake as usize].add(sign);
        self.paths[opening.path as usize].add(sign);
        self.handshake_rtt_us.add(opening.handshake_rtt_us, sign);
        self.rtt_base_us.add(opening.rtt_min_us, sign);
    }
}

impl Merge for Aggregate {
    fn merge(&mut self, other: &Aggregate) {
        // The sums saturate, which the oldest x86-64 cannot do in vectors.
        dispatch!(Level::new(), _ => self.add_sums(other));
    }
}

impl Aggregate {
    #[inline(always)]
    fn add_sums(&mut self, other: &Aggregate) {
        self.handshakes.iter_mut().zip(&other.handshakes).for_each(|(own, other)| own.merge(other));
        self.paths.iter_mut().zip(&other.paths).for_each(|(own, other)| own.merge(other));
        self.undetermined.merge(&other.undetermined);
        self.traffic.merge(&other.traffic);
        self.partial.merge(&other.partial);
        self.left_out.merge(&other.left_out);
        self.left_out_traffic.merge(&other.left_out_traffic);
        self.made_partial += other.made_partial;
        self.handshake_rtt_us.merge(&other.handshake_rtt_us);
        self.rtt_base_us.merge(&other.rtt_base_us);
        self.rtt_mean_us.merge(&other.rtt_mean_us);
        self.rtt_min_us = least(self.rtt_min_us, other.rtt_min_us);
        self.rtt_max_us = self.rtt_max_us.max(other.rtt_max_us);
        self.has_version_1 |= other.has_version_1;
        self.may_be_two_way.merge(&other.may_be_two_way);
        self.established.merge(&other.established);
        self.unsure.asymmetric.merge(&other.unsure.asymmetric);
        self.unsure.others.merge(&other.unsure.others);
        self.unsure.unanswered.merge(&other.unsure.unanswered);
        self.undecided.partial.merge(&other.undecided.partial);
        self.undecided.pending.merge(&other.undecided.pending);
        self.bursts.merge(&other.bursts);
        other.legs.iter().for_each(|legs| self.add_legs(legs));
    }
}

impl Undetermined {
    fn count(&mut self, opening: &Opening, sign: i64) {
        self.unanswered.add(sign * i64::from(opening.handshake == Handshake::Unanswered));
        self.half_open.add(sign * i64::from(opening.handshake == Handshake::HalfOpen));
        self.one_way.add(sign * i64::from(opening.path == Path::OneWay));
        self.no_reply.add(sign * i64::from(opening.path == Path::NoReply));
    }
}

impl Merge for Undetermined {
    #[inline(always)]
    fn merge(&mut self, other: &Undetermined) {
        self.unanswered.merge(&other.unanswered);
        self.half_open.merge(&other.half_open);
        self.one_way.merge(&other.one_way);
        self.no_reply.merge(&other.no_reply);
    }
}

/// Sums over directions of connections.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TrafficSums {
    pub(super) sums: [i64; Traffic::COLUMNS.len()],
    /// A bit for each sum that had a term. As in SQL, a sum of nothing but nulls is null.
    pub(super) known: u16,
    /// A bit for each sum that lacks terms, because version 1 did not keep them.
    pub(super) lacking: u16,
    /// See [`Traffic::merged_segments`]. Stored since version 3.
    pub merged_segments: Count,
    /// See [`Traffic::unjudged_packets`]. Stored since version 5.
    pub unjudged_packets: Count,
}

/// Set in the stored `known` if `merged_segments` follows, which is rare. So version 2 reads the same way.
const HAS_MERGED: u16 = 1 << 15;
/// The same for `unjudged_packets`, which come after them.
const HAS_UNJUDGED: u16 = 1 << 14;
const _: () = assert!(Traffic::COLUMNS.len() <= HAS_UNJUDGED.ilog2() as usize);

impl Serialize for TrafficSums {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let rare = [(HAS_MERGED, self.merged_segments), (HAS_UNJUDGED, self.unjudged_packets)];
        let mut rare = rare.into_iter().filter(|&(_, count)| count != Count(0));
        let known = rare.clone().fold(self.known, |known, (bit, _)| known | bit);
        let mut parts = serializer.serialize_tuple(1 + rare.clone().count())?;
        parts.serialize_element(&(&self.sums, known, self.lacking))?;
        rare.try_for_each(|(_, count)| parts.serialize_element(&count))?;
        parts.end()
    }
}

impl<'de> Deserialize<'de> for TrafficSums {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<TrafficSums, D::Error> {
        deserializer.deserialize_tuple(3, TrafficSums::default())
    }
}

impl<'de> Visitor<'de> for TrafficSums {
    type Value = TrafficSums;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("sums of traffic")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<TrafficSums, A::Error> {
        let (sums, known, lacking): (_, u16, _) = parts.next_element()?.unwrap_or_default();
        let merged = if known & HAS_MERGED != 0 { parts.next_element()? } else { None };
        let unjudged = if known & HAS_UNJUDGED != 0 { parts.next_element()? } else { None };
        Ok(TrafficSums {
            sums,
            known: known & !(HAS_MERGED | HAS_UNJUDGED),
            lacking,
            merged_segments: merged.unwrap_or_default(),
            unjudged_packets: unjudged.unwrap_or_default(),
        })
    }
}

impl TrafficSums {
    #[inline(always)]
    pub(super) fn add(&mut self, terms: &Traffic) {
        self.known |= terms.known;
        self.merged_segments.add(terms.merged_segments);
        self.unjudged_packets.add(terms.unjudged_packets);
        self.sums.iter_mut().zip(&terms.counts).for_each(|(sum, term)| *sum = sum.saturating_add(*term));
    }

    /// Whether merged frames make `packets` too few for a rate of segments. It is then at least a tenth too high.
    pub fn has_merged_frames(&self) -> bool {
        self.merged_segments.get() > self.sums[Traffic::PACKETS].unsigned_abs() / 10
    }

    /// The sum of one of [`Traffic::COLUMNS`], or zero if that is negative.
    pub fn sum(&self, column: &str) -> Option<u64> {
        self.signed_sum(column).map(Count::get)
    }

    pub fn signed_sum(&self, column: &str) -> Option<Count> {
        let index = Traffic::COLUMNS.iter().position(|&name| name == column).expect("one of the columns");
        self.signed_sum_at(index)
    }

    #[inline]
    pub(super) fn signed_sum_at(&self, index: usize) -> Option<Count> {
        Count(self.sums[index]).unless_full().filter(|_| (self.known & !self.lacking) >> index & 1 == 1)
    }
}

impl Merge for TrafficSums {
    #[inline(always)]
    fn merge(&mut self, other: &TrafficSums) {
        self.add(&Traffic {
            counts: other.sums,
            known: other.known,
            merged_segments: other.merged_segments.0,
            unjudged_packets: other.unjudged_packets.0,
            ..Traffic::default()
        });
        self.lacking |= other.lacking;
    }
}

/// The numbers of a [`super::TapHealth`] at one time. Samples sort into the order in which they were taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HealthSample {
    pub time: CaptureTime,
    pub gap: Micros,
    /// This and `dropped` are the agent's running totals. Since version 4 they are `None`, and [`super::MinuteDrops`] are
    /// stored.
    pub refused: Option<u64>,
    pub dropped: Option<u64>,
    pub lag: Option<Micros>,
}

impl Merge for Vec<HealthSample> {
    fn merge(&mut self, other: &Self) {
        self.extend_from_slice(other);
    }
}

#[inline(always)]
pub(super) fn least<T: Ord + Copy>(a: Option<T>, b: Option<T>) -> Option<T> {
    a.zip(b).map(|(a, b)| a.min(b)).or(a).or(b)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_over_more_days_than_they_can_hold_are_null() {
        const BYTES_A_DAY: i64 = 140 * 5_000_000_000 * 86_400;
        let mut day = Aggregate::default();
        let mut counts = [1; Traffic::COLUMNS.len()];
        counts[Traffic::BYTES] = BYTES_A_DAY;
        day.traffic.add(&Traffic { counts, known: u16::MAX, ..Traffic::default() });
        day.rtt_mean_us = Mean { terms: Count(BYTES_A_DAY / 200_000), sum: Count(BYTES_A_DAY) };
        let mut correction = Aggregate::default();
        (correction.traffic.sums[Traffic::BYTES], correction.rtt_mean_us.sum) = (-1, Count(-1));
        let over = |days: usize| {
            let mut all = Aggregate::default();
            (0..days).for_each(|_| all.merge(&day));
            all.merge(&correction);
            (all.traffic.sum("packets"), all.traffic.sum("bytes"), all.rtt_mean_us.get())
        };
        assert_eq!(over(150), (Some(150), Some(150 * BYTES_A_DAY.cast_unsigned() - 1), Some(199_999)));
        assert_eq!(over(153), (Some(153), None, None));
        assert_eq!(over(365), (Some(365), None, None));
    }
}
