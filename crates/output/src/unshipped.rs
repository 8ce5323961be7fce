//! Tells from a sink's cursors that a target lacks records.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use crosstap_export::Problem;
use crosstap_export::layout::{RecordPath, is_nodes_commit};
use crosstap_sink::{RecordWalk, ShipperCursor, Sink, SinkError, WalkOrder, folder_of};

use crate::Destination;

/// A node's file that is younger may be on its way.
pub const SHIPPING_TIME: Duration = Duration::from_secs(30);

impl Destination {
    /// The newest file with records of `minutes` for which no shipper to this target has a receipt. `None` also if the sink
    /// knows no such shipper.
    pub(crate) async fn newest_unshipped(
        &self,
        sink: &Sink,
        minutes: Range<u64>,
    ) -> Result<Option<Problem>, SinkError> {
        let cursors = ShipperCursor::of_target(sink, &self.shipper_name()).await?;
        let mut files = RecordWalk::new(sink, minutes, WalkOrder::NewestFirst);
        let (mut folder, mut delivered) = (String::new(), Vec::new());
        while !cursors.is_empty()
            && let Some(file) = files.next().await?
        {
            if folder != folder_of(&file.path) {
                folder = folder_of(&file.path).into();
                delivered =
                    futures::future::try_join_all(cursors.iter().map(|cursor| cursor.delivered(&folder)))
                        .await?;
            }
            if !delivered.iter().any(|paths| paths.contains(&file.path))
                && is_older(sink, &file, SystemTime::now() - SHIPPING_TIME).await?
            {
                let text =
                    "it has not been shipped, so the table lacks its records, and may lack earlier ones";
                return Ok(Some(sink.problem(&file.path, text)));
            }
        }
        Ok(None)
    }
}

/// Whether the file was written before `time`. One of `analyze` always counts so, since nothing follows that as it writes.
pub async fn is_older(sink: &Sink, file: &RecordPath, time: SystemTime) -> Result<bool, SinkError> {
    Ok(!is_nodes_commit(&file.name) || sink.modified(&file.path).await? < time)
}
