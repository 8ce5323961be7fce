//! Keeps every delta and unpublished file on two disks, or on three.
//!
//! [`rule`] says when an object has enough copies. A [`Replication`] makes a commit's first ones, and [`Copies`]
//! replaces those that are lost. The [`Fetcher`] reads them, and the [`census`] counts them for the operator.

pub(crate) mod census;
mod disk_health;
mod fetch;
mod laggards;
mod repair;
mod replicate;
pub(crate) mod rule;
mod scrub;
mod standby;

pub use disk_health::{DISK_TEST, DiskEvent};
pub(crate) use fetch::Fetcher;
pub(crate) use laggards::Laggards;
pub(crate) use repair::Copies;
pub(crate) use replicate::{Replication, SlowDisks};
pub(crate) use standby::QUICK_FETCH_BYTES;
