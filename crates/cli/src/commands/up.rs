//! `crosstap up`: a local cluster that keeps running.

use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anstream::println;
use anyhow::ensure;
use crosstap_config::{Config, TapEntry};
use crosstap_local::{DEFAULT_SHARDS, Launch, LocalCluster};
use crosstap_protocol::admin::Admin;
use crosstap_protocol::status::{Status, TapState, TapStatus};

use crate::arguments::{LocalMemory, Timeouts, tap_entry};
use crate::{declare_taps, output, process};

const DEFAULT_NODES: usize = 3;
const TAPS_SHOWN: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps its files and records. One that is already there is resumed
    #[arg(long, default_value = "crosstap-local")]
    dir: PathBuf,
    /// How many node processes to start [default: 3]
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// Taps to declare for `crosstap tap`. Records wait for every declared tap. `replay` declares its own
    #[arg(long, alias = "tap", value_name = "NAME[@SITE]", value_delimiter = ',')]
    taps: Vec<String>,
    #[command(flatten)]
    memory: LocalMemory,
    #[command(flatten)]
    timeouts: Timeouts,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let launch = args.memory.launch()?;
    let mut cluster =
        if LocalCluster::exists(&args.dir) { args.resume(&launch)? } else { args.create(&launch)? };
    let stop = process::stop_flag()?;
    let console = super::console::start_in_background(&cluster.config)?;
    let taps = cluster.status()?.taps;
    let is_expected = |tap: &&TapStatus| !matches!(tap.state, TapState::Finished | TapState::Retired);
    print_guide(&cluster, &taps.iter().filter(is_expected).map(|tap| &*tap.name).collect::<Vec<_>>());
    println!("The web console is at {console}");
    let mut ended = vec![false; cluster.nodes.len()];
    while !stop.load(Ordering::Relaxed) {
        // The others carry on, as in a real cluster, so that a failure can be tried out.
        for (node, ended) in cluster.nodes.iter_mut().zip(&mut ended) {
            if let Err(error) = node.check() {
                eprintln!("crosstap: {error:#}");
                node.kill()?;
                *ended = true;
            }
        }
        ensure!(ended.contains(&false), "every node has ended");
        std::thread::sleep(Duration::from_millis(100));
    }
    cluster.stop()
}

impl Args {
    fn tap_entries(&self) -> Vec<TapEntry> {
        self.taps.iter().map(|text| tap_entry(text)).collect()
    }

    fn create(&self, launch: &Launch) -> anyhow::Result<LocalCluster> {
        let settings = Config { shards: DEFAULT_SHARDS, taps: self.tap_entries(), ..self.timeouts.config() };
        LocalCluster::create(&self.dir, self.nodes.unwrap_or(DEFAULT_NODES), settings, launch)
    }

    fn resume(&self, launch: &Launch) -> anyhow::Result<LocalCluster> {
        let (config, dir) = (Config::load(&self.dir)?, self.dir.display());
        let nodes = config.nodes.len();
        ensure!(
            self.nodes.is_none_or(|wanted| wanted == nodes),
            "the cluster in {dir} has {nodes} nodes; leave out --nodes, or choose another --dir"
        );
        let cluster = LocalCluster::resume(&self.dir, launch)?;
        let Status { settings, taps: known, sink, .. } = cluster.status()?;
        // The directory may have been moved. No node can still use the old sink, since all have only just started.
        let address = crosstap_node::plain_address(&config.sink);
        if sink.is_some_and(|sink| sink != address) {
            crosstap_node::mark_existing_sink(&config.dir, &config)?;
            cluster.change(Admin::MoveFromLostSink { address, own_addresses: Default::default() })?;
        }
        for (name, option, wanted, setting) in [
            ("an idle timeout", "--idle-timeout", self.timeouts.idle_timeout, settings.idle_timeout),
            ("a resume window", "--resume-window", self.timeouts.resume_window, settings.resume_window),
        ] {
            let actual = setting.to_duration();
            ensure!(
                wanted.is_none_or(|wanted| wanted == actual),
                "the cluster in {dir} has {name} of {actual:?}; leave out {option}, and change it with `crosstap admin set`"
            );
        }
        let mut wanted = self.tap_entries();
        wanted.retain(|tap| known.iter().all(|known| known.name != tap.name));
        if !wanted.is_empty() {
            let specs =
                wanted.iter().map(|tap| declare_taps::introduce(&config, tap)).collect::<Result<_, _>>()?;
            cluster.change(Admin::AddTaps(specs))?;
        }
        Ok(cluster)
    }
}

fn print_guide(cluster: &LocalCluster, taps: &[&str]) {
    let config_path = cluster.config_path().display().to_string();
    let (config, records) = (output::quoted(&config_path), output::quoted(&cluster.config.sink));
    println!("The cluster is ready. Ctrl-C stops it, and the same command resumes it.");
    for (node, entry) in cluster.nodes.iter().zip(&cluster.config.nodes) {
        println!(
            "  {} at {}, pid {}, log {}",
            node.name,
            entry.address,
            node.pid().unwrap_or(0),
            node.log.display()
        );
        if let Some(address) = &entry.metrics {
            println!("    http://{address}/metrics and /health");
        }
    }
    println!("\nIn another terminal, feed it:");
    if taps.is_empty() {
        println!("  crosstap replay --config {config} --live --generate demo,duration=10m");
        println!("  crosstap replay --config {config} FILE...");
    }
    for tap in taps.iter().take(TAPS_SHOWN) {
        println!("  crosstap tap --config {config} --name {tap} --interface IF");
    }
    if taps.len() > TAPS_SHOWN {
        println!("  and so on for the other taps that `crosstap status` lists");
    }
    println!("and look at it:");
    println!("  crosstap status --config {config}");
    println!("  crosstap report asymmetry {records}");
    println!("  crosstap records {records}");
}
