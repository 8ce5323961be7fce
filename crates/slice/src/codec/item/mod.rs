//! Codes each item of a run as its difference from what the earlier ones predict.
//!
//! Which fields differ is close to random, so none has a branch of its own. The parent module has the layout. This file is
//! what the writer and the reader share.

mod read;
mod write;

use std::hint::select_unpredictable as select;

use crosstap_packet::{Flags, Marks, Segment};
use fearless_simd::prelude::*;
use fearless_simd::{u32x8, u64x4};
pub use read::{Reader, Step, end_of_run};
pub use write::RunWriter;

use super::lanes::{ROOM, lanes};

/// A later item has a control byte, a layout and its lanes.
const ITEM_ROOM: usize = 2 + ROOM;

/// No lanes take fewer than two bytes.
pub const MIN_ITEM_BYTES: u32 = 4;

/// The bits of the control byte of a run's first item.
mod first {
    pub const HIGH_SIDE: u32 = 0x01;
    pub const ACK: u32 = 0x02;
    pub const TS_VAL: u32 = 0x04;
    pub const TS_ECR: u32 = 0x08;
    pub const IP_ID: u32 = 0x10;
    pub const LEN: u32 = 0x20;
    pub const FLAGS: u32 = 0x40;
    pub const MSS: u32 = 0x80;

    /// In place of the time, says that it and the length follow in four bytes each.
    pub const LARGE: u32 = (1 << 23) - 1;
    pub const ROOM: usize = 40;
}

/// The bits of a later item's control byte.
mod control {
    pub const HIGH_SIDE: u8 = 0x01;
    pub const MORE: u8 = 0x02;
    /// The rest are its six lowest flags.
    pub const FLAGS_SHIFT: u32 = 2;
}

/// The bits of the byte that lists what more an item has.
mod more {
    /// The bytes of each of the SACK block's two numbers, by the two lowest bits.
    pub const SACK_BYTES: [usize; 4] = [0, 2, 3, 4];
    pub const MARKS: u32 = 0x04;
    pub const FLAGS: u32 = 0x08;
    pub const TTL: u32 = 0x10;
    pub const MSS: u32 = 0x20;
    pub const ROOM: usize = 16;
}

/// One in the lanes whose differences are signed.
const SIGNED: [u32; 8] = [0, 0, 1, 0, 1, 1, 0, 1];

/// What each endpoint's next item is expected to hold.
pub type Both = [Expected; 2];

#[derive(Clone, Copy, Default)]
#[repr(C, align(32))]
pub struct Expected {
    /// Its lanes, at the time of the last item.
    lanes: [u32; 8],
    /// The last advance of the ACK, and the last length, that were not zero. The other lanes hold 1.
    repeats: [u32; 8],
    /// That time, within the step.
    elapsed_us: u32,
    /// How fast timestamps run, in ticks per 2^32 µs. Most hosts count milliseconds.
    ts_rate: u32,
    ip_id: u16,
    ttl: u8,
    marks: Marks,
}

impl Expected {
    /// A run's `first` item also shows roughly where the other endpoint stands. Returns its lanes.
    #[inline(always)]
    fn open<S: Simd>(simd: S, both: &mut Both, first: &Segment, elapsed_us: u32) -> u32x8<S> {
        let &Segment { seq, ack, ts_val, ts_ecr, len, ttl, .. } = first;
        let (next, window) = (seq.wrapping_add(first.flags.any(Flags::SYN).into()), first.window.into());
        let own = lanes(simd, [0, 0, next, ack, ts_val, ts_ecr, len, window]);
        let repeats = *(own & lanes(simd, [0, 0, 0, 0, 0, 0, !0, 0])).max(lanes(simd, [1; 8]));
        let sender = &mut both[side(first.sender as u8)];
        sender.learn(own, first, elapsed_us);
        sender.repeats = repeats;

        let lanes = *lanes(simd, [0, 0, ack, next.wrapping_add(len), ts_ecr, ts_val, 0, window]);
        let (ts_rate, marks) = (sender.ts_rate, sender.marks);
        both[side(!(first.sender as u8))] =
            Expected { lanes, repeats, elapsed_us, ts_rate, ip_id: 0, ttl, marks };
        own
    }

    /// `own` are the item's lanes.
    #[inline(always)]
    fn learn<S: Simd>(&mut self, own: u32x8<S>, item: &Segment, elapsed_us: u32) {
        let (simd, kept) = (own.simd, own & lanes(own.simd, [0, 0, !0, !0, !0, !0, 0, 0xffff]));
        self.lanes = *(kept + lanes(simd, [0, 0, item.len, 0, 0, 0, 0, 0]));
        (self.elapsed_us, self.ttl) = (elapsed_us, item.ttl);
        self.ip_id = item.ip_id.wrapping_add((item.ip_id != 0).into());
        self.marks = Marks(item.marks.0 & !(Marks::SACK.0 | Marks::DSACK.0));
        self.ts_rate = select(item.marks.any(Marks::TIMESTAMPS), u32::MAX / 1000, 0);
    }

    /// The lanes of an item at this time. If the run `turns` to its sender, it echoes the TSval of the `last` item's lanes.
    #[inline(always)]
    fn lanes<S: Simd>(&self, elapsed_us: u32, turns: bool, last: u32x8<S>) -> u32x8<S> {
        let ticks = (u64::from(elapsed_us - self.elapsed_us) * u64::from(self.ts_rate) + (1 << 31)) >> 32;
        let (simd, echo) = (last.simd, (last.bitcast::<u64x4<S>>() << 32).bitcast::<u32x8<S>>());
        let ticked = lanes(simd, self.lanes) + (lanes(simd, [0, 0, 0, 0, !0, !0, 0, 0]) & ticks as u32);
        static ECHOED: [[u32; 8]; 2] = [[0; 8], [0, 0, 0, 0, 0, !0, 0, 0]];
        ticked ^ (ticked ^ echo) & u32x8::load_array_ref(simd, &ECHOED[usize::from(turns)])
    }

    /// Exchanges each lane's repeat with 1, which turns differences into what is stored, and back.
    #[inline(always)]
    fn swap_repeats<S: Simd>(&self, values: u32x8<S>) -> u32x8<S> {
        let repeats = lanes(values.simd, self.repeats);
        (values.simd_eq(repeats) | values.simd_eq(1)).select(values ^ repeats ^ 1, values)
    }

    #[inline(always)]
    fn remember<S: Simd>(&mut self, differences: u32x8<S>) {
        let simd = differences.simd;
        // With the mask inside the choice, this becomes a masked store, which the next load has to wait for.
        let latest = differences.simd_eq(0).select(lanes(simd, self.repeats), differences);
        self.repeats =
            *(latest & lanes(simd, [0, 0, 0, !0, 0, 0, !0, 0]) | lanes(simd, [1, 1, 1, 0, 1, 1, 0, 1]));
    }
}

/// The flags that are expected of a run's first item.
#[inline(always)]
fn first_flags(has_mss: bool) -> Flags {
    select(has_mss, Flags::SYN, Flags::ACK)
}

/// The marks that are expected of a run's first item.
#[inline(always)]
fn first_marks(first: &Segment) -> Marks {
    Marks(Marks::TIMESTAMPS.0 * u8::from(first.ts_val != 0))
}

/// The sender's place in [`Both`], from the lowest bit.
#[inline(always)]
fn side(bits: u8) -> usize {
    usize::from(bits & control::HIGH_SIDE)
}

/// Two numbers, in the neighbouring lanes that the `mask` keeps.
#[inline(always)]
fn pair<S: Simd>(simd: S, [even, odd]: [u32; 2], mask: [u32; 8]) -> u32x8<S> {
    u64x4::splat(simd, u64::from(odd) << 32 | u64::from(even)).bitcast::<u32x8<S>>() & lanes(simd, mask)
}

/// Makes a number small if it is near zero, whatever its sign.
#[inline(always)]
fn zigzag(number: i32) -> u32 {
    (number << 1 ^ number >> 31).cast_unsigned()
}

#[inline(always)]
fn unzigzag(number: u32) -> u32 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

#[cfg(test)]
mod tests {
    use crosstap_packet::vector_levels;
    use fearless_simd::dispatch;
    use rand::prelude::*;

    use super::*;

    /// Noise reads as items with every layout.
    #[test]
    fn every_instruction_set_reads_and_writes_alike() {
        for seed in 0..200 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let density = rng.random_range(0.1..1.0);
            let noise =
                Vec::from_iter((0..2000).map(|_| rng.random::<u8>() * u8::from(rng.random_bool(density))));
            let mut reader = Reader::default();
            reader.restart(&noise, (0..1 << 32).into(), 0, 100);
            let results = vector_levels().into_iter().map(|level| {
                let (mut items, mut writer) = ([Segment::default(); 100], RunWriter::default());
                dispatch!(level, simd => reader.clone().read(simd, &mut items, |_, _| {}));
                dispatch!(level, simd => writer.write(simd, &items, 0));
                let (mut again, mut reader) = ([Segment::default(); 100], Reader::default());
                reader.restart(writer.coded.bytes(), (0..1 << 32).into(), 0, 100);
                dispatch!(level, simd => reader.read(simd, &mut again, |_, _| {}));
                assert_eq!(again, items, "seed {seed}");
                assert_eq!(end_of_run(writer.coded.bytes(), 0, 100), writer.coded.len, "seed {seed}");
                (items, writer.coded.bytes().to_vec())
            });
            assert!(results.collect::<Vec<_>>().windows(2).all(|pair| pair[0] == pair[1]), "seed {seed}");
        }
    }
}
