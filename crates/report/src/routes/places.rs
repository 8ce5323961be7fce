//! Works out each place's routes from the rows of a summary.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crosstap_export::summary::{NameTable, RouteCount, RoutePlace, RouteScope, Sight, Summary, is_much};
use crosstap_record::{End, Leg};

use super::way::Way;
use crate::missing::MissingTaps;
use crate::text::Value;

/// The established connections of a prefix, an autonomous system or a group, or all of them.
pub struct PlaceRoutes {
    /// Null for the total, and for all that the summaries had no room for.
    pub place: Value,
    /// With the `unknown` and the `folded` ones. A NAT's two legs count once.
    pub connections: u64,
    pub unknown: u64,
    /// Those whose routes the summaries had no room for.
    pub folded: u64,
    /// The busiest first.
    pub routes: Vec<Route>,
    /// The NATs of which it has about as many inside legs as outside ones, with none folded, and the ends that they rewrite.
    pub(super) balanced: Vec<(String, End)>,
}

#[derive(Clone)]
pub struct Route {
    /// Out, then back.
    pub ways: [Way; 2],
    pub nat: Option<RouteLeg>,
    /// Only partial connections show it, so it may have further taps.
    pub is_open: bool,
    pub connections: u64,
    /// The partial ones among them.
    pub partial: u64,
    /// The most by which folding can have changed `connections`, or those of its place.
    pub error: u64,
    /// The first and the last minute in which a connection began on it.
    pub minutes: RangeInclusive<u64>,
}

/// A NAT's name, one of its sides, and the end that it rewrites.
pub type RouteLeg = (String, Leg, End);

impl Route {
    pub fn is_asymmetric(&self) -> bool {
        let [out, back] = self.ways.each_ref().map(|way| &way.taps);
        !out.is_empty() && !back.is_empty() && out != back
    }

    pub(super) fn add(&mut self, other: &Route) {
        self.connections = self.connections.saturating_add(other.connections);
        self.partial = self.partial.saturating_add(other.partial);
        self.error = self.error.saturating_add(other.error);
        self.is_open &= other.is_open;
        self.minutes =
            *self.minutes.start().min(other.minutes.start())..=*self.minutes.end().max(other.minutes.end());
    }

    fn bears_out(&self, other: &Route) -> bool {
        self.ways.iter().zip(&other.ways).all(|(own, other)| own.bears_out(other))
    }
}

/// The routes that have the same taps each way and are of the same leg, whatever their order.
type Family = (Option<RouteLeg>, [Vec<String>; 2]);

/// `missing` are the taps that were missing in the time of the `summary`, whose routes are dated.
pub fn of_summary(summary: &Summary, scope: RouteScope, missing: &MissingTaps) -> Vec<PlaceRoutes> {
    let mut places = BTreeMap::<RoutePlace, Vec<RouteCount>>::new();
    summary.tables.routes.table(scope).rows().for_each(|row| places.entry(row.place).or_default().push(row));
    let missing = BTreeSet::from_iter(missing.names_and_sites().map(|(tap, _)| tap));
    let places = places.into_iter().map(|(place, rows)| of_place(place, &rows, &summary.names, &missing));
    places.filter(|place| place.connections > 0).collect()
}

fn of_place(
    place: RoutePlace,
    rows: &[RouteCount],
    names: &NameTable,
    missing: &BTreeSet<&str>,
) -> PlaceRoutes {
    let name = |id| names.get(id).unwrap_or_default().to_owned();
    let [mut all, mut unknown, mut folded] = <[LegSums; 3]>::default();
    let mut families = BTreeMap::<Family, Vec<Route>>::new();
    for &RouteCount { route, connections, error, minutes, .. } in rows {
        let nat = route.leg.map(|(nat, leg, end)| (name(nat), leg, end));
        all.add(&nat, connections);
        match (route.sight, minutes.filter(|_| connections > 0)) {
            (Sight::Unknown, _) => unknown.add(&nat, connections),
            (Sight::Folded, _) | (_, None) => folded.add(&nat, connections),
            (sight, Some((first, last))) => {
                let ways = route.ways.each_ref().map(|way| Way::named(way, names));
                let (is_open, connections) = (sight == Sight::Partial, connections.cast_unsigned());
                let partial = if is_open { connections } else { 0 };
                let family = families.entry((nat.clone(), ways.each_ref().map(|way| way.taps.clone())));
                let minutes = first..=last;
                family.or_default().push(Route { ways, nat, is_open, connections, partial, error, minutes });
            }
        }
    }
    for route in take_shortened(&mut families, missing) {
        unknown.add(&route.nat, route.connections.cast_signed());
    }
    let mut routes = Vec::from_iter(families.into_values().flat_map(merge_orders));
    routes.sort_by(|one, other| {
        (Reverse(one.connections), &one.ways).cmp(&(Reverse(other.connections), &other.ways))
    });
    PlaceRoutes {
        place: match place {
            RoutePlace::System(number) => Value::Number(number.into()),
            RoutePlace::Group(group) => Value::Text(name(group)),
            _ => place.prefix().map_or(Value::Null, |prefix| Value::Text(prefix.to_string())),
        },
        connections: all.once(),
        unknown: unknown.once(),
        folded: folded.once(),
        routes,
        balanced: all.balanced().filter(|nat| !folded.legs.contains_key(nat)).cloned().collect(),
    }
}

/// Takes out the partial routes that may be a whole one less some `missing` taps. If none is named, any tap may have been
/// unwatched.
fn take_shortened(families: &mut BTreeMap<Family, Vec<Route>>, missing: &BTreeSet<&str>) -> Vec<Route> {
    if families.values().flatten().all(|route| !route.is_open) {
        return Vec::new();
    }
    let watched = |(nat, taps): &Family| {
        let is_watched = |tap: &&String| !missing.is_empty() && !missing.contains(tap.as_str());
        (nat.clone(), taps.each_ref().map(|taps| taps.iter().filter(is_watched).cloned().collect()))
    };
    let mut whole = BTreeMap::<Family, Vec<[Vec<String>; 2]>>::new();
    for (family, _) in families.iter().filter(|(_, routes)| routes.iter().any(|route| !route.is_open)) {
        whole.entry(watched(family)).or_default().push(family.1.clone());
    }
    let mut shortened = Vec::new();
    for (family, routes) in families.iter_mut().filter(|(_, routes)| routes.iter().any(|route| route.is_open))
    {
        let is_longer = |taps: &[Vec<String>; 2]| {
            family.1.iter().zip(taps).all(|(own, other)| own.iter().all(|tap| other.contains(tap)))
                && *taps != family.1
        };
        if whole.get(&watched(family)).is_some_and(|all| all.iter().any(is_longer)) {
            shortened.extend(routes.extract_if(.., |route| route.is_open));
        }
    }
    shortened
}

/// Gives a family one row for each order. Connections that show less of it and those that show more share a row if either
/// are nine tenths of both, and it says what those show.
fn merge_orders(mut family: Vec<Route>) -> Vec<Route> {
    let is_open = family.iter().all(|route| route.is_open);
    family.sort_by_cached_key(|route| {
        (Reverse(route.ways.iter().map(Way::links).sum::<usize>()), route.ways.clone())
    });
    family.dedup_by(|next, route| (next.ways == route.ways).then(|| route.add(next)).is_some());
    let mut merged = Vec::<Route>::new();
    for mut route in family {
        let rivals = merged.iter().filter(|own| own.bears_out(&route));
        let all = rivals.fold(route.connections, |sum, own| sum.saturating_add(own.connections));
        match merged
            .iter_mut()
            .find(|own| own.bears_out(&route) && !is_much(all - own.connections, own.connections))
        {
            Some(fuller) => fuller.add(&route),
            None => {
                if !is_much(all - route.connections, route.connections) {
                    let few = Vec::from_iter(merged.extract_if(.., |own| own.bears_out(&route)));
                    few.iter().for_each(|own| route.add(own));
                }
                merged.push(Route { is_open, ..route });
            }
        }
    }
    merged
}

/// Counts connections, some of which have a leg on each side of a NAT.
#[derive(Default)]
struct LegSums {
    untranslated: i64,
    /// By [`Leg`].
    legs: BTreeMap<(String, End), [i64; 2]>,
}

impl LegSums {
    fn add(&mut self, nat: &Option<RouteLeg>, connections: i64) {
        let sum = match nat {
            None => &mut self.untranslated,
            Some((name, leg, end)) => &mut self.legs.entry((name.clone(), *end)).or_default()[*leg as usize],
        };
        *sum = sum.saturating_add(connections);
    }

    fn once(&self) -> u64 {
        let sum =
            self.legs.values().fold(self.untranslated, |sum, legs| sum.saturating_add(legs[0].max(legs[1])));
        sum.max(0).cast_unsigned()
    }

    /// The sides may differ a little, since their shards commit at different moments, and a connection can begin on both
    /// sides of a minute's end.
    fn balanced(&self) -> impl Iterator<Item = &(String, End)> {
        let is_even = |[inside, outside]: [i64; 2]| {
            !is_much(inside.abs_diff(outside).saturating_sub(1), inside.min(outside).unsigned_abs())
        };
        self.legs.iter().filter(move |(_, legs)| is_even(**legs)).map(|(nat, _)| nat)
    }
}
