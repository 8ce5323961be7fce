//! Packets that go through each of a step's loops together.

use crosstap_packet::{Parsed, Row, set_bits};
use fearless_simd::prelude::*;
use fearless_simd::{u32x4, u32x8};

use crate::activity::Activity;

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
    /// Its place in the [`Activity`].
    pub connection: u8,
}

impl Default for Group {
    fn default() -> Group {
        Group { packets: [Parsed::default(); _], hashes: [0; _], routes: [Route::default(); _], len: 0 }
    }
}

impl Group {
    #[inline(always)]
    pub fn places(&self) -> std::ops::Range<usize> {
        0..self.len.min(GROUP_PACKETS)
    }

    /// Notes the packets, which have their routes, in the `activity`. Their times count from `origin_us`. Returns those
    /// that have an extra.
    #[inline(always)]
    pub fn note<S: Simd>(&self, simd: S, activity: &mut Activity, origin_us: u64) -> u64 {
        let (mut kinds, mut notes, mut with_extras) = ([0; GROUP_PACKETS], [0; GROUP_PACKETS], 0);
        for (packets, at) in self.packets.as_chunks().0.iter().zip((0..GROUP_PACKETS).step_by(8)) {
            let [sizes, control, clock] = columns(simd, packets);
            let [kind, closes] = Activity::kinds(sizes, control);
            kind.store_slice(&mut kinds[at..at + 8]);
            ((clock & Row::TIME) << 1 | closes).store_slice(&mut notes[at..at + 8]);
            with_extras |= clock.simd_ge(Row::EXTRA).to_bitmask() << at;
        }
        with_extras &= !u64::MAX.unbounded_shl(self.len as u32);
        for at in set_bits(with_extras).map(|at| at % GROUP_PACKETS) {
            if self.packets[at].extra.len_high != 0 {
                kinds[at] = Activity::kind(&self.packets[at])[0].into();
            }
        }
        for at in self.places() {
            activity.note(
                self.routes[at].connection,
                kinds[at],
                (origin_us << 1).wrapping_add(notes[at].into()),
            );
        }
        with_extras
    }
}

/// [`Row::SIZES`] and the two words after it.
#[inline(always)]
fn columns<S: Simd>(simd: S, packets: &[Parsed; 8]) -> [u32x8<S>; 3] {
    let half = |at: usize| u32x4::from_slice(simd, &packets[at].row.0[Row::SIZES..]);
    let low = half(0).combine(half(1)).deinterleave(half(2).combine(half(3)));
    let high = half(4).combine(half(5)).deinterleave(half(6).combine(half(7)));
    let (sizes, clock) = low.0.deinterleave(high.0);
    [sizes, low.1.unzip_low(high.1), clock]
}
