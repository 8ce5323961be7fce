//! Holds the leader's samples back until the summaries that were committed before them are in the sink.
//!
//! Readers take a sample to say that the minutes before it are finished.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crosstap_export::TapHealth;
use crosstap_export::layout::{minute_of, summary_minute};
use tokio::sync::watch;

use super::samples::SampledTaps;
use crate::replica::Replica;
use crate::unpublished::Unpublished;

/// Five minutes' worth. Beyond it, the oldest is dropped.
const MOST_SAMPLES: usize = 30;
/// A sound sink takes a commit's files, and the leader hears of it, within this time.
const UPLOAD_TIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct HeldSamples(VecDeque<(SampledTaps, Unpublished)>);

impl HeldSamples {
    /// Adds a sample that was just taken, and returns those that may be written now, oldest first.
    pub async fn exchange(
        &mut self,
        sample: SampledTaps,
        state: watch::Receiver<Arc<Replica>>,
    ) -> Vec<SampledTaps> {
        // A file that can never be published must not hold back every later sample.
        let first = minute_of(sample.time).saturating_sub(TapHealth::VOUCHED_MINUTES);
        let cluster = || state.borrow().0.current();
        let files = Unpublished::of(&cluster(), |path| summary_minute(path) >= Some(first));
        _ = tokio::time::timeout(UPLOAD_TIME, files.await_publication(state.clone())).await;
        self.0.push_back((sample, files));
        self.0.drain(..self.0.len().saturating_sub(MOST_SAMPLES));
        let cluster = cluster();
        let is_free = |(_, files): &(SampledTaps, Unpublished)| files.are_published(&cluster);
        let count = self.0.iter().rposition(is_free).map_or(0, |last| last + 1);
        self.0.drain(..count).filter(is_free).map(|(sample, _)| sample).collect()
    }
}
