//! Sums of bookings by route, in front of the rows of taps, sites and pairs.
//!
//! A booking that several taps saw adds to five rows or more. Here it adds to one, which is spread when the minute's
//! tables are encoded. Among many taps most routes are rare, so only the first that come get a row.

use crosstap_packet::TapId;
use crosstap_record::Booking;

use super::{Aggregate, Merge};

pub const MOST_ROUTES: usize = 512;
/// The most taps in one direction of a route that gets a row.
const MOST_TAPS: usize = 3;

/// What a row of the summaries gains from the connections of one route.
pub trait RouteTerm {
    fn add_connections_to(&self, row: &mut Aggregate);
    fn add_direction_to(&self, row: &mut Aggregate, direction: usize);

    #[inline(always)]
    fn add_to(&self, row: &mut Aggregate) {
        self.add_connections_to(row);
        self.add_direction_to(row, 0);
        self.add_direction_to(row, 1);
    }
}

/// A booking whose traffic is that of so many connections.
impl RouteTerm for (&Booking<'_>, i64) {
    #[inline(always)]
    fn add_connections_to(&self, row: &mut Aggregate) {
        row.add_connection(self.0, self.1);
    }

    #[inline(always)]
    fn add_direction_to(&self, row: &mut Aggregate, direction: usize) {
        row.add_direction(self.0, direction);
    }
}

#[derive(Default)]
pub struct RouteSums {
    /// Each direction's taps, and how many they are.
    taps: [([TapId; MOST_TAPS], usize); 2],
    connections: Aggregate,
    directions: [Aggregate; 2],
}

impl RouteSums {
    pub fn taps(&self) -> [&[TapId]; 2] {
        self.taps.each_ref().map(|(taps, count)| &taps[..*count])
    }
}

impl RouteTerm for RouteSums {
    fn add_connections_to(&self, row: &mut Aggregate) {
        row.merge(&self.connections);
    }

    fn add_direction_to(&self, row: &mut Aggregate, direction: usize) {
        row.merge(&self.directions[direction]);
    }
}

#[derive(Default)]
pub struct RouteTable {
    indexes: foldhash::HashMap<[u64; 2], u32>,
    pub sums: Vec<RouteSums>,
}

impl RouteTable {
    /// Adds the booking to its route's row. Returns false if the route has no row, and gets none. `check` is shown the
    /// taps of a new route.
    #[inline(always)]
    pub fn add(&mut self, booking: &Booking, connections: i64, check: impl Fn(TapId)) -> bool {
        if booking.taps.iter().any(|taps| taps.len() > MOST_TAPS) {
            return false;
        }
        let key =
            booking.taps.map(|taps| taps.iter().fold(1, |key, &tap| key << TapId::BITS | u64::from(tap)));
        let index = match self.indexes.get(&key) {
            Some(&index) => index as usize,
            None if self.sums.len() == MOST_ROUTES => return false,
            None => {
                booking.taps.iter().copied().flatten().copied().for_each(check);
                self.append(key, booking.taps)
            }
        };
        let (sums, term) = (&mut self.sums[index], (booking, connections));
        term.add_connections_to(&mut sums.connections);
        term.add_direction_to(&mut sums.directions[0], 0);
        term.add_direction_to(&mut sums.directions[1], 1);
        true
    }

    #[inline(never)]
    fn append(&mut self, key: [u64; 2], taps: [&[TapId]; 2]) -> usize {
        let own = |taps: &[TapId]| (std::array::from_fn(|at| taps.get(at).copied().unwrap_or(0)), taps.len());
        self.indexes.insert(key, self.sums.len() as u32);
        self.sums.push(RouteSums { taps: taps.map(own), ..RouteSums::default() });
        self.sums.len() - 1
    }

    pub fn memory_bytes(&self) -> usize {
        self.sums.capacity() * size_of::<RouteSums>() + self.indexes.capacity() * size_of::<([u64; 2], u64)>()
    }
}
