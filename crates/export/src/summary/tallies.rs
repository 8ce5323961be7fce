//! Counts bare connections by server, in front of [`Servers`].
//!
//! A server's row is large, and most servers of a scan are dropped after one connection. A tally is a tenth of
//! the size, and only the servers that lead get a row for it.

use std::hash::BuildHasher;
use std::net::IpAddr;

use crosstap_packet::prefetch_bytes;
use crosstap_record::Booking;

use super::leaders::rank;
use super::servers::{Amounts, ServerKey, Servers, address, amounts, key};
use super::{Aggregate, Measure};

const MAX_TALLIES: usize = 4096;
/// With this many slots, a search seldom goes on to a second.
const SLOTS: usize = 4 * MAX_TALLIES;
const FREE: u16 = u16::MAX;
const KINDS: usize = 11;

#[derive(Default)]
pub struct Tallies {
    /// What one connection of each kind adds to its server.
    kinds: Vec<Aggregate>,
    tallies: Vec<ServerTally>,
    /// An open-addressed table of their positions.
    slots: Vec<u16>,
    hasher: foldhash::fast::RandomState,
    /// The connections in all tallies together. They are counted so that no tally overflows.
    connections: u16,
}

#[derive(Default)]
struct ServerTally {
    key: ServerKey,
    /// The number of connections of each kind.
    counts: [u16; KINDS],
    connections: u16,
    packets: u32,
}

impl Tallies {
    /// Adds `booking`, which is a whole bare connection, to each of `addresses`.
    pub fn add(
        &mut self,
        booking: &Booking,
        addresses: impl Iterator<Item = IpAddr> + Clone,
        rows: &mut Servers,
    ) {
        let mut one = Aggregate::default();
        one.add(booking, 1);
        let packets = amounts(&one)[Measure::Packets as usize] as u32;
        let kind = self.kinds.iter().position(|kind| *kind == one).unwrap_or(self.kinds.len());
        // What is left out must not make its server lead.
        if kind == KINDS || one.left_out.0 != 0 {
            return addresses.for_each(|address| rows.row(address).add(booking, 1));
        }
        self.kinds.extend((kind == self.kinds.len()).then_some(one));
        if self.slots.is_empty() {
            (self.slots, self.tallies) = (vec![FREE; SLOTS], Vec::with_capacity(MAX_TALLIES + 1));
        }
        // The tables have left the cache since the last batch. In a loop of their own, the misses overlap.
        for key in addresses.clone().map(key) {
            let at = usize::from(self.slots[self.first_slot(key)]).min(self.tallies.len());
            prefetch_bytes(self.tallies.as_ptr().wrapping_add(at).cast(), size_of::<ServerTally>());
        }
        for key in addresses.map(key) {
            // No predictor can tell whether a server is new. So each gets a tally, which is dropped if it has one.
            let new = self.tallies.len();
            self.tallies.push(ServerTally { key, ..ServerTally::default() });
            let (slot, at) = self.find(key, new);
            self.slots[slot] = at as u16;
            let tally = &mut self.tallies[at];
            tally.counts[kind] += 1;
            (tally.connections, tally.packets) = (tally.connections + 1, tally.packets + packets);
            self.tallies.truncate(new + usize::from(at == new));
            self.connections += 1;
            if self.connections == u16::MAX || self.tallies.len() == MAX_TALLIES {
                self.settle(rows);
            }
        }
    }

    #[inline(always)]
    fn first_slot(&self, key: ServerKey) -> usize {
        self.hasher.hash_one(key) as usize % SLOTS
    }

    /// The slot and the position of a key's tally. `last` is the position of one with that key and no slot.
    #[inline(always)]
    fn find(&self, key: ServerKey, last: usize) -> (usize, usize) {
        let mut slot = self.first_slot(key);
        loop {
            let at = usize::from(self.slots[slot]).min(last);
            let own = self.tallies[at].key;
            if (own.0 ^ key.0) | (own.1 ^ key.1) | u64::from(own.2 != key.2) == 0 {
                return (slot, at);
            }
            slot = (slot + 1) % SLOTS;
        }
    }

    /// Moves the tallies into `rows`, and drops those that would be dropped there.
    #[inline(never)]
    pub fn settle(&mut self, rows: &mut Servers) {
        if self.tallies.is_empty() {
            return;
        }
        let last = self.tallies.len();
        self.tallies.push(ServerTally::default());
        for (address, row) in rows.rows_mut() {
            self.tallies[last].key = key(address);
            let at = self.find(key(address), last).1;
            self.tallies[at].move_to(row, &self.kinds);
        }
        let Tallies { kinds, tallies, .. } = self;
        tallies.retain(|tally| tally.connections > 0);
        let bars = match rows.has_room_for(tallies.len()) {
            true => [0; 2],
            false => [0, 1].map(|at| Servers::bar(tallies.iter().map(|tally| tally.ranks()[at]).collect())),
        };
        let mut most = [0; 2];
        for tally in &mut *tallies {
            let own = tally.amounts();
            let ranks = tally.ranks();
            if ranks[0] > bars[0] || ranks[1] > bars[1] {
                tally.move_to(rows.row(address(tally.key)), kinds);
            } else {
                most = [most[0].max(own[0]), most[1].max(own[1])];
            }
        }
        tallies.clear();
        self.slots.fill(FREE);
        self.connections = 0;
        // Every one of them is a failed handshake, and none has a retransmission or an RTT.
        let ([connections, packets], mut dropped) = (most, Amounts::default());
        dropped[Measure::FailedHandshakes as usize] = connections;
        dropped[Measure::Connections as usize] = connections;
        dropped[Measure::Packets as usize] = packets;
        rows.note_dropped(&dropped);
    }

    pub fn memory_bytes(&self) -> usize {
        self.kinds.capacity() * size_of::<Aggregate>()
            + self.tallies.capacity() * size_of::<ServerTally>()
            + size_of_val(&self.slots[..])
    }
}

impl ServerTally {
    fn amounts(&self) -> [u64; 2] {
        [self.connections.into(), self.packets.into()]
    }

    fn ranks(&self) -> [u64; 2] {
        self.amounts().map(|amount| rank(amount, self.key))
    }

    fn move_to(&mut self, row: &mut Aggregate, kinds: &[Aggregate]) {
        for (kind, count) in
            kinds.iter().zip(std::mem::take(&mut self.counts)).filter(|(_, count)| *count > 0)
        {
            row.merge_times(kind, count.into());
        }
        self.connections = 0;
    }
}
