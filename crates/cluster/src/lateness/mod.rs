//! How late taps and records are, as one node sees it, and what is due meanwhile.

pub mod deadlines;
mod lag;
mod outcomes;
mod waits;

pub(crate) use lag::LagTracker;
pub(crate) use outcomes::OutcomeWatch;
pub(crate) use waits::{Moment, WaitStage, Waits};
