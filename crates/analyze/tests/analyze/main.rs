//! The analysis against the cluster's way of doing the same, on generated and awkward input.

mod awkward;
mod drive;
mod frames;
mod independence;
mod spools;
