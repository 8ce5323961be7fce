//! The latest word of each client on the way from one tap to another, and whether they call a clock wrong.
//!
//! Ten clients are enough. Fewer must have ten connections, and be most of their taps' clients.

use std::collections::{BTreeMap, VecDeque};

use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, ClockMove, MINUTE, Micros, SECOND, SignedMicros};
use foldhash::{HashMap, HashSet};

use crate::bounds::{MANY_CONNECTIONS, WayName, bound_of};
use crate::evidence::{Precedence, Proof};

/// A way keeps so many clients, and takes only a few of each second. So no one moment moves a clock.
const CLIENTS: usize = 48;
pub(crate) const CLIENTS_A_SECOND: usize = 6;
const FORGET_CLIENTS: Micros = MINUTE.times(10);

/// A client counts among a tap's for so long after its last word.
pub(crate) const PRESENCE: Micros = SECOND.times(30);

#[derive(Default)]
pub(crate) struct Way {
    clients: Words,
    /// They stand in for too few clients.
    connections: Words,
    /// What the clients bound, unless they have changed since.
    bound: Option<Option<SignedMicros>>,
}

/// In the order of time.
#[derive(Default)]
struct Words(VecDeque<Word>);

#[derive(Clone, Copy)]
struct Word {
    witness: u32,
    connection: u32,
    time: CaptureTime,
    /// On the clocks as they were corrected then.
    delay: SignedMicros,
    /// How much more was taken off the second tap's stamps than off the first's.
    taken: SignedMicros,
}

/// Enough clients have shown effects before their causes.
#[derive(Clone, Copy)]
pub(crate) struct Accusation {
    /// The time of the first that did.
    pub since: CaptureTime,
    /// That of the word before it, if there is one.
    pub after: CaptureTime,
    /// What the words bound from then on, on the corrected clocks.
    pub most: SignedMicros,
}

pub(crate) type Clients = HashSet<u32>;

/// The clients that each tap has of late shared with any other.
pub(crate) struct TapClients(HashMap<TapId, Clients>);

impl TapClients {
    /// Only the ways past a tap that `is_wanted` are looked at.
    pub fn of(ways: &BTreeMap<WayName, Way>, newest: CaptureTime, is_wanted: impl Fn(TapId) -> bool) -> Self {
        let mut all = HashMap::<_, Clients>::default();
        for (&(from, to, _), way) in ways {
            for tap in [from, to].into_iter().filter(|&tap| is_wanted(tap)) {
                all.entry(tap).or_default().extend(way.witnesses_since(newest.saturating_sub(PRESENCE)));
            }
        }
        TapClients(all)
    }

    /// Whether `some` clients are most of those that the tap has.
    pub fn are_most(&self, some: &Clients, tap: TapId) -> bool {
        some.len() > self.0.get(&tap).map_or(0, |all| all.difference(some).count())
    }

    /// Whether a few clients may move a clock of that way. One alone never does.
    pub fn may_move(&self, few: &Clients, (from, to, _): WayName) -> bool {
        few.len() > 1 && self.are_most(few, from) && self.are_most(few, to)
    }
}

impl Way {
    /// A client counts once, with its latest word, and so does a connection. A client has one word a second.
    pub fn add(
        &mut self,
        Precedence { witness, connection, time, delay, .. }: Precedence,
        taken: SignedMicros,
    ) {
        let (second, words) = (time.floor(SECOND), &self.clients.0);
        let is_new = words.iter().all(|own| own.witness != witness || own.time < second);
        let alike = words.iter().filter(|own| own.time.floor(SECOND) == second);
        if is_new && alike.count() < CLIENTS_A_SECOND {
            let word = Word { witness, connection, time, delay, taken };
            self.clients.replace(word, |own| own.witness == witness);
            self.connections.replace(word, |own| own.connection == connection);
            self.bound = None;
        }
    }

    /// Drops what is old, or was seen under other corrections than those that now differ by `taken`. Returns whether any is left.
    pub fn forget(&mut self, newest: CaptureTime, taken: SignedMicros) -> bool {
        let since = newest.saturating_sub(FORGET_CLIENTS);
        self.retain(|own| own.time >= since && own.taken.abs_diff(taken) < ClockMove::HARMLESS);
        !self.clients.0.is_empty()
    }

    pub fn forget_before(&mut self, time: CaptureTime) {
        self.retain(|own| own.time >= time);
    }

    fn retain(&mut self, is_kept: impl Fn(&Word) -> bool) {
        let count = self.clients.0.len();
        self.clients.0.retain(&is_kept);
        self.connections.0.retain(&is_kept);
        self.bound = self.bound.filter(|_| self.clients.0.len() == count);
    }

    /// On the uncorrected clocks.
    pub fn bound(&mut self, name: WayName, taps: &TapClients) -> Option<SignedMicros> {
        let of_many = *self.bound.get_or_insert_with(|| self.clients.bound(name.2, CaptureTime::ZERO));
        of_many.or_else(|| self.bound_of_few(name, CaptureTime::ZERO, taps))
    }

    pub fn bound_since(&self, name: WayName, time: CaptureTime, taps: &TapClients) -> Option<SignedMicros> {
        self.clients.bound(name.2, time).or_else(|| self.bound_of_few(name, time, taps))
    }

    /// It is no less than two clients have last shown, so that one cannot set it with many connections.
    fn bound_of_few(&self, name: WayName, time: CaptureTime, taps: &TapClients) -> Option<SignedMicros> {
        let bound = self.connections.bound(name.2, time)?;
        let mut latest = self.clients.uncorrected(time);
        latest.sort_unstable();
        taps.may_move(&self.witnesses_since(time).collect(), name).then(|| bound.max(latest[1]))
    }

    pub fn witnesses_since(&self, time: CaptureTime) -> impl ExactSizeIterator<Item = u32> {
        self.clients.since(time).map(|own| own.witness)
    }

    /// How many clients have last shown an effect that is early by more than `tolerance`.
    pub fn early_since(&self, time: CaptureTime, tolerance: SignedMicros) -> usize {
        self.clients.since(time).filter(|own| own.delay < -tolerance).count()
    }

    /// Effects count that are early by more than `tolerance`. A correction that has changed to `taken` since a word may have
    /// followed a move of the clock, or have mended an older error, so the word must be early in both cases.
    ///
    /// If only a few clients accuse, with many connections, `are_enough` decides by the present ones whose latest word is early.
    pub fn accusation(
        &self,
        proof: Proof,
        taken: SignedMicros,
        tolerance: SignedMicros,
        are_enough: impl FnOnce(&Clients) -> bool,
    ) -> Option<Accusation> {
        let delay = |own: &Word| own.delay.max(own.delay + own.taken - taken);
        let is_early = |own: &Word| delay(own) < -tolerance;
        let of = |Words(words): &Words| {
            let first = words.iter().position(is_early)?;
            words.range(first..).filter(|own| is_early(own)).nth(MANY_CONNECTIONS - 1)?;
            let most = bound_of(proof, words.range(first..).map(delay).collect())?;
            let [since, after] = [first, first.saturating_sub(1)].map(|at| words[at].time);
            (most < -tolerance).then_some(Accusation { since, after, most })
        };
        let present = self.clients.0.back()?.time.saturating_sub(PRESENCE);
        let few = || self.clients.since(present).filter(|own| is_early(own)).map(|own| own.witness).collect();
        of(&self.clients).or_else(|| of(&self.connections).filter(|_| are_enough(&few())))
    }
}

impl Words {
    fn replace(&mut self, new: Word, is_replaced: impl Fn(&Word) -> bool) {
        self.0.retain(|own| !is_replaced(own));
        let at = self.0.partition_point(|own| own.time <= new.time);
        self.0.insert(at, new);
        self.0.drain(..self.0.len().saturating_sub(CLIENTS));
    }

    fn since(&self, time: CaptureTime) -> impl ExactSizeIterator<Item = &Word> {
        self.0.range(self.0.partition_point(|own| own.time < time)..)
    }

    fn uncorrected(&self, since: CaptureTime) -> Vec<SignedMicros> {
        self.since(since).map(|own| own.delay + own.taken).collect()
    }

    fn bound(&self, proof: Proof, since: CaptureTime) -> Option<SignedMicros> {
        bound_of(proof, self.uncorrected(since))
    }
}
