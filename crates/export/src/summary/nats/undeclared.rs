//! Finds NATs that nobody has declared: two connections with different clients have the same server and the same initial
//! sequence numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};

use crosstap_record::{NAT64_LENGTHS, Nat, Record, embedded_ipv4};
use ipnet::{IpNet, Ipv4Net, Ipv6Net};
use serde::{Deserialize, Serialize};

use super::hash_sample::{HashSample, Sampled};
use crate::Labels;
use crate::summary::{NO_NAME, NameId, NameTable, PREFIX_BITS, Summary};

/// The most connections that a worker holds for a minute. Every cluster pays for them.
const MOST_WRITTEN: usize = 64;
/// Fewer pairs may be hosts that choose their numbers badly.
const LEAST_PAIRS: usize = 3;
/// RFC 1918's ranges, RFC 6598's, and the reserved one that some carriers use alike.
const PRIVATE: [([u8; 4], u8); 5] = [
    ([10, 0, 0, 0], 8),
    ([172, 16, 0, 0], 12),
    ([192, 168, 0, 0], 16),
    ([100, 64, 0, 0], 10),
    ([240, 0, 0, 0], 4),
];
/// What a carrier is usually given. Only traffic to a NAT64 makes a leg of it, so it cannot be too wide.
const CARRIERS_BITS: u8 = 32;

/// Established connections that are no leg of a declared NAT.
pub type NatFinder = HashSample<Suspect>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Suspect {
    /// The first address of the client's prefix.
    clients: IpAddr,
    server: IpAddr,
    /// The taps nearest to the client and to the server.
    taps: [NameId; 2],
    client_rtt_us: Option<i32>,
}

impl Sampled for Suspect {
    const MOST_MERGED: usize = 2048;

    fn renamed(self, name: &mut impl FnMut(NameId) -> NameId) -> Suspect {
        Suspect { taps: self.taps.map(name), ..self }
    }
}

impl NatFinder {
    /// Takes any finished record.
    #[inline]
    pub fn add_record(&mut self, record: &Record, labels: &Labels) {
        if record.rtt_min_us.is_some()
            && record.resumed_from.is_none()
            && !(labels.has_nats() && labels.leg_of(record).is_some())
        {
            self.add_within(record, Suspect::MOST_MERGED, labels);
        }
    }

    /// Takes a connection that is no leg, when it is counted.
    #[inline(always)]
    pub(crate) fn add_counted(&mut self, record: &Record, labels: &Labels) {
        self.add_within(record, MOST_WRITTEN, labels);
    }

    #[inline(always)]
    fn add_within(&mut self, record: &Record, most: usize, labels: &Labels) {
        let (Some(client_isn), Some(server_isn), Some((out, back))) =
            (record.client_isn, record.s2c.first_seq, record.rtt_taps)
        else {
            return;
        };
        let isns = u64::from(client_isn) << u32::BITS | u64::from(server_isn);
        self.add(isns.wrapping_mul(0x9e37_79b9_7f4a_7c15), most, || Suspect {
            clients: network(record.client.ip(), PREFIX_BITS).addr(),
            server: record.server.ip(),
            taps: [out, back].map(|tap| labels.name_ids(tap).tap),
            client_rtt_us: record.client_rtt_us,
        });
    }

    /// What to declare, if all connections were added with these `labels`.
    pub fn declarations(&self, labels: &Labels) -> Vec<Nat> {
        self.find(labels.names())
    }

    fn find(&self, names: &NameTable) -> Vec<Nat> {
        let mut by_tap = BTreeMap::<_, Vec<_>>::new();
        for alike in self.sorted().chunk_by(|one, other| one.0 == other.0) {
            if let [(_, one), (_, other)] = *alike
                && let Some(pair) = Pair::of([one, other])
            {
                by_tap.entry(names.get(pair.inside.taps[1])).or_default().push(pair);
            }
        }
        // Taps whose subscribers leave by one pool are those of one NAT.
        let mut nats = Vec::<Vec<Pair>>::new();
        for mut pairs in by_tap.into_values() {
            let pool = BTreeSet::from_iter(pairs.iter().map(|pair| pair.outside.clients));
            let others =
                nats.extract_if(.., |own| own.iter().any(|pair| pool.contains(&pair.outside.clients)));
            pairs.extend(others.flatten());
            nats.push(pairs);
        }
        nats.iter()
            .filter(|pairs| pairs.len() >= LEAST_PAIRS)
            .map(|pairs| declaration(pairs, names))
            .collect()
    }
}

impl Summary {
    /// Merges only what [`Summary::undeclared_nats`] needs.
    pub fn merge_suspects(&mut self, other: &Summary) {
        let name = |id| other.names.get(id).map_or(NO_NAME, |name| self.names.id(name));
        self.tables.suspects.merge(&other.tables.suspects, name);
    }

    /// What to declare for the NATs that its traffic shows.
    pub fn undeclared_nats(&self) -> Vec<Nat> {
        self.tables.suspects.find(&self.names)
    }
}

struct Pair {
    inside: Suspect,
    outside: Suspect,
    nat64: Option<Ipv6Net>,
}

impl Pair {
    fn of(mut both: [Suspect; 2]) -> Option<Pair> {
        both.sort_by_key(|own| {
            (own.clients.is_ipv4(), private_range(own.clients).is_none(), own.client_rtt_us)
        });
        let [inside, outside] = both;
        let nat64 = match (inside.server, outside.server) {
            (IpAddr::V6(inside), IpAddr::V4(outside)) => {
                let length =
                    NAT64_LENGTHS.into_iter().find(|&length| embedded_ipv4(inside, length) == outside)?;
                Some(Ipv6Net::new_assert(inside, length).trunc())
            }
            (inside, outside) if inside == outside => None,
            _ => return None,
        };
        (inside.clients != outside.clients).then_some(Pair { inside, outside, nat64 })
    }
}

fn declaration(pairs: &[Pair], names: &NameTable) -> Nat {
    let pool =
        IpNet::aggregate(&pairs.iter().map(|pair| network(pair.outside.clients, PREFIX_BITS)).collect());
    let inside = |&Pair { inside: Suspect { clients, .. }, nat64, .. }: &Pair| {
        let wide = private_range(clients).or(nat64.map(|_| network(clients, [CARRIERS_BITS; 2])));
        wide.filter(|wide| !pool.iter().any(|own| wide.contains(own)))
            .unwrap_or(network(clients, PREFIX_BITS))
    };
    let taps = |tap: fn(&Pair) -> NameId| {
        let names = BTreeSet::from_iter(pairs.iter().filter_map(|pair| names.get(tap(pair))));
        Vec::from_iter(names.into_iter().map(String::from))
    };
    Nat {
        name: format!("nat-{}", pool[0].addr()).replace([':', '.'], "-").trim_end_matches('-').into(),
        inside: IpNet::aggregate(&pairs.iter().map(inside).collect()),
        bypass: Vec::new(),
        nat64: pairs.iter().find_map(|pair| pair.nat64),
        inside_taps: taps(|pair| pair.inside.taps[1]),
        outside_taps: taps(|pair| pair.outside.taps[0]),
        pool,
    }
}

/// The prefix around an address, of the first length for IPv4 and of the second for IPv6.
fn network(address: IpAddr, lengths: [u8; 2]) -> IpNet {
    IpNet::new_assert(address, lengths[usize::from(address.is_ipv6())]).trunc()
}

fn private_range(address: IpAddr) -> Option<IpNet> {
    let ranges = PRIVATE.map(|(first, length)| IpNet::V4(Ipv4Net::new_assert(Ipv4Addr::from(first), length)));
    ranges.into_iter().find(|range| range.contains(&address))
}
