//! Writes records as Parquet.
//!
//! Most cells of most records equal the cell above them, and a general writer pays full price for each.
//! So the bodies of pages are encoded here, and the `parquet` crate writes page headers and the footer.

mod address;
pub mod bits;
mod column;
mod file;
mod huffman;
mod row_group;

pub use column::{LevelBuffers, NULL};
pub use file::{SCHEMA, write_file};
pub use row_group::{PAGE_ROWS, RowGroup, RowGroupBuilder};
