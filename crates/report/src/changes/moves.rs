//! Finds the routes that have moved.
//!
//! A prefix has a route from every access tap, and one for each leg of a NAT. A move changes them all alike, so this
//! follows the share of a place's connections that pass each tap, each way.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use crosstap_export::summary::{RouteScope, Summary};

use super::chance::{Sample, Series, Side};
use super::figures::Measure;
use crate::Query;
use crate::measures::is_much;
use crate::missing::MissingTaps;
use crate::routes::{PlaceRoutes, of_summary};
use crate::text::Value;

const MOST_PLACES: usize = 5000;
/// One client opens about so many connections to a server in a row, and they all take its route.
const BURST: f64 = 8.0;

/// The way out or the way back, and a tap on it.
pub type Passed = (usize, String);

/// The share of the connections that pass a tap, and the share that do not.
pub type Passing = [Series; 2];

#[derive(Default)]
pub struct Moves {
    /// By name, which the total lacks.
    pub places: HashMap<Option<String>, Place>,
    /// The connections of the period after whose place is followed, and the others.
    pub connections: [u64; 2],
}

#[derive(Default)]
pub struct Place {
    pub taps: BTreeMap<Passed, Passing>,
    /// Of a tap that none has passed yet.
    unpassed: Passing,
}

/// One place's connections in one block.
pub struct PlaceShares {
    name: Option<String>,
    connections: u64,
    /// Some of them cross a NAT.
    pub has_legs: bool,
    /// Many of them are partial, so they may have passed a tap that saw nothing.
    is_partial: bool,
    /// Those whose route is known, if that is nearly all, and how many of them passed each tap.
    known: Option<(f64, BTreeMap<Passed, f64>)>,
}

impl PlaceShares {
    /// The busiest first.
    pub fn all(sums: &Summary, missing: &MissingTaps, scope: RouteScope, query: &Query) -> Vec<PlaceShares> {
        let asked = query.group.clone().or(query.asn.map(|asn| format!("AS{asn}")));
        let places = of_summary(sums, scope, missing)
            .into_iter()
            .map(|place| PlaceShares::of(&place, sums.is_abandoned));
        let mut places = Vec::from_iter(places.filter(|place| asked.is_none() || asked == place.name));
        places.sort_by_key(|place| std::cmp::Reverse(place.connections));
        places
    }

    fn of(place: &PlaceRoutes, is_abandoned: bool) -> PlaceShares {
        let name = match &place.place {
            Value::Text(name) => Some(name.clone()),
            Value::Number(asn) => Some(format!("AS{asn}")),
            _ => None,
        };
        let doubted = place.unknown.saturating_add(place.folded);
        let known = place.connections.saturating_sub(doubted);
        let known = (!is_much(doubted, known) && !is_abandoned).then(|| {
            let mut passed = BTreeMap::<Passed, f64>::new();
            for route in &place.routes {
                let taps = route
                    .ways
                    .iter()
                    .enumerate()
                    .flat_map(|(at, way)| way.taps.iter().map(move |tap| (at, tap.clone())));
                taps.for_each(|tap| *passed.entry(tap).or_default() += route.connections as f64);
            }
            (known as f64, passed)
        });
        let partial = place.routes.iter().map(|route| route.partial).fold(0, u64::saturating_add);
        let is_partial = is_much(partial, place.connections.saturating_sub(partial));
        // The total's connections are counted with their prefixes. Those without a place are never known.
        let connections = if name.is_none() && known.is_some() { 0 } else { place.connections };
        let has_legs = place.routes.iter().any(|route| route.nat.is_some());
        PlaceShares { name, connections, has_legs, is_partial, known }
    }
}

impl Moves {
    /// The `busy` taps saw traffic in the block.
    pub fn add(&mut self, (side, minutes): (Side, &Range<u64>), places: Vec<PlaceShares>, busy: &[String]) {
        for PlaceShares { name, connections, is_partial, known, .. } in places {
            let has_room = side == Side::Before && (name.is_none() || self.places.len() < MOST_PLACES);
            let known = known.filter(|_| has_room || self.places.contains_key(&name));
            if side == Side::After {
                let sum = &mut self.connections[usize::from(known.is_none())];
                *sum = sum.saturating_add(connections);
            }
            if let Some((known, passed)) = known {
                let is_watched = |tap: &String| !is_partial || busy.contains(tap);
                self.places.entry(name).or_default().add((side, minutes), known, &passed, is_watched);
            }
        }
    }
}

impl Place {
    fn add(
        &mut self,
        block: (Side, &Range<u64>),
        known: f64,
        passed: &BTreeMap<Passed, f64>,
        is_watched: impl Fn(&String) -> bool,
    ) {
        for tap in passed.keys() {
            if !self.taps.contains_key(tap) {
                self.taps.insert(tap.clone(), self.unpassed.clone());
            }
        }
        let taps = self
            .taps
            .iter_mut()
            .filter(|(tap, _)| is_watched(&tap.1))
            .map(|(tap, shares)| (passed.get(tap).copied().unwrap_or(0.0), shares));
        for (passed, shares) in taps.chain([(0.0, &mut self.unpassed)]) {
            for (series, part) in shares.iter_mut().zip([passed, known - passed]) {
                let sample = Sample::of_trials((part, known));
                series.add(Measure::Moved.law(), block, Sample { squares: sample.squares * BURST, ..sample });
            }
        }
    }
}

/// Such as `out: a, b; back: c`.
pub fn taps_text(taps: &[Passed]) -> Value {
    let of_way = |(way, title)| {
        let names = Vec::from_iter(taps.iter().filter(|own| own.0 == way).map(|own| &*own.1));
        (!names.is_empty()).then(|| format!("{title}: {}", names.join(", ")))
    };
    let ways = Vec::from_iter([(0, "out"), (1, "back")].into_iter().filter_map(of_way));
    if ways.is_empty() { Value::Null } else { Value::Text(ways.join("; ")) }
}
