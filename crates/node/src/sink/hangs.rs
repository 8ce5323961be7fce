//! A node's limits for [requests that hang](Sink::guarded), and its record of the present hang.

use std::time::{Duration, Instant};

use anyhow::bail;
use crosstap_sink::{Hang, Sink};

use super::{HUNG_AFTER, NodeSink};

/// Half of the runtime's pool. Raft needs some too.
const MAX_THREADS: usize = 256;
/// The limit doubles up to this, since the sink may only be slow.
const LONGEST_SLOW: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Hangs {
    /// When a request was first given up, if no write has returned since.
    since: Option<Instant>,
    last_write: Duration,
    /// How many hangs have ended, and sinks been left. A request from before may still hang.
    ended: u64,
}

impl Hangs {
    fn limit(&self, now: Instant) -> Duration {
        let hung_for = self.since.map_or(Duration::ZERO, |since| now - since);
        (2 * self.last_write).max(HUNG_AFTER + hung_for).min(LONGEST_SLOW).max(Hang::share_of(hung_for))
    }

    pub fn start_afresh(&mut self) {
        *self = Hangs { ended: self.ended + 1, ..Hangs::default() };
    }

    fn note_write(&mut self, took: Duration) {
        self.last_write = took;
        self.ended += u64::from(self.since.take().is_some());
    }
}

impl NodeSink {
    /// Fails if the request hangs for longer than its `allowance` and the present limit.
    pub async fn bounded<T>(
        &self,
        sink: &Sink,
        allowance: Duration,
        request: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let (hangs, address) = (&self.0.hangs, sink.address());
        let limit = allowance.max(hangs.borrow().limit(Instant::now()));
        match sink.guarded(limit, MAX_THREADS, request).await {
            Ok(outcome) => outcome,
            Err(Hang::Crowded) => bail!(
                "{MAX_THREADS} requests to the sink {address} hang; if it is repaired and they do not end, restart this node"
            ),
            Err(Hang::Silent) => {
                hangs.send_modify(|hangs| _ = hangs.since.get_or_insert_with(Instant::now));
                bail!("the sink {address} does not answer")
            }
        }
    }

    pub(super) async fn bounded_write<T>(
        &self,
        sink: &Sink,
        allowance: Duration,
        write: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let began = Instant::now();
        let outcome = self.bounded(sink, allowance, write).await?;
        self.0.hangs.send_modify(|hangs| hangs.note_write(began.elapsed()));
        Ok(outcome)
    }

    /// Whether a request would likely hang too, and keep another thread.
    pub(super) fn is_hanging(&self) -> bool {
        let has_hung = self.0.hangs.borrow().since.is_some();
        has_hung && !self.is_up()
    }

    /// Returns when the sink next takes a write after a hang, or is moved.
    pub async fn fresh_start(&self) {
        let mut hangs = self.0.hangs.subscribe();
        let before = hangs.borrow().ended;
        _ = hangs.wait_for(|hangs| hangs.ended > before).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_day_of_hanging_takes_few_threads_and_a_sink_that_is_only_slow_gets_the_time_that_it_needs() {
        let began = Instant::now();
        let mut hangs = Hangs { since: Some(began), ..Hangs::default() };
        let tries = std::iter::successors(Some(began), |&now| Some(now + hangs.limit(now)));
        assert!(tries.take_while(|&now| now - began < Duration::from_secs(86_400)).count() < 60);
        assert_eq!(hangs.limit(began + HUNG_AFTER), 2 * HUNG_AFTER);
        hangs.note_write(Duration::from_secs(15));
        assert_eq!(hangs.limit(began + Duration::from_secs(86_400)), Duration::from_secs(30));
    }
}
