//! Finds when two clocks moved against each other: by drift, a slew or a small step.
//!
//! A round trip adds times that were taken at different moments, so it is wrong by as much as the clocks have moved in
//! between. The delays one way then grow by what those back shrink, whereas a path or a queue changes only one of the two.

use std::collections::BTreeMap;
use std::ops::Range;

use crosstap_timing::{CaptureTime, Micros, SignedMicros};

use super::delays::{Delay, Delays};

/// Shorter captures are not searched.
pub const LEAST_SPAN: Micros = Micros::from_secs(20);
/// A series is cut into so many equal times, and each one's least delay counts.
const PARTS: usize = 32;
/// Fewer of those do not show how noisy they are.
const LEAST_LEVELS: usize = 5;
const LEAST_MOVE: SignedMicros = SignedMicros::from_millis(1);
/// A move must be so many times the noise.
const ABOVE_NOISE: i64 = 10;
/// Another series agrees if its move differs by at most one part in so many.
const AGREEMENT: i64 = 5;

/// Whether the series moves as it would if a clock did.
pub fn moves(series: &[Delay]) -> bool {
    Course::of(series).is_some()
}

/// The times at which each pair's clocks moved, by the lower tap's number and the higher one's.
pub fn find(delays: &Delays) -> BTreeMap<(usize, usize), Vec<Range<CaptureTime>>> {
    let mut found = BTreeMap::<_, Vec<Range<CaptureTime>>>::new();
    for (&(from, to), forth) in delays {
        let Some(back) = delays.get(&(to, from)) else { continue };
        for course in forth.values().filter_map(|series| Course::of(series)) {
            if course.is_shared_by(back.values(), -1) && course.is_shared_by(forth.values(), 1) {
                found.entry((from.min(to), from.max(to))).or_default().extend(course.times_of_moves());
            }
        }
    }
    found
}

/// Each part's least delay, and its time.
type Levels = [Option<(SignedMicros, CaptureTime)>; PARTS];

/// How one series' least delays go, if they move by much more than their noise.
struct Course {
    first: CaptureTime,
    part: Micros,
    levels: Levels,
    noise: SignedMicros,
}

impl Course {
    fn of(series: &[Delay]) -> Option<Course> {
        // The timers of two applications can part just as two clocks do.
        let series = &Vec::from_iter(series.iter().copied().filter(|delay| delay.is_bare));
        let times = series.iter().map(|delay| delay.time);
        let (first, last) = (times.clone().min()?, times.max()?);
        let part = Micros::from_micros((last - first).as_micros() / PARTS as u64 + 1);
        let mut course = Course { first, part, levels: [None; PARTS], noise: SignedMicros::ZERO };
        course.levels = course.levels_of(series);
        let known = Vec::from_iter(course.levels.into_iter().flatten());
        // How far a level lies from the line between its neighbours. A slew has only two such corners.
        let off_line = |&[(before, start), (level, time), (after, end)]: &[(SignedMicros, CaptureTime);
                             3]| {
            let share = (time - start).as_secs_f64() / (end - start).as_secs_f64();
            (level - before - SignedMicros::from_micros(((after - before).as_micros() as f64 * share) as i64))
                .abs()
        };
        let mut corners = Vec::from_iter(known.array_windows().map(off_line));
        corners.sort_unstable();
        course.noise = *corners.get(corners.len() / 2).filter(|_| known.len() >= LEAST_LEVELS)?;
        // A queue or a delayed ACK raises a level or two, whereas a clock stays where it has moved.
        for (at, (level, _)) in course.levels.iter_mut().flatten().enumerate() {
            let at = at.clamp(1, known.len() - 2);
            let reach = at.min(known.len() - 1 - at).min(2);
            let mut around = Vec::from_iter(known[at - reach..=at + reach].iter().map(|&(level, _)| level));
            *level = *around.select_nth_unstable(reach).1;
        }
        course.is_followed_by(&course.levels, 1).map(|_| course)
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

    /// Whether `other` moves just as it does, times `sign`. `None` if it does not move in the parts that both have.
    fn is_followed_by(&self, other: &Levels, sign: i64) -> Option<bool> {
        let both = self.levels.iter().zip(other).filter_map(|(own, other)| Some(((*own)?.0, (*other)?.0)));
        let mut both = Vec::from_iter(both);
        both.sort_unstable();
        let widest = both.last()?.0 - both[0].0;
        let apart = Vec::from_iter(both.iter().map(|&(own, other)| other * sign - own));
        let usual = *apart.clone().select_nth_unstable(both.len() / 2).1;
        let follows = Vec::from_iter(apart.iter().map(|&apart| (apart - usual).abs() <= widest / AGREEMENT));
        // Standing still must not pass for following a course that mostly does.
        let ends = [both[0].0, both[0].0 + widest].map(|end| {
            both.iter()
                .zip(&follows)
                .any(|(both, &follows)| follows && (both.0 - end).abs() <= widest / AGREEMENT)
        });
        let is_close = 4 * follows.iter().filter(|&&follows| follows).count() >= 3 * follows.len();
        (widest >= LEAST_MOVE.max(self.noise * ABOVE_NOISE)).then_some(is_close && ends == [true; 2])
    }

    /// Whether most of the series that can tell follow it.
    fn is_shared_by<'a>(&self, others: impl Iterator<Item = &'a Vec<Delay>>, sign: i64) -> bool {
        // A short one may lie in two parts, and see next to nothing of the move between them.
        let is_long = |levels: &Levels| {
            let mut times = levels.iter().flatten().map(|&(_, time)| time);
            times.next().zip(times.next_back()).is_some_and(|(first, last)| last - first >= 2 * self.part)
        };
        let long = others.map(|other| self.levels_of(other)).filter(is_long);
        let votes = long.filter_map(|levels| self.is_followed_by(&levels, sign));
        votes.map(|follows| if follows { 1 } else { -1 }).sum::<i64>() > 0
    }

    /// Between two of these, it has moved by less than counts.
    fn times_of_moves(&self) -> Vec<Range<CaptureTime>> {
        let known = Vec::from_iter(self.levels.into_iter().flatten());
        let (least, mut marked, mut times) = (LEAST_MOVE.max(self.noise * 3), known[0].0, Vec::new());
        for &[(_, start), (level, end)] in known.array_windows() {
            if (level - marked).abs() >= least {
                marked = level;
                // The outermost levels are not heeded, so a move beside one may go on through it.
                let start = if start == known[1].1 { self.first } else { start };
                let is_last = end == known[known.len() - 2].1;
                times.push(start..if is_last { self.first + PARTS as u64 * self.part } else { end });
            }
        }
        times
    }
}
