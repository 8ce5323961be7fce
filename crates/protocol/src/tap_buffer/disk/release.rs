//! Lets go of a file once each of its slices is answered or spooled. What cannot be read or removed yet is tried again.

use crosstap_timing::{CaptureTime, MICROSECOND, SteadyTime};

use super::{BatchId, BatchRead, RETRY_AFTER, ReadFault, ReadJob, Reading, Release, Stored, Writing};
use crate::tap_buffer::{Ack, AckStatus, ShardQueue, TapBuffer};

/// A stray is tried at least every 256 s. A bad sector can take seconds to fail, for which no other file is read.
const MOST_DOUBLINGS: u8 = 8;

/// A waiting batch that this feed does not send, or no longer. Its unanswered slices go to the spool.
pub(super) struct Stray {
    pub release: Release,
    /// Those that have yet to be read.
    pub shards: Vec<u16>,
    /// Whether the cluster may have counted them.
    pub is_doubtful: bool,
    /// It stays until every shard has committed this. Its own agent may still be running, and take the tap back.
    pub stays_until: CaptureTime,
    failures: u8,
    retry_at: SteadyTime,
}

impl Stray {
    pub fn empty(id: BatchId) -> Stray {
        Stray {
            release: Release { id, is_damaged: false, is_mistimed: false },
            shards: Vec::new(),
            is_doubtful: false,
            stays_until: CaptureTime::ZERO,
            failures: 0,
            retry_at: SteadyTime::ZERO,
        }
    }

    pub fn put_off(mut self, now: SteadyTime) -> Stray {
        self.retry_at = now + (1 << self.failures) * RETRY_AFTER;
        self.failures = MOST_DOUBLINGS.min(self.failures + 1);
        self
    }

    pub fn add_shards(&mut self, shards: impl IntoIterator<Item = u16>) {
        self.shards.extend(shards);
        self.shards.sort_unstable();
    }
}

impl TapBuffer {
    pub(super) fn poll_release(&mut self, now: SteadyTime) -> Option<Release> {
        if !self.disk.stored.is_empty() {
            let answered =
                self.queues.iter().filter_map(ShardQueue::oldest_anywhere).fold(self.committed(), Ord::min);
            // What is left of them had been answered to the agent that wrote them.
            while let Some((&first, _)) = self.disk.stored.range(..=answered).next() {
                self.forget_stored(first, AckStatus::Overlap);
            }
        }
        let read = self.disk.reading.as_ref().and_then(Reading::id);
        let stray = self.pop_stray(|stray| stray.shards.is_empty() && Some(stray.release.id) != read, now)?;
        let release = stray.release;
        self.disk.writing = Some(Writing::Release(stray));
        Some(release)
    }

    /// Makes a stray of a stored batch. Its packets that are only on the disk get this status.
    pub(super) fn forget_stored(&mut self, to: CaptureTime, status: AckStatus) -> &mut Stray {
        let Stored { id, away_packets, away_bytes, remains, .. } =
            self.disk.stored.remove(&to).expect("it is stored");
        self.disk.resident.remove(&to);
        self.disk.away_bytes -= away_bytes;
        self.count_answer(self.step_of(to - MICROSECOND), away_packets, status);
        self.queues.iter_mut().for_each(|queue| queue.away.remove(id.from..id.to));
        self.disk.strays.push_back(remains);
        self.disk.strays.back_mut().expect("it was just added")
    }

    /// The files from `from` on are not needed, since the tap's other agent delivers that time.
    pub(in crate::tap_buffer) fn leave_stored(&mut self, from: CaptureTime) {
        self.left_from = from;
        let left = self.disk.stored.values().filter(|stored| stored.id.from >= from);
        for to in Vec::from_iter(left.map(|stored| stored.id.to)) {
            self.forget_stored(to, AckStatus::Overlap);
        }
    }

    /// All batches so far were on a wrong clock. What only the disk has goes to the spool.
    pub(in crate::tap_buffer) fn void_stored(&mut self) {
        while let Some(&to) = self.disk.stored.keys().next() {
            let shards = self.shards_where(|queue| queue.away.contains(to - MICROSECOND));
            let stray = self.forget_stored(to, AckStatus::Dropped);
            stray.add_shards(shards);
            stray.release.is_mistimed = true;
        }
        if let Some(release) = self.void_write(|_| true) {
            release.is_mistimed = true;
        }
        self.disk.unwritten.clear();
        self.disk.unmarked.clear();
        (self.disk.queued_bytes, self.disk.written_until) = (0, CaptureTime::ZERO);
        self.disk.failed_until = CaptureTime::ZERO;
    }

    /// Has the file that is being written released as soon as it is there, if its batch `is_void`.
    pub(super) fn void_write(&mut self, is_void: impl Fn(BatchId) -> bool) -> Option<&mut Release> {
        let Some(Writing::Batch { unwritten, .. }) = &self.disk.writing else { return None };
        let id = Some(self.id_of(&unwritten.batch)).filter(|&id| is_void(id))?;
        match self.disk.writing.insert(Writing::Void(Stray::empty(id))) {
            Writing::Void(stray) => Some(&mut stray.release),
            _ => None,
        }
    }

    fn pop_stray(&mut self, is_wanted: impl Fn(&Stray) -> bool, now: SteadyTime) -> Option<Stray> {
        let committed = if self.disk.strays.is_empty() { return None } else { self.committed() };
        let is_due = |stray: &Stray| stray.stays_until <= committed && stray.retry_at <= now;
        let index = self.disk.strays.iter().position(|stray| is_wanted(stray) && is_due(stray))?;
        self.disk.strays.remove(index)
    }

    pub(super) fn poll_stray(&mut self, now: SteadyTime) -> Option<ReadJob> {
        let stray = self.pop_stray(|stray| !stray.shards.is_empty(), now)?;
        let job = ReadJob::Read { id: stray.release.id, shards: stray.shards.clone() };
        self.disk.reading = Some(Reading::Stray(stray));
        Some(job)
    }

    /// Those that it has written or adopted are in the books already, and the others never are.
    pub(super) fn handle_stray(
        &mut self,
        mut stray: Stray,
        read: Result<BatchRead, ReadFault>,
        now: SteadyTime,
    ) {
        match read {
            Ok(BatchRead { slices, damaged, failed }) => {
                let (step_start, is_doubtful) =
                    (self.step_of(stray.release.id.to - MICROSECOND), stray.is_doubtful);
                for slice in slices {
                    let is_overlap = is_doubtful && !self.queues[usize::from(slice.shard)].was_paused;
                    let status = if is_overlap { AckStatus::Overlap } else { AckStatus::Dropped };
                    self.acks.push_back(Ack { step_start, slice, status, is_doubtful });
                }
                stray.release.is_damaged |= !damaged.is_empty();
                stray.shards = failed.into_iter().map(|(shard, _)| shard).collect();
            }
            Err(ReadFault::Failed) => {}
            Err(fault) => {
                (stray.shards, stray.release.is_damaged) = (Vec::new(), fault == ReadFault::Damaged)
            }
        }
        self.disk.strays.push_back(if stray.shards.is_empty() { stray } else { stray.put_off(now) });
    }
}
