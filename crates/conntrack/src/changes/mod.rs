//! Notes what has changed in the tables since the last delta, beyond the entries that they mark themselves.

pub(crate) mod patches;
pub(crate) mod removals;
