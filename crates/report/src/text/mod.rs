//! Records and reports as a table, JSON lines or CSV.

mod choice;
mod line;
mod records;
mod rows;
mod table;

pub use choice::{ColumnChoice, Projection};
pub use records::{RecordPrinter, record_columns, record_values, shown_values, write_json};
pub use rows::{RowPrinter, TextFormat, Value};
