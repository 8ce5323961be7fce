//! Threads that seal a closed step's shards, while the thread that closed it fills the next.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};

use crate::Slice;
use crate::rows::Log;
use crate::sealer::Sealer;

/// The work on one step. Its threads end when no shard is left.
pub struct SealingThreads {
    queue: Queue,
    sealed: Receiver<(Slice, Log)>,
    /// How many slices have yet to be collected.
    missing: usize,
}

#[derive(Clone)]
struct Queue {
    logs: Arc<Mutex<Vec<(u16, Log)>>>,
    step_start_us: u64,
    sealed: Sender<(Slice, Log)>,
}

impl SealingThreads {
    pub fn start(mut logs: Vec<(u16, Log)>, step_start_us: u64, threads: usize) -> SealingThreads {
        // The largest goes first, so that the others are sealed beside an elephant's shard, and not before it.
        logs.sort_by_key(|(_, log)| log.chunks.len());
        let ((sender, sealed), missing) = (mpsc::channel(), logs.len());
        let queue = Queue { logs: Arc::new(Mutex::new(logs)), step_start_us, sealed: sender };
        for queue in vec![queue.clone(); threads] {
            let thread = std::thread::Builder::new().name("seal".into());
            thread.spawn(move || queue.work(&mut Sealer::default())).expect("the system starts a thread");
        }
        SealingThreads { queue, sealed, missing }
    }

    /// A slice that is ready, with the log that it was made from. They come in any order.
    pub fn poll(&mut self) -> Option<(Slice, Log)> {
        self.sealed.try_recv().ok().inspect(|_| self.missing -= 1)
    }

    /// The same, but it joins in the work and waits. `None` once all have been collected.
    pub fn wait(&mut self, sealer: &mut Sealer) -> Option<(Slice, Log)> {
        self.missing = self.missing.checked_sub(1)?;
        self.queue.work(sealer);
        self.sealed.recv().ok()
    }

    pub fn is_done(&self) -> bool {
        self.missing == 0
    }
}

impl Queue {
    fn work(&self, sealer: &mut Sealer) {
        let next = || self.logs.lock().expect("nothing panics under the lock").pop();
        while let Some((shard, log)) = next() {
            // Nobody listens if the batcher has been dropped.
            _ = self.sealed.send((sealer.seal(shard, &log, self.step_start_us), log));
        }
    }
}
