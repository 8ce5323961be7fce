//! The worker threads, which share one [`Workers`].

mod steps;

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crosstap_cluster::node::{Input, RunningStep};
use crosstap_cluster::worker::{Inspection, Job, NextPart, Scan, Task, TrackerScratch, WorkerEvent, Workers};
use crosstap_host::clock::ThreadClock;
use crosstap_timing::Micros;

use self::steps::Steps;
use crate::connections::Search;
use crate::handle::Handle;

/// Free memory goes back to the system when the tables have shrunk by this, and by a quarter.
const RETURNED_AT_ONCE_BYTES: u64 = 8 << 20;
/// It waits this long first. What leaves the tables becomes records, whose files and copies need memory at once, and
/// the kernel clears each page that it hands out again.
const RETURN_DELAY: Duration = Duration::from_secs(5);

/// While there is analysis to do, it gets this many times as long as the searches.
const WORK_PER_SEARCH: u32 = 3;

/// The threads end when this is dropped.
pub struct Threads(Arc<WorkerPool>);

struct WorkerPool {
    state: Mutex<PoolState>,
    /// Wakes one idle thread at a time. That one wakes the next if it leaves work behind.
    has_work: Condvar,
    node: Handle,
}

struct PoolState {
    workers: Workers,
    searches: Searches,
    steps: Steps,
    peak_table_bytes: u64,
    /// When each thread is to return its free memory, since the tables have shrunk much.
    returns_due: Vec<Option<Instant>>,
    is_stopping: bool,
}

/// The searches for open connections, which take turns with the analysis.
#[derive(Default)]
struct Searches {
    waiting: VecDeque<Search>,
    /// How long the analysis may run before it gives way to them again.
    owed_to_work: Duration,
}

impl Threads {
    pub fn spawn(count: usize, workers: Workers, node: Handle) -> io::Result<Threads> {
        let state = PoolState {
            workers,
            searches: Searches::default(),
            steps: Steps::default(),
            returns_due: vec![None; count],
            peak_table_bytes: 0,
            is_stopping: false,
        };
        let threads =
            Threads(Arc::new(WorkerPool { state: Mutex::new(state), has_work: Condvar::new(), node }));
        (0..count).try_for_each(|index| threads.start(index))?;
        Ok(threads)
    }

    fn start(&self, index: usize) -> io::Result<()> {
        let shared = self.0.clone();
        let run = move || shared.run(index, &Arc::new(ThreadClock::own().expect("/proc is mounted")));
        std::thread::Builder::new().name(format!("worker-{index}")).spawn(run).map(drop)
    }

    /// Call it at each tick. It replaces each thread whose step has come to hang.
    pub fn long_steps(&self) -> io::Result<Vec<RunningStep>> {
        let (steps, lost) = self.0.lock().steps.review(Instant::now())?;
        lost.into_iter().try_for_each(|index| self.start(index))?;
        Ok(steps)
    }

    pub fn handle(&self, job: Job) {
        let mut state = self.0.lock();
        state.workers.handle(job);
        self.0.unlock(state);
    }

    /// Starts a search of all shards, in parts that `search` makes.
    pub fn search(&self, search: impl FnMut(Scan) -> Search) {
        let mut state = self.0.lock();
        let scans = state.workers.scans();
        state.searches.waiting.extend(scans.into_iter().map(search));
        self.0.unlock(state);
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.lock().is_stopping = true;
        self.0.has_work.notify_all();
    }
}

impl WorkerPool {
    fn lock(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("a panic under the lock ends the process")
    }

    fn unlock(&self, mut state: MutexGuard<PoolState>) {
        self.tell_node(&mut state);
        let has_work = state.workers.has_work() || !state.searches.waiting.is_empty();
        drop(state);
        if has_work {
            self.has_work.notify_one();
        }
    }

    /// This happens under the lock, so that the node gets all outcomes in order.
    fn tell_node(&self, state: &mut PoolState) {
        while let Some(done) = state.workers.poll() {
            if let WorkerEvent::Progress(progress) = &done.event
                && state.have_tables_shrunk(progress.load.table_bytes)
            {
                let due = Instant::now() + RETURN_DELAY;
                state.returns_due.fill(Some(due));
                self.has_work.notify_all();
            }
            self.node.input(Input::FromWorker(done));
        }
    }

    fn run(&self, index: usize, clock: &Arc<ThreadClock>) {
        let mut scratch = TrackerScratch::default();
        let mut state = self.lock();
        while !state.is_stopping {
            self.tell_node(&mut state);
            let PoolState { workers, searches, returns_due, .. } = &mut *state;
            let until_return = returns_due[index].map(|due| due.saturating_duration_since(Instant::now()));
            state = if let Some((search, inspection)) = searches.next_part(workers) {
                self.run_search(state, search, inspection)
            } else if until_return == Some(Duration::ZERO) {
                state.returns_due[index] = None;
                self.unlock(state);
                // By itself the allocator returns memory only while it is busy, which it may not be after a burst.
                crosstap_host::memory::return_spare_memory();
                self.lock()
            } else if let Some(task) = state.workers.next_task() {
                task.outline().into_iter().for_each(|step| state.steps.begin(index, clock, step));
                self.unlock(state);
                let mut state = self.run_task(task, &mut scratch);
                if state.steps.end(clock) {
                    return self.unlock(state);
                }
                state
            } else {
                self.tell_node(&mut state);
                let woken = self.has_work.wait_timeout(state, until_return.unwrap_or(Duration::MAX));
                woken.expect("a panic under the lock ends the process").0
            };
        }
    }

    fn run_task(&self, task: Task, scratch: &mut TrackerScratch) -> MutexGuard<'_, PoolState> {
        let began = Instant::now();
        let finished = task.run(scratch);
        let took = Micros::from_duration(began.elapsed());
        let mut state = self.lock();
        state.workers.finish(finished, took);
        state.searches.owed_to_work = state.searches.owed_to_work.saturating_sub(began.elapsed());
        state
    }

    fn run_search(
        &self,
        state: MutexGuard<PoolState>,
        mut search: Search,
        mut inspection: Inspection,
    ) -> MutexGuard<'_, PoolState> {
        // Time that the analysis has no use for is not held against the searches.
        let (delays_work, began) = (state.workers.has_work(), Instant::now());
        self.unlock(state);
        let is_wanted = search.go_on(&mut inspection);
        let mut state = self.lock();
        state.workers.finish_part(&search.scan, inspection);
        state.searches.owed_to_work += began.elapsed() * WORK_PER_SEARCH * u32::from(delays_work);
        state.searches.waiting.extend(is_wanted.then_some(search));
        state
    }
}

impl PoolState {
    fn have_tables_shrunk(&mut self, table_bytes: u64) -> bool {
        let peak_bytes = self.peak_table_bytes.max(table_bytes);
        let have_shrunk = peak_bytes - table_bytes > RETURNED_AT_ONCE_BYTES.max(peak_bytes / 4);
        self.peak_table_bytes = if have_shrunk { table_bytes } else { peak_bytes };
        have_shrunk
    }
}

impl Searches {
    /// The first search that can go on, unless it is the turn of the analysis.
    fn next_part(&mut self, workers: &mut Workers) -> Option<(Search, Inspection)> {
        if !self.owed_to_work.is_zero() && workers.has_work() {
            return None;
        }
        let mut at = 0;
        loop {
            let search = self.waiting.get_mut(at)?;
            match workers.next_part(&mut search.scan) {
                NextPart::Ready(inspection) => return self.waiting.remove(at).zip(Some(inspection)),
                NextPart::Later => at += 1,
                NextPart::Void => search.forget_shard(),
                NextPart::Finished => drop(self.waiting.remove(at)),
            }
        }
    }
}
