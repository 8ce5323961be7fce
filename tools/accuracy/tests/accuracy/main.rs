//! The accuracy that `docs/accuracy.md` promises, on records that went through Parquet.
//! Tests that need the captures skip when those are absent.

mod findings;
mod lab;
mod public;
