//! Which receivers' failing handshakes say something about a link.
//!
//! A receiver can be reached by several routes. If handshakes for it stopped at the link's near tap while the link
//! still worked, they stop there for another reason, and more of the same prove nothing.

use std::collections::{BTreeMap, BTreeSet};

use crosstap_export::summary::AddressHash;

/// A link can die within a second, and two taps' clocks can put the last crossing into the next one.
const SECONDS_OF_DOUBT: u32 = 2;

/// Give it a link's seconds in order.
#[derive(Default)]
pub struct Witnesses {
    /// By receiver: bit n is set if a handshake was stopped n seconds ago.
    stops: BTreeMap<AddressHash, u64>,
    /// Those that were failing already when the link was last crossed. `None` until it has been.
    failing: Option<BTreeSet<AddressHash>>,
}

impl Witnesses {
    pub fn begin_second(&mut self, stopped: impl Iterator<Item = AddressHash>) {
        self.stops.retain(|_, seconds| {
            *seconds <<= 1;
            *seconds != 0
        });
        stopped.for_each(|receiver| *self.stops.entry(receiver).or_default() |= 1);
    }

    /// A dead spell explains the stops in it, so they are not held against their receivers.
    pub fn note_crossing(&mut self, was_dead: bool) {
        if was_dead {
            self.stops.clear();
        }
        let earlier = self.stops.iter().filter(|(_, seconds)| **seconds >> SECONDS_OF_DOUBT != 0);
        self.failing = Some(earlier.map(|(receiver, _)| *receiver).collect());
    }

    pub fn includes(&self, receiver: AddressHash) -> bool {
        self.failing.as_ref().is_some_and(|failing| !failing.contains(&receiver))
    }
}
