//! Reads a change of a flat state as version 3 stored it: in whole bytes, and with its rare parts whole.

use crosstap_packet::set_bits;

use super::change::{MAX_GROUPS, RARE_LANE, changed};
use super::flat::{FlatState, LaneGroup};
use super::{StateReader, Stored};

const CHUNK: usize = 7;
/// Beside a chunk's bit for each group, says that another chunk follows.
const MORE: u8 = 1 << CHUNK;

impl FlatState {
    pub(super) fn apply_version_3(&mut self, input: &mut &[u8]) -> Option<()> {
        let (reader, mut rare_bytes) = (&mut StateReader { bytes: input, version: 3 }, None);
        for first in (0..MAX_GROUPS).step_by(CHUNK) {
            let head = u8::get(reader)?;
            let masks = reader.bytes.split_off(..(head & !MORE).count_ones() as usize)?;
            if self.groups.len() < first + CHUNK {
                self.groups.resize(first + CHUNK, LaneGroup::default());
            }
            for (at, &mask) in set_bits((head & !MORE).into()).zip(masks) {
                let group = &mut self.groups[first + at];
                for lane in set_bits(mask.into()) {
                    let number = u32::get(reader)?;
                    match (first + at, lane) {
                        (0, RARE_LANE) => rare_bytes = Some(number as usize),
                        _ => group[lane] = changed(group[lane], number, lane),
                    }
                }
            }
            if head & MORE == 0 {
                if let Some(len) = rare_bytes {
                    reader.bytes.split_off(..len)?.clone_into(&mut self.rare);
                }
                *input = reader.bytes;
                return Some(());
            }
        }
        None
    }
}
