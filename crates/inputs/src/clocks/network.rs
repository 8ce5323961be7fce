//! Combines the comparisons of pairs of clocks into one offset for each tap.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use crosstap_timing::{CaptureTime, SignedMicros};

use super::pair::Comparison;

/// The start of 2000. A clock that shows an earlier time was never set.
const PLAUSIBLE: CaptureTime = CaptureTime::from_secs(946_684_800);

pub struct ClockNetwork {
    comparisons: BTreeMap<(usize, usize), Comparison>,
    /// By tap.
    clocks: Vec<Clock>,
    tolerance: SignedMicros,
}

/// A clock, measured against the first of those that it is tied to, along the most exact path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Clock {
    error: SignedMicros,
    ahead: SignedMicros,
    root: usize,
}

pub struct Offset {
    pub ahead: SignedMicros,
    pub error: SignedMicros,
    /// The tap whose clock is taken to be right.
    pub reference: usize,
}

impl ClockNetwork {
    pub fn new(
        taps: usize,
        comparisons: BTreeMap<(usize, usize), Comparison>,
        tolerance: SignedMicros,
    ) -> ClockNetwork {
        let mut neighbours = vec![Vec::new(); taps];
        for (&(a, b), comparison) in &comparisons {
            if let Comparison::Close { ahead, error } | Comparison::Offset { ahead, error, .. } = *comparison
            {
                neighbours[a].push((b, ahead, error));
                neighbours[b].push((a, -ahead, error));
            }
        }
        let mut clocks = vec![None; taps];
        for root in 0..taps {
            let mut reached = BinaryHeap::from([Reverse((
                Clock { error: SignedMicros::ZERO, ahead: SignedMicros::ZERO, root },
                root,
            ))]);
            while let Some(Reverse((clock, tap))) = reached.pop() {
                if clocks[tap].is_none() {
                    clocks[tap] = Some(clock);
                    reached.extend(neighbours[tap].iter().map(|&(next, ahead, error)| {
                        let (ahead, error) = (clock.ahead + ahead, clock.error + error);
                        Reverse((Clock { error, ahead, root }, next))
                    }));
                }
            }
        }
        ClockNetwork { comparisons, clocks: clocks.into_iter().flatten().collect(), tolerance }
    }

    /// Adds those of further comparisons that are of taps which it has not tied.
    pub fn tied_by(self, mut further: BTreeMap<(usize, usize), Comparison>) -> ClockNetwork {
        further.retain(|&(a, b), _| !self.ties(a, b));
        further.extend(self.comparisons);
        ClockNetwork::new(self.clocks.len(), further, self.tolerance)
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
    pub fn offsets(&self, starts: &[CaptureTime]) -> Vec<Option<Offset>> {
        let clocks = &self.clocks;
        let is_near = |a: &Clock, b: &Clock| a.root == b.root && (a.ahead - b.ahead).abs() <= self.near();
        let offset =
            self.comparisons.iter().filter(|(_, comparison)| matches!(comparison, Comparison::Offset { .. }));
        let mut references = BTreeMap::new();
        for root in offset.map(|(&(a, _), _)| clocks[a].root) {
            references.entry(root).or_insert_with(|| {
                let rank = |&tap: &usize| {
                    let near = clocks.iter().filter(|other| is_near(&clocks[tap], other)).count();
                    (starts[tap] >= PLAUSIBLE, near, Reverse(tap))
                };
                (0..clocks.len()).filter(|&tap| clocks[tap].root == root).max_by_key(rank).unwrap_or(root)
            });
        }
        let offset = |clock: &Clock| {
            let reference = *references.get(&clock.root)?;
            let right = &clocks[reference];
            let (ahead, error) = (clock.ahead - right.ahead, clock.error + right.error);
            (!is_near(clock, right)).then_some(Offset { ahead, error, reference })
        };
        clocks.iter().map(offset).collect()
    }

    /// Clocks this close to the right one are left alone. No two of them are further apart than is tolerated.
    fn near(&self) -> SignedMicros {
        self.tolerance / 2
    }

    /// The pairs of taps that the offsets do not reconcile.
    pub fn conflicts(&self) -> impl Iterator<Item = (usize, usize)> {
        let is_conflict = |&(&(a, b), comparison): &(&(usize, usize), &Comparison)| match *comparison {
            Comparison::Conflict => true,
            Comparison::Close { .. } => false,
            Comparison::Offset { ahead, error, .. } => {
                let (a, b) = (self.clocks[a], self.clocks[b]);
                (b.ahead - a.ahead - ahead).abs() > self.tolerance + error + a.error + b.error
            }
        };
        self.comparisons.iter().filter(is_conflict).map(|(&pair, _)| pair)
    }
}
