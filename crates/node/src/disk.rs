//! Runs the blocking calls of the [`PackStore`] for async callers, on a fixed number of threads.
//!
//! A failover asks for thousands of objects at once, and each thread has a stack and a heap of its own.
//! A disk that hangs takes no more reads or writes, since they would wait in memory without limit.

use std::io;
use std::sync::{Arc, Mutex, mpsc};

use crosstap_cluster::node::{DISK_TEST, PackId};
use crosstap_cluster::object::Object;
use crosstap_protocol::ids::{ObjectId, ObjectKey};
use crosstap_timing::{Micros, SteadyTime};
use futures::future::OptionFuture;
use tokio::sync::oneshot;

use crate::pack::Pack;
use crate::store::PackStore;

const READS_AT_ONCE: usize = 4;
const WRITES_AT_ONCE: usize = 4;

/// Threads that are all busy, and have taken no job for this long, are hung.
const HUNG: Micros = Micros::from_secs(5);

#[derive(Clone)]
struct DiskQueue {
    jobs: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    /// From when each thread counts as hung, if it is still at its present job.
    hung_at: Arc<[Mutex<Option<SteadyTime>>]>,
}

impl DiskQueue {
    fn is_hung(&self, now: SteadyTime) -> bool {
        self.hung_at.iter().all(|at| lock(at).is_some_and(|at| now >= at))
    }
}

fn lock<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("no panic under the lock")
}

/// Each kind of work has its own threads, so that loading shards cannot hold up a commit.
#[derive(Clone)]
pub struct Disk {
    store: Arc<PackStore>,
    reads: DiskQueue,
    writes: DiskQueue,
    scrubs: DiskQueue,
    deletions: DiskQueue,
}

impl Disk {
    pub fn new(store: PackStore) -> io::Result<Disk> {
        Ok(Disk {
            store: Arc::new(store),
            reads: start_threads("disk-read", READS_AT_ONCE)?,
            writes: start_threads("disk-write", WRITES_AT_ONCE)?,
            scrubs: start_threads("disk-scrub", 1)?,
            deletions: start_threads("disk-delete", 1)?,
        })
    }

    pub fn read(&self, key: ObjectKey) -> impl Future<Output = Option<Object>> + use<> {
        let read = self.run_unless_hung(&self.reads, move |store| store.read(key));
        async { read.await.flatten() }
    }

    pub fn write(&self, pack: Pack) -> impl Future<Output = io::Result<()>> + use<> {
        let written = self.run_unless_hung(&self.writes, move |store| store.write(pack));
        async { written.await.unwrap_or_else(|| Err(io::Error::other("the disk does not answer"))) }
    }

    /// The store tells of each result. A test that hangs ends the evidence for the disk, and so does a Raft log that hangs.
    pub async fn keep_testing(
        self,
        is_log_stuck: impl Fn() -> bool,
        check_log: impl Fn() -> io::Result<bool> + Clone + Send + 'static,
    ) {
        loop {
            if !is_log_stuck() {
                let check_log = check_log.clone();
                self.run(&self.writes, |store| store.test(check_log)).await;
            }
            tokio::time::sleep(DISK_TEST.to_duration()).await;
        }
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

    fn run_unless_hung<T, F>(
        &self,
        queue: &DiskQueue,
        work: F,
    ) -> OptionFuture<impl Future<Output = T> + use<T, F>>
    where
        T: Send + 'static,
        F: FnOnce(&PackStore) -> T + Send + 'static,
    {
        (!queue.is_hung(crosstap_host::clock::steady())).then(|| self.run(queue, work)).into()
    }

    /// Queues the work at once. It is done whether or not its result is awaited.
    fn run<T, F>(&self, queue: &DiskQueue, work: F) -> impl Future<Output = T> + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&PackStore) -> T + Send + 'static,
    {
        let (store, (sender, result)) = (self.store.clone(), oneshot::channel());
        queue
            .jobs
            .send(Box::new(move || drop(sender.send(work(&store)))))
            .expect("the threads outlive their queue");
        async { result.await.expect("the threads finish their queue") }
    }
}

fn start_threads(name: &str, count: usize) -> io::Result<DiskQueue> {
    let (sender, jobs) = mpsc::channel();
    let queue = DiskQueue { jobs: sender, hung_at: (0..count).map(|_| Mutex::default()).collect() };
    let jobs = Arc::new(Mutex::new(jobs));
    for index in 0..count {
        let (jobs, hung_at) = (jobs.clone(), queue.hung_at.clone());
        let next = move || lock(&jobs).recv().ok();
        let serve = move || {
            for job in std::iter::from_fn(next) {
                *lock(&hung_at[index]) = Some(crosstap_host::clock::steady() + HUNG);
                job();
                *lock(&hung_at[index]) = None;
            }
        };
        std::thread::Builder::new().name(format!("{name}-{index}")).spawn(serve)?;
    }
    Ok(queue)
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_disk_is_not_vouched_for_while_its_raft_log_hangs() {
        for is_log_stuck in [false, true] {
            let (dir, (sender, inputs)) = (tempfile::tempdir().unwrap(), mpsc::channel());
            let store = PackStore::open(dir.path(), 0, move |input| _ = sender.send(input)).unwrap();
            Disk::new(store).unwrap().keep_testing(|| is_log_stuck, || Ok(true)).now_or_never();
            // The channel closes once the store is dropped.
            assert_eq!(inputs.recv().is_err(), is_log_stuck);
        }
    }

    #[tokio::test]
    async fn a_disk_whose_writes_all_hang_takes_no_more_until_one_returns() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(PackStore::open(dir.path(), 0, drop).unwrap()).unwrap();
        let gate = Arc::new(Barrier::new(WRITES_AT_ONCE + 1));
        let hang = |gate: Arc<Barrier>| disk.run(&disk.writes, move |_| _ = (gate.wait(), gate.wait()));
        let hung: Vec<_> = (0..WRITES_AT_ONCE).map(|_| hang(gate.clone())).collect();
        gate.wait();
        let now = crosstap_host::clock::steady();
        assert!(disk.writes.is_hung(now + HUNG) && !disk.reads.is_hung(now + HUNG));

        disk.writes.hung_at.iter().for_each(|at| *lock(at) = Some(SteadyTime::ZERO));
        assert!(disk.write(Pack::of(&[])).now_or_never().is_some_and(|written| written.is_err()));

        gate.wait();
        futures::future::join_all(hung).await;
        disk.run(&disk.writes, |_| ()).await;
        disk.write(Pack::of(&[])).await.unwrap();
    }
}
