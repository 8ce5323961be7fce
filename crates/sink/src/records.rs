//! Fetches record files.

use crosstap_export::{FileBytes, Footer, FormatError, Labels, RecordFile, SMALL_FILE_BYTES, layout};
use crosstap_record::Record;

use crate::store::FileParts;
use crate::{Sink, SinkError, off_thread};

/// The first request for a file asks for this much of its end. That holds the footer of up to a dozen row groups.
const TAIL_BYTES: u64 = 64 << 10;
/// The checksums before a footer take less than one part in this many, and a request for it leaves room for them.
const FOOTER_BYTES_PER_CHECKSUM_BYTE: u64 = 8;

/// Calls `each` with every record in the sink. Tap ids follow `labels`, which gains the taps that it lacks.
pub async fn read_records(
    sink: &Sink,
    labels: &mut Labels,
    mut each: impl FnMut(Record),
) -> Result<(), SinkError> {
    for path in sink.list(layout::RECORDS).await?.iter().filter(|path| path.ends_with(".parquet")) {
        let file = sink.record_file(path).await?;
        file.decode_all(labels, &mut each).map_err(|error| sink.unreadable(path, error))?;
    }
    Ok(())
}

impl Sink {
    /// Refuses a file that was written under another path.
    pub async fn record_file(&self, path: &str) -> Result<RecordFile, SinkError> {
        let file = RecordFile::open(self.get(path).await?);
        file.and_then(|file| file.footer().check_path(path).map(|()| file))
            .map_err(|error| self.unreadable(path, error))
    }

    /// Like [`Sink::record_file`], but fetches only the footer, and other parts as they are needed. Both this and the
    /// file's methods block, so call them [`off_thread`].
    pub fn record_file_in_parts(&self, path: &str) -> Result<RecordFile, FormatError> {
        let (footer, mut parts) = self.open_at_footer(path)?;
        footer.check_path(path)?;
        if parts.size() <= SMALL_FILE_BYTES {
            parts.extend_tail(SMALL_FILE_BYTES).map_err(FormatError::Unavailable)?;
        }
        Ok(RecordFile::with_footer(footer, parts))
    }

    /// Reads little more of a record file than its footer.
    pub async fn footer(&self, path: &str) -> Result<Footer, SinkError> {
        let (sink, own_path) = (self.clone(), path.to_owned());
        let footer = off_thread(move || sink.open_at_footer(&own_path).map(|(footer, _)| footer));
        footer.await.map_err(|error| self.unreadable(path, error))
    }

    fn open_at_footer(&self, path: &str) -> Result<(Footer, FileParts), FormatError> {
        let mut parts = self.open_parts(path, TAIL_BYTES).map_err(FormatError::Unavailable)?;
        loop {
            let length = Footer::length(parts.tail()).min(parts.size());
            if length <= parts.tail().len() as u64 {
                return Ok((Footer::parse(parts.tail())?, parts));
            }
            let with_checksums = length + length / FOOTER_BYTES_PER_CHECKSUM_BYTE;
            parts.extend_tail(with_checksums).map_err(FormatError::Unavailable)?;
        }
    }
}
