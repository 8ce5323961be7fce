//! A slice's list of runs: each one's size and key.

use crosstap_packet::{FlowKey, KeyWords};

use super::bytes::{FieldReader, Fields, Output, read_varint};

/// An IPv6 key's control byte, eight address words and two ports.
const V6_BYTES: usize = 37;

pub struct Entry {
    pub packets: u32,
    /// The length of the run's coded segments.
    pub bytes: u32,
    pub key: FlowKey,
}

/// The state of a directory, kept alike by its writer and its reader. An IPv6 address leaves out its
/// first word if that repeats the previous key's, and its other words if they are zero.
#[derive(Clone, Copy, Default)]
pub struct Directory {
    prefixes: [u32; 2],
}

impl Directory {
    #[inline(always)]
    pub fn write(&mut self, packets: u32, bytes: u32, key: &KeyWords, out: &mut impl Output) {
        out.varint(packets << 1 | u32::from(key.v6().is_some()));
        out.varint(bytes);
        match key.v6() {
            None => out.write(|room| {
                *room = key.v4();
                room.len()
            }),
            Some(key) => out.write::<V6_BYTES>(|room| {
                let mut fields = Fields::new(room, 0);
                for side in 0..2 {
                    let (words, port) = key[18 * side..][..18].as_chunks::<4>();
                    let prefix = u32::from_le_bytes(words[0]);
                    let change = prefix ^ std::mem::replace(&mut self.prefixes[side], prefix);
                    for (at, word) in
                        [change.to_le_bytes(), words[1], words[2], words[3]].into_iter().enumerate()
                    {
                        fields.optional(1 << (4 * side + at), word != [0; 4], word);
                    }
                    fields.always([port[0], port[1]]);
                }
                fields.finish()
            }),
        }
    }

    /// Reads the entry at `at`, which may end up past the end if the entry is cut short.
    #[inline(always)]
    pub fn read(&mut self, directory: &[u8], at: &mut usize) -> Option<Entry> {
        let (head, bytes) = (read_varint(directory, at), read_varint(directory, at));
        let key = if head & 1 == 0 {
            *at += 12;
            FlowKey::V4(*directory.get(*at - 12..)?.first_chunk()?)
        } else {
            let (spare, mut key) = (&mut [0; V6_BYTES], [0; 36]);
            let mut fields = FieldReader::new(directory, *at, spare);
            for side in 0..2 {
                let mut word = |at: usize| fields.optional::<4>(1 << (4 * side + at));
                self.prefixes[side] ^= word(0) as u32;
                let halves = [u64::from(self.prefixes[side]) | word(1) << 32, word(2) | word(3) << 32];
                key[18 * side..][..16].copy_from_slice(halves.map(u64::to_le_bytes).as_flattened());
                key[18 * side + 16..][..2].copy_from_slice(&fields.always::<2>());
            }
            *at += fields.len;
            FlowKey::V6(key)
        };
        (*at <= directory.len()).then_some(Entry { packets: head >> 1, bytes, key })
    }
}
