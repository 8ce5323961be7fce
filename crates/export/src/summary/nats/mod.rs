//! Summaries of connections that have a record on each side of a NAT. `journal/nat.md` has the design.
//!
//! The two legs meet in no shard. So a row that holds both takes each figure from one leg (`share`), the NAT's own loss is
//! a difference of sums (`sums`, `links`), and what needs the legs side by side comes from a sample (`sample`).

mod balance;
mod hash_sample;
mod links;
mod sample;
mod share;
mod sums;
mod undeclared;

pub use balance::{LegBalance, Unpaired};
pub use links::{NatDoubt, NatLink};
pub(super) use sample::PairedSample;
pub(super) use share::{LegBooking, Part};
pub(super) use sums::{NatSums, NatTap};
pub use undeclared::NatFinder;

/// Positions of the two directions at a NAT.
const OUTBOUND: usize = 0;
const INBOUND: usize = 1;
/// A mirror hides a repeat if it misses either of its two transmissions, and by chance may do so twice as often.
const MIRROR_FACTOR: f64 = 4.0;
