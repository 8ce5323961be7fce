//! Packets that go through each of a step's loops together.

use crosstap_packet::{Parsed, set_bits};

/// So that a set of them is the bits of one word.
pub const GROUP_PACKETS: usize = u64::BITS as usize;

pub type Each<T> = [T; GROUP_PACKETS];

/// The places of a set of packets.
#[inline(always)]
pub fn places(packets: u64) -> impl Iterator<Item = usize> {
    set_bits(packets).map(|at| at % GROUP_PACKETS)
}

/// Only the first `len` packets count.
#[repr(C, align(64))]
pub struct Group {
    pub packets: Each<Parsed>,
    /// Of their flows.
    pub hashes: Each<u32>,
    pub routes: Each<Route>,
    pub len: usize,
}

/// Where a direction's packets go.
#[derive(Clone, Copy, Default)]
#[repr(C, align(8))]
pub struct Route {
    /// Its opening's number in its shard's log.
    pub opening: u32,
    pub shard: u16,
    /// Its place in the [`Activity`](crate::activity::Activity).
    pub connection: u8,
}

impl Default for Group {
    fn default() -> Group {
        Group { packets: [Parsed::default(); _], hashes: [0; _], routes: [Route::default(); _], len: 0 }
    }
}
