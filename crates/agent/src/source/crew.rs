//! The threads that help a live feed's own thread, while frames come fast.
//!
//! They only read the rings and parse. The feed's thread still takes everything, in order, so the clock map, darkness,
//! fragments and the order of mirrors see exactly what they would see without help.

#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use crosstap_feed::{LiveFeed, ParsedAhead, Round};
use crosstap_packet::LiveFrame;
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};

/// A thread takes this many frames at a time: a *piece*.
const PIECE_FRAMES: usize = 2048;
/// So many pieces may be parsed ahead of the feed. They take 12 MiB.
const PIECES: usize = 64;
/// More would only wait for the feed's thread.
const MOST_THREADS: usize = 5;

/// A pool of parsing threads, which sleep while it is not used.
pub struct Crew {
    pool: ThreadPool,
    pieces: Vec<Mutex<ParseJob>>,
    /// How many have been used. They take turns, since each keeps the memory that it has once lent to the feed.
    turns: AtomicUsize,
}

/// It is locked for as long as it is being parsed.
#[derive(Default)]
struct ParseJob {
    state: State,
    parsed: ParsedAhead,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Untouched,
    Parsed,
    Pushed,
}

impl Crew {
    /// How many threads are worth running beside a feed's own. It follows the process's affinity and CPU quota.
    pub fn spare_cores() -> usize {
        std::thread::available_parallelism().map_or(0, |cores| MOST_THREADS.min(cores.get() - 1))
    }

    /// `None` on a single core.
    pub fn for_this_host() -> Result<Option<Crew>, ThreadPoolBuildError> {
        Some(Crew::spare_cores()).filter(|&cores| cores > 0).map(Crew::new).transpose()
    }

    fn new(threads: usize) -> Result<Crew, ThreadPoolBuildError> {
        let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "crew".into()).build()?;
        Ok(Crew { pool, pieces: (0..PIECES).map(|_| Mutex::default()).collect(), turns: AtomicUsize::new(0) })
    }

    /// Runs `own` on this thread and `other` on one of the crew's, and returns what that gives.
    pub fn beside<T: Send>(&self, own: impl FnOnce(), other: impl FnOnce() -> T + Send) -> T {
        let mut result = None;
        self.pool.in_place_scope(|scope| {
            scope.spawn(|_| result = Some(other()));
            own();
        });
        result.expect("a scope waits for its tasks")
    }

    /// Shares the jobs among the crew's threads, and waits for all.
    pub fn for_each<T: Send>(&self, jobs: &mut [T], run: impl Fn(&mut T) + Send + Sync) {
        self.pool.install(|| jobs.par_iter_mut().for_each(run));
    }

    /// Gives the feed `frames(0..count)`, as a round would.
    pub fn push<'f, I: ExactSizeIterator<Item = LiveFrame<'f>>>(
        &self,
        feed: &mut LiveFeed,
        count: usize,
        frames: impl Fn(Range<usize>) -> I + Sync,
    ) {
        for first in (0..count).step_by(PIECES * PIECE_FRAMES) {
            self.push_pieces(feed, first..count.min(first + PIECES * PIECE_FRAMES), &frames);
        }
    }

    fn push_pieces<'f, I: ExactSizeIterator<Item = LiveFrame<'f>>>(
        &self,
        feed: &mut LiveFeed,
        places: Range<usize>,
        frames: impl Fn(Range<usize>) -> I + Sync,
    ) {
        let count = places.len().div_ceil(PIECE_FRAMES);
        let turn = self.turns.fetch_add(count, Ordering::Relaxed) % PIECES;
        let pieces = Vec::from_iter(self.pieces.iter().cycle().skip(turn).take(count));
        let start = |index: usize| places.end.min(places.start + index * PIECE_FRAMES);
        pieces.iter().for_each(|piece| piece.lock().state = State::Untouched);
        let (next, parse) = (AtomicUsize::new(0), feed.parser());
        // Returns false once every piece has been offered to a thread.
        let parse_next = || {
            let index = next.fetch_add(1, Ordering::Relaxed);
            if let Some(mut piece) = pieces.get(index).and_then(|piece| piece.try_lock())
                && piece.state == State::Untouched
            {
                parse(&mut piece.parsed, frames(start(index)..start(index + 1)));
                piece.state = State::Parsed;
            }
            index < pieces.len()
        };
        self.pool.in_place_scope(|scope| {
            (0..self.pool.current_num_threads()).for_each(|_| scope.spawn(|_| while parse_next() {}));
            for (index, piece) in pieces.iter().enumerate() {
                // Rather than wait for a piece, this thread parses a later one.
                while piece.is_locked() && parse_next() {}
                let mut piece = piece.lock();
                let (first, end) = (start(index), start(index + 1));
                match std::mem::replace(&mut piece.state, State::Pushed) {
                    State::Parsed => feed.handle_parsed(&piece.parsed, end - first, |some| {
                        frames(first + some.start..first + some.end)
                    }),
                    _ => feed.handle_round(Round::of(frames(first..end))),
                }
            }
        });
    }
}
