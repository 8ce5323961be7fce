//! `crosstap init`: a new cluster's configuration and credentials, or new credentials for one that exists.

use std::path::{self, PathBuf};
use std::time::Duration;

use anstream::println;
use anyhow::Context;
use bytesize::ByteSize;
use crosstap_config::{Config, FILE_NAME, Identity, NodeEntry};
use humantime::parse_duration;

use crate::arguments::{Timeouts, split_site, tap_entry};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  crosstap init cluster --node n1=10.0.1.1:7400@east,n2=10.0.2.1:7400@west,n3=10.0.3.1:7400@north \\
      --tap edge-1@east,edge-2@west --sink s3://records/crosstap
  crosstap init cluster --issue-tap edge-3
  crosstap init cluster --renew all")]
pub struct Args {
    /// The directory to write to
    #[arg(default_value = ".")]
    dir: PathBuf,
    #[command(flatten)]
    settings: Box<ClusterArgs>,
    /// Only issue credentials for a later node of the cluster in DIR
    #[arg(long, value_name = "NAME", value_delimiter = ',', conflicts_with = "ClusterArgs")]
    issue_node: Vec<String>,
    /// Only issue credentials for a later tap of the cluster in DIR
    #[arg(long, value_name = "NAME", value_delimiter = ',', conflicts_with = "ClusterArgs")]
    issue_tap: Vec<String>,
    /// Only replace credentials in DIR with new keys: node-NAME, tap-NAME, admin, console, or all
    #[arg(long, value_name = "PARTY", value_delimiter = ',')]
    #[arg(conflicts_with_all = ["ClusterArgs", "issue_node", "issue_tap"])]
    renew: Vec<String>,
    /// How long the new certificates are valid [default: 2years]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    valid_for: Option<Duration>,
}

#[derive(clap::Args)]
struct ClusterArgs {
    /// A node. Repeat the option, or separate nodes with commas
    #[arg(long, value_name = "NAME=HOST:PORT[@SITE]", value_delimiter = ',', value_parser = parse_node)]
    #[arg(required_unless_present_any = ["issue_node", "issue_tap", "renew"])]
    node: Vec<NodeEntry>,
    /// A tap. Repeat the option, or separate taps with commas
    #[arg(long, value_name = "NAME[@SITE]", value_delimiter = ',')]
    tap: Vec<String>,
    /// Where records go: s3://BUCKET/PREFIX, or a directory that all nodes share [default: DIR/records]
    #[arg(long)]
    sink: Option<String>,
    #[command(flatten)]
    timeouts: Timeouts,
    /// How far two taps' clocks may differ [default: 250ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    max_skew: Option<Duration>,
    /// How long to wait for a tap that is silent or behind [default: 24s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    max_lag: Option<Duration>,
    /// On how many disks each commit is kept. Three outlast the loss of two at once [default: 2]
    #[arg(value_parser = clap::value_parser!(u8).range(2..=3), long, value_name = "N")]
    copies: Option<u8>,
    /// Each node's memory budget, such as 24GiB [default: a share of its machine or cgroup]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    // Lets reports group by customer or service. Off, since only the operator knows the prefixes. Give it
    // before the traffic of interest: groups are counted as summaries are written. The gain was not measured.
    // See journal/summaries.md.
    /// A list of named address prefixes for reports to group by
    #[arg(long, value_name = "FILE")]
    prefix_groups: Option<PathBuf>,
    // Gives monitoring the metrics and health checks. Off, since the port answers anyone who can reach it.
    // Give it in production. The gain was not measured. The port's limits:
    // journal/bugs/s4-unfinished-requests.md.
    /// Serve each node's metrics and health on this port of its host
    #[arg(long, value_name = "PORT")]
    metrics_port: Option<u16>,
    /// How many shards connections are spread over, up to 16384 [default: 1024]
    #[arg(value_parser = clap::value_parser!(u16).range(..=16384), long, value_name = "N")]
    shards: Option<u16>,
    /// The span of capture time in one batch [default: 2s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    batch: Option<Duration>,
    /// How often a node commits, acknowledges and exports [default: 2s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    commit_interval: Option<Duration>,
    /// A node that is silent for this long loses its shards [default: 1500ms]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    failure_timeout: Option<Duration>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let valid_for = args.valid_for.unwrap_or(crosstap_config::DEFAULT_VALIDITY);
    if valid_for.as_secs() < crosstap_protocol::certificates::WARNING_S as u64 {
        tracing::warn!("the new certificates expire in only {}", humantime::format_duration(valid_for));
    }
    if !args.renew.is_empty() {
        for party in crosstap_config::parties_named(&args.dir, &args.renew)? {
            println!(
                "Wrote {} for {party}.",
                crosstap_config::renew(&args.dir, &party, valid_for)?.display()
            );
        }
        println!("Copy each file to its machine, where a running program takes it up.");
        println!("The earlier keys stay valid until `crosstap admin revoke {}`.", args.renew.join(" "));
        return Ok(());
    }
    if args.settings.node.is_empty() {
        let nodes = args.issue_node.into_iter().map(Identity::Node);
        for identity in nodes.chain(args.issue_tap.into_iter().map(Identity::Tap)) {
            let path = crosstap_config::issue(&args.dir, &identity, valid_for)?;
            println!("Wrote {} for {identity}.", path.display());
        }
        println!("Copy each file to its machine, and declare the newcomer with `crosstap admin`.");
        println!("If one replaces an earlier key, that stays valid until `crosstap admin revoke`.");
        return Ok(());
    }
    let config = args.settings.into_config()?;
    crosstap_config::create_valid_for(&args.dir, &config, valid_for)?;
    crosstap_node::mark_existing_sink(&args.dir, &config)?;
    println!("Wrote {}: {}.", args.dir.join(FILE_NAME).display(), super::check::summary(&config));
    let votes = config.nodes.iter().map(|node| (&*node.site, node.voter));
    crosstap_config::vote_risk(votes, config.copies).inspect(|risk| println!("Note: {risk}."));
    println!("Give each machine that file and, beside it, its own file from credentials/. Keep ca/ private.");
    println!("Then run `crosstap node` for each node, and `crosstap admin found`.");
    println!("Nodes that run from this very directory within an hour found the cluster by themselves.");
    Ok(())
}

impl ClusterArgs {
    fn into_config(self) -> anyhow::Result<Config> {
        // Paths on the command line start at the working directory, and those in the file do not.
        let sink = match self.sink {
            Some(sink) if !sink.contains("://") => {
                Some(path::absolute(sink).context("--sink")?.display().to_string())
            }
            sink => sink,
        };
        let default = self.timeouts.config();
        let mut config = Config {
            shards: self.shards.unwrap_or(default.shards),
            copies: self.copies.unwrap_or(default.copies),
            batch: self.batch.unwrap_or(default.batch),
            max_skew: self.max_skew.unwrap_or(default.max_skew),
            max_lag: self.max_lag.unwrap_or(default.max_lag),
            commit_interval: self.commit_interval.unwrap_or(default.commit_interval),
            failure_timeout: self.failure_timeout.unwrap_or(default.failure_timeout),
            sink: sink.unwrap_or(default.sink),
            prefix_groups: self.prefix_groups.map(path::absolute).transpose().context("--prefix-groups")?,
            memory: self.memory.map(|size| size.as_u64()),
            nodes: self.node,
            taps: self.tap.iter().map(|text| tap_entry(text)).collect(),
            ..default
        };
        super::check::check_memory(&config)?;
        config.choose_voters();
        for node in &mut config.nodes {
            let host = node.address.rsplit_once(':').map(|(host, _)| host);
            node.metrics = host.zip(self.metrics_port).map(|(host, port)| format!("{host}:{port}"));
        }
        Ok(config)
    }
}

fn parse_node(text: &str) -> Result<NodeEntry, &'static str> {
    let (node, site) = split_site(text);
    let (name, address) = node.split_once('=').ok_or("expected NAME=HOST:PORT or NAME=HOST:PORT@SITE")?;
    Ok(NodeEntry {
        name: name.into(),
        site: site.into(),
        address: address.into(),
        voter: false,
        metrics: None,
    })
}
