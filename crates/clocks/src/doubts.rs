//! Says when a node's own evidence contradicts the taps' clocks.
//!
//! The leader's orders take seconds, in which a node can work off minutes of a backlog. This needs no message, and goes by capture
//! time alone. It also holds where no correction helps, as when the evidence contradicts itself.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crosstap_packet::TapId;
use crosstap_timing::{CaptureTime, ClockMove, MINUTE, Micros, SignedMicros};

use crate::bounds::WayName;
use crate::evidence::{Precedence, Proof};
use crate::ways::{Accusation, Clients, PRESENCE, TapClients, Way};

const TOLERANCE: SignedMicros = ClockMove::HARMLESS.signed();

/// All the ways from one tap, or all those to it.
type Fan = (Option<TapId>, Option<TapId>, Proof);

#[derive(Default)]
pub struct Doubts {
    ways: Accusers<WayName>,
    fans: Accusers<Fan>,
    /// Where the doubt of each tap ends.
    doubted: BTreeMap<TapId, CaptureTime>,
    newest: CaptureTime,
}

struct Accusers<Name> {
    /// On the corrected clocks.
    words: BTreeMap<Name, Way>,
    raised: BTreeMap<Name, Raised>,
}

/// An accuser's doubt.
#[derive(Clone, Copy)]
struct Raised {
    until: CaptureTime,
    /// How long its clients took to raise it. They must keep up half of that pace, or one could go on in the name of all.
    took: Micros,
}

impl Doubts {
    /// Takes a precedence of the step that ends at `until`. Returns a tap and a time in which its clock is newly in doubt.
    pub fn add(&mut self, new: Precedence, until: CaptureTime, step: Micros) -> Option<(TapId, ClockMove)> {
        // A firewall that raises the TTL makes copies seem early.
        if new.proof == Proof::Ttl {
            return None;
        }
        if until.floor(MINUTE) > self.newest {
            self.newest = until;
            self.ways.forget(until);
            self.fans.forget(until);
        }
        let name = (new.from, new.to, new.proof);
        let fans = [(Some(new.from), None, new.proof), (None, Some(new.to), new.proof)];
        self.ways.add(name, new);
        fans.into_iter().for_each(|fan| self.fans.add(fan, new));
        if new.delay >= -TOLERANCE || self.ways.is_raised(name, until) {
            return None;
        }
        let (tap, start) = self
            .raise_way(name, until, step)
            .or_else(|| fans.into_iter().find_map(|fan| self.raise_fan(fan, until, step)))?;
        let doubted = self.doubted.entry(tap).or_default();
        let span = start.max(*doubted)..until;
        *doubted = until.max(*doubted);
        (!span.is_empty()).then_some((tap, ClockMove { span, grace: Micros::ZERO }))
    }

    /// Returns the tap that the way doubts, and from when.
    fn raise_way(&mut self, name: WayName, until: CaptureTime, step: Micros) -> Option<(TapId, CaptureTime)> {
        let ((from, to, proof), took) = (name, self.ways.lower(name, until));
        let mut suspects = vec![from, to];
        let are_enough = |few: &Clients| {
            suspects = self.suspects(few, [from, to], until);
            !suspects.is_empty()
        };
        let accusation =
            self.ways.words[&name].accusation(proof, SignedMicros::ZERO, TOLERANCE, are_enough)?;
        self.ways.raise(name, until, took, accusation);
        let start = accusation.after.saturating_sub(step);
        Some((suspects.into_iter().max_by_key(|&tap| self.blame(tap, start))?, start))
    }

    /// Sparse ways accuse a tap together. If one has most of their clients, the tap at its other end may as well be wrong.
    fn raise_fan(&mut self, fan: Fan, until: CaptureTime, step: Micros) -> Option<(TapId, CaptureTime)> {
        if self.fans.is_raised(fan, until) {
            return None;
        }
        let ((from, to, proof), took) = (fan, self.fans.lower(fan, until));
        // Its ways may have raised an earlier doubt without it, and one client must not revive that.
        self.fans.words.get_mut(&fan)?.forget_before(until.saturating_sub(PRESENCE));
        let accusation = self.fans.words[&fan].accusation(proof, SignedMicros::ZERO, TOLERANCE, |_| false)?;
        let ways = self
            .ways
            .words
            .iter()
            .filter(|(own, _)| own.2 == proof && (from == Some(own.0) || to == Some(own.1)));
        let counts = Vec::from_iter(ways.map(|(_, way)| way.early_since(accusation.since, TOLERANCE)));
        if 2 * counts.iter().max()? > counts.iter().sum() {
            return None;
        }
        self.fans.raise(fan, until, took, accusation);
        Some((from.or(to)?, accusation.after.saturating_sub(step)))
    }

    /// Those of a way's taps that a `few` clients may put in doubt. One alone must be all that both are known to have, so that no
    /// other's round trips become null.
    fn suspects(&self, few: &Clients, taps: [TapId; 2], newest: CaptureTime) -> Vec<TapId> {
        let ways =
            self.ways.words.iter().filter(|((from, to, _), _)| taps.contains(from) || taps.contains(to));
        let mut known = ways.flat_map(|(_, way)| way.witnesses_since(CaptureTime::ZERO));
        if few.len() < 2 && known.any(|own| !few.contains(&own)) {
            return Vec::new();
        }
        let clients = TapClients::of(&self.ways.words, newest, |tap| taps.contains(&tap));
        taps.into_iter().filter(|&tap| clients.are_most(few, tap)).collect()
    }

    /// It is greater for a tap that has contradicted more ways `since` then, or that has fewer to speak for it.
    fn blame(&self, tap: TapId, since: CaptureTime) -> (usize, Reverse<usize>) {
        let passes = |&(from, to, _): &WayName| from == tap || to == tap;
        let raised = self.ways.raised.iter().filter(|(name, own)| passes(name) && own.until > since);
        let current =
            self.ways.words.iter().filter(|(name, way)| passes(name) && way.witnesses_since(since).len() > 0);
        (raised.count(), Reverse(current.count()))
    }
}

impl<Name> Default for Accusers<Name> {
    fn default() -> Self {
        Accusers { words: BTreeMap::new(), raised: BTreeMap::new() }
    }
}

impl<Name: Copy + Ord> Accusers<Name> {
    fn add(&mut self, name: Name, new: Precedence) {
        self.words.entry(name).or_default().add(new, SignedMicros::ZERO);
    }

    fn forget(&mut self, newest: CaptureTime) {
        self.words.retain(|_, way| way.forget(newest, SignedMicros::ZERO));
        self.raised.retain(|name, _| self.words.contains_key(name));
    }

    fn is_raised(&self, name: Name, until: CaptureTime) -> bool {
        self.raised.get(&name).is_some_and(|own| own.until >= until)
    }

    /// Ends an earlier step's doubt, and drops the words that are too old to renew it. Returns how long it took to raise.
    fn lower(&mut self, name: Name, until: CaptureTime) -> Option<Micros> {
        let Raised { took, .. } = self.raised.remove(&name)?;
        self.words.get_mut(&name)?.forget_before(until.saturating_sub(2 * took));
        Some(took)
    }

    fn raise(
        &mut self,
        name: Name,
        until: CaptureTime,
        took: Option<Micros>,
        Accusation { since, .. }: Accusation,
    ) {
        self.raised.insert(name, Raised { until, took: took.unwrap_or(until.saturating_since(since)) });
    }
}
