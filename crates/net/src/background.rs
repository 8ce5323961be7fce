//! Limits how many handshakes or calls to non-voters are ready to run at once, so that they cannot delay Raft's
//! heartbeats.

use std::pin::pin;
use std::task::Poll;

use tokio::sync::Semaphore;

/// With fewer, Raft takes the answers one by one, and each costs it a walk through all nodes.
const PLACES: usize = 32;

/// tokio runs tasks in the order in which they wake. So on a host that is short of processor, a heartbeat would wait
/// behind hundreds of handshakes at each of its steps. All the work of one `Background` takes a few places in that queue.
pub struct Background {
    places: Semaphore,
}

impl Default for Background {
    fn default() -> Background {
        Background { places: Semaphore::new(PLACES) }
    }
}

impl Background {
    /// Work that waits for something else keeps no other waiting.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let place = self.places.acquire().await;
            tokio::task::yield_now().await;
            if let Poll::Ready(outcome) = futures::poll!(&mut work) {
                return outcome;
            }
            drop(place);
            futures::pending!();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tokio::sync::watch;
    use tokio::task::{JoinSet, yield_now};

    use super::*;

    #[tokio::test]
    async fn a_task_overtakes_a_crowd_that_woke_before_it() {
        const CROWD: usize = 200;
        let (background, steps) = (Arc::new(Background::default()), Arc::new(AtomicUsize::new(0)));
        let (mut crowd, answer) = (JoinSet::new(), watch::Sender::new(()));
        for _ in 0..CROWD {
            let (background, steps, mut answer) = (background.clone(), steps.clone(), answer.subscribe());
            let work = async move {
                steps.fetch_add(1, Relaxed);
                answer.changed().await.unwrap();
                steps.fetch_add(1, Relaxed);
            };
            crowd.spawn(async move { background.run(work).await });
        }
        while steps.load(Relaxed) < CROWD {
            yield_now().await;
        }
        answer.send_replace(());
        let ahead = tokio::spawn(async move { steps.load(Relaxed) - CROWD }).await.unwrap();
        assert!(ahead <= PLACES, "it waited for {ahead} others");
        assert_eq!(crowd.join_all().await.len(), CROWD);
    }
}
