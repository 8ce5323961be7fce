//! The accuracy that `docs/accuracy.md` promises, on records that went through Parquet.
//! The tests skip when the captures are absent.

mod lab;
mod public;
