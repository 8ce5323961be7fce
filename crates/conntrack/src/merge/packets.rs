//! Takes packets as they were parsed. Within one process that is much cheaper than coding slices.

use std::ops::Range;

use crosstap_packet::{FlowKey, KeyWords, Packet, TapId};
use crosstap_slice::RunIndex;
use crosstap_tcp::Sighting;

use crate::cpu::prefetch;
use crate::merge::{LookUp, sort_by_shape};
use crate::{Output, Tracker};

/// How many packets ahead memory is fetched.
const LOOK_AHEAD: usize = 20;

/// Working memory for [`Tracker::analyse_packets`]. It carries nothing from call to call.
#[derive(Default)]
pub struct PacketScratch {
    keys: Vec<Key>,
    /// The bytes of each of `keys`, kept apart so that comparisons touch few cache lines.
    words: Vec<KeyWords>,
    spare_keys: Vec<Key>,
    index: RunIndex,
    /// For each packet, its key's position in `keys`.
    key_of: Vec<u32>,
    slots: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct Key {
    look_up: LookUp,
    first_packet: u32,
    packets: u32,
    /// Where its packets end among all packets sorted by key.
    end: u32,
    is_v6: bool,
}

impl Tracker {
    /// As [`analyse`](Self::analyse), for a step's `packets` in (tap, position) order.
    pub fn analyse_packets(
        &mut self,
        scratch: &mut PacketScratch,
        step: Range<u64>,
        packets: &[(TapId, &Packet)],
        out: &mut impl Output,
    ) {
        self.begin_step(&step, out);
        let mut sightings = self.sort_by_key(packets, scratch);
        let PacketScratch { keys, spare_keys, slots, .. } = scratch;
        sort_by_shape::<_, 32>(keys, spare_keys, |key| {
            usize::from(key.is_v6) << 4 | key.packets.min(15) as usize
        });
        self.fill_hints(keys, |key| (&packets[key.first_packet as usize].1.key, &mut key.look_up));
        self.absorb_keys(
            keys.len(),
            |at| (&packets[keys[at].first_packet as usize].1.key, keys[at].look_up),
            |at, absorb| {
                let Key { end, packets, .. } = keys[at];
                let run = &mut sightings[(end - packets) as usize..end as usize];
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
        let PacketScratch { keys, words, index, key_of, .. } = scratch;
        index.reset((2 * keys.len()).min(packets.len()));
        keys.clear();
        words.clear();
        key_of.clear();
        // Hashing comes first, so that no mispredicted branch has to wait for memory.
        key_of.extend(packets.iter().enumerate().map(|(at, (_, packet))| {
            if let Some(&(_, ahead)) = packets.get(at + LOOK_AHEAD) {
                prefetch(ahead);
            }
            index.hash(&packet.key.words())
        }));
        for (at, ((_, packet), hash_then_key)) in packets.iter().zip(&mut *key_of).enumerate() {
            let own = packet.key.words();
            let key = index.find_or_add(*hash_then_key, |key| words[key].matches(&own));
            if key == keys.len() {
                words.push(own);
                let look_up = LookUp { hash: self.hash(&packet.key), ..LookUp::default() };
                let is_v6 = matches!(packet.key, FlowKey::V6(_));
                keys.push(Key { look_up, first_packet: at as u32, is_v6, ..Key::default() });
            }
            keys[key].packets += 1;
            *hash_then_key = key as u32;
        }

        keys.iter_mut().fold(0, |start, key| {
            key.end = start;
            start + key.packets
        });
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
