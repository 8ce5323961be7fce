//! Streams of bits. A number's lowest bit comes first, and so does a byte's.

/// The most bits that one [`BitWriter::put`] takes, and the fewest that [`BitReader::peek`] gives.
pub const WORD_BITS: u32 = 56;

/// Writes whole words, so its bytes must have eight to spare.
pub struct BitWriter<'a> {
    bytes: &'a mut [u8],
    /// How many bits it has written, and those after the last whole byte.
    bits: usize,
    word: u64,
}

impl<'a> BitWriter<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a mut [u8]) -> BitWriter<'a> {
        BitWriter { bytes, bits: 0, word: 0 }
    }

    /// `value` has no bits beyond its `width`.
    #[inline(always)]
    pub fn put(&mut self, value: u64, width: u32) {
        let (byte, bit) = (self.bits / 8, self.bits as u32 % 8);
        self.word |= value << bit;
        self.bytes[byte..byte + 8].copy_from_slice(&self.word.to_le_bytes());
        self.word = self.word.wrapping_shr((bit + width) & !7);
        self.bits += width as usize;
    }

    /// Goes on after the first so many `bits`.
    #[inline(always)]
    pub fn resume(bytes: &'a mut [u8], bits: usize) -> BitWriter<'a> {
        BitWriter { word: low_bits(bytes[bits / 8].into(), bits as u32 % 8).into(), bytes, bits }
    }

    /// Puts back the `later` bytes, which were there from its last byte on before it overwrote them.
    #[inline(always)]
    pub fn rejoin(mut self, later: [u8; 8]) {
        self.word |= u64::from_le_bytes(later);
        self.put(0, 0);
    }

    /// Takes `width` bits, `N` bytes at a time, so its bytes must have `N` to spare. `bytes_at` gives those that begin at
    /// a bit, which may be up to seven before the first.
    #[inline(always)]
    pub fn put_many<const N: usize>(&mut self, width: usize, bytes_at: impl Fn(i32) -> [u8; N]) {
        let (bytes, bit, mut done) = (&mut self.bytes[self.bits / 8..], self.bits % 8, 0);
        let last = (bit + width) / 8;
        while done <= last {
            bytes[done..done + N].copy_from_slice(&bytes_at(8 * done as i32 - bit as i32));
            done += N;
        }
        bytes[0] = bytes[0] & u8::MAX << bit | self.word as u8;
        self.bits += width;
        bytes[last] &= !(u8::MAX << (self.bits % 8));
        self.word = bytes[last].into();
    }

    /// How many bytes the stream takes.
    #[inline(always)]
    pub fn finish(self) -> usize {
        self.bits.div_ceil(8)
    }
}

/// Takes bytes in ascending order, or else `BACKWARDS`. Beyond either end it finds zeros.
#[derive(Clone, Copy)]
pub struct BitReader<'a, const BACKWARDS: bool = false> {
    bytes: &'a [u8],
    /// Eight times the place of the next eight bytes. Below that, how many bits of the next byte are taken, or backwards
    /// seven less that. It wraps below zero.
    at: usize,
}

impl<'a, const BACKWARDS: bool> BitReader<'a, BACKWARDS> {
    /// Begins with the byte at `start`, or backwards with the one before it.
    #[inline(always)]
    pub fn new(bytes: &'a [u8], start: usize) -> Self {
        BitReader { bytes, at: if BACKWARDS { (8 * start + 7).wrapping_sub(64) } else { 8 * start } }
    }

    #[inline(always)]
    pub fn peek(&self) -> u64 {
        let word = match self.next_bytes() {
            Some(word) => word,
            None if BACKWARDS => word_at_edge(self.bytes, (self.at as isize >> 3) as usize).swap_bytes(),
            None => word_at_edge(self.bytes, self.at / 8),
        };
        word >> self.bits_taken()
    }

    /// The next eight bytes, unless an end is near. The reader has taken [`bits_taken`](Self::bits_taken) of them.
    #[inline(always)]
    pub fn next_bytes(&self) -> Option<u64> {
        let bytes = self.bytes.get(self.at / 8..self.at / 8 + 8)?.try_into().expect("they are eight");
        Some(if BACKWARDS { u64::from_be_bytes(bytes) } else { u64::from_le_bytes(bytes) })
    }

    #[inline(always)]
    pub fn bits_taken(&self) -> usize {
        if BACKWARDS { !self.at % 8 } else { self.at % 8 }
    }

    #[inline(always)]
    pub fn skip(&mut self, width: u32) {
        let bits = width as usize;
        self.at = if BACKWARDS { self.at.wrapping_sub(bits) } else { self.at + bits };
    }

    #[inline(always)]
    pub fn take(&mut self, width: u32) -> u32 {
        let value = low_bits(self.peek(), width);
        self.skip(width);
        value
    }
}

impl<'a> BitReader<'a, true> {
    /// Tells the compiler that `other` reads the same bytes, which saves two registers.
    #[inline(always)]
    pub fn share_bytes(&mut self, other: &BitReader<'a>) {
        self.bytes = other.bytes;
    }
}

impl BitReader<'_> {
    /// The first byte of which it has taken nothing.
    #[inline(always)]
    pub fn next_byte(&self) -> usize {
        self.at.div_ceil(8)
    }
}

#[cold]
#[inline(never)]
fn word_at_edge(bytes: &[u8], first: usize) -> u64 {
    (0..8)
        .rfold(0, |word, at| word << 8 | bytes.get(first.wrapping_add(at)).map_or(0, |&byte| u64::from(byte)))
}

/// The `N` bytes from `start` on. Those past the end are zeros, and `spare` then holds them all.
#[inline(always)]
pub fn window<'a, const N: usize>(
    bytes: &'a [u8],
    start: usize,
    spare: &'a mut Option<[u8; N]>,
) -> &'a [u8; N] {
    match bytes.get(start..start + N) {
        Some(window) => window.try_into().expect("they are so many"),
        None => pad(bytes.get(start..).unwrap_or_default(), spare),
    }
}

#[cold]
#[inline(never)]
fn pad<'a, const N: usize>(rest: &[u8], spare: &'a mut Option<[u8; N]>) -> &'a [u8; N] {
    let padded = spare.insert([0; N]);
    padded[..rest.len()].copy_from_slice(rest);
    padded
}

/// `width` is at most 32.
#[inline(always)]
pub const fn low_bits(word: u64, width: u32) -> u32 {
    (word & (1u64.wrapping_shl(width) - 1)) as u32
}

/// Appends a number as LEB128.
pub fn write_varint(out: &mut Vec<u8>, mut value: u32) {
    while value > 0x7f {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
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
