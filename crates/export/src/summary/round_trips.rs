//! How round trips are distributed, for percentiles. Fields and their order are part of the file format.

use crosstap_record::{Booking, PartialScope, Sides};
use crosstap_timing::Micros;
use serde::{Deserialize, Serialize};

use super::Merge;

/// Each doubling of the time has 2³ buckets, so a bucket's middle is within a sixteenth of all its times.
const PRECISION_BITS: u32 = 3;

/// The round trips of one row's established connections.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundTrips {
    /// The terms of the row's mean RTT.
    pub end_to_end: Histogram,
    /// Each connection's shortest time from the taps to its client and back.
    pub client: Histogram,
    pub server: Histogram,
    /// How many of the times in `client` and `server` were read off two taps' clocks.
    pub on_two_clocks: u64,
}

/// What a booking adds to [`RoundTrips`], as buckets.
pub(super) struct Timed {
    end_to_end: Option<u8>,
    client: Option<u8>,
    server: Option<u8>,
    mixes_clocks: bool,
}

impl Timed {
    #[inline(always)]
    pub fn of(booking: &Booking) -> Option<Timed> {
        if booking.is_attempt || booking.scope == Some(PartialScope::OwnTaps) {
            return None;
        }
        let Sides { client_us, server_us, mixes_clocks } =
            booking.counted.map(|opening| opening.sides).unwrap_or_default();
        // A clock offset can push a side below zero. Leaving it out would shift every percentile.
        let [client, server] = [client_us, server_us].map(|us| Some(bucket_of(us?.max(0).cast_unsigned())));
        let end_to_end = (booking.rtt.count == 1).then(|| bucket_of(booking.rtt.sum_us as u32));
        end_to_end.or(client).or(server).map(|_| Timed { end_to_end, client, server, mixes_clocks })
    }
}

impl RoundTrips {
    /// What the histograms take if each spans 200 µs to 200 ms, with room to grow.
    pub(super) const USUAL_HEAP_BYTES: usize = 3000;

    #[inline(always)]
    pub(super) fn add(&mut self, timed: &Timed) {
        timed.end_to_end.into_iter().for_each(|bucket| self.end_to_end.add(bucket, 1));
        for (side, bucket) in [(&mut self.client, timed.client), (&mut self.server, timed.server)] {
            if let Some(bucket) = bucket {
                side.add(bucket, 1);
                self.on_two_clocks += u64::from(timed.mixes_clocks);
            }
        }
    }
}

impl Merge for RoundTrips {
    fn merge(&mut self, other: &RoundTrips) {
        self.end_to_end.merge(&other.end_to_end);
        self.client.merge(&other.client);
        self.server.merge(&other.server);
        self.on_two_clocks = self.on_two_clocks.saturating_add(other.on_two_clocks);
    }
}

/// Counts of times, from the lowest bucket that has any to the highest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    first: u8,
    counts: Vec<u64>,
}

impl Histogram {
    pub fn count(&self) -> u64 {
        self.counts.iter().copied().fold(0, u64::saturating_add)
    }

    /// The time that at least `percent` of all do not exceed.
    pub fn percentile(&self, percent: u64) -> Option<Micros> {
        let (rank, mut passed) = (self.count().saturating_mul(percent).div_ceil(100), 0u64);
        let reaches_rank = |&(_, count): &(u8, u64)| {
            passed = passed.saturating_add(count);
            passed >= rank
        };
        self.buckets().find(reaches_rank).map(|(bucket, _)| middle(bucket))
    }

    fn buckets(&self) -> impl Iterator<Item = (u8, u64)> {
        (self.first..=u8::MAX).zip(self.counts.iter().copied())
    }

    #[inline]
    fn add(&mut self, bucket: u8, count: u64) {
        if usize::from(bucket).wrapping_sub(self.first.into()) >= self.counts.len() {
            self.reach(bucket);
        }
        let own = &mut self.counts[usize::from(bucket - self.first)];
        *own = own.saturating_add(count);
    }

    #[cold]
    fn reach(&mut self, bucket: u8) {
        if self.counts.is_empty() {
            self.first = bucket;
        }
        if bucket < self.first {
            self.counts.splice(..0, (bucket..self.first).map(|_| 0));
            self.first = bucket;
        } else {
            self.counts.resize(usize::from(bucket - self.first) + 1, 0);
        }
    }
}

impl Merge for Histogram {
    fn merge(&mut self, other: &Histogram) {
        other.buckets().for_each(|(bucket, count)| self.add(bucket, count));
    }
}

#[inline]
fn bucket_of(time_us: u32) -> u8 {
    let shift = (time_us | 1).ilog2().saturating_sub(PRECISION_BITS);
    ((shift << PRECISION_BITS) + (time_us >> shift)) as u8
}

fn middle(bucket: u8) -> Micros {
    let shift = (u64::from(bucket) >> PRECISION_BITS).saturating_sub(1);
    Micros::from_micros(((u64::from(bucket) - (shift << PRECISION_BITS)) << shift) + (1 << shift) / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buckets_middle_is_within_a_sixteenth_of_its_times() {
        for time_us in (0..70_000).chain([u32::MAX / 3, u32::MAX]) {
            assert!(
                middle(bucket_of(time_us)).as_micros().abs_diff(time_us.into()) <= u64::from(time_us) / 16,
                "{time_us}"
            );
        }
    }
}
