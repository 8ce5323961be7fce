//! Bit fields, least significant bit first, and the directory's varints.

/// The most bits that one [`BitWriter::put`] or [`peek`] can move.
pub const MAX_BITS: u32 = 56;

/// What writing one segment may touch: under 48 bytes, and the rest of the last word.
pub const WRITE_BYTES: usize = 56;

/// Writes one segment.
pub struct BitWriter<'a> {
    buffer: &'a mut [u8; WRITE_BYTES],
    at: usize,
    pending: u64,
    pending_bits: u32,
}

impl<'a> BitWriter<'a> {
    /// Goes on after the first `bits` of the buffer's first byte.
    #[inline(always)]
    pub fn resume(buffer: &'a mut [u8; WRITE_BYTES], bits: u8) -> Self {
        let pending = u64::from(buffer[0]) & ((1 << bits) - 1);
        BitWriter { buffer, at: 0, pending, pending_bits: bits.into() }
    }

    /// Appends `value`, which must fit in `bits`.
    #[inline(always)]
    pub fn put(&mut self, value: u64, bits: u32) {
        debug_assert!(bits <= MAX_BITS && value >> bits == 0);
        self.pending |= value << self.pending_bits;
        self.pending_bits += bits;
        self.buffer[self.at..self.at + 8].copy_from_slice(&self.pending.to_le_bytes());
        self.at += (self.pending_bits / 8) as usize;
        self.pending >>= self.pending_bits & !7;
        self.pending_bits &= 7;
    }

    /// The whole bytes written, and the bits after them.
    #[inline(always)]
    pub fn position(&self) -> (usize, u8) {
        (self.at, self.pending_bits as u8)
    }
}

/// At least [`MAX_BITS`] bits from position `bit`. The last seven bytes, and all beyond, read as zero.
#[inline(always)]
pub fn peek(bytes: &[u8], bit: usize) -> u64 {
    match bytes.get(bit / 8..bit / 8 + 8) {
        Some(word) => u64::from_le_bytes(word.try_into().expect("eight bytes")) >> (bit % 8),
        None => 0,
    }
}

#[inline]
pub fn put_varint(out: &mut Vec<u8>, mut value: u32) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline]
pub fn take_varint(bytes: &mut &[u8]) -> Option<u32> {
    let mut value = 0u64;
    for shift in [0, 7, 14, 21, 28] {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return value.try_into().ok();
        }
    }
    None
}
