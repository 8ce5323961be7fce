//! The cluster's logic, free of clocks and I/O. Drivers and the simulator run this same code.
//!
//! A [`TapBuffer`](crosstap_protocol::tap_buffer::TapBuffer) sends slices to the nodes and keeps them until
//! they are acknowledged. A [`node::Node`] passes them to its [`worker::Workers`], stores what those produce
//! on two disks, and proposes it to the [`state::ClusterState`]. Acks and exported files follow from the
//! cluster state alone.

pub mod budget;
mod commit;
mod controller;
mod copies;
mod ingest;
mod lateness;
mod link;
pub mod node;
pub mod object;
pub mod publish;
pub mod settings;
pub mod sink_identity;
pub mod state;
pub mod worker;

/// The higher one, where two are in the middle.
fn median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable(middle).1)
}
