//! A step that takes no more packets, and is sealed shard by shard while the next one fills.

use std::ops::Range;

use crosstap_timing::CaptureTime;

use super::logs::Logs;
use crate::rows::RowLog;

/// Sorting only reads it, so several threads may share it.
#[derive(Default)]
pub struct ClosedStep {
    origin: CaptureTime,
    logs: Vec<RowLog>,
    /// The shards that have yet to be sealed.
    pub(super) shards: Range<u16>,
}

impl ClosedStep {
    /// Takes the step of the `open` logs, and leaves them ready for the next.
    pub(super) fn take(&mut self, open: &mut Logs, origin: CaptureTime) {
        assert!(self.shards.is_empty(), "the last step is sealed first");
        self.logs.clear();
        self.logs.extend(open.close());
        (self.origin, self.shards) = (origin, 0..self.logs.len() as u16);
    }

    pub fn items(&self) -> usize {
        self.logs.iter().map(RowLog::packets).sum()
    }

    /// What its rows count time from.
    pub(crate) fn origin(&self) -> CaptureTime {
        self.origin
    }

    pub(crate) fn log(&self, shard: u16) -> &RowLog {
        &self.logs[usize::from(shard)]
    }

    /// Takes out the logs that hold packets and have yet to be sealed.
    pub(super) fn take_logs(&mut self) -> Vec<(u16, RowLog)> {
        let logs =
            self.shards.by_ref().map(|shard| (shard, std::mem::take(&mut self.logs[usize::from(shard)])));
        logs.filter(|(_, log)| !log.rows.is_empty()).collect()
    }

    /// Gives the `open` logs the memory that a sealed shard no longer needs.
    pub(super) fn release(&mut self, shard: u16, open: &mut Logs) {
        open.reuse(std::mem::take(&mut self.logs[usize::from(shard)]));
    }
}
