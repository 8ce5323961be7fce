//! Bit fields, least significant bit first, and the directory's varints.

/// The most bits that one [`BitWriter::put`] or [`peek`] can move.
pub const MAX_BITS: u32 = 56;

/// Writes into a buffer that has eight bytes to spare after the last bit.
pub struct BitWriter<'a> {
    buffer: &'a mut [u8],
    at: usize,
    pending: u64,
    pending_bits: u32,
}

impl<'a> BitWriter<'a> {
    #[inline]
    pub fn new(buffer: &'a mut [u8]) -> Self {
        BitWriter { buffer, at: 0, pending: 0, pending_bits: 0 }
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

    /// The number of bytes written, the last one padded with zeros.
    #[inline]
    pub fn finish(self) -> usize {
        self.at + usize::from(self.pending_bits > 0)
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
