//! How much of each capture is sampled to compare clocks.

/// The smallest sample. It has enough connections to show whether traffic is steady.
pub const SAMPLE_FRAMES: u64 = 16_384;
/// Samples grow by this factor until every tap is tied to the others.
pub const GROWTH: u64 = 8;
/// Every tap may be read this far, and a small one is.
pub const ALWAYS_FRAMES: u64 = GROWTH * SAMPLE_FRAMES;
/// Beyond that, a frame may be read for every so many bytes of its files: a few percent of a capture of
/// headers, or about half if taps begin at different times and so give reason for doubt.
pub const BYTES_PER_FRAME: u64 = 3200;
pub const BYTES_PER_FRAME_IN_DOUBT: u64 = 200;
/// What all samples together keep, and the limits for one.
pub const SIGHTINGS: usize = 1 << 17;
pub const MIN_SIGHTINGS: usize = 1 << 10;
pub const MAX_SIGHTINGS: usize = 1 << 13;
/// No sample thins out so few frames, each of which has up to five sightings.
pub const FIRST_FRAMES: u64 = MIN_SIGHTINGS as u64 / 5;
