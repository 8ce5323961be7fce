//! Follows the clocks of files that move, from one stretch of evidence to the next.
//!
//! No rate is measured. So no correction goes beyond its evidence: see journal/bugs/clocks-that-drift.md.

use std::collections::HashSet;
use std::ops::Range;

use crosstap_timing::{CaptureTime, ClockMove, Micros, SECOND, SignedMicros};

use crate::bounds::Bounds;
use crate::correction::Correction;
use crate::evidence::Precedence;
use crate::solver::Clock;

const MOST_STRETCHES: u64 = 128;
const SHORTEST_STRETCH: Micros = SECOND;
/// Traffic that dates a sudden change less closely is too sparse to follow.
const AT_ONCE: Micros = SECOND.times(30);
/// A stretch has so many connections for each tap but one.
const CONNECTIONS: usize = 12;

/// What is taken off one tap's stamps.
#[derive(Clone, Debug, Default)]
pub struct Course {
    pub first: SignedMicros,
    /// What is then taken off the result, in order. Each holds until the next begins.
    pub changes: Vec<Correction>,
    /// What those changes spoil.
    pub moves: Vec<ClockMove>,
}

impl Course {
    /// Takes every precedence, and gives each tap's course. The `clocks` have the corrections that fit most of them.
    ///
    /// Answers scatter too much for small changes. So those corrections stay unless `copies_move`, or a change is sudden.
    pub fn all(precedences: Vec<Precedence>, clocks: &[Clock], copies_move: bool) -> Vec<Course> {
        let courses = Course::follow(precedences, clocks);
        let is_sudden = |own: &ClockMove| own.grace.is_zero() && own.span.end - own.span.start <= AT_ONCE;
        if copies_move || courses.iter().flat_map(|course| &course.moves).any(is_sudden) {
            return courses;
        }
        clocks.iter().map(Course::staying).collect()
    }

    fn staying(clock: &Clock) -> Course {
        Course { first: clock.correction, ..Course::default() }
    }

    fn follow(mut precedences: Vec<Precedence>, clocks: &[Clock]) -> Vec<Course> {
        precedences.sort_unstable_by_key(|own| own.time);
        let (mut clocks, mut courses) = (clocks.to_vec(), Vec::from_iter(clocks.iter().map(Course::staying)));
        let mut earlier: Option<CaptureTime> = None;
        for stretch in stretches(&precedences, CONNECTIONS * (clocks.len() - 1)) {
            let span = stretch[0].time..stretch[stretch.len() - 1].time;
            let bounds = Bounds::of(clocks.len(), Precedence::by_connection(stretch.to_vec()));
            let targets = match bounds.are_kept_by(&clocks) {
                true => clocks.iter().map(|clock| clock.correction).collect(),
                false => bounds.solve(&clocks),
            };
            for ((clock, course), target) in clocks.iter_mut().zip(&mut courses).zip(targets) {
                match earlier {
                    None => course.first = target,
                    Some(since) if target != clock.correction => course.change(target, since, span.clone()),
                    Some(_) => {}
                }
                clock.correction = target;
            }
            earlier = Some(span.start);
        }
        courses
    }

    /// The clock has moved in this `stretch`, or in the one before, which began at `since`.
    fn change(&mut self, target: SignedMicros, since: CaptureTime, stretch: Range<CaptureTime>) {
        let new =
            self.changes.last().copied().unwrap_or_default().towards(target - self.first, stretch.start);
        self.moves.extend(new.as_moves(since..stretch.end));
        self.changes.push(new);
    }
}

/// The last one takes what is too little for another.
fn stretches(sorted: &[Precedence], connections: usize) -> Vec<&[Precedence]> {
    let Some((first, last)) = sorted.first().zip(sorted.last()) else { return Vec::new() };
    let least = SHORTEST_STRETCH.max((last.time - first.time) / MOST_STRETCHES);
    let (mut starts, mut seen) = (vec![0], HashSet::new());
    for (at, own) in sorted.iter().enumerate() {
        if seen.len() >= connections && own.time >= sorted[starts[starts.len() - 1]].time + least {
            starts.push(at);
            seen.clear();
        }
        seen.insert(own.connection);
    }
    if seen.len() < connections && starts.len() > 1 {
        starts.pop();
    }
    starts.push(sorted.len());
    starts.array_windows().map(|&[start, end]| &sorted[start..end]).collect()
}
