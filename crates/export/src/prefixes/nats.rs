//! Tells from a connection's addresses whether it is a leg of a declared NAT.

use std::net::IpAddr;

use crosstap_record::{End, Leg, Nat, NatId, NatLeg, embedded_ipv4};
use ipnet::IpNet;

use super::ranges::AddressMap;

/// The declared NATs, whose numbers are their places.
#[derive(Debug, Default)]
pub struct Nats {
    declared: Vec<Nat>,
    /// A pool belongs to one NAT. Private ranges may be used again, so each NAT has its own `sides`.
    pools: AddressMap,
    sides: Vec<AddressMap>,
}

/// What an address is to one NAT.
const SUBSCRIBER: u32 = 0;
/// Its traffic with a subscriber does not leave by the pool.
const UNTRANSLATED: u32 = 1;
/// It lies in the NAT64's prefix, which a carrier may take from the range of its subscribers.
const EMBEDDED: u32 = 2;

impl Nats {
    pub fn new(declared: Vec<Nat>) -> Nats {
        fn each(prefixes: &[IpNet], value: u32) -> impl Iterator<Item = (&IpNet, u32)> {
            prefixes.iter().map(move |prefix| (prefix, value))
        }
        let pools =
            AddressMap::of_prefixes(declared.iter().zip(0..).flat_map(|(nat, id)| each(&nat.pool, id)));
        let sides = declared.iter().map(|nat| {
            let untranslated = each(&nat.bypass, UNTRANSLATED).chain(each(&nat.pool, UNTRANSLATED));
            let nat64 = nat.nat64.map(IpNet::V6);
            AddressMap::of_prefixes(
                untranslated.chain(each(&nat.inside, SUBSCRIBER)).chain(each(nat64.as_slice(), EMBEDDED)),
            )
        });
        Nats { pools, sides: sides.collect(), declared }
    }

    #[inline]
    pub fn declared(&self) -> &[Nat] {
        &self.declared
    }

    /// `ends` are the client and the server. `seen_inside` yields the NATs whose inside taps saw the connection.
    #[inline]
    pub(crate) fn leg(&self, ends: [IpAddr; 2], seen_inside: impl Iterator<Item = NatId>) -> Option<NatLeg> {
        for nat in seen_inside {
            let sides = &self.sides[usize::from(nat)];
            let (end, far) = match (sides.get(ends[0]), sides.get(ends[1])) {
                (Some(SUBSCRIBER), None | Some(EMBEDDED)) => (End::Client, ends[1]),
                (None | Some(EMBEDDED), Some(SUBSCRIBER)) => (End::Server, ends[0]),
                (Some(SUBSCRIBER), Some(_)) | (Some(_), Some(SUBSCRIBER)) => return None,
                _ => continue,
            };
            if far.is_ipv4() || self.translates_ipv6(nat, far) {
                return Some(NatLeg { nat, leg: Leg::Inside, end });
            }
        }
        let outside = |end: End| {
            Some(NatLeg { nat: self.pools.get(ends[end as usize])? as NatId, leg: Leg::Outside, end })
        };
        outside(End::Client).or_else(|| outside(End::Server))
    }

    /// Whether a subscriber's traffic with this IPv6 address leaves by the pool.
    fn translates_ipv6(&self, nat: NatId, far: IpAddr) -> bool {
        match self.as_outside(nat, far) {
            embedded @ IpAddr::V4(_) => self.sides[usize::from(nat)].get(embedded).is_none(),
            IpAddr::V6(_) => {
                self.declared[usize::from(nat)].pool.iter().any(|prefix| prefix.addr().is_ipv6())
            }
        }
    }

    /// The address that the outside leg has for the `far` end of an inside leg.
    #[inline]
    pub(crate) fn as_outside(&self, nat: NatId, far: IpAddr) -> IpAddr {
        let IpAddr::V6(address) = far else { return far };
        let prefix = self.declared[usize::from(nat)].nat64.filter(|prefix| prefix.contains(&address));
        prefix.map_or(far, |prefix| embedded_ipv4(address, prefix.prefix_len()).into())
    }
}
