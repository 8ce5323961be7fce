//! Reads frames from capture files, pipes and network interfaces.

mod error;
mod file;
mod input;
mod records;
mod timeline;

pub use error::{CaptureError, Fault};
pub use file::CaptureFile;
