//! A slice's list of runs: each one's size and key.

use super::bytes::{Buffer, FieldReader, Fields, window};

/// How much a run holds.
#[derive(Clone, Copy, Default)]
pub struct RunSize {
    pub items: u32,
    /// The length of the coded items.
    pub bytes: u32,
}

/// A size's first two bits choose how many bits the items less one take, and the bytes.
const SIZE_BITS: [[u32; 2]; 3] = [[0, 6], [5, 9], [13, 17]];
/// The fourth choice is a byte of its own, and two whole numbers.
const HUGE: u32 = 3;

impl RunSize {
    #[inline(always)]
    pub fn write(self, out: &mut Buffer) {
        let numbers = [self.items - 1, self.bytes];
        let exceeds = |[a, b]: [u32; 2]| u32::from(numbers[0] >> a | numbers[1] >> b != 0);
        let choice = exceeds(SIZE_BITS[0]) + exceeds(SIZE_BITS[1]) + exceeds(SIZE_BITS[2]);
        out.write::<9>(|room| {
            let Some(&[items_bits, _]) = SIZE_BITS.get(choice as usize) else {
                room[0] = HUGE as u8;
                room[1..].copy_from_slice(numbers.map(u32::to_le_bytes).as_flattened());
                return room.len();
            };
            let packed = numbers[1] << items_bits | numbers[0];
            room[..4].copy_from_slice(&(packed << 2 | choice).to_le_bytes());
            1 << choice
        });
    }

    /// Reads the size at `at`, which may end up past the end.
    #[inline(always)]
    pub fn read(bytes: &[u8], at: &mut usize) -> RunSize {
        let number = |at: usize| u32::from_le_bytes(*window(bytes, at, &mut None));
        let mut packed = number(*at);
        let choice = packed % 4;
        let [items, bytes] = match SIZE_BITS.get(choice as usize) {
            Some(widths) => {
                (*at, packed) = (*at + (1 << choice), packed >> 2);
                let mut take = |bits: u32| {
                    let number = packed & ((1 << bits) - 1);
                    packed >>= bits;
                    number
                };
                [take(widths[0]), take(widths[1])]
            }
            None => {
                *at += 9;
                [number(*at - 8), number(*at - 4)]
            }
        };
        RunSize { items: items.saturating_add(1), bytes }
    }
}

/// The state of a directory's IPv6 keys, kept alike by its writer and its reader. An address leaves out its
/// first word if that repeats the previous key's, and its other words if they are zero.
#[derive(Clone, Copy, Default)]
pub struct V6Keys {
    prefixes: [u32; 2],
}

/// A control byte, eight address words and two ports.
const V6_BYTES: usize = 37;

impl V6Keys {
    #[inline(always)]
    pub fn write(&mut self, key: &[u8; 36], out: &mut Buffer) {
        out.write::<V6_BYTES>(|room| {
            let mut fields = Fields::new(room, 0);
            for side in 0..2 {
                let (words, port) = key[18 * side..][..18].as_chunks::<4>();
                let mut words = [0, 1, 2, 3].map(|at| u32::from_le_bytes(words[at]));
                words[0] ^= std::mem::replace(&mut self.prefixes[side], words[0]);
                for (at, word) in words.into_iter().enumerate() {
                    fields.unless_zero::<4>(1 << (4 * side + at), word);
                }
                fields.always([port[0], port[1]]);
            }
            fields.finish()
        });
    }

    /// Reads the key at `at`, which may end up past the end.
    #[inline(always)]
    pub fn read(&mut self, bytes: &[u8], at: &mut usize) -> [u8; 36] {
        let (spare, mut key) = (&mut None, [0; 36]);
        let mut fields = FieldReader::<V6_BYTES>::new(window(bytes, *at, spare));
        for side in 0..2 {
            let mut word = |at: usize| fields.optional::<4>(1 << (4 * side + at));
            self.prefixes[side] ^= word(0) as u32;
            let halves = [u64::from(self.prefixes[side]) | word(1) << 32, word(2) | word(3) << 32];
            key[18 * side..][..16].copy_from_slice(halves.map(u64::to_le_bytes).as_flattened());
            key[18 * side + 16..][..2].copy_from_slice(&fields.always::<2>());
        }
        *at += fields.len;
        key
    }
}
