//! The Parquet schema, and the joining of row groups into a file.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::ParquetError;
use parquet::file::properties::{BloomFilterPosition, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;

use super::RowGroup;
use super::column::ColumnChunk;
use crate::NatRanges;
use crate::columns::{COLUMNS, ColumnKind, RecordColumn};
use crate::footer::{self, SMALL_FILE_BYTES};

pub const IN_MEMORY: &str = "writing well-formed pages to memory cannot fail";

pub static SCHEMA: LazyLock<SchemaDescriptor> = LazyLock::new(|| {
    let field = |RecordColumn { name, kind, .. }: &RecordColumn| match kind {
        ColumnKind::Address | ColumnKind::Word(_) => format!("optional binary {name} (STRING);"),
        ColumnKind::Flag => format!("optional boolean {name};"),
        ColumnKind::Number => format!("optional int64 {name};"),
        ColumnKind::Time => format!("optional int64 {name} (TIMESTAMP(MICROS,true));"),
        ColumnKind::List(_) => {
            format!(
                "optional group {name} (LIST) {{ repeated group list {{ required binary element (STRING); }} }}"
            )
        }
    };
    let message = format!("message record {{ {} }}", COLUMNS.iter().map(field).collect::<String>());
    SchemaDescriptor::new(Arc::new(parse_message_type(&message).expect("the schema is well formed")))
});

/// `minutes` are those in which the records ended, in order.
pub fn write_file(path: &str, minutes: &[u64], nats: &NatRanges, row_groups: Vec<RowGroup>) -> Bytes {
    try_write_file(path, minutes, nats, row_groups).expect(IN_MEMORY).into_boxed_slice().into()
}

fn try_write_file(
    path: &str,
    minutes: &[u64],
    nats: &NatRanges,
    row_groups: Vec<RowGroup>,
) -> Result<Vec<u8>, ParquetError> {
    let page_bytes: usize = row_groups.iter().map(|row_group| row_group.bytes.len()).sum();
    let is_indexed = page_bytes as u64 > SMALL_FILE_BYTES;
    let properties = WriterProperties::builder()
        .set_key_value_metadata(Some(footer::key_values(path, minutes, nats, is_indexed)))
        .set_bloom_filter_position(BloomFilterPosition::End)
        .build();
    let mut checksums = Vec::new();
    let out = Vec::with_capacity(row_groups.iter().map(RowGroup::memory_bytes).sum());
    let mut file = SerializedFileWriter::new(out, SCHEMA.root_schema_ptr(), Arc::new(properties))?;
    for RowGroup { rows, bytes, columns } in row_groups {
        let mut row_group = file.next_row_group()?;
        for ColumnChunk { metadata, offset_index, bloom_filter } in columns {
            let (start, length) = metadata.byte_range();
            checksums.push(crc32fast::hash(&bytes[start as usize..][..length as usize]));
            let column = ColumnCloseResult {
                bytes_written: metadata.compressed_size() as u64,
                rows_written: rows as u64,
                metadata,
                bloom_filter: bloom_filter.filter(|_| is_indexed),
                column_index: None,
                offset_index: is_indexed.then_some(offset_index),
            };
            row_group.append_column(&bytes, column)?;
        }
        row_group.close()?;
    }
    let mut file = file.into_inner()?;
    footer::insert_checksums(&mut file, &checksums, is_indexed);
    Ok(file)
}
