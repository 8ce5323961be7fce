//! Finds when two clocks moved against each other: by drift, a slew or a small step.
//!
//! A round trip adds times that were taken at different moments, so it is wrong by as much as the clocks have moved in
//! between. The delays one way then grow by what those back shrink, whereas a path or a queue changes only one of the two.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crosstap_timing::spans::Spans;
use crosstap_timing::{CaptureTime, ClockMove, Micros, SignedMicros};
use serde::{Deserialize, Serialize};

use crate::evidence::{Precedence, Proof};
use crate::matching::{TapSample, for_each_match};
use crate::sieve::HashRole;

/// Shorter captures are not searched.
pub const LEAST_SPAN: Micros = Micros::from_secs(20);
/// A series is cut into so many equal times, and each one's least delay counts.
const PARTS: usize = 32;
/// Fewer of those do not show how noisy they are.
const LEAST_LEVELS: usize = 5;
const LEAST_MOVE: SignedMicros = ClockMove::HARMLESS.signed();
/// A move must be so many times the noise.
const ABOVE_NOISE: i64 = 10;
/// Another series agrees if its move differs by at most one part in so many.
const AGREEMENT: i64 = 5;
/// With fewer delays than this, a level of [`COPIES`] may be that of one connection's route.
const FEW_COPIES: usize = 4 * PARTS;
/// So many of those levels must follow on each side of a move, and one more for each that does not follow. Routes that take
/// different times can take turns just as if a clock had stepped.
const LEAST_WITNESSES: usize = 3;

/// The series of all connections' copies, most of which take the same time.
pub(crate) const COPIES: u32 = 0;

/// From one tap to another, by the [series](crate::sieve::series) of numbers that they were matched by.
#[derive(Clone, Default)]
pub struct Delays(pub BTreeMap<(usize, usize), BTreeMap<u32, Vec<Delay>>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    /// When a packet passed the first tap.
    pub time: CaptureTime,
    /// How much later its answer or its copy passed the second.
    pub delay: SignedMicros,
    /// It is no answer with data, so it has not waited for an application.
    pub is_bare: bool,
}

impl Delay {
    /// The one that has waited least.
    pub(crate) fn least(self, other: Delay) -> Delay {
        std::cmp::min_by_key(self, other, |own| (!own.is_bare, own.delay, own.time))
    }
}

/// A series that shows a move.
#[derive(Clone, Copy)]
pub(crate) struct Follower {
    pub way: (usize, usize),
    pub series: u32,
}

/// Whether the series moves as it would if a clock did.
pub fn moves(series: &[Delay]) -> bool {
    Trend::of(series).is_some()
}

impl Delays {
    /// `precedences` are all that the samples have.
    pub fn of(samples: &[impl AsRef<TapSample>], precedences: &[Precedence]) -> Delays {
        let mut delays = Delays::default();
        for_each_match(samples, |(from, first), (to, second)| {
            if second.role == HashRole::Answer {
                let (time, delay) = (first.time, second.time.signed_since(first.time));
                delays.series(from, to, first.hash as u32).push(Delay {
                    time,
                    delay,
                    is_bare: second.is_bare,
                });
            }
        });
        for &Precedence { from, to, time, delay, .. } in
            precedences.iter().filter(|own| own.proof != Proof::Answer)
        {
            delays.series(from.into(), to.into(), COPIES).push(Delay { time, delay, is_bare: true });
        }
        delays
    }

    /// Whether the copies between some two taps move as they would if a clock did.
    pub fn have_moving_copies(&self) -> bool {
        self.0.values().filter_map(|all| all.get(&COPIES)).any(|copies| moves(copies))
    }

    /// Those from `time` on. The series are in order.
    pub(crate) fn since(&self, time: CaptureTime) -> Delays {
        let recent = |all: &Vec<Delay>| all[all.partition_point(|own| own.time < time)..].to_vec();
        let of_way = |all: &BTreeMap<u32, _>| all.iter().map(|(&name, all)| (name, recent(all))).collect();
        Delays(self.0.iter().map(|(&way, all)| (way, of_way(all))).collect())
    }

    fn series(&mut self, from: usize, to: usize, series: u32) -> &mut Vec<Delay> {
        self.0.entry((from, to)).or_default().entry(series).or_default()
    }

    /// When which tap's clock moved. A move at one of two taps spoils all that they share, so it goes to the one that
    /// disagrees with more taps, or agrees with fewer, or else to the second.
    pub fn find_moves(&self) -> BTreeMap<usize, Vec<ClockMove>> {
        self.find_moves_shown_by(|_, _| true)
    }

    /// The same, but only of the taps whose followers `are_enough`.
    pub(crate) fn find_moves_shown_by(
        &self,
        are_enough: impl Fn(usize, &[Follower]) -> bool,
    ) -> BTreeMap<usize, Vec<ClockMove>> {
        let mut found = BTreeMap::<_, (Vec<ClockMove>, Vec<Follower>)>::new();
        for (&(from, to), forth) in &self.0 {
            let Some(back) = self.0.get(&(to, from)) else { continue };
            for trend in forth.values().filter_map(|series| Trend::of(series)) {
                if let Some(of_back) = trend.followers((to, from), back, -1)
                    && let Some(of_forth) = trend.followers((from, to), forth, 1)
                {
                    let (moves, followers) = found.entry((from.min(to), from.max(to))).or_default();
                    moves.extend(trend.moves());
                    followers.extend([of_back, of_forth].concat());
                }
            }
        }
        let agreements = |tap| {
            let ways = self.0.range((tap, 0)..(tap + 1, 0));
            ways.filter(|&(&(a, b), _)| !found.contains_key(&(a.min(b), a.max(b)))).count()
        };
        let pairs_of =
            |tap| (found.keys().filter(|&&(a, b)| a == tap || b == tap).count(), Reverse(agreements(tap)));
        let mut by_tap = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (&(a, b), (moves, followers)) in &found {
            let all = by_tap.entry(if pairs_of(a) > pairs_of(b) { a } else { b }).or_default();
            all.0.extend_from_slice(moves);
            all.1.extend_from_slice(followers);
        }
        by_tap.retain(|&tap, (_, followers)| are_enough(tap, followers));
        by_tap.into_iter().map(|(tap, (moves, _))| (tap, without_overlaps(moves))).collect()
    }
}

/// Several series show one move. Where they overlap, the fastest counts. The result is in order.
pub(crate) fn without_overlaps(mut moves: Vec<ClockMove>) -> Vec<ClockMove> {
    moves.sort_unstable_by_key(|own| (own.grace, own.span.start));
    let (mut taken, mut apart) = (Spans::default(), Vec::new());
    for ClockMove { span, grace } in moves {
        let mut start = span.start;
        for other in taken.within(span.clone()).chain([span.end..span.end]) {
            apart.extend((start < other.start).then_some(ClockMove { span: start..other.start, grace }));
            start = other.end;
        }
        taken.insert(span);
    }
    apart.sort_unstable_by_key(|own| own.span.start);
    apart
}

/// Each part's least delay, and its time.
type Levels = [Option<(SignedMicros, CaptureTime)>; PARTS];

/// How one series' least delays go, if they move by much more than their noise.
struct Trend {
    first: CaptureTime,
    part: Micros,
    levels: Levels,
    noise: SignedMicros,
}

impl Trend {
    fn of(series: &[Delay]) -> Option<Trend> {
        series.get(LEAST_LEVELS - 1)?;
        // The timers of two applications can part just as two clocks do.
        let series = &Vec::from_iter(series.iter().copied().filter(|delay| delay.is_bare));
        let times = series.iter().map(|delay| delay.time);
        let (first, last) = (times.clone().min()?, times.max()?);
        let part = Micros::from_micros((last - first).as_micros() / PARTS as u64 + 1);
        let mut trend = Trend { first, part, levels: [None; PARTS], noise: SignedMicros::ZERO };
        trend.levels = trend.levels_of(series);
        let known = Vec::from_iter(trend.levels.into_iter().flatten());
        // How far a level lies from the line between its neighbours. A slew has only two such corners.
        let off_line = |&[(before, start), (level, time), (after, end)]: &[(SignedMicros, CaptureTime);
                             3]| {
            let share = (time - start).as_secs_f64() / (end - start).as_secs_f64();
            (level - before - SignedMicros::from_micros(((after - before).as_micros() as f64 * share) as i64))
                .abs()
        };
        let mut corners = Vec::from_iter(known.array_windows().map(off_line));
        corners.sort_unstable();
        trend.noise = *corners.get(corners.len() / 2).filter(|_| known.len() >= LEAST_LEVELS)?;
        // A queue or a delayed ACK raises a level or two, whereas a clock stays where it has moved.
        for (at, (level, _)) in trend.levels.iter_mut().flatten().enumerate() {
            let at = at.clamp(1, known.len() - 2);
            let reach = at.min(known.len() - 1 - at).min(2);
            let mut around = Vec::from_iter(known[at - reach..=at + reach].iter().map(|&(level, _)| level));
            *level = *around.select_nth_unstable(reach).1;
        }
        trend.is_followed_by(&trend.levels, 1, false).map(|_| trend)
    }

    /// A connection's other direction may begin a little earlier, and end later.
    fn levels_of(&self, series: &[Delay]) -> Levels {
        let mut levels = [None; PARTS];
        for &Delay { time, delay, .. } in series.iter().filter(|delay| delay.time + self.part >= self.first) {
            let at = (time.saturating_since(self.first) / self.part) as usize;
            if at <= PARTS {
                let known = levels[at.min(PARTS - 1)].get_or_insert((delay, time));
                *known = (delay, time).min(*known);
            }
        }
        levels
    }

    /// Whether `other` moves just as it does, times `sign`. `None` if it does not move in the parts that both have, or if
    /// `other` `mixes_routes` and may follow by chance.
    fn is_followed_by(&self, other: &Levels, sign: i64, mixes_routes: bool) -> Option<bool> {
        let both = self.levels.iter().zip(other).filter_map(|(own, other)| Some(((*own)?.0, (*other)?.0)));
        let mut both = Vec::from_iter(both);
        both.sort_unstable();
        let widest = both.last()?.0 - both[0].0;
        let apart = Vec::from_iter(both.iter().map(|&(own, other)| other * sign - own));
        let usual = *apart.clone().select_nth_unstable(both.len() / 2).1;
        let follows = Vec::from_iter(apart.iter().map(|&apart| (apart - usual).abs() <= widest / AGREEMENT));
        let followers = |end: SignedMicros, reach: SignedMicros| {
            both.iter()
                .zip(&follows)
                .filter(|&(both, &follows)| follows && (both.0 - end).abs() <= reach)
                .count()
        };
        // An answer may wait, but none comes sooner than the clocks allow.
        let is_too_soon = |at: usize| {
            let (own, (level, _)) = self.standing_level(at, widest / AGREEMENT).zip(other[at])?;
            Some((usual + own) * sign - level > widest / AGREEMENT)
        };
        let too_soon = (0..PARTS).filter(|&at| is_too_soon(at) == Some(true)).count();
        let (ends, strays) = ([both[0].0, both[0].0 + widest], follows.iter().filter(|&&own| !own).count());
        // Standing still must not pass for following a trend that mostly does.
        let is_close = 4 * (strays + too_soon) <= follows.len() + too_soon
            && ends.iter().all(|&end| followers(end, widest / AGREEMENT) > 0);
        let may_be_chance = mixes_routes
            && is_close
            && ends.iter().any(|&end| followers(end, widest / 2) < LEAST_WITNESSES + strays);
        (widest >= LEAST_MOVE.max(self.noise * ABOVE_NOISE) && !may_be_chance).then_some(is_close)
    }

    /// The level of a part that has none of its own, if those on both sides differ by at most `tolerance`.
    fn standing_level(&self, at: usize, tolerance: SignedMicros) -> Option<SignedMicros> {
        let (&(before, _), &(after, _)) =
            self.levels[..at].iter().flatten().next_back().zip(self.levels[at..].iter().flatten().next())?;
        (self.levels[at].is_none() && (after - before).abs() <= tolerance).then_some(before)
    }

    /// The series of a way that follow it, if those are most that can tell.
    fn followers(
        &self,
        way: (usize, usize),
        others: &BTreeMap<u32, Vec<Delay>>,
        sign: i64,
    ) -> Option<Vec<Follower>> {
        // A short one may lie in two parts, and see next to nothing of the move between them.
        let is_long = |levels: &Levels| {
            let mut times = levels.iter().flatten().map(|&(_, time)| time);
            times.next().zip(times.next_back()).is_some_and(|(first, last)| last - first >= 2 * self.part)
        };
        let votes = others.iter().filter_map(|(&name, other)| {
            let levels = Some(self.levels_of(other)).filter(is_long)?;
            let follows = self.is_followed_by(&levels, sign, name == COPIES && other.len() < FEW_COPIES)?;
            Some(follows.then_some(Follower { way, series: name }))
        });
        let votes = Vec::from_iter(votes);
        let followers = Vec::from_iter(votes.iter().flatten().copied());
        (2 * followers.len() > votes.len()).then_some(followers)
    }

    /// Between two of these, it has moved by less than counts.
    fn moves(&self) -> Vec<ClockMove> {
        let known = Vec::from_iter(self.levels.into_iter().flatten());
        let rates = Vec::from_iter(known.array_windows().map(|&[(before, start), (level, end)]| {
            (level - before).as_secs_f64() / (end - start).as_secs_f64()
        }));
        let (least, mut marked, mut moves) = (LEAST_MOVE.max(self.noise * 3), known[0].0, Vec::new());
        for (at, &[(_, start), (level, end)]) in known.array_windows().enumerate() {
            let by = (level - marked).abs();
            if by < least {
                continue;
            }
            marked = level;
            // A move may have taken an instant, unless those around it show that it is part of a drift.
            let around = &rates[at.saturating_sub(2)..rates.len().min(at + 3)];
            let is_steady = around.iter().filter(|&&rate| rate / rates[at] >= 0.5).count() > 2;
            let share = if is_steady { LEAST_MOVE.as_secs_f64() / by.as_secs_f64() } else { 0.0 };
            let grace = Micros::from_micros(((end - start).as_micros() as f64 * share) as u64);
            // The outermost levels are not heeded, so a move beside one may go on through it.
            let start = if start == known[1].1 { self.first } else { start };
            let is_last = end == known[known.len() - 2].1;
            let end = if is_last { self.first + PARTS as u64 * self.part } else { end };
            moves.push(ClockMove { span: start..end, grace });
        }
        moves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two slow answers begin the way there, and `back` has the seconds and the delays of the way back.
    fn finds_move(back: &[(u64, i64)]) -> bool {
        let forth =
            [(0, 21_234), (2, 52_353), (3, 11_924), (8, 12_331), (14, 11_658), (19, 11_621), (31, 12_617)];
        let series = |all: &[(u64, i64)]| {
            let delay = |&(second, us)| Delay {
                time: CaptureTime::from_secs(second),
                delay: SignedMicros::from_micros(us),
                is_bare: true,
            };
            BTreeMap::from([(1, all.iter().map(delay).collect())])
        };
        !Delays([((0, 1), series(&forth)), ((1, 0), series(back))].into()).find_moves().is_empty()
    }

    #[test]
    fn an_answer_that_comes_too_soon_refutes_a_move_and_one_that_waits_does_not() {
        let with_third = |us| finds_move(&[(0, 25_378), (3, 34_000), (17, us)]);
        assert_eq!([25_620, 34_500, 74_000].map(with_third), [false, true, true]);
    }
}
