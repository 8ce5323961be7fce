//! The turns that are on their way over the node's link.

use std::collections::BTreeMap;

use crosstap_timing::{LINK_TIMEOUT, MICROSECOND, Micros, SECOND, SteadyTime};

use crate::state::{ClusterState, Tap};

/// The driver's number for one tap connection, never used twice.
pub type LinkId = u64;

/// The mean round trip is of about so many turns.
const ROUND_TRIPS_AVERAGED: u64 = 16;

/// A turn is slow for its tap's own reasons if it lasts this long, and also so many times as long as it would at the
/// best rate of any recent turn. Where the node's link is full, all turns are slow alike.
const SLOW_TURN: Micros = SECOND;
const SLOW_TURN_FACTOR: u64 = 4;
const BEST_RATE_MEMORY: Micros = Micros::from_secs(10);

#[derive(Default)]
pub(super) struct Flights {
    turns: BTreeMap<LinkId, Flight>,
    /// Turns that no longer keep others waiting.
    slow_turns: BTreeMap<LinkId, Flight>,
    round_trip: Micros,
    best_bytes_per_second: u64,
    best_at: SteadyTime,
}

pub(crate) struct Flight {
    pub site: Site,
    pub is_backlog: bool,
    pub began_at: SteadyTime,
    pub bytes: u64,
}

/// The taps that share a link out of their site.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Site {
    pub first_tap: usize,
    pub taps: u64,
}

impl Site {
    pub fn named(name: &str, cluster: &ClusterState) -> Site {
        let is_there = |tap: &Tap| tap.spec.site == name;
        let taps = cluster.taps.iter().filter(|tap| is_there(tap) && !tap.retired).count() as u64;
        Site { first_tap: cluster.taps.iter().position(is_there).unwrap_or(0), taps }
    }
}

impl Flights {
    /// The number of turns, and their bytes.
    pub fn total(&self) -> (u64, u64) {
        (self.turns.len() as u64, self.turns.values().map(|flight| flight.bytes).sum())
    }

    /// The same for each site, of the turns for backlog or of the others.
    pub fn by_site(&self, is_backlog: bool) -> BTreeMap<Site, (u64, u64)> {
        let mut sites = BTreeMap::new();
        for flight in self.turns.values().filter(|flight| flight.is_backlog == is_backlog) {
            let (turns, bytes) = sites.entry(flight.site).or_insert((0, 0));
            (*turns, *bytes) = (*turns + 1, *bytes + flight.bytes);
        }
        sites
    }

    pub fn round_trip(&self) -> Micros {
        self.round_trip
    }

    pub fn begin(&mut self, link: LinkId, flight: Flight) {
        self.turns.insert(link, flight);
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
    pub fn set_slow_aside(&mut self, now: SteadyTime) {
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
}
