//! The rows of `report routes`.

use std::cmp::Reverse;
use std::ops::Range;

use crosstap_export::layout::minute_start;

use super::places::{PlaceRoutes, Route};
use crate::measures::{Cells, count, percent};
use crate::missing::MissingTaps;
use crate::text::Value;

/// A route was not idle by chance in a time in which it would have had so many connections.
const LEAST_EXPECTED: u64 = 20;

/// Whether a route came into use within its place's time, and whether it went out of use.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Change {
    is_new: bool,
    is_gone: bool,
}

/// What a row stands for.
#[derive(Clone, Copy)]
pub enum Entry<'a> {
    Route(&'a Route, Change),
    Unknown,
    Folded,
}

/// Each place's routes and then its rest. Places and routes that have a new one come first, and then the busiest.
pub fn entries<'a>(places: &'a [PlaceRoutes], missing: &MissingTaps) -> Vec<(&'a PlaceRoutes, Entry<'a>)> {
    let mut changed = Vec::from_iter(places.iter().map(|place| (place, place.changes(missing))));
    changed.sort_by_cached_key(|(place, routes)| {
        let new = routes.first().filter(|(_, change)| change.is_news()).map(|(route, _)| route.connections);
        (Reverse(new), place.place == Value::Null, Reverse(place.connections), place.place.for_table())
    });
    let of_place = |(place, routes): (&'a PlaceRoutes, Vec<(&'a Route, Change)>)| {
        let rest =
            [(place.unknown > 0).then_some(Entry::Unknown), (place.folded > 0).then_some(Entry::Folded)];
        let routes = routes.into_iter().map(|(route, change)| Entry::Route(route, change));
        routes.chain(rest.into_iter().flatten()).map(move |entry| (place, entry))
    };
    changed.into_iter().flat_map(of_place).collect()
}

impl Change {
    fn is_news(self) -> bool {
        self.is_new && !self.is_gone
    }

    fn value(self) -> Value {
        match (self.is_new, self.is_gone) {
            (false, false) => Value::Null,
            (true, false) => Value::Text("new".into()),
            (false, true) => Value::Text("gone".into()),
            (true, true) => Value::Text("passed".into()),
        }
    }
}

impl PlaceRoutes {
    /// Its routes, the new ones first.
    fn changes(&self, missing: &MissingTaps) -> Vec<(&Route, Change)> {
        let first = self.routes.iter().map(|route| *route.minutes.start()).min().unwrap_or(0);
        let last = self.routes.iter().map(|route| *route.minutes.end()).max().unwrap_or(0);
        let change = |route: &Route| {
            let (since, after) = (*route.minutes.start(), route.minutes.end() + 1);
            let expected = LEAST_EXPECTED.saturating_add(route.error);
            let idle = expected.saturating_mul(after - since).div_ceil(route.connections);
            let was_idle = |minutes: Range<u64>| {
                // The first and the last minute may have only a moment's traffic.
                if route.is_open
                    || route.connections < expected
                    || minutes.start <= first
                    || minutes.end > last
                {
                    return false;
                }
                let missing = missing.part(minute_start(minutes.start)..minute_start(minutes.end));
                let is_own = |tap: &str| route.ways.iter().flat_map(|way| &way.taps).any(|own| own == tap);
                !missing.names_and_sites().any(|(tap, _)| self.unknown > 0 || is_own(tap))
            };
            Change {
                is_new: was_idle(since.saturating_sub(idle)..since),
                is_gone: was_idle(after..after.saturating_add(idle)),
            }
        };
        let mut routes = Vec::from_iter(self.routes.iter().map(|route| (route, change(route))));
        routes.sort_by_key(|(_, change)| !change.is_news());
        routes
    }
}

impl Entry<'_> {
    /// `whole` is what the share is of, if that is known. A row of a time has no `dates` of its own.
    pub fn cells(self, (connections, whole): (u64, Option<u64>), has_dates: bool) -> Cells {
        let (route, change) =
            if let Entry::Route(route, change) = self { (Some(route), change) } else { Default::default() };
        let of_route = |value: &dyn Fn(&Route) -> Option<Value>| route.and_then(value).unwrap_or(Value::Null);
        let mut cells = vec![
            ("way_out", of_route(&|route| route.way_text(0).map(Value::Text))),
            ("way_back", of_route(&|route| route.way_text(1).map(Value::Text))),
            ("path", Value::Text(self.path().into())),
            ("connections", count(connections)),
            ("share_pct", percent(whole.and(Some(connections)), whole.unwrap_or(0))),
        ];
        if has_dates {
            cells.extend([
                ("since", of_route(&|route| Some(Value::Time(minute_start(*route.minutes.start()))))),
                ("until", of_route(&|route| Some(Value::Time(minute_start(*route.minutes.end()))))),
                ("change", change.value()),
            ]);
        }
        cells.extend([
            ("other_taps", of_route(&|route| Some(count(route.partial)))),
            ("error_pct", of_route(&|route| Some(percent(Some(route.error), connections)))),
            ("nat", of_route(&|route| Some(Value::Text(route.nat.as_ref()?.0.clone())))),
            ("leg", of_route(&|route| Some(Value::Text(route.nat.as_ref()?.1.as_str().into())))),
        ]);
        cells
    }

    pub fn connections(self, place: &PlaceRoutes) -> u64 {
        match self {
            Entry::Route(route, _) => route.connections,
            Entry::Unknown => place.unknown,
            Entry::Folded => place.folded,
        }
    }

    fn path(self) -> &'static str {
        match self {
            Entry::Unknown => "unknown",
            Entry::Folded => "folded",
            Entry::Route(route, _) if route.is_open => "undetermined",
            Entry::Route(route, _) if route.ways.iter().any(|way| way.taps.is_empty()) => "one_way",
            Entry::Route(route, _) if route.is_asymmetric() => "asymmetric",
            Entry::Route(..) => "symmetric",
        }
    }
}
