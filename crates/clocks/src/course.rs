//! Follows the clocks of files that move, from one stretch of evidence to the next.
//!
//! No rate is measured. So no correction goes beyond its evidence: see journal/bugs/clocks-that-drift.md.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, ClockMove, Micros, SECOND, SignedMicros};

use crate::bounds::{Bounds, MANY_CONNECTIONS};
use crate::correction::Correction;
use crate::evidence::{Precedence, Proof};
use crate::excursions;
use crate::solver::Clock;

const MOST_STRETCHES: u64 = 128;
const SHORTEST_STRETCH: Micros = SECOND;
/// Traffic that dates a sudden change less closely is too sparse to follow.
const AT_ONCE: Micros = SECOND.times(30);
/// A stretch has so many connections for each tap but one.
const CONNECTIONS: usize = 12;
/// A drift changes a correction by no more than so many times its error at once.
const DRIFT_ERRORS: u64 = 4;

/// So many in a row show an [excursion](excursions).
const EARLY_COPIES: usize = 16;

/// Precedences in the order of time. It is never empty.
type Stretch<'a> = &'a [Precedence];

/// What is taken off one tap's stamps.
#[derive(Clone, Debug, Default)]
pub struct Course {
    pub first: SignedMicros,
    /// What is then taken off the result, in order. Each holds until the next begins.
    pub changes: Vec<Correction>,
    /// What those changes spoil.
    pub moves: Vec<ClockMove>,
    /// Where the last of those ends that stands for a drift.
    drifted_until: CaptureTime,
}

/// Successive stretches that one set of corrections fits.
struct Run {
    stretches: Range<usize>,
    /// From all but its outermost stretches, in which a move may have begun or ended.
    bounds: Bounds,
}

impl Course {
    /// Takes every precedence, and gives each tap's course. The `clocks` have the corrections that fit most of them.
    ///
    /// Those stay unless `copies_move`, or no one offset fits and the traffic dates the change.
    pub fn all(mut precedences: Vec<Precedence>, clocks: &[Clock], copies_move: bool) -> Vec<Course> {
        precedences.sort_unstable_by_key(|own| own.time);
        let stretches = stretches(&precedences, CONNECTIONS * (clocks.len() - 1));
        let runs = Run::all(&stretches, clocks);
        let mut courses = Course::follow(&stretches, &runs, clocks);
        // What fits most of a moving clock's traffic says nothing of how it began.
        let anew = |(clock, course): (&Clock, &Course)| match course.changes.is_empty() {
            true => *clock,
            false => Clock { correction: SignedMicros::ZERO, doubt: clock.doubt + 1, ..*clock },
        };
        if courses.iter().any(|course| !course.changes.is_empty()) {
            courses =
                Course::follow(&stretches, &runs, &Vec::from_iter(clocks.iter().zip(&courses).map(anew)));
        }
        let is_dated = |own: &ClockMove| {
            (own.is_disorder() || own.grace.is_zero()) && own.span.end - own.span.start <= AT_ONCE
        };
        if !copies_move && !courses.iter().flat_map(|course| &course.moves).any(is_dated) {
            courses = clocks.iter().map(Course::staying).collect();
        }
        let taken = |tap: TapId| courses[usize::from(tap)].first;
        let corrected =
            |own: &Precedence| Precedence { delay: own.delay - taken(own.to) + taken(own.from), ..*own };
        let mut brief = excursions::find(precedences.iter().map(corrected), EARLY_COPIES);
        let is_back = |course: &Course| {
            course.changes.last().is_none_or(|last| last.target.unsigned_abs() < ClockMove::HARMLESS)
        };
        brief.retain(|own| own.taps.iter().all(|&tap| is_back(&courses[tap])));
        excursions::as_moves(&brief, Micros::ZERO).for_each(|(tap, own)| courses[tap].moves.push(own));
        courses
    }

    fn staying(clock: &Clock) -> Course {
        Course { first: clock.correction, ..Course::default() }
    }

    fn follow(stretches: &[Stretch], runs: &[Run], clocks: &[Clock]) -> Vec<Course> {
        let (mut clocks, mut courses) = (clocks.to_vec(), Vec::from_iter(clocks.iter().map(Course::staying)));
        let mut broken = Vec::new();
        for run in runs {
            let targets = run.bounds.keep_or_solve(&clocks);
            for (tap, offset) in run.bounds.offsets(&targets).into_iter().enumerate() {
                match run.stretches.start {
                    0 => courses[tap].first = targets[tap],
                    at if targets[tap] != clocks[tap].correction => {
                        let error = offset.and_then(|offset| offset.error).unwrap_or_default();
                        courses[tap].change(
                            targets[tap],
                            error,
                            stretches[at - 1][0].time,
                            span(stretches[at]),
                        );
                    }
                    _ => {}
                }
                clocks[tap].correction = targets[tap];
            }
            for at in run.stretches.clone() {
                let pairs = bounds_of(&stretches[at..=at], clocks.len()).broken_by(&targets);
                broken.extend(pairs.into_iter().map(|pair| (pair, at)));
            }
        }
        let changes = Vec::from_iter(courses.iter().map(|course| course.changes.len()));
        // A clock that moves within a stretch fits no correction there.
        for ((a, b), at) in broken {
            let course = &mut courses[std::cmp::max_by_key(a, b, |&tap| changes[tap])];
            if changes[a] + changes[b] > 0 {
                let around = &stretches[at.saturating_sub(1)..stretches.len().min(at + 2)];
                let span = around[0][0].time..span(around[around.len() - 1]).end;
                course.moves.push(ClockMove { span, grace: Micros::ZERO });
            }
        }
        courses
    }

    /// The clock has moved in this `stretch`, or in the one before, which began at `since`. The `target` is known but for an `error`.
    fn change(
        &mut self,
        target: SignedMicros,
        error: Micros,
        since: CaptureTime,
        stretch: Range<CaptureTime>,
    ) {
        let last = self.changes.last().copied();
        let new = last.unwrap_or_default().towards(target - self.first, stretch.start);
        self.moves.extend(new.as_moves(since..stretch.end));
        self.changes.push(new);
        // A drift shows only each time that it has crossed the bounds. So it has begun sooner, and goes on for longer.
        let Some(last) = last else { return };
        let (by, time) = (new.target - last.target, new.from - last.from);
        if (by > SignedMicros::ZERO) == (last.target > last.before)
            && (ClockMove::HARMLESS..=error.saturating_mul(DRIFT_ERRORS)).contains(&by.unsigned_abs())
        {
            let grace = time.saturating_mul(ClockMove::HARMLESS.as_micros()) / by.unsigned_abs().as_micros();
            let start = last.from.saturating_sub(2 * time).max(self.drifted_until);
            self.drifted_until = stretch.end.saturating_add(2 * time).max(start);
            let span = start..self.drifted_until;
            self.moves.extend((!span.is_empty()).then_some(ClockMove { span, grace }));
        }
    }
}

impl Run {
    /// A run ends only where its stretches contradict the next one. So a clock that stands still has a single run.
    fn all(stretches: &[Stretch], clocks: &[Clock]) -> Vec<Run> {
        let (mut clocks, mut starts, mut so_far) = (clocks.to_vec(), vec![0], Bounds::none(clocks.len()));
        let fit = |clocks: &mut Vec<Clock>, bounds: &Bounds| {
            let targets = bounds.keep_or_solve(clocks);
            clocks.iter_mut().zip(targets).for_each(|(clock, target)| clock.correction = target);
            bounds.are_kept_by(clocks)
        };
        for at in 0..stretches.len() {
            let bounds = bounds_of(&stretches[at..=at], clocks.len());
            so_far = so_far.with(&bounds);
            if !fit(&mut clocks, &so_far) && at > 0 {
                starts.push(at);
                so_far = bounds;
            }
        }
        starts.push(stretches.len());
        let run = |&[start, end]: &[usize; 2]| {
            let inner =
                start + usize::from(start > 0)..end.saturating_sub(usize::from(end < stretches.len()));
            let used = if inner.is_empty() { start..end } else { inner };
            Run { stretches: start..end, bounds: bounds_of(&stretches[used], clocks.len()) }
        };
        starts.array_windows().map(run).collect()
    }
}

fn bounds_of(stretches: &[Stretch], taps: usize) -> Bounds {
    Bounds::of(taps, Precedence::by_connection(stretches.concat()))
}

fn span(stretch: Stretch) -> Range<CaptureTime> {
    stretch[0].time..stretch[stretch.len() - 1].time
}

/// The last one takes what is too little for another.
fn stretches(sorted: &[Precedence], connections: usize) -> Vec<Stretch<'_>> {
    let Some((first, last)) = sorted.first().zip(sorted.last()) else { return Vec::new() };
    let least = SHORTEST_STRETCH.max((last.time - first.time) / MOST_STRETCHES);
    let (mut starts, mut seen) = (vec![0], Tally::default());
    for (at, own) in sorted.iter().enumerate() {
        if seen.suffices(connections) && own.time >= sorted[starts[starts.len() - 1]].time + least {
            starts.push(at);
            seen = Tally::default();
        }
        seen.add(own);
    }
    if !seen.suffices(connections) && starts.len() > 1 {
        starts.pop();
    }
    starts.push(sorted.len());
    starts.array_windows().map(|&[start, end]| &sorted[start..end]).collect()
}

/// The connections of a stretch.
#[derive(Default)]
struct Tally {
    all: HashSet<u32>,
    by_way: HashMap<(TapId, TapId, Proof), HashSet<u32>>,
    busiest: usize,
    /// How many ways have each number of connections that is too small for a bound.
    lacking: [usize; MANY_CONNECTIONS],
}

impl Tally {
    fn add(&mut self, own: &Precedence) {
        self.all.insert(own.witness);
        let way = self.by_way.entry((own.from, own.to, own.proof)).or_default();
        if way.insert(own.witness) {
            self.busiest = self.busiest.max(way.len());
            self.lacking.get_mut(way.len()).into_iter().for_each(|ways| *ways += 1);
            self.lacking.get_mut(way.len() - 1).into_iter().for_each(|ways| *ways = ways.saturating_sub(1));
        }
    }

    /// A way without a bound would hide a move, so each must have one that has a quarter of the busiest one's connections.
    fn suffices(&self, connections: usize) -> bool {
        self.all.len() >= connections
            && self.lacking.iter().skip(self.busiest.div_ceil(4)).all(|&ways| ways == 0)
    }
}
