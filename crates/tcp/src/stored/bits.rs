//! Writes and reads strings of bits, lowest first.

const BUFFER_BYTES: usize = 320;

/// Collects bits in a buffer, which has room for one chunk of a change between two flushes.
pub(super) struct BitWriter<'a> {
    buffer: &'a mut [u8; BUFFER_BYTES],
    /// The whole bytes in the buffer.
    len: usize,
    /// The bits after those, and how many they are: fewer than eight.
    pending: u64,
    pending_bits: u32,
}

impl<'a> BitWriter<'a> {
    pub const BUFFER: [u8; BUFFER_BYTES] = [0; BUFFER_BYTES];

    #[inline(always)]
    pub fn new(buffer: &'a mut [u8; BUFFER_BYTES]) -> Self {
        BitWriter { buffer, len: 0, pending: 0, pending_bits: 0 }
    }

    /// Appends a `value` that fits `width` bits, at most 56. It always stores eight bytes, and so needs no branch.
    #[inline(always)]
    pub fn put(&mut self, value: u64, width: u32) {
        let (word, bits) = (self.pending | value << self.pending_bits, self.pending_bits + width);
        self.buffer[self.len..][..size_of::<u64>()].copy_from_slice(&word.to_le_bytes());
        self.len += (bits / u8::BITS) as usize;
        (self.pending, self.pending_bits) = (word >> (bits / u8::BITS * u8::BITS), bits % u8::BITS);
    }

    /// Moves the whole bytes to `out`.
    #[inline(always)]
    pub fn flush(&mut self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.buffer[..std::mem::take(&mut self.len)]);
    }

    /// Moves all the rest to `out`, with zeros up to a whole byte.
    #[inline(always)]
    pub fn finish(mut self, out: &mut Vec<u8>) {
        self.put(0, u8::BITS - 1);
        self.flush(out);
    }
}

/// Reads zeros beyond the end of its bytes. [`BitReader::rest`] tells whether it has.
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    read_bits: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        BitReader { bytes, read_bits: 0 }
    }

    /// At least the next 56 bits.
    #[inline]
    pub fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.read_bits / 8..).unwrap_or_default();
        let word = match rest.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.read_bits % 8)
    }

    /// `width` is at most 56.
    #[inline]
    pub fn take(&mut self, width: u32) -> u64 {
        let value = self.peek() & ((1 << width) - 1);
        self.read_bits += width as usize;
        value
    }

    /// The bytes that it has not begun. `None` if they were too few for what it has read.
    pub fn rest(self) -> Option<&'a [u8]> {
        self.bytes.get(self.read_bits.div_ceil(8)..)
    }
}
