//! Times the parquet crate's two writers on columns that are already built, which flatters them: the
//! exporter's figure also covers splitting records into columns, formatting addresses, and summaries.
//!
//!     cargo run --release

use std::hint::black_box;
use std::sync::Arc;

use arrow_array::RecordBatch;
use crosstap_export::{Exporter, Labels, PrefixGroups, seal};
use crosstap_testkit::{RecordMaker, cpu_seconds};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, Encoding, Type, ZstdLevel};
use parquet::column::reader::ColumnReader;
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, Int64Type};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::SchemaDescriptor;

const ROWS: usize = 36_000;

fn main() {
    for (mix, unanswered) in [("syn", 1.0), ("carrier", 0.7)] {
        let mut maker = RecordMaker::new(7, 140);
        maker.unanswered = unanswered;
        let labels = Arc::new(Labels::new(maker.tap_names_and_sites(), PrefixGroups::default()));
        let records: Vec<_> = maker.take(ROWS).collect();
        let export = || {
            let mut exporter = Exporter::new(labels.clone());
            records.iter().for_each(|record| exporter.push(record));
            seal("x", vec![exporter.cut()]).remove(0).bytes
        };
        show(mix, "exporter, all included", || export().len());
        show(mix, "Display for two addresses", || {
            use std::fmt::Write;
            let mut text = String::new();
            records.iter().for_each(|r| write!(text, "{}{}", r.client.ip(), r.server.ip()).unwrap());
            text.len()
        });

        // The library gets the records already sorted into shapes, as the exporter wrote them.
        let file = export();
        let reader = SerializedFileReader::new(file.clone()).unwrap();
        let schema = reader.metadata().file_metadata().schema_descr_ptr();
        let batches = ParquetRecordBatchReaderBuilder::try_new(file).unwrap().with_batch_size(ROWS).build();
        let shaped: RecordBatch = batches.unwrap().next().unwrap().unwrap();
        let columns: Vec<Vec<Column>> =
            (0..reader.num_row_groups()).map(|index| read(&reader, index)).collect();
        let zstd = Compression::ZSTD(ZstdLevel::try_new(1).unwrap());
        let settings = [
            ("defaults, zstd", WriterProperties::builder().set_compression(zstd).build()),
            ("plain, zstd", selective(&schema, zstd, Encoding::PLAIN)),
            ("plain, lz4", selective(&schema, Compression::LZ4_RAW, Encoding::PLAIN)),
            ("delta, zstd", selective(&schema, zstd, Encoding::DELTA_BINARY_PACKED)),
        ];
        for (name, properties) in settings {
            show(mix, &format!("Arrow writer, {name}"), || {
                let mut writer =
                    ArrowWriter::try_new(Vec::new(), shaped.schema(), Some(properties.clone())).unwrap();
                writer.write(&shaped).unwrap();
                writer.into_inner().unwrap().len()
            });
            show(mix, &format!("column writers, {name}"), || write(&schema, &columns, properties.clone()));
        }
    }
}

/// Dictionaries for words only, and no statistics.
fn selective(schema: &SchemaDescriptor, codec: Compression, numbers: Encoding) -> WriterProperties {
    let mut builder = WriterProperties::builder()
        .set_compression(codec)
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::None);
    for column in schema.columns() {
        let path = column.path().clone();
        builder = match column.physical_type() {
            Type::INT64 => builder.set_column_encoding(path, numbers),
            Type::BYTE_ARRAY => builder.set_column_dictionary_enabled(path, !column.name().ends_with("_ip")),
            _ => builder,
        };
    }
    builder.build()
}

#[derive(Default)]
struct Column {
    definitions: Vec<i16>,
    repetitions: Vec<i16>,
    flags: Vec<bool>,
    numbers: Vec<i64>,
    texts: Vec<ByteArray>,
}

fn read(file: &impl FileReader, row_group: usize) -> Vec<Column> {
    let row_group = file.get_row_group(row_group).unwrap();
    let column = |index| {
        let mut c = Column::default();
        let (definitions, repetitions) = (Some(&mut c.definitions), Some(&mut c.repetitions));
        match row_group.get_column_reader(index).unwrap() {
            ColumnReader::BoolColumnReader(mut r) => {
                r.read_records(ROWS, definitions, repetitions, &mut c.flags)
            }
            ColumnReader::Int64ColumnReader(mut r) => {
                r.read_records(ROWS, definitions, repetitions, &mut c.numbers)
            }
            ColumnReader::ByteArrayColumnReader(mut r) => {
                r.read_records(ROWS, definitions, repetitions, &mut c.texts)
            }
            _ => unreachable!(),
        }
        .unwrap();
        c
    };
    (0..row_group.num_columns()).map(column).collect()
}

fn write(schema: &SchemaDescriptor, row_groups: &[Vec<Column>], properties: WriterProperties) -> usize {
    let mut file =
        SerializedFileWriter::new(Vec::new(), schema.root_schema_ptr(), Arc::new(properties)).unwrap();
    for columns in row_groups {
        let mut row_group = file.next_row_group().unwrap();
        for (c, descriptor) in columns.iter().zip(schema.columns()) {
            let mut w = row_group.next_column().unwrap().unwrap();
            let (definitions, repetitions) =
                (Some(&c.definitions[..]), Some(&c.repetitions[..]).filter(|all| !all.is_empty()));
            match descriptor.physical_type() {
                Type::BOOLEAN => w.typed::<BoolType>().write_batch(&c.flags, definitions, repetitions),
                Type::INT64 => w.typed::<Int64Type>().write_batch(&c.numbers, definitions, repetitions),
                _ => w.typed::<ByteArrayType>().write_batch(&c.texts, definitions, repetitions),
            }
            .unwrap();
            w.close().unwrap();
        }
        row_group.close().unwrap();
    }
    file.into_inner().unwrap().len()
}

/// Prints the median of nine runs.
fn show(mix: &str, name: &str, work: impl Fn() -> usize) {
    let run = |_| {
        let start = cpu_seconds();
        let bytes = black_box(work());
        (((cpu_seconds() - start) * 1e9) as usize / ROWS, bytes)
    };
    let mut runs: Vec<_> = (0..9).map(run).collect();
    runs.sort_unstable();
    println!("{mix:8} {name:32} {:5} ns {:6.1} B", runs[4].0, runs[4].1 as f64 / ROWS as f64);
}
