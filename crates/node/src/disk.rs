//! The store for async callers, on a fixed number of threads.
//!
//! A failover asks for thousands of objects at once, and each thread has a stack and a heap of its own.

use std::io;
use std::sync::{Arc, Mutex, mpsc};

use crosstap_cluster::node::PackId;
use crosstap_cluster::object::Object;
use crosstap_protocol::ids::{ObjectId, ObjectKey};
use tokio::sync::oneshot;

use crate::pack::Pack;
use crate::store::Store;

const READS_AT_ONCE: usize = 4;
const WRITES_AT_ONCE: usize = 4;

type Queue = mpsc::Sender<Box<dyn FnOnce() + Send>>;

/// Each kind of work has its own threads, so that loading shards cannot hold up a commit.
#[derive(Clone)]
pub struct Disk {
    store: Arc<Store>,
    reads: Queue,
    writes: Queue,
    scrubs: Queue,
    deletions: Queue,
}

impl Disk {
    pub fn new(store: Store) -> io::Result<Disk> {
        Ok(Disk {
            store: Arc::new(store),
            reads: start_threads("disk-read", READS_AT_ONCE)?,
            writes: start_threads("disk-write", WRITES_AT_ONCE)?,
            scrubs: start_threads("disk-scrub", 1)?,
            deletions: start_threads("disk-delete", 1)?,
        })
    }

    pub fn read(&self, key: ObjectKey) -> impl Future<Output = Option<Object>> + use<> {
        self.run(&self.reads, move |store| store.read(key))
    }

    pub fn write(&self, pack: Pack) -> impl Future<Output = io::Result<()>> + use<> {
        self.run(&self.writes, move |store| store.write(pack))
    }

    pub fn scrub<F>(&self, is_chosen: F) -> impl Future<Output = ()> + use<F>
    where
        F: Fn((PackId, ObjectId)) -> bool + Send + 'static,
    {
        self.run(&self.scrubs, move |store| store.scrub(is_chosen))
    }

    pub fn delete(&self, packs: Vec<PackId>) -> impl Future<Output = ()> + use<> {
        self.run(&self.deletions, move |store| store.delete(&packs))
    }

    /// For a small write beside the store that nothing waits for.
    pub fn in_background<F: FnOnce() + Send + 'static>(&self, work: F) -> impl Future<Output = ()> + use<F> {
        self.run(&self.deletions, |_| work())
    }

    /// Queues the work at once. It is done whether or not its result is awaited.
    fn run<T, F>(&self, queue: &Queue, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Store) -> T + Send + 'static,
    {
        let (store, (sender, result)) = (self.store.clone(), oneshot::channel());
        queue
            .send(Box::new(move || drop(sender.send(work(&store)))))
            .expect("the threads outlive their queue");
        async { result.await.expect("the threads finish their queue") }
    }
}

fn start_threads(name: &str, count: usize) -> io::Result<Queue> {
    let (queue, jobs): (Queue, _) = mpsc::channel();
    let jobs = Arc::new(Mutex::new(jobs));
    for index in 0..count {
        let jobs = jobs.clone();
        let next = move || jobs.lock().expect("no panic under the lock").recv().ok();
        let serve = move || std::iter::from_fn(next).for_each(|job| job());
        std::thread::Builder::new().name(format!("{name}-{index}")).spawn(serve)?;
    }
    Ok(queue)
}
