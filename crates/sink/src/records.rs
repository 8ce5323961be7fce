//! Fetches record files.

use crosstap_export::{Footer, Labels, RecordFile, layout};
use crosstap_record::Record;

use crate::{Sink, SinkError};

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

    /// Reads little more of a record file than its footer.
    pub async fn footer(&self, path: &str) -> Result<Footer, SinkError> {
        let mut wanted_bytes = 1 << 16;
        loop {
            let tail = self.get_tail(path, wanted_bytes).await?;
            match Footer::parse(&tail) {
                Err(_) if tail.len() as u64 == wanted_bytes => wanted_bytes *= 8,
                footer => return footer.map_err(|error| self.unreadable(path, error)),
            }
        }
    }
}
