//! Threads that seal a closed step's shards, while the thread that closed it fills the next.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};

use crate::Slice;
use crate::parts::join_shard;
use crate::rows::RowLog;
use crate::sealer::Sealer;

/// The work on one step. Its threads end when no shard is left.
pub struct SealingThreads {
    queue: SealQueue,
    sealed: Receiver<(Slice, RowLog)>,
    /// How many slices have yet to be collected.
    missing: usize,
}

/// The sealing of one shard.
pub struct SealTask {
    pub shard: u16,
    pub log: RowLog,
    /// Slices of the step's earlier parts, which the new one is joined to.
    pub earlier: Vec<Slice>,
}

/// The threads' working memory, which outlasts them. Otherwise the kernel would clear new pages for every step.
#[derive(Default)]
pub struct Sealers(Vec<Arc<Mutex<Sealer>>>);

#[derive(Clone)]
struct SealQueue {
    tasks: Arc<Mutex<Vec<SealTask>>>,
    sealed: Sender<(Slice, RowLog)>,
}

impl Sealers {
    /// Says how many threads the next step gets, and frees the memory of any others.
    pub fn resize(&mut self, threads: usize) {
        self.0.resize_with(threads, Arc::default);
    }
}

impl SealingThreads {
    /// Starts a thread for each of the sealers.
    pub fn start(mut tasks: Vec<SealTask>, sealers: &Sealers) -> SealingThreads {
        // The largest goes first, so that the others are sealed beside an elephant's shard, and not before it.
        tasks.sort_by_key(|task| task.log.rows.chunks().len());
        let ((sender, sealed), missing) = (mpsc::channel(), tasks.len());
        let queue = SealQueue { tasks: Arc::new(Mutex::new(tasks)), sealed: sender };
        for sealer in &sealers.0 {
            let (queue, sealer) = (queue.clone(), Arc::clone(sealer));
            let work = move || {
                let mut sealer = sealer.lock().expect("nothing panics under the lock");
                queue.work(&mut sealer);
                sealer.end_step();
            };
            let thread = std::thread::Builder::new().name("seal".into());
            thread.spawn(work).expect("the system starts a thread");
        }
        SealingThreads { queue, sealed, missing }
    }

    /// A slice that is ready, with the log that it was made from. They come in any order.
    pub fn poll(&mut self) -> Option<(Slice, RowLog)> {
        self.sealed.try_recv().ok().inspect(|_| self.missing -= 1)
    }

    /// The same, but it joins in the work and waits. `None` once all have been collected.
    pub fn wait(&mut self, sealer: &mut Sealer) -> Option<(Slice, RowLog)> {
        self.missing = self.missing.checked_sub(1)?;
        self.queue.work(sealer);
        self.sealed.recv().ok()
    }

    pub fn is_done(&self) -> bool {
        self.missing == 0
    }
}

impl SealQueue {
    fn work(&self, sealer: &mut Sealer) {
        let next = || self.tasks.lock().expect("nothing panics under the lock").pop();
        while let Some(SealTask { shard, log, earlier: mut slices }) = next() {
            slices.push(sealer.seal(shard, &log));
            // Nobody listens if the batcher has been dropped.
            _ = self.sealed.send((join_shard(slices), log));
            // The threads that parse for the feed may be waiting for this core, and their work is more urgent.
            std::thread::yield_now();
        }
    }
}
