//! Reads frames from capture files, pipes and network interfaces.

mod bookmarks;
mod burst;
mod clock_step;
mod contents;
mod error;
mod file;
mod input;
#[cfg(target_os = "linux")]
mod live;
mod order;
mod overlap;
mod records;
mod silences;
mod sorter;
mod split;
mod timeline;

pub use burst::Burst;
pub use contents::{Contents, Dropped};
pub use error::{CaptureError, CaptureFault};
pub use file::{CaptureFile, FrameOrigin, Interfaces, STDIN};
pub use input::{Compression, decompressed};
#[cfg(target_os = "linux")]
pub use live::{
    ArrivalStamps, CapturePath, HostAddresses, Interface, InterfaceOptions, NoXdp, PollJob, PollRound,
};
pub use order::StampOrder;
pub use overlap::MAX_OVERLAP;
pub use records::{Listener, Notice};
pub use silences::{PAUSE, STEADY};
pub use sorter::Sorting;
pub use split::split;
pub use timeline::Repair;
