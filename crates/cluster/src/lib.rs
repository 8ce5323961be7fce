//! The cluster's logic, free of clocks and I/O. Drivers and the simulator run this same code.
//!
//! A [`TapBuffer`](crosstap_protocol::tap_buffer::TapBuffer) offers slices to the nodes and keeps them until they are answered. A
//! [`node::Node`] passes them to its [`owner::Worker`]s, stores what those produce on two disks, and
//! proposes it to the [`ledger::Ledger`]. Answers and exported files follow from the ledger alone.

pub mod blob;
pub mod budget;
mod copy_rule;
mod leader;
pub mod ledger;
pub mod node;
pub mod owner;
pub mod settings;

/// The higher one, where two are in the middle.
fn median(values: impl Iterator<Item = u64>) -> Option<u64> {
    let mut values: Vec<_> = values.collect();
    let middle = values.len() / 2;
    (!values.is_empty()).then(|| *values.select_nth_unstable(middle).1)
}
