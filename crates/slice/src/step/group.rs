//! Packets that go through each of a step's loops together.

use crosstap_packet::{FlowKey, Parsed, Side, set_bits};

use crate::rows::DirectionOpening;

/// How many packets a group holds. A set of them then fits the bits of one word.
pub const GROUP_PACKETS: usize = u64::BITS as usize;

pub type Each<T> = [T; GROUP_PACKETS];

/// The places of a set of packets.
#[inline(always)]
pub fn places(packets: u64) -> impl Iterator<Item = usize> {
    set_bits(packets).map(|at| at % GROUP_PACKETS)
}

/// What is known of packets that pass through the sorter's loops together. Only the first `len` count.
#[repr(C, align(64))]
pub struct PacketGroup {
    /// Of their flows.
    pub hashes: Each<u32>,
    pub routes: Each<Route>,
    /// Only of the packets `with_openings`.
    pub openings: Each<DirectionOpening>,
    pub with_openings: u64,
    pub len: usize,
}

/// A group with room for its packets.
#[repr(C)]
pub struct Slot {
    pub packets: Each<Parsed>,
    pub group: PacketGroup,
}

/// Where a direction's packets go.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(8))]
pub struct Route {
    /// Its opening's number in its shard's log.
    pub opening: u32,
    pub shard: u16,
    /// Its place in the [`Activity`](crate::activity::Activity).
    pub connection: u16,
}

impl Default for Slot {
    fn default() -> Slot {
        Slot { packets: [Parsed::default(); _], group: PacketGroup::default() }
    }
}

impl Default for PacketGroup {
    fn default() -> PacketGroup {
        let opening = DirectionOpening { key: FlowKey::default().words(), key_hash: 0, sender: Side::Low };
        PacketGroup {
            hashes: [0; _],
            routes: [Route::default(); _],
            openings: [opening; _],
            with_openings: 0,
            len: 0,
        }
    }
}
