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
/// How many records are searched for a capture's first kernel timestamp.
const RECORDS_AHEAD: usize = 32;

#[derive(Default)]
pub(super) struct NflogClock {
    latest: Option<CaptureTime>,
    /// The longest that libpcap's timestamp has trailed the kernel's.
    longest_wait: Option<Micros>,
}

impl NflogClock {
    /// The time of the `record` that `unread` starts with. Without one from the kernel, it takes the earliest that is
    /// likely, to keep its place among the others. The parser then marks it as restamped.
    pub fn time_of(
        &self,
        record: &PacketRecord,
        format: &CaptureFormat,
        unread: &[u8],
    ) -> Option<CaptureTime> {
        logged_at(record, unread).or_else(|| {
            let longest = self.longest_wait.or_else(|| first_wait(format, unread, RECORDS_AHEAD));
            let wait = longest.map_or(BATCH_WAIT, |wait| (wait * WAIT_MARGIN).clamp(LEAST_WAIT, BATCH_WAIT));
            let read = record.time?;
            Some(self.latest.unwrap_or(CaptureTime::ZERO).clamp(read.saturating_sub(wait), read))
        })
    }

    /// Moves past the record that `unread` starts with, which was given this `time`.
    #[cold]
    pub fn pass(&mut self, time: Option<CaptureTime>, format: &CaptureFormat, unread: &[u8]) {
        self.latest = time.or(self.latest);
        self.longest_wait = self.longest_wait.max(first_wait(format, unread, 1));
    }
}

fn logged_at(record: &PacketRecord, unread: &[u8]) -> Option<CaptureTime> {
    nflog_time(&unread[record.data_at..][..record.data_len])
}

/// How long the first frame with a kernel timestamp has waited, among so many `records`.
fn first_wait(format: &CaptureFormat, mut unread: &[u8], records: usize) -> Option<Micros> {
    for _ in 0..records {
        let record = format.record(unread).ok()?;
        if record.link_type == link_type::NFLOG
            && let Some((read, logged)) = record.time.zip(logged_at(&record, unread))
        {
            return Some(read.max(logged) - logged);
        }
        unread = &unread[record.len..];
    }
    None
}
