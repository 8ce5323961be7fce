//! From a [`Config`] to the commented file.

use std::time::Duration;

use crate::Config;
use crate::parse::VERSION;

pub(crate) fn render(config: &Config) -> String {
    let [batch, idle_timeout, resume_window, max_skew, max_lag, commit_interval, failure_timeout] = [
        config.batch,
        config.idle_timeout,
        config.resume_window,
        config.max_skew,
        config.max_lag,
        config.commit_interval,
        config.failure_timeout,
    ]
    .map(duration);
    let (shards, sink) = (config.shards, quote(&config.sink));
    let keep = |key, period: Option<Duration>, example| match period {
        Some(period) => format!("{key} = {}", duration(period)),
        None => format!("# {key} = \"{example}\""),
    };
    let keep_records = keep("keep-records", config.keep_records, "7days");
    let keep_summaries = keep("keep-summaries", config.keep_summaries, "90days");
    let autonomous_systems = match &config.autonomous_systems {
        Some(path) => format!("autonomous-systems = {}", quote(&path.to_string_lossy())),
        None => "# autonomous-systems = \"asn.mmdb\"".into(),
    };
    let prefix_groups = match &config.prefix_groups {
        Some(path) => format!("prefix-groups = {}", quote(&path.to_string_lossy())),
        None => "# prefix-groups = \"prefixes.txt\"".into(),
    };
    let copies =
        if config.copies == 2 { "# copies = 3".into() } else { format!("copies = {}", config.copies) };
    let memory = match config.memory {
        Some(bytes) if bytes % (1 << 30) == 0 => format!("memory = \"{}GiB\"", bytes >> 30),
        Some(bytes) if bytes % (1 << 20) == 0 => format!("memory = \"{}MiB\"", bytes >> 20),
        Some(bytes) => format!("memory = \"{bytes}B\""),
        None => "# memory = \"24GiB\"".into(),
    };
    let mut text = format!(
        "\
# A crosstap cluster. Every node and tap gets a copy of this file, and its own file from credentials/.
# Relative paths start at this file's directory. After an edit, run `crosstap check`.
version = {VERSION}

# Where records go: s3://BUCKET/PREFIX, or a directory that all nodes share.
sink = {sink}

# How long the sink keeps records, and the summaries that reports read. Without these, for ever.
# If the nodes' files differ, the longest period counts.
{keep_records}
{keep_summaries}

# A record closes after this much silence. A longer timeout delays every record by as much.
# Once the cluster has started, change it with `crosstap admin set`.
idle-timeout = {idle_timeout}

# For this much longer a silent connection is remembered, so that it is known again if it goes on.
# 0s turns that off. Once the cluster has started, change it with `crosstap admin set`.
resume-window = {resume_window}

# How far two taps' clocks may differ. Fixed once the cluster has started.
max-skew = {max_skew}

# How long to wait for a tap that is silent or behind. After that its packets are refused, and
# records are partial. The taps' default buffer grows with it. `crosstap admin set` overrides it.
max-lag = {max_lag}

# Each node's memory budget. Without it, a node takes a share of its machine or cgroup.
{memory}

# A list of named address prefixes for reports to group by.
{prefix_groups}

# An MMDB file or a routing table as text, for reports by autonomous system.
{autonomous_systems}

# On how many disks each commit is kept. The default is 2. With five voters, 3 outlast two losses at once.
# Once the cluster has started, change it with `crosstap admin set`.
{copies}

# Connections are spread over this many shards. Fixed once the cluster has started.
shards = {shards}

# The span of capture time in one batch from a tap. Fixed once the cluster has started.
batch = {batch}

# How often a node makes its work durable, acknowledges it and exports it.
commit-interval = {commit_interval}

# A node that is silent for this long loses its shards to the others.
failure-timeout = {failure_timeout}

# The nodes and taps that the cluster starts with. Change a running cluster's with `crosstap admin`.
# 1, 3 or 5 nodes should be voters, and the cluster works while most of them are up.
# A node with `metrics = \"HOST:PORT\"` serves its metrics and health there.
"
    );
    for node in &config.nodes {
        let [name, site, address] = [&node.name, &node.site, &node.address].map(|text| quote(text));
        text += &format!(
            "\n[[node]]\nname = {name}\nsite = {site}\naddress = {address}\nvoter = {}\n",
            node.voter
        );
        if let Some(metrics) = &node.metrics {
            text += &format!("metrics = {}\n", quote(metrics));
        }
    }
    for tap in &config.taps {
        text += &format!("\n[[tap]]\nname = {}\nsite = {}\n", quote(&tap.name), quote(&tap.site));
    }
    config.nats.iter().fold(text, |text, nat| format!("{text}\n{nat}"))
}

fn duration(value: Duration) -> String {
    quote(&humantime::format_duration(value).to_string())
}

fn quote(text: &str) -> String {
    toml::Value::from(text).to_string()
}
