//! How late taps and records are.

pub(super) mod deadlines;
pub(super) mod lag;
pub(super) mod waits;
