//! Recognises frames that the end of one file and the start of the next both hold, so that they count once.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use crosstap_timing::{CaptureTime, Micros, SECOND};

use crate::records::PacketRecord;

/// A file may begin this long before its predecessor ends, as when a capture from several queues is
/// rotated. Any more, and the two are not one tap's consecutive files.
pub const MAX_OVERLAP: Micros = SECOND;

/// Frames by the hash of their timestamp and bytes, each with how often it came.
type FrameCounts = HashMap<u64, u32>;

#[derive(Default)]
pub(crate) struct FileOverlap {
    /// The previous file's frames from the time of this one's first, less those that have been repeated.
    previous: FrameCounts,
    /// This file's frames from the time of the next one's first.
    current: FrameCounts,
    next_file: Option<CaptureTime>,
}

impl FileOverlap {
    pub fn expect_file(&mut self, first: Option<CaptureTime>) {
        self.next_file = first;
    }

    pub fn change_file(&mut self) {
        self.previous = std::mem::take(&mut self.current);
    }

    /// Notes a frame, and says whether the previous file held it too.
    pub fn repeats(&mut self, record: &PacketRecord, bytes: &[u8]) -> bool {
        let Some(time) = record.time.filter(|&time| time > CaptureTime::ZERO) else {
            return false;
        };
        let may_recur = self.next_file.is_some_and(|first| time.wrapping_since(first) <= MAX_OVERLAP);
        if self.previous.is_empty() && !may_recur {
            return false;
        }
        let mut hasher = DefaultHasher::new();
        (time, record.wire_len, bytes).hash(&mut hasher);
        let hash = hasher.finish();
        if may_recur {
            *self.current.entry(hash).or_default() += 1;
        }
        let Some(count) = self.previous.remove(&hash) else { return false };
        if count > 1 {
            self.previous.insert(hash, count - 1);
        }
        true
    }
}
