//! Follows running clocks by the latest evidence.
//!
//! A correction changes only when a way [accuses](Way::accusation) a clock, and then by what has been seen since. So an idle route
//! neither vouches for a clock nor moves one.

use std::collections::{BTreeMap, VecDeque};

use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, ClockMove, Micros, SECOND, SignedMicros};
use foldhash::{HashMap, HashSet};

use crate::bounds::{Bounds, MANY_CONNECTIONS, ROUNDING, WayBounds, WayName, Weight};
use crate::correction::{Correction, Finding};
use crate::evidence::{Evidence, Level, Precedence, Proof};
use crate::excursions;
use crate::moves::{COPIES, Delay, Delays, Follower, without_overlaps};
use crate::solver::Clock;
use crate::ways::{CLIENTS_A_SECOND, TapClients, Way};

/// A series has a level for each such time, of which it keeps the latest few. Older ones are thinned.
const LEVEL: Micros = SECOND.times(2);
const RECENT_LEVELS: usize = 24;
const FORGET_SERIES: Micros = SECOND.times(30);
/// A way between two taps follows so many series.
const MOST_SERIES: usize = 32;

#[derive(Default)]
pub struct Steering {
    ways: BTreeMap<WayName, Way>,
    /// For each way that accuses a clock, until when others may catch up with it.
    patience: BTreeMap<WayName, CaptureTime>,
    /// On the clocks without their large corrections, which tell of themselves and would pass for moves.
    delays: Delays,
    large: Vec<LargeChanges>,
    /// Also on those, for the time of the recent levels. Each way's are in order.
    copies: BTreeMap<(TapId, TapId), VecDeque<Precedence>>,
    /// Each series' connection and witness, and when that connection last showed anything.
    connections: HashMap<u32, (u32, u32)>,
    last_seen: HashMap<u32, CaptureTime>,
    newest: CaptureTime,
}

/// The part of a review whose work grows with the cube of the taps, so that another thread can do it.
pub struct Review {
    ways: WayBounds,
    may_correct: bool,
    moves: BTreeMap<usize, Vec<ClockMove>>,
    clocks: Vec<Clock>,
    limit: Micros,
}

impl Review {
    /// Says of each tap what to take off its stamps, and when its corrected clock has moved.
    pub fn findings(self) -> Vec<Finding> {
        let Review { ways, may_correct, mut moves, clocks, limit } = self;
        let bounds = Bounds::of_ways(clocks.len(), ways);
        let targets = if may_correct {
            bounds.solve(&clocks)
        } else {
            clocks.iter().map(|own| own.correction).collect()
        };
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
            way.add(own, to - from);
        }
        self.large.resize_with(corrections.len(), LargeChanges::default);
        self.large.iter_mut().zip(corrections).for_each(|(large, &correction)| large.follow(correction));
        for mut level in
            levels.into_iter().filter(|own| usize::from(own.from.max(own.to)) < corrections.len())
        {
            let ([from, to], own) =
                ([level.from, level.to].map(|tap| self.large[usize::from(tap)]), &mut level.delay);
            own.delay += to.at(own.time.saturating_add_signed(own.delay)) - from.at(own.time);
            self.newest = self.newest.max(own.time);
            self.add_level(level);
        }
    }

    fn add_copies(&mut self, new: Precedence) {
        if new.proof != Proof::Answer {
            let all = self.copies.entry((new.from, new.to)).or_default();
            let end_of = |time| all.partition_point(|own| own.time < time);
            let second = new.time.floor(SECOND);
            if end_of(second + SECOND) - end_of(second) < 2 * CLIENTS_A_SECOND {
                all.insert(end_of(new.time), new);
            }
        }
    }

    fn add_level(&mut self, Level { from, to, connection, witness, series, delay }: Level) {
        let all = self.delays.0.entry((from.into(), to.into())).or_default();
        if all.len() >= MOST_SERIES && series != COPIES && !all.contains_key(&series) {
            // The one that has been silent for longest makes room, unless it may yet go on.
            let last_seen = |series: &u32| self.last_seen.get(&self.connections.get(series)?.0).copied();
            let oldest = all.keys().filter(|&&own| own != COPIES).map(|own| (last_seen(own), *own)).min();
            let Some((_, oldest)) =
                oldest.filter(|&(seen, _)| seen < Some(delay.time.saturating_sub(2 * LEVEL)))
            else {
                return;
            };
            all.remove(&oldest);
        }
        self.connections.insert(series, (connection, witness));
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
        self.ways.retain(|&name, way| way.forget(self.newest, taken_on(name, &clocks)));
        let taps = TapClients::of(&self.ways, self.newest, |_| true);
        let all =
            self.ways.iter_mut().filter_map(|(&name, way)| Some((name, way.bound(name, &taps)?))).collect();
        let accusers = self.accusers(&clocks, &all, &taps);
        let (ways, may_correct) = match accusers.values().max() {
            Some(&since) => {
                let ways = self.bounds_since(since, &accusers, &taps);
                let may_correct = !self.awaits_others(since, &accusers, &ways);
                (ways, may_correct)
            }
            None => (all, false),
        };
        Review { ways, may_correct, moves: self.find_moves(&taps), clocks, limit }
    }

    /// The ways that call a clock wrong, and since when each has. `all` are the bounds of all ways.
    fn accusers(
        &mut self,
        clocks: &[Clock],
        all: &WayBounds,
        taps: &TapClients,
    ) -> BTreeMap<WayName, CaptureTime> {
        let accusation = |(&name @ (from, to, proof), way): (&WayName, &Way)| {
            let (taken, tolerance) = (taken_on(name, clocks), SignedMicros::from_micros(ROUNDING));
            let own = way.accusation(proof, taken, tolerance, |few| taps.may_move(few, name))?;
            let counts = match Weight::of(name, own.most, all) {
                Weight::Void => false,
                Weight::Doubtful => {
                    [from, to].iter().any(|&tap| !clocks[usize::from(tap)].correction.is_zero())
                }
                Weight::Proved => true,
            };
            counts.then_some((name, own.since))
        };
        let accusers = BTreeMap::from_iter(self.ways.iter().filter_map(accusation));
        self.patience.retain(|name, _| accusers.contains_key(name));
        for (&name, &since) in &accusers {
            self.patience.entry(name).or_insert(self.newest + self.newest.saturating_since(since));
        }
        accusers
    }

    /// A clock may have moved at that time, so nothing older speaks for it. An accuser that is still in use keeps all its words.
    fn bounds_since(
        &self,
        since: CaptureTime,
        accusers: &BTreeMap<WayName, CaptureTime>,
        taps: &TapClients,
    ) -> WayBounds {
        let current = self.ways.iter().filter(|(_, way)| way.witnesses_since(since).len() > 0);
        let bound = |(&name, way): (&WayName, &Way)| {
            Some((name, way.bound_since(name, accusers.get(&name).copied().unwrap_or(since), taps)?))
        };
        current.filter_map(bound).collect()
    }

    /// Whether a way past an accused tap is in use, but has too few clients yet to say which clock is wrong, or by how much. It
    /// gets as long again as the accuser took.
    fn awaits_others(
        &self,
        since: CaptureTime,
        accusers: &BTreeMap<WayName, CaptureTime>,
        bounds: &WayBounds,
    ) -> bool {
        let accused = HashSet::from_iter(accusers.keys().flat_map(|&(from, to, _)| [from, to]));
        let is_awaited = |(name @ (from, to, _), way): (&WayName, &Way)| {
            (accused.contains(from) || accused.contains(to))
                && !accusers.contains_key(name)
                && !bounds.contains_key(name)
                && way.witnesses_since(since).len() > 0
        };
        self.patience.values().all(|&until| self.newest < until) && self.ways.iter().any(is_awaited)
    }

    /// The latest levels show a quick move soon, and all of them a slow drift.
    fn find_moves(&self, taps: &TapClients) -> BTreeMap<usize, Vec<ClockMove>> {
        let since = self.newest.saturating_sub(LEVEL * RECENT_LEVELS as u64);
        let mut moves =
            self.delays.since(since).find_moves_shown_by(|tap, all| self.are_enough(tap, all, taps));
        for (tap, slow) in self.delays.find_moves_shown_by(|tap, all| self.are_enough(tap, all, taps)) {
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

    /// Whether the series that show a move of a tap's clock are those of many clients, or of most that it has.
    fn are_enough(&self, tap: usize, followers: &[Follower], taps: &TapClients) -> bool {
        let mut witnesses = HashSet::default();
        for &Follower { way: (from, to), series } in followers {
            match series {
                COPIES => witnesses.extend(
                    self.copies
                        .get(&(from as TapId, to as TapId))
                        .into_iter()
                        .flatten()
                        .map(|own| own.witness),
                ),
                _ => witnesses.extend(self.connections.get(&series).map(|&(_, witness)| witness)),
            }
        }
        witnesses.len() >= MANY_CONNECTIONS || taps.are_most(&witnesses, tap as TapId)
    }

    fn forget(&mut self) {
        let since = self.newest.saturating_sub(LEVEL * RECENT_LEVELS as u64);
        self.copies.retain(|_, all| {
            all.drain(..all.partition_point(|own| own.time < since));
            !all.is_empty()
        });
        let since = self.newest.saturating_sub(FORGET_SERIES);
        self.last_seen.retain(|_, last| *last >= since);
        self.connections.retain(|_, (connection, _)| self.last_seen.contains_key(connection));
        self.delays.0.retain(|_, all| {
            all.retain(|series, _| *series == COPIES || self.connections.contains_key(series));
            !all.is_empty()
        });
    }
}

/// How much more is taken off the stamps of a way's second tap than off those of its first.
fn taken_on((from, to, _): WayName, clocks: &[Clock]) -> SignedMicros {
    clocks[usize::from(to)].correction - clocks[usize::from(from)].correction
}

/// Halves the older levels where they lie closest, so that they stay evenly spread.
fn thin(levels: &mut Vec<Delay>) {
    let recent = levels.split_off(levels.len() - RECENT_LEVELS);
    let (first, part) = (levels[0].time, (recent[0].time - levels[0].time) / (2 * RECENT_LEVELS as u64));
    let parts = levels.chunk_by(|a, b| (a.time - first) / part == (b.time - first) / part);
    *levels = parts.filter_map(|alike| alike.iter().copied().reduce(Delay::least)).chain(recent).collect();
}
