//! Works out the logic's first state and its limits from the configuration and the machine's resources.

use anyhow::{Context, ensure};
use crosstap_cluster::budget;
use crosstap_cluster::settings::{Layout, Rules, Tuning};
use crosstap_cluster::state::ClusterState;
use crosstap_config::{Config, NodeEntry};
use crosstap_protocol::admin::{NodeSpec, TapSpec};
use crosstap_timing::Micros;

use crate::NodeOptions;

/// More workers than this would each have too few shards to even out.
const DEFAULT_MAX_WORKERS: usize = 16;

pub fn node_spec(node: &NodeEntry) -> NodeSpec {
    NodeSpec {
        name: node.name.clone(),
        site: node.site.clone(),
        address: node.address.clone(),
        voter: node.voter,
    }
}

pub fn genesis(config: &Config) -> ClusterState {
    let layout = Layout { shards: config.shards, step: Micros::from_duration(config.batch) };
    let rules = Rules {
        idle_timeout: Micros::from_duration(config.idle_timeout),
        resume_window: Micros::from_duration(config.resume_window),
        max_skew: Micros::from_duration(config.max_skew),
    };
    let nodes = config.nodes.iter().map(node_spec);
    let taps = config.taps.iter().map(|tap| TapSpec { name: tap.name.clone(), site: tap.site.clone() });
    let mut cluster = ClusterState::genesis(layout, rules.into(), nodes.collect(), taps.collect());
    cluster.copies.count = config.copies;
    cluster
}

pub fn tuning(options: &NodeOptions) -> anyhow::Result<Tuning> {
    let config = &options.config;
    let memory_bytes = match options.memory_bytes.or(config.memory) {
        Some(bytes) => bytes,
        None => crosstap_host::memory::default_budget_bytes()
            .context("cannot tell how much memory there is; set --memory")?,
    };
    let cores = std::thread::available_parallelism()?.get();
    let affordable = budget::affordable_workers(
        memory_bytes,
        config.shards,
        config.taps.len(),
        cores.min(DEFAULT_MAX_WORKERS),
    );
    let workers = options.workers.map_or(affordable, |workers| workers.get());
    let usable_bytes = budget::usable_bytes(memory_bytes, config.shards, config.taps.len(), workers)?;
    let lacking_bytes = (2 * budget::list_bytes(&options.groups)).saturating_sub(usable_bytes);
    ensure!(
        lacking_bytes == 0,
        "memory: the table of autonomous systems needs a budget that is about {} MiB larger",
        (lacking_bytes + lacking_bytes / 8).div_ceil(1 << 20)
    );
    Ok(Tuning {
        max_lag: Micros::from_duration(config.max_lag),
        commit_interval: Micros::from_duration(config.commit_interval),
        failure_timeout: Micros::from_duration(config.failure_timeout),
        workers,
        memory_bytes,
        usable_bytes,
        outbox_bytes: outbox_bytes(&options.data_dir)?,
    })
}

/// The disk holds as much again for other nodes, and the shards' state beside that.
pub fn outbox_bytes(data_dir: &std::path::Path) -> std::io::Result<u64> {
    let disk = rustix::fs::statvfs(data_dir)?;
    Ok((disk.f_bavail * disk.f_frsize / 4).max(1 << 20))
}

/// The room that pack files leave for the Raft log. A node that cannot write that exits, and cannot start again.
pub fn reserve_bytes(options: &NodeOptions) -> anyhow::Result<u64> {
    let disk = rustix::fs::statvfs(&options.data_dir)?;
    let log_bytes = (64 << 20) + (64 << 10) * u64::from(options.config.shards);
    Ok(log_bytes.min(disk.f_blocks * disk.f_frsize / 4))
}
