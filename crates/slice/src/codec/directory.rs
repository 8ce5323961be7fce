//! The frame of a slice, and its list of pieces.

use bytes::Bytes;
use crosstap_packet::{FlowKey, KeyWords, Row, prefetch_bytes};
use fearless_simd::{Level, dispatch};

use super::bits::{BitReader, BitWriter, read_varint, write_varint};
use super::fields::{FieldGroup, value};
use super::keys::{KEY_ROOM, KeyCoder};
use super::{PIECE_PACKETS, SliceError, VERSION};

/// A piece's packets, its bytes less [`USUAL_PACKET_BYTES`] for each, and its time less the previous entry's. The last
/// two wrap at the width of their last class.
const SIZES: FieldGroup<3> = FieldGroup::new([
    &[value(1, 0), value(2, 3), value(10, 6), value(1, PIECE_PACKETS.ilog2() as u8)],
    &[value(6, 4), value(6, 6), value(-64, 8), value(0, 16)],
    &[value(0, 11), value(2048, 13), value(10_240, 16), value(0, 24)],
]);
const USUAL_PACKET_BYTES: u32 = 2;

/// No entry's sizes are longer.
const SIZES_ROOM: usize = 8;

/// Some of one key's packets, which decode without any others.
#[derive(Clone, Copy, Default)]
pub struct RunPiece {
    /// Where its bytes begin.
    pub start: u32,
    pub bytes: u16,
    /// From one to [`PIECE_PACKETS`].
    pub packets: u16,
    /// Microseconds from the step's start to its first packet.
    pub time: u32,
}

impl RunPiece {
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
        walk::<false>(bytes, #[inline(always)] |_, piece| packets += u64::from(piece.packets))?;
        packets.try_into().map_err(|_| SliceError::Malformed)
    })
}

/// Shows `take` each piece and its key, up to any that is malformed.
#[inline(always)]
pub fn read_entries(bytes: &[u8], take: impl FnMut(FlowKey, RunPiece)) -> Result<(), SliceError> {
    walk::<true>(bytes, take)
}

/// Unless it `READS_KEYS`, they are all zeros.
#[inline(always)]
fn walk<const READS_KEYS: bool>(
    bytes: &[u8],
    mut take: impl FnMut(FlowKey, RunPiece),
) -> Result<(), SliceError> {
    let SliceParts { v4_pieces, v6_pieces, pieces_start, sizes_start, keys_start } = SliceParts::of(bytes)?;
    let mut key_start = keys_start;
    let mut sizes = PieceSizes {
        bits: BitReader::new(bytes, sizes_start),
        unclaimed: pieces_start..sizes_start,
        time: 0,
    };
    let (mut v4_keys, mut v6_keys) = (KeyCoder::default(), KeyCoder::default());
    for _ in 0..v4_pieces {
        let piece = sizes.next()?;
        take(FlowKey::V4(if READS_KEYS { v4_keys.read(bytes, &mut key_start) } else { [0; _] }), piece);
    }
    sizes.time = 0;
    for _ in 0..v6_pieces {
        let piece = sizes.next()?;
        take(FlowKey::V6(if READS_KEYS { v6_keys.read(bytes, &mut key_start) } else { [0; _] }), piece);
    }
    let adds_up = sizes.bits.next_byte() == keys_start && sizes.unclaimed.is_empty();
    if adds_up { Ok(()) } else { Err(SliceError::Malformed) }
}

/// Starts loading the beginnings of a directory's two lists. The processor's own prefetcher takes over in long ones.
#[inline(always)]
pub fn prefetch_directory(bytes: &[u8]) {
    const PREFETCH_BYTES: usize = 1024;
    if let Ok(SliceParts { sizes_start, keys_start, .. }) = SliceParts::of(bytes) {
        for list in [&bytes[sizes_start..keys_start], &bytes[keys_start..]] {
            prefetch_bytes(list.as_ptr(), list.len().min(PREFETCH_BYTES));
        }
    }
}

/// What a slice's first bytes say about the rest.
struct SliceParts {
    v4_pieces: u32,
    v6_pieces: u32,
    /// These three ascend, and lie within the slice.
    pieces_start: usize,
    sizes_start: usize,
    keys_start: usize,
}

impl SliceParts {
    #[inline(always)]
    fn of(bytes: &[u8]) -> Result<SliceParts, SliceError> {
        match *bytes.first().ok_or(SliceError::Malformed)? {
            VERSION => {}
            other => return Err(SliceError::Version(other)),
        }
        let mut start = 1;
        let (v4_pieces, v6_pieces) = (read_varint(bytes, &mut start), read_varint(bytes, &mut start));
        let (sizes_bytes, keys_bytes) = (read_varint(bytes, &mut start), read_varint(bytes, &mut start));
        let directory_bytes = sizes_bytes as usize + keys_bytes as usize;
        if start + directory_bytes > bytes.len() || u32::try_from(bytes.len()).is_err() {
            return Err(SliceError::Malformed);
        }
        let (sizes_start, keys_start) = (bytes.len() - directory_bytes, bytes.len() - keys_bytes as usize);
        Ok(SliceParts { v4_pieces, v6_pieces, pieces_start: start, sizes_start, keys_start })
    }
}

struct PieceSizes<'a> {
    bits: BitReader<'a>,
    /// The bytes that no piece has claimed yet.
    unclaimed: std::ops::Range<usize>,
    /// That of the previous piece of the same IP version.
    time: u32,
}

impl PieceSizes<'_> {
    #[inline(always)]
    fn next(&mut self) -> Result<RunPiece, SliceError> {
        let [packets, bytes, pause] = SIZES.read(&mut self.bits, [0; _]);
        self.time = (self.time + pause) & Row::TIME;
        let bytes = bytes.wrapping_add(USUAL_PACKET_BYTES * packets) as u16;
        let piece =
            RunPiece { start: self.unclaimed.start as u32, bytes, packets: packets as u16, time: self.time };
        self.unclaimed.start += usize::from(bytes);
        let is_sound = self.unclaimed.start <= self.unclaimed.end && piece.can_hold_its_packets();
        if is_sound { Ok(piece) } else { Err(SliceError::Malformed) }
    }
}

/// Collects pieces, and makes a slice of them.
#[derive(Default)]
pub struct Assembler {
    /// IPv4 and IPv6.
    families: [Family; 2],
    sizes: Vec<u8>,
    keys: Vec<u8>,
}

#[derive(Default)]
struct Family {
    /// Each with its key's number.
    pieces: Vec<(u32, RunPiece)>,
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
    pub fn add(&mut self, keys: &[KeyWords], key: u32, piece: RunPiece) {
        let family = &mut self.families[usize::from(keys[key as usize].v6().is_some())];
        family.pieces.push((key, piece));
        family.len += usize::from(piece.bytes);
    }

    /// Returns the slice, and is ready for another.
    #[inline(always)]
    pub fn finish(&mut self, keys: &[KeyWords]) -> Bytes {
        let Assembler { families: [v4, v6], sizes, keys: coded_keys } = self;
        let entries = v4.pieces.len() + v6.pieces.len() + 1;
        grow(sizes, SIZES_ROOM * entries);
        grow(coded_keys, KEY_ROOM * entries);
        let (mut out, mut keys_bytes) = (BitWriter::new(sizes), 0);
        v4.write_sizes(&mut out);
        v6.write_sizes(&mut out);
        let (sizes_bytes, mut v4_keys, mut v6_keys) =
            (out.finish(), KeyCoder::default(), KeyCoder::default());
        for &(key, _) in &v4.pieces {
            let room = coded_keys[keys_bytes..].first_chunk_mut().expect("it has grown");
            keys_bytes += v4_keys.write(room, &keys[key as usize].v4());
        }
        for &(key, _) in &v6.pieces {
            let room = coded_keys[keys_bytes..].first_chunk_mut().expect("it has grown");
            keys_bytes += v6_keys.write(room, keys[key as usize].v6().expect("it is in that list"));
        }

        // The version and four varints take at most 21 bytes.
        let mut slice = Vec::with_capacity(21 + sizes_bytes + keys_bytes + v4.len + v6.len);
        assert!(u32::try_from(slice.capacity()).is_ok(), "one shard's packets in one step must fit in 4 GiB");
        for number in [VERSION.into(), v4.pieces.len(), v6.pieces.len(), sizes_bytes, keys_bytes] {
            write_varint(&mut slice, number as u32);
        }
        for Family { pieces, bytes, len } in [v4, v6] {
            slice.extend_from_slice(&bytes[..std::mem::take(len)]);
            pieces.clear();
        }
        slice.extend_from_slice(&sizes[..sizes_bytes]);
        slice.extend_from_slice(&coded_keys[..keys_bytes]);
        slice.into()
    }
}

impl Family {
    #[inline(always)]
    fn write_sizes(&self, out: &mut BitWriter) {
        let mut time = 0;
        for (_, piece) in &self.pieces {
            let packets = u32::from(piece.packets);
            let bytes = u32::from(piece.bytes).wrapping_sub(USUAL_PACKET_BYTES * packets) & 0xffff;
            let pause = piece.time.wrapping_sub(std::mem::replace(&mut time, piece.time)) & Row::TIME;
            SIZES.write(out, [packets, bytes, pause], [0; _]);
        }
    }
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
    select(slices, |_| true)
}

/// The same, with only the keys that are wanted.
pub fn select<'a>(
    slices: impl IntoIterator<Item = &'a [u8]>,
    is_wanted: impl Fn(&FlowKey) -> bool,
) -> Result<Bytes, SliceError> {
    let (mut assembler, mut keys) = (Assembler::default(), Vec::new());
    for slice in slices {
        read_entries(slice, |key, piece| {
            if !is_wanted(&key) {
                return;
            }
            let bytes = &slice[piece.start as usize..piece.end()];
            assembler.room(&key.words())[..bytes.len()].copy_from_slice(bytes);
            keys.push(key.words());
            assembler.add(&keys, keys.len() as u32 - 1, piece);
        })?;
    }
    Ok(assembler.finish(&keys))
}
