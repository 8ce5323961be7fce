//! `crosstap console`: reports, health and connections in a browser.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anstream::println;
use anyhow::Context;
use crosstap_config::Config;
use crosstap_connections::Surveyor;
use crosstap_console::{Console, HeaderName, LoginProxy, OpenSource, Options, PacketSource, StatusSource};
use crosstap_evidence::Fetcher;
use crosstap_net::{AdminClient, Identity};
use crosstap_sink::Sink;

use crate::log::{self, LogFormat};
use crate::pseudonyms::PseudonymArgs;

#[derive(clap::Args)]
pub struct Args {
    /// The directory or s3://bucket/prefix that records are exported to [default: the configuration's]
    #[arg(required_unless_present = "config")]
    sink: Option<String>,
    /// The cluster's configuration file, with the console's credentials beside it, to show nodes, live taps and open connections
    #[arg(long, value_name = "FILE", env = "CROSSTAP_CONFIG")]
    config: Option<PathBuf>,
    /// Any address but loopback needs a password
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8470")]
    listen: SocketAddr,
    // Lets the console listen beyond loopback, with links that outlive the process. Off, since it speaks
    // plain HTTP. Give it behind a TLS proxy, to share the console. The gain was
    // not measured. See journal/private-by-default.md.
    /// A file whose first line is the password, for any user name
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    // Says who looked up which address. Off, since only a login proxy makes a header true, and the log then holds
    // subscribers' addresses. Give it behind such a proxy. See journal/next-questions.md.
    /// Take each user's name from this header of a login proxy, such as X-Forwarded-User, and log their look-ups
    #[arg(long, value_name = "NAME")]
    user_header: Option<HeaderName>,
    // Finds an address among days of records. Off, since it needs a table that `ship` fills. Give it if searches of the
    // sink run out of time. See journal/shipping.md.
    /// Search exported connections in this clickhouse://HOST[,...]/DATABASE/TABLE, and not in the sink
    #[arg(long, value_name = "TABLE")]
    search: Option<String>,
    // Shows a connection's verdict and ladder. Off, since users then get subscribers' headers. Give it if they may.
    // See journal/showing-the-packets.md.
    /// Let users see and download a connection's packets, where taps keep them
    #[arg(long, requires_all = ["config", "user_header"], conflicts_with = "pseudonym_key")]
    show_packets: bool,
    #[command(flatten)]
    pseudonyms: PseudonymArgs,
}

#[tokio::main]
pub async fn run(args: Args, log_format: LogFormat) -> anyhow::Result<()> {
    let config = args.config.map(|path| Config::load(&path)).transpose()?;
    let address = args.sink.as_ref().or(config.as_ref().map(|config| &config.sink)).context("name a sink")?;
    // A cluster's sink may be new or away, and its health is wanted most then. Each view checks the sink itself.
    if args.sink.is_some() {
        Sink::open_for_reading(address).await?;
    }
    let sink = Sink::open_marked(address, None)?;
    let read_password = |path: PathBuf| {
        let text =
            std::fs::read_to_string(&path).with_context(|| format!("password file {}", path.display()))?;
        anyhow::Ok(text.lines().next().unwrap_or_default().to_owned())
    };
    let client = config.as_ref().map(AdminClient::console).transpose()?;
    let console = Console::bind(Options {
        password: args.password_file.map(read_password).transpose()?,
        proxy: args
            .user_header
            .map(|header| LoginProxy::new(header, Box::new(move |event| log::at_once(log_format, event)))),
        sink,
        search: args.pseudonyms.search(args.search.as_deref())?,
        listen: args.listen,
        status: client.clone().map(status_source),
        packets: client.clone().filter(|_| args.show_packets).map(packet_source),
        open: client.map(open_source),
    })
    .await?;
    let stop = crate::process::stop_signal()?;
    println!("The console is at {}", console.url());
    tokio::select! {
        never = console.serve() => match never {},
        () = stop => Ok(()),
    }
}

/// Serves a cluster's console on a free loopback port for as long as the process lives, and returns its address.
pub fn start_in_background(config: &Config) -> anyhow::Result<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listen = SocketAddr::from(([127, 0, 0, 1], 0));
    let client = AdminClient::reader(config, Identity::Console)?;
    let (status, open) = (Some(status_source(client.clone())), Some(open_source(client)));
    let options = Options {
        sink: Sink::open_marked(&config.sink, None)?,
        search: None,
        listen,
        password: None,
        proxy: None,
        status,
        open,
        packets: None,
    };
    let console = runtime.block_on(Console::bind(options))?;
    let url = console.url().to_owned();
    std::thread::spawn(move || runtime.block_on(console.serve()));
    Ok(url)
}

fn status_source(client: AdminClient) -> StatusSource {
    Box::new(move || {
        let client = client.clone();
        Box::pin(async move {
            let status = client.status_now().await.map_err(|error| format!("{error:#}"))?;
            serde_json::to_value(status.with_warnings()).map_err(|error| error.to_string())
        })
    })
}

fn open_source(client: AdminClient) -> OpenSource {
    let surveyor = Arc::new(Surveyor::new(client));
    Box::new(move |filter, rows| {
        let surveyor = surveyor.clone();
        Box::pin(async move { surveyor.ask(&filter, rows).await })
    })
}

fn packet_source(client: AdminClient) -> PacketSource {
    /// From each tap. The file and the ladder are made in memory.
    const MOST_PACKETS: u64 = 200_000;
    let fetcher = Arc::new(Fetcher::new(client));
    Box::new(move |selection, user| {
        let fetcher = fetcher.clone();
        Box::pin(async move { fetcher.fetch(selection, Some(user), MOST_PACKETS).await })
    })
}
