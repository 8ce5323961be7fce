//! Totals over all threads.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cpu_time::ThreadTime;

pub static PACKETS: AtomicU64 = AtomicU64::new(0);
pub static NETWORK_BYTES: AtomicU64 = AtomicU64::new(0);
pub static DISK_BYTES: AtomicU64 = AtomicU64::new(0);
pub static SYNCS: AtomicU64 = AtomicU64::new(0);
pub static GENERATOR_NS: AtomicU64 = AtomicU64::new(0);
pub static ENCODE_NS: AtomicU64 = AtomicU64::new(0);
pub static ANALYSIS_NS: AtomicU64 = AtomicU64::new(0);
pub static DELTA_NS: AtomicU64 = AtomicU64::new(0);
pub static ACK_DELAYS: Mutex<Vec<Duration>> = Mutex::new(Vec::new());

pub fn count(total: &AtomicU64, more: usize) {
    total.fetch_add(more as u64, Ordering::Relaxed);
}

pub fn read(total: &AtomicU64) -> f64 {
    total.load(Ordering::Relaxed) as f64
}

pub fn timed<T>(total_ns: &AtomicU64, work: impl FnOnce() -> T) -> T {
    let start = ThreadTime::now();
    let result = work();
    count(total_ns, start.elapsed().as_nanos() as usize);
    result
}
