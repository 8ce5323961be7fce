//! Takes evidence from a few of the keys that one shard analyses.
//!
//! Only a connection counts whose handshake was seen, and only its segments that no earlier step has shown.

use std::hash::BuildHasher;
use std::net::IpAddr;

use crosstap_packet::{Flags, FlowKey, Packet, Parsed, Segment, Side, TapId};
use foldhash::quality::FixedState;

use crate::evidence::Evidence;
use crate::flows::ahead;
use crate::matching::TapSample;
use crate::sieve::Sieve;

/// What is kept of one key at one tap in a step.
const SIGHTINGS: usize = 64;

/// What the earlier steps have shown of a key.
#[derive(Clone, Copy, Debug)]
pub enum KeyPast {
    /// No connection is open on it.
    Nothing,
    /// One is, whose whole handshake was seen. Each side has sent the numbers before its `next_seq`.
    Established {
        client: Side,
        next_seq: [u32; 2],
    },
    Unclear,
}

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
    pub fn add(
        &mut self,
        key: &FlowKey,
        past: impl FnOnce() -> KeyPast,
        packets: impl Iterator<Item = (TapId, Segment)>,
    ) {
        self.keys = self.keys.saturating_add(1);
        if self.keys > 4 * self.wanted_keys {
            return;
        }
        let mut packets = Vec::from_iter(packets);
        let client = match past() {
            KeyPast::Nothing => client_of_handshake(&packets),
            KeyPast::Established { client, next_seq } => {
                // A SYN may begin another connection, of whose numbers nothing is known.
                let is_same = !packets.iter().any(|(_, own)| own.flags.any(Flags::SYN));
                packets.retain(|(_, own)| ahead(next_seq[own.sender as usize], own.seq) == 0);
                is_same.then_some(client)
            }
            KeyPast::Unclear => None,
        };
        let Some(client) = client else { return };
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
        let witness = network_of(key.endpoint(client).ip());
        self.evidence.add(witness, in_order.chunk_by(|a, b| a.0 == b.0).map(sample_of).collect());
    }

    pub fn take_evidence(&mut self) -> Evidence {
        std::mem::take(&mut self.evidence)
    }
}

/// The side that has opened a connection, if these packets hold a SYN, a SYN-ACK, and an ACK of that.
fn client_of_handshake(packets: &[(TapId, Segment)]) -> Option<Side> {
    let with = |flags: Flags| {
        let kind = Flags::SYN | Flags::ACK | Flags::RST;
        packets.iter().map(|(_, own)| own).filter(move |own| own.flags.0 & kind.0 == flags.0)
    };
    let client = with(Flags::SYN).next()?.sender;
    let is_acknowledged = |answer: &Segment| {
        with(Flags::ACK).any(|own| own.sender == client && own.ack == answer.seq.wrapping_add(1))
    };
    with(Flags::SYN | Flags::ACK)
        .filter(|own| own.sender != client)
        .take(SIGHTINGS)
        .any(is_acknowledged)
        .then_some(client)
}

/// Stands for what one subscriber may have: an IPv4 address, or an IPv6 prefix of 48 bits.
fn network_of(client: IpAddr) -> u32 {
    match client.to_canonical() {
        IpAddr::V4(address) => address.to_bits(),
        IpAddr::V6(address) => FixedState::default().hash_one(address.to_bits() >> 80) as u32,
    }
}
