//! Decides which clocks to move. The most that agree with each other stay, and each other goes to the middle of its bounds.

use crosstap_timing::{Micros, SignedMicros};
use serde::{Deserialize, Serialize};

use crate::bounds::{Bounds, ROUNDING, UNBOUND};

/// A clock that is bounded from one side only goes so far beyond that bound, since half of the delays are shorter.
const MARGIN: i64 = 250;
/// Two moves are alike if they differ by at most one part in so many.
const ALIKE: u64 = 8;
/// So many of the clocks that would be moved are tried as the one that stays.
const MOST_RIVALS: usize = 4;

/// What is known of a clock beside its bounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// What is taken off its stamps so far.
    pub correction: SignedMicros,
    /// It is wrong, however many agree with it.
    pub is_unset: bool,
    /// Of two clocks that contradict the others alike, the one with more of this is moved.
    pub doubt: u64,
}

/// How far a clock is ahead of the others, once those are corrected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offset {
    #[serde(rename = "ahead_us")]
    pub ahead: SignedMicros,
    /// How far its bounds lie from that. `None` if it has only one.
    #[serde(rename = "error_us")]
    pub error: Option<Micros>,
}

impl std::fmt::Display for Offset {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let way = if self.ahead > SignedMicros::ZERO { "ahead of" } else { "behind" };
        write!(out, "{:.6} s {way} the other taps'", self.ahead.abs().as_secs_f64())?;
        self.error.map_or(Ok(()), |error| write!(out, ", give or take {:.6} s", error.as_secs_f64()))
    }
}

impl Bounds {
    /// What to take off each clock's stamps. The bounds are those of the uncorrected clocks.
    pub fn solve(&self, clocks: &[Clock]) -> Vec<SignedMicros> {
        let targets = self.place(clocks);
        let of_moved = self
            .doubtful
            .iter()
            .filter(|&&(from, to, _)| !(targets[from].is_zero() && targets[to].is_zero()));
        let mut closer = self.clone();
        match of_moved.map(|&(from, to, most)| closer.add(from, to, most)).count() {
            0 => targets,
            _ => closer.place(clocks),
        }
    }

    /// The same, but corrections that break no bound stay.
    pub(crate) fn keep_or_solve(&self, clocks: &[Clock]) -> Vec<SignedMicros> {
        match self.are_kept_by(clocks) {
            true => clocks.iter().map(|clock| clock.correction).collect(),
            false => self.solve(clocks),
        }
    }

    pub(crate) fn are_kept_by(&self, clocks: &[Clock]) -> bool {
        let current = Vec::from_iter(clocks.iter().map(|clock| clock.correction.as_micros()));
        self.clone().less(&current).most.iter().flatten().all(|&most| most >= -ROUNDING)
    }

    fn place(&self, clocks: &[Clock]) -> Vec<SignedMicros> {
        if clocks.iter().all(|clock| clock.correction.is_zero()) && self.are_kept_by(clocks) {
            return vec![SignedMicros::ZERO; clocks.len()];
        }
        let current = Vec::from_iter(clocks.iter().map(|clock| clock.correction.as_micros()));
        let left = self.clone().less(&current).closed();
        // It is least for the median clock.
        let faults = |a: usize| {
            let broken = (0..clocks.len()).map(|b| left.most[a][b].min(left.most[b][a]));
            broken.filter(|&most| most < -ROUNDING).map(|most| -i128::from(most)).sum::<i128>()
        };
        // Of two clocks that contradict each other, the wrong one also lies off the middle of its wider bounds.
        let eccentricity = |a: usize| {
            let pairs = (0..clocks.len()).map(|b| [left.most[a][b], left.most[b][a]]);
            let sound = pairs.filter(|both| both.iter().all(|most| (0..UNBOUND).contains(most)));
            sound
                .map(|[ahead, behind]| {
                    1000 * u128::from(ahead.abs_diff(behind)) / (ahead + behind + 1) as u128
                })
                .sum::<u128>()
        };
        let mut order = Vec::from_iter(0..clocks.len());
        order.sort_by_cached_key(|&tap| {
            (clocks[tap].is_unset, faults(tap), current[tap] != 0, clocks[tap].doubt, eccentricity(tap))
        });

        let mut moves = left.moves_in(&order);
        // Where as many clocks stay either way, one fault is likelier than two: the wrong ones are then off alike.
        let is_free = |&tap: &usize| !clocks[tap].is_unset && clocks[tap].doubt == 0 && current[tap] == 0;
        let rivals =
            Vec::from_iter(order.iter().copied().filter(|&tap| moves[tap] != Some(0)).filter(is_free));
        for first in rivals.into_iter().take(MOST_RIVALS) {
            let order =
                Vec::from_iter([first].into_iter().chain(order.iter().copied().filter(|&tap| tap != first)));
            let other = left.moves_in(&order);
            let [(moved, amounts), (others_moved, others_amounts)] =
                [&moves, &other].map(|own| faults_of(own));
            let total = |all: &[Option<i64>]| {
                all.iter().flatten().fold(0u64, |sum, by| sum.saturating_add(by.unsigned_abs()))
            };
            let is_no_further = total(&other).saturating_sub(total(&moves)) <= total(&moves) / ALIKE;
            if others_moved <= moved && others_amounts < amounts && is_no_further {
                moves = other;
            }
        }
        // A clock that has been set right needs its correction no more.
        for &tap in order.iter().rev().filter(|&&tap| current[tap] != 0) {
            let (room, undone, own) = (left.room(tap, &moves), -current[tap], moves[tap].unwrap_or(0));
            let is_better = |middle: i64| match own {
                0 => room.width() < u64::MAX && middle.abs_diff(undone) < middle.unsigned_abs(),
                _ => true,
            };
            if room.allows(undone) && room.middle().is_some_and(is_better) {
                moves[tap] = Some(undone);
            }
        }
        current.iter().zip(moves).map(|(own, by)| SignedMicros::from_micros(own + by.unwrap_or(0))).collect()
    }

    /// Lets each clock in this `order` stay if it agrees with those that have, and moves the others.
    fn moves_in(&self, order: &[usize]) -> Vec<Option<i64>> {
        let mut moves = vec![None; order.len()];
        for &tap in order {
            moves[tap] = self.room(tap, &moves).allows(0).then_some(0);
        }
        let mut moved = Vec::<usize>::new();
        // The middle of the narrowest bounds is least in doubt, so the clocks that agree with it follow that.
        let mut wrong = Vec::from_iter(order.iter().copied().filter(|&tap| moves[tap].is_none()));
        wrong.sort_by_cached_key(|&tap| self.room(tap, &moves).width());
        for tap in wrong {
            // Clocks that agree with each other move together, as those of one site or one host.
            let room = self.room(tap, &moves);
            let agreeing =
                moved.iter().filter(|&&other| self.most[tap][other].min(self.most[other][tap]) >= 0);
            let together = agreeing.filter_map(|&other| moves[other]).find(|&by| room.has_inside(by));
            moves[tap] = together.or(room.middle());
            moved.push(tap);
        }
        moves
    }

    /// Each clock's offset, given what [`solve`](Self::solve) has returned. A sound clock has one only if it is bounded
    /// both ways.
    pub fn offsets(&self, corrections: &[SignedMicros]) -> Vec<Option<Offset>> {
        let current = Vec::from_iter(corrections.iter().map(|own| own.as_micros()));
        let (left, stay) = (self.clone().less(&current).closed(), vec![Some(0); current.len()]);
        // The middle that a moved clock was put in says nothing of a sound one.
        let sound = Vec::from_iter(current.iter().map(|&own| (own == 0).then_some(0)));
        let offset = |(tap, &own): (usize, &SignedMicros)| {
            let rooms = [&sound, &stay].map(|others| left.room(tap, others));
            match rooms.into_iter().find_map(|room| room.low.zip(room.high)) {
                Some((low, high)) => Some(Offset {
                    ahead: own + SignedMicros::from_micros(low.midpoint(high)),
                    error: Some(Micros::from_micros(high.abs_diff(low).div_ceil(2) + ROUNDING as u64)),
                }),
                None => (!own.is_zero()).then_some(Offset { ahead: own, error: None }),
            }
        };
        corrections.iter().enumerate().map(offset).collect()
    }

    /// How far a clock may be moved beside the others, as far as those have been placed.
    fn room(&self, tap: usize, moves: &[Option<i64>]) -> Room {
        let placed = || moves.iter().enumerate().filter_map(|(at, by)| Some((at, by.filter(|_| at != tap)?)));
        let bound = |most: i64| (most < UNBOUND).then_some(most);
        Room {
            low: placed().filter_map(|(other, by)| Some(by - bound(self.most[tap][other])?)).max(),
            high: placed().filter_map(|(other, by)| Some(by + bound(self.most[other][tap])?)).min(),
        }
    }
}

/// How many clocks are moved, and by how many different amounts.
fn faults_of(moves: &[Option<i64>]) -> (usize, usize) {
    let mut amounts = Vec::from_iter(moves.iter().flatten().filter(|&&by| by != 0));
    amounts.sort_unstable();
    let is_alike = |a: &&i64, b: &&i64| a.abs_diff(**b) <= a.unsigned_abs() / ALIKE;
    (amounts.len(), amounts.chunk_by(is_alike).count())
}

#[derive(Clone, Copy)]
struct Room {
    low: Option<i64>,
    high: Option<i64>,
}

impl Room {
    fn allows(self, by: i64) -> bool {
        self.low.is_none_or(|low| low - ROUNDING <= by) && self.high.is_none_or(|high| by <= high + ROUNDING)
    }

    fn width(self) -> u64 {
        self.low.zip(self.high).map_or(u64::MAX, |(low, high)| high.abs_diff(low))
    }

    fn has_inside(self, by: i64) -> bool {
        self.low.zip(self.high).is_some_and(|(low, high)| low + ROUNDING < by && by < high - ROUNDING)
    }

    /// As in NTP (RFC 5905 section 8).
    fn middle(self) -> Option<i64> {
        match (self.low, self.high) {
            (Some(low), Some(high)) => Some(low.midpoint(high)),
            (low, high) => low.map(|low| low + MARGIN).or(high.map(|high| high - MARGIN)),
        }
    }
}
