//! A node's analysis, and its recovery on the holder of its second copies.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::Receiver;

use crosstap_export::{Exporter, Labels, Sink, seal};
use crosstap_record::Record;
use crosstap_track::{Rules, Scratch, Tracker};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::entry::Entry;
use crate::log::{self, Log};
use crate::meter::{self, timed};
use crate::{Design, HASH_KEY};

pub const RULES: Rules = Rules { idle_timeout_us: 18_000_000, max_skew_us: 250_000 };
const EXPORT_INTERVAL_US: u64 = 2_000_000;

pub struct Shards {
    trackers: BTreeMap<u16, Tracker>,
    scratch: Scratch,
    pub horizon_us: u64,
}

impl Shards {
    pub fn new(ids: impl Iterator<Item = u16>, tracker: impl Fn(u16) -> Tracker) -> Shards {
        Shards {
            trackers: ids.map(|id| (id, tracker(id))).collect(),
            scratch: Scratch::default(),
            horizon_us: 0,
        }
    }

    /// Takes all taps' entries of one step.
    fn analyse(&mut self, entries: &mut [Entry], out: &mut impl FnMut(&Record)) {
        entries.sort_by_key(|entry| entry.tap);
        let step = entries[0].step();
        for (id, tracker) in &mut self.trackers {
            let slices = entries.iter().filter_map(|entry| {
                entry.shards.iter().find(|(shard, _)| shard == id).map(|(_, bytes)| (entry.tap, &bytes[..]))
            });
            tracker.analyse(&mut self.scratch, step.clone(), &slices.collect::<Vec<_>>(), out);
            tracker.advance(step.end, out);
        }
        self.horizon_us = step.end;
    }

    fn checkpoint(&mut self) -> Entry {
        let shards = self.trackers.iter_mut().map(|(&id, tracker)| {
            let mut delta = Vec::new();
            tracker.take_delta(&mut delta);
            (id, delta.into())
        });
        Entry { to_us: self.horizon_us, tap: 0, shards: shards.collect() }
    }

    /// Closes every open connection, and gives each record as text with its number of sightings.
    pub fn finish(mut self) -> HashSet<(String, u64)> {
        let mut records = HashSet::new();
        let mut keep = |r: &Record| _ = records.insert((format!("{r:?}"), r.c2s.sightings + r.s2c.sightings));
        self.trackers.values_mut().for_each(|tracker| tracker.finish(self.horizon_us, &mut keep));
        records
    }

    /// Loads the checkpoints, if there are any, and replays the log from there or for one idle timeout.
    pub fn recover(dir: &Path, ids: impl Iterator<Item = u16>, crash_us: u64) -> std::io::Result<Shards> {
        let mut checkpoints = log::read_second(&dir.join("state"), 0)?;
        let from_us = checkpoints.last().map_or(crash_us - RULES.idle_timeout_us, |newest| newest.to_us);
        checkpoints.retain(|checkpoint| checkpoint.to_us + RULES.idle_timeout_us > from_us);
        let mut shards = Shards::new(ids, |id| {
            let deltas = checkpoints.iter().flat_map(|checkpoint| &checkpoint.shards);
            let deltas: Vec<_> = deltas.filter(|(shard, _)| *shard == id).map(|(_, d)| &d[..]).collect();
            Tracker::restore(RULES, HASH_KEY, &deltas).unwrap()
        });
        shards.horizon_us = from_us;
        let mut entries = log::read_second(&dir.join("packets"), from_us)?;
        for step in entries.chunk_by_mut(|a, b| a.step() == b.step()) {
            shards.analyse(step, &mut |_| {});
        }
        Ok(shards)
    }
}

pub struct Owner {
    pub name: String,
    pub design: Design,
    pub shards: Shards,
    pub state: Log,
    pub sink: Sink,
    pub labels: Arc<Labels>,
    pub runtime: Handle,
    pub taps: usize,
    pub span_us: std::ops::Range<u64>,
}

/// The sender completes once a checkpoint that covers the entry is on both disks.
pub type Arrival = (Entry, oneshot::Sender<()>);

impl Owner {
    /// Runs to the end of the traffic, where the node "crashes" with its connections open.
    pub fn run(mut self, arrivals: Receiver<Arrival>) -> Shards {
        let (mut exporter, mut watermarks_us) = (Exporter::new(self.labels.clone()), vec![0; self.taps]);
        let mut waiting = BTreeMap::<u64, Vec<Arrival>>::new();
        let (mut uncommitted, mut writes) = (Vec::new(), tokio::task::JoinSet::new());
        while self.shards.horizon_us < self.span_us.end {
            let arrival = arrivals.recv().unwrap();
            let (tap, end_us) = (usize::from(arrival.0.tap), arrival.0.step().end);
            watermarks_us[tap] = end_us;
            waiting.entry(end_us).or_default().push(arrival);
            let horizon_us = *watermarks_us.iter().min().unwrap();
            while let Some(step) = waiting.first_entry().filter(|step| *step.key() <= horizon_us) {
                let (mut entries, answers): (Vec<_>, Vec<_>) = step.remove().into_iter().unzip();
                timed(&meter::ANALYSIS_NS, || self.shards.analyse(&mut entries, &mut |r| exporter.push(r)));
                uncommitted.extend(answers);
                let elapsed_us = self.shards.horizon_us - self.span_us.start;
                if elapsed_us.is_multiple_of(EXPORT_INTERVAL_US) {
                    let name = format!("{}-{elapsed_us}", self.name);
                    for file in timed(&meter::ANALYSIS_NS, || seal(&name, vec![exporter.cut()])) {
                        let sink = self.sink.clone();
                        let put = async move { sink.put(&file.path, file.bytes).await.unwrap() };
                        writes.spawn_on(put, &self.runtime);
                    }
                }
                // With a log, the crash comes at the worst time: just before a checkpoint.
                let crashes = self.design.logs_packets && self.shards.horizon_us >= self.span_us.end;
                if !crashes && self.design.checkpoint_us.is_some_and(|us| elapsed_us.is_multiple_of(us)) {
                    let synced =
                        self.state.append(timed(&meter::DELTA_NS, || self.shards.checkpoint()).parts());
                    let answers = std::mem::take(&mut uncommitted);
                    let answer = async move {
                        synced.await;
                        answers.into_iter().for_each(|answer| _ = answer.send(()));
                    };
                    writes.spawn_on(answer, &self.runtime);
                }
            }
        }
        self.runtime.block_on(writes.join_all());
        self.shards
    }
}
