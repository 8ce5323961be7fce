//! Runs a node: sockets, disks and threads around the cluster logic.

mod address_lists;
mod admin;
mod certificates;
mod connections;
mod copies;
mod data_dir;
mod direct_io;
mod disk;
mod driver;
mod founding;
mod free_space;
mod handle;
mod joining;
mod left_sinks;
mod listener;
mod mark_reads;
mod marker;
mod metrics;
mod pack;
mod packets;
mod passed_time;
mod progress;
mod quota;
mod replica;
mod reports;
mod seat;
mod seat_marks;
mod settings;
mod setup;
mod sink;
mod sink_files;
mod store;
mod stripes;
mod tap_link;
mod unpublished;
mod upkeep;
#[cfg(test)]
mod wire_version;
mod workers;

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

pub use address_lists::AddressLists;
use anyhow::Context;
use copies::Peers;
use crosstap_cluster::node::{Input, Node};
use crosstap_cluster::publish::SinkEvent;
use crosstap_cluster::settings::Tuning;
use crosstap_cluster::state::{StoredCommand, StoredState};
use crosstap_cluster::worker::Workers;
use crosstap_config::Config;
use crosstap_consensus::{Consensus, Founding, Machine};
use crosstap_export::PrefixGroups;
use crosstap_export::layout::marker_name;
use crosstap_net::{Identity, Tls};
use crosstap_protocol::clock::HostClock;
use crosstap_sink::Retention;
use disk::Disk;
use driver::{Advances, Driver};
pub use founding::mark_existing_sink;
use founding::{Founder, NewSink};
use futures::FutureExt;
use futures::future::OptionFuture;
use handle::{DriverEvent, Handle};
use listener::Services;
use replica::Replica;
use reports::Reporter;
pub use setup::node_spec;
use sink::NodeSink;
pub use sink::plain_address;
use store::PackStore;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

pub struct NodeOptions {
    pub config: Config,
    /// What `lists` held at the start.
    pub groups: PrefixGroups,
    pub lists: AddressLists,
    pub name: String,
    pub data_dir: PathBuf,
    /// Where to listen, if not on the node's address in the configuration.
    pub listen: Option<String>,
    pub memory_bytes: Option<u64>,
    pub workers: Option<NonZeroUsize>,
    /// Vote without waiting for a voter that will never return.
    pub force_vote: bool,
    /// Take a data directory that shows no owner for this cluster's.
    pub adopt_data: bool,
}

/// Runs until `stop` completes or the node is retired. Stopping needs no care, as a crash loses nothing.
pub async fn run(options: NodeOptions, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let NodeOptions { config, name, data_dir, .. } = &options;
    let entry = config.node(name).with_context(|| format!("the configuration has no node named {name}"))?;
    let credentials = config.credentials(&Identity::Node(name.clone()))?;
    let tls = Tls::open(config, &credentials.identity)?;
    config.nodes.iter().for_each(|node| tls.prepare(&node.address));
    let in_data_dir = || format!("cannot use the data directory {}", data_dir.display());
    let _lock = data_dir::lock(data_dir).with_context(in_data_dir)?;
    let tuning = setup::tuning(&options)?;
    crosstap_host::memory::limit_spare_memory(tuning.memory_bytes)
        .context("cannot watch the memory in use")?;
    let (node, events) = Handle::new();
    let sink = NodeSink::open(&config.sink, name, credentials.hash_key(), data_dir, node.clone())?;
    let address = options.listen.as_ref().unwrap_or(&entry.address);
    // Together, since each look-up of a name can take seconds.
    let metrics_addresses = OptionFuture::from(entry.metrics.as_deref().map(metrics::look_up));
    let (listener, metrics_addresses) = tokio::join!(TcpListener::bind(address), metrics_addresses);
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let metrics_addresses = metrics_addresses.transpose()?;

    let to_node = node.clone();
    let store = PackStore::open(&data_dir.join("pieces"), setup::reserve_bytes(&options)?, move |input| {
        to_node.input(input)
    })
    .with_context(in_data_dir)?;
    let genesis = setup::genesis(config);
    let marker = marker_name(&credentials.hash_key());
    let fits = || data_dir::fits_key(data_dir, &store, credentials.hash_key(), &genesis);
    data_dir::claim(data_dir, &marker, options.adopt_data, fits).await.with_context(in_data_dir)?;
    certificates::recall_revocations(&tls, name, data_dir, &genesis)?;
    tls.recall_passed(passed_time::read(data_dir));
    tokio::spawn(passed_time::keep(tls.clone(), data_dir.clone()));
    let disk = Disk::new(store)?;
    let replica = Replica(StoredState::from(genesis));
    let new_sink = NewSink { address: config.sink.clone(), marker, data_dir: data_dir.clone() };
    let founder = Arc::new(Founder::new(&config.dir, new_sink));
    let to_founder = founder.clone();
    let consensus = Consensus::start(crosstap_consensus::Options {
        dir: data_dir.join("raft"),
        name: name.clone(),
        tls: tls.clone(),
        seeds: replica.peers(),
        genesis: replica,
        founding: Founding {
            has_leftovers: data_dir::has_pieces(data_dir).with_context(in_data_dir)?,
            prepare: Box::new(move || to_founder.clone().prepare().boxed()),
        },
        marks: Arc::new(seat_marks::SeatMarks::new(sink.clone())?),
        force_vote: options.force_vote,
    })
    .await?;
    let services = Services {
        config: Arc::new(config.clone()),
        memory_bytes: tuning.memory_bytes,
        tls,
        node,
        consensus: consensus.clone(),
        disk,
        sink: sink.clone(),
        founder,
        joiner: Arc::default(),
        workers: Arc::default(),
        progress: Arc::default(),
        parked: Default::default(),
    };
    if let Some(addresses) = metrics_addresses {
        metrics::start(
            addresses,
            services.node.clone(),
            consensus.readiness(),
            sink.clone(),
            services.tls.clone(),
        )
        .await?;
    }
    tokio::spawn(listener::accept(listener, services.clone()));
    tracing::info!("node {name} is listening on {address}, with {} workers", tuning.workers);

    let serve = join_and_serve(&options, tuning, credentials.hash_key(), services, sink, events);
    let result = tokio::select! {
        result = serve => result,
        error = consensus.failed() => Err(error.into()),
        () = stop => Ok(()),
    };
    consensus.shutdown().await;
    result
}

/// Waits until this node knows the cluster state, and then does its work until it is retired.
async fn join_and_serve(
    options: &NodeOptions,
    tuning: Tuning,
    hash_key: [u8; 16],
    services: Services,
    sink: NodeSink,
    mut events: mpsc::UnboundedReceiver<DriverEvent>,
) -> anyhow::Result<()> {
    let (name, tls) = (&options.name, services.tls.clone());
    let consensus = services.consensus.clone();
    let no_member = || anyhow::anyhow!("node {name} is not a member, or is retired");
    let mut held = tokio::select! {
        held = joining::await_log(name, consensus.readiness(), consensus.state(), &mut events) => held,
        () = consensus.removed() => return Err(no_member()),
    };
    // A ticket that was copied here has had its use. One that cannot be removed founds nothing either.
    _ = crosstap_config::remove_ticket(&options.config.dir);
    let cluster = services.consensus.state().borrow().0.current();
    settings::check_file(&options.config, &cluster)?;
    let Some(me) = cluster.node_named(name) else {
        drop(events);
        consensus.released().await;
        return Err(no_member());
    };
    let mut seat = seat::SeatKeeper::new(sink.clone(), consensus.state(), &options.data_dir)?;
    seat.take().await?;
    held.push(Input::Sink(SinkEvent::Configured(plain_address(&options.config.sink))));

    let workers = Workers::new(&cluster, hash_key, &tuning);
    let workers = Arc::new(workers::Threads::spawn(tuning.workers, workers, services.node.clone())?);
    services.workers.get_or_init(|| workers.clone());
    tokio::spawn(sink.clone().watch(sink::RENEWAL_INTERVAL));
    let cluster_id = consensus.cluster().context("the Raft log names no cluster")?;
    tokio::spawn(services.progress.clone().run(sink.clone(), services.node.clone(), cluster_id));
    tokio::spawn(upkeep::keep_drops(sink.clone(), services.node.clone(), options.data_dir.clone()));
    tokio::spawn(left_sinks::watch(name.clone(), marker_name(&hash_key), consensus.state()));
    let to_node = services.node.clone();
    tokio::spawn(options.lists.clone().watch(move |groups| to_node.input(Input::Groups(groups))));
    tokio::spawn(free_space::watch(options.data_dir.clone(), services.node.clone()));
    let retention =
        Retention { records: options.config.keep_records, summaries: options.config.keep_summaries };
    let upkeep = keep_up(
        sink.clone(),
        services.node.clone(),
        services.consensus.clone(),
        retention,
        tuning.roll_up_bytes(),
    );
    let proposer = services.consensus.clone();
    let advances = Advances::start(move |command| {
        let consensus = proposer.clone();
        async move { consensus.propose(StoredCommand::from(command)).await.is_ok() }
    });
    let mut driver = Driver {
        me,
        workers,
        node: Node::new(
            me,
            cluster,
            tuning,
            options.groups.clone(),
            rand::random(),
            crosstap_host::clock::steady(),
        ),
        data_dir: options.data_dir.clone(),
        marker: marker_name(&hash_key),

        clock: HostClock::new(crosstap_host::clock::id(), crosstap_host::clock::now()),
        services,
        peers: Peers::new(tls.clone()),
        witnesses: Peers::new(tls.clone()),
        sink,
        refusal: None,
        advances,
        proposals: Default::default(),
        reporter: Reporter::new(tls),
        taps: Default::default(),
    };
    if let Some(entry) = options.config.node(name) {
        driver.node.set_own_address(&entry.address);
    }
    // As a task, the logic runs on the thread that has read a message, and no other has to be woken for it.
    let (logic, ran) = driver.run(held, events).remote_handle();
    tokio::spawn(logic);
    tokio::select! {
        ran = ran => {
            ran?;
            consensus.released().await
        }
        () = consensus.removed() => {}
        Err(error) = seat.keep() => return Err(error),
        Err(error) = upkeep => return Err(error.into()),
    }
    tracing::info!("node {name} is retired");
    Ok(())
}

/// Starts the upkeep anew after each move of the sink, and each hang, which may keep its one thread for good.
async fn keep_up(
    sink: NodeSink,
    node: Handle,
    consensus: Consensus<Replica>,
    retention: Retention,
    server_bytes: u64,
) -> std::io::Result<Infallible> {
    loop {
        let _upkeep = upkeep::spawn(sink.clone(), node.clone(), consensus.clone(), retention, server_bytes)?;
        sink.fresh_start().await;
    }
}
