//! For each two taps, the most that the second's clock can be ahead of the first's.

use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_timing::{ClockMove, SignedMicros};

use crate::evidence::{Precedence, Proof};

/// Fewer connections bound no clock.
pub(crate) const MANY_CONNECTIONS: usize = 10;
/// No packet takes longer from one tap to the next.
const LONGEST_LINK: SignedMicros = SignedMicros::from_millis(100);
/// Stands for no bound. Two of these can be added.
pub(crate) const UNBOUND: i64 = 1 << 60;
/// Stamps are rounded, so a bound may be broken by so many microseconds.
pub(crate) const ROUNDING: i64 = 2;

/// What each way bounds.
pub(crate) type WayBounds = BTreeMap<WayName, SignedMicros>;
/// From one tap to another.
pub(crate) type WayName = (TapId, TapId, Proof);

pub(crate) enum Weight {
    Void,
    /// See [`Bounds::doubtful`].
    Doubtful,
    Proved,
}

impl Weight {
    /// A firewall that raises the TTL turns the link round, and the packets that come back show that.
    pub fn of((from, to, proof): WayName, most: SignedMicros, ways: &WayBounds) -> Weight {
        let has = |from, to, proof| ways.contains_key(&(from, to, proof));
        match proof {
            Proof::Ttl if has(from, to, Proof::RoundTrip) => Weight::Void,
            Proof::Ttl if most >= -LONGEST_LINK && !has(to, from, Proof::Ttl) => Weight::Doubtful,
            _ => Weight::Proved,
        }
    }
}

#[derive(Clone)]
pub struct Bounds {
    /// In microseconds, by the first tap and then the second.
    pub(crate) most: Vec<Vec<i64>>,
    /// These prove no clock wrong. They only place one that others do.
    pub(crate) doubtful: Vec<(usize, usize, SignedMicros)>,
}

/// What the delays of one way's connections bound, if they are many.
///
/// Copies take the same time in every connection, so their median counts, with as much added as they scatter to both sides of it.
/// Answers take as long as their hosts are away, so the bound is the least that an eighth of them, and two more, reach. No few
/// forgers can set either.
pub(crate) fn bound_of(proof: Proof, mut delays: Vec<SignedMicros>) -> Option<SignedMicros> {
    delays.get(MANY_CONNECTIONS - 1)?;
    delays.sort_unstable();
    let few = delays.len() / 8 + 2;
    let [low, median, high] = [few, delays.len() / 2, delays.len() - 1 - few].map(|at| delays[at]);
    Some(if proof == Proof::Answer { low } else { median + (median - low).min(high - median) })
}

impl Bounds {
    pub fn none(taps: usize) -> Bounds {
        let row = |from| (0..taps).map(|to| if from == to { 0 } else { UNBOUND }).collect();
        Bounds { most: (0..taps).map(row).collect(), doubtful: Vec::new() }
    }

    /// Takes one precedence for each connection and way.
    pub fn of(taps: usize, precedences: impl IntoIterator<Item = Precedence>) -> Bounds {
        let mut ways = BTreeMap::<_, Vec<_>>::new();
        for Precedence { from, to, proof, delay, .. } in precedences {
            ways.entry((from, to, proof)).or_default().push(delay);
        }
        let ways = ways.into_iter().filter_map(|(way, delays)| Some((way, bound_of(way.2, delays)?)));
        Bounds::of_ways(taps, ways.collect())
    }

    pub(crate) fn of_ways(taps: usize, ways: WayBounds) -> Bounds {
        let mut bounds = Bounds::none(taps);
        for (&way @ (from, to, _), &most) in &ways {
            match Weight::of(way, most, &ways) {
                Weight::Void => {}
                Weight::Doubtful => bounds.doubtful.push((from.into(), to.into(), most)),
                Weight::Proved => bounds.add(from.into(), to.into(), most),
            }
        }
        bounds
    }

    /// Says that the clock of tap `to` is at most so far ahead of that of tap `from`.
    pub fn add(&mut self, from: usize, to: usize, most: SignedMicros) {
        let known = &mut self.most[from][to];
        *known = most.as_micros().clamp(-UNBOUND / 4, UNBOUND).min(*known);
    }

    /// Those that hold if both do, as they do for clocks that stand still.
    pub(crate) fn with(mut self, other: &Bounds) -> Bounds {
        let both = self.most.iter_mut().flatten().zip(other.most.iter().flatten());
        both.for_each(|(own, &other)| *own = other.min(*own));
        self
    }

    /// The pairs of taps of which the first's clock is ahead by more than is harmless, for all these `corrections`.
    pub(crate) fn broken_by(&self, corrections: &[SignedMicros]) -> Vec<(usize, usize)> {
        let left = self.clone().less(&Vec::from_iter(corrections.iter().map(|own| own.as_micros()))).most;
        let pairs = (0..left.len()).flat_map(|from| (0..left.len()).map(move |to| (from, to)));
        pairs.filter(|&(from, to)| left[from][to] <= -ClockMove::HARMLESS.signed().as_micros()).collect()
    }

    /// The bounds that are left once these offsets have been taken off the clocks.
    pub(crate) fn less(mut self, offsets: &[i64]) -> Bounds {
        for (from, row) in self.most.iter_mut().enumerate() {
            for (to, most) in row.iter_mut().enumerate().filter(|(_, most)| **most < UNBOUND) {
                *most += offsets[from] - offsets[to];
            }
        }
        self
    }

    /// Adds the bounds that follow through other taps.
    ///
    /// A broken bound may contradict the sound ones, as after a drift or behind a proxy. It is then loosened by twice as
    /// much. So it still moves a clock that is off by far more than the contradiction, and no other.
    pub(crate) fn closed(mut self) -> Bounds {
        if self.most.iter().flatten().all(|&most| most >= 0) {
            self.close();
            return self;
        }
        let mut sound = self.clone();
        sound.most.iter_mut().flatten().for_each(|most| *most = (*most).max(0));
        sound.close();
        for (from, row) in self.most.iter_mut().enumerate() {
            for (to, most) in row.iter_mut().enumerate().filter(|(_, most)| **most < 0) {
                *most -= 2 * (*most + sound.most[to][from]).min(0);
            }
        }
        self.close();
        self
    }

    /// Floyd and Warshall's shortest paths. No bound is tightened beyond its opposite.
    fn close(&mut self) {
        for via in 0..self.most.len() {
            let onward = self.most[via].clone();
            (0..onward.len()).for_each(|from| self.tighten(from, self.most[from][via], &onward));
        }
    }

    /// Takes the ways that lead `from` a tap through another, with the bound `first` to that one and `onward` from it.
    fn tighten(&mut self, from: usize, first: i64, onward: &[i64]) {
        let most = &mut self.most;
        // Few rows gain anything, and the signs of a whole row's gains are found in vectors.
        let gains = onward.iter().zip(&most[from]).map(|(rest, known)| first + rest - known);
        if first >= UNBOUND || gains.fold(0, |signs, gain| signs | gain) >= 0 {
            return;
        }
        for (to, rest) in onward.iter().enumerate().filter(|&(to, &rest)| rest < UNBOUND && to != from) {
            let through = first + rest;
            if through < most[from][to] {
                most[from][to] = through.max(-most[to][from]).max(-UNBOUND / 4).min(most[from][to]);
            }
        }
    }
}
