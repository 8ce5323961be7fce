//! What tells the rows of routes apart. Fields and their order are part of the file format.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crosstap_record::{End, Leg, TapOrder};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::summary::{NameId, PREFIX_BITS};

/// What a table divides the connections by, besides their routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RouteScope {
    Total,
    /// The server's prefix.
    Prefix,
    /// The autonomous systems of both ends.
    System,
    /// The groups of both ends.
    Group,
}

/// Whose connections a row counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RoutePlace {
    Total,
    /// A /48 or less has room in a third of an [`IpNet`].
    Prefix {
        is_v6: bool,
        length: u8,
        bits: [u8; 6],
    },
    System(u32),
    Group(NameId),
    /// All the places that the table had no room for.
    Folded,
}

impl RoutePlace {
    /// An IPv6 prefix is widened to the longest that networks route to each other.
    #[inline]
    pub(super) fn of_prefix(prefix: IpNet) -> RoutePlace {
        let (is_v6, length, [a, b, c, d, e, f, ..]) = match prefix {
            IpNet::V4(own) => {
                (false, own.prefix_len(), (u128::from(own.network().to_bits()) << 96).to_be_bytes())
            }
            IpNet::V6(own) => (true, own.prefix_len().min(PREFIX_BITS[1]), own.network().octets()),
        };
        RoutePlace::Prefix { is_v6, length, bits: [a, b, c, d, e, f] }
    }

    pub fn prefix(self) -> Option<IpNet> {
        let RoutePlace::Prefix { is_v6, length, bits: bits @ [a, b, c, d, ..] } = self else { return None };
        let address: IpAddr = match is_v6 {
            false => Ipv4Addr::new(a, b, c, d).into(),
            true => Ipv6Addr::from(std::array::from_fn::<u8, 16, _>(|at| bits.get(at).copied().unwrap_or(0)))
                .into(),
        };
        IpNet::new(address, length).ok()
    }

    pub(super) fn renamed(self, name: &mut impl FnMut(NameId) -> NameId) -> RoutePlace {
        if let RoutePlace::Group(group) = self { RoutePlace::Group(name(group)) } else { self }
    }
}

/// How much is known of the way that a row's connections took.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sight {
    Whole,
    /// They passed these taps, and perhaps others that were missing or unwatched.
    Partial,
    /// One of their own taps had a gap, or one side may only have been silent. The row has no taps.
    Unknown,
    /// The table had no room for their routes. The row has no taps.
    Folded,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RouteKey {
    /// Client to server, then server to client.
    pub ways: [WayKey; 2],
    /// For a leg, its NAT's name, its side, and the end that the NAT rewrites.
    pub leg: Option<(NameId, Leg, End)>,
    pub sight: Sight,
}

/// One direction's taps in ascending order, and the order in which it passes them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WayKey {
    pub taps: SmallVec<[NameId; 4]>,
    pub order: TapOrder,
}

impl RouteKey {
    /// The key of the same leg that has no taps.
    pub(super) fn blank(&self, sight: Sight) -> RouteKey {
        RouteKey { ways: Default::default(), leg: self.leg, sight }
    }

    pub(super) fn unordered(&self) -> RouteKey {
        let ways = self.ways.clone().map(|way| WayKey { order: TapOrder::default(), ..way });
        RouteKey { ways, ..*self }
    }

    pub(super) fn renamed(&self, name: &mut impl FnMut(NameId) -> NameId) -> RouteKey {
        RouteKey {
            ways: self
                .ways
                .each_ref()
                .map(|way| WayKey::new(way.taps.iter().map(|&tap| name(tap)), way.order)),
            leg: self.leg.map(|(nat, leg, end)| (name(nat), leg, end)),
            sight: self.sight,
        }
    }
}

impl WayKey {
    /// `order` is among the `taps` as they come.
    #[inline]
    pub(super) fn new(taps: impl Iterator<Item = NameId>, order: TapOrder) -> WayKey {
        let given = SmallVec::<[NameId; 4]>::from_iter(taps);
        if given.is_sorted() {
            return WayKey { taps: given, order };
        }
        let mut taps = given.clone();
        taps.sort_unstable();
        WayKey { order: TapOrder::among(&taps, order.links(&given).map(|(&up, &down)| (up, down))), taps }
    }
}
