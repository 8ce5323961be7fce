//! One shard's packets of a step as [`Row`](crosstap_packet::Row)s: logged as they come, and then sorted.

mod join;
mod log;
mod runs;
mod sort;
mod sorted;
mod store;

pub use log::{Chunks, DirectionOpening, RowLog};
pub use runs::SortedRuns;
pub use sort::Sorter;
pub use sorted::Sorted;
pub use store::{RowRun, RowStore};
