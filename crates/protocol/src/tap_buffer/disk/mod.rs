//! The buffer's use of the tap's disk: which batches go there, which slices leave memory, and when they come back.
//!
//! The driver does one [`ReadJob`] and one [`WriteJob`] at a time, on threads that nothing waits for. Exactly-once needs nothing
//! new: a shard takes a tap's time only in order and only once, wherever a slice has been meanwhile. A disk that is too slow to
//! read makes the tap lag, as a narrow link does.

mod inheritance;
mod jobs;
mod note;
mod noting;
mod paging;
mod release;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use crosstap_slice::{Batch, Slice};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND, SteadyTime};
use inheritance::Inheritance;
pub use jobs::{BatchId, BatchList, BatchRead, BatchWrite, ReadFault, ReadJob, Release, WriteJob};
pub use note::{BootTime, Note};
use release::Stray;

use super::{ShardQueue, TapBuffer, cost_bytes};

/// A batch is written once it has waited so long for an answer. A commit at full load takes less.
const WRITE_AFTER: Micros = Micros::from_secs(5);
/// If a read takes this long, or reads fail for so long, the tap goes on without what only the disk has. The default `max-lag` is a little longer.
const HUNG_AFTER: Micros = Micros::from_secs(20);
const RETRY_AFTER: Micros = SECOND;
/// Slices that only wait to be kept may take this much, and no more than half of the buffer's size. It is 10 s of a full tap.
const KEEP_QUEUE_BYTES: u64 = 256 << 20;

/// What a buffer has a disk for.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUse {
    /// Slices wait there for their answers, and are sent from there by this agent or a later one. Only for a live feed.
    pub waits: bool,
    /// Every batch is written, to be kept.
    pub keeps: bool,
}

#[derive(Default)]
pub(super) struct Disk {
    usage: DiskUse,
    /// The batches that may yet be written, oldest first.
    unwritten: VecDeque<Unwritten>,
    /// The cost of their slices.
    queued_bytes: u64,
    /// Late gaps that the kept packets do not show yet, each with the end of the batch that has brought it.
    unmarked: Vec<(CaptureTime, Range<CaptureTime>)>,
    /// The batches up to here were yet to be written when the last write failed.
    failed_until: CaptureTime,
    /// Slices before this may be in a file that a later agent sends, so they cannot be called dropped.
    pub written_until: CaptureTime,
    /// The waiting batches that this feed sends, by their ends.
    stored: BTreeMap<CaptureTime, Stored>,
    /// Those of them that may have slices in memory too.
    resident: BTreeSet<CaptureTime>,
    /// The cost of all slices that are only on the disk.
    pub away_bytes: u64,
    /// `None` once it is settled.
    inheritance: Option<Inheritance>,
    inherited_packets: u64,
    /// All slices from here on are counted or pending.
    uncounted_until: CaptureTime,
    strays: VecDeque<Stray>,
    reading: Option<Reading>,
    read_began_at: SteadyTime,
    /// From the first to the latest of the reads that have failed in a row.
    failed_reads: Option<Range<SteadyTime>>,
    /// How many reads it has given up since the disk last had nothing that memory lacks.
    unreadable: u8,
    writing: Option<Writing>,
    /// Writes and releases take turns.
    writes_next: bool,
    write_retry_at: SteadyTime,
    /// As all shards' queues have it.
    holds_back: bool,
    is_flushing: bool,
}

struct Unwritten {
    /// It has its slices only while it is to be kept, and there is room.
    batch: Batch,
    slice_count: usize,
    pushed_at: SteadyTime,
}

struct Stored {
    id: BatchId,
    /// Of its slices that are only on the disk.
    away_packets: u64,
    away_bytes: u64,
    retry_at: SteadyTime,
    /// What there will be to do for it once the shards are past it.
    remains: Stray,
}

impl Stored {
    fn new(id: BatchId) -> Stored {
        Stored { id, away_packets: 0, away_bytes: 0, retry_at: SteadyTime::ZERO, remains: Stray::empty(id) }
    }
}

enum Reading {
    List,
    Batch { id: BatchId, shards: Vec<u16> },
    Stray(Stray),
}

impl Reading {
    fn id(&self) -> Option<BatchId> {
        match self {
            Reading::List => None,
            Reading::Batch { id, .. } => Some(*id),
            Reading::Stray(stray) => Some(stray.release.id),
        }
    }
}

#[allow(clippy::large_enum_variant, reason = "there is only one")]
enum Writing {
    Batch {
        unwritten: Unwritten,
        is_waiting: bool,
    },
    /// A write of a batch that has since turned out not to be this feed's to send.
    Void(Stray),
    Release(Stray),
}

impl Disk {
    /// Whether nothing may be sent yet, since an earlier agent's batches would have to go first.
    pub fn awaits_inheritance(&self) -> bool {
        self.inheritance.as_ref().is_some_and(|own| !own.is_late)
    }

    /// Call it for each slice that is not counted.
    pub fn note_uncounted(&mut self, step_start: CaptureTime) {
        self.uncounted_until = self.uncounted_until.max(step_start + MICROSECOND);
    }

    /// The start of the oldest file that may have the only copy of a slice that was not counted.
    fn unspooled_from(&self) -> CaptureTime {
        if self.inheritance.is_some() {
            return CaptureTime::ZERO;
        }
        let stored =
            self.stored.values().next().map(|stored| stored.id).filter(|id| id.from < self.uncounted_until);
        let read = self.reading.as_ref().and_then(Reading::id);
        let ids = self.strays.iter().map(|stray| stray.release.id).chain(stored).chain(read);
        ids.map(|id| id.from).min().unwrap_or(CaptureTime::MAX)
    }

    fn pop_unwritten(&mut self) -> Option<Unwritten> {
        self.unwritten.pop_front().inspect(|own| self.queued_bytes -= own.bytes())
    }
}

impl Unwritten {
    fn bytes(&self) -> u64 {
        self.batch.slices.iter().map(cost_bytes).sum()
    }
}

impl TapBuffer {
    /// Call it before anything else.
    pub fn use_disk(&mut self, usage: DiskUse) {
        assert!(self.hello.live || !usage.waits, "a recording can be read again");
        self.disk = Disk { usage, inheritance: usage.waits.then(Inheritance::default), ..Disk::default() };
    }

    /// Whether a message to or from a node can give rise to a job. Otherwise only a batch or the time can.
    pub fn depends_on_disk(&self) -> bool {
        !(self.disk.stored.is_empty() && self.disk.strays.is_empty()) || self.disk.awaits_inheritance()
    }

    /// Whether it will ask for a [list](ReadJob::List) again.
    pub fn is_listing(&self) -> bool {
        self.disk.inheritance.is_some()
    }

    /// Whether batches wait on the disk, and no node is in reach.
    pub fn is_in_outage(&self) -> bool {
        !(self.disk.stored.is_empty() || self.is_welcome_anywhere())
    }

    /// Whether the disk has refused a batch that still needs it.
    pub fn is_store_failing(&self) -> bool {
        let next = match &self.disk.writing {
            Some(Writing::Batch { unwritten, .. }) => Some(unwritten),
            _ => self.disk.unwritten.front(),
        };
        next.is_some_and(|next| next.batch.to <= self.disk.failed_until)
    }

    /// Gaps in the time of kept packets that their files do not show yet.
    pub fn unmarked_gaps(&self) -> impl Iterator<Item = Range<CaptureTime>> {
        self.disk.unmarked.iter().map(|(_, gap)| gap.clone())
    }

    /// The packets that it has taken over from earlier agents. The driver adds them to `read`.
    pub fn inherited_packets(&self) -> u64 {
        self.disk.inherited_packets
    }

    /// From now on all that waits is written at once. Call it at the agent's end, and do the write jobs until there is none.
    pub fn flush_to_disk(&mut self) {
        (self.disk.is_flushing, self.disk.write_retry_at) = (true, SteadyTime::ZERO);
    }

    /// The slices that have no ack and are not on the disk, each with the start of its step.
    pub fn unstored(&self) -> impl Iterator<Item = &(CaptureTime, Slice)> {
        self.unacked().filter(|(step_start, _)| self.stored_at(*step_start).is_none())
    }

    /// The next read job, once the last has been answered. Ask after any input, and every second.
    /// `is_spool_idle` says that all acks so far have been dealt with, so that a file may yield more.
    pub fn poll_read_job(&mut self, is_spool_idle: bool, now: SteadyTime) -> Option<ReadJob> {
        if self.disk.reading.is_some() {
            return None;
        }
        self.disk.read_began_at = now;
        self.poll_read(is_spool_idle, now)
            .or_else(|| is_spool_idle.then(|| self.poll_stray(now))?)
            .or_else(|| self.poll_list(now))
    }

    /// Likewise for a write job. A file goes only while the spool is idle. Answer with [`handle_written`](Self::handle_written).
    pub fn poll_write_job(&mut self, is_spool_idle: bool, now: SteadyTime) -> Option<WriteJob> {
        if self.disk.writing.is_some() {
            return None;
        }
        let write = |buffer: &mut TapBuffer| buffer.poll_write(now).map(WriteJob::Write);
        let release =
            |buffer: &mut TapBuffer| is_spool_idle.then(|| buffer.poll_release(now))?.map(WriteJob::Release);
        let job = match self.disk.writes_next {
            true => write(self).or_else(|| release(self)),
            false => release(self).or_else(|| write(self)),
        }?;
        self.disk.writes_next = matches!(job, WriteJob::Release(_));
        Some(job)
    }

    /// A write that is not done must have left no file.
    pub fn handle_written(&mut self, is_done: bool, now: SteadyTime) {
        let disk = &mut self.disk;
        match disk.writing.take().expect("a write job was running") {
            Writing::Batch { unwritten, is_waiting } if is_done => {
                disk.failed_until = CaptureTime::ZERO;
                disk.unmarked.retain(|&(told_by, _)| told_by > unwritten.batch.to);
                let id = self.id_of(&unwritten.batch);
                if is_waiting {
                    self.disk.stored.insert(id.to, Stored::new(id));
                    self.disk.resident.insert(id.to);
                    self.evict();
                }
            }
            Writing::Batch { unwritten, .. } => {
                disk.written_until = disk.written_until.min(unwritten.batch.from);
                disk.write_retry_at = if disk.is_flushing { SteadyTime::MAX } else { now + RETRY_AFTER };
                disk.failed_until = self.captured;
                disk.queued_bytes += unwritten.bytes();
                disk.unwritten.push_front(unwritten);
            }
            Writing::Void(stray) => disk.strays.extend(is_done.then_some(stray)),
            // The tap's next agent finds what an ending one cannot remove.
            Writing::Release(_) if is_done || disk.is_flushing => {}
            Writing::Release(stray) => disk.strays.push_back(stray.put_off(now)),
        }
    }

    /// Call it once the batch's gaps are noted, and before its slices are queued.
    pub(super) fn note_for_disk(&mut self, batch: &Batch, now: SteadyTime) {
        self.review_inheritance(now);
        if self.disk.away_bytes == 0 {
            self.disk.unreadable = 0;
        }
        let hangs = self.disk.reading.is_some() && now >= self.disk.read_began_at + HUNG_AFTER;
        if hangs && !self.disk.awaits_inheritance() {
            self.queues.iter_mut().filter(|queue| queue.route.is_some()).for_each(ShardQueue::skip_away);
        }
        let (DiskUse { waits, keeps }, disk) = (self.disk.usage, &mut self.disk);
        let from = batch.from.max(self.lead_in.unwrap_or_default());
        if !(waits || keeps) || from >= batch.to {
            return;
        }
        disk.unmarked.extend(batch.earlier_gap.clone().filter(|_| keeps).map(|gap| (batch.to, gap)));
        let mut copy = Batch { from, ..batch.clone() };
        copy.slices = if keeps { copy.slices } else { Vec::new() };
        let unwritten = Unwritten { batch: copy, slice_count: batch.slices.len(), pushed_at: now };
        let most_bytes = KEEP_QUEUE_BYTES.min(self.capacity.bytes / 2).saturating_sub(unwritten.bytes());
        for older in &mut disk.unwritten {
            if disk.queued_bytes <= most_bytes {
                break;
            }
            disk.queued_bytes -= older.bytes();
            older.batch.slices = Vec::new();
        }
        disk.queued_bytes += unwritten.bytes();
        disk.unwritten.push_back(unwritten);
        self.forget_needless_writes();
    }

    fn forget_needless_writes(&mut self) {
        while let Some(Unwritten { batch, slice_count, .. }) = self.disk.unwritten.front()
            && !(self.disk.usage.keeps && batch.slices.len() == *slice_count)
            && !self.waits_on_disk(batch.to)
        {
            self.disk.pop_unwritten();
        }
    }

    /// Whether the batch that ends at `to` needs a file from which a later agent could send it.
    fn waits_on_disk(&self, to: CaptureTime) -> bool {
        let is_delivered = self.is_holding && self.hold.as_ref().is_some_and(|hold| hold.is_delivered(to));
        let is_fenced = self.rejection.is_some() || self.replaced_from.is_some();
        self.disk.usage.waits && !is_delivered && !is_fenced && self.committed() < to.min(self.left_from)
    }

    fn poll_write(&mut self, now: SteadyTime) -> Option<BatchWrite> {
        self.forget_needless_writes();
        let (disk, next) = (&self.disk, self.disk.unwritten.front()?);
        let is_due = disk.usage.keeps
            || disk.is_flushing
            || now >= next.pushed_at + WRITE_AFTER
            || self.held_bytes > self.capacity.bytes / 2
            || self.is_in_outage()
            || self.sessions.iter().all(Option::is_none);
        // After a clock was set back, a new file could get the name of one that is yet to be spooled.
        let mut others = disk
            .strays
            .iter()
            .map(|stray| stray.release.id)
            .chain(disk.reading.as_ref().and_then(Reading::id));
        let has_namesake = others.any(|id| id == self.id_of(&next.batch));
        // Only a waiting file says that its clock has not been checked.
        let is_waiting = self.waits_on_disk(next.batch.to);
        if !is_due || has_namesake || now < disk.write_retry_at || (self.is_provisional && !is_waiting) {
            return None;
        }
        let unwritten = self.disk.pop_unwritten()?;
        let batch = &unwritten.batch;
        let unmarked = self.disk.unmarked.iter().filter(|&&(told_by, _)| told_by <= batch.to);
        let step_start = self.step_of(batch.to - MICROSECOND);
        let slices = match batch.slices.is_empty() {
            true => self.queues.iter().filter_map(|queue| queue.slice_at(step_start)).cloned().collect(),
            false => batch.slices.clone(),
        };
        let write = BatchWrite {
            id: self.id_of(batch),
            lossy: batch.lossy,
            earlier_gaps: unmarked.map(|(_, gap)| gap.clone()).collect(),
            is_whole: slices.len() == unwritten.slice_count,
            note: is_waiting.then(|| self.note_on(batch, &slices)),
            slices,
        };
        if is_waiting {
            self.disk.written_until = batch.to;
        }
        self.disk.writing = Some(Writing::Batch { unwritten, is_waiting });
        Some(write)
    }

    fn stored_at(&self, time: CaptureTime) -> Option<&Stored> {
        let (_, next) = self.disk.stored.range(time + MICROSECOND..).next()?;
        (next.id.from <= time).then_some(next)
    }

    fn shards_where(&self, holds: impl Fn(&ShardQueue) -> bool) -> Vec<u16> {
        (0..).zip(&self.queues).filter(|(_, queue)| holds(queue)).map(|(shard, _)| shard).collect()
    }

    fn id_of(&self, batch: &Batch) -> BatchId {
        BatchId { from: batch.from, to: batch.to, feed: self.hello.feed }
    }
}
