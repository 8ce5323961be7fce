//! What the rows of a summary hold. Their fields and order are part of the file format.

use crosstap_record::{Direction, Handshake, Path, Record};
use serde::{Deserialize, Serialize};

/// Merging is commutative and associative, so files can be combined in any grouping.
pub trait Merge: Default {
    fn merge(&mut self, other: &Self);
}

/// Sums over a set of records. Partial records count in `partial` and `made_partial` and nowhere else.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    /// By [`Handshake`].
    pub handshakes: [u64; Handshake::ALL.len()],
    /// By [`Path`].
    pub paths: [u64; Path::ALL.len()],
    pub traffic: TrafficSums,
    pub partial: u64,
    /// For a tap or site: the records that list it in `missing_taps`.
    pub made_partial: u64,
    pub handshake_rtts: u64,
    pub handshake_rtt_sum_us: u64,
    /// The records with an RTT, over which the rest is taken.
    pub rtts: u64,
    pub rtt_min_sum_us: u64,
    pub rtt_mean_sum_us: u64,
    pub rtt_min_us: Option<u32>,
    pub rtt_max_us: Option<u32>,
}

impl Aggregate {
    /// The records that are not partial.
    pub fn connections(&self) -> u64 {
        self.paths.iter().sum()
    }

    /// Counts the record, but not its directions' traffic.
    #[inline(always)]
    pub(super) fn add_connection(&mut self, record: &Record) {
        if !record.partial_reasons.is_empty() {
            self.partial += 1;
            return;
        }
        self.handshakes[record.handshake as usize] += 1;
        self.paths[record.path as usize] += 1;
        if let Some(rtt_us) = record.handshake_rtt_us {
            self.handshake_rtts += 1;
            self.handshake_rtt_sum_us += u64::from(rtt_us);
        }
        if let (Some(min_us), Some(mean_us)) = (record.rtt_min_us, record.rtt_mean_us) {
            self.rtts += 1;
            self.rtt_min_sum_us += u64::from(min_us);
            self.rtt_mean_sum_us += u64::from(mean_us);
            self.rtt_min_us = least(self.rtt_min_us, Some(min_us));
            self.rtt_max_us = self.rtt_max_us.max(record.rtt_max_us);
        }
    }
}

impl Merge for Aggregate {
    fn merge(&mut self, other: &Aggregate) {
        add(&mut self.handshakes, &other.handshakes);
        add(&mut self.paths, &other.paths);
        self.traffic.merge(&other.traffic);
        self.partial += other.partial;
        self.made_partial += other.made_partial;
        self.handshake_rtts += other.handshake_rtts;
        self.handshake_rtt_sum_us += other.handshake_rtt_sum_us;
        self.rtts += other.rtts;
        self.rtt_min_sum_us += other.rtt_min_sum_us;
        self.rtt_mean_sum_us += other.rtt_mean_sum_us;
        self.rtt_min_us = least(self.rtt_min_us, other.rtt_min_us);
        self.rtt_max_us = self.rtt_max_us.max(other.rtt_max_us);
    }
}

/// Sums over directions of connections.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrafficSums {
    sums: [u64; TrafficSums::COLUMNS.len()],
    /// A bit for each sum that had a term. As in SQL, a sum of nothing but nulls is null.
    known: u16,
}

impl TrafficSums {
    /// The record's columns that are summed, without their prefix.
    pub const COLUMNS: [&str; 10] = [
        "packets",
        "bytes",
        "retransmissions",
        "spurious_retransmissions",
        "reordered",
        "gaps",
        "gap_bytes",
        "lost_before_tap",
        "lost_between_taps",
        "lost_after_tap",
    ];

    #[inline(always)]
    pub(super) fn add(&mut self, terms: &Terms) {
        self.known |= terms.known;
        add(&mut self.sums, &terms.sums);
    }

    /// The sum of one of [`TrafficSums::COLUMNS`].
    pub fn sum(&self, column: &str) -> Option<u64> {
        let index = TrafficSums::COLUMNS.iter().position(|&name| name == column).expect("one of the columns");
        (self.known >> index & 1 == 1).then_some(self.sums[index])
    }
}

/// What one direction adds to a [`TrafficSums`], worked out once for all the rows that it is in.
#[derive(Default)]
pub(super) struct Terms {
    known: u16,
    sums: [u64; TrafficSums::COLUMNS.len()],
}

impl Terms {
    #[inline(always)]
    pub(super) fn of(direction: &Direction) -> Terms {
        let columns = columns_of(direction);
        let known = columns.iter().rev().fold(0, |known, term| known << 1 | u16::from(term.is_some()));
        Terms { known, sums: std::array::from_fn(|index| columns[index].unwrap_or(0)) }
    }

    /// Whether it adds nothing to sums that have had any other direction added.
    pub(super) fn is_nothing(&self) -> bool {
        const ALWAYS_KNOWN: u16 = 0b11;
        self.known <= ALWAYS_KNOWN && self.sums[0] | self.sums[1] == 0
    }
}

#[inline(always)]
fn columns_of(direction: &Direction) -> [Option<u64>; TrafficSums::COLUMNS.len()] {
    let wide = |count: Option<u32>| count.map(u64::from);
    [
        Some(direction.packets),
        Some(direction.bytes),
        wide(direction.retransmissions),
        wide(direction.spurious_retransmissions),
        wide(direction.reordered),
        wide(direction.gaps),
        direction.gap_bytes,
        wide(direction.lost_before_tap),
        wide(direction.lost_between_taps),
        wide(direction.lost_after_tap),
    ]
}

impl Merge for TrafficSums {
    fn merge(&mut self, other: &TrafficSums) {
        add(&mut self.sums, &other.sums);
        self.known |= other.known;
    }
}

/// What whole records show about the way from one tap to another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkStats {
    /// Segments lost on the way.
    pub lost: u64,
    /// The directions of connections that lost them.
    pub lossy_directions: u64,
    /// The shortest time from a packet at the first tap to its answer at the second, each by its own clock.
    /// The second tap's clock is ahead of the first's by at most this.
    pub least_delay_us: Option<i32>,
}

impl Merge for LinkStats {
    fn merge(&mut self, other: &LinkStats) {
        self.lost += other.lost;
        self.lossy_directions += other.lossy_directions;
        self.least_delay_us = least(self.least_delay_us, other.least_delay_us);
    }
}

/// The numbers of a [`super::TapHealth`] at one time. Samples sort into the order in which they were taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HealthSample {
    pub time_us: u64,
    pub gap_us: u64,
    pub refused: Option<u64>,
    pub dropped: Option<u64>,
    pub lag_us: Option<u64>,
}

impl Merge for Vec<HealthSample> {
    fn merge(&mut self, other: &Self) {
        self.extend_from_slice(other);
    }
}

#[inline(always)]
fn add<const N: usize>(sums: &mut [u64; N], terms: &[u64; N]) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum = sum.wrapping_add(*term));
}

#[inline(always)]
fn least<T: Ord + Copy>(a: Option<T>, b: Option<T>) -> Option<T> {
    a.zip(b).map(|(a, b)| a.min(b)).or(a).or(b)
}
