//! From files as operators bring them to records.

mod build;
mod clocks;
mod ends;
mod gaps;
mod grouping;
mod pipes;
mod rotations;
mod unnoticed;
mod unreadable;
