//! The Parquet schema, and the joining of row groups into a file.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;

use super::RowGroup;
use crate::columns::{COLUMNS, Column, Kind};
use crate::footer;

pub const IN_MEMORY: &str = "writing well-formed pages to memory cannot fail";

pub static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    let field = |Column { name, kind, .. }: &Column| match kind {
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

/// `minutes` are those in which the records ended, in order.
pub fn write_file(path: &str, minutes: &[u64], row_groups: Vec<RowGroup>) -> Bytes {
    try_write_file(path, minutes, row_groups).expect(IN_MEMORY).into_boxed_slice().into()
}

fn try_write_file(path: &str, minutes: &[u64], row_groups: Vec<RowGroup>) -> Result<Vec<u8>, ParquetError> {
    let key_values = footer::key_values(path, minutes);
    let properties = WriterProperties::builder().set_key_value_metadata(Some(key_values)).build();
    let mut checksums = Vec::new();
    let out = Vec::with_capacity(row_groups.iter().map(RowGroup::memory_bytes).sum());
    let mut file = SerializedFileWriter::new(out, SCHEMA.root_schema_ptr(), Arc::new(properties))?;
    for RowGroup { rows, bytes, columns } in row_groups {
        let mut row_group = file.next_row_group()?;
        for metadata in columns {
            let (start, length) = metadata.byte_range();
            checksums.push(crc32fast::hash(&bytes[start as usize..][..length as usize]));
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
    let footer_start = file.bytes_written();
    let mut file = file.into_inner()?;
    footer::insert_checksums(&mut file, footer_start, &checksums);
    Ok(file)
}
