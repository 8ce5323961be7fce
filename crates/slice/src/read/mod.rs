//! Brings all taps' runs of each key together, and fills batch after batch with them.
//!
//! `slices` reads what the cluster's taps have coded, and `plain` what a single process has only sorted.

mod groups;
mod plain;
mod slices;

pub use self::groups::KeyUniqueness;
pub use self::plain::{PlainRun, RunReader};
pub use self::slices::StepReader;
