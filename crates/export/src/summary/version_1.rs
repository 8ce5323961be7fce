//! The rows of version 1, and what they are in today's terms.

use serde::Deserialize;

use super::LinkStats;
use super::rows::{Aggregate, Count, Mean, TrafficSums};

/// Sums over whole records. Partial records counted in `partial` and `made_partial` and nowhere else.
#[derive(Deserialize)]
pub(super) struct AggregateV1 {
    handshakes: [u64; 6],
    paths: [u64; 4],
    /// The first ten of today's.
    sums: [u64; 10],
    known: u16,
    partial: u64,
    made_partial: u64,
    handshake_rtts: u64,
    handshake_rtt_sum_us: u64,
    rtts: u64,
    rtt_min_sum_us: u64,
    rtt_mean_sum_us: u64,
    rtt_min_us: Option<u32>,
    rtt_max_us: Option<u32>,
}

impl From<AggregateV1> for Aggregate {
    fn from(old: AggregateV1) -> Aggregate {
        let count = |count: u64| Count(count.cast_signed());
        let mean = |terms, sum| Mean { terms: count(terms), sum: count(sum) };
        let sums = std::array::from_fn(|index| old.sums.get(index).map_or(0, |sum| sum.cast_signed()));
        let lacking = |lacks: bool, columns: u16| if lacks { columns } else { 0 };
        Aggregate {
            legs: None,
            bursts: Default::default(),
            handshakes: old.handshakes.map(count),
            paths: old.paths.map(count),
            undetermined: Default::default(),
            traffic: TrafficSums {
                sums,
                known: old.known,
                lacking: lacking(old.paths != [0; 4], u16::MAX << old.sums.len()),
                ..Default::default()
            },
            partial: count(old.partial),
            left_out: count(old.partial),
            left_out_traffic: TrafficSums {
                lacking: lacking(old.partial > 0, u16::MAX),
                ..Default::default()
            },
            made_partial: old.made_partial,
            handshake_rtt_us: mean(old.handshake_rtts, old.handshake_rtt_sum_us),
            rtt_base_us: mean(old.rtts, old.rtt_min_sum_us),
            rtt_mean_us: mean(old.rtts, old.rtt_mean_sum_us),
            rtt_min_us: old.rtt_min_us,
            rtt_max_us: old.rtt_max_us,
            has_version_1: true,
            unsure: Default::default(),
            undecided: Default::default(),
            may_be_two_way: Count(0),
            established: super::Established::unknown(),
        }
    }
}

#[derive(Deserialize)]
pub(super) struct LinkStatsV1 {
    lost: u64,
    lossy_directions: u64,
    least_delay_us: Option<i32>,
}

impl From<LinkStatsV1> for LinkStats {
    fn from(old: LinkStatsV1) -> LinkStats {
        LinkStats {
            lost: Count(old.lost.cast_signed()),
            lossy_directions: Count(old.lossy_directions.cast_signed()),
            has_version_1: old.lost > 0,
            least_delay_us: old.least_delay_us,
            ..LinkStats::default()
        }
    }
}
