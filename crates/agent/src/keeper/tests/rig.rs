//! An agent whose threads' steps are taken one at a time, and the faults of its folders.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crosstap_packet::{FlowKey, Packet, Segment};
use crosstap_protocol::messages::{Hello, NodeAddress};
use crosstap_protocol::tap_buffer::{BootTime, Capacity, DiskUse, ReadJob, TapBuffer, WriteJob};
use crosstap_slice::{Batch, Encoder, Sharding, Slice, SpoolReader};
use crosstap_store::{FileName, Found, Query, Reader, Retention, folder_of};
use crosstap_timing::{CaptureTime, HEARTBEAT, Micros, SECOND, SteadyTime};
use tempfile::TempDir;

use super::cluster::Cluster;
use crate::keeper::reader::{ReadOutcome, StoreReader};
use crate::keeper::writer::{StoreWriter, is_unspooled};
use crate::keeper::{Keep, Keeper, checking_clocks};
use crate::shared::SharedTap;
use crate::spool::{Spool, SpoolPlace};

pub const SHARDS: u16 = 3;
const TAP: &str = "a";
/// About 20 s of the tap's traffic.
const BUFFER_BYTES: u64 = 10_000;
const START: CaptureTime = CaptureTime::from_secs(1000);
const BOOT: BootTime = BootTime { host: 1, at: START };

/// The start of a slice's step, and its shard.
type SliceId = (CaptureTime, u16);

#[derive(Clone, Copy)]
pub enum Lane {
    Read,
    Write,
    Spool,
}

#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    /// Every call on this folder fails.
    Store,
    Spool,
    /// The waiting file with this index cannot be opened.
    File(usize),
    /// Its last byte is wrong for good.
    Damage(usize),
}

/// The slices that have been on the disk, or were captured by the last agent, and are in no record.
pub struct Outcome {
    pub uncounted: Vec<SliceId>,
    /// Those of them that are in a spool.
    pub spooled: Vec<SliceId>,
}

/// A thread's job: it is taken, has its effect on the disk, and is reported.
#[derive(Default)]
enum Stage<Job, Done> {
    #[default]
    Idle,
    Taken(Job, SteadyTime),
    Done(Done),
}

struct Agent {
    shared: Arc<SharedTap>,
    reader: StoreReader,
    writer: StoreWriter,
    spool: Spool,
    reading: Stage<ReadJob, ReadOutcome>,
    writing: Stage<(WriteJob, bool, Vec<SliceId>), bool>,
    spooling: Stage<Vec<(SpoolPlace, Slice)>, ()>,
    pushed: BTreeSet<SliceId>,
}

pub struct Rig {
    dir: TempDir,
    keeps: bool,
    now: SteadyTime,
    agent: Agent,
    pub cluster: Cluster,
    /// It goes with the next batch.
    pub earlier_gap: Option<Range<CaptureTime>>,
    /// By lane.
    delays: [Micros; 3],
    /// The paths that fail, each with where its content is meanwhile.
    hidden: Vec<(PathBuf, PathBuf)>,
    hideouts: usize,
    stored: BTreeSet<SliceId>,
    /// What killed agents had captured.
    abandoned: BTreeSet<SliceId>,
}

fn sharding() -> Sharding {
    Sharding::new([7; 16], SHARDS)
}

/// No two are alike.
fn slice((step_start, shard): SliceId) -> Slice {
    let client = SocketAddr::from(([10, 0, 0, shard as u8], step_start.since_zero().as_secs() as u16));
    let (key, _) = FlowKey::of(client, SocketAddr::from(([192, 0, 2, 1], 443))).unwrap();
    let packet = Packet { key, segment: Segment { time: step_start, ..Segment::default() } };
    Slice { shard, packets: 1, bytes: Encoder::default().encode(&[packet], step_start).to_vec().into() }
}

impl Agent {
    fn new(dir: &Path, feed: u64, keeps: bool) -> Agent {
        let hello = Hello { feed, live: true, shards: SHARDS, step: SECOND, max_skew: HEARTBEAT, span: None };
        let node = NodeAddress { name: "n".into(), address: "n".into() };
        let mut buffer = TapBuffer::new(hello, vec![node], Capacity::fixed(BUFFER_BYTES));
        buffer.use_disk(DiskUse { waits: true, keeps });
        buffer.boot_time = BOOT;
        let shared = Arc::new(SharedTap::new(TAP, hello, buffer, None, HEARTBEAT));
        let retention = Retention { age: Duration::MAX, bytes: u64::MAX };
        let keep = keeps.then(|| Keep { dir: dir.join("store"), retention });
        let home = dir.join(if keeps { "former" } else { "store" });
        let Keeper { reader, writer, .. } =
            Keeper::new(&shared, sharding().digest(), &home, 1 << 30, keep.as_ref());
        let (spool, (reading, writing, spooling, pushed)) =
            (Spool::new(&dir.join("spool"), TAP, SECOND, 1 << 30), Default::default());
        Agent { shared, reader, writer, spool, reading, writing, spooling, pushed }
    }
}

impl Rig {
    /// How many kinds of [`step`](Self::step) there are.
    pub const STEPS: usize = 8;

    pub fn new(keeps: bool) -> Rig {
        let dir = tempfile::tempdir().unwrap();
        ["store", "spool"].iter().for_each(|name| fs::create_dir(dir.path().join(name)).unwrap());
        let (cluster, earlier_gap, delays, hidden, hideouts, stored, abandoned) = Default::default();
        let (agent, now) = (Agent::new(dir.path(), 1, keeps), SteadyTime::ZERO);
        Rig { dir, keeps, now, agent, cluster, earlier_gap, delays, hidden, hideouts, stored, abandoned }
    }

    pub fn captured(&self) -> CaptureTime {
        self.agent.shared.state.lock().buffer.captured()
    }

    pub fn is_store_failing(&self) -> bool {
        self.agent.shared.state.lock().buffer.is_store_failing()
    }

    /// Kills the agent, and starts the next.
    pub fn restart(&mut self) {
        let next = Agent::new(self.dir.path(), self.agent.shared.hello.feed + 1, self.keeps);
        self.abandoned.extend(std::mem::replace(&mut self.agent, next).pushed);
    }

    pub fn guess_wrongly(&mut self) {
        let buffer = &mut self.agent.shared.state.lock().buffer;
        (buffer.is_provisional, buffer.boot_time) = (true, BootTime { at: START - 30 * SECOND, ..BOOT });
    }

    /// The agent learns that it has guessed wrongly.
    pub fn start_over(&mut self) {
        let state = &mut *self.agent.shared.state.lock();
        state.buffer.start_over();
        (state.buffer.is_provisional, state.buffer.boot_time) = (false, BOOT);
        self.agent.shared.collect_acks(state);
    }

    /// Each further job takes so long.
    pub fn pace(&mut self, lane: Lane, delay: Micros) {
        self.delays[lane as usize] = delay;
    }

    /// Returns the time of the file that it has struck.
    pub fn begin(&mut self, trouble: Trouble) -> Option<CaptureTime> {
        let path = match trouble {
            Trouble::Store => self.dir.path().join("store"),
            Trouble::Spool => self.dir.path().join("spool"),
            Trouble::File(index) | Trouble::Damage(index) => self.files("waiting").get(index)?.clone(),
        };
        let time = FileName::parse(path.file_name()?.to_str()?).map(|(_, name)| name.to - SECOND);
        if path.is_symlink() || !path.exists() {
            return None;
        }
        if matches!(trouble, Trouble::Damage(_)) {
            let mut bytes = fs::read(&path).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(&path, bytes).unwrap();
        } else {
            // A link to itself fails even for root.
            let hideout = self.dir.path().join(format!("hidden{}", self.hideouts));
            self.hideouts += 1;
            fs::rename(&path, &hideout).unwrap();
            std::os::unix::fs::symlink(&path, &path).unwrap();
            self.hidden.push((path, hideout));
        }
        time
    }

    pub fn mend(&mut self) {
        self.delays = Default::default();
        for (path, hideout) in std::mem::take(&mut self.hidden).into_iter().rev() {
            // The agent may have renamed or removed the link.
            let names = [path.clone(), path.with_extension("kept"), path.with_extension("unspooled")];
            if let Some(link) = names.iter().find(|name| name.is_symlink()) {
                fs::remove_file(link).unwrap();
                fs::rename(hideout, link).unwrap();
            }
        }
    }

    pub fn files(&self, standing: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(folder_of(&self.dir.path().join("store"), TAP)).into_iter().flatten();
        let paths = BTreeSet::from_iter(entries.map(|entry| entry.unwrap().path()));
        paths.into_iter().filter(|path| path.extension().unwrap() == standing).collect()
    }

    pub fn search(&self, time: Range<CaptureTime>) -> Found {
        let networks = vec!["0.0.0.0/0".parse().unwrap()];
        let store = Reader::new(&self.dir.path().join("store"), TAP, sharding());
        let query = Query { time, keys: Vec::new(), networks, most_packets: u64::MAX };
        checking_clocks(store, Arc::clone(&self.agent.shared)).find(&query).unwrap()
    }

    /// Every thread is much faster than the capture.
    pub fn run(&mut self, duration: Micros) {
        for _ in 0..duration / HEARTBEAT {
            self.step(0);
            (0..6).flat_map(|_| 1..Rig::STEPS).for_each(|kind| self.step(kind));
        }
    }

    pub fn step(&mut self, kind: usize) {
        let shared = Arc::clone(&self.agent.shared);
        let (state, agent, now) = (&mut *shared.state.lock(), &mut self.agent, self.now);
        let is_due = |lane: Lane, taken_at| now >= taken_at + self.delays[lane as usize];
        let is_spool_idle = state.spool_queue.is_idle();
        match kind {
            0 => {
                self.now += HEARTBEAT;
                let (from, to) = (state.buffer.captured(), START + self.now.since_zero());
                if to.since_zero() % SECOND == Micros::ZERO {
                    // An agent begins within a step, and that batch is a gap.
                    let lossy = from == CaptureTime::ZERO;
                    let ids = (0..SHARDS).map(|shard| (to - SECOND, shard)).filter(|_| !lossy);
                    agent.pushed.extend(ids.clone());
                    let (slices, earlier_gap) = (ids.map(slice).collect(), self.earlier_gap.take());
                    state
                        .buffer
                        .push(Batch { from, to, lossy, slices, earlier_gap, ..Batch::default() }, now);
                }
            }
            1 => self.cluster.listen(&mut state.buffer, shared.hello.feed, now),
            2 => self.cluster.commit(&mut state.buffer, shared.hello.feed, now),
            3 | 4 => {
                agent.reading = match std::mem::take(&mut agent.reading) {
                    Stage::Idle => state
                        .buffer
                        .poll_read_job(is_spool_idle, now)
                        .map_or(Stage::Idle, |job| Stage::Taken(job, now)),
                    Stage::Taken(job, at) if is_due(Lane::Read, at) => Stage::Done(agent.reader.perform(job)),
                    Stage::Done(outcome) => {
                        agent.reader.report(outcome, &mut state.buffer, now);
                        Stage::Idle
                    }
                    waiting => waiting,
                }
            }
            5 | 6 => {
                agent.writing = match std::mem::take(&mut agent.writing) {
                    Stage::Idle => {
                        state.buffer.poll_write_job(is_spool_idle, now).map_or(Stage::Idle, |job| {
                            let is_unspooled = is_unspooled(&job, &state.spool_queue);
                            // A file that is to be kept also has the slices that were answered before.
                            let pending =
                                state.buffer.unacked().map(|(step_start, slice)| (*step_start, slice.shard));
                            let waiting = match &job {
                                WriteJob::Write(write) if write.note.is_some() => {
                                    pending.filter(|id| id.0 + SECOND == write.id.to).collect()
                                }
                                _ => Vec::new(),
                            };
                            Stage::Taken((job, is_unspooled, waiting), now)
                        })
                    }
                    Stage::Taken((job, is_unspooled, waiting), at) if is_due(Lane::Write, at) => {
                        let is_done = agent.writer.perform(job, is_unspooled);
                        self.stored.extend(waiting.into_iter().filter(|_| is_done));
                        Stage::Done(is_done)
                    }
                    Stage::Done(is_done) => {
                        state.buffer.handle_written(is_done, now);
                        Stage::Idle
                    }
                    waiting => waiting,
                }
            }
            _ => {
                agent.spooling = match std::mem::take(&mut agent.spooling) {
                    Stage::Idle if is_spool_idle => Stage::Idle,
                    Stage::Idle => Stage::Taken(state.spool_queue.take_write(), now),
                    Stage::Taken(slices, at) if is_due(Lane::Spool, at) => {
                        agent.spool.keep(slices);
                        Stage::Done(())
                    }
                    Stage::Done(()) => {
                        agent
                            .spool
                            .failed_steps
                            .drain(..)
                            .for_each(|step| state.spool_queue.unspooled.insert(step));
                        state.spool_queue.is_writing = false;
                        Stage::Idle
                    }
                    waiting => waiting,
                }
            }
        }
        shared.collect_acks(state);
    }

    /// Ends all faults, lets the agent finish its work, and checks what became of every slice.
    pub fn finish(&mut self) -> Outcome {
        self.mend();
        let (mut waited, end) = (Micros::ZERO, START + self.now.since_zero());
        while self.cluster.committed() < end + SECOND || !self.is_tidy(end) {
            assert!(waited < 300 * SECOND, "it is stuck, with {:?}", self.files("waiting"));
            self.run(SECOND);
            waited += SECOND;
        }
        let (spooled, lost) = (self.spooled(""), self.spooled("lost"));
        let name =
            |path: &PathBuf| FileName::parse(path.file_name()?.to_str()?).map(|(_, name)| name.to - SECOND);
        let left = BTreeSet::from_iter(self.files("unspooled").iter().filter_map(name));
        let mut uncounted = Vec::new();
        for &id in self.abandoned.union(&self.agent.pushed).filter(|id| id.0 < end) {
            let shard = &self.cluster.shards[usize::from(id.1)];
            if let Some(counted) = shard.counted.get(&id.0) {
                assert_eq!(counted.bytes, slice(id).bytes, "{id:?} has another's packets");
                assert!(!lost.contains(&id), "{id:?} is counted, and called lost");
                continue;
            }
            assert!(shard.gaps.contains(id.0), "{id:?} is in no record, and no gap");
            // The next agent leaves a damaged slice in its file, and so does one whose spool fails.
            let is_safe = spooled.contains(&id) || left.contains(&id.0);
            assert!(is_safe || !self.stored.contains(&id), "{id:?} was on the disk, and is gone");
            uncounted.extend((self.stored.contains(&id) || self.agent.pushed.contains(&id)).then_some(id));
        }
        Outcome { spooled: uncounted.iter().copied().filter(|id| spooled.contains(id)).collect(), uncounted }
    }

    /// Whether no file from before `end` waits.
    fn is_tidy(&self, end: CaptureTime) -> bool {
        let is_new = |path: &PathBuf| {
            FileName::parse(path.file_name().unwrap().to_str().unwrap()).unwrap().1.from >= end
        };
        self.files("waiting").iter().all(is_new) && self.agent.shared.state.lock().spool_queue.is_idle()
    }

    /// The slices in the spool files that have this in their names.
    fn spooled(&self, kind: &str) -> BTreeSet<SliceId> {
        let mut found = BTreeSet::new();
        let entries = fs::read_dir(self.dir.path().join("spool")).unwrap().map(Result::unwrap);
        for entry in entries.filter(|entry| entry.file_name().to_string_lossy().contains(kind)) {
            let mut reader = SpoolReader::new(File::open(entry.path()).unwrap()).unwrap();
            while let Some(entry) = reader.next_entry().unwrap() {
                for own in reader.read(&entry).unwrap().slices {
                    assert_eq!(own.bytes, slice((entry.from, own.shard)).bytes);
                    found.insert((entry.from, own.shard));
                }
            }
        }
        found
    }
}
