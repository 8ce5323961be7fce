//! Bounds how fast passwords can be tried, and logs the wrong ones.
//!
//! Each source's passwords are checked in turn, with a pause after a wrong one. Right ones queue too, or a guesser could
//! tell them by their quick answer. Behind a proxy, users share their source with guessers. So the pause is short, and a
//! browser that has given the password gets a cookie, by which it queues apart from strangers.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

const CHECK_PAUSE: Duration = Duration::from_millis(20);
const ANSWER_PAUSE: Duration = Duration::from_secs(1);
/// More lines could push all others out of the log's queue.
const LOG_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Queue {
    KnownBrowsers,
    Source(IpAddr),
}

impl Queue {
    /// One IPv6 host can send from a whole /64.
    pub fn of(address: IpAddr) -> Queue {
        Queue::Source(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

#[derive(Default)]
pub struct Guesses {
    /// When each queue's next password may be checked.
    queues: Mutex<HashMap<Queue, Arc<Mutex<Instant>>>>,
    /// How many passwords were wrong, and when one was last logged.
    log: Mutex<(u64, Option<Instant>)>,
}

impl Guesses {
    /// Returns what `is_right` says. A caller that leaves before its turn holds nobody up.
    pub async fn check_in_turn(&self, queue: Queue, is_right: impl FnOnce() -> bool) -> bool {
        let queue = {
            let (mut queues, now) = (self.queues.lock().await, Instant::now());
            queues.retain(|_, due| Arc::get_mut(due).is_none_or(|due| *due.get_mut() > now));
            queues.entry(queue).or_insert_with(|| Arc::new(now.into())).clone()
        };
        let mut due = queue.lock().await;
        if *due > Instant::now() {
            sleep_until(*due).await;
        }
        let is_right = is_right();
        if !is_right {
            *due = Instant::now() + CHECK_PAUSE;
        }
        is_right
    }

    /// Returns when the wrong password may be answered.
    pub async fn hold(&self, source: IpAddr) {
        {
            let (so_far, logged_at) = &mut *self.log.lock().await;
            *so_far += 1;
            if logged_at.is_none_or(|at| at.elapsed() >= LOG_INTERVAL) {
                *logged_at = Some(Instant::now());
                tracing::warn!(%source, so_far, "wrong password");
            }
        }
        sleep(ANSWER_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_guesser_who_waits_for_no_answer_is_bounded_and_holds_up_no_other_queue() {
        let (guesses, began, mut checked) = (Guesses::default(), Instant::now(), 0);
        let queue = |address: &str| Queue::of(address.parse().unwrap());
        for host in 0..1000 {
            let guess = guesses.check_in_turn(queue(&format!("2001:db8::{host}")), || false);
            checked += u32::from(tokio::task::unconstrained(guess).now_or_never().is_some());
        }
        assert!(checked > 0 && (checked - 1) * CHECK_PAUSE <= began.elapsed(), "{checked} were checked");
        for other in [queue("2001:db8:1::"), Queue::KnownBrowsers] {
            assert_eq!(guesses.check_in_turn(other, || true).now_or_never(), Some(true));
        }
        assert!(guesses.check_in_turn(queue("2001:db8::"), || true).await);
    }
}
