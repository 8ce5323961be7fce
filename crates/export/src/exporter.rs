//! Encodes each worker's records and summaries, and joins them into a commit's files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::TapId;
use crosstap_record::{Bare, Booking, DebtNews, LateGap, LinkBooking, Record, RecordBatch, TrackerOutput};
use crosstap_timing::CaptureTime;

use crate::batches::{BareBatches, Common, Taker};
use crate::encode::{LevelBuffers, RowGroup, RowGroupBuilder, write_file};
use crate::layout::DAY_MINUTES;
use crate::summary::{GapMinutes, PausedMinutes, PausedShard, Summariser, commit_file};
use crate::{ExportFile, Labels, NatRanges, late_gaps, layout};

/// Encodes one worker's records as they come.
pub struct Exporter {
    batches: BareBatches,
    writer: ChunkWriter,
}

struct ChunkWriter {
    labels: Arc<Labels>,
    /// The unfinished row groups, by the day of the records' `last_seen` and by [`Shape`].
    open: BTreeMap<u64, [Option<Box<RowGroupBuilder>>; 3]>,
    scratch: LevelBuffers,
    summariser: Summariser,
    gaps: GapMinutes,
    pauses: PausedMinutes,
    chunk: ExportChunk,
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
        let writer = ChunkWriter {
            labels,
            open: Default::default(),
            scratch: LevelBuffers::default(),
            summariser: Summariser::default(),
            gaps: GapMinutes::default(),
            pauses: PausedMinutes::default(),
            chunk: ExportChunk::default(),
        };
        Exporter { batches: BareBatches::default(), writer }
    }

    /// Lets the summaries' tables take `bytes` until the next cut. Among a hundred taps, a table without room for all
    /// pairs has to encode and decode a row for nearly every booking.
    pub fn allow_summaries(&mut self, bytes: usize) {
        self.writer.summariser.room_bytes = bytes;
    }

    /// `labels` must keep the earlier taps' names in their order.
    pub fn set_labels(&mut self, labels: Arc<Labels>) {
        self.batches.drain(&mut self.writer);
        // The summaries' rows are keyed by numbers that only the present labels explain.
        self.writer.summariser.encode_all(&self.writer.labels);
        if !labels.nat_names().eq(self.writer.labels.nat_names()) {
            self.writer.finish_row_groups();
        }
        self.writer.chunk.nats.add(self.writer.labels.groups().nats().declared());
        self.writer.labels = labels;
    }

    /// Notes for the reports that the feed of `tap`, which must be in the labels, was missing.
    pub fn note_gap(&mut self, tap: TapId, gap: Range<CaptureTime>) {
        self.writer.gaps.note(tap, gap);
    }

    /// Notes a gap for the readers of the records that have left. Its tap must be in the labels.
    pub fn note_late_gap(&mut self, gap: &LateGap) {
        let file = late_gaps::file(&gap.at(self.writer.labels.tap_name(gap.tap).to_owned()));
        self.writer.chunk.late_gaps.insert(file.path.clone(), file);
    }

    /// Notes for the reports that a shard was paused.
    pub fn note_pause(&mut self, shard: PausedShard, span: Range<CaptureTime>) {
        self.writer.pauses.note(shard, span);
    }

    /// Books traffic that a pause has made partial. It goes into no row.
    pub fn book_cut_by_pause(&mut self, booking: &Booking) {
        self.writer.pauses.book_cut(booking);
    }

    /// The memory that the exporter holds, including its encoded records. A cut releases all of it.
    pub fn memory_bytes(&self) -> usize {
        let ChunkWriter { open, scratch, summariser, chunk, .. } = &self.writer;
        let open: usize = open.values().flatten().flatten().map(|builder| builder.memory_bytes()).sum();
        self.batches.memory_bytes()
            + open
            + summariser.memory_bytes()
            + scratch.memory_bytes()
            + chunk.memory_bytes()
    }

    /// Takes everything that was pushed since the last cut.
    pub fn cut(&mut self) -> ExportChunk {
        self.batches.drain(&mut self.writer);
        self.writer.finish_row_groups();
        let ChunkWriter { labels, summariser, gaps, pauses, chunk, .. } = &mut self.writer;
        chunk.summaries = std::mem::take(summariser).finish(labels);
        chunk.nats.add(labels.groups().nats().declared());
        chunk.gaps = gaps.cut(labels);
        chunk.pauses = pauses.cut().collect();
        std::mem::take(chunk)
    }
}

/// Every tap that a record or a booking names must be in the labels.
impl TrackerOutput for Exporter {
    fn write(&mut self, batch: &RecordBatch) {
        // Narrow rows may wait for the cut, where a panic would end the process and not just stop a shard.
        for (rows, missing_taps) in batch.narrow_runs() {
            let highest = rows.iter().fold([0; 8], |most: [TapId; 8], row| {
                let taps = row.route();
                std::array::from_fn(|at| most[at].max(taps[at]))
            });
            let highest = highest.iter().filter(|_| !rows.is_empty()).chain(missing_taps).max();
            highest.inspect(|&&tap| _ = self.writer.labels.name_ids(tap));
            if self.writer.labels.has_nats() {
                self.batches.push(rows, missing_taps, &mut self.writer, |writer, row| {
                    writer.labels.leg([row.client().0, row.server().0], row.all_taps())
                });
            } else {
                self.batches.push(rows, missing_taps, &mut self.writer, |_, _| None);
            }
        }
        for record in batch.wide() {
            let nat =
                if self.writer.labels.has_nats() { self.writer.labels.leg_of(record) } else { record.nat };
            self.writer.summariser.note_record(record, 1, &self.writer.labels);
            self.writer
                .write_like(record, |builder, labels, scratch| builder.push(record, nat, labels, scratch));
        }
    }

    fn book(&mut self, booking: &Booking) {
        self.writer.summariser.book(booking, &self.writer.labels);
    }

    fn book_links(&mut self, booking: &LinkBooking) {
        self.writer.summariser.book_links(booking, &self.writer.labels);
    }

    fn note_debt(&mut self, tap: TapId, news: DebtNews) {
        self.writer.gaps.note_debt(tap, news);
    }
}

impl ChunkWriter {
    fn finish_row_groups(&mut self) {
        let ChunkWriter { labels, open, scratch, chunk, .. } = self;
        let mut scratch = std::mem::take(scratch);
        for (day, builders) in std::mem::take(open) {
            let finished = builders.into_iter().flatten().map(|builder| builder.finish(labels, &mut scratch));
            chunk.row_groups.extend(finished.map(|row_group| (day, row_group)));
        }
    }

    /// Lets `write` add to the row group of records that have the shape and the minute of `like`.
    #[inline]
    fn write_like<T>(
        &mut self,
        like: &Record,
        write: impl FnOnce(&mut RowGroupBuilder, &Labels, &mut LevelBuffers) -> T,
    ) -> T {
        let minute = layout::minute_of(like.last_seen);
        let day = minute / DAY_MINUTES;
        self.chunk.record_minutes.insert(minute);
        let open = &mut self.open.entry(day).or_default()[Shape::of(like) as usize];
        let builder = open.get_or_insert_with(|| RowGroupBuilder::new(&self.labels));
        let written = write(builder, &self.labels, &mut self.scratch);
        if let Some(full) = open.take_if(|builder| builder.is_full()) {
            self.chunk.row_groups.push((day, full.finish(&self.labels, &mut self.scratch)));
        }
        written
    }
}

impl Taker for ChunkWriter {
    fn rows(&mut self, mut rows: &[Bare], common: &Common) {
        let like = common.record(&rows[0]);
        self.summariser.book_bare_endpoints(&like, rows, &self.labels);
        while rows.first().is_some_and(|row| !row.shape.is_only_booking) {
            let written = self.write_like(&like, |builder, labels, scratch| {
                builder.push_narrow(&like, rows, labels, scratch)
            });
            rows = &rows[written..];
        }
    }

    fn route(&mut self, like: &Bare, connections: u32, common: &Common) {
        self.summariser.book_bare_taps(like, &common.record(like), connections, &self.labels);
    }
}

/// One worker's encoded records between two cuts.
#[derive(Default)]
pub struct ExportChunk {
    /// The finished row groups, each with its day.
    row_groups: Vec<(u64, RowGroup)>,
    /// The minutes in which the records ended.
    record_minutes: BTreeSet<u64>,
    /// Of all NATs that were declared meanwhile.
    nats: NatRanges,
    /// Summary files with their minutes.
    summaries: Vec<(u64, Vec<u8>)>,
    /// Each minute's summary file of only the taps' gaps.
    gaps: Vec<(u64, Vec<u8>)>,
    /// Each minute's summary file of only the shards' pauses.
    pauses: Vec<(u64, Vec<u8>)>,
    /// By their paths, since many shards find the same.
    late_gaps: BTreeMap<String, ExportFile>,
}

impl ExportChunk {
    /// Its records, as they will lie in their files.
    pub fn encoded_records(&self) -> impl Iterator<Item = &[u8]> {
        self.row_groups.iter().map(|(_, row_group)| &row_group.bytes[..])
    }

    pub fn records(&self) -> u64 {
        self.row_groups.iter().map(|(_, row_group)| row_group.rows as u64).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        let summaries = self.summaries.iter().map(|(_, file)| file.len());
        self.row_groups.iter().map(|(_, row_group)| row_group.memory_bytes()).chain(summaries).sum()
    }
}

/// Joins one commit's chunks into files. `name` is unique to the commit.
///
/// Gaps go into the commit's summary of their minute. Where it has none they go into a health file, which
/// stands for no records. Pauses always get such a file, so that a listing shows them.
pub fn seal(name: &str, chunks: Vec<ExportChunk>) -> Vec<ExportFile> {
    seal_in_parts(name, chunks, usize::MAX)
}

/// Like [`seal`], but makes a record file for about every `part_bytes`, as far as there are chunks for that.
pub fn seal_in_parts(name: &str, mut chunks: Vec<ExportChunk>, part_bytes: usize) -> Vec<ExportFile> {
    let mut health = BTreeMap::<u64, Vec<Vec<u8>>>::new();
    let gaps: Vec<_> = chunks.iter_mut().flat_map(|chunk| std::mem::take(&mut chunk.gaps)).collect();
    for (minute, file) in gaps {
        match chunks.iter_mut().find(|chunk| chunk.summaries.iter().any(|(own, _)| *own == minute)) {
            Some(chunk) => chunk.summaries.push((minute, file)),
            None => health.entry(minute).or_default().push(file),
        }
    }
    let health_file = |(minute, files)| commit_file(minute, &format!("{name}.health"), files);
    let mut pauses = BTreeMap::<u64, Vec<Vec<u8>>>::new();
    for (minute, file) in chunks.iter_mut().flat_map(|chunk| std::mem::take(&mut chunk.pauses)) {
        pauses.entry(minute).or_default().push(file);
    }
    let pause_file = |(minute, files)| commit_file(minute, &format!("{name}{}", layout::PAUSED), files);
    let part_name = |index| if index == 0 { name.to_owned() } else { format!("{name}-{index}") };
    let late_gaps =
        BTreeMap::from_iter(chunks.iter_mut().flat_map(|chunk| std::mem::take(&mut chunk.late_gaps)));
    (in_parts(chunks, part_bytes).into_iter().enumerate())
        .flat_map(|(index, chunks)| seal_counted(&part_name(index), chunks))
        .chain(late_gaps.into_values())
        .chain(health.into_iter().map(health_file))
        .chain(pauses.into_iter().map(pause_file))
        .collect()
}

/// Deals the chunks out evenly. The first part gets all summaries, which are much smaller when they are merged.
fn in_parts(mut chunks: Vec<ExportChunk>, part_bytes: usize) -> Vec<Vec<ExportChunk>> {
    let summaries = chunks.iter_mut().flat_map(|chunk| std::mem::take(&mut chunk.summaries)).collect();
    let bytes = |chunks: &[ExportChunk]| chunks.iter().map(ExportChunk::memory_bytes).sum::<usize>();
    let count = (bytes(&chunks) + part_bytes / 2) / part_bytes;
    let mut parts = Vec::from_iter((0..count.min(chunks.len()).max(1)).map(|_| Vec::new()));
    for chunk in chunks {
        parts.iter_mut().min_by_key(|part| bytes(part)).expect("there is a part").push(chunk);
    }
    parts[0].push(ExportChunk { summaries, ..ExportChunk::default() });
    parts
}

/// A record file for each day that records ended in, so that a day can be removed alone, and a summary file for each
/// minute that they ended in or that has bookings. Only the former share the record files' name.
fn seal_counted(name: &str, chunks: Vec<ExportChunk>) -> Vec<ExportFile> {
    let (mut days, mut record_minutes) = (BTreeMap::<u64, Vec<RowGroup>>::new(), BTreeSet::new());
    let (mut minutes, mut nats) = (BTreeMap::<u64, Vec<Vec<u8>>>::new(), NatRanges::default());
    for chunk in chunks {
        nats.merge(chunk.nats);
        chunk
            .row_groups
            .into_iter()
            .for_each(|(day, row_group)| days.entry(day).or_default().push(row_group));
        record_minutes.extend(chunk.record_minutes);
        chunk.summaries.into_iter().for_each(|(minute, file)| minutes.entry(minute).or_default().push(file));
    }
    record_minutes.iter().for_each(|&minute| _ = minutes.entry(minute).or_default());
    let records = days.into_iter().map(|(day, row_groups)| {
        let own: Vec<u64> =
            record_minutes.range(day * DAY_MINUTES..(day + 1) * DAY_MINUTES).copied().collect();
        let has_summary_only = |minute| minutes.contains_key(&minute) && !record_minutes.contains(&minute);
        let path = layout::RecordPath::new(name, own[0]..own[own.len() - 1] + 1, has_summary_only).path;
        ExportFile { bytes: write_file(&path, &own, &nats, row_groups), path }
    });
    let records: Vec<_> = records.collect();
    let summary = |(minute, files)| {
        let suffix = if record_minutes.contains(&minute) { "" } else { layout::WITHOUT_RECORDS };
        commit_file(minute, &format!("{name}{suffix}"), files)
    };
    records.into_iter().chain(minutes.into_iter().map(summary)).collect()
}
