//! Streams of bits. A number's lowest bit comes first, and so does a byte's.

/// The most bits that one [`BitWriter::put`] takes, and the fewest that [`BitReader::peek`] gives.
pub const WORD_BITS: u32 = 56;

/// Writes whole words, so its bytes must have eight to spare.
pub struct BitWriter<'a> {
    bytes: &'a mut [u8],
    /// The whole bytes so far, and the bits after them.
    len: u32,
    word: u64,
    bits: u32,
}

impl<'a> BitWriter<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a mut [u8]) -> BitWriter<'a> {
        BitWriter { bytes, len: 0, word: 0, bits: 0 }
    }

    /// `value` has no bits beyond its `width`.
    #[inline(always)]
    pub fn put(&mut self, value: u64, width: u32) {
        self.word |= value.wrapping_shl(self.bits);
        self.bits += width;
        self.bytes[self.len as usize..self.len as usize + 8].copy_from_slice(&self.word.to_le_bytes());
        self.len += self.bits / 8;
        self.word = self.word.wrapping_shr(self.bits & !7);
        self.bits %= 8;
    }

    /// How many bytes the stream takes.
    #[inline(always)]
    pub fn finish(self) -> usize {
        self.len as usize + usize::from(self.bits > 0)
    }
}

/// Takes bytes in ascending order, or else `BACKWARDS`. Beyond either end it finds zeros.
#[derive(Clone, Copy)]
pub struct BitReader<'a, const BACKWARDS: bool = false> {
    bytes: &'a [u8],
    /// In bits from the first byte. Backwards it is negated, so that it grows either way.
    at: isize,
}

impl<'a, const BACKWARDS: bool> BitReader<'a, BACKWARDS> {
    /// Begins with the byte at `start`, or backwards with the one before it.
    #[inline(always)]
    pub fn new(bytes: &'a [u8], start: usize) -> Self {
        BitReader { bytes, at: start as isize * if BACKWARDS { -8 } else { 8 } }
    }

    #[inline(always)]
    pub fn peek(&self) -> u64 {
        let first = if BACKWARDS { -8 - (self.at >> 3) } else { self.at >> 3 } as usize;
        let word = match self.bytes.array_windows().nth(first) {
            Some(&word) => u64::from_le_bytes(word),
            None => word_at_edge(self.bytes, first),
        };
        (if BACKWARDS { word.swap_bytes() } else { word }) >> (self.at & 7)
    }

    #[inline(always)]
    pub fn skip(&mut self, width: u32) {
        self.at += width as isize;
    }

    #[inline(always)]
    pub fn take(&mut self, width: u32) -> u32 {
        let value = low_bits(self.peek(), width);
        self.skip(width);
        value
    }
}

impl BitReader<'_> {
    /// The first byte of which it has taken nothing.
    #[inline(always)]
    pub fn next_byte(&self) -> usize {
        (self.at as usize).div_ceil(8)
    }
}

#[cold]
#[inline(never)]
fn word_at_edge(bytes: &[u8], first: usize) -> u64 {
    (0..8)
        .rev()
        .fold(0, |word, at| word << 8 | bytes.get(first.wrapping_add(at)).map_or(0, |&byte| u64::from(byte)))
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
