//! Keeps retention in a new sink from deleting what is copied there, before it knows the old sink's shippers.

use crosstap_export::ExportFile;

use crate::shippers::SHIPPERS;
use crate::{Expired, FileKind, Sink, SinkError};

/// The files that show which shippers a sink has. Their receipts are too many to be among them.
pub struct ShipperList(Vec<ExportFile>);

impl ShipperList {
    pub async fn read(sink: &Sink) -> Result<ShipperList, SinkError> {
        let mut files = Vec::new();
        for folder in sink.folders(SHIPPERS).await? {
            let mut paths = sink.entries(&folder).await?.files;
            if paths.is_empty() {
                // Its registration has vanished, and only its receipts show it.
                paths.extend(sink.list(&folder).await?.pop());
            }
            for path in paths {
                files.push(ExportFile { bytes: sink.get(&path).await?, path });
            }
        }
        Ok(ShipperList(files))
    }

    /// Registers the shippers in a `new` sink, where they then await every file.
    pub async fn carry_to(self, new: &Sink) -> Result<(), SinkError> {
        for ExportFile { path, bytes } in self.0 {
            match new.modified(&path).await {
                Err(error) if error.is_not_found() => new.put(&path, bytes).await?,
                found => _ = found?,
            }
        }
        Ok(())
    }
}

/// For a move in the minute `present`, from a sink whose shippers cannot be read. Earlier records then count as that young.
pub async fn hold_copied_records(new: &Sink, present: u64) -> Result<(), SinkError> {
    Expired::hold(new, FileKind::Records, 0..present + 1, present).await
}
