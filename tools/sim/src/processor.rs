//! A node's worker threads, and how long their tasks take.

use std::collections::VecDeque;

use crosstap_cluster::settings::Tuning;
use crosstap_cluster::state::ClusterState;
use crosstap_cluster::worker::{Done, Finished, Job, TrackerScratch, Workers};
use crosstap_protocol::ids::ShardId;
use crosstap_timing::{CaptureTime, Micros, SteadyTime};

use crate::ends::{Ends, WorkersEnds};
use crate::scenario::Scenario;
use crate::workload::HASH_KEY;

/// How long a thread takes. All its other work takes no time.
#[derive(Clone, Copy, Default)]
pub struct Speed {
    pub us_per_packet: f64,
    /// For a shard's step that has any packet.
    pub us_per_step: f64,
    /// For each byte of a delta.
    pub cut_us_per_byte: f64,
}

impl Speed {
    /// The speed at which an even share of the shards keeps a node's workers so busy.
    pub fn busy(scenario: &Scenario, percent: u64) -> Speed {
        let threads = (scenario.nodes * scenario.tuning.workers) as u64;
        let per_step = scenario.layout.step * threads * percent / 100 / u64::from(scenario.layout.shards);
        Speed { us_per_step: per_step.as_micros() as f64, ..Speed::default() }
    }
}

pub struct Threads {
    workers: Workers,
    pub jobs: VecDeque<Job>,
    /// By thread.
    running: Vec<Option<Running>>,
    scratch: TrackerScratch,
    ends: WorkersEnds,
    step: Micros,
}

/// A shard has taken late slices.
pub struct LateStep {
    pub shard: ShardId,
    pub position: CaptureTime,
    pub at: SteadyTime,
}

struct Running {
    finished: Finished,
    began: SteadyTime,
    takes: Micros,
}

impl Threads {
    pub fn new(cluster: &ClusterState, tuning: &Tuning) -> Threads {
        Threads {
            workers: Workers::new(cluster, HASH_KEY, tuning),
            jobs: VecDeque::new(),
            running: (0..tuning.workers).map(|_| None).collect(),
            scratch: TrackerScratch::default(),
            ends: WorkersEnds::default(),
            step: cluster.layout.step,
        }
    }

    /// Passes one job on, or lets `thread` take a task or hand one in. Returns false if there was nothing to do.
    pub fn act(
        &mut self,
        thread: usize,
        now: SteadyTime,
        speed: Speed,
        (ends, late_steps): (&mut Ends, &mut Vec<LateStep>),
        observe: impl FnOnce(ShardId, CaptureTime),
    ) -> bool {
        let running = &mut self.running[thread];
        if let Some(job) = self.jobs.pop_front() {
            self.ends.note_job(&job, ends);
            self.workers.handle(job);
        } else if let Some(task) = running.take_if(|task| task.began + task.takes <= now) {
            self.workers.finish(task.finished, task.takes);
        } else if running.is_none()
            && let Some(task) = self.ends.next_task(&mut self.workers, self.step)
        {
            late_steps.extend(task.late_step().map(|(shard, position)| LateStep {
                shard,
                position,
                at: now,
            }));
            let finished = task.run_observed(&mut self.scratch, observe);
            let (packets, delta_bytes) = finished.effort();
            let takes_us = packets as f64 * speed.us_per_packet
                + packets.min(1) as f64 * speed.us_per_step
                + delta_bytes as f64 * speed.cut_us_per_byte;
            *running = Some(Running { finished, began: now, takes: Micros::from_micros(takes_us as u64) });
        } else {
            return false;
        }
        true
    }

    pub fn poll(&mut self) -> Option<Done> {
        self.workers.poll()
    }
}
