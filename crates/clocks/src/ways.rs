//! The latest word of each client on the way from one tap to another, and whether they call a clock wrong.

use std::collections::VecDeque;

use crosstap_timing::{CaptureTime, ClockMove, MINUTE, Micros, SECOND, SignedMicros};

use crate::bounds::{MANY_CONNECTIONS, bound_of};
use crate::evidence::{Precedence, Proof};

/// A way keeps so many clients, and takes only a few of each second. So no one moment moves a clock.
const CLIENTS: usize = 48;
pub(crate) const CLIENTS_A_SECOND: usize = 6;
const FORGET_CLIENTS: Micros = MINUTE.times(10);

#[derive(Default)]
pub(crate) struct Way {
    /// In the order of time.
    words: VecDeque<Word>,
    /// What they bound, unless they have changed since.
    bound: Option<Option<SignedMicros>>,
}

#[derive(Clone, Copy)]
struct Word {
    witness: u32,
    time: CaptureTime,
    /// On the clocks as they were corrected then.
    delay: SignedMicros,
    /// How much more was taken off the second tap's stamps than off the first's.
    taken: SignedMicros,
}

/// Many clients have shown effects before their causes.
#[derive(Clone, Copy)]
pub(crate) struct Accusation {
    /// The time of the first that did.
    pub since: CaptureTime,
    /// That of the word before it, if there is one.
    pub after: CaptureTime,
    /// What the words bound from then on, on the corrected clocks.
    pub most: SignedMicros,
}

impl Way {
    /// A client counts once, with its latest word.
    pub fn add(&mut self, Precedence { witness, time, delay, .. }: Precedence, taken: SignedMicros) {
        let second = time.floor(SECOND);
        let is_new = self.words.iter().all(|own| own.witness != witness || own.time < second);
        let alike = self.words.iter().filter(|own| own.time.floor(SECOND) == second);
        if is_new && alike.count() < CLIENTS_A_SECOND {
            self.words.retain(|own| own.witness != witness);
            let at = self.words.partition_point(|own| own.time <= time);
            self.words.insert(at, Word { witness, time, delay, taken });
            self.words.drain(..self.words.len().saturating_sub(CLIENTS));
            self.bound = None;
        }
    }

    /// Drops what is old, or was seen under other corrections than those that now differ by `taken`. Returns whether any is left.
    pub fn forget(&mut self, newest: CaptureTime, taken: SignedMicros) -> bool {
        let (since, count) = (newest.saturating_sub(FORGET_CLIENTS), self.words.len());
        self.words.retain(|own| own.time >= since && own.taken.abs_diff(taken) < ClockMove::HARMLESS);
        self.bound = self.bound.filter(|_| self.words.len() == count);
        !self.words.is_empty()
    }

    pub fn forget_before(&mut self, time: CaptureTime) {
        self.words.retain(|own| own.time >= time);
        self.bound = None;
    }

    /// On the uncorrected clocks.
    pub fn bound(&mut self, proof: Proof) -> Option<SignedMicros> {
        let bound = self.bound.unwrap_or_else(|| self.bound_since(proof, CaptureTime::ZERO));
        *self.bound.insert(bound)
    }

    pub fn bound_since(&self, proof: Proof, time: CaptureTime) -> Option<SignedMicros> {
        bound_of(proof, self.since(time).map(|own| own.delay + own.taken).collect())
    }

    pub fn witnesses_since(&self, time: CaptureTime) -> impl ExactSizeIterator<Item = u32> {
        self.since(time).map(|own| own.witness)
    }

    fn since(&self, time: CaptureTime) -> impl ExactSizeIterator<Item = &Word> {
        self.words.range(self.words.partition_point(|own| own.time < time)..)
    }

    /// Effects count that are early by more than `tolerance`. A correction that has changed to `taken` since a word may have
    /// followed a move of the clock, or have mended an older error, so the word must be early in both cases.
    pub fn accusation(
        &self,
        proof: Proof,
        taken: SignedMicros,
        tolerance: SignedMicros,
    ) -> Option<Accusation> {
        let delay = |own: &Word| own.delay.max(own.delay + own.taken - taken);
        let is_early = |own: &Word| delay(own) < -tolerance;
        let first = self.words.iter().position(is_early)?;
        self.words.range(first..).filter(|own| is_early(own)).nth(MANY_CONNECTIONS - 1)?;
        let most = bound_of(proof, self.words.range(first..).map(delay).collect())?;
        let [since, after] = [first, first.saturating_sub(1)].map(|at| self.words[at].time);
        (most < -tolerance).then_some(Accusation { since, after, most })
    }
}
