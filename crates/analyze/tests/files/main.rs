//! From files as operators bring them to records.

mod build;
mod clocks;
mod directions;
mod ends;
mod gaps;
mod grouping;
mod links;
mod pipes;
mod rotations;
mod spans;
mod unnoticed;
mod unreadable;
