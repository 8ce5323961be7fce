//! For tests and benchmarks only: outside programs and captures, an S3 server on loopback, a network
//! namespace, made-up records and CPU clocks.

mod cpu;
#[cfg(target_os = "linux")]
mod namespace;
mod programs;
mod records;
mod s3;

use std::path::{Path, PathBuf};

pub use cpu::{cpu_seconds, thread_cpu_time};
#[cfg(target_os = "linux")]
pub use namespace::{enter_namespace, ip};
pub use programs::{DuckDb, find_program};
pub use records::RecordMaker;
pub use s3::S3Server;

/// The `shared/captures` folder beside the repository, if it is there.
pub fn captures() -> Option<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/captures");
    if !folder.is_dir() {
        eprintln!("skipped: {} is absent", folder.display());
    }
    folder.canonicalize().ok()
}
