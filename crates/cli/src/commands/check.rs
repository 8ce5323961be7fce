//! `crosstap check`: reads a configuration and the files that it refers to, and contacts nobody.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anstream::println;
use anyhow::Context;
use crosstap_config::{Certificate, Config, FILE_NAME, Identity, vote_risk};
use crosstap_net::Tls;
use crosstap_protocol::certificates::CertificateStatus;
use humantime::format_duration;

#[derive(clap::Args)]
pub struct Args {
    /// The configuration file, or its directory
    #[arg(default_value = FILE_NAME, env = "CROSSTAP_CONFIG")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = Config::load(&args.config)?;
    check_memory(&config)?;
    let credentials = check_credentials(&config)?;
    let groups = crosstap_node::AddressLists::of(&config).load()?;
    println!("The configuration is valid: {}.", summary(&config));
    println!("sink             {}", config.sink);
    println!("shards           {}", config.shards);
    println!("copies           {}", config.copies);
    for (key, value) in [
        ("batch", config.batch),
        ("idle-timeout", config.idle_timeout),
        ("resume-window", config.resume_window),
        ("max-skew", config.max_skew),
        ("max-lag", config.max_lag),
        ("commit-interval", config.commit_interval),
        ("failure-timeout", config.failure_timeout),
    ] {
        println!("{key:16} {}", format_duration(value));
    }
    for (key, period) in [("keep-records", config.keep_records), ("keep-summaries", config.keep_summaries)] {
        period.inspect(|&period| println!("{key:16} {}", format_duration(period)));
    }
    if let Some(bytes) = config.memory {
        println!("memory           {}", bytesize::ByteSize(bytes));
    }
    if config.prefix_groups.is_some() {
        println!("prefix-groups    {} groups", groups.names().len());
    }
    if let Some(systems) = groups.systems() {
        println!("autonomous-systems {} prefixes", systems.prefixes());
    }
    for nat in &config.nats {
        println!(
            "nat              {}, between {} and {}",
            nat.name,
            nat.inside_taps.join("+"),
            nat.outside_taps.join("+")
        );
    }
    // A cluster need not have the console's.
    let is_due = |party: &Identity| *party != Identity::Console || config.credentials_path(party).exists();
    println!(
        "credentials      {} of {} are here",
        credentials.len(),
        config.identities().filter(is_due).count()
    );
    if let Some(expiry) = crate::certificates::describe_expiry(&credentials) {
        println!("expiry           {expiry}");
    }
    if let Some(risk) = vote_risk(config.nodes.iter().map(|node| (&*node.site, node.voter)), config.copies) {
        println!("VOTES            {risk}");
    }
    Ok(())
}

/// Refuses a budget that no node could keep, even with one worker.
pub fn check_memory(config: &Config) -> anyhow::Result<()> {
    let usable = |bytes| crosstap_cluster::budget::usable_bytes(bytes, config.shards, config.taps.len(), 1);
    config.memory.map(usable).transpose()?;
    Ok(())
}

pub fn summary(config: &Config) -> String {
    let count = |count: usize, noun| crate::output::counted(count as u64, noun);
    let voters: Vec<_> =
        config.nodes.iter().filter(|node| node.voter).map(|node| node.name.as_str()).collect();
    let sites: BTreeSet<_> =
        config.nodes.iter().map(|node| &node.site).chain(config.taps.iter().map(|tap| &tap.site)).collect();
    format!(
        "{} (voting: {}) and {} in {}",
        count(config.nodes.len(), "node"),
        voters.join(", "),
        count(config.taps.len(), "tap"),
        count(sites.len(), "site"),
    )
}

/// Checks and lists the credentials that are present. A node or tap has only its own.
fn check_credentials(config: &Config) -> anyhow::Result<Vec<CertificateStatus>> {
    let mut first = None;
    let mut present = Vec::new();
    for identity in config.identities() {
        let path = config.credentials_path(&identity);
        if !path.try_exists().with_context(|| path.display().to_string())? {
            continue;
        }
        let credentials = config.credentials(&identity)?;
        let in_file = || path.display().to_string();
        present.extend(Tls::new(&credentials).with_context(in_file)?.certificates_in_use());
        let (first_path, authority, tls) = match &first {
            Some(first) => first,
            None => {
                first.insert((path.clone(), credentials.authority.clone(), Tls::open(config, &identity)?))
            }
        };
        anyhow::ensure!(
            credentials.authority == *authority,
            "{} and {} belong to different clusters",
            first_path.display(),
            path.display(),
        );
        let certificate = Certificate::parse(&credentials.certificate).with_context(in_file)?;
        tls.check_valid(&certificate).with_context(in_file)?;
    }
    Ok(present)
}
