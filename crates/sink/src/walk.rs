//! Walks the folders of a range of minutes.

use std::ops::Range;

use crosstap_export::layout::{
    LONG_RECORDS, RECORDS, RecordPath, folder_minutes, folder_range, minute_folder,
};

use crate::{Sink, SinkError};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WalkOrder {
    #[default]
    OldestFirst,
    NewestFirst,
}

/// Finds the minutes within a range that have a folder, and lists no more than it must.
pub struct MinuteWalk {
    sink: Sink,
    root: String,
    minutes: Range<u64>,
    order: WalkOrder,
    /// Folders with their minutes, the next one last.
    pending: Vec<(String, Range<u64>)>,
}

impl MinuteWalk {
    pub fn new(sink: &Sink, root: &str, minutes: Range<u64>, order: WalkOrder) -> MinuteWalk {
        let pending = vec![(root.to_owned(), 0..u64::MAX)];
        MinuteWalk { sink: sink.clone(), root: root.into(), minutes, order, pending }
    }

    pub async fn next(&mut self) -> Result<Option<u64>, SinkError> {
        while let Some((folder, minutes)) = self.pending.pop() {
            if minutes.end - minutes.start == 1 {
                return Ok(Some(minutes.start));
            }
            let mut folders = self.sink.folders(&folder).await?;
            if self.order == WalkOrder::OldestFirst {
                folders.reverse();
            }
            for folder in folders {
                let minutes = folder_minutes(&folder[self.root.len() + 1..]);
                self.pending
                    .extend(Some(folder).zip(minutes.filter(|minutes| overlap(minutes, &self.minutes))));
            }
        }
        Ok(None)
    }

    /// Passes over empty folders, which expiry by age leaves behind.
    pub async fn next_with_files(&mut self) -> Result<Option<u64>, SinkError> {
        while let Some(minute) = self.next().await? {
            if !self.sink.list(&minute_folder(&self.root, minute)).await?.is_empty() {
                return Ok(Some(minute));
            }
        }
        Ok(None)
    }
}

/// Finds the record files that may hold a `last_seen` within a range of minutes, roughly in time order.
pub struct RecordWalk {
    usual: MinuteWalk,
    long: MinuteWalk,
    minutes: Range<u64>,
    /// The next one last.
    files: Vec<RecordPath>,
}

impl RecordWalk {
    pub fn new(sink: &Sink, minutes: Range<u64>, order: WalkOrder) -> RecordWalk {
        let [usual, long] = [RECORDS, LONG_RECORDS]
            .map(|root| MinuteWalk::new(sink, root, folder_range(root, &minutes), order));
        RecordWalk { usual, long, minutes, files: Vec::new() }
    }

    pub async fn next(&mut self) -> Result<Option<RecordPath>, SinkError> {
        for walk in [&mut self.usual, &mut self.long] {
            while self.files.is_empty()
                && let Some(minute) = walk.next().await?
            {
                let paths = walk.sink.list(&minute_folder(&walk.root, minute)).await?;
                let files = paths.iter().filter_map(|path| RecordPath::parse(path));
                self.files = files.filter(|file| overlap(&file.minutes, &self.minutes)).collect();
                if walk.order == WalkOrder::OldestFirst {
                    self.files.reverse();
                }
            }
        }
        Ok(self.files.pop())
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}
