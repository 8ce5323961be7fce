//! Links that carry one request at a time, and are kept between requests.

use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use tokio::time::timeout;

use crate::{Client, LinkReader, LinkWriter, TargetNode};

const IDLE_LINKS_PER_NODE: usize = 4;

type Halves = (LinkReader, LinkWriter);

pub struct Pool {
    client: Client,
    /// By node name.
    idle: Mutex<HashMap<String, Vec<Halves>>>,
    /// The calls since closed links were last looked for.
    unswept_calls: AtomicUsize,
}

impl Pool {
    pub fn new(client: Client) -> Pool {
        Pool { client, idle: Mutex::default(), unswept_calls: AtomicUsize::new(0) }
    }

    /// Runs `exchange` on an idle link. If there is none, or it fails, or it is silent for `old_link_wait`,
    /// runs it on a new link too, and returns the first success. So a request may arrive twice.
    ///
    /// TCP backs off during a partition, so an old link can stay silent for seconds after it has healed.
    /// Cancelling the call resets the links in use.
    pub async fn call<T, F: Future<Output = io::Result<(T, Halves)>>>(
        &self,
        target: &TargetNode,
        old_link_wait: Duration,
        exchange: impl Fn(Halves) -> F,
    ) -> io::Result<T> {
        let on_new_link = || Box::pin(async { exchange(self.connect(target).await?).await });
        let attempts = async {
            let Some(link) = self.idle().get_mut(&target.name).and_then(Vec::pop) else {
                return on_new_link().await;
            };
            let mut on_old_link = pin!(exchange(link));
            let outcome = timeout(old_link_wait, &mut on_old_link).await;
            if let Ok(Ok(answered)) = outcome {
                return Ok(answered);
            }
            // The node's other idle links are likely to be in the same state.
            self.idle().remove(&target.name);
            if outcome.is_ok() {
                return on_new_link().await;
            }
            match select(on_old_link, on_new_link()).await {
                Either::Left((Ok(answered), _)) | Either::Right((Ok(answered), _)) => Ok(answered),
                Either::Left((Err(_), on_new_link)) => on_new_link.await,
                Either::Right((Err(error), _)) => Err(error),
            }
        };
        let (answer, link) = attempts.await?;
        let mut idle = self.idle();
        // A node that has left is never called again, so nothing else would notice that it has closed its links. A leader
        // calls every node for each entry, so it looks only once in as many calls as there are nodes.
        if self.unswept_calls.fetch_add(1, Relaxed) + 1 >= idle.len() {
            self.unswept_calls.store(0, Relaxed);
            idle.retain(|_, links| {
                links.retain_mut(|(reader, _)| reader.recv(0).now_or_never().is_none());
                !links.is_empty()
            });
        }
        let links = idle.entry(target.name.clone()).or_default();
        if links.len() < IDLE_LINKS_PER_NODE {
            links.push(link);
        }
        Ok(answer)
    }

    /// The link ends with a reset. After a close, the kernel would go on sending a request that was given up. On a
    /// narrow link those crowd out new ones, and a leader's keep its followers from electing another.
    async fn connect(&self, target: &TargetNode) -> io::Result<Halves> {
        let link = self.client.connect(target).await?;
        link.resetter().and_then(|reset| reset())?;
        Ok(link.split())
    }

    fn idle(&self) -> MutexGuard<'_, HashMap<String, Vec<Halves>>> {
        self.idle.lock().expect("no panic happens under this lock")
    }
}
