//! What taps send to this node.

pub(super) mod admission;
pub(super) mod credit;
pub(super) mod losses;
pub(super) mod refusals;
pub(super) mod sessions;
mod succession;
