//! Turns records into Parquet files and per-minute summaries, and stores them in a sink.
//!
//! Each worker thread pushes records into its own [`Exporter`] and cuts a [`Chunk`] at every commit.
//! [`seal`] joins the chunks into files, and a [`Sink`] stores them. Only the sink does I/O.

mod audit;
mod columns;
mod encode;
mod exporter;
mod footer;
mod labels;
pub mod layout;
mod off_thread;
mod pages;
mod prefixes;
mod problem;
mod reader;
mod sink;
pub mod summary;
pub mod text;

pub use audit::{Source, audit};
pub use exporter::{Chunk, ExportFile, Exporter, seal};
pub use labels::Labels;
pub use off_thread::off_thread;
pub use prefixes::{PrefixError, PrefixGroups, parse_prefix};
pub use problem::{FormatError, Problem};
pub use reader::{RecordFile, decode_records, read_records};
pub use sink::{Sink, SinkError};
pub use summary::{TapHealth, health_file, roll_up};
