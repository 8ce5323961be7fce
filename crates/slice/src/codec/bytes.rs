//! Little-endian fields that may be absent, written and read without a branch, and varints.

use std::hint::select_unpredictable as select;

/// Where coded bytes go. The first `len` of its bytes count.
#[derive(Default)]
pub struct Buffer {
    bytes: Vec<u8>,
    pub len: usize,
}

impl Buffer {
    /// Calls `write` with room for `N` bytes, and keeps as many as it returns.
    #[inline(always)]
    pub fn write<const N: usize>(&mut self, write: impl FnOnce(&mut [u8; N]) -> usize) {
        let len = self.len;
        self.len = len + write(self.room());
    }

    /// The `N` bytes after those that count.
    #[inline(always)]
    pub fn room<const N: usize>(&mut self) -> &mut [u8; N] {
        let range = self.len..self.len + N;
        let room = if range.end <= self.bytes.len() { &mut self.bytes[range] } else { self.grow(N) };
        room.try_into().expect("N bytes")
    }

    #[cold]
    fn grow(&mut self, room: usize) -> &mut [u8] {
        self.bytes.resize(self.len + 2 * room + 4096, 0);
        &mut self.bytes[self.len..][..room]
    }

    pub fn varint(&mut self, mut value: u32) {
        self.write::<5>(|room| {
            let len = (value | 1).ilog2() as usize / 7 + 1;
            for byte in room {
                (*byte, value) = (value as u8 & 0x7f | u8::from(value > 0x7f) << 7, value >> 7);
            }
            len
        });
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// Writes a control byte and its fields. Each field is stored, and then kept or overwritten.
pub struct Fields<'a, const N: usize> {
    room: &'a mut [u8; N],
    len: usize,
    control: u32,
}

impl<'a, const N: usize> Fields<'a, N> {
    #[inline(always)]
    pub fn new(room: &'a mut [u8; N], control: u32) -> Self {
        Fields { room, len: 1, control }
    }

    #[inline(always)]
    pub fn always<const W: usize>(&mut self, bytes: [u8; W]) {
        self.room[self.len..self.len + W].copy_from_slice(&bytes);
        self.len += W;
    }

    /// The low `bytes` of a number.
    #[inline(always)]
    pub fn number(&mut self, value: u32, bytes: usize) {
        self.room[self.len..self.len + 4].copy_from_slice(&value.to_le_bytes());
        self.len += bytes.min(4);
    }

    /// Keeps `bytes` and sets the control `bit` if `present`.
    #[inline(always)]
    pub fn optional<const W: usize>(&mut self, bit: u32, present: bool, bytes: [u8; W]) {
        self.room[self.len..self.len + W].copy_from_slice(&bytes);
        self.len += W * usize::from(present);
        self.control |= bit * u32::from(present);
    }

    /// A number of `W` bytes.
    #[inline(always)]
    pub fn unless_zero<const W: usize>(&mut self, bit: u32, value: u32) {
        self.optional::<W>(bit, value != 0, *value.to_le_bytes().first_chunk().expect("at most four"));
    }

    #[inline(always)]
    pub fn finish(self) -> usize {
        self.room[0] = self.control as u8;
        self.len
    }
}

/// Reads a control byte and its fields from `N` bytes.
pub struct FieldReader<'a, const N: usize> {
    window: &'a [u8; N],
    pub len: usize,
    pub control: u32,
}

impl<'a, const N: usize> FieldReader<'a, N> {
    #[inline(always)]
    pub fn new(window: &'a [u8; N]) -> Self {
        FieldReader { window, len: 1, control: window[0].into() }
    }

    #[inline(always)]
    pub fn always<const W: usize>(&mut self) -> [u8; W] {
        self.len += W;
        self.window[self.len - W..self.len].try_into().expect("W bytes")
    }

    /// A number of up to four `bytes`.
    #[inline(always)]
    pub fn number(&mut self, bytes: usize) -> u32 {
        let word = u32::from_le_bytes(self.window[self.len..self.len + 4].try_into().expect("four bytes"));
        self.len += bytes.min(4);
        word & ((1u64 << (8 * bytes.min(4))) - 1) as u32
    }

    /// A field of `W` bytes if the control `bit` is set, or else zero.
    #[inline(always)]
    pub fn optional<const W: usize>(&mut self, bit: u32) -> u64 {
        let mut word = [0; 8];
        word[..W].copy_from_slice(&self.window[self.len..self.len + W]);
        let present = self.control & bit != 0;
        self.len += W * usize::from(present);
        select(present, u64::from_le_bytes(word), 0)
    }
}

/// The `N` bytes at `at`. Bytes past the end read as zero; `spare` holds them.
#[inline(always)]
pub fn window<'a, const N: usize>(bytes: &'a [u8], at: usize, spare: &'a mut Option<[u8; N]>) -> &'a [u8; N] {
    match bytes.get(at..at + N) {
        Some(window) => window.try_into().expect("N bytes"),
        None => pad(bytes.get(at..).unwrap_or_default(), spare),
    }
}

#[cold]
#[inline(never)]
fn pad<'a, const N: usize>(rest: &[u8], spare: &'a mut Option<[u8; N]>) -> &'a [u8; N] {
    let padded = spare.insert([0; N]);
    padded[..rest.len()].copy_from_slice(rest);
    padded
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
