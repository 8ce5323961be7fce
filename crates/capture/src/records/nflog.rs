//! The times of NFLOG frames. The kernel may hold them back, and libpcap stamps them only when it gets them.

use crosstap_packet::{link_type, nflog_time};
use crosstap_timing::{CaptureTime, Micros};

use super::PacketRecord;
use super::format::CaptureFormat;

/// A batch waits for a second by default, on a timer that may fire an eighth late.
const BATCH_WAIT: Micros = Micros::from_millis(1_125);
/// Even without batches, a frame waits until the capturing tool runs.
const LEAST_WAIT: Micros = Micros::from_millis(10);
/// A frame may have waited this many times as long as any before it.
const WAIT_MARGIN: u64 = 4;
/// A frame that is read this soon has waited for no batch. Frames that are read this close together may be one batch.
const PROMPT: Micros = Micros::from_millis(2);
/// So many bytes fit in the kernel's smallest batch.
const BATCH_BYTES: u32 = 3000;
const MAX_SCORE: i8 = 8;
/// How many records are searched for a capture's first kernel timestamp.
const RECORDS_AHEAD: usize = 32;

#[derive(Default)]
pub(super) struct NflogClock {
    latest: Option<CaptureTime>,
    /// The longest that libpcap's timestamp has trailed the kernel's.
    longest_wait: Option<Micros>,
    batching: Batching,
    /// How many records have been passed, up to [`RECORDS_AHEAD`].
    passed: usize,
}

/// Finds out whether the kernel hands each frame over at once. It does if a group of frames, which would not have filled a
/// batch, begins with one that has not waited.
#[derive(Clone, Copy, Default)]
struct Batching {
    /// Positive while that holds.
    score: i8,
    last_read: CaptureTime,
    /// The size of the present group, if it began with such a frame and has had no late one.
    prompt_bytes: Option<u32>,
}

impl Batching {
    fn add(&mut self, frame: LoggedFrame) {
        if frame.read.saturating_since(self.last_read) > PROMPT {
            self.end_group(frame.bytes);
            self.prompt_bytes = frame.logged.map(|_| 0);
        }
        self.last_read = frame.read;
        self.prompt_bytes = self.prompt_bytes.map(|bytes| bytes.saturating_add(frame.bytes));
        if frame.wait() > Some(PROMPT) {
            (self.score, self.prompt_bytes) = ((self.score - 2).max(-MAX_SCORE), None);
        }
    }

    fn end_group(&mut self, next_bytes: u32) {
        if self.prompt_bytes.is_some_and(|bytes| bytes.saturating_add(next_bytes) < BATCH_BYTES) {
            self.score = (self.score + 1).min(MAX_SCORE);
        }
    }
}

#[derive(Clone, Copy)]
struct LoggedFrame {
    logged: Option<CaptureTime>,
    read: CaptureTime,
    bytes: u32,
}

impl LoggedFrame {
    fn wait(self) -> Option<Micros> {
        self.logged.map(|logged| self.read.saturating_since(logged))
    }
}

impl NflogClock {
    /// Gives the `record` that `unread` starts with its time. If it has none from the kernel and may have waited, it takes
    /// the earliest that is likely, to keep its place among the others. The parser then marks it as restamped.
    pub fn date(&self, record: PacketRecord, format: &CaptureFormat, unread: &[u8]) -> PacketRecord {
        let logged = logged_at(&record, unread);
        let (None, Some(read)) = (logged, record.time) else {
            return PacketRecord { time: logged, ..record };
        };
        let ahead = || logged_frames(format, unread);
        let group = ahead().take_while(|frame| frame.read.saturating_since(read) <= PROMPT);
        let latest = group.filter_map(|frame| frame.logged).next().map_or(read, |next| next.min(read));
        if read - latest <= PROMPT && self.is_unbatched(ahead()) {
            return PacketRecord { time: Some(latest), link_type: link_type::PROMPT_NFLOG, ..record };
        }
        let longest = self.longest_wait.or_else(|| ahead().find_map(LoggedFrame::wait));
        let wait = longest.map_or(BATCH_WAIT, |wait| (wait * WAIT_MARGIN).clamp(LEAST_WAIT, BATCH_WAIT));
        let time = self.latest.unwrap_or(CaptureTime::ZERO).clamp(read.saturating_sub(wait), read);
        PacketRecord { time: Some(time.min(latest)), ..record }
    }

    fn is_unbatched(&self, ahead: impl Iterator<Item = LoggedFrame>) -> bool {
        let mut batching = self.batching;
        if self.passed < RECORDS_AHEAD && ahead.inspect(|&frame| batching.add(frame)).count() < RECORDS_AHEAD
        {
            batching.end_group(0);
        }
        batching.score > 0
    }

    /// Moves past the record that `unread` starts with, which was given this `time`.
    #[cold]
    pub fn pass(&mut self, time: Option<CaptureTime>, format: &CaptureFormat, unread: &[u8]) {
        (self.latest, self.passed) = (time.or(self.latest), (self.passed + 1).min(RECORDS_AHEAD));
        if let Some(frame) = logged_frames(format, unread).next() {
            self.longest_wait = self.longest_wait.max(frame.wait());
            self.batching.add(frame);
        }
    }
}

fn logged_at(record: &PacketRecord, unread: &[u8]) -> Option<CaptureTime> {
    nflog_time(&unread[record.data_at..][..record.data_len])
}

/// Those among the next records that are buffered.
fn logged_frames(format: &CaptureFormat, mut unread: &[u8]) -> impl Iterator<Item = LoggedFrame> {
    let records = std::iter::from_fn(move || {
        let record = format.record(unread).ok()?;
        let read = record.time.filter(|_| record.link_type == link_type::NFLOG);
        let frame =
            read.map(|read| LoggedFrame { logged: logged_at(&record, unread), read, bytes: record.wire_len });
        unread = &unread[record.len..];
        Some(frame)
    });
    records.take(RECORDS_AHEAD).flatten()
}
