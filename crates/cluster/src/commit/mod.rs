//! Turns the workers' output into entries of the cluster state.

mod in_flight;
mod timer;

pub(crate) use in_flight::InFlight;
pub(crate) use timer::{CommitTimer, Pace};
