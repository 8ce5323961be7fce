//! `crosstap admin`: changes a running cluster's nodes, taps, settings and certificates.

use std::collections::BTreeSet;
use std::time::Duration;

use anstream::println;
use anyhow::{Context, bail, ensure};
use crosstap_config::Config;
use crosstap_net::AdminClient;
use crosstap_node::plain_address;
use crosstap_protocol::admin::{Admin, MaxLag, SettingsChange, TapSpec};
use crosstap_protocol::ids::ShardId;
use crosstap_protocol::status::{Status, TapState};
use crosstap_timing::Micros;

use crate::arguments::ConfigFile;

const ABANDON_TRIES: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigFile,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Let nodes that have no cluster found a new one, and wait until they have
    Found,
    /// Add a node as the configuration describes it, or apply a change to its site, address or vote
    AddNode { name: String },
    /// Move a node's shards and copies to the others, and wait until that is done
    DrainNode {
        name: String,
        // Lets a script start a drain and do other work. Off, since returning is what tells an operator that
        // the node may be stopped. Turn it on if you watch `status` instead. The gain was not measured. What
        // a drain waits for: journal/bugs/l1-unconfirmed-copies.md.
        /// Return at once
        #[arg(long)]
        no_wait: bool,
    },
    /// Remove a node that is drained or gone, for good
    RetireNode {
        name: String,
        // Lets `abandon` give up what only this node had. Off, since a node that is down may only be paused or cut
        // off. Turn it on only when its disk will not return. See journal/abandon-needs-retirement.md.
        /// Retire a node that is down although it may hold the last copy of some data
        #[arg(long)]
        lose_data: bool,
    },
    /// Let a node have shards although some live tap has not reached it, as when that tap is dead
    AdmitNode { name: String },
    /// Declare taps. From now on, records are partial while one of them is missing
    AddTap {
        #[arg(required_unless_present = "site")]
        names: Vec<String>,
        /// Their site [default: the configuration's]. With no names, all taps that the configuration has there
        #[arg(long)]
        site: Option<String>,
    },
    /// Remove taps for good, so that records are no longer partial for them. For maintenance, just stop their agents
    RetireTap {
        #[arg(required_unless_present = "site")]
        names: Vec<String>,
        /// All taps that the cluster has at this site
        #[arg(long, conflicts_with = "names")]
        site: Option<String>,
    },
    /// Say that the mirrors which are dark at these taps are gone for good, so that their silence is no longer a gap
    ForgetMirrors {
        #[arg(required = true)]
        taps: Vec<String>,
    },
    /// Revoke every certificate of these parties that is older than the one in credentials/. Run `init --renew` first
    Revoke {
        /// node-NAME, tap-NAME, admin, console, or all
        #[arg(required = true, value_name = "PARTY", value_delimiter = ',')]
        parties: Vec<String>,
        // Ends a stolen key's links at once. Off, since it also stops a node or tap that has not got its renewed file.
        // Turn it on when a key has leaked. See journal/certificates.md.
        /// Go ahead although a node or tap may still use an older one
        #[arg(long)]
        cut_off: bool,
    },
    /// Change settings. From then on, the configuration files' values for them are ignored
    #[command(group(clap::ArgGroup::new("settings").required(true).multiple(true)))]
    Set {
        /// A record closes after this much silence
        #[arg(long, group = "settings", value_name = "DURATION", value_parser = parse_micros)]
        idle_timeout: Option<Micros>,
        /// For this much longer a silent connection is known again if it goes on; 0 turns that off
        #[arg(long, group = "settings", value_name = "DURATION", value_parser = parse_micros)]
        resume_window: Option<Micros>,
        /// How long to wait for a tap that is silent or behind, or `file` to go by the files again
        #[arg(long, group = "settings", value_name = "DURATION", value_parser = parse_max_lag)]
        max_lag: Option<MaxLag>,
        /// On how many disks each commit is kept: 2 or 3
        #[arg(long, group = "settings", value_name = "N", value_parser = clap::value_parser!(u8).range(2..=3))]
        copies: Option<u8>,
    },
    /// Publish to the configuration's sink from now on. Copy the old sink's files there afterwards
    MoveSink {
        /// A node that reaches the sink at another path. Repeat the option for each
        #[arg(long, value_name = "NODE=PATH", value_parser = parse_own_path)]
        at: Vec<(String, String)>,
        // Lets a cluster of one node leave a dead sink. Off, since that sink would vouch for an old disk if both came
        // back. See journal/bugs/a-left-sink-vouches-for-an-old-disk.md.
        /// Confirm that no node will ever be started with the old sink again. A cluster of one needs it if that is away
        #[arg(long)]
        old_sink_is_gone: bool,
    },
    /// Let the shards that a panic has stopped analyse again
    ResumeShards,
    /// Bring the cluster's time back from the future. It exports all open connections and stops every agent
    ResetTime,
    /// Give up the shard state and unpublished records that cannot be read, and the state of frozen shards
    Abandon {
        // Lets shards go on whose copies are all gone. Off, since it throws acknowledged packets away for
        // good: 22,601 in the run that showed L3. Turn it on only when the disks will not return. The gain
        // was not measured. See journal/bugs/l3-false-stopped.md.
        /// Confirm the loss. Each node that held the data must be retired, or run and lack it
        #[arg(long)]
        lose_data: bool,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let config = args.config.load()?;
    let client = AdminClient::new(&config)?;
    match args.action {
        Action::Found => {
            let has_run = client.status_now().await.is_ok();
            if !has_run {
                client.found().await?;
            }
            // A copy of this directory must not found a second one.
            _ = crosstap_config::remove_ticket(&config.dir);
            println!("The cluster {}.", if has_run { "was founded before" } else { "is founded" });
        }
        Action::MoveSink { at, old_sink_is_gone } => {
            move_sink(&client, &config, at, old_sink_is_gone).await?
        }
        Action::AddNode { name } => {
            let node = config
                .node(&name)
                .with_context(|| format!("add node {name} to {} first", args.config.path.display()))?;
            client.change(Admin::AddNode(crosstap_node::node_spec(node))).await?;
            println!("Node {name} is a member.");
        }
        Action::DrainNode { name, no_wait } => {
            client.change(Admin::DrainNode(name.clone())).await?;
            println!("Node {name} is draining.");
            if !no_wait {
                while !client.status().await?.nodes.iter().all(|node| node.name != name || node.drained) {
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
                println!("Node {name} is drained. Retire it, or bring it back with `admin add-node`.");
                if client.status().await?.nodes.len() == 2 {
                    println!("Let it run until then: commits need two disks, so they stop while it is off.");
                }
            }
        }
        Action::RetireNode { name, lose_data } => {
            let retire = if lose_data { Admin::RetireLostNode } else { Admin::RetireNode };
            client.change(retire(name.clone())).await?;
            println!("Node {name} is retired. Remove it from the configuration.");
        }
        Action::AdmitNode { name } => {
            client.change(Admin::AdmitNode(name.clone())).await?;
            println!("Node {name} may have shards. Make sure that every tap can reach it.");
        }
        Action::AddTap { mut names, site } => {
            if let (Some(site), []) = (&site, &names[..]) {
                let listed = config.taps.iter().map(|tap| (&*tap.name, &*tap.site));
                names = taps_at(site, listed.collect(), "the configuration")?;
            }
            let taps = names.iter().map(|name| tap_spec(&config, name, site.as_deref()));
            client.change(Admin::AddTaps(taps.collect::<Result<_, _>>()?)).await?;
            println!("Declared {}.", names.join(", "));
        }
        Action::RetireTap { mut names, site } => {
            if let Some(site) = &site {
                let taps = client.status().await?.taps;
                names =
                    taps_at(site, taps.iter().map(|tap| (&*tap.name, &*tap.site)).collect(), "the cluster")?;
            }
            client.change(Admin::RetireTaps(names.clone())).await?;
            names.iter().for_each(|name| println!("Tap {name} is retired."));
        }
        Action::ForgetMirrors { taps } => {
            let at_s = u32::try_from(crosstap_host::clock::wall_time().since_zero().as_secs())
                .context("this host's clock is past the year 2106")?;
            client.change(Admin::ForgetMirrorsAt { names: taps.clone(), at_s }).await?;
            taps.iter()
                .for_each(|name| println!("Tap {name} no longer expects the sources that are silent."));
        }
        Action::Revoke { parties, cut_off } => {
            crate::certificates::revoke(&client, &config, &parties, cut_off).await?
        }
        Action::Set { idle_timeout, resume_window, max_lag, copies } => {
            let change = SettingsChange { idle_timeout, resume_window, max_lag };
            let timeouts = (change != SettingsChange::default()).then_some(Admin::Set(change));
            for order in timeouts.into_iter().chain(copies.map(Admin::SetCopies)) {
                client.change(order).await?;
            }
            let status = client.status().await?;
            println!("The cluster has {}.", super::status::describe_settings(&status));
            copies.and_then(|_| super::status::vote_risk(&status)).inspect(|risk| println!("Note: {risk}."));
        }
        Action::ResumeShards => {
            let stopped = client.status().await?.stopped_shards.len();
            client.change(Admin::ResumeShards).await?;
            println!("Resumed {stopped} shards.");
        }
        Action::ResetTime => reset_time(&client).await?,
        Action::Abandon { lose_data } => abandon(&client, lose_data).await?,
    }
    Ok(())
}

fn parse_micros(text: &str) -> anyhow::Result<Micros> {
    let duration = crosstap_timing::parse_duration(text)?;
    ensure!(duration.subsec_nanos() % 1000 == 0, "it must be a whole number of microseconds");
    Ok(Micros::from_duration(duration))
}

fn parse_max_lag(text: &str) -> anyhow::Result<MaxLag> {
    if text == "file" { Ok(MaxLag::FromFile) } else { parse_micros(text).map(MaxLag::Micros) }
}

fn parse_own_path(text: &str) -> anyhow::Result<(String, String)> {
    let (node, path) =
        text.split_once('=').filter(|(_, path)| path.starts_with('/')).context("expected NODE=/PATH")?;
    Ok((node.into(), plain_address(path)))
}

async fn move_sink(
    client: &AdminClient,
    config: &Config,
    at: Vec<(String, String)>,
    is_old_gone: bool,
) -> anyhow::Result<()> {
    let (address, before) = (plain_address(&config.sink), client.status().await?.sink);
    ensure!(at.is_empty() || !address.contains("://"), "--at is for a directory, and the sink is {address}");
    crosstap_node::mark_existing_sink(&config.dir, config)?;
    let own_addresses = at.into_iter().collect();
    let change = match address.clone() {
        address if is_old_gone => Admin::MoveFromLostSink { address, own_addresses },
        address => Admin::MoveSink { address, own_addresses },
    };
    client.change(change).await?;
    match before.filter(|before| *before != address) {
        Some(before) => println!(
            "The sink is {address}. Copy the files of {before} there now, and put the new sink in every machine's configuration."
        ),
        None => println!("The sink is {address}, and every node checks it anew."),
    }
    Ok(())
}

/// The names of those `taps`, each a name and a site, that are at `site`. It fails if `source` has none.
fn taps_at(site: &str, taps: Vec<(&str, &str)>, source: &str) -> anyhow::Result<Vec<String>> {
    let sites = Vec::from_iter(BTreeSet::from_iter(taps.iter().map(|&(_, site)| site)));
    ensure!(!sites.is_empty(), "{source} has no taps");
    ensure!(
        sites.contains(&site),
        "{source} has no tap at site {site}, only at {}",
        crosstap_config::some_of(&sites)
    );
    Ok(taps.into_iter().filter(|&(_, at)| at == site).map(|(name, _)| name.into()).collect())
}

fn tap_spec(config: &Config, name: &str, site: Option<&str>) -> anyhow::Result<TapSpec> {
    let listed = config.taps.iter().find(|tap| tap.name == name).map(|tap| tap.site.as_str());
    let site = site
        .or(listed)
        .with_context(|| format!("tap {name} is not in the configuration; add it there, or give --site"))?;
    for text in [name, site] {
        crosstap_config::check_name(text).map_err(anyhow::Error::msg)?;
    }
    Ok(TapSpec { name: name.into(), site: site.into() })
}

async fn reset_time(client: &AdminClient) -> anyhow::Result<()> {
    let status = client.status().await?;
    ensure!(
        status.time_ahead.is_some(),
        "the cluster's time is not ahead of its nodes' clocks, so nothing was reset"
    );
    check_exportable(&status).context("nothing was reset")?;
    let declared =
        status.taps.into_iter().filter(|tap| !matches!(tap.state, TapState::Retired | TapState::Finished));
    let specs: Vec<_> = declared.map(|tap| TapSpec { name: tap.name, site: tap.site }).collect();
    if !specs.is_empty() {
        let names: Vec<_> = specs.iter().map(|spec| spec.name.as_str()).collect();
        println!(
            "Retiring taps for a moment. If this is interrupted, run it again and then add them: {}",
            names.join(" ")
        );
    }
    client.change(Admin::RetireTaps(specs.iter().map(|spec| spec.name.clone()).collect())).await?;
    println!("Waiting for all records to reach the sink.");
    while let status = client.status().await?
        && !status.finished
    {
        check_exportable(&status).context("the taps are retired, but the time is not reset yet")?;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    client.change(Admin::ResetTime(specs)).await?;
    println!("The cluster's time starts over. Start the taps' agents again.");
    Ok(())
}

/// A reset waits until every connection is exported.
fn check_exportable(status: &Status) -> anyhow::Result<()> {
    if let Some(stop) = status.stopped_shards.iter().find(|stop| stop.frozen) {
        bail!("shard {} is frozen; first run `crosstap admin resume-shards` or `abandon`", stop.shard);
    }
    ensure!(
        status.unreadable_shards.is_empty() && status.unreadable_files.is_empty(),
        "some shards or files have no readable copy; first bring a disk back, or run `crosstap admin abandon`"
    );
    Ok(())
}

async fn abandon(client: &AdminClient, confirmed: bool) -> anyhow::Result<()> {
    let status = client.status().await?;
    let (mut shards, mut files) = (lost_shards(&status), status.unreadable_files);
    let loss =
        format!("the open connections of {} shards, and {} unpublished files", shards.len(), files.len());
    if shards.is_empty() && files.is_empty() {
        ensure!(status.leader.is_some(), "there is no leader to say what is lost, so nothing was abandoned");
        ensure!(
            status.unfetched_shards == 0,
            "a running node may have the state of the {} shards that are not loaded, so nothing was abandoned",
            status.unfetched_shards
        );
        println!("Everything has a readable copy, so nothing was abandoned.");
        return Ok(());
    }
    ensure!(confirmed, "this would lose {loss}; add --lose-data to go ahead");
    // The order passes over a shard that has changed hands since `status`, so it is repeated for those.
    for _ in 0..ABANDON_TRIES {
        client.change(Admin::Abandon { shards: shards.clone(), files: std::mem::take(&mut files) }).await?;
        let chosen = BTreeSet::from_iter(shards.iter().map(|&(shard, _)| shard));
        shards = lost_shards(&client.status().await?);
        shards.retain(|(shard, _)| chosen.contains(shard));
        if shards.is_empty() {
            println!("Abandoned {loss}.");
            return Ok(());
        }
    }
    bail!("{} shards keep changing hands, and are not abandoned yet; run this again", shards.len())
}

/// The shards that only `abandon` can empty, each with the version at which it was assigned.
fn lost_shards(status: &Status) -> Vec<(ShardId, u64)> {
    let frozen = status.stopped_shards.iter().filter(|stop| stop.frozen);
    status
        .unreadable_shards
        .iter()
        .copied()
        .chain(frozen.map(|stop| (stop.shard, stop.assigned_version)))
        .collect()
}
