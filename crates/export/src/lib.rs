//! The files that crosstap exports, as bytes: records in Parquet, and per-minute summaries. It does no I/O.
//!
//! Each worker thread pushes records into its own [`Exporter`] and cuts a [`ExportChunk`] at every commit.
//! [`seal`] joins the chunks into files, and [`RecordFile`] decodes one again.

mod address_text;
mod batches;
mod bloom;
pub mod columns;
mod commit_name;
mod encode;
mod export_file;
mod exporter;
mod file_counts;
mod footer;
mod labels;
pub mod late_gaps;
pub mod layout;
mod prefixes;
mod problem;
mod read;
pub mod summary;

pub use address_text::AddressText;
pub use commit_name::{CommitName, EarlierCommit};
pub use export_file::ExportFile;
pub use exporter::{ExportChunk, Exporter, seal, seal_in_parts};
pub use file_counts::{FileCount, FileCounts};
pub use footer::{Footer, SMALL_FILE_BYTES};
pub use labels::Labels;
pub use prefixes::{
    AutonomousSystems, NatRange, NatRangeMap, NatRanges, Nats, PrefixError, PrefixGroups, parse_prefix,
};
pub use problem::{FormatError, Problem};
pub use read::{Candidate, CellTest, Condition, FileBytes, NumberSet, RecordFile, decode_records};
pub use summary::{TapHealth, health_file};
