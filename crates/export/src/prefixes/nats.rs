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
    /// A bit for each block of IPv4 addresses that any of those maps knows. Most addresses are so spared a search.
    known_blocks: Vec<u64>,
}

/// Such a block is a /12.
const BLOCK_SHIFT: u32 = 20;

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
        let mut known_blocks = vec![0; (1 << (u32::BITS - BLOCK_SHIFT)) / 64];
        for prefix in declared.iter().flat_map(|nat| [&nat.inside, &nat.pool, &nat.bypass]).flatten() {
            if let IpNet::V4(prefix) = prefix {
                let [first, last] =
                    [prefix.network(), prefix.broadcast()].map(|end| end.to_bits() >> BLOCK_SHIFT);
                (first..=last).for_each(|block| known_blocks[block as usize / 64] |= 1 << (block % 64));
            }
        }
        Nats { pools, sides: sides.collect(), known_blocks, declared }
    }

    #[inline]
    pub fn declared(&self) -> &[Nat] {
        &self.declared
    }

    /// `ends` are the client and the server. `seen_inside` yields the NATs whose inside taps saw the connection.
    #[inline]
    pub(crate) fn leg(&self, ends: [IpAddr; 2], seen_inside: impl Iterator<Item = NatId>) -> Option<NatLeg> {
        let may_be_known = ends.map(|end| self.may_know(end));
        if may_be_known == [false; 2] {
            return None;
        }
        let look_up = |map: &AddressMap, end: End| {
            if may_be_known[end as usize] { map.get(ends[end as usize]) } else { None }
        };
        for nat in seen_inside {
            let sides = &self.sides[usize::from(nat)];
            let (end, far) = match (look_up(sides, End::Client), look_up(sides, End::Server)) {
                (Some(SUBSCRIBER), None | Some(EMBEDDED)) => (End::Client, ends[1]),
                (None | Some(EMBEDDED), Some(SUBSCRIBER)) => (End::Server, ends[0]),
                (Some(SUBSCRIBER), Some(_)) | (Some(_), Some(SUBSCRIBER)) => return None,
                _ => continue,
            };
            if far.is_ipv4() || self.translates_ipv6(nat, far) {
                return Some(NatLeg { nat, leg: Leg::Inside, end });
            }
        }
        let outside =
            |end: End| Some(NatLeg { nat: look_up(&self.pools, end)? as NatId, leg: Leg::Outside, end });
        outside(End::Client).or_else(|| outside(End::Server))
    }

    #[inline(always)]
    fn may_know(&self, address: IpAddr) -> bool {
        let IpAddr::V4(address) = address else { return true };
        let block = address.to_bits() >> BLOCK_SHIFT;
        self.known_blocks.get(block as usize / 64).is_some_and(|bits| bits >> (block % 64) & 1 == 1)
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
