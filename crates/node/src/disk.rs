//! The store for async callers, on a bounded number of threads.
//!
//! A failover asks for thousands of pieces at once, and each thread has a stack and a heap of its own.

use std::io;
use std::sync::Arc;

use crosstap_cluster::blob::Blob;
use crosstap_cluster::ledger::PieceId;
use crosstap_cluster::node::BundleId;
use crosstap_export::off_thread;
use tokio::sync::Semaphore;

use crate::store::Store;

const READS_AT_ONCE: usize = 4;
const WRITES_AT_ONCE: usize = 4;

/// Each kind of work has its own queue, so that loading shards cannot hold up a commit.
#[derive(Clone)]
pub struct Disk {
    store: Arc<Store>,
    reads: Arc<Semaphore>,
    writes: Arc<Semaphore>,
    scrubs: Arc<Semaphore>,
    deletions: Arc<Semaphore>,
}

impl Disk {
    pub fn new(store: Store) -> Disk {
        let [reads, writes, scrubs, deletions] =
            [READS_AT_ONCE, WRITES_AT_ONCE, 1, 1].map(|threads| Arc::new(Semaphore::new(threads)));
        Disk { store: Arc::new(store), reads, writes, scrubs, deletions }
    }

    pub fn read(&self, piece: PieceId) -> impl Future<Output = Option<Blob>> + use<> {
        self.run(&self.reads, move |store| store.read(piece))
    }

    pub fn write(&self, blobs: Vec<Blob>) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(&self.writes, move |store| store.write(&blobs))
    }

    pub fn scrub<F>(&self, is_chosen: F) -> impl Future<Output = ()> + use<F>
    where
        F: Fn(BundleId) -> bool + Send + 'static,
    {
        self.run(&self.scrubs, move |store| store.scrub(is_chosen))
    }

    pub fn delete(&self, bundles: Vec<BundleId>) -> impl Future<Output = ()> + use<> {
        self.run(&self.deletions, move |store| store.delete(&bundles))
    }

    fn run<T, F>(&self, queue: &Arc<Semaphore>, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Store) -> T + Send + 'static,
    {
        let (store, queue) = (self.store.clone(), queue.clone());
        async move {
            let _turn = queue.acquire().await.expect("the queue is never closed");
            off_thread(move || work(&store)).await
        }
    }
}
