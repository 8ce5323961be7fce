//! Notes what has changed in the tables since the last delta, as patches and removals.
//! The tables themselves mark the entries that must be stored whole.

pub(crate) mod patches;
pub(crate) mod removals;
