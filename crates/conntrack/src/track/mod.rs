//! Follows connections through their lives: it opens, extends, expires, evicts and resumes them.

pub(crate) mod batch;
pub(crate) mod brief;
pub(crate) mod closer;
pub(crate) mod dormant;
mod eviction;
mod expiry;
mod siblings;
pub(crate) mod state;
