//! Takes packets as they were parsed. Within one process that is much cheaper than coding slices.

use std::ops::Range;

use crosstap_packet::prefetch;
use crosstap_packet::{Packet, TapId};
use crosstap_record::Record;
use crosstap_slice::RunIndex;
use crosstap_tcp::Sighting;

use crate::Tracker;
use crate::pipeline::LookUp;

/// How many packets ahead memory is fetched.
const LOOK_AHEAD: usize = 20;

/// Working memory for [`Tracker::analyse_packets`]. It carries nothing from call to call.
#[derive(Default)]
pub struct PacketScratch {
    keys: Vec<Key>,
    index: RunIndex,
    /// For each packet, its key's position in `keys`.
    key_of: Vec<u32>,
    slots: Vec<u32>,
}

/// Keys are listed in the order of their first packets.
struct Key {
    look_up: LookUp,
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
        self.forecast(keys, |key| (&packets[key.first_packet as usize].1.key, &mut key.look_up));
        let mut start = 0;
        self.absorb_keys(
            keys.len(),
            |at| (&packets[keys[at].first_packet as usize].1.key, keys[at].look_up),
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
        let PacketScratch { keys, index, key_of, .. } = scratch;
        index.reset(keys.len().min(packets.len()));
        keys.clear();
        key_of.clear();
        for (at, (_, packet)) in packets.iter().enumerate() {
            if let Some(&(_, ahead)) = packets.get(at + LOOK_AHEAD) {
                let offsets = [0, size_of::<Packet>() / 2, size_of::<Packet>() - 1];
                offsets
                    .iter()
                    .for_each(|&offset| prefetch(std::ptr::from_ref(ahead).wrapping_byte_add(offset)));
            }
            let words = packet.key.words();
            let same = |key: usize| packets[keys[key].first_packet as usize].1.key.words().matches(&words);
            let key = index.find_or_add(index.hash(&words), same);
            if key == keys.len() {
                let look_up = LookUp { hash: self.hash(&packet.key), ..LookUp::default() };
                keys.push(Key { look_up, first_packet: at as u32, end: 0 });
            }
            keys[key].end += 1;
            key_of.push(key as u32);
        }

        keys.iter_mut().fold(0, |start, key| start + std::mem::replace(&mut key.end, start));
        let Some(&(tap, packet)) = packets.first() else { return Vec::new() };
        let mut sightings = vec![(tap, &packet.segment); packets.len()];
        for (&(tap, packet), &key) in packets.iter().zip(&*key_of) {
            let end = &mut keys[key as usize].end;
            sightings[*end as usize] = (tap, &packet.segment);
            *end += 1;
        }
        sightings
    }
}
