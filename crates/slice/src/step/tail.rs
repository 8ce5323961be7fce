//! How a stretch ends.

use std::hint::select_unpredictable as select;

use crosstap_packet::{Brief, Followers};
use fearless_simd::prelude::*;
use fearless_simd::{u8x32, u16x8, u32x4, u32x8};

/// The last packet of a stretch, as far as [`Followers`] tells of it. After its time come halves of words: the low ones of its
/// end, edge, TSval and TSecr, its IP ID, and the number of followers.
///
/// It is one vector, because a processor can wait for only a few stores at a time.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Tail([u32; 4]);

/// For each half of a [`Brief`], the bytes that make that half of a tail. A bare SACK has its edge elsewhere.
#[rustfmt::skip]
const PLACES: [[u8; 32]; 2] = [
    [12, 13, 14, 15, 8, 9, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0,   0, 0, 0, 0, 0, 0, 0, 0, 4, 5, 0, 1, 12, 13, 0, 0],
    [12, 13, 14, 15, 8, 9, 4, 5, 0, 0, 0, 0, 0, 0, 0, 0,   0, 0, 0, 0, 0, 0, 0, 0, 4, 5, 0, 1, 12, 13, 0, 0],
];

impl Tail {
    #[inline(always)]
    pub fn of<S: Simd>(simd: S, last: &Brief, folded: u32) -> Tail {
        let places = u8x32::load_array_ref(simd, &PLACES[usize::from(last.is_bare_sack())]);
        let picked: u32x8<S> =
            u32x8::load_array(simd, last.words()).to_bytes().swizzle_dyn_within_blocks(places).bitcast();
        let ((first, second), words) = (picked.split(), |words| u32x4::load_array(simd, words));
        Tail(
            *(first & words([!0, !0, 0, 0])
                | second & words([0, 0, !0, 0xffff])
                | words([0, 0, 0, folded << 16])),
        )
    }

    #[inline(always)]
    pub fn folded(&self) -> u8 {
        (self.0[3] >> 16) as u8
    }

    /// Without followers it does not matter whose tail it is.
    #[inline(always)]
    pub fn followers<S: Simd>(&self, simd: S, head: &Brief) -> Followers {
        let kept = select(self.folded() == 0, 0, u32::MAX);
        let halves = |tail: &Tail| (u32x4::load_array(simd, tail.0) & kept).bitcast::<u16x8<S>>();
        let [_, _, bytes, acked, ts_val, ts_ecr, ip_id, _] =
            *(halves(self) - halves(&Tail::of(simd, head, 0)));
        Followers { span_us: self.0[0].wrapping_sub(head.time) & kept, bytes, acked, ts_val, ts_ecr, ip_id }
    }
}
