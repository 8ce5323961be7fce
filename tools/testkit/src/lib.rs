//! For tests and benchmarks only: outside programs and captures, S3 servers on loopback, a network
//! namespace, made-up records, the layouts of messages and CPU clocks.

mod cpu;
mod downloads;
mod layout;
#[cfg(target_os = "linux")]
mod namespace;
mod programs;
mod records;
mod s3;
mod s3_mock;
mod whole;

use std::path::{Path, PathBuf};

pub use cpu::{cpu_seconds, thread_cpu_time};
pub use downloads::Download;
pub use layout::layout;
#[cfg(target_os = "linux")]
pub use namespace::{add_guest, add_tun, enter_namespace, ip};
pub use programs::{DuckDb, find_program};
pub use records::{RecordMaker, awkward_records};
pub use s3::S3Server;
pub use s3_mock::{S3Fault, S3Mock};
pub use whole::PushWhole;

/// Says why a test cannot run here. The caller then returns early.
///
/// # Panics
/// Under `CI=true`, where every test must run.
#[track_caller]
pub fn skip(reason: &str) {
    assert!(!std::env::var("CI").is_ok_and(|ci| ci == "true"), "no test may be skipped in CI, but {reason}");
    eprintln!("skipped: {reason}");
}

/// The folder of outside captures: `$CROSSTAP_CAPTURES`, or else `shared/captures` beside the repository.
/// Without it, the test is [skipped](skip).
pub fn captures() -> Option<PathBuf> {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    if let Some(named) = std::env::var_os("CROSSTAP_CAPTURES") {
        // Each test runs in its own crate's folder, so a relative path starts from the repository.
        let folder = repository.join(named);
        assert!(folder.is_dir(), "CROSSTAP_CAPTURES names {}, which is no folder", folder.display());
        return Some(folder);
    }
    let folder = repository.join("../shared/captures");
    if !folder.is_dir() {
        skip(&format!("{} is absent, and CROSSTAP_CAPTURES is not set", folder.display()));
    }
    folder.canonicalize().ok()
}
