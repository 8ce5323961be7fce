//! Writes and reads strings of bits, lowest first.

/// Enough for one chunk of a change.
const ROOM_BYTES: usize = 320;

/// Writes bits into [room](with_room) at the end of a list of bytes.
pub(super) struct StateBitWriter<'a> {
    room: &'a mut [u8; ROOM_BYTES],
    /// The whole bytes in it.
    len: usize,
    pending: Pending,
}

/// The bits after the last whole byte, and how many they are: fewer than eight.
#[derive(Clone, Copy, Default)]
pub(super) struct Pending(u64, u32);

/// Appends to `out` the whole bytes of the `pending` bits and of those that `write` puts.
#[inline(always)]
pub(super) fn with_room(out: &mut Vec<u8>, pending: &mut Pending, write: impl FnOnce(&mut StateBitWriter)) {
    let start = out.len();
    out.extend_from_slice(&[0; ROOM_BYTES]);
    let mut bits =
        StateBitWriter { room: out.last_chunk_mut().expect("it was just added"), len: 0, pending: *pending };
    write(&mut bits);
    let end = start + bits.len;
    *pending = bits.pending;
    out.truncate(end);
}

impl StateBitWriter<'_> {
    /// Appends a `value` that fits `width` bits, at most 56. It always stores eight bytes, and so needs no branch.
    #[inline(always)]
    pub fn put(&mut self, value: u64, width: u32) {
        let Pending(pending, pending_bits) = self.pending;
        let (word, bits) = (pending | value << pending_bits, pending_bits + width);
        self.room[self.len..][..size_of::<u64>()].copy_from_slice(&word.to_le_bytes());
        self.len += (bits / u8::BITS) as usize;
        self.pending = Pending(word >> (bits / u8::BITS * u8::BITS), bits % u8::BITS);
    }
}

impl Pending {
    /// Appends them and one zero bit, with more zeros up to a whole byte.
    #[inline(always)]
    pub fn finish(self, out: &mut Vec<u8>) {
        out.push(self.0 as u8);
    }
}

/// Reads zeros beyond the end of its bytes. [`StateBitReader::rest`] tells whether it has.
pub(super) struct StateBitReader<'a> {
    bytes: &'a [u8],
    read_bits: usize,
}

impl<'a> StateBitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        StateBitReader { bytes, read_bits: 0 }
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
