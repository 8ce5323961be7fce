//! Slows the guessing of the password.
//!
//! A source's attempts are judged in turn, and a wrong one holds up the next. A right one waits for its turn too, or a
//! guesser would learn from the first millisecond's silence and hang up. Nobody is ever refused for another's guesses.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const PAUSE: Duration = Duration::from_millis(100);
/// Sources share so many queues, which bounds the memory, and the guesses of all sources together.
const QUEUES: usize = 16;

#[derive(Default)]
pub struct Guesses {
    /// For each queue, until when its last attempt holds up the next.
    queues: [Mutex<Option<Instant>>; QUEUES],
    hasher: RandomState,
}

impl Guesses {
    /// Returns `is_right` once it is the source's turn.
    pub async fn judge(&self, source: IpAddr, is_right: bool) -> bool {
        let mut held_until = self.queues[self.hasher.hash_one(source) as usize % QUEUES].lock().await;
        if let Some(turn) = *held_until {
            sleep_until(turn).await;
        }
        *held_until = (!is_right).then(|| Instant::now() + PAUSE);
        if !is_right {
            tracing::warn!(%source, "wrong password");
        }
        is_right
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_wrong_attempts_hold_up_their_source_and_a_right_one_among_them_gets_in() {
        let (guesses, source, began) = (Guesses::default(), IpAddr::from([192, 0, 2, 1]), Instant::now());
        join_all((0..50).map(|_| guesses.judge(source, true))).await;
        assert_eq!(began.elapsed(), Duration::ZERO);
        let verdicts = join_all((0..=50).map(|turn| guesses.judge(source, turn == 50))).await;
        assert_eq!((began.elapsed(), verdicts.last()), (50 * PAUSE, Some(&true)));
    }
}
