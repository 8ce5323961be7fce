//! The turns that are on their way over the node's link, and how many it has room for.
//!
//! TCP shares a full link by streams. If all taps sent their backlog at once, the few streams that bring other nodes'
//! copies would get next to nothing, and every commit would wait for them. So only a few taps send at a time.

use std::collections::BTreeMap;

use crosstap_timing::{LINK_TIMEOUT, MICROSECOND, Micros, SECOND, SteadyTime};

use super::copies_first::CopiesFirst;
use super::stutter::Stutter;
use super::{ClusterSize, Site};
use crate::node::LinkId;

/// Copies come on a stream from each node, and a large one on this many more. As many turns leave them half the link.
const EXTRA_COPY_STREAMS: u64 = 3;
/// From how many nodes at once a tap has a turn, on average. With fewer, its own link would often stand idle.
const TURNS_PER_TAP: u64 = 2;
/// A turn begins with an idle round trip. Those of one step may add up to one part in this many of its length.
const IDLE_ONE_IN: u64 = 4;
/// A site has at least so many turns, so that one stalled stream holds up little.
const LEAST_SITE_TURNS: u64 = 3;
/// The mean round trip is of about so many turns.
const ROUND_TRIPS_AVERAGED: u64 = 16;

/// A turn is slow for its tap's own reasons if it lasts this long, and also so many times as long as it would at the
/// best rate of any recent turn. Where the node's link is full, all turns are slow alike.
const SLOW_TURN: Micros = SECOND;
const SLOW_TURN_FACTOR: u64 = 4;
const BEST_RATE_MEMORY: Micros = Micros::from_secs(10);

#[derive(Default)]
pub(super) struct Inflow {
    turns: BTreeMap<LinkId, Flight>,
    /// Turns that no longer keep others waiting.
    slow_turns: BTreeMap<LinkId, Flight>,
    round_trip: Micros,
    best_bytes_per_second: u64,
    best_at: SteadyTime,
    busy_since: Option<SteadyTime>,
    busy: Micros,
    pub stutter: Stutter,
}

struct Flight {
    site: Site,
    began_at: SteadyTime,
    bytes: u64,
}

impl Inflow {
    pub fn is_full(&self, ClusterSize { taps, nodes, step }: ClusterSize, copies: &CopiesFirst) -> bool {
        let for_copies = nodes + EXTRA_COPY_STREAMS;
        let for_tap_links = self.stutter.senders((TURNS_PER_TAP * taps).div_ceil(nodes.max(1)));
        let for_distance = (IDLE_ONE_IN * self.round_trip * taps).div_ceil(step);
        self.turns.len() as u64 >= copies.senders(for_copies.max(for_tap_links).max(for_distance))
    }

    /// The sites whose taps have all the turns that they need. After a cut every node waits for the same site, whose link
    /// would otherwise carry hundreds of streams, and lose so many packets that sound nodes miss its taps.
    pub fn full_sites(&self, ClusterSize { nodes, step, .. }: ClusterSize) -> Vec<Site> {
        let mut turns: BTreeMap<Site, u64> = BTreeMap::new();
        self.turns.values().for_each(|flight| *turns.entry(flight.site).or_default() += 1);
        turns.retain(|site, count| {
            let for_tap_links = (TURNS_PER_TAP * site.taps).div_ceil(nodes.max(1));
            let for_distance = (IDLE_ONE_IN * self.round_trip * site.taps).div_ceil(step);
            *count >= LEAST_SITE_TURNS.max(for_tap_links).max(for_distance)
        });
        turns.into_keys().collect()
    }

    pub fn begin(&mut self, link: LinkId, site: Site, bytes: u64, now: SteadyTime) {
        self.turns.insert(link, Flight { site, began_at: now, bytes });
    }

    /// Ends a turn, and learns from how long it took.
    pub fn end(&mut self, link: LinkId, unused_bytes: u64, round_trip: Micros, now: SteadyTime) {
        self.round_trip = (self.round_trip * (ROUND_TRIPS_AVERAGED - 1) + round_trip) / ROUND_TRIPS_AVERAGED;
        if let Some(flight) = self.turns.remove(&link).or_else(|| self.slow_turns.remove(&link)) {
            let bytes_per_second =
                (flight.bytes - unused_bytes) * SECOND / (now - flight.began_at).max(MICROSECOND);
            if bytes_per_second >= self.best_bytes_per_second || now - self.best_at > BEST_RATE_MEMORY {
                (self.best_bytes_per_second, self.best_at) = (bytes_per_second, now);
            }
        }
    }

    pub fn forget(&mut self, link: LinkId) {
        self.turns.remove(&link);
        self.slow_turns.remove(&link);
    }

    /// A tap that is cut off or on a narrow link keeps its turn, but must not keep the others waiting.
    pub fn set_slow_turns_aside(&mut self, now: SteadyTime) {
        let is_slow = |_: &LinkId, flight: &mut Flight| {
            let best = match self.best_bytes_per_second {
                0 => Micros::ZERO,
                rate => flight.bytes * SECOND / rate,
            };
            now - flight.began_at > (SLOW_TURN_FACTOR * best).clamp(SLOW_TURN, LINK_TIMEOUT)
        };
        self.slow_turns.extend(self.turns.extract_if(.., is_slow));
    }

    pub fn is_slow(&self, link: LinkId) -> bool {
        self.slow_turns.contains_key(&link)
    }

    /// Says whether a tap now waits for nothing but room on the link.
    pub fn set_busy(&mut self, is_busy: bool, now: SteadyTime) {
        self.busy += std::mem::replace(&mut self.busy_since, is_busy.then_some(now))
            .map_or(Micros::ZERO, |since| now - since);
    }

    pub fn busy(&self) -> Micros {
        self.busy
    }
}
