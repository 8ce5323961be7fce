//! The bytes of a slice: a header, the runs' coded segments, then a directory of the runs.

mod bytes;
mod decode;
mod directory;
mod encode;
mod model;

pub use decode::{Run, Runs, Segments, SliceError, check, runs};
pub use encode::Encoder;
pub(crate) use encode::{GROUP_PACKETS, StepEncoder};

/// The longest step whose times a slice can hold.
pub const MAX_STEP_US: u64 = u32::MAX as u64;

const VERSION: u8 = 1;
/// The version and the directory's offset.
const HEADER_BYTES: usize = 5;
