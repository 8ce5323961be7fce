//! A tap's disk, which outlasts its agents. It does their jobs as the agent's own threads do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_protocol::messages;
use crosstap_protocol::tap_buffer::{
    BatchId, BatchList, BatchRead, BatchWrite, ReadFault, ReadJob, TapBuffer, WriteJob,
};
use crosstap_slice::Slice;
use crosstap_timing::{CaptureTime, Micros, SteadyTime};

#[derive(Clone, Default)]
pub struct TapDisk {
    pub files: BTreeMap<BatchId, WaitingFile>,
    /// How long each job takes.
    pub delay: Micros,
    pub hangs_until: SteadyTime,
    pub is_full: bool,
    /// How many notes the present listing has read.
    listed: usize,
    /// The batch and the shard of every slice that has waited here.
    pub has_held: BTreeSet<(BatchId, u16)>,
    /// The feeds whose tap a later agent has at present.
    pub replaced: Vec<u64>,
    /// The position of the foremost shard.
    pub passed: CaptureTime,
    /// The batches that replaced agents wrote only after a shard had gone on without them.
    pub came_late: BTreeSet<BatchId>,
    /// The times of the files that have been damaged.
    pub damaged: Vec<Range<CaptureTime>>,
    /// Its faults may have made the tap lag from then on.
    pub slow_from: Option<SteadyTime>,
}

#[derive(Clone)]
pub struct WaitingFile {
    note: bytes::Bytes,
    slices: Vec<Slice>,
    /// The shards whose slices cannot be read. `None` if nothing can.
    pub unreadable: Option<Vec<u16>>,
}

/// What an agent's disk is doing, and since when.
#[derive(Default)]
pub struct DiskJobs {
    read: Option<(SteadyTime, ReadJob)>,
    write: Option<(SteadyTime, WriteJob)>,
}

impl TapDisk {
    /// Does as many of the buffer's jobs as there is time for.
    pub fn serve(&mut self, buffer: &mut TapBuffer, feed: u64, jobs: &mut DiskJobs, now: SteadyTime) {
        let DiskJobs { read, write } = jobs;
        loop {
            *write = write.take().or_else(|| Some((now, buffer.poll_write_job(true, now)?)));
            *read = read.take().or_else(|| Some((now, buffer.poll_read_job(true, now)?)));
            let is_done = |began: SteadyTime| now >= self.hangs_until.max(began + self.delay);
            if let Some((_, job)) = read.take_if(|(began, _)| is_done(*began)) {
                self.read(job, buffer, feed, now);
            } else if let Some((_, job)) = write.take_if(|(began, _)| is_done(*began)) {
                buffer.handle_written(self.write(job), now);
            } else {
                return;
            }
        }
    }

    fn write(&mut self, job: WriteJob) -> bool {
        match job {
            WriteJob::Write(_) if self.is_full => return false,
            WriteJob::Write(BatchWrite { id, note: Some(note), slices, .. }) => {
                self.has_held.extend(slices.iter().map(|slice| (id, slice.shard)));
                self.came_late
                    .extend((self.replaced.contains(&id.feed) && id.from < self.passed).then_some(id));
                let file =
                    WaitingFile { note: messages::encode(&note), slices, unreadable: Some(Vec::new()) };
                self.files.insert(id, file);
            }
            WriteJob::Write(_) => {}
            WriteJob::Release(release) => _ = self.files.remove(&release.id),
        }
        true
    }

    fn read(&mut self, job: ReadJob, buffer: &mut TapBuffer, feed: u64, now: SteadyTime) {
        match job {
            ReadJob::List => {
                let others =
                    self.files.iter().filter(|(id, file)| id.feed != feed && file.unreadable.is_some());
                let left =
                    others.map(|(&id, file)| (id, messages::decode(&file.note).expect("it was encoded")));
                let left = Vec::from_iter(left);
                // With a delay, each note takes a job of its own.
                self.listed =
                    if self.delay > Micros::ZERO && self.listed < left.len() { self.listed + 1 } else { 0 };
                let list = BatchList { batches: left, has_failed: false };
                buffer.handle_listed((self.listed == 0).then_some(list), now);
            }
            ReadJob::Read { id, shards } => {
                let read = self.files.get(&id).ok_or(ReadFault::Gone).and_then(|file| {
                    let unreadable = file.unreadable.as_ref().ok_or(ReadFault::Damaged)?;
                    let wanted = file.slices.iter().filter(|slice| shards.contains(&slice.shard)).cloned();
                    let (damaged, slices): (Vec<_>, _) =
                        wanted.partition(|slice| unreadable.contains(&slice.shard));
                    Ok(BatchRead {
                        failed: Vec::new(),
                        slices,
                        damaged: damaged.iter().map(|own| (own.shard, own.packets)).collect(),
                    })
                });
                buffer.handle_read(read, now);
            }
        }
    }
}
