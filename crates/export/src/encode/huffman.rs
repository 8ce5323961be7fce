//! Writes a zstd frame (RFC 8878) of text that is already in Huffman code.
//!
//! Addresses have few distinct characters and only short repeats, so searching them for matches is slow and saves
//! little. With a fixed code they need no pass to count their characters either, and never exist as text.

/// The most characters in a block of one stream (section 3.1.1.3.1.1).
pub const BLOCK_CHARACTERS: usize = 1023;
const MAX_BITS: u8 = 5;
/// Characters from this one up have no code.
const ALPHABET: usize = b'g' as usize;

/// A complete prefix code.
pub struct HuffmanCode {
    /// The length of each character's code, or zero if it has none.
    bits: [u8; ALPHABET],
}

/// A few characters in Huffman code. The first has the highest bits.
#[derive(Clone, Copy, Default)]
pub struct CodedText {
    code: u64,
    /// The lowest byte counts bits, and the next counts characters. So one addition serves both.
    lengths: u32,
}

impl HuffmanCode {
    /// `by_length` has the characters whose codes have 1 bit, 2 bits, and so on.
    pub const fn new(by_length: [&[u8]; MAX_BITS as usize]) -> HuffmanCode {
        let (mut bits, mut used, mut length) = ([0; ALPHABET], 0, 0);
        while length < by_length.len() {
            let mut at = 0;
            while at < by_length[length].len() {
                bits[by_length[length][at] as usize] = length as u8 + 1;
                (used, at) = (used + (1 << (MAX_BITS as usize - 1 - length)), at + 1);
            }
            length += 1;
        }
        assert!(used == 1 << MAX_BITS, "the code must be complete");
        HuffmanCode { bits }
    }

    /// Codes ascend from the longest, and among equals in the order of their characters (section 4.2.1.3).
    pub fn piece(&self, text: &str) -> CodedText {
        text.bytes().fold(CodedText::default(), |piece, character| {
            let (character, bits) = (usize::from(character), self.bits[usize::from(character)]);
            let earlier = self
                .bits
                .iter()
                .enumerate()
                .filter(|&(other, &own)| own > bits || (own == bits && other < character));
            let used: u64 = earlier.map(|(_, own)| 1 << (MAX_BITS - own)).sum();
            piece
                .then(CodedText { code: used >> (MAX_BITS - bits), lengths: 1 << u8::BITS | u32::from(bits) })
        })
    }

    /// Writes the code's weights, two to a byte. The last character's weight is implied (section 4.2.1.1).
    fn describe(&self, out: &mut Vec<u8>) {
        let (last, longest) = (self.bits.iter().rposition(|&bits| bits > 0), self.bits.iter().max());
        let (listed, longest) = (&self.bits[..last.unwrap_or(0)], longest.copied().unwrap_or(0));
        let weight = |bits: Option<&u8>| bits.filter(|&&bits| bits > 0).map_or(0, |bits| longest + 1 - bits);
        out.push(127 + listed.len() as u8);
        out.extend(listed.chunks(2).map(|pair| weight(pair.first()) << 4 | weight(pair.get(1))));
    }
}

impl CodedText {
    /// Appends `next`. The two texts together must have at most 56 bits.
    #[inline(always)]
    pub fn then(self, next: CodedText) -> CodedText {
        CodedText {
            code: self.code.wrapping_shl(next.lengths) | next.code,
            lengths: self.lengths + next.lengths,
        }
    }

    #[inline(always)]
    fn bits(self) -> usize {
        usize::from(self.lengths as u8)
    }

    #[inline(always)]
    pub fn characters(self) -> u32 {
        self.lengths >> u8::BITS
    }
}

/// The coded text of one block. A decoder reads it from its end, so it takes the last piece first.
pub struct HuffmanStream<'a> {
    bytes: &'a mut [u8; 1024 + 8],
    bits: usize,
    /// The bits of the last byte.
    pending: u64,
}

impl HuffmanStream<'_> {
    #[inline(always)]
    pub fn prepend(&mut self, piece: CodedText) {
        let (at, used) = (self.bits / 8 % 1024, self.bits % 8);
        let word = self.pending | piece.code << used;
        self.bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
        self.pending = word >> ((used + piece.bits()) & !7);
        self.bits += piece.bits();
    }
}

/// The blocks of a frame's coded text.
#[derive(Default)]
pub struct Blocks {
    bytes: Vec<u8>,
    characters: usize,
    /// The latest block's code, and where that block starts.
    latest: Option<(&'static HuffmanCode, usize)>,
}

impl Blocks {
    pub fn with_capacity(bytes: usize) -> Blocks {
        Blocks { bytes: Vec::with_capacity(bytes), ..Blocks::default() }
    }

    pub fn is_in(&self, code: &HuffmanCode) -> bool {
        self.latest.is_some_and(|(latest, _)| std::ptr::eq(latest, code))
    }

    /// Adds a block of what `write` prepends. It returns the number of characters.
    #[inline(always)]
    pub fn add(&mut self, code: &'static HuffmanCode, write: impl FnOnce(&mut HuffmanStream) -> usize) {
        const COMPRESSED: u32 = 2;
        const SAME_CODE: u32 = 3;
        let (start, is_new) = (self.bytes.len(), !self.is_in(code));
        self.bytes.extend([0; 6]);
        if is_new {
            code.describe(&mut self.bytes);
        }
        let mut stream = HuffmanStream { bytes: &mut [0; _], bits: 0, pending: 0 };
        let characters = write(&mut stream);
        assert!((1..=BLOCK_CHARACTERS).contains(&characters));
        // The highest bit that is set says where the stream begins.
        stream.prepend(CodedText { code: 1, lengths: 1 });
        self.bytes.extend_from_slice(&stream.bytes[..stream.bits.div_ceil(8)]);
        let coded_bytes = (self.bytes.len() - start - 6) as u32;
        let literals =
            if is_new { COMPRESSED } else { SAME_CODE } | (characters as u32) << 4 | coded_bytes << 14;
        // The block has no sequences.
        self.bytes.push(0);
        let header = u64::from(COMPRESSED << 1 | (3 + coded_bytes + 1) << 3) | u64::from(literals) << 24;
        self.bytes[start..start + 6].copy_from_slice(&header.to_le_bytes()[..6]);
        (self.characters, self.latest) = (self.characters + characters, Some((code, start)));
    }

    /// A frame of `plain`, which is under 128 KB, and then the text. Also returns the size of both together.
    pub fn frame(mut self, plain: &[u8]) -> (Vec<u8>, usize) {
        /// The magic number, a content size of four bytes, and a window of 128 KB.
        const HEADER: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 2 << 6, 7 << 3];
        const IS_LAST: u8 = 1;
        let (_, last_start) = self.latest.expect("a frame has text");
        self.bytes[last_start] |= IS_LAST;
        let (size, raw_header) = (plain.len() + self.characters, (plain.len() as u32) << 3);
        let parts =
            [&HEADER[..], &(size as u32).to_le_bytes(), &raw_header.to_le_bytes()[..3], plain, &self.bytes];
        (parts.concat(), size)
    }
}
