//! `crosstap node`: runs one node until it is stopped or retired.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use bytesize::ByteSize;
use crosstap_node::{AddressLists, NodeOptions};

use crate::arguments::ConfigFile;
use crate::process;

/// The fewest and most threads for TLS and Raft. Between these there is one for each worker, since spare ones wake each other.
const NETWORK_THREADS: (usize, usize) = (2, 4);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigFile,
    /// This node's name in the configuration
    #[arg(long)]
    name: String,
    /// Where the node keeps its state [default: data/NAME beside the configuration]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The node's memory budget, such as 16GiB [default: the configuration's, or half of the machine's]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Analysis threads [default: one per core, up to 16]
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroUsize>,
    /// Listen here instead of on the node's address, such as 0.0.0.0:7400
    #[arg(long, value_name = "ADDR")]
    listen: Option<String>,
    // Restarts a cluster that waits for a voter. Off, since that voter may hold the only log with the last
    // commits. Turn it on for one start, once the voter's disk is known to be lost. The gain was not
    // measured. See journal/boot-rule.md.
    /// Vote without waiting for a voter that will never return. Only for disaster recovery
    #[arg(long)]
    force_vote: bool,
    // Takes over a data directory whose owner nothing shows. Off, since another cluster's state would be exported to
    // this one's sink. Turn it on for the one start that asks for it. The gain was not measured. See
    // journal/stated-sink.md.
    /// State that the data directory is this cluster's, if nothing in it shows whose it is
    #[arg(long)]
    adopt_data: bool,
    // Leaves no node behind when its parent is killed. Off, since a service's standard input is closed from
    // the start. `up`, `demo`, `bench` and tests turn it on, and hold the pipe. The gain was not measured,
    // and there is no journal entry.
    /// Stop when standard input closes
    #[arg(long, hide = true)]
    exit_with_parent: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let config = args.config.load()?;
    process::allow_many_files()?;
    let mut lists = AddressLists::of(&config);
    let options = NodeOptions {
        groups: lists.load()?,
        lists,
        data_dir: args.data.unwrap_or_else(|| config.dir.join("data").join(&args.name)),
        name: args.name,
        listen: args.listen,
        memory_bytes: args.memory.map(|size| size.0),
        workers: args.workers,
        force_vote: args.force_vote,
        adopt_data: args.adopt_data,
        config,
    };
    let workers = args.workers.map_or_else(std::thread::available_parallelism, Ok)?;
    let threads = workers.get().clamp(NETWORK_THREADS.0, NETWORK_THREADS.1);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let result = runtime.block_on(async {
        let signal = process::stop_signal()?;
        let (mut input, mut nowhere) = (tokio::io::stdin(), tokio::io::sink());
        let stop = async {
            tokio::select! {
                () = signal => {}
                _ = tokio::io::copy(&mut input, &mut nowhere), if args.exit_with_parent => {}
            }
        };
        crosstap_node::run(options, stop).await
    });
    // A read of standard input, or a sync of a stuck disk, must not hold up the exit.
    runtime.shutdown_background();
    result
}
