//! A tap's disk, which outlasts its agents. It does their jobs as the agent's own thread does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crosstap_protocol::messages;
use crosstap_protocol::tap_buffer::{BatchId, BatchRead, BatchWrite, DiskJob, TapBuffer};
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

impl TapDisk {
    /// Does as many of the buffer's jobs as there is time for. `running` is the agent's, with when it began.
    pub fn serve(
        &mut self,
        buffer: &mut TapBuffer,
        feed: u64,
        running: &mut Option<(SteadyTime, DiskJob)>,
        now: SteadyTime,
    ) {
        loop {
            *running = running.take().or_else(|| buffer.poll_disk(true, now).map(|job| (now, job)));
            match running.take_if(|(began, _)| now >= self.hangs_until.max(*began + self.delay)) {
                Some((_, job)) => self.perform(job, buffer, feed, now),
                None => return,
            }
        }
    }

    fn perform(&mut self, job: DiskJob, buffer: &mut TapBuffer, feed: u64, now: SteadyTime) {
        match job {
            DiskJob::List => {
                let others =
                    self.files.iter().filter(|(id, file)| id.feed != feed && file.unreadable.is_some());
                let left =
                    others.map(|(&id, file)| (id, messages::decode(&file.note).expect("it was encoded")));
                let left = Vec::from_iter(left);
                // With a delay, each note takes a job of its own.
                self.listed =
                    if self.delay > Micros::ZERO && self.listed < left.len() { self.listed + 1 } else { 0 };
                buffer.handle_listed((self.listed == 0).then_some(left), now);
            }
            DiskJob::Write(BatchWrite { id, note, slices, .. }) => {
                if let Some(note) = note.filter(|_| !self.is_full) {
                    self.has_held.extend(slices.iter().map(|slice| (id, slice.shard)));
                    let file =
                        WaitingFile { note: messages::encode(&note), slices, unreadable: Some(Vec::new()) };
                    self.files.insert(id, file);
                }
                buffer.handle_written(!self.is_full, now);
            }
            DiskJob::Read { id, shards } => {
                let read = self.files.get(&id).and_then(|file| {
                    let unreadable = file.unreadable.as_ref()?;
                    let wanted = file.slices.iter().filter(|slice| shards.contains(&slice.shard)).cloned();
                    let (damaged, slices): (Vec<_>, _) =
                        wanted.partition(|slice| unreadable.contains(&slice.shard));
                    Some(BatchRead {
                        slices,
                        damaged: damaged.iter().map(|own| (own.shard, own.packets)).collect(),
                    })
                });
                buffer.handle_read(read);
            }
            DiskJob::Release(id) => _ = self.files.remove(&id),
        }
    }
}
