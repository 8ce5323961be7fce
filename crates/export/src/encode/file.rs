//! The Parquet schema, and the joining of row groups into a file.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::ParquetError;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;

use super::RowGroup;
use crate::columns::{COLUMNS, Column, Kind};

/// The key, in a file's metadata, of its format's version.
pub const FORMAT_KEY: &str = "crosstap.format";
pub const FORMAT_VERSION: &str = "1";

pub const IN_MEMORY: &str = "writing well-formed pages to memory cannot fail";

pub static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    let field = |Column { name, kind }: &Column| match kind {
        Kind::Address | Kind::Word(_) => format!("optional binary {name} (STRING);"),
        Kind::Flag => format!("optional boolean {name};"),
        Kind::Number => format!("optional int64 {name};"),
        Kind::Time => format!("optional int64 {name} (TIMESTAMP(MICROS,true));"),
        Kind::List(_) => {
            format!(
                "optional group {name} (LIST) {{ repeated group list {{ required binary element (STRING); }} }}"
            )
        }
    };
    let message = format!("message record {{ {} }}", COLUMNS.iter().map(field).collect::<String>());
    SchemaDescriptor::new(Arc::new(parse_message_type(&message).expect("the schema is well formed")))
});

pub fn write_file(row_groups: Vec<RowGroup>) -> Bytes {
    try_write_file(row_groups).expect(IN_MEMORY).into_boxed_slice().into()
}

fn try_write_file(row_groups: Vec<RowGroup>) -> Result<Vec<u8>, ParquetError> {
    let version = KeyValue::new(FORMAT_KEY.to_owned(), FORMAT_VERSION.to_owned());
    let properties = WriterProperties::builder().set_key_value_metadata(Some(vec![version])).build();
    let out = Vec::with_capacity(row_groups.iter().map(RowGroup::memory_bytes).sum());
    let mut file = SerializedFileWriter::new(out, SCHEMA.root_schema_ptr(), Arc::new(properties))?;
    for RowGroup { rows, bytes, columns } in row_groups {
        let mut row_group = file.next_row_group()?;
        for metadata in columns {
            let column = ColumnCloseResult {
                bytes_written: metadata.compressed_size() as u64,
                rows_written: rows as u64,
                metadata,
                bloom_filter: None,
                column_index: None,
                offset_index: None,
            };
            row_group.append_column(&bytes, column)?;
        }
        row_group.close()?;
    }
    file.into_inner()
}
