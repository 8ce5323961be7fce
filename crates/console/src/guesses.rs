//! Slows and logs wrong passwords. A right one never waits, since behind a proxy its source is also a guesser's.

use std::net::IpAddr;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

const PAUSE: Duration = Duration::from_secs(1);
/// More lines could push those of look-ups out of the log's queue.
const LOG_INTERVAL: Duration = Duration::from_millis(100);

/// How many passwords were wrong, and when one was last logged.
#[derive(Default)]
pub struct Guesses(Mutex<(u64, Option<Instant>)>);

impl Guesses {
    /// Returns when the wrong password may be answered.
    pub async fn hold(&self, source: IpAddr) {
        {
            let (so_far, logged_at) = &mut *self.0.lock().await;
            *so_far += 1;
            if logged_at.is_none_or(|at| at.elapsed() >= LOG_INTERVAL) {
                *logged_at = Some(Instant::now());
                tracing::warn!(%source, so_far, "wrong password");
            }
        }
        sleep(PAUSE).await;
    }
}
