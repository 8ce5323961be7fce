//! Gives up requests to a directory that hang.

use std::io;
use std::time::{Duration, Instant};

use crosstap_sink::{Sink, SinkError};
use tokio::time::timeout;

/// The least time that a request to a directory gets.
pub const HUNG_AFTER: Duration = Duration::from_secs(20);
const INTERVAL: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// A failure adds this share of the time for which all tries have failed to the next pause.
const SHARE_OF_FAILURE: u32 = 8;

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
        let more = self.failing_since.map_or(Duration::ZERO, |since| since.elapsed() / SHARE_OF_FAILURE);
        LONGEST_PAUSE.min(INTERVAL + more)
    }
}

/// Gives up a request about `path` after `limit`. S3 has limits of its own.
pub async fn within<T>(
    limit: Duration,
    (sink, path): (&Sink, &str),
    request: impl Future<Output = Result<T, SinkError>>,
) -> Result<T, SinkError> {
    if !sink.is_directory() {
        return request.await;
    }
    timeout(limit, request).await.unwrap_or_else(|_| {
        let cause = io::Error::new(io::ErrorKind::TimedOut, "it does not answer");
        Err(SinkError::Request { action: "reach", location: sink.location(path), cause })
    })
}
