//! A cursor over the buffer that can stay in registers. It tells the reader how far it came when it is dropped.

use crosstap_packet::prefetch_bytes;

use super::format::CaptureFormat;
use super::record::PacketRecord;

/// Only a record tells where the next begins, so each would wait for the cache in turn.
const PREFETCH_AHEAD_BYTES: usize = 1024;

pub(crate) struct Buffered<'a> {
    format: &'a CaptureFormat,
    unread: &'a [u8],
    frames_left: u64,
    /// The reader's own. Meanwhile they count what is left as taken.
    position: &'a mut usize,
    frames: &'a mut u64,
}

impl<'a> Buffered<'a> {
    #[inline(always)]
    pub(super) fn new(
        format: &'a CaptureFormat,
        unread: &'a [u8],
        position: &'a mut usize,
        frames: &'a mut u64,
    ) -> Self {
        let frames_left = unread.len() as u64;
        (*position, *frames) = (*position + unread.len(), *frames + frames_left);
        Buffered { format, unread, frames_left, position, frames }
    }

    #[inline(always)]
    pub fn limit(&mut self, frames: u64) {
        let excess = self.frames_left.saturating_sub(frames);
        (self.frames_left, *self.frames) = (self.frames_left - excess, *self.frames - excess);
    }

    #[inline(always)]
    pub fn front(&self) -> Option<PacketRecord> {
        self.format.usual_record(self.unread).filter(|_| self.frames_left > 0)
    }

    /// Moves past the record at the front, and returns its frame's bytes.
    #[inline(always)]
    pub fn take(&mut self, record: &PacketRecord) -> &'a [u8] {
        let bytes;
        (bytes, self.unread) = self.unread.split_at(record.len);
        self.frames_left -= 1;
        prefetch_bytes(self.unread.as_ptr().wrapping_add(PREFETCH_AHEAD_BYTES), 65);
        &bytes[record.data_at..][..record.data_len]
    }
}

impl Drop for Buffered<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.position -= self.unread.len();
        *self.frames -= self.frames_left;
    }
}
