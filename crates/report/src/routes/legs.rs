//! Joins the routes on the two sides of a NAT, where their counts prove which belong together.

use std::cmp::Reverse;

use crosstap_export::summary::is_much;
use crosstap_record::{End, Leg};

use super::places::{PlaceRoutes, Route};

impl PlaceRoutes {
    /// If all of a NAT's inside legs took one route, each outside leg continues that. The whole then shares its row with the
    /// untranslated connections that pass the same taps.
    pub(super) fn join_legs(&mut self) {
        for (name, end) in &self.balanced {
            let is_of = |route: &Route, leg| route.nat == Some((name.clone(), leg, *end));
            let inside =
                Vec::from_iter(self.routes.iter().filter(|route| is_of(route, Leg::Inside)).cloned());
            let [inside @ Route { error: 0, .. }] = &inside[..] else { continue };
            let outside = Vec::from_iter(self.routes.iter().filter(|route| is_of(route, Leg::Outside)));
            let is_inside = |tap: &String| inside.ways.iter().any(|way| way.taps.contains(tap));
            if outside.is_empty()
                || outside.iter().flat_map(|own| &own.ways).flat_map(|way| &way.taps).any(is_inside)
            {
                continue;
            }
            // An inside leg that no outside leg continues, or not yet, shows only the beginning of a route.
            let continued = outside.iter().fold(0, |sum: u64, own| sum.saturating_add(own.connections));
            let rest = inside.connections.saturating_sub(continued);
            // The others continue inside legs whose route is unknown.
            let surplus = continued.saturating_sub(inside.connections).min(self.unknown);
            if is_much(surplus, inside.connections) {
                continue;
            }
            self.unknown -= surplus;
            self.routes.retain(|route| !is_of(route, Leg::Inside));
            let listed = self.routes.iter().fold(self.folded, |sum, own| sum.saturating_add(own.connections));
            self.unknown = self
                .unknown
                .saturating_add(rest)
                .min(self.unknown.max(self.connections.saturating_sub(listed)));
            for route in self.routes.iter_mut().filter(|route| is_of(route, Leg::Outside)) {
                let [first, second] = if *end == End::Client { [inside, &*route] } else { [&*route, inside] };
                route.ways = [first.ways[0].then(&second.ways[0]), second.ways[1].then(&first.ways[1])];
                (route.nat, route.is_open) = (None, route.is_open || inside.is_open);
            }
        }
        if !self.balanced.is_empty() {
            self.routes.sort_by(|one, other| (&one.ways, &one.nat).cmp(&(&other.ways, &other.nat)));
            self.routes.dedup_by(|next, route| {
                ((&next.ways, &next.nat) == (&route.ways, &route.nat)).then(|| route.add(next)).is_some()
            });
            self.routes.sort_by_key(|route| Reverse(route.connections));
        }
    }
}

impl Route {
    /// One direction as users read it, with its NAT in brackets, and `?` for taps that it may lack.
    pub fn way_text(&self, direction: usize) -> Option<String> {
        let way = &self.ways[direction];
        let mut parts = Vec::from_iter((!way.taps.is_empty()).then(|| way.to_string()));
        parts.extend(self.is_open.then(|| "?".into()));
        let text = Some(parts.join(", ")).filter(|text| !text.is_empty())?;
        let Some((nat, leg, end)) = &self.nat else { return Some(text) };
        let text = if text.contains(',') { format!("({text})") } else { text };
        Some(match (*leg == Leg::Inside) == (*end as usize == direction) {
            true => format!("{text} > [{nat}]"),
            false => format!("[{nat}] > {text}"),
        })
    }
}
