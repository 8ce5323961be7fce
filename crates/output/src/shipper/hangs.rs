//! A shipper's limits and pauses for [requests that hang](Sink::guarded).

use std::io;
use std::time::{Duration, Instant};

use crosstap_sink::{Hang, Sink, SinkError};

/// The least time that a request to a directory gets.
pub const HUNG_AFTER: Duration = Duration::from_secs(20);
const INTERVAL: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

/// Spaces the rounds of a task that runs beside the delivery. A request to a dead mount keeps its thread, so the pauses after
/// failures grow.
#[derive(Default)]
pub struct Pauses {
    failing_since: Option<Instant>,
}

impl Pauses {
    pub fn is_failing(&self) -> bool {
        self.failing_since.is_some()
    }

    pub fn after(&mut self, has_succeeded: bool) -> Duration {
        self.failing_since = self.failing_since.or(Some(Instant::now())).filter(|_| !has_succeeded);
        let more = self.failing_since.map_or(Duration::ZERO, |since| Hang::share_of(since.elapsed()));
        LONGEST_PAUSE.min(INTERVAL + more)
    }
}

/// Gives up a request about `path` after `limit`.
pub async fn within<T>(
    limit: Duration,
    (sink, path): (&Sink, &str),
    request: impl Future<Output = Result<T, SinkError>>,
) -> Result<T, SinkError> {
    sink.guarded(limit, usize::MAX, request).await.unwrap_or_else(|_| Err(silence(sink, path)))
}

pub fn silence(sink: &Sink, path: &str) -> SinkError {
    let cause = io::Error::new(io::ErrorKind::TimedOut, "it does not answer");
    SinkError::Request { action: "reach", location: sink.location(path), cause }
}
