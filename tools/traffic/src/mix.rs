//! Turns a profile's totals into streams of arrivals, any one of which can be computed alone.

use std::ops::Range;

use crate::address;
use crate::nanos::SECOND;
use crate::nat;
use crate::profile::{Addresses, Settings};
use crate::random::{Chance, Random};
use crate::routes::Network;

/// Connections are simulated from this long before the start, so that transfers are under way by then.
pub const WARM_UP_NS: i64 = 2 * SECOND;
/// The share of lasting connections that send only keep-alives after their first exchange.
pub const IDLE_PERCENT: i64 = 30;
/// A route that is asymmetric within one site.
pub const ELEPHANT_ROUTE: u32 = 1;
/// How many connections use one NAT port in turn.
pub const CHAIN_LENGTHS: [u8; 5] = [2, 3, 4, 5, 6];
const MEAN_CHAIN_LENGTH: f64 = 4.0;
/// The same for silent connections.
pub const SILENT_CHAIN_LENGTHS: [u8; 5] = [1, 1, 1, 2, 3];
pub const MEAN_SILENT_CHAIN_LENGTH: f64 = 1.6;
/// The mean packets of a connection without data, and of the shortest one with data.
const ATTEMPT_PACKETS: f64 = 2.07;
const LEAST_PACKETS: f64 = 9.5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    /// A handshake that fails.
    Attempt,
    /// One SYN of the burst.
    Spoofed,
    /// Brief connections, one after another on the same NAT port.
    Chain,
    /// A connection that stays open for up to this long after its first exchange.
    Data {
        longest_life_ns: i64,
    },
    /// Connections with long silences, now and then one after another on the same NAT port.
    Silent,
    Elephant,
}

/// The arrivals of one kind on one route: one at a random instant in each interval.
#[derive(Clone, Debug)]
pub struct Stream {
    pub kind: Kind,
    pub route: u32,
    from_ns: i64,
    until_ns: i64,
    interval_ns: f64,
    pub count: u64,
    first_serial: u64,
}

/// The beginning of all the traffic on one key.
pub struct Arrival {
    pub kind: Kind,
    pub route: u32,
    /// Unique among all arrivals.
    pub serial: u64,
    pub at_ns: i64,
    pub random: Random,
}

impl Stream {
    /// No arrival from `index` on comes before this.
    #[inline]
    pub fn earliest_ns(&self, index: u64) -> i64 {
        self.from_ns + (index as f64 * self.interval_ns) as i64
    }

    /// `None` if it falls after the stream's end.
    #[inline]
    pub fn arrival(&self, index: u64, seed: u64) -> Option<Arrival> {
        let serial = self.first_serial + index;
        let mut random = Random::new(seed, serial);
        let at_ns = self.earliest_ns(index).saturating_add((random.unit() * self.interval_ns) as i64);
        (at_ns < self.until_ns).then_some(Arrival {
            kind: self.kind,
            route: self.route,
            serial,
            at_ns,
            random,
        })
    }
}

pub struct Mix {
    pub settings: Settings,
    pub network: Network,
    /// In order of route.
    pub streams: Vec<Stream>,
    pub end_ns: i64,
    pub connections_per_s: f64,
    pub ipv6: Chance,
    /// The mean packets of a connection's first exchange, beyond the least.
    pub first_packets: f64,
    /// The mean packets a second of a lasting connection that is not idle.
    pub lasting_pps: f64,
}

impl Mix {
    /// The error says which settings contradict each other.
    pub fn new(settings: &Settings) -> Result<Mix, String> {
        let has_own_keys = settings.addresses != Addresses::Carrier || settings.burst_on_one_key;
        if settings.nat > 0.0 && (has_own_keys || !(2..=nat::MOST_TAPS).contains(&settings.taps)) {
            return Err(format!(
                "`nat` needs 2 to {} `taps`, and the default `addresses` and `burst-keys`",
                nat::MOST_TAPS
            ));
        }
        let network = Network::new(settings);
        let [c2s_seen, s2c_seen] = network.sightings_per_packet();
        let seen = (c2s_seen + s2c_seen) / 2.0;
        let attempt_sightings = if settings.lone_syns { c2s_seen } else { ATTEMPT_PACKETS * seen };
        let per_second =
            settings.pps / if settings.data > 0.0 { settings.packets } else { attempt_sightings };
        let with_data = per_second * settings.data;
        let attempts = per_second - with_data;
        let established = settings.established();
        let unchained = with_data * (1.0 - settings.reuse);
        if established > 0.0 && unchained == 0.0 {
            return Err("`established` needs `pps` and `data` above 0, and `reuse` below 100%".into());
        }
        let mean_life_s = if established > 0.0 { established / unchained } else { 0.0 };
        if mean_life_s > 1e7 {
            return Err("too few connections begin to keep so many `established`: raise `data`".into());
        }

        let keepalive_pps = established * 2.0 / settings.keepalive.as_secs_f64();
        let spare_pps = (settings.pps - attempts * attempt_sightings) / seen - with_data * LEAST_PACKETS;
        if settings.data > 0.0 && spare_pps < keepalive_pps {
            return Err(format!(
                "handshakes and keep-alives alone come to {:.0} packets a second, more than `pps`: \
                 raise `packets` or `pps`, or lower `data` or `established`",
                settings.pps + (keepalive_pps - spare_pps) * seen
            ));
        }
        // First exchanges get a tenth of the packets, and all that lasting connections cannot carry.
        let idle = IDLE_PERCENT as f64 / 100.0;
        let talking = established * (1.0 - idle);
        let lasting_total_pps =
            (0.9 * (spare_pps - keepalive_pps) + keepalive_pps * (1.0 - idle)).min(talking * 200.0);
        let first_total_pps = spare_pps - keepalive_pps * idle - lasting_total_pps;

        let end_ns = settings.duration.as_nanos() as i64;
        let demand = |kind, per_second, span_ns| Demand { kind, per_second, span_ns };
        let data = |share: f64, life: f64| {
            let longest_life_ns = (2.0 * life * mean_life_s * SECOND as f64) as i64;
            demand(Kind::Data { longest_life_ns }, unchained * share, -WARM_UP_NS - longest_life_ns..end_ns)
        };
        let burst_ns = settings.burst_at.as_nanos() as i64;
        let burst_end_ns = end_ns.min(burst_ns + settings.burst_for.as_nanos() as i64);
        if settings.burst > 0.0 && burst_ns >= end_ns {
            return Err("the burst would begin after the end: lower `burst-at` or raise `duration`".into());
        }
        let attempts_from_ns = if settings.lone_syns { -WARM_UP_NS } else { -32 * SECOND };
        let demands = [
            demand(Kind::Attempt, attempts, attempts_from_ns..end_ns),
            demand(Kind::Spoofed, settings.burst, burst_ns..burst_end_ns),
            demand(Kind::Chain, with_data * settings.reuse / MEAN_CHAIN_LENGTH, -6 * SECOND..end_ns),
            data(0.50, 0.0),
            data(0.35, 0.5),
            data(0.15, 5.5),
            demand(Kind::Silent, settings.silent, -2 * settings.silence.as_nanos() as i64..end_ns),
        ];
        let streams = deal_to_routes(&demands, &network, settings)?;
        Ok(Mix {
            settings: settings.clone(),
            network,
            streams,
            end_ns,
            connections_per_s: per_second,
            ipv6: Chance::of(settings.ipv6),
            first_packets: if with_data > 0.0 { first_total_pps / with_data } else { 0.0 },
            lasting_pps: if talking > 0.0 { lasting_total_pps / talking } else { 0.0 },
        })
    }
}

/// The arrivals of one kind on all routes together.
struct Demand {
    kind: Kind,
    per_second: f64,
    span_ns: Range<i64>,
}

fn deal_to_routes(demands: &[Demand], network: &Network, settings: &Settings) -> Result<Vec<Stream>, String> {
    let mut streams = Vec::new();
    let mut serials = 0u64;
    let mut add = |kind, route: usize, from_ns: i64, until_ns: i64, interval_ns: f64| {
        let count = ((until_ns - from_ns) as f64 / interval_ns).ceil() as u64;
        let (route, first_serial) = (route as u32, serials);
        streams.push(Stream { kind, route, from_ns, until_ns, interval_ns, count, first_serial });
        serials = serials.saturating_add(count);
    };
    let syns_seen: f64 = network.routes.iter().filter(|r| r.legs[0].hops() > 0).map(|r| r.share).sum();
    for (index, route) in network.routes.iter().enumerate() {
        for &Demand { kind, per_second, ref span_ns } in demands {
            let share = match kind {
                Kind::Spoofed if route.legs[0].hops() == 0 => 0.0,
                Kind::Spoofed => route.share / syns_seen,
                _ => route.share,
            };
            if per_second * share > 0.0 {
                add(kind, index, span_ns.start, span_ns.end, SECOND as f64 / (per_second * share));
            }
        }
        if index == ELEPHANT_ROUTE as usize && settings.elephant_bps > 0.0 {
            add(Kind::Elephant, index, 0, 1, 1.0);
        }
    }
    let most = match settings.addresses {
        _ if settings.nat > 0.0 => nat::MOST_SERIALS,
        Addresses::Carrier => 1 << address::SERIAL_BITS,
        Addresses::FourPairs | Addresses::Colliding => 1 << 32,
    };
    if serials > most {
        return Err(format!("it needs {serials} keys, and there are {most}: lower `duration` or `pps`"));
    }
    Ok(streams)
}
