//! The end of a record file: Parquet's footer, and the checksums that stand just before it.
//!
//! ```text
//! CRC-32 of all that follows | a CRC-32 for each column chunk | their number | MAGIC | Parquet's footer
//! ```
//!
//! Numbers are 32 bits, little-endian. Other Parquet readers never look at these bytes. A column chunk is what a
//! reader of some columns fetches, and unlike Parquet's page checksums, its checksum covers the page headers.
//! Version 1 files have none of this.
//!
//! A file with Bloom filters and offset indexes is also read in smaller parts. So it has the checksums of its
//! [`Sectors`] before all that, which readers of whole chunks pass over.

use std::ops::Range;

use parquet::file::metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader};

use crate::columns::{COLUMN_COUNT, VERSION_1_COLUMN_COUNT, VERSION_2_COLUMN_COUNT};
use crate::encode::SCHEMA;
use crate::{FormatError, NatRanges};

const FORMAT_KEY: &str = "crosstap.format";
const FORMAT_VERSION: &str = "5";
/// The file's own path in the sink, by which a copy is told from the original.
const PATH_KEY: &str = "crosstap.path";
/// The minutes in which the file has a summary, as ranges such as `5..8 9..10`.
const MINUTES_KEY: &str = "crosstap.minutes";
/// The [`NatRanges`] that were declared when its records were written. Releases up to 0.9.0 left it out.
const NATS_KEY: &str = "crosstap.nats";
/// Present if the file has Bloom filters, offset indexes and [`Sectors`]. Its value is their size.
const SECTORS_KEY: &str = "crosstap.sectors";
const MAGIC: &[u8] = b"crosstap checksums";
pub const PARQUET_MAGIC: &[u8] = b"PAR1";
const SECTOR_BYTES: u64 = 1024;
const CHECKSUM_BYTES: u64 = size_of::<u32>() as u64;
/// A file up to this size is fetched whole about as fast as any part of it, so it gets no indexes.
pub const SMALL_FILE_BYTES: u64 = 256 << 10;

pub struct Footer {
    pub(crate) metadata: ParquetMetaData,
    /// The column chunks' checksums, by row group and then by column. Version 1 has none.
    checksums: Option<Vec<u32>>,
    /// The number of bytes from the first of those checksums to the end of the file.
    length: u64,
}

impl Footer {
    /// How much of the file's end [`Footer::parse`] needs, as far as `tail` shows. If that is more than `tail`, a
    /// longer one may show more.
    pub fn length(tail: &[u8]) -> u64 {
        let Some((rest, thrift_bytes)) = tail.strip_suffix(PARQUET_MAGIC).and_then(split_last_number) else {
            return 0;
        };
        let count = split_last(rest, thrift_bytes as usize)
            .and_then(|(before, _)| split_last_number(before.strip_suffix(MAGIC)?))
            .map_or(0, |(_, count)| u64::from(count));
        let fixed_bytes = (tail.len() - rest.len() + MAGIC.len()) as u64;
        // The chunks' checksums stand between that of the footer and their number.
        fixed_bytes + u64::from(thrift_bytes) + CHECKSUM_BYTES * (1 + count + 1)
    }

    /// `tail` is the file, or enough of its end.
    pub fn parse(tail: &[u8]) -> Result<Footer, FormatError> {
        let (before, thrift) =
            split_thrift(tail).ok_or_else(|| FormatError::damaged("it has no Parquet footer"))?;
        let checksums = before.strip_suffix(MAGIC).map(|before| verify(tail, before)).transpose()?;
        let metadata = crosstap_host::panic::contain(|| ParquetMetaDataReader::decode_metadata(thrift));
        let footer = Footer {
            metadata: metadata.map_err(FormatError::Damaged)??,
            checksums,
            length: Footer::length(tail),
        };
        match (footer.value(FORMAT_KEY), &footer.checksums) {
            (Some("1"), None) | (Some("2" | "3" | "4" | FORMAT_VERSION), Some(_)) => {}
            (Some("1" | "2" | "3" | "4" | FORMAT_VERSION), _) => {
                return Err(FormatError::damaged("its checksums are missing"));
            }
            (Some(other), _) => return Err(FormatError::Version(other.to_owned())),
            (None, _) => return Err(FormatError::damaged("these are not records")),
        }
        if footer.metadata.file_metadata().schema().get_fields()
            != &SCHEMA.root_schema().get_fields()[..footer.columns()]
        {
            return Err(FormatError::damaged("these are not records"));
        }
        Ok(footer)
    }

    /// The checksummed sectors of the file, which has `size` bytes. `None` if it has no indexes.
    pub(crate) fn sectors(&self, size: u64) -> Option<Sectors> {
        self.value(SECTORS_KEY).filter(|value| value.parse() == Ok(SECTOR_BYTES))?;
        let with_checksums = size.checked_sub(self.length)?;
        let count = with_checksums.div_ceil(SECTOR_BYTES + CHECKSUM_BYTES);
        Some(Sectors { end: with_checksums.checked_sub(count * CHECKSUM_BYTES)? })
    }

    /// How many of today's columns the file has.
    pub(crate) fn columns(&self) -> usize {
        match self.value(FORMAT_KEY) {
            Some("1") => VERSION_1_COLUMN_COUNT,
            Some(FORMAT_VERSION) => COLUMN_COUNT,
            _ => VERSION_2_COLUMN_COUNT,
        }
    }

    /// Whether the file is of version 1, whose records do not say which connection they resume.
    pub fn is_version_1(&self) -> bool {
        self.value(FORMAT_KEY) == Some("1")
    }

    pub fn check_path(&self, path: &str) -> Result<(), FormatError> {
        FormatError::check_path(self.value(PATH_KEY), path)
    }

    pub(crate) fn check_chunk(
        &self,
        row_group: usize,
        column: usize,
        chunk: &[u8],
    ) -> Result<(), FormatError> {
        let index = row_group * self.metadata.file_metadata().schema_descr().num_columns() + column;
        if self.checksums.as_ref().is_some_and(|all| all.get(index) != Some(&crc32fast::hash(chunk))) {
            let name = &SCHEMA.column(column).path().parts()[0].clone();
            return Err(FormatError::damaged(format!("the checksum of {name} is wrong")));
        }
        Ok(())
    }

    /// The minutes in which the file has a summary. Version 1 does not say.
    pub fn minutes(&self) -> impl Iterator<Item = Range<u64>> {
        self.value(MINUTES_KEY).unwrap_or_default().split(' ').filter_map(|range| {
            let (start, end) = range.split_once("..")?;
            Some(start.parse().ok()?..end.parse().ok()?)
        })
    }

    /// `None` if the file can have legs, and does not say of which NATs.
    pub fn nat_ranges(&self) -> Result<Option<NatRanges>, FormatError> {
        let text = self.value(NATS_KEY).or((self.columns() < COLUMN_COUNT).then_some(""));
        let parse =
            |text| NatRanges::parse(text).ok_or_else(|| FormatError::damaged("its NATs are no prefixes"));
        text.map(parse).transpose()
    }

    fn value(&self, key: &str) -> Option<&str> {
        let entries = self.metadata.file_metadata().key_value_metadata()?;
        entries.iter().find(|entry| entry.key == key)?.value.as_deref()
    }
}

/// A file's pages and indexes, cut into stretches of [`SECTOR_BYTES`]. A CRC-32 of each follows the last.
#[derive(Clone, Copy)]
pub struct Sectors {
    end: u64,
}

impl Sectors {
    pub fn end(self) -> u64 {
        self.end
    }

    /// The whole sectors that hold `range`, if any do.
    pub fn around(self, range: &Range<u64>) -> Option<Range<u64>> {
        (range.start <= range.end && range.end <= self.end).then(|| {
            range.start - range.start % SECTOR_BYTES..range.end.next_multiple_of(SECTOR_BYTES).min(self.end)
        })
    }

    /// Where the checksums of these whole sectors lie.
    pub fn checksums_of(self, whole: &Range<u64>) -> Range<u64> {
        let [start, end] =
            [whole.start, whole.end].map(|at| self.end + at.div_ceil(SECTOR_BYTES) * CHECKSUM_BYTES);
        start..end
    }

    pub fn check(whole: &[u8], checksums: &[u8]) -> Result<(), FormatError> {
        let is_intact = Sectors::checksums(whole).eq(checksums.iter().copied());
        if is_intact {
            Ok(())
        } else {
            Err(FormatError::damaged("the checksum of a page or an index is wrong"))
        }
    }

    fn checksums(whole: &[u8]) -> impl Iterator<Item = u8> {
        whole.chunks(SECTOR_BYTES as usize).flat_map(|sector| crc32fast::hash(sector).to_le_bytes())
    }
}

/// What a new file says about itself. `minutes` are in order.
pub fn key_values(path: &str, minutes: &[u64], nats: &NatRanges, is_indexed: bool) -> Vec<KeyValue> {
    let runs = minutes.chunk_by(|minute, next| minute + 1 == *next);
    let ranges: Vec<_> = runs.map(|run| format!("{}..{}", run[0], run[0] + run.len() as u64)).collect();
    [(FORMAT_KEY, FORMAT_VERSION.to_owned()), (PATH_KEY, path.to_owned()), (MINUTES_KEY, ranges.join(" "))]
        .into_iter()
        .chain([(NATS_KEY, nats.to_string())])
        .chain(is_indexed.then(|| (SECTORS_KEY, SECTOR_BYTES.to_string())))
        .map(|(key, value)| KeyValue::new(key.to_owned(), value))
        .collect()
}

/// Puts the checksums into a finished file.
pub fn insert_checksums(file: &mut Vec<u8>, chunks: &[u32], is_indexed: bool) {
    let footer_start = split_thrift(file).expect("the file is finished").0.len();
    let sectors = Vec::from_iter(Sectors::checksums(if is_indexed { &file[..footer_start] } else { &[] }));
    let numbers = chunks.iter().copied().chain([chunks.len() as u32]).flat_map(u32::to_le_bytes);
    let checked = [&numbers.collect::<Vec<_>>(), MAGIC, &file[footer_start..]].concat();
    file.truncate(footer_start);
    file.reserve_exact(sectors.len() + 4 + checked.len());
    file.extend(sectors);
    file.extend(crc32fast::hash(&checked).to_le_bytes());
    file.extend(checked);
}

/// Checks the footer, and returns the chunks' checksums. `before` is `tail` up to the magic word.
fn verify(tail: &[u8], before: &[u8]) -> Result<Vec<u32>, FormatError> {
    let verified = || {
        let (rest, count) = split_last_number(before)?;
        let (rest, chunks) = split_last(rest, 4 * count as usize)?;
        let is_intact = split_last_number(rest)?.1 == crc32fast::hash(&tail[rest.len()..]);
        is_intact.then(|| chunks.as_chunks().0.iter().map(|&bytes| u32::from_le_bytes(bytes)).collect())
    };
    verified().ok_or_else(|| FormatError::damaged("its footer's checksum is wrong"))
}

/// What precedes Parquet's footer, and that footer without its length and magic word.
fn split_thrift(tail: &[u8]) -> Option<(&[u8], &[u8])> {
    let (rest, length) = split_last_number(tail.strip_suffix(PARQUET_MAGIC)?)?;
    split_last(rest, length as usize)
}

fn split_last(bytes: &[u8], length: usize) -> Option<(&[u8], &[u8])> {
    Some(bytes.split_at(bytes.len().checked_sub(length)?))
}

fn split_last_number(bytes: &[u8]) -> Option<(&[u8], u32)> {
    bytes.split_last_chunk().map(|(rest, &number)| (rest, u32::from_le_bytes(number)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_file_has_no_version_whose_readers_take_a_negative_count_for_null() {
        let values = key_values("path", &[0], &NatRanges::default(), false);
        let version = values.into_iter().find(|pair| pair.key == FORMAT_KEY).and_then(|pair| pair.value);
        assert!(version.unwrap().parse::<u8>().unwrap() > 3);
    }
}
