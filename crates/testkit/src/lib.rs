//! For tests and benchmarks only: outside programs, an S3 server on loopback, and made-up records.

mod programs;
mod records;
mod s3;

pub use programs::{DuckDb, find_program};
pub use records::RecordMaker;
pub use s3::S3Server;

/// The CPU time that this process has used, on all its threads.
pub fn cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
