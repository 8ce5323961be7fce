//! Reads the slices in the spools of earlier releases. Nothing writes them any more.
//!
//! Their integers are little-endian, and their varints LEB128.

mod version_1;
mod version_2;

use bytes::Bytes;
use crosstap_packet::FlowKey;
use crosstap_timing::{CaptureTime, Micros};

use super::bits::read_varint;
use super::{Encoder, SliceError};

/// The same packets in today's format, if the slice has an earlier one. `step` is the length of its step.
pub fn upgrade(slice: Bytes, step: Micros) -> Result<Bytes, SliceError> {
    // Their times count from the start of the step.
    let mut packets = match slice.first() {
        Some(1) => version_1::packets(&slice, step.as_micros() - 1)?,
        Some(2) => version_2::packets(&slice, step.as_micros() - 1)?,
        _ => return Ok(slice),
    };
    // Nothing keeps a key from having two runs.
    packets.sort_by_key(|packet| packet.segment.time);
    Ok(Bytes::copy_from_slice(Encoder::default().encode(&packets, CaptureTime::ZERO)))
}

/// Past the end it finds zeros.
struct ByteReader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl ByteReader<'_> {
    /// A number of up to four `bytes`.
    fn number(&mut self, bytes: usize) -> u32 {
        self.at += bytes;
        (self.at - bytes..self.at)
            .rfold(0, |number, at| number << 8 | u32::from(*self.bytes.get(at).unwrap_or(&0)))
    }

    /// Zero unless a `bit` announces it.
    fn optional(&mut self, bit: u32, bytes: usize) -> u32 {
        if bit == 0 { 0 } else { self.number(bytes) }
    }

    fn varint(&mut self) -> u32 {
        read_varint(self.bytes, &mut self.at)
    }
}

/// A directory's keys, which are alike in both versions.
#[derive(Default)]
struct DirectoryKeys {
    /// The first word of each address in the previous IPv6 key.
    prefixes: [u32; 2],
}

impl DirectoryKeys {
    fn read(&mut self, directory: &mut ByteReader, is_v6: bool) -> FlowKey {
        if !is_v6 {
            return FlowKey::V4([(); _].map(|()| directory.number(1) as u8));
        }
        let (mask, mut key) = (directory.number(1), Vec::new());
        for (side, prefix) in self.prefixes.iter_mut().enumerate() {
            let [first, b, c, d] =
                [0, 1, 2, 3].map(|word| directory.optional(mask >> (4 * side + word) & 1, 4));
            *prefix ^= first;
            key.extend([*prefix, b, c, d].map(u32::to_le_bytes).as_flattened());
            key.extend((directory.number(2) as u16).to_le_bytes());
        }
        FlowKey::V6(key.try_into().expect("two addresses and ports"))
    }
}

fn unzigzag(number: u32) -> u32 {
    number >> 1 ^ (number & 1).wrapping_neg()
}
