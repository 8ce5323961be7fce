//! Reads frames from capture files, pipes and network interfaces.

mod error;
mod file;
mod input;
#[cfg(target_os = "linux")]
mod live;
mod records;
mod sorter;
mod timeline;

pub use error::{CaptureError, Fault};
pub use file::{CaptureFile, STDIN};
#[cfg(target_os = "linux")]
pub use live::{Interface, InterfaceOptions, Round};
