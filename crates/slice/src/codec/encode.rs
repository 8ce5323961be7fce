//! Writes slices.

use std::borrow::Borrow;

use crosstap_packet::{FlowKey, Packet};

use super::bits::{BitWriter, put_varint};
use super::group::Grouper;
use super::model::{MAX_SEGMENT_BYTES, Model};
use super::{HEADER_BYTES, VERSION};

/// Reusable space for encoding slices.
#[derive(Default)]
pub struct Encoder {
    grouper: Grouper,
    buffer: Vec<u8>,
    directory: Vec<u8>,
}

impl Encoder {
    /// The slice of `packets`, which must be in time order and in the step that starts at `step_start_us`.
    pub fn encode(&mut self, packets: &[impl Borrow<Packet>], step_start_us: u64) -> &[u8] {
        self.directory.clear();
        let mut at = HEADER_BYTES;
        for run in self.grouper.group(packets) {
            grow(&mut self.buffer, at + run.len() * MAX_SEGMENT_BYTES + 8);
            let mut writer = BitWriter::new(&mut self.buffer[at..]);
            let mut model = Model::new(step_start_us);
            for &index in run {
                model.write(&packets[index as usize].borrow().segment, &mut writer);
            }
            let bytes = writer.finish();
            at += bytes;

            let key = &packets[run[0] as usize].borrow().key;
            put_varint(
                &mut self.directory,
                (run.len() as u32) << 1 | u32::from(matches!(key, FlowKey::V6(_))),
            );
            put_varint(&mut self.directory, bytes as u32);
            match key {
                FlowKey::V4(key) => self.directory.extend_from_slice(key),
                FlowKey::V6(key) => self.directory.extend_from_slice(key),
            }
        }
        let end = at + self.directory.len();
        grow(&mut self.buffer, end);
        self.buffer[0] = VERSION;
        let offset = u32::try_from(at).expect("a slice is under 4 GiB");
        self.buffer[1..HEADER_BYTES].copy_from_slice(&offset.to_le_bytes());
        self.buffer[at..end].copy_from_slice(&self.directory);
        &self.buffer[..end]
    }
}

#[inline]
fn grow(buffer: &mut Vec<u8>, len: usize) {
    if buffer.len() < len {
        buffer.resize(len, 0);
    }
}
