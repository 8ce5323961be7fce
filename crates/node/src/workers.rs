//! One thread for each worker.

use std::io;
use std::sync::mpsc::{self, TryRecvError};
use std::time::{Duration, Instant};

use crosstap_cluster::node::Input;
use crosstap_cluster::worker::{Job, Outcome, Worker};

use crate::handle::Handle;

/// Free memory goes back to the system when a worker's tables have shrunk by this, and by a quarter.
const RETURNED_AT_ONCE_BYTES: u64 = 8 << 20;

/// A job that takes longer than this is logged.
const SLOW_JOB: Duration = Duration::from_millis(50);

/// The thread ends when the sender is dropped.
pub fn spawn(index: usize, mut worker: Worker, node: Handle) -> io::Result<mpsc::Sender<Job>> {
    let (sender, jobs) = mpsc::channel();
    std::thread::Builder::new().name(format!("worker-{index}")).spawn(move || {
        let mut peak_table_bytes = 0;
        loop {
            match jobs.try_recv() {
                Ok(job) => handle(&mut worker, job),
                Err(TryRecvError::Empty) if work(&mut worker, index, &node) => {}
                Err(_) => match jobs.recv() {
                    Ok(job) => handle(&mut worker, job),
                    Err(_) => return,
                },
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
