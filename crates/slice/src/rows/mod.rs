//! One shard's packets of a step as [`Row`](crosstap_packet::Row)s: logged as they come, and then sorted.

mod join;
mod log;
mod segments;
mod sort;
mod sorted;

pub use log::{Log, Opening};
pub use segments::SortedRuns;
pub use sort::Sorter;
pub use sorted::Sorted;
