//! The buffer's use of the tap's disk: which batches go there, which slices leave memory, and when they come back.
//!
//! The driver does one [`DiskJob`] at a time, on a thread that nothing waits for. Exactly-once needs nothing new: a shard
//! takes a tap's time only in order and only once, wherever a slice has been meanwhile. A disk that is too slow to read
//! makes the tap lag, as a narrow link does.

mod inheritance;
mod note;
mod paging;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crosstap_slice::{Batch, Slice};
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, SECOND, SteadyTime};
use inheritance::{Inheritance, Stray};
pub use note::{BootTime, Note};

use super::{AckStatus, ShardQueue, TapBuffer, cost_bytes};

/// A batch is written once it has waited so long for an answer. A commit at full load takes less.
const WRITE_AFTER: Micros = Micros::from_secs(5);
/// If one job takes this long, the tap goes on without what only the disk has. The default `max-lag` is a little longer.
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

/// Names a batch on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchId {
    pub from: CaptureTime,
    pub to: CaptureTime,
    pub feed: u64,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "one job runs at a time")]
pub enum DiskJob {
    /// Go on finding the waiting batches of the tap's other feeds, or begin anew if the last list was complete. Answer
    /// within a moment, with [`TapBuffer::handle_listed`].
    List,
    /// Store it, so that it outlasts a power cut. Answer with [`TapBuffer::handle_written`].
    Write(BatchWrite),
    /// Answer with [`TapBuffer::handle_read`]. The shards are in order, and some may have no slice.
    Read { id: BatchId, shards: Vec<u16> },
    /// It no longer waits, and is deleted or kept. This needs no answer, and may be lost.
    Release(BatchId),
}

#[derive(Debug)]
pub struct BatchWrite {
    pub id: BatchId,
    pub lossy: bool,
    /// See [`Batch::earlier_gap`].
    pub earlier_gap: Option<std::ops::Range<CaptureTime>>,
    /// Whether `slices` are all that the batch had.
    pub is_whole: bool,
    /// `None` if it waits for nothing, and is only to be kept.
    pub note: Option<Note>,
    pub slices: Vec<Slice>,
}

/// What the disk has of the shards that were asked for.
#[derive(Debug, Default)]
pub struct BatchRead {
    pub slices: Vec<Slice>,
    /// The shard and the packets of each slice that could not be read.
    pub damaged: Vec<(u16, u32)>,
}

#[derive(Default)]
pub(super) struct Disk {
    usage: DiskUse,
    /// The batches that may yet be written, oldest first.
    unwritten: VecDeque<Unwritten>,
    /// The cost of their slices.
    queued_bytes: u64,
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
    strays: VecDeque<Stray>,
    running: Option<Running>,
    began_at: SteadyTime,
    /// Reads and writes take turns.
    reads_next: bool,
    retry_at: SteadyTime,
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
}

enum Running {
    List,
    Write {
        unwritten: Unwritten,
        is_waiting: bool,
    },
    /// A write of a batch that has since turned out to be on a wrong clock.
    VoidWrite(BatchId),
    Read {
        id: BatchId,
        shards: Vec<u16>,
    },
    Stray(Stray),
}

impl Disk {
    /// Whether nothing may be sent yet, since an earlier agent's batches would have to go first.
    pub fn awaits_inheritance(&self) -> bool {
        self.inheritance.as_ref().is_some_and(|own| !own.is_late)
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

    /// Whether it will ask for a [list](DiskJob::List) again.
    pub fn is_listing(&self) -> bool {
        self.disk.inheritance.is_some()
    }

    /// Whether batches wait on the disk, and no node is in reach.
    pub fn is_in_outage(&self) -> bool {
        !(self.disk.stored.is_empty() || self.is_welcome_anywhere())
    }

    /// The packets that it has taken over from earlier agents. The driver adds them to `read`.
    pub fn inherited_packets(&self) -> u64 {
        self.disk.inherited_packets
    }

    /// From now on all that waits is written at once. Call it at the agent's end, and do the jobs until there is none.
    pub fn flush_to_disk(&mut self) {
        (self.disk.is_flushing, self.disk.retry_at) = (true, SteadyTime::ZERO);
    }

    /// The slices that have no ack and are not on the disk, each with the start of its step.
    pub fn unstored(&self) -> impl Iterator<Item = &(CaptureTime, Slice)> {
        self.unacked().filter(|(step_start, _)| self.stored_at(*step_start).is_none())
    }

    /// The next job, once the last has been answered. Ask after any input, and several times a second.
    /// `is_spool_idle` says that all acks so far have been dealt with, so that a file may go or yield more.
    pub fn poll_disk(&mut self, is_spool_idle: bool, now: SteadyTime) -> Option<DiskJob> {
        if self.disk.running.is_some() {
            return None;
        }
        self.disk.began_at = now;
        if is_spool_idle && let Some(id) = self.poll_release() {
            return Some(DiskJob::Release(id));
        }
        if self.disk.is_flushing {
            return self.poll_write(now);
        }
        let read = |buffer: &mut TapBuffer| buffer.poll_read(is_spool_idle).or_else(|| buffer.poll_list(now));
        self.disk.reads_next ^= true;
        if self.disk.reads_next {
            read(self).or_else(|| self.poll_write(now))
        } else {
            self.poll_write(now).or_else(|| read(self))
        }
    }

    /// If it was not stored, it must have left no file.
    pub fn handle_written(&mut self, is_stored: bool, now: SteadyTime) {
        match self.disk.running.take() {
            Some(Running::Write { unwritten, is_waiting }) if is_stored => {
                let id = self.id_of(&unwritten.batch);
                if is_waiting {
                    self.disk.stored.insert(id.to, Stored { id, away_packets: 0, away_bytes: 0 });
                    self.disk.resident.insert(id.to);
                    self.evict();
                }
            }
            Some(Running::Write { unwritten, .. }) => {
                self.disk.written_until = self.disk.written_until.min(unwritten.batch.from);
                self.disk.retry_at = if self.disk.is_flushing { SteadyTime::MAX } else { now + RETRY_AFTER };
                self.disk.queued_bytes += unwritten.bytes();
                self.disk.unwritten.push_front(unwritten);
            }
            Some(Running::VoidWrite(id)) => self.disk.strays.extend(is_stored.then(|| Stray::empty(id))),
            _ => panic!("no write was running"),
        }
    }

    /// Call it once the batch's gaps are noted, and before its slices are queued.
    pub(super) fn note_for_disk(&mut self, batch: &Batch, now: SteadyTime) {
        self.review_inheritance(now);
        let hangs = self.disk.running.is_some() && now >= self.disk.began_at + HUNG_AFTER;
        if hangs && !self.disk.awaits_inheritance() {
            self.queues.iter_mut().filter(|queue| queue.route.is_some()).for_each(ShardQueue::skip_away);
        }
        let (DiskUse { waits, keeps }, disk) = (self.disk.usage, &mut self.disk);
        let from = batch.from.max(self.lead_in.unwrap_or_default());
        if !(waits || keeps) || from >= batch.to {
            return;
        }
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

    fn poll_write(&mut self, now: SteadyTime) -> Option<DiskJob> {
        self.forget_needless_writes();
        let (disk, next) = (&self.disk, self.disk.unwritten.front()?);
        let is_due = disk.usage.keeps
            || disk.is_flushing
            || now >= next.pushed_at + WRITE_AFTER
            || self.held_bytes > self.capacity.bytes / 2
            || self.is_in_outage()
            || self.has_begun_in_outage();
        // After a clock was set back, a new file could get the name of one that is yet to be spooled.
        let has_namesake = disk.strays.iter().any(|stray| stray.id == self.id_of(&next.batch));
        if !is_due || has_namesake || now < disk.retry_at {
            return None;
        }
        let unwritten = self.disk.pop_unwritten()?;
        let (batch, is_waiting) = (&unwritten.batch, self.waits_on_disk(unwritten.batch.to));
        let step_start = self.step_of(batch.to - MICROSECOND);
        let slices = match batch.slices.is_empty() {
            true => self.queues.iter().filter_map(|queue| queue.slice_at(step_start)).cloned().collect(),
            false => batch.slices.clone(),
        };
        let write = BatchWrite {
            id: self.id_of(batch),
            lossy: batch.lossy,
            earlier_gap: batch.earlier_gap.clone(),
            is_whole: slices.len() == unwritten.slice_count,
            note: is_waiting.then(|| self.note_on(batch, &slices)),
            slices,
        };
        if is_waiting {
            self.disk.written_until = batch.to;
        }
        self.disk.running = Some(Running::Write { unwritten, is_waiting });
        Some(DiskJob::Write(write))
    }

    fn poll_release(&mut self) -> Option<BatchId> {
        if let Some(stray) = self.pop_stray(|stray| stray.shards.is_empty()) {
            return Some(stray.id);
        }
        let first = *self.disk.stored.first_key_value()?.0;
        let answered =
            self.queues.iter().filter_map(ShardQueue::oldest_anywhere).fold(self.committed(), Ord::min);
        // What is left of it had been answered to the agent that wrote it.
        (first <= answered).then(|| self.forget_stored(first, AckStatus::Overlap))
    }

    /// Takes a batch out of `stored`. Its packets that are only on the disk get this status.
    fn forget_stored(&mut self, to: CaptureTime, status: AckStatus) -> BatchId {
        let Stored { id, away_packets, away_bytes } = self.disk.stored.remove(&to).expect("it is stored");
        self.disk.resident.remove(&to);
        self.disk.away_bytes -= away_bytes;
        self.count_answer(self.step_of(to - MICROSECOND), away_packets, status);
        self.queues.iter_mut().for_each(|queue| queue.away.remove(id.from..id.to));
        id
    }

    /// The files from `from` on are not needed, since the tap's other agent delivers that time.
    pub(super) fn leave_stored(&mut self, from: CaptureTime) {
        self.left_from = from;
        let left = self.disk.stored.values().filter(|stored| stored.id.from >= from);
        for to in Vec::from_iter(left.map(|stored| stored.id.to)) {
            let id = self.forget_stored(to, AckStatus::Overlap);
            self.disk.strays.push_front(Stray::empty(id));
        }
    }

    /// All batches so far were on a wrong clock. What only the disk has goes to the spool.
    pub(super) fn void_stored(&mut self) {
        while let Some((&to, stored)) = self.disk.stored.first_key_value() {
            let shards = self.shards_where(|queue| queue.away.contains(stored.id.to - MICROSECOND));
            let id = self.forget_stored(to, AckStatus::Dropped);
            self.disk.strays.push_back(Stray { shards, ..Stray::empty(id) });
        }
        if let Some(Running::Write { unwritten, .. }) = &self.disk.running {
            self.disk.running = Some(Running::VoidWrite(self.id_of(&unwritten.batch)));
        }
        self.disk.unwritten.clear();
        (self.disk.queued_bytes, self.disk.written_until) = (0, CaptureTime::ZERO);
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
