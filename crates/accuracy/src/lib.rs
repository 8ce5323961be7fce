//! Scores records against the truth of the lab and public captures.
//!
//! Every check takes [`Records`], which come from a sink. So the same check serves for `crosstap analyze`
//! and for a cluster.

mod feeds;
pub mod lab;
pub mod peers;
pub mod public;
mod records;
mod table;
pub mod variants;

use std::path::{Path, PathBuf};

pub use feeds::Feed;
pub use records::Records;

/// The `shared/captures` folder beside the repository, if it is there.
pub fn captures() -> Option<PathBuf> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/captures");
    if !folder.is_dir() {
        eprintln!("skipped: {} is absent", folder.display());
    }
    folder.canonicalize().ok()
}
