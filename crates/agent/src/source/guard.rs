//! Keeps a live feed's watermark honest when the clock that stamps its frames is wrong. It reads no clock.

use crosstap_cluster::settings::MILLISECOND;
use crosstap_packet::Frame;
use crosstap_slice::{Batch, Books, Feed};

use super::Grid;
use crate::clock::Reading;
use crate::desk::Delivery;

/// A sudden change of the wall clock by more than this is a step. Time daemons slew smaller errors.
const STEP_US: u64 = 10 * MILLISECOND;

/// A live feed. Call [`handle_clocks`](Self::handle_clocks) every few milliseconds, and after capturing
/// any frame that [`is_ahead`](Self::is_ahead), before pushing it.
pub struct Guard {
    grid: Grid,
    feed: Feed,
    /// Takes the frames whose times cannot be trusted. It is replaced at every delivery.
    strays: Feed,
    earlier_stray_books: Books,
    clocks: Reading,
    /// How far the host's clock is from the cluster's, while that is too far.
    skew_us: Option<i64>,
    /// No frame from before this time is expected any more.
    watermark_us: u64,
    newest_us: u64,
    pub capture_drops: u64,
}

impl Guard {
    /// Nothing is known of the time before `began_us`.
    pub fn new(grid: &Grid, clocks: Reading, began_us: u64) -> Guard {
        let mut guard = Guard {
            grid: grid.clone(),
            feed: grid.feed(),
            strays: grid.feed(),
            earlier_stray_books: Books::default(),
            clocks,
            skew_us: None,
            watermark_us: 0,
            newest_us: 0,
            capture_drops: 0,
        };
        guard.declare_gap(began_us);
        guard.handle_clocks(clocks);
        guard
    }

    pub fn skew_us(&self) -> Option<i64> {
        self.skew_us
    }

    pub fn handle_clocks(&mut self, clocks: Reading) {
        let expected_us = self.clocks.wall_us + (clocks.steady_us - self.clocks.steady_us);
        let (stepped, was_skewed) = (clocks.wall_us.abs_diff(expected_us) > STEP_US, self.skew_us.is_some());
        self.clocks = clocks;
        let trusted_us = clocks.cluster_us().saturating_sub(self.grid.max_skew_us)..=self.latest_us();
        self.skew_us = (!trusted_us.contains(&clocks.wall_us))
            .then(|| clocks.wall_us.wrapping_sub(clocks.cluster_us()) as i64);
        if stepped || was_skewed || self.skew_us.is_some() {
            self.declare_gap(u64::MAX);
        }
        if self.skew_us.is_some() {
            self.move_watermark(clocks.cluster_us());
        }
    }

    /// Whether a frame with this stamp would come from the future.
    #[inline]
    pub fn is_ahead(&self, time_us: u64) -> bool {
        time_us > self.latest_us()
    }

    #[inline]
    pub fn push(&mut self, frame: &Frame, restamped: bool) {
        if self.skew_us.is_some() || self.is_ahead(frame.time_us) {
            self.strays.push(frame, restamped);
            return self.declare_gap(self.clocks.cluster_us());
        }
        if frame.time_us + self.grid.max_skew_us < self.watermark_us {
            // It is counted, but the cluster was told that its time had been covered without it.
            self.feed.batcher.declare_gap(0);
        }
        self.newest_us = self.newest_us.max(frame.time_us);
        self.feed.push(frame, restamped);
    }

    /// Frames may be missing from the watermark up to `until_us`, or to the present if that is earlier.
    pub fn declare_gap(&mut self, until_us: u64) {
        self.feed.batcher.declare_gap(until_us.min(self.latest_us()));
    }

    /// The capture has shown every frame that it stamped before `time_us`.
    pub fn advance(&mut self, time_us: u64) {
        if self.skew_us.is_none() && !self.is_ahead(time_us) {
            self.move_watermark(time_us);
        }
    }

    /// Seals the open step, the rest of which nobody will capture.
    pub fn close(&mut self) -> Delivery {
        let end_us = self.newest_us.max(self.watermark_us);
        self.feed.batcher.declare_gap(end_us + 1);
        self.feed.batcher.advance(end_us + self.grid.step_us);
        self.poll_delivery().unwrap_or_else(|| self.delivery(Vec::new()))
    }

    pub fn poll_delivery(&mut self) -> Option<Delivery> {
        let batches: Vec<_> = std::iter::from_fn(|| self.feed.batcher.poll_batch()).collect();
        (!batches.is_empty()).then(|| self.delivery(batches))
    }

    fn delivery(&mut self, batches: Vec<Batch>) -> Delivery {
        self.strays.batcher.finish();
        let strays = std::iter::from_fn(|| self.strays.batcher.poll_batch()).collect();
        self.earlier_stray_books.merge(std::mem::replace(&mut self.strays, self.grid.feed()).books());
        let mut books = self.feed.books().clone();
        books.merge(&self.earlier_stray_books);
        Delivery { batches, strays, books, capture_drops: self.capture_drops, finished: false }
    }

    fn move_watermark(&mut self, time_us: u64) {
        self.watermark_us = self.watermark_us.max(self.grid.floor(time_us));
        self.feed.batcher.advance(time_us);
    }

    /// The latest that a trustworthy clock can read.
    #[inline]
    fn latest_us(&self) -> u64 {
        self.clocks.cluster_us() + self.clocks.cluster.transit_us + self.grid.max_skew_us
    }
}
