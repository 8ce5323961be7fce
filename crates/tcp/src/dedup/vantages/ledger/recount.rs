//! A direction's open ledger, and what its closed ones have found.

use super::Ledger;
use super::entry::Entry;
use super::lane::Lane;
use super::layer::Layer;
use super::verdict::Correction;
use super::volume::Volume;
use crate::ageing::Ageing;
use crate::dedup::vantages::set::VantageSet;
use crate::stored::{StateReader, Stored};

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
    /// How far each vantage's [census](super::census) is from that of a plain series, in packets and bytes. Empty if none is.
    pub(super) census: Box<[(i64, i64)]>,
    pub(super) open: Option<Box<Ledger>>,
}

/// Most have only a census, so a byte says which other parts follow.
impl Stored for Recount {
    fn put(&self, out: &mut Vec<u8>) {
        let Recount {
            correction,
            was_in_series,
            is_in_doubt,
            surplus_in_series,
            latecomers,
            crossings,
            census,
            open,
        } = self;
        let has_surplus = (*correction, *surplus_in_series) != Default::default();
        let has_latecomers = (*latecomers, *crossings) != Default::default();
        let flags = [*was_in_series, *is_in_doubt, has_surplus, has_latecomers, open.is_some()];
        out.push(flags.iter().rev().fold(0, |bits, &is_set| bits << 1 | u8::from(is_set)));
        has_surplus.then(|| (*correction, *surplus_in_series).put(out));
        has_latecomers.then(|| (*latecomers, *crossings).put(out));
        (census.len() as u32).put(out);
        census.iter().for_each(|own| own.put(out));
        open.iter().for_each(|ledger| ledger.put(out));
    }

    fn get(input: &mut StateReader) -> Option<Recount> {
        let flags = u8::get(input)?;
        let [was_in_series, is_in_doubt, has_surplus, has_latecomers, is_open] =
            std::array::from_fn(|at| flags >> at & 1 != 0);
        let (correction, surplus_in_series) =
            if has_surplus { Stored::get(input)? } else { Default::default() };
        let (latecomers, crossings) = if has_latecomers { Stored::get(input)? } else { Default::default() };
        let census = Vec::get(input)?.into();
        let open = if is_open { Some(Stored::get(input)?) } else { None };
        Some(Recount {
            correction,
            was_in_series,
            is_in_doubt,
            surplus_in_series,
            latecomers,
            crossings,
            census,
            open,
        })
    }
}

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
        size_of::<Recount>() + size_of_val(&self.census[..]) + self.open.as_deref().map_or(0, of_ledger)
    }

    pub fn age(&mut self, ageing: Ageing) {
        if let Some(ledger) = &mut self.open {
            let times = ledger.entries.0.iter_mut().map(|entry| &mut entry.time);
            times.chain([&mut ledger.front_time, &mut ledger.since]).for_each(|time| ageing.limit(time));
            ledger.layers.iter_mut().for_each(|layer| layer.stream.age(ageing));
        }
    }
}
