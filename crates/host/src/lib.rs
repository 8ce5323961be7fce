//! What a process needs of its host. The modules know nothing of each other, or of the cluster.

#[cfg(feature = "io")]
pub mod audit;
#[cfg(feature = "io")]
pub mod clock;
#[cfg(feature = "io")]
pub mod http;
#[cfg(feature = "io")]
pub mod memory;
#[cfg(feature = "io")]
pub mod names;
pub mod panic;
pub mod sealed;
#[cfg(feature = "io")]
pub mod state_file;
