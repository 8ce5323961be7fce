//! Takes packets as they were parsed. Within one process that is much cheaper than coding slices.

use std::ops::Range;

use crosstap_packet::prefetch;
use crosstap_packet::{FlowKey, Packet, TapId};
use crosstap_record::Record;

use crate::Tracker;
use crate::family::Sighting;

/// How many packets ahead memory is fetched.
const LOOK_AHEAD: usize = 8;
const NONE: u32 = u32::MAX;

/// Working memory for [`Tracker::analyse_packets`]. It carries nothing from call to call.
#[derive(Default)]
pub struct PacketScratch {
    keys: Vec<Key>,
    /// An open-addressed table of positions in `keys`.
    by_hash: Vec<u32>,
    /// For each packet, its hash and then its position in `keys`.
    key_of: Vec<u64>,
    slots: Vec<u32>,
}

/// Keys are listed in the order of their first packets.
struct Key {
    hash: u64,
    first_packet: u32,
    /// The number of its packets, and later where they end among all packets sorted by key.
    end: u32,
}

impl Tracker {
    /// As [`analyse`](Self::analyse), for a step's `packets` in (tap, position) order.
    pub fn analyse_packets(
        &mut self,
        scratch: &mut PacketScratch,
        step: Range<u64>,
        packets: &[(TapId, &Packet)],
        out: &mut impl FnMut(&Record),
    ) {
        self.advance(step.start, out);
        self.books.clock_us = self.books.clock_us.max(step.end);
        let mut sightings = self.sort_by_key(packets, scratch);
        let PacketScratch { keys, slots, .. } = scratch;
        let mut start = 0;
        self.absorb_keys(
            keys.len(),
            |at| (&packets[keys[at].first_packet as usize].1.key, keys[at].hash),
            |at, absorb| {
                let run = &mut sightings
                    [std::mem::replace(&mut start, keys[at].end) as usize..keys[at].end as usize];
                if run[0].0 != run[run.len() - 1].0 {
                    run.sort_by_key(|(_, segment)| segment.time_us);
                }
                absorb(run);
            },
            slots,
            out,
        );
    }

    /// A counting sort, which keeps each key's packets in order.
    fn sort_by_key<'a>(
        &self,
        packets: &[(TapId, &'a Packet)],
        scratch: &mut PacketScratch,
    ) -> Vec<Sighting<'a>> {
        let PacketScratch { keys, by_hash, key_of, .. } = scratch;
        key_of.clear();
        key_of.extend(packets.iter().enumerate().map(|(at, (_, packet))| {
            if let Some(&(_, ahead)) = packets.get(at + 2 * LOOK_AHEAD) {
                [0, 64, size_of::<Packet>() - 1].iter().for_each(|&offset| {
                    prefetch(std::ptr::from_ref(ahead).wrapping_byte_add(offset));
                });
            }
            match &packet.key {
                FlowKey::V4(key) => self.books.hasher.hash(key),
                FlowKey::V6(key) => self.books.hasher.hash(key),
            }
        }));

        let mask = (2 * packets.len()).next_power_of_two() - 1;
        by_hash.clear();
        by_hash.resize(mask + 1, NONE);
        keys.clear();
        for ((first_packet, (_, packet)), key_of) in (0..).zip(packets).zip(key_of.iter_mut()) {
            let hash = *key_of;
            let mut at = hash as usize & mask;
            loop {
                match keys.get_mut(by_hash[at] as usize) {
                    None => {
                        by_hash[at] = keys.len() as u32;
                        break keys.push(Key { hash, first_packet, end: 1 });
                    }
                    Some(key)
                        if key.hash == hash && packets[key.first_packet as usize].1.key == packet.key =>
                    {
                        break key.end += 1;
                    }
                    Some(_) => at = (at + 1) & mask,
                }
            }
            *key_of = by_hash[at].into();
        }

        keys.iter_mut().fold(0, |start, key| start + std::mem::replace(&mut key.end, start));
        let mut sightings: Vec<_> = packets.iter().map(|&(tap, packet)| (tap, &packet.segment)).collect();
        for (&(tap, packet), &key) in packets.iter().zip(&*key_of) {
            let end = &mut keys[key as usize].end;
            sightings[*end as usize] = (tap, &packet.segment);
            *end += 1;
        }
        sightings
    }
}
