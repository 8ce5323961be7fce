//! Estimates the offsets of taps' clocks from the traffic that they share. It reads no clock and does no I/O.
//!
//! An answer cannot precede its question, nor a packet its copy upstream. So each delay from tap A to tap B bounds how far
//! B's clock is ahead of A's. A clock is moved only if it breaks such a bound.
//!
//! | module | job |
//! |---|---|
//! | `sieve`, `flows`, `matching` | Sample each tap's packets, and find those that taps share. |
//! | `evidence` | Says what each established connection proves. |
//! | `bounds` | Bounds each pair of clocks by many connections. |
//! | `far` | Does so by few, for files whose clocks are further apart than live ones may be. |
//! | `nats` | Compares files from the two sides of a NAT. |
//! | `solver` | Decides which clocks to move, and how far. |
//! | `moves` | Finds when two clocks moved against each other, which spoils round trips. |
//! | `course`, `excursions` | Follow such clocks through their files. |
//! | `sampler`, `ways`, `steering`, `correction` | Follow a cluster's running clocks, and change their stamps without a step. |
//! | `doubts` | Tells a node when its own evidence contradicts them, however far it trails the taps. |
//!
//! journal/one-clock-estimator.md has the reasons.

mod bounds;
mod correction;
mod course;
mod doubts;
mod evidence;
mod excursions;
pub mod far;
pub mod flows;
mod matching;
pub mod moves;
pub mod nats;
mod sampler;
pub mod sieve;
mod solver;
mod steering;
mod ways;

pub use bounds::Bounds;
pub use correction::{ClockOrder, Correction, Finding};
pub use course::Course;
pub use doubts::Doubts;
pub use evidence::{Evidence, Precedence, Proof};
pub use matching::{TapSample, for_each_match};
pub use sampler::{KeyPast, KeySampler};
pub use solver::{Clock, Offset};
pub use steering::{Review, Steering};
