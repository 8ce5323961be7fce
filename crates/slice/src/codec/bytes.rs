//! Little-endian fields that may be absent, written and read without a branch, and varints.

use std::hint::select_unpredictable as select;

/// Where coded bytes go.
pub trait Output {
    /// Calls `write` with room for `N` bytes, and keeps as many as it returns.
    fn write<const N: usize>(&mut self, write: impl FnOnce(&mut [u8; N]) -> usize);

    #[inline(always)]
    fn varint(&mut self, value: u32) {
        self.write::<8>(|room| {
            let value = u64::from(value);
            let spread = (0..5).fold(0, |spread, at| spread | (value & 0x7f << (7 * at)) << at);
            let last = (spread | 1).ilog2() / 8;
            *room = (spread | 0x8080_8080 & ((1 << (8 * last)) - 1)).to_le_bytes();
            last as usize + 1
        });
    }
}

/// Writes a control byte's fields. Each is stored, and then kept or overwritten.
pub struct Fields<'a, const N: usize> {
    room: &'a mut [u8; N],
    len: usize,
    control: u8,
}

impl<'a, const N: usize> Fields<'a, N> {
    #[inline(always)]
    pub fn new(room: &'a mut [u8; N], control: u8) -> Self {
        Fields { room, len: 1, control }
    }

    #[inline(always)]
    pub fn always<const W: usize>(&mut self, bytes: [u8; W]) {
        self.room[self.len..self.len + W].copy_from_slice(&bytes);
        self.len += W;
    }

    /// Keeps `bytes` and sets `bit` in the control byte if `present`.
    #[inline(always)]
    pub fn optional<const W: usize>(&mut self, bit: u8, present: bool, bytes: [u8; W]) {
        self.room[self.len..self.len + W].copy_from_slice(&bytes);
        self.len += W * usize::from(present);
        self.control |= bit * u8::from(present);
    }

    #[inline(always)]
    pub fn finish(self) -> usize {
        self.room[0] = self.control;
        self.len
    }
}

/// Reads a control byte and its fields from the next `N` bytes.
pub struct FieldReader<'a, const N: usize> {
    window: &'a [u8; N],
    pub len: usize,
    pub control: u8,
}

impl<'a, const N: usize> FieldReader<'a, N> {
    /// Bytes past the end read as zero; `spare` holds them.
    #[inline(always)]
    pub fn new(bytes: &'a [u8], at: usize, spare: &'a mut [u8; N]) -> Self {
        let window = match bytes.get(at..at + N) {
            Some(window) => window.try_into().expect("N bytes"),
            None => pad(bytes.get(at..).unwrap_or_default(), spare),
        };
        FieldReader { window, len: 1, control: window[0] }
    }

    #[inline(always)]
    pub fn always<const W: usize>(&mut self) -> [u8; W] {
        self.len += W;
        self.window[self.len - W..self.len].try_into().expect("W bytes")
    }

    /// A field of `W` bytes if `bit` is set in the control byte, or else zero.
    #[inline(always)]
    pub fn optional<const W: usize>(&mut self, bit: u8) -> u64 {
        let mut word = [0; 8];
        word[..W].copy_from_slice(&self.window[self.len..self.len + W]);
        let present = self.control & bit != 0;
        self.len += W * usize::from(present);
        u64::from_le_bytes(word) & select(present, u64::MAX, 0)
    }
}

/// Copies the `N` bytes at `at`, and returns the first. Bytes past the end read as zero.
#[inline(always)]
pub fn copy_padded<const N: usize>(bytes: &[u8], at: usize, to: &mut [u8; N]) -> u8 {
    match bytes.get(at..at + N) {
        Some(window) => {
            to.copy_from_slice(window);
            window[0]
        }
        None => pad(bytes.get(at..).unwrap_or_default(), to)[0],
    }
}

#[cold]
fn pad<'a, const N: usize>(rest: &[u8], spare: &'a mut [u8; N]) -> &'a [u8; N] {
    spare.fill(0);
    spare[..rest.len()].copy_from_slice(rest);
    spare
}

/// Reads at most five bytes. Bytes past the end read as zero, and bits past the 32nd are dropped.
#[inline(always)]
pub fn read_varint(bytes: &[u8], at: &mut usize) -> u32 {
    let mut value = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = bytes.get(*at).copied().unwrap_or(0);
        *at += 1;
        value |= u32::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    value
}
