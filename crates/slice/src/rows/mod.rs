//! One shard's packets of a step as [`Row`](crosstap_packet::Row)s: logged as they come, and then sorted.

mod join;
mod log;
mod sort;
mod sorted;

pub use sort::Sorter;
pub use sorted::Sorted;
