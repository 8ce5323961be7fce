//! From comparisons of pairs of clocks to an offset for each.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use crosstap_timing::{CaptureTime, SignedMicros};

use super::pair::Comparison;

/// The start of 2000. A clock that shows an earlier time was never set.
const PLAUSIBLE_US: CaptureTime = CaptureTime::from_secs(946_684_800);

pub struct Network {
    comparisons: BTreeMap<(usize, usize), Comparison>,
    /// By tap.
    clocks: Vec<Clock>,
    tolerance_us: SignedMicros,
}

/// A clock, measured against the first of those that it is tied to, along the most exact path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Clock {
    error_us: SignedMicros,
    ahead_us: SignedMicros,
    root: usize,
}

pub struct Offset {
    pub ahead_us: SignedMicros,
    pub error_us: SignedMicros,
    /// The tap whose clock is taken to be right.
    pub reference: usize,
}

impl Network {
    pub fn new(
        taps: usize,
        comparisons: BTreeMap<(usize, usize), Comparison>,
        tolerance_us: SignedMicros,
    ) -> Network {
        let mut neighbours = vec![Vec::new(); taps];
        for (&(a, b), comparison) in &comparisons {
            if let Comparison::Close { ahead_us, error_us } | Comparison::Offset { ahead_us, error_us, .. } =
                *comparison
            {
                neighbours[a].push((b, ahead_us, error_us));
                neighbours[b].push((a, -ahead_us, error_us));
            }
        }
        let mut clocks = vec![None; taps];
        for root in 0..taps {
            let mut reached = BinaryHeap::from([Reverse((
                Clock { error_us: SignedMicros::ZERO, ahead_us: SignedMicros::ZERO, root },
                root,
            ))]);
            while let Some(Reverse((clock, tap))) = reached.pop() {
                if clocks[tap].is_none() {
                    clocks[tap] = Some(clock);
                    reached.extend(neighbours[tap].iter().map(|&(next, ahead_us, error_us)| {
                        let (ahead_us, error_us) = (clock.ahead_us + ahead_us, clock.error_us + error_us);
                        Reverse((Clock { error_us, ahead_us, root }, next))
                    }));
                }
            }
        }
        Network { comparisons, clocks: clocks.into_iter().flatten().collect(), tolerance_us }
    }

    /// Adds those of further comparisons that are of taps which it has not tied.
    pub fn tied_by(self, mut further: BTreeMap<(usize, usize), Comparison>) -> Network {
        further.retain(|&(a, b), _| !self.ties(a, b));
        further.extend(self.comparisons);
        Network::new(self.clocks.len(), further, self.tolerance_us)
    }

    pub fn ties(&self, a: usize, b: usize) -> bool {
        self.clocks[a].root == self.clocks[b].root
    }

    /// The taps that share traffic with `tap`.
    pub fn neighbours(&self, tap: usize) -> impl Iterator<Item = usize> {
        let pairs = self.comparisons.keys().filter(move |&&(a, b)| a == tap || b == tap);
        pairs.map(move |&(a, b)| a + b - tap)
    }

    pub fn is_connected(&self) -> bool {
        self.clocks.iter().all(|clock| clock.root == 0)
    }

    pub fn agrees(&self) -> bool {
        self.comparisons.values().all(|comparison| matches!(comparison, Comparison::Close { .. }))
    }

    /// For each tap, the correction that it needs, if any. Among taps that are tied together, the clock
    /// that most others are close to is taken to be right, and then the first.
    pub fn offsets(&self, starts_us: &[CaptureTime]) -> Vec<Option<Offset>> {
        let clocks = &self.clocks;
        let is_near =
            |a: &Clock, b: &Clock| a.root == b.root && (a.ahead_us - b.ahead_us).abs() <= self.near_us();
        let offset =
            self.comparisons.iter().filter(|(_, comparison)| matches!(comparison, Comparison::Offset { .. }));
        let mut references = BTreeMap::new();
        for root in offset.map(|(&(a, _), _)| clocks[a].root) {
            references.entry(root).or_insert_with(|| {
                let rank = |&tap: &usize| {
                    let near = clocks.iter().filter(|other| is_near(&clocks[tap], other)).count();
                    (starts_us[tap] >= PLAUSIBLE_US, near, Reverse(tap))
                };
                (0..clocks.len()).filter(|&tap| clocks[tap].root == root).max_by_key(rank).unwrap_or(root)
            });
        }
        let offset = |clock: &Clock| {
            let reference = *references.get(&clock.root)?;
            let right = &clocks[reference];
            let (ahead_us, error_us) = (clock.ahead_us - right.ahead_us, clock.error_us + right.error_us);
            (!is_near(clock, right)).then_some(Offset { ahead_us, error_us, reference })
        };
        clocks.iter().map(offset).collect()
    }

    /// Clocks this close to the right one are left alone. No two of them are further apart than is tolerated.
    fn near_us(&self) -> SignedMicros {
        self.tolerance_us / 2
    }

    /// The pairs of taps that the offsets do not reconcile.
    pub fn conflicts(&self) -> impl Iterator<Item = (usize, usize)> {
        let is_conflict = |&(&(a, b), comparison): &(&(usize, usize), &Comparison)| match *comparison {
            Comparison::Conflict => true,
            Comparison::Close { .. } => false,
            Comparison::Offset { ahead_us, error_us, .. } => {
                let (a, b) = (self.clocks[a], self.clocks[b]);
                (b.ahead_us - a.ahead_us - ahead_us).abs()
                    > self.tolerance_us + error_us + a.error_us + b.error_us
            }
        };
        self.comparisons.iter().filter(is_conflict).map(|(&pair, _)| pair)
    }
}
