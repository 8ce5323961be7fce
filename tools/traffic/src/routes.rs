//! Sites, taps, and the routes that cross them.

use crosstap_packet::TapId;

use crate::nanos::{MS, US};
use crate::nat;
use crate::profile::Settings;
use crate::random::{Chance, Random};

const SITES: usize = 7;
/// The most taps that see one direction.
pub const MAX_TAPS: usize = 3;

/// A tap, by its place relative to a route's home tap. Each is a permutation of the taps,
/// so that taps carry equal loads if homes do.
#[derive(Clone, Copy)]
enum At {
    Home,
    Neighbour,
    NextSite,
    FarSite,
    Downstream,
}
use At::*;

/// The routes of each home tap: share of its connections, then the taps of each direction in path order.
const SHAPES: &[(f64, &[At], &[At])] = &[
    (0.35, &[Home], &[Home]),
    (0.14, &[Home], &[Neighbour]),
    (0.12, &[Home], &[NextSite]),
    (0.06, &[Home], &[FarSite]),
    (0.10, &[Home, Downstream], &[Downstream, Home]),
    (0.08, &[Home, Downstream], &[NextSite]),
    (0.08, &[Home], &[FarSite, Neighbour]),
    (0.02, &[Home, Neighbour, Downstream], &[Downstream, Neighbour, Home]),
    (0.02, &[Home], &[]),
    (0.02, &[], &[Home]),
    (0.01, &[Home], &[Home, Neighbour]),
];
/// In this shape each of the server's packets takes one of two parallel links.
const SPRAYED_SHAPE: usize = SHAPES.len() - 1;

/// This share of a NAT's connections has its replies come by another outside tap.
const NAT_ASYMMETRIC: f64 = 0.2;

/// One direction of a route.
#[derive(Clone, Debug, Default)]
pub struct Leg {
    taps: [TapId; MAX_TAPS],
    count: u8,
    /// From a packet's passing the first tap to each tap's timestamp, clock offset included.
    stamp_ns: [i64; MAX_TAPS],
    sprayed: bool,
    /// Further loss just after the first tap.
    pub pair_loss: Chance,
}

impl Leg {
    #[inline]
    pub fn taps(&self) -> &[TapId] {
        &self.taps[..self.count as usize]
    }

    /// How many taps a packet passes on its way.
    #[inline]
    pub fn hops(&self) -> u8 {
        if self.sprayed { 1 } else { self.count }
    }

    /// When the tap at `place` stamps a packet that reached the first tap's position at `at_ns`,
    /// passed `passed` taps, and chose parallel link `link`.
    #[inline]
    pub fn stamp_ns(&self, place: usize, at_ns: i64, passed: u8, link: u8) -> Option<i64> {
        let seen = if self.sprayed { passed > 0 && place == link as usize } else { place < passed as usize };
        seen.then(|| at_ns + self.stamp_ns[place])
    }

    pub fn view_from(&self, tap: TapId) -> View {
        let Some(place) = self.taps().iter().position(|&other| other == tap) else { return View::default() };
        let seen = (0..8).filter(|fate| self.stamp_ns(place, 0, fate / 2, fate % 2).is_some());
        View {
            stamp_ns: self.stamp_ns[place],
            fates: seen.map(|fate| 1 << fate).sum(),
            routers_before: if self.sprayed { 0 } else { 2 * place as u8 },
        }
    }
}

/// What one tap sees of a leg.
#[derive(Clone, Copy, Default)]
pub struct View {
    stamp_ns: i64,
    /// Bit `2 * passed + link` is set if it sees such a packet.
    fates: u32,
    /// The routers between the first tap and this one.
    pub routers_before: u8,
}

impl View {
    /// As [`Leg::stamp_ns`].
    #[inline(always)]
    pub fn stamp_ns(&self, at_ns: i64, passed: u8, link: u8) -> Option<i64> {
        (self.fates >> (2 * passed + link) & 1 != 0).then(|| at_ns + self.stamp_ns)
    }
}

#[derive(Clone, Debug)]
pub struct Route {
    /// Client to server, then server to client.
    pub legs: [Leg; 2],
    /// The one-way delay across the carrier's network, in which the taps lie.
    pub core_ns: i64,
    /// The site whose address range the clients are in.
    pub site: u8,
    /// This route's share of all connections.
    pub share: f64,
    /// The tap that is inside its NAT, if it has one.
    pub nat: Option<TapId>,
}

pub struct Network {
    pub routes: Vec<Route>,
}

pub fn site_of(tap: usize, taps: usize) -> usize {
    tap * SITES.min(taps) / taps
}

fn locate(at: At, home: usize, taps: usize) -> usize {
    let sites = SITES.min(taps);
    let per_site = taps.div_ceil(sites);
    match at {
        Home => home,
        Neighbour => {
            let site = site_of(home, taps);
            let last_of_site = site_of(home + 1, taps) != site;
            if last_of_site { (site * taps).div_ceil(sites) } else { home + 1 }
        }
        NextSite => (home + per_site) % taps,
        FarSite => (home + 3 * per_site) % taps,
        Downstream => (home + 2 * per_site + 1) % taps,
    }
}

impl Network {
    pub fn new(settings: &Settings) -> Network {
        let taps = settings.taps;
        let mut random = Random::new(settings.seed, u64::MAX);
        let mut by_rank: Vec<usize> = (0..taps).collect();
        by_rank.sort_by_cached_key(|_| random.bits());
        let skew_us = settings.clock_skew.as_micros() as i64;
        let clock_offsets_ns: Vec<i64> = (0..taps).map(|_| random.between(0, skew_us) * US).collect();
        let lossy_pair = Some((by_rank[0] as TapId, locate(Downstream, by_rank[0], taps) as TapId))
            .filter(|(up, down)| up != down && settings.pair_loss > 0.0);

        let mut routes = Vec::with_capacity(taps * SHAPES.len());
        for (rank, &home) in by_rank.iter().enumerate() {
            let site = site_of(home, taps);
            for (shape, &(share, c2s, s2c)) in SHAPES.iter().enumerate() {
                let local = c2s.iter().chain(s2c).all(|at| matches!(at, Home | Neighbour));
                let core_ns =
                    if local { random.between(100 * US, MS) } else { random.between(2 * MS, 12 * MS) };
                let legs = [(c2s, false), (s2c, shape == SPRAYED_SHAPE)].map(|(places, sprayed)| {
                    let mut leg = Leg::default();
                    for tap in places.iter().map(|&at| locate(at, home, taps)) {
                        if !leg.taps().contains(&(tap as TapId)) {
                            let place = leg.count as usize;
                            let along_ns = core_ns * place as i64 / (places.len() as i64 - 1).max(1);
                            leg.taps[place] = tap as TapId;
                            leg.stamp_ns[place] = clock_offsets_ns[tap] + if sprayed { 0 } else { along_ns };
                            leg.count += 1;
                        }
                    }
                    leg.sprayed = sprayed && leg.count == 2;
                    if leg.hops() == 2
                        && lossy_pair
                            .is_some_and(|(a, b)| [[a, b], [b, a]].iter().any(|pair| leg.taps() == pair))
                    {
                        leg.pair_loss = Chance::of(settings.pair_loss);
                    }
                    leg
                });
                // Uneven traffic is also unevenly asymmetric: some sites hand far more of it to others.
                let leaning = if local { 0.0 } else { [0.9, -0.6, 0.0, -0.8, 0.6, -0.3, 0.2][site] };
                let share = share * (1.0 + leaning * settings.skew.min(1.0));
                let share = share * libm::pow(rank as f64 + 1.0, -settings.skew);
                routes.push(Route { legs, core_ns, site: site as u8, share, nat: None });
            }
        }
        let total: f64 = routes.iter().map(|route| route.share).sum();
        routes.iter_mut().for_each(|route| route.share /= total);
        if settings.nat > 0.0 {
            add_nat_routes(&mut routes, &by_rank, &clock_offsets_ns, settings.nat);
        }
        Network { routes }
    }

    /// The mean number of taps that see a packet of each direction.
    pub fn sightings_per_packet(&self) -> [f64; 2] {
        [0, 1]
            .map(|way| self.routes.iter().map(|route| route.share * f64::from(route.legs[way].hops())).sum())
    }
}

/// Moves a `share` of each home tap's connections to routes through its NAT.
fn add_nat_routes(routes: &mut Vec<Route>, homes: &[usize], clock_offsets_ns: &[i64], share: f64) {
    let mut added = Vec::new();
    for (own, &home) in routes.chunks(SHAPES.len()).zip(homes) {
        let (all, core_ns) = (own.iter().map(|route| route.share).sum::<f64>(), own[0].core_ns);
        let leg = |[first, second]: [usize; 2]| Leg {
            taps: [first as TapId, second as TapId, 0],
            count: 2,
            stamp_ns: [clock_offsets_ns[first], clock_offsets_ns[second] + core_ns, 0],
            ..Leg::default()
        };
        let outside = nat::outside_taps(home, homes.len());
        for (back, part) in outside.into_iter().zip([1.0 - NAT_ASYMMETRIC, NAT_ASYMMETRIC]) {
            let legs = [leg([home, outside[0]]), leg([back, home])];
            added.push(Route { legs, share: all * share * part, nat: Some(home as TapId), ..own[0].clone() });
        }
    }
    routes.iter_mut().for_each(|route| route.share *= 1.0 - share);
    routes.append(&mut added);
}
