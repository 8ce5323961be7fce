//! A direction's open ledger, and what its closed ones have found.

use super::Ledger;
use super::entry::Entry;
use super::lane::Lane;
use super::layer::Layer;
use super::verdict::Correction;
use super::volume::Volume;
use crate::ageing::Ageing;
use crate::dedup::vantages::set::VantageSet;
use crate::stored::{Stored, stored_struct};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Recount {
    /// That of the closed ledgers.
    pub(super) correction: Correction,
    /// A closed ledger has shown a series of which only one vantage was left. A sampled mirror is retired like that, and comes back.
    pub(super) was_in_series: bool,
    /// A closed ledger has [doubted](Ledger::doubts_packets) the count.
    pub(super) is_in_doubt: bool,
    /// The surplus that the closed ledgers found if their lanes were in series, whatever their headers.
    pub(super) surplus_in_series: Volume,
    /// The vantages that have missed the direction's start.
    pub(super) latecomers: VantageSet,
    /// How many packets seem to have passed both one of those and another. One that surely has is the most.
    pub(super) crossings: u8,
    /// How far each vantage's [census](super::census) is from that of a plain series. Empty if none is.
    pub(super) census: Vec<Volume>,
    pub(super) open: Option<Box<Ledger>>,
}

stored_struct!(Recount {
    correction,
    was_in_series,
    is_in_doubt,
    surplus_in_series,
    latecomers,
    crossings,
    census,
    open
});

impl Recount {
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_none() && self.census.is_empty() && *self == Recount::default()
    }

    pub fn heap_bytes(&self) -> usize {
        let of_ledger = |own: &Ledger| {
            size_of::<Ledger>()
                + own.entries.0.capacity() * size_of::<Entry>()
                + own.lanes.capacity() * size_of::<Lane>()
                + own.layers.iter().map(Layer::heap_bytes).sum::<usize>()
        };
        size_of::<Recount>()
            + self.census.capacity() * size_of::<Volume>()
            + self.open.as_deref().map_or(0, of_ledger)
    }

    pub fn age(&mut self, ageing: Ageing) {
        if let Some(ledger) = &mut self.open {
            let times = ledger.entries.0.iter_mut().map(|entry| &mut entry.time);
            times.chain([&mut ledger.front_time, &mut ledger.since]).for_each(|time| ageing.limit(time));
            ledger.layers.iter_mut().for_each(|layer| layer.stream.age(ageing));
        }
    }
}
