//! Waits for the drops that a pipe's tool reports when it ends, although the agent has stopped taking its frames.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crosstap_capture::{CaptureError, Notice};
use crosstap_timing::{CaptureTime, HEARTBEAT};

/// A tool that is stopped together with the agent ends within this time.
const GRACE: Duration = Duration::from_secs(2);

/// What the pipe's reader has heard.
#[derive(Default)]
pub struct ReportWatch {
    is_due: AtomicBool,
    has_late_drops: AtomicBool,
}

impl ReportWatch {
    pub fn handle_notice(&self, notice: &Notice, is_feed_closed: bool) {
        match notice {
            Notice::ReportsAtEnd => self.is_due.store(true, Ordering::Relaxed),
            Notice::Statistics { frames: 1.., .. } if is_feed_closed => {
                self.has_late_drops.store(true, Ordering::Relaxed)
            }
            _ => {}
        }
    }

    pub fn is_due(&self) -> bool {
        self.is_due.load(Ordering::Relaxed)
    }
}

pub struct LastReport {
    pub reader: JoinHandle<Result<(), CaptureError>>,
    pub watch: Arc<ReportWatch>,
    /// The time of this agent's that it will tell of.
    pub span: Range<CaptureTime>,
}

impl LastReport {
    /// Returns the time in which frames were dropped, if any. An agent that `is_replaced` waits until it is told to `stop`.
    pub fn wait(self, tap: &str, is_replaced: bool, stop: &AtomicBool) -> Option<Range<CaptureTime>> {
        if is_replaced && !self.reader.is_finished() {
            tracing::info!(
                tap,
                "stop this agent's dumpcap now; the agent exits once that has reported its drops"
            );
        }
        let mut stopped = None;
        while !self.reader.is_finished() {
            if (!is_replaced || stop.load(Ordering::Relaxed))
                && stopped.get_or_insert_with(Instant::now).elapsed() > GRACE
            {
                tracing::warn!(tap, "its dumpcap has not ended, so any drops that it had stay unmarked");
                break;
            }
            std::thread::sleep(HEARTBEAT.to_duration());
        }
        self.watch.has_late_drops.load(Ordering::Relaxed).then_some(self.span)
    }
}
