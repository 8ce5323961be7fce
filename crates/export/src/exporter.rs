//! From a worker's records to a commit's files.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crosstap_record::Record;
use serde::{Deserialize, Serialize};

use crate::encode::{RowGroup, RowGroupBuilder, Scratch, write_file};
use crate::{Labels, layout};

/// A finished file, and its path relative to the sink.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportFile {
    pub path: String,
    pub bytes: Bytes,
}

/// Encodes one worker's records as they come.
pub struct Exporter {
    labels: Arc<Labels>,
    /// By [`Shape`].
    open: [Option<Box<RowGroupBuilder>>; 3],
    scratch: Scratch,
    chunk: Chunk,
}

/// Records of one shape share row groups, so that most of their columns are constant.
enum Shape {
    Unanswered,
    Handshake,
    Data,
}

impl Shape {
    fn of(record: &Record) -> Shape {
        if record.c2s.bytes > 0 || record.s2c.bytes > 0 {
            Shape::Data
        } else if record.s2c.sightings > 0 {
            Shape::Handshake
        } else {
            Shape::Unanswered
        }
    }
}

impl Exporter {
    pub fn new(labels: Arc<Labels>) -> Exporter {
        Exporter { labels, open: Default::default(), scratch: Scratch::default(), chunk: Chunk::default() }
    }

    /// `labels` must keep the earlier taps and the prefix groups as they were.
    pub fn set_labels(&mut self, labels: Arc<Labels>) {
        self.labels = labels;
    }

    /// Every tap that `record` names must be in the labels.
    pub fn push(&mut self, record: &Record) {
        let minute = layout::minute_of(record.last_seen_us);
        self.chunk.minutes = Some(join(self.chunk.minutes.take(), minute..minute + 1));
        let open = &mut self.open[Shape::of(record) as usize];
        open.get_or_insert_with(RowGroupBuilder::new).push(record, &self.labels, &mut self.scratch);
        if let Some(full) = open.take_if(|builder| builder.is_full()) {
            self.chunk.row_groups.push(full.finish(&self.labels, &mut self.scratch));
        }
    }

    /// Includes the encoded records. A cut releases all of it.
    pub fn memory_bytes(&self) -> usize {
        let open: usize = self.open.iter().flatten().map(|builder| builder.memory_bytes()).sum();
        open + self.scratch.memory_bytes() + self.chunk.memory_bytes()
    }

    /// Takes everything that was pushed since the last cut.
    pub fn cut(&mut self) -> Chunk {
        let mut scratch = std::mem::take(&mut self.scratch);
        for builder in self.open.iter_mut().filter_map(Option::take) {
            self.chunk.row_groups.push(builder.finish(&self.labels, &mut scratch));
        }
        std::mem::take(&mut self.chunk)
    }
}

/// One worker's encoded records between two cuts.
#[derive(Default)]
pub struct Chunk {
    row_groups: Vec<RowGroup>,
    minutes: Option<Range<u64>>,
}

impl Chunk {
    pub fn records(&self) -> u64 {
        self.row_groups.iter().map(|row_group| row_group.rows as u64).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.row_groups.iter().map(RowGroup::memory_bytes).sum()
    }
}

/// Joins one commit's chunks into its files; there are none without records. `name` is unique to the commit.
pub fn seal(name: &str, chunks: Vec<Chunk>) -> Vec<ExportFile> {
    let spans = chunks.iter().filter_map(|chunk| chunk.minutes.clone());
    let Some(minutes) = spans.reduce(|all, span| join(Some(all), span)) else { return Vec::new() };
    let row_groups = chunks.into_iter().flat_map(|chunk| chunk.row_groups).collect();
    vec![ExportFile { path: layout::record_path(name, minutes), bytes: write_file(row_groups) }]
}

fn join(all: Option<Range<u64>>, span: Range<u64>) -> Range<u64> {
    all.map_or(span.clone(), |all| all.start.min(span.start)..all.end.max(span.end))
}
