//! Groups packets by key.

use std::borrow::Borrow;
use std::hash::BuildHasher;

use crosstap_packet::Packet;
use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};

/// Reusable space for grouping. Groups come in order of first appearance, so the result does not
/// depend on the table's hash, which is seeded at random against keys chosen to collide.
#[derive(Default)]
pub struct Grouper {
    hasher: DefaultHashBuilder,
    table: HashTable<u32>,
    /// By group: the index of its first packet.
    firsts: Vec<u32>,
    /// By group: its size, then its start in `order`, and in the end its end there.
    bounds: Vec<u32>,
    group_of: Vec<u32>,
    order: Vec<u32>,
}

impl Grouper {
    /// Each key's packets, as ascending indices into `packets`.
    pub fn group<P: Borrow<Packet>>(&mut self, packets: &[P]) -> impl Iterator<Item = &[u32]> + use<'_, P> {
        let Grouper { hasher, table, firsts, bounds, group_of, order } = self;
        table.clear();
        firsts.clear();
        bounds.clear();
        group_of.clear();
        for (index, packet) in (0..).zip(packets.iter().map(P::borrow)) {
            let key_of = |group: &u32| &packets[firsts[*group as usize] as usize].borrow().key;
            let hash = hasher.hash_one(packet.key);
            let group = match table.entry(hash, |g| *key_of(g) == packet.key, |g| hasher.hash_one(key_of(g)))
            {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => {
                    let group = *entry.insert(firsts.len() as u32).get();
                    firsts.push(index);
                    bounds.push(0);
                    group
                }
            };
            bounds[group as usize] += 1;
            group_of.push(group);
        }
        bounds.iter_mut().fold(0, |start, bound| start + std::mem::replace(bound, start));
        order.resize(packets.len(), 0);
        for (index, &group) in (0..).zip(&*group_of) {
            order[bounds[group as usize] as usize] = index;
            bounds[group as usize] += 1;
        }
        let (order, mut start) = (&*order, 0);
        bounds.iter().map(move |&end| &order[std::mem::replace(&mut start, end) as usize..end as usize])
    }
}
