//! For tests and benchmarks only: outside programs and captures, S3 servers on loopback, a network
//! namespace, made-up records and CPU clocks.

mod cpu;
#[cfg(target_os = "linux")]
mod namespace;
mod programs;
mod records;
mod s3;
mod s3_mock;

use std::path::{Path, PathBuf};

pub use cpu::{cpu_seconds, thread_cpu_time};
#[cfg(target_os = "linux")]
pub use namespace::{enter_namespace, ip};
pub use programs::{DuckDb, find_program};
pub use records::RecordMaker;
pub use s3::S3Server;
pub use s3_mock::{S3Fault, S3Mock};

/// The `shared/captures` folder beside the repository, if it is there.
pub fn captures() -> Option<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/captures");
    if !folder.is_dir() {
        eprintln!("skipped: {} is absent", folder.display());
    }
    folder.canonicalize().ok()
}
