//! Gives the clocks' sampler a key's packets, with what the tables know of those before them.

use crosstap_clocks::{KeyPast, KeySampler};
use crosstap_packet::batch::SegmentBatch;
use crosstap_packet::{FlowKey, Side};
use crosstap_record::{Handshake, Record};
use crosstap_tcp::Rules;

use crate::table::entry::flow_key;
use crate::table::{ConnectionStore, in_table};
use crate::track::tracker::Tracker;

impl Tracker {
    /// Call it before the key's packets are taken.
    #[cold]
    pub(super) fn sample_key(&mut self, batch: &SegmentBatch, at: usize, hash: u64) {
        if let Some(packets) = batch.shared_packets(at, KeySampler::MOST_PACKETS) {
            let (key, rules) = (&batch.keys()[at].key, self.state.time.rules());
            let past = || match key {
                FlowKey::V4(key) => self.v4.past(key, hash, rules),
                FlowKey::V6(key) => self.v6.past(key, hash, rules),
            };
            self.clock_sampler.add(key, past, packets);
        }
    }
}

impl<const N: usize> ConnectionStore<N> {
    fn past(&self, key: &[u8; N], hash: u64, rules: &Rules) -> KeyPast {
        if !self.knows(key, hash) {
            return KeyPast::Nothing;
        }
        let mut slots = Vec::new();
        self.find(key, hash, |slot| slots.push(slot));
        let [slot] = slots[..] else { return KeyPast::Unclear };
        let Record { handshake, client, c2s, s2c, .. } =
            in_table!(&self.tables, slot, |table| table.get(slot).record(rules));
        let (Handshake::Complete, Some(of_client), Some(of_server)) = (handshake, c2s.last_seq, s2c.last_seq)
        else {
            return KeyPast::Unclear;
        };
        match flow_key(key).endpoint(Side::Low) == client {
            true => KeyPast::Established { client: Side::Low, next_seq: [of_client, of_server] },
            false => KeyPast::Established { client: Side::High, next_seq: [of_server, of_client] },
        }
    }
}
