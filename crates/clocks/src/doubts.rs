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
use crate::ways::{Accusation, Clients, TapClients, Way};

#[derive(Default)]
pub struct Doubts {
    /// On the corrected clocks.
    ways: BTreeMap<WayName, Way>,
    raised: BTreeMap<WayName, Raised>,
    /// Where the doubt of each tap ends.
    doubted: BTreeMap<TapId, CaptureTime>,
    newest: CaptureTime,
}

/// A way's doubt.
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
            self.ways.retain(|_, way| way.forget(until, SignedMicros::ZERO));
            self.raised.retain(|name, _| self.ways.contains_key(name));
        }
        let (name, tolerance) = ((new.from, new.to, new.proof), ClockMove::HARMLESS.signed());
        let way = self.ways.entry(name).or_default();
        way.add(new, SignedMicros::ZERO);
        if new.delay >= -tolerance || self.raised.get(&name).is_some_and(|own| own.until >= until) {
            return None;
        }
        let took = self.raised.remove(&name).map(|own| own.took);
        took.inspect(|&took| way.forget_before(until.saturating_sub(2 * took)));
        let mut suspects = vec![new.from, new.to];
        let are_enough = |few: &Clients| {
            suspects = self.suspects(few, [new.from, new.to], until);
            !suspects.is_empty()
        };
        let Accusation { since, after, .. } =
            self.ways[&name].accusation(new.proof, SignedMicros::ZERO, tolerance, are_enough)?;
        self.raised.insert(name, Raised { until, took: took.unwrap_or(until.saturating_since(since)) });
        let start = after.saturating_sub(step);
        let tap = suspects.into_iter().max_by_key(|&tap| self.blame(tap, start))?;
        let doubted = self.doubted.entry(tap).or_default();
        let span = start.max(*doubted)..until;
        *doubted = until.max(*doubted);
        (!span.is_empty()).then_some((tap, ClockMove { span, grace: Micros::ZERO }))
    }

    /// Those of a way's taps that a `few` clients may put in doubt. One alone must be all that both are known to have, so that no
    /// other's round trips become null.
    fn suspects(&self, few: &Clients, taps: [TapId; 2], newest: CaptureTime) -> Vec<TapId> {
        let ways = self.ways.iter().filter(|((from, to, _), _)| taps.contains(from) || taps.contains(to));
        let mut known = ways.flat_map(|(_, way)| way.witnesses_since(CaptureTime::ZERO));
        if few.len() < 2 && known.any(|own| !few.contains(&own)) {
            return Vec::new();
        }
        let clients = TapClients::of(&self.ways, newest, |tap| taps.contains(&tap));
        taps.into_iter().filter(|&tap| clients.are_most(few, tap)).collect()
    }

    /// It is greater for a tap that has contradicted more ways `since` then, or that has fewer to speak for it.
    fn blame(&self, tap: TapId, since: CaptureTime) -> (usize, Reverse<usize>) {
        let passes = |&(from, to, _): &WayName| from == tap || to == tap;
        let raised = self.raised.iter().filter(|(name, own)| passes(name) && own.until > since);
        let current =
            self.ways.iter().filter(|(name, way)| passes(name) && way.witnesses_since(since).len() > 0);
        (raised.count(), Reverse(current.count()))
    }
}
