//! One thread for each worker.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::{self, TryRecvError};
use std::time::{Duration, Instant};

use crosstap_cluster::node::Input;
use crosstap_cluster::worker::{Job, Outcome, Worker};

use crate::connections::Search;
use crate::handle::Handle;

/// Free memory goes back to the system when a worker's tables have shrunk by this, and by a quarter.
const RETURNED_AT_ONCE_BYTES: u64 = 8 << 20;

/// A job that takes longer than this is logged.
const SLOW_JOB: Duration = Duration::from_millis(50);

/// While there is analysis to do, it gets this many times as long as the searches.
const WORK_PER_SEARCH: u32 = 3;

pub enum Task {
    Job(Job),
    Search(Box<Search>),
}

/// The thread ends when all senders are dropped.
pub fn spawn(index: usize, mut worker: Worker, node: Handle) -> io::Result<mpsc::Sender<Task>> {
    let (sender, tasks) = mpsc::channel();
    std::thread::Builder::new().name(format!("worker-{index}")).spawn(move || {
        let mut peak_table_bytes = 0;
        let mut searches = Searches::default();
        loop {
            let task = match tasks.try_recv() {
                Ok(task) => Some(task),
                Err(TryRecvError::Empty)
                    if searches.share(&mut worker, |worker| work(worker, index, &node)) =>
                {
                    None
                }
                Err(_) => match tasks.recv() {
                    Ok(task) => Some(task),
                    Err(_) => return,
                },
            };
            match task {
                Some(Task::Job(job)) => handle(&mut worker, job),
                Some(Task::Search(search)) => searches.waiting.push_back(search),
                None => {}
            }
            while let Some(done) = worker.poll() {
                if let Outcome::Progress(progress) = &done.outcome {
                    return_memory(&mut peak_table_bytes, progress.load.table_bytes);
                }
                node.input(Input::FromWorker { worker: index, done });
            }
        }
    })?;
    Ok(sender)
}

/// The searches for open connections, which take turns with the analysis while no job waits.
#[derive(Default)]
struct Searches {
    waiting: VecDeque<Box<Search>>,
    /// The time that each has had since the first of them came.
    searched: Duration,
    worked: Duration,
}

impl Searches {
    /// Calls `work`, or takes one search a part further. Returns false if there was nothing to do.
    fn share(&mut self, worker: &mut Worker, work: impl FnOnce(&mut Worker) -> bool) -> bool {
        let Some(search) = self.waiting.front_mut() else {
            (self.searched, self.worked) = Default::default();
            return work(worker);
        };
        let began = Instant::now();
        let is_works_turn = self.worked < self.searched * WORK_PER_SEARCH;
        if is_works_turn && work(worker) {
            self.worked += began.elapsed();
            return true;
        }
        if search.go_on(worker) {
            self.waiting.rotate_left(1);
        } else {
            self.waiting.pop_front();
        }
        // Time that the analysis had no use for is not held against the searches.
        if !is_works_turn {
            self.searched += began.elapsed();
        }
        true
    }
}

fn work(worker: &mut Worker, index: usize, node: &Handle) -> bool {
    let Some(step) = worker.next_large_step() else { return worker.work() };
    node.input(Input::LargeStep { worker: index, step: Some(step) });
    let has_worked = worker.work();
    node.input(Input::LargeStep { worker: index, step: None });
    has_worked
}

fn handle(worker: &mut Worker, job: Job) {
    let kind = match job {
        Job::Cut { .. } => "cut",
        Job::Seal { .. } => "seal",
        _ => "other",
    };
    let began = Instant::now();
    worker.handle(job);
    if began.elapsed() > SLOW_JOB {
        tracing::debug!(kind, ms = began.elapsed().as_millis(), "slow job");
    }
}

/// By itself the allocator returns memory only while it is busy, which it may not be after a burst.
fn return_memory(peak_table_bytes: &mut u64, table_bytes: u64) {
    *peak_table_bytes = table_bytes.max(*peak_table_bytes);
    if *peak_table_bytes - table_bytes > RETURNED_AT_ONCE_BYTES.max(*peak_table_bytes / 4) {
        crosstap_memory::return_spare_memory();
        *peak_table_bytes = table_bytes;
    }
}
