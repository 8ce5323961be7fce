//! The frame of a slice, and its list of pieces.

use bytes::Bytes;
use crosstap_packet::{FlowKey, KeyWords, Row};
use fearless_simd::{Level, dispatch};

use super::bits::{BitReader, BitWriter, read_varint, write_varint};
use super::fields::{Field, Record, SAME, ZERO, value};
use super::{PIECE_PACKETS, SliceError, VERSION};

/// A piece's packets, its bytes less [`USUAL_PACKET_BYTES`] for each, and its time less the previous entry's. The last
/// two wrap at the width of their last class.
const SIZES: Record<3> = Record::new([
    &[value(1, 0), value(2, 3), value(10, 6), value(1, PIECE_PACKETS.ilog2() as u8)],
    &[value(6, 4), value(6, 6), value(-64, 8), value(0, 16)],
    &[value(0, 11), value(2048, 13), value(10_240, 16), value(0, 24)],
]);
const USUAL_PACKET_BYTES: u32 = 2;

/// An address's word, XOR the same word in the previous entry.
const PREFIX: Field = &[ZERO, value(0, 18), value(0, 24), value(0, 32)];
const PORT: Field = &[value(443, 0), value(80, 0), SAME, value(0, 16)];
const V4_ENDPOINT: Record<2> = Record::new([PREFIX, PORT]);
/// The lower half of an address is random or small, so it is stored as it is.
const V6_ENDPOINT: Record<5> = Record::new([
    PREFIX,
    PREFIX,
    &[ZERO, value(0, 32)],
    &[value(0, 8), value(0, 16), value(0, 24), value(0, 32)],
    PORT,
]);
/// No entry is longer.
const ENTRY_ROOM: usize = 48;

/// Some of one key's packets, which decode without any others.
#[derive(Clone, Copy, Default)]
pub struct Piece {
    /// Where its bytes begin.
    pub start: u32,
    pub bytes: u16,
    /// From one to [`PIECE_PACKETS`].
    pub packets: u16,
    /// Microseconds from the step's start to its first packet.
    pub time: u32,
}

impl Piece {
    #[inline(always)]
    pub fn end(&self) -> usize {
        self.start as usize + usize::from(self.bytes)
    }

    /// A head takes over four bytes, and a later packet at least two bits.
    #[inline(always)]
    fn can_hold_its_packets(&self) -> bool {
        4 * u32::from(self.bytes) >= 16 + u32::from(self.packets)
    }
}

/// Checks that the directory claims exactly the slice's bytes, and counts its packets: at most four for each byte.
///
/// Whatever its pieces hold, they then decode to so many packets, each key's in time order and inside the step.
pub fn check(bytes: &[u8]) -> Result<u32, SliceError> {
    dispatch!(Level::new(), _ => {
        let mut packets = 0u64;
        read_entries(bytes, #[inline(always)] |_, piece| packets += u64::from(piece.packets))?;
        packets.try_into().map_err(|_| SliceError::Malformed)
    })
}

/// Shows `take` each piece and its key, up to any that is malformed.
#[inline(always)]
pub fn read_entries(bytes: &[u8], mut take: impl FnMut(FlowKey, Piece)) -> Result<(), SliceError> {
    match *bytes.first().ok_or(SliceError::Malformed)? {
        VERSION => {}
        other => return Err(SliceError::Version(other)),
    }
    let mut start = 1;
    let (v4_pieces, v6_pieces) = (read_varint(bytes, &mut start), read_varint(bytes, &mut start));
    let directory_bytes = read_varint(bytes, &mut start) as usize;
    let pieces_start = start + directory_bytes;
    if pieces_start > bytes.len() || u32::try_from(bytes.len()).is_err() {
        return Err(SliceError::Malformed);
    }
    let mut reader =
        Reader { bits: BitReader::new(bytes, start), next_start: pieces_start, end: bytes.len() };
    let mut last = Last::default();
    for _ in 0..v4_pieces {
        let piece = reader.piece(&mut last)?;
        take(FlowKey::V4(reader.key(&mut last)), piece);
    }
    last = Last::default();
    for _ in 0..v6_pieces {
        let piece = reader.piece(&mut last)?;
        take(FlowKey::V6(reader.key(&mut last)), piece);
    }
    let adds_up = reader.bits.next_byte() == pieces_start && reader.next_start == reader.end;
    if adds_up { Ok(()) } else { Err(SliceError::Malformed) }
}

/// The previous entry of the same IP version.
#[derive(Default)]
struct Last {
    time: u32,
    endpoints: [Endpoint; 2],
}

#[derive(Clone, Copy, Default)]
struct Endpoint {
    /// IPv4 has only the first.
    words: [u32; 4],
    port: u32,
}

impl Endpoint {
    const V4_BYTES: usize = 6;

    /// Becomes the endpoint in these `bytes`, which are half of a key.
    #[inline(always)]
    fn write_next(&mut self, out: &mut BitWriter, bytes: &[u8]) {
        let (words, port) = bytes.as_chunks();
        let word = |at: usize| words.get(at).map_or(0, |&word| u32::from_be_bytes(word));
        let (words @ [a, b, c, d], port) =
            ([word(0), word(1), word(2), word(3)], u16::from_be_bytes([port[0], port[1]]).into());
        if bytes.len() == Endpoint::V4_BYTES {
            V4_ENDPOINT.write(out, [a ^ self.words[0], port], [0, self.port]);
        } else {
            V6_ENDPOINT.write(
                out,
                [a ^ self.words[0], b ^ self.words[1], c, d, port],
                [0, 0, 0, 0, self.port],
            );
        }
        *self = Endpoint { words, port };
    }

    #[inline(always)]
    fn read_next(&mut self, bits: &mut BitReader, bytes: &mut [u8]) {
        let [a, b, c, d, port] = if bytes.len() == Endpoint::V4_BYTES {
            let [a, port] = V4_ENDPOINT.read(bits, [0, self.port]);
            [a, 0, 0, 0, port]
        } else {
            V6_ENDPOINT.read(bits, [0, 0, 0, 0, self.port])
        };
        *self = Endpoint { words: [a ^ self.words[0], b ^ self.words[1], c, d], port };
        let (words, port_bytes) = bytes.as_chunks_mut();
        words.iter_mut().zip(self.words).for_each(|(bytes, word)| *bytes = word.to_be_bytes());
        port_bytes.copy_from_slice(&(port as u16).to_be_bytes());
    }
}

struct Reader<'a> {
    bits: BitReader<'a>,
    /// The bytes that no piece has claimed yet.
    next_start: usize,
    end: usize,
}

impl Reader<'_> {
    #[inline(always)]
    fn piece(&mut self, last: &mut Last) -> Result<Piece, SliceError> {
        let [packets, bytes, pause] = SIZES.read(&mut self.bits, [0; _]);
        last.time = (last.time + pause) & Row::TIME;
        let bytes = bytes.wrapping_add(USUAL_PACKET_BYTES * packets) as u16;
        let piece = Piece { start: self.next_start as u32, bytes, packets: packets as u16, time: last.time };
        self.next_start += usize::from(bytes);
        let is_sound = self.next_start <= self.end && piece.can_hold_its_packets();
        if is_sound { Ok(piece) } else { Err(SliceError::Malformed) }
    }

    #[inline(always)]
    fn key<const LEN: usize>(&mut self, last: &mut Last) -> [u8; LEN] {
        let mut key = [0; LEN];
        last.endpoints[0].read_next(&mut self.bits, &mut key[..LEN / 2]);
        last.endpoints[1].read_next(&mut self.bits, &mut key[LEN / 2..]);
        key
    }
}

/// Collects pieces, and makes a slice of them.
#[derive(Default)]
pub struct Assembler {
    /// IPv4 and IPv6.
    families: [Family; 2],
    directory: Vec<u8>,
}

#[derive(Default)]
struct Family {
    /// Each with its key's number.
    pieces: Vec<(u32, Piece)>,
    /// The first `len` hold the pieces.
    bytes: Vec<u8>,
    len: usize,
}

impl Assembler {
    /// No piece is longer, and a [`BitWriter`] has its spare bytes.
    pub const PIECE_ROOM: usize = 1 << u16::BITS;

    /// Where the next piece goes, if it has this key.
    #[inline(always)]
    pub fn room(&mut self, key: &KeyWords) -> &mut [u8] {
        let Family { bytes, len, .. } = &mut self.families[usize::from(key.v6().is_some())];
        grow(bytes, *len + Self::PIECE_ROOM);
        &mut bytes[*len..*len + Self::PIECE_ROOM]
    }

    /// Adds the piece that has been written to [`room`](Self::room).
    #[inline(always)]
    pub fn add(&mut self, keys: &[KeyWords], key: u32, piece: Piece) {
        let family = &mut self.families[usize::from(keys[key as usize].v6().is_some())];
        family.pieces.push((key, piece));
        family.len += usize::from(piece.bytes);
    }

    /// Returns the slice, and is ready for another.
    #[inline(always)]
    pub fn finish(&mut self, keys: &[KeyWords]) -> Bytes {
        let Assembler { families: [v4, v6], directory } = self;
        grow(directory, ENTRY_ROOM * (v4.pieces.len() + v6.pieces.len() + 1));
        let (mut out, mut last) = (BitWriter::new(directory), Last::default());
        for (key, piece) in &v4.pieces {
            write_entry(&mut out, &mut last, &keys[*key as usize].v4(), piece);
        }
        last = Last::default();
        for (key, piece) in &v6.pieces {
            write_entry(&mut out, &mut last, keys[*key as usize].v6().expect("it is in that list"), piece);
        }
        let directory_bytes = out.finish();

        // The version and three varints take at most 16 bytes.
        let mut slice = Vec::with_capacity(16 + directory_bytes + v4.len + v6.len);
        assert!(u32::try_from(slice.capacity()).is_ok(), "one shard's packets in one step must fit in 4 GiB");
        for number in [VERSION.into(), v4.pieces.len(), v6.pieces.len(), directory_bytes] {
            write_varint(&mut slice, number as u32);
        }
        slice.extend_from_slice(&directory[..directory_bytes]);
        for Family { pieces, bytes, len } in [v4, v6] {
            slice.extend_from_slice(&bytes[..std::mem::take(len)]);
            pieces.clear();
        }
        slice.into()
    }
}

#[inline(always)]
fn write_entry<const LEN: usize>(out: &mut BitWriter, last: &mut Last, key: &[u8; LEN], piece: &Piece) {
    let packets = u32::from(piece.packets);
    let bytes = u32::from(piece.bytes).wrapping_sub(USUAL_PACKET_BYTES * packets) & 0xffff;
    let pause = piece.time.wrapping_sub(std::mem::replace(&mut last.time, piece.time)) & Row::TIME;
    SIZES.write(out, [packets, bytes, pause], [0; _]);
    last.endpoints[0].write_next(out, &key[..LEN / 2]);
    last.endpoints[1].write_next(out, &key[LEN / 2..]);
}

#[inline(always)]
fn grow(bytes: &mut Vec<u8>, len: usize) {
    if bytes.len() < len {
        std::hint::cold_path();
        bytes.resize(len.next_multiple_of(4096), 0);
    }
}

/// Makes one slice of several of the same shard and step, which are in time order. It decodes no packet.
pub fn join<'a>(slices: impl IntoIterator<Item = &'a [u8]>) -> Result<Bytes, SliceError> {
    let (mut assembler, mut keys) = (Assembler::default(), Vec::new());
    for slice in slices {
        read_entries(slice, |key, piece| {
            let bytes = &slice[piece.start as usize..piece.end()];
            assembler.room(&key.words())[..bytes.len()].copy_from_slice(bytes);
            keys.push(key.words());
            assembler.add(&keys, keys.len() as u32 - 1, piece);
        })?;
    }
    Ok(assembler.finish(&keys))
}
