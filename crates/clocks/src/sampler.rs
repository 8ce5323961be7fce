//! Takes evidence from a few of the keys that one shard analyses.

use crosstap_packet::{FlowKey, Packet, Parsed, Segment, Side, TapId};

use crate::evidence::Evidence;
use crate::matching::TapSample;
use crate::sieve::Sieve;

/// What is kept of one key at one tap in a step.
const SIGHTINGS: usize = 64;

/// It chooses by a secret hash of the key. So a long connection is chosen step after step, and no stranger's for sure.
#[derive(Default)]
pub struct KeySampler {
    /// It takes the hashes below this.
    threshold: u64,
    wanted_keys: u32,
    /// Those of this step that it has met, and that passed several taps.
    keys: u32,
    evidence: Evidence,
}

impl KeySampler {
    /// Of each direction at each tap, it needs no more packets in a step.
    pub const MOST_PACKETS: usize = 512;

    /// Begins a step in which about so many keys are wanted. Until the first, it wants none.
    pub fn begin_step(&mut self, wanted_keys: u32) {
        let keys = std::mem::take(&mut self.keys);
        self.threshold = match self.threshold {
            _ if wanted_keys == 0 => 0,
            0 => u64::MAX,
            old if keys > 2 * wanted_keys => (old >> (keys / wanted_keys).ilog2()).max(1),
            old if 2 * keys < wanted_keys => old.saturating_mul(2),
            old => old,
        };
        self.wanted_keys = wanted_keys;
    }

    #[inline(always)]
    pub fn wants(&self, hash: u64) -> bool {
        hash < self.threshold
    }

    /// Takes the packets of a key that it [`wants`](Self::wants) and that several taps show.
    pub fn add(&mut self, key: &FlowKey, packets: impl Iterator<Item = (TapId, Segment)>) {
        self.keys = self.keys.saturating_add(1);
        if self.keys > 4 * self.wanted_keys {
            return;
        }
        let packets = Vec::from_iter(packets);
        let mut in_order = Vec::from_iter(&packets);
        in_order.sort_by_key(|(tap, segment)| (*tap, segment.time));
        let of_sender =
            |sender| Parsed::from(&Packet { key: *key, segment: Segment { sender, ..Segment::default() } });
        let directions = [Side::Low, Side::High].map(of_sender);
        let sample_of = |at_tap: &[&(TapId, Segment)]| {
            let (mut sample, mut sieve) = (TapSample::default(), Sieve::new(SIGHTINGS, 0));
            for (_, segment) in at_tap {
                let mut packet = directions[segment.sender as usize];
                packet.set_segment(segment);
                sample.add(&packet, segment.time, Some(&mut sieve));
            }
            (at_tap[0].0, TapSample { sightings: sieve.finish(), ..sample })
        };
        self.evidence.add(in_order.chunk_by(|a, b| a.0 == b.0).map(sample_of).collect());
    }

    pub fn take_evidence(&mut self) -> Evidence {
        std::mem::take(&mut self.evidence)
    }
}
