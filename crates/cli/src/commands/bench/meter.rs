//! What the benchmark measures, and how.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use crosstap_agent::{Fleet, wall_time};
use crosstap_export::{Labels, decode_records, layout};
use crosstap_local::{LocalCluster, ProcessUsage};
use crosstap_sink::Sink;
use crosstap_timing::{CaptureTime, MICROSECOND, Micros, WallTime};

use crate::process;

const STATUS_INTERVAL: Duration = Duration::from_secs(1);

pub struct Meter {
    began: Instant,
    own_cpu: Duration,
    node_cpu: Duration,
    idle_resident_bytes: u64,
    last_status: Instant,
    watermarks: Vec<Watermark>,
    peak: Peak,
}

/// At `wall`, the slowest tap had not passed `capture`.
struct Watermark {
    wall: WallTime,
    capture: CaptureTime,
}

/// The nodes' memory when they held the most connections.
#[derive(Default)]
pub struct Peak {
    half_open: u64,
    established: u64,
    table_bytes: u64,
    /// The nodes' resident memory, less that of idle nodes.
    resident_bytes: u64,
}

pub struct Measurements {
    pub elapsed: Duration,
    /// All of this process except the generator.
    pub agent_cpu: Duration,
    pub node_cpu: Duration,
    pub generator_cpu: Duration,
    pub peak: Peak,
    watermarks: Vec<Watermark>,
}

/// The sum over all nodes.
fn node_usage(cluster: &LocalCluster) -> anyhow::Result<ProcessUsage> {
    let mut sum = ProcessUsage { cpu: Duration::ZERO, resident_bytes: 0 };
    for node in &cluster.nodes {
        let usage = node.usage()?;
        sum.cpu += usage.cpu;
        sum.resident_bytes += usage.resident_bytes;
    }
    Ok(sum)
}

impl Meter {
    pub fn start(cluster: &LocalCluster) -> anyhow::Result<Meter> {
        let ProcessUsage { cpu: node_cpu, resident_bytes: idle_resident_bytes } = node_usage(cluster)?;
        Ok(Meter {
            began: Instant::now(),
            own_cpu: process::cpu_time(),
            node_cpu,
            idle_resident_bytes,
            last_status: Instant::now(),
            watermarks: vec![Watermark { wall: wall_time(), capture: CaptureTime::ZERO }],
            peak: Peak::default(),
        })
    }

    pub fn sample(&mut self, fleet: &Fleet, cluster: &mut LocalCluster) -> anyhow::Result<()> {
        let wall = wall_time();
        self.watermarks.extend(fleet.watermark().map(|capture| Watermark { wall, capture }));
        if self.last_status.elapsed() < STATUS_INTERVAL {
            return Ok(());
        }
        self.last_status = Instant::now();
        cluster.check_nodes()?;
        let resident_bytes = node_usage(cluster)?.resident_bytes.saturating_sub(self.idle_resident_bytes);
        let mut now = Peak { resident_bytes, ..Peak::default() };
        for load in cluster.status()?.nodes.iter().filter_map(|node| node.load) {
            now.half_open += load.half_open;
            now.established += load.established;
            now.table_bytes += load.table_bytes;
        }
        if now.connections() > self.peak.connections() {
            self.peak = now;
        }
        Ok(())
    }

    pub fn stop(self, cluster: &LocalCluster, generator_cpu: Duration) -> anyhow::Result<Measurements> {
        Ok(Measurements {
            elapsed: self.began.elapsed(),
            agent_cpu: (process::cpu_time() - self.own_cpu).saturating_sub(generator_cpu),
            node_cpu: node_usage(cluster)?.cpu - self.node_cpu,
            generator_cpu,
            peak: self.peak,
            watermarks: self.watermarks,
        })
    }
}

impl Peak {
    fn connections(&self) -> u64 {
        self.half_open + self.established
    }

    pub fn describe(&self) -> String {
        let Peak { half_open, established, table_bytes, resident_bytes } = self;
        match self.connections() {
            0 => "not sampled".into(),
            all => format!(
                "{} B resident, {} B in tables, with {established} established and {half_open} half-open",
                resident_bytes / all,
                table_bytes / all
            ),
        }
    }
}

impl Measurements {
    /// The longest time from the slowest tap's watermark passing a record's last packet to the moment
    /// that the record's file got its name in the sink, which must be a directory.
    pub async fn worst_delay(&self, sink: &Sink) -> anyhow::Result<Duration> {
        let (mut labels, mut worst) = (Labels::default(), Micros::ZERO);
        for path in sink.list(layout::RECORDS).await? {
            let mut oldest = CaptureTime::MAX;
            decode_records(sink.get(&path).await?, &mut labels, |record| {
                oldest = oldest.min(record.last_seen)
            })?;
            let file = Path::new(sink.address()).join(path).metadata()?;
            let published =
                WallTime::from_secs(file.ctime() as u64) + file.ctime_nsec() as u64 / 1000 * MICROSECOND;
            let last_behind = self.watermarks.partition_point(|mark| mark.capture <= oldest) - 1;
            worst = worst.max(published.saturating_since(self.watermarks[last_behind].wall));
        }
        Ok(worst.to_duration())
    }
}
