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
use crate::ways::Way;

#[derive(Default)]
pub struct Doubts {
    /// On the corrected clocks.
    ways: BTreeMap<WayName, Way>,
    /// Where the doubt ends that each way has raised.
    raised: BTreeMap<WayName, CaptureTime>,
    /// The same for each tap.
    doubted: BTreeMap<TapId, CaptureTime>,
    newest: CaptureTime,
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
        if new.delay >= -tolerance || self.raised.get(&name) >= Some(&until) {
            return None;
        }
        let start = way.accusation(new.proof, SignedMicros::ZERO, tolerance)?.after.saturating_sub(step);
        self.raised.insert(name, until);
        let tap = std::cmp::max_by_key(new.from, new.to, |&tap| self.blame(tap, start));
        let doubted = self.doubted.entry(tap).or_default();
        let span = start.max(*doubted)..until;
        *doubted = until.max(*doubted);
        (!span.is_empty()).then_some((tap, ClockMove { span, grace: Micros::ZERO }))
    }

    /// It is greater for a tap that has contradicted more ways `since` then, or that has fewer to speak for it.
    fn blame(&self, tap: TapId, since: CaptureTime) -> (usize, Reverse<usize>) {
        let passes = |&(from, to, _): &WayName| from == tap || to == tap;
        let raised = self.raised.iter().filter(|&(name, &until)| passes(name) && until > since);
        let current =
            self.ways.iter().filter(|(name, way)| passes(name) && way.witnesses_since(since).len() > 0);
        (raised.count(), Reverse(current.count()))
    }
}
