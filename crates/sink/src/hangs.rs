//! Gives up requests to a directory that hang. On a dead mount they may never return, even once it is replaced.
//!
//! Each one keeps its thread. So a caller's limits and pauses grow with the length of the hang, and it caps the threads.

use std::time::Duration;

use tokio::time::timeout;

use crate::Sink;

/// Why a request was given up.
#[derive(Debug, PartialEq)]
pub enum Hang {
    /// It ran out of time.
    Silent,
    /// It was not begun, since too many others still have their threads.
    Crowded,
}

impl Hang {
    /// The share of a hang's length that the next try should take. A day of it then costs about 55 threads.
    pub fn share_of(length: Duration) -> Duration {
        length / 8
    }
}

impl Sink {
    /// Gives a request to a directory `limit`, unless `most_threads` are [busy](Sink::busy_threads). S3 has limits of its own.
    pub async fn guarded<T>(
        &self,
        limit: Duration,
        most_threads: usize,
        request: impl Future<Output = T>,
    ) -> Result<T, Hang> {
        if !self.is_directory() {
            Ok(request.await)
        } else if self.busy_threads() >= most_threads {
            Err(Hang::Crowded)
        } else {
            timeout(limit, request).await.map_err(|_| Hang::Silent)
        }
    }
}
