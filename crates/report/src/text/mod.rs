//! Records and reports as a table, JSON lines or CSV.

mod records;
mod rows;
mod table;

pub use records::{RecordPrinter, record_columns, record_values, shown_values};
pub use rows::{Format, RowPrinter, Value};
