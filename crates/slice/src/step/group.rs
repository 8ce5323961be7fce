//! The loops that take a group of packets to their directions.

use crosstap_packet::{Flags, Parsed, prefetch, prefetch_far, set_bits};
use fearless_simd::Simd;

use super::table::{Entry, LOOK_AHEAD, Table, fetch, push};
use crate::darkness::Activity;

pub const GROUP_PACKETS: usize = u64::BITS as usize;

type Each<T> = [T; GROUP_PACKETS];

/// Packets on their way. Only the first `len` count.
#[repr(C, align(64))]
pub struct Group {
    pub packets: Each<Parsed>,
    hashes: Each<u32>,
    /// At first a guess.
    directions: Each<u32>,
    pub len: usize,
}

impl Default for Group {
    fn default() -> Group {
        Group { packets: [Parsed::default(); _], hashes: [0; _], directions: [0; _], len: 0 }
    }
}

impl Group {
    #[inline(always)]
    fn places(&self) -> std::ops::Range<usize> {
        0..self.len.min(GROUP_PACKETS)
    }

    /// Also starts fetching the buckets.
    #[inline(always)]
    pub fn hash<S: Simd>(&mut self, simd: S, table: &Table) {
        let (hasher, index) = (table.hasher, table.index.reader());
        for at in self.places() {
            self.hashes[at] = hasher.hash(simd, &self.packets[at].flow);
            index.fetch(self.hashes[at]);
        }
    }

    /// Also starts fetching the directions.
    #[inline(always)]
    pub fn guess<S: Simd>(&mut self, simd: S, table: &Table) {
        let index = table.index.reader();
        for at in self.places() {
            self.directions[at] = index.guess(simd, self.hashes[at]);
            fetch(&table.directions, self.directions[at] as usize, prefetch_far);
        }
    }

    /// Mends the guesses. Returns a bit for each packet that has a new direction or a stand-in.
    #[inline(always)]
    pub fn find_directions<S: Simd>(&mut self, simd: S, table: &mut Table) -> u64 {
        let mut new = 0;
        for at in self.places() {
            fetch(&table.directions, self.directions[(at + LOOK_AHEAD) % GROUP_PACKETS] as usize, prefetch);
            let Parsed { flow, brief, .. } = &self.packets[at];
            if table.directions.get(self.directions[at] as usize).is_some_and(|guess| guess.flow == *flow) {
                continue;
            }
            let (direction, is_new) = match brief.flags().any(Flags::SYN | Flags::RST) {
                true => (at as u32, true),
                false => table.find_or_open(simd, flow, self.hashes[at]),
            };
            self.directions[at] = direction;
            new |= u64::from(is_new) << at;
        }
        new
    }

    /// Gives the `new` directions and stand-ins their shards. In a loop of its own, the hashes' long chains of steps
    /// overlap.
    #[inline(always)]
    pub fn assign_shards(&self, new: u64, table: &mut Table) {
        for at in set_bits(new) {
            let (flow, direction) =
                (&self.packets[at % GROUP_PACKETS].flow, self.directions[at % GROUP_PACKETS]);
            match flow.is_v6() {
                false => table.assign_shard(flow, false, direction),
                true => table.assign_shard(flow, true, direction),
            }
        }
    }

    /// Puts each packet in its shard's log, and notes it in the `activity`. Their times count from `origin_us`.
    #[inline(always)]
    pub fn log(&self, origin_us: u64, table: &mut Table, activity: &mut Activity) {
        for at in self.places() {
            let &Parsed { brief, options, .. } = &self.packets[at];
            let direction = &mut table.directions[self.directions[at] as usize];
            activity.note(direction.connection, &brief, origin_us.wrapping_add(brief.time.into()));
            let log = &mut table.logs[usize::from(direction.shard)];
            prefetch_far(log.as_ptr().wrapping_add(log.len() + 4));
            push(log, || Entry { brief, options, opening: direction.number });
        }
        table.packets += self.len;
    }
}
