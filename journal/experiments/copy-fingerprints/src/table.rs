//! One shard's recent packets, by fingerprint.

use std::hash::BuildHasher;

use crosstap_packet::{Packet, TapId};
use foldhash::fast::FixedState;

/// Twice the clock error, and the distance between taps.
pub const WINDOW_US: u64 = 600_000;
/// A repeat at the same tap and TTL is a mirror's copy within this time.
const MIRROR_TICKS: u16 = 1;
const TICK_BITS: u32 = 10;

#[derive(Clone, Copy, Default)]
struct Entry {
    check: u32,
    tick: u16,
    /// One bit for each tap and TTL that has shown the packet.
    lanes: u16,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([Entry; 8]);

pub struct Table(Vec<Bucket>);

impl Table {
    /// Room for twice the packets of one window.
    pub fn new(packets_per_second: u64) -> Table {
        Table(vec![Bucket::default(); (packets_per_second * WINDOW_US / 1_000_000 / 4) as usize])
    }

    pub fn bytes(&self) -> usize {
        self.0.len() * size_of::<Bucket>()
    }

    /// Each lane matches a packet once, so a second sighting there is a new transmission.
    pub fn is_copy(&mut self, tap: TapId, Packet { key, segment: s }: &Packet) -> bool {
        let fields = (s.seq, s.ack, s.len, s.ts_val, s.sack_end, s.window, s.ip_id, s.flags.0);
        let hash = FixedState::default().hash_one((key, fields));
        let lane = 1 << (tap.wrapping_mul(5).wrapping_add(s.ttl.into()) % 16);
        let (check, tick) = (hash as u32, (s.time_us >> TICK_BITS) as u16);
        let at = (u128::from(hash) * self.0.len() as u128) >> 64;
        let bucket = &mut self.0[at as usize].0;
        let distinctive = s.ip_id != 0 || s.len > 0 || s.flags.0 & 3 != 0;
        for entry in bucket.iter_mut().filter(|entry| entry.check == check) {
            let age = tick.wrapping_sub(entry.tick);
            if age <= (WINDOW_US >> TICK_BITS) as u16
                && (entry.lanes & lane == 0 || (distinctive && age <= MIRROR_TICKS))
            {
                (entry.lanes, entry.tick) = (entry.lanes | lane, tick);
                return true;
            }
        }
        let oldest = bucket.iter_mut().max_by_key(|entry| (entry.lanes == 0, tick.wrapping_sub(entry.tick)));
        *oldest.expect("a bucket has entries") = Entry { check, tick, lanes: lane };
        false
    }
}
