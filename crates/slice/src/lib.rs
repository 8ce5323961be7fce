//! Cuts a tap's packets into batches and encodes one slice per shard.
//!
//! A [`Batcher`] splits packets by shard and by step of capture time. Each shard's part of a step
//! becomes a slice: its packets grouped into one delta-coded run per connection key. The receiver
//! calls [`check`] once and then reads the slice with [`runs`]. The `codec` module has the bytes.

mod batcher;
mod codec;
mod feed;
mod grid;
mod index;
mod sharding;
mod spool;

pub use batcher::{Batch, Batcher, Slice};
pub use codec::{Encoder, MAX_STEP_US, Run, Runs, Segments, SliceError, check, runs};
pub use feed::{Feed, Intake, ParseCounters};
pub use grid::Grid;
pub use index::RunIndex;
pub use sharding::Sharding;
pub use spool::{SpoolEntry, SpoolError, SpoolReader, SpoolWriter, is_spool};
