//! How late taps and records are, as one node sees it, and which taps it goes on without.

pub mod deadlines;
mod lag;
mod leaves;
mod outcomes;

pub(crate) use lag::LagTracker;
pub(crate) use leaves::{Leaves, Moment};
pub(crate) use outcomes::OutcomeWatch;
