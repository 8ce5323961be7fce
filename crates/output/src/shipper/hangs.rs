//! Gives up requests to a directory that hang.

use std::io;
use std::time::Duration;

use crosstap_sink::{Sink, SinkError};
use tokio::time::timeout;

/// The least time that a request to a directory gets.
pub const HUNG_AFTER: Duration = Duration::from_secs(20);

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
