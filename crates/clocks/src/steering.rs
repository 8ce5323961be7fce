//! Follows running clocks by the latest evidence.

use std::collections::{BTreeMap, VecDeque};

use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, ClockMove, MINUTE, Micros, SECOND, SignedMicros};
use foldhash::HashMap;

use crate::bounds::{Bounds, bound_of};
use crate::correction::{Correction, Finding};
use crate::evidence::{Evidence, Level, Precedence, Proof};
use crate::excursions;
use crate::moves::{COPIES, Delay, Delays, without_overlaps};
use crate::solver::Clock;

/// A way keeps so many connections, and takes only a few of each second. So no one moment moves a clock.
const CONNECTIONS: usize = 48;
const CONNECTIONS_A_SECOND: usize = 6;
const FORGET_CONNECTIONS: Micros = MINUTE.times(10);
/// A series has a level for each such time, of which it keeps the latest few. Older ones are thinned.
const LEVEL: Micros = SECOND.times(2);
const RECENT_LEVELS: usize = 24;
const FORGET_SERIES: Micros = SECOND.times(30);
/// A way between two taps follows so many series.
const MOST_SERIES: usize = 32;

#[derive(Default)]
pub struct Steering {
    /// On the uncorrected clocks.
    ways: BTreeMap<(TapId, TapId, Proof), Way>,
    /// On the clocks without their large corrections, which tell of themselves and would pass for moves.
    delays: Delays,
    large: Vec<LargeChanges>,
    /// Also on those, for the time of the recent levels. Each way's are in order.
    copies: BTreeMap<(TapId, TapId), VecDeque<Precedence>>,
    /// Each series' connection, and when that last showed anything.
    connections: HashMap<u32, u32>,
    last_seen: HashMap<u32, CaptureTime>,
    newest: CaptureTime,
}

#[derive(Default)]
struct Way {
    /// In the order of time.
    latest: VecDeque<Precedence>,
    /// What they bound, unless they have changed since.
    bound: Option<Option<SignedMicros>>,
}

/// The part of a review whose work grows with the cube of the taps, so that another thread can do it.
pub struct Review {
    ways: BTreeMap<(TapId, TapId, Proof), SignedMicros>,
    moves: BTreeMap<usize, Vec<ClockMove>>,
    clocks: Vec<Clock>,
    limit: Micros,
}

impl Review {
    /// Says of each tap what to take off its stamps, and when its corrected clock has moved.
    pub fn findings(self) -> Vec<Finding> {
        let Review { ways, mut moves, clocks, limit } = self;
        let bounds = Bounds::of_ways(clocks.len(), ways);
        let targets = bounds.solve(&clocks);
        let finding = |(tap, (target, offset)): (_, (&SignedMicros, _))| Finding {
            target: (*target).clamp(-limit.signed(), limit.signed()),
            offset,
            moves: moves.remove(&tap).unwrap_or_default(),
        };
        targets.iter().zip(bounds.offsets(&targets)).enumerate().map(finding).collect()
    }
}

/// The share of a tap's correction that has come by large changes.
#[derive(Clone, Copy, Default)]
struct LargeChanges {
    earlier: SignedMicros,
    latest: Correction,
}

impl LargeChanges {
    fn follow(&mut self, correction: Correction) {
        if correction != self.latest {
            *self = LargeChanges { earlier: self.with(correction.before), latest: correction };
        }
    }

    /// When the whole correction has reached `taken`.
    fn with(self, taken: SignedMicros) -> SignedMicros {
        if self.latest.is_large() { self.earlier + taken - self.latest.before } else { self.earlier }
    }

    fn at(self, time: CaptureTime) -> SignedMicros {
        self.with(self.latest.taken_at(time))
    }
}

impl Steering {
    /// The time of the latest evidence.
    pub fn newest(&self) -> CaptureTime {
        self.newest
    }

    /// `corrections` are what each tap took off its stamps. Evidence of any other tap is ignored.
    pub fn add(&mut self, Evidence { precedences, levels }: Evidence, corrections: &[Correction]) {
        let taken = |tap: TapId, time| Some(corrections.get(usize::from(tap))?.taken_at(time));
        for own in precedences {
            let effect = own.time.saturating_add_signed(own.delay);
            let Some((from, to)) = taken(own.from, own.time).zip(taken(own.to, effect)) else { continue };
            self.newest = self.newest.max(own.time);
            self.add_copies(own);
            let way = self.ways.entry((own.from, own.to, own.proof)).or_default();
            way.add(Precedence { delay: own.delay + to - from, ..own });
        }
        self.large.resize_with(corrections.len(), LargeChanges::default);
        self.large.iter_mut().zip(corrections).for_each(|(large, &correction)| large.follow(correction));
        for mut level in
            levels.into_iter().filter(|own| usize::from(own.from.max(own.to)) < corrections.len())
        {
            let ([from, to], own) =
                ([level.from, level.to].map(|tap| self.large[usize::from(tap)]), &mut level.delay);
            own.delay += to.at(own.time.saturating_add_signed(own.delay)) - from.at(own.time);
            self.add_level(level);
        }
    }

    fn add_copies(&mut self, new: Precedence) {
        if new.proof != Proof::Answer {
            let all = self.copies.entry((new.from, new.to)).or_default();
            let end_of = |time| all.partition_point(|own| own.time < time);
            let second = new.time.floor(SECOND);
            if end_of(second + SECOND) - end_of(second) < 2 * CONNECTIONS_A_SECOND {
                all.insert(end_of(new.time), new);
            }
        }
    }

    fn add_level(&mut self, Level { from, to, connection, series, delay }: Level) {
        let all = self.delays.0.entry((from.into(), to.into())).or_default();
        if all.len() >= MOST_SERIES && series != COPIES && !all.contains_key(&series) {
            // The one that has been silent for longest makes room, unless it may yet go on.
            let last_seen = |series: &u32| self.last_seen.get(self.connections.get(series)?).copied();
            let oldest = all.keys().filter(|&&own| own != COPIES).map(|own| (last_seen(own), *own)).min();
            let Some((_, oldest)) =
                oldest.filter(|&(seen, _)| seen < Some(delay.time.saturating_sub(2 * LEVEL)))
            else {
                return;
            };
            all.remove(&oldest);
        }
        self.connections.insert(series, connection);
        self.last_seen
            .entry(connection)
            .and_modify(|last| *last = delay.time.max(*last))
            .or_insert(delay.time);
        let levels = all.entry(series).or_default();
        let slot = |own: &Delay| own.time.floor(LEVEL);
        match levels.binary_search_by_key(&slot(&delay), slot) {
            Ok(at) => levels[at] = levels[at].least(delay),
            Err(at) => levels.insert(at, delay),
        }
        if levels.len() > 4 * RECENT_LEVELS {
            thin(levels);
        }
    }

    /// Gathers what is known of the `clocks`. None will be corrected by more than `limit`.
    pub fn review(&mut self, clocks: Vec<Clock>, limit: Micros) -> Review {
        self.forget();
        let ways = self.ways.iter_mut().filter_map(|(&name, way)| Some((name, way.bound(name.2)?))).collect();
        Review { ways, moves: self.find_moves(), clocks, limit }
    }

    /// The latest levels show a quick move soon, and all of them a slow drift.
    fn find_moves(&self) -> BTreeMap<usize, Vec<ClockMove>> {
        let since = self.newest.saturating_sub(LEVEL * RECENT_LEVELS as u64);
        let mut moves = self.delays.since(since).find_moves();
        for (tap, slow) in self.delays.find_moves() {
            // Over so long a time, a quick move that was found in its own would pass for a long one.
            moves.entry(tap).or_insert_with(|| slow.into_iter().filter(|own| !own.grace.is_zero()).collect());
        }
        // One that has not both begun and ended is a step or an offset. A precedence stands for all of a connection's copies in a batch.
        let ended = self.copies.values().flat_map(|all| {
            let is_sound = |own: &Precedence| own.delay >= SignedMicros::ZERO;
            let end = all.iter().rposition(is_sound).map_or(0, |at| at + 1);
            all.iter().take(end).copied().skip_while(move |own| !is_sound(own))
        });
        for (tap, brief) in excursions::as_moves(&excursions::find(ended, 1), LEVEL) {
            let all = moves.entry(tap).or_default();
            *all = without_overlaps([std::mem::take(all), vec![brief]].concat());
        }
        moves
    }

    fn forget(&mut self) {
        let since = self.newest.saturating_sub(LEVEL * RECENT_LEVELS as u64);
        self.copies.retain(|_, all| {
            all.drain(..all.partition_point(|own| own.time < since));
            !all.is_empty()
        });
        let since = self.newest.saturating_sub(FORGET_CONNECTIONS);
        self.ways.retain(|_, way| {
            while way.latest.pop_front_if(|own| own.time < since).is_some() {
                way.bound = None;
            }
            !way.latest.is_empty()
        });
        let since = self.newest.saturating_sub(FORGET_SERIES);
        self.last_seen.retain(|_, last| *last >= since);
        self.connections.retain(|_, connection| self.last_seen.contains_key(connection));
        self.delays.0.retain(|_, all| {
            all.retain(|series, _| *series == COPIES || self.connections.contains_key(series));
            !all.is_empty()
        });
    }
}

/// Halves the older levels where they lie closest, so that they stay evenly spread.
fn thin(levels: &mut Vec<Delay>) {
    let recent = levels.split_off(levels.len() - RECENT_LEVELS);
    let (first, part) = (levels[0].time, (recent[0].time - levels[0].time) / (2 * RECENT_LEVELS as u64));
    let parts = levels.chunk_by(|a, b| (a.time - first) / part == (b.time - first) / part);
    *levels = parts.filter_map(|alike| alike.iter().copied().reduce(Delay::least)).chain(recent).collect();
}

impl Way {
    /// A connection counts once, with its latest word.
    fn add(&mut self, new: Precedence) {
        let second = new.time.floor(SECOND);
        let is_new = self.latest.iter().all(|own| own.connection != new.connection || own.time < second);
        let alike = self.latest.iter().filter(|own| own.time.floor(SECOND) == second);
        if is_new && alike.count() < CONNECTIONS_A_SECOND {
            self.latest.retain(|own| own.connection != new.connection);
            self.latest.insert(self.latest.partition_point(|own| own.time <= new.time), new);
            self.latest.drain(..self.latest.len().saturating_sub(CONNECTIONS));
            self.bound = None;
        }
    }

    fn bound(&mut self, proof: Proof) -> Option<SignedMicros> {
        *self.bound.get_or_insert_with(|| bound_of(proof, self.latest.iter().map(|own| own.delay).collect()))
    }
}
