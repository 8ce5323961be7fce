//! Runs any number of taps in one process, which share its network threads.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crosstap_config::{Config, NodeEntry};
use crosstap_timing::CaptureTime;
use tokio::runtime::Runtime;

use crate::agent::{Agent, Options, TapResult};
use crate::shared::SharedTap;
use crate::source::Source;

/// One thread encrypts a good deal more than one full tap sends.
const TAPS_PER_NETWORK_THREAD: usize = 4;

/// Running taps. Dropping it stops them.
pub struct Fleet {
    taps_shared: Vec<Arc<SharedTap>>,
    threads: Vec<JoinHandle<TapResult>>,
    stop: Arc<AtomicBool>,
    /// Each tap's thread holds a sender while it runs.
    running: mpsc::Receiver<Infallible>,
    _network: Runtime,
}

impl Fleet {
    /// Starts all the named taps, or none. Setting `stop` makes them stop capturing and shut down.
    pub fn start(
        config: &Config,
        taps: Vec<(String, Source)>,
        options: &Options,
        stop: Arc<AtomicBool>,
    ) -> anyhow::Result<Fleet> {
        let agents = taps.into_iter().map(|(name, source)| Agent::new(config, &name, source, options));
        let agents = agents.collect::<anyhow::Result<Vec<_>>>()?;
        let workers =
            agents.len().div_ceil(TAPS_PER_NETWORK_THREAD).clamp(1, thread::available_parallelism()?.get());
        let network =
            tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
        let taps_shared = agents.iter().map(|agent| Arc::clone(&agent.shared)).collect();
        let (is_running, running) = mpsc::channel();
        let run = |(index, agent): (usize, Agent)| {
            let (runtime, stop) = (network.handle().clone(), Arc::clone(&stop));
            let is_running = is_running.clone();
            thread::spawn(move || {
                let _is_running = is_running;
                agent.run(&runtime, &stop, index == 0)
            })
        };
        let threads = agents.into_iter().enumerate().map(run).collect();
        Ok(Fleet { taps_shared, threads, stop, running, _network: network })
    }

    /// From now on the taps call these nodes at these addresses, besides those that they know.
    pub fn also_call(&self, nodes: &[NodeEntry]) {
        for shared in &self.taps_shared {
            let addresses = nodes.iter().map(|node| (node.name.clone(), node.address.clone()));
            shared.state.lock().other_addresses.extend(addresses);
        }
    }

    /// Waits up to `limit` for every tap to end, and says whether they have.
    pub fn ends_within(&self, limit: Duration) -> bool {
        self.running.recv_timeout(limit) == Err(RecvTimeoutError::Disconnected)
    }

    /// The watermark of the slowest tap whose input has not ended.
    pub fn watermark(&self) -> Option<CaptureTime> {
        let states = self.taps_shared.iter().map(|shared| shared.state.lock());
        states.filter(|state| !state.finished).map(|state| state.buffer.captured()).min()
    }

    /// How many frames all taps have read, and how many packets the cluster has acknowledged.
    pub fn read_and_counted(&self) -> (u64, u64) {
        self.taps_shared.iter().map(|shared| shared.state.lock()).fold((0, 0), |(read, counted), state| {
            (read + state.buffer.counters().read, counted + state.buffer.counters().counted)
        })
    }

    /// Waits for every tap to end.
    pub fn join(mut self) -> Vec<TapResult> {
        self.threads.drain(..).map(|thread| thread.join().expect("a tap's thread panicked")).collect()
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for thread in self.threads.drain(..) {
            self.stop.store(true, Ordering::Relaxed);
            _ = thread.join();
        }
    }
}
