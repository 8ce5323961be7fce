//! For tests and benchmarks only: outside programs, an S3 server on loopback, and made-up records.

mod programs;
mod records;
mod s3;

pub use programs::{DuckDb, find_program};
pub use records::RecordMaker;
pub use s3::S3Server;
