//! Follows connections through their lives: it opens, extends, expires, evicts and resumes them.

pub(crate) mod batch;
mod brief;
mod clock_samples;
mod closing;
mod eviction;
mod expiry;
mod late;
mod outlet;
mod patching;
mod periods;
mod siblings;
pub(crate) mod state;
mod step;
pub(crate) mod tracker;
